"""The flows of bulk data that a node receives, and their priorities across its connections.

A sender orders only its own flows. So while an urgent download runs, the receiver tells its other peers to
suspend their background flows. That needs no knowledge of the downlink's rate. A bandwidth cap suspends all
flows in the same way, while the bytes received are ahead of it.
"""

import asyncio
from collections import Counter
from collections.abc import Callable
from typing import Final

from peermoe.transport.frames import BACKGROUND_PRIORITY, LOWEST_PRIORITY, NON_URGENT_PRIORITY, PUSH_BIT, Kind
from peermoe.transport.meter import estimate_wire_bytes
from peermoe.transport.outflows import Outflows
from peermoe.transport.stream import CHUNK_S
from peermoe.transport.uplink import SAMPLE_S

# The periods that a new urgent download gets for its round trip and TCP's start.
_START_PERIOD_COUNT: Final = 4
# Urgent downloads that use less of the downlink's peak rate are limited by their sources. A flow in
# slow start uses little more, and would never grow beside a background flow that fills the queue.
_MIN_URGENT_SHARE: Final = 1 / 16
# Above this share of its peak rate, the downlink may be what delays a download.
_MIN_SATURATED_SHARE: Final = 1 / 3
# The time by which the bytes received may be ahead of a bandwidth cap. It covers a resumption's round trip.
_MAX_EXCESS_S: Final = 2 * SAMPLE_S
# A round crosses several short flows in sequence, and each ends up to one poll interval late. Shorter
# intervals double the CPU time of a byte on a slow link.
_MAX_SHORT_FLOW_BYTES, _SHORT_POLL_INTERVAL_S = 1 << 20, CHUNK_S / 4


class Inflow:
    """`on_data` gets each chunk in order, as a view that is valid only in that call."""

    def __init__(self, on_data: Callable[[memoryview], None], priority: int) -> None:
        self.on_data = on_data
        self.priority = priority
        self.flow_id = self.received_bytes = 0
        self.owner: Inflows | None = None
        # None after the last byte; otherwise the sender's RefusalError, or a ConnectionError.
        self.ended: asyncio.Future[Exception | None] = asyncio.get_running_loop().create_future()

    @property
    def is_urgent(self) -> bool:
        """A holder's incoming uploads do not count: they are many, and it has the bandwidth for them."""
        return self.priority < NON_URGENT_PRIORITY and not self.flow_id & PUSH_BIT

    def raise_priority(self, priority: int) -> None:
        if (owner := self.owner) and priority < self.priority:
            owner.downlink.count_flow(owner, self, -1)
            self.priority = priority
            owner.downlink.count_flow(owner, self, 1)
            owner.outflows.add_frame(Kind.PRIORITY, b"", self.flow_id, priority)

    def cancel(self, error: Exception | None = None) -> None:
        if owner := self.owner:
            owner.end_flow(self.flow_id, error or ConnectionAbortedError("the download was cancelled"))
            owner.outflows.add_frame(Kind.CANCEL, b"", self.flow_id)


class Inflows:
    """The incoming flows of one connection."""

    def __init__(self, downlink: "Downlink", outflows: Outflows) -> None:
        self.flows: dict[int, Inflow] = {}
        self.downlink = downlink
        self.outflows = outflows

    def add_flow(self, flow_id: int, flow: Inflow) -> None:
        self.end_flow(flow_id, ConnectionAbortedError("the peer has reused the flow's id"))
        flow.flow_id, flow.owner, self.flows[flow_id] = flow_id, self, flow
        self.downlink.count_flow(self, flow, 1)

    def end_flow(self, flow_id: int, error: Exception | None) -> None:
        if flow := self.flows.pop(flow_id, None):
            flow.owner = None
            if not self.flows:
                self.outflows.stream.poll_interval_s = 0.0
            self.downlink.count_flow(self, flow, -1)
            if not flow.ended.done():
                flow.ended.set_result(error)

    def receive_chunk(self, flow_id: int, chunk: memoryview, is_last: bool) -> None:
        if flow := self.flows.get(flow_id):
            flow.received_bytes += len(chunk)
            is_awaited = flow.priority < NON_URGENT_PRIORITY and flow.received_bytes < _MAX_SHORT_FLOW_BYTES
            self.outflows.stream.poll_interval_s = _SHORT_POLL_INTERVAL_S if is_awaited else CHUNK_S
            self.downlink.count_bytes(len(chunk), flow.is_urgent)
            flow.on_data(chunk)
            if is_last:
                self.end_flow(flow_id, None)


class Downlink:
    def __init__(self, cap_bytes_per_s: float | None) -> None:
        self.cap_bytes_per_s = cap_bytes_per_s
        self._loop = asyncio.get_running_loop()
        self._urgent_counts: Counter[Inflows] = Counter()
        self._background_counts: Counter[Inflows] = Counter()
        # connection -> the highest priority value that its peer may send, unless that is the lowest priority
        self._limits: dict[Inflows, int] = {}
        # When the cap will have covered the bytes received, and the connections that it suspends until then.
        self._busy_until = 0.0
        self._capped: dict[Inflows, int] = {}
        self._urgent_until = self._saturated_until = self._saturated_by_urgent_until = 0.0
        self._period_end = 0.0
        self._period_bytes = self._period_urgent_bytes = self._peak_period_bytes = 0
        self._next_update: asyncio.Handle | None = None

    def count_flow(self, inflows: Inflows, flow: Inflow, change: int) -> None:
        if flow.is_urgent:
            counts = self._urgent_counts
            if change > 0:
                self._urgent_until = self._loop.time() + _START_PERIOD_COUNT * SAMPLE_S
        elif flow.priority >= BACKGROUND_PRIORITY:
            counts = self._background_counts
        else:
            return
        counts[inflows] += change
        if not counts[inflows]:
            del counts[inflows]
        self._schedule_update(0.0)

    def count_bytes(self, byte_count: int, is_urgent: bool) -> None:
        if (now := self._loop.time()) >= self._period_end:
            self._peak_period_bytes = max(self._period_bytes, self._peak_period_bytes * 255 // 256)
            self._period_end, self._period_bytes, self._period_urgent_bytes = now + SAMPLE_S, 0, 0
        self._period_bytes += byte_count
        if self._period_bytes >= _MIN_SATURATED_SHARE * self._peak_period_bytes:
            self._saturated_until = now + 2 * SAMPLE_S
        if is_urgent:
            self._period_urgent_bytes += byte_count
            if self._period_urgent_bytes >= _MIN_SATURATED_SHARE * self._peak_period_bytes:
                self._saturated_by_urgent_until = self._saturated_until
            if self._period_urgent_bytes >= _MIN_URGENT_SHARE * self._peak_period_bytes:
                self._urgent_until = max(self._urgent_until, max(now, self._busy_until) + 2 * SAMPLE_S)

    def charge_cap(self, inflows: Inflows, byte_count: int) -> None:
        assert self.cap_bytes_per_s
        now = self._loop.time()
        self._busy_until = max(self._busy_until, now) + estimate_wire_bytes(byte_count) / self.cap_bytes_per_s
        if self._busy_until > now + _MAX_EXCESS_S and inflows.flows and inflows not in self._capped:
            self._capped[inflows] = 0
            self._schedule_update(0.0)

    def is_bottleneck(self, priority: int) -> bool:
        """Whether this node delays its downloads at `priority`, so that a second source would not help."""
        is_urgent = priority < NON_URGENT_PRIORITY
        is_suspended = self._capped or (priority >= BACKGROUND_PRIORITY and self._limits)
        saturated_until = self._saturated_by_urgent_until if is_urgent else self._saturated_until
        return bool(is_suspended) or self._loop.time() < saturated_until

    def _schedule_update(self, delay_s: float) -> None:
        if self._limits or self._capped or (self._urgent_counts and self._background_counts):
            if self._next_update:
                self._next_update.cancel()
            self._next_update = self._loop.call_later(delay_s, self._update_limits)

    def _update_limits(self) -> None:
        now, limits = self._loop.time(), {}
        if self._busy_until <= now + _MAX_EXCESS_S:
            self._capped.clear()
        for inflows in self._background_counts if now < self._urgent_until else ():
            if len(self._urgent_counts) > (inflows in self._urgent_counts):
                limits[inflows] = BACKGROUND_PRIORITY - 1
        limits |= self._capped
        for inflows in self._limits | limits:
            if limits.get(inflows) != self._limits.get(inflows):
                inflows.outflows.add_frame(Kind.LIMIT, b"", 0, limits.get(inflows, LOWEST_PRIORITY))
        self._limits = limits
        self._schedule_update(SAMPLE_S)
