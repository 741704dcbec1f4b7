"""A bandwidth cap: a token bucket in front of a preemptive priority queue."""

import asyncio
import heapq
import itertools
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from peermoe.transport.frames import CONTROL_PRIORITY

# The tokens that an idle link keeps, in seconds of its rate. They cover the event loop's timer resolution.
_BURST_S = 0.004
# Slow receivers ask for short chunks, and need longest to take them in. So a chunk lets shorter ones
# overtake it for this multiple of its own transfer time. Control frames keep their order.
_OVERTAKING_RATIO = 20


@dataclass(order=True, slots=True)
class _Item:
    priority: int
    due_at: float
    order: int
    remaining_bytes: float = field(compare=False)
    payload_bytes: int = field(compare=False)
    release: Callable[[], None] = field(compare=False)


def estimate_wire_bytes(payload_bytes: int) -> int:
    """Add the TLS record and TCP/IP headers that a link with a 1,500-byte MTU would carry."""
    return payload_bytes + 22 * math.ceil(payload_bytes / 16384) + 52 * math.ceil(payload_bytes / 1448)


class Pacer:
    """Releases each frame when the link would have carried its last byte. Lower priorities go first."""

    def __init__(self, bytes_per_s: float) -> None:
        self.bytes_per_s = bytes_per_s
        self._loop = asyncio.get_running_loop()
        self._queue: list[_Item] = []
        self._order = itertools.count()
        self._queued_bytes: Counter[int] = Counter()
        self._token_bytes = 0.0
        self._refilled_at = self._loop.time()
        self._timer: asyncio.TimerHandle | None = None

    def submit_frame(self, payload_bytes: int, priority: int, release: Callable[[], None]) -> None:
        self._refill_tokens()
        bulk_bytes = 0 if priority == CONTROL_PRIORITY else payload_bytes
        due_at = self._refilled_at + _OVERTAKING_RATIO * bulk_bytes / self.bytes_per_s
        wire_bytes = estimate_wire_bytes(payload_bytes)
        item = _Item(priority, due_at, next(self._order), wire_bytes, payload_bytes, release)
        self._queued_bytes[priority] += payload_bytes
        heapq.heappush(self._queue, item)
        if self._queue[0] is item:
            self._release_due_frames()

    def compute_backlog_s(self, priority: int) -> float:
        """Return how long a new frame of `priority` would wait."""
        return sum(size for level, size in self._queued_bytes.items() if level <= priority) / self.bytes_per_s

    def _refill_tokens(self) -> None:
        now = self._loop.time()
        self._token_bytes += (now - self._refilled_at) * self.bytes_per_s
        self._refilled_at = now
        if not self._queue:
            self._token_bytes = min(self._token_bytes, _BURST_S * self.bytes_per_s)
            return
        consumed_bytes = min(self._token_bytes, self._queue[0].remaining_bytes)
        self._queue[0].remaining_bytes -= consumed_bytes
        self._token_bytes -= consumed_bytes

    def _release_due_frames(self) -> None:
        self._refill_tokens()
        due = []
        while self._queue and self._queue[0].remaining_bytes <= self._token_bytes:
            self._token_bytes -= self._queue[0].remaining_bytes
            self._queued_bytes[self._queue[0].priority] -= self._queue[0].payload_bytes
            due.append(heapq.heappop(self._queue))
        if self._timer:
            self._timer.cancel()
            self._timer = None
        if self._queue:
            delay = (self._queue[0].remaining_bytes - self._token_bytes) / self.bytes_per_s
            self._timer = self._loop.call_later(max(delay, 0.001), self._release_due_frames)
        for item in due:
            item.release()
