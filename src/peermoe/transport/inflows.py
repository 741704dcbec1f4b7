"""The flows of bulk data that a node receives, and their priorities across its connections.

A sender orders only its own flows. So while an urgent download runs, the receiver tells its other peers to
suspend their background flows. That needs no knowledge of the downlink's rate.
"""

import asyncio
from collections import Counter, deque
from collections.abc import Callable
from typing import Final

from peermoe.transport.frames import (
    BACKGROUND_PRIORITY,
    DEFERRABLE_PRIORITY,
    LOWEST_PRIORITY,
    NON_URGENT_PRIORITY,
    PUSH_BIT,
    Kind,
)
from peermoe.transport.outflows import Outflows
from peermoe.transport.pacer import Pacer
from peermoe.transport.uplink import SAMPLE_S

# The periods that a new urgent download gets for its round trip and TCP's start.
_START_PERIOD_COUNT: Final = 4
# Urgent downloads that use less of the downlink's peak rate are limited by their sources. A flow in
# slow start uses little more, and would never grow beside a background flow that fills the queue.
_MIN_URGENT_SHARE: Final = 1 / 16
# Above this share of its peak rate, the downlink may be what delays a download.
_MIN_SATURATED_SHARE: Final = 1 / 3
# Under a bandwidth cap, the periods of data that may wait behind the sockets.
_MAX_BACKLOG_PERIOD_COUNT: Final = 3


class Inflow:
    """`on_data` gets each chunk in order, as a view that is valid only in that call."""

    def __init__(self, on_data: Callable[[memoryview], None], priority: int) -> None:
        self.on_data = on_data
        self.priority = priority
        self.flow_id = 0
        self.owner: Inflows | None = None
        # None after the last byte; otherwise the sender's RefusalError, or a ConnectionError.
        self.ended: asyncio.Future[Exception | None] = asyncio.get_running_loop().create_future()

    @property
    def is_urgent(self) -> bool:
        """A holder's incoming uploads do not count: they are many, and it has the bandwidth for them."""
        return self.priority < NON_URGENT_PRIORITY and not self.flow_id & PUSH_BIT

    def raise_priority(self, priority: int) -> None:
        if self.owner and priority < self.priority:
            self.owner.change_priority(self, priority)

    def cancel(self) -> None:
        if owner := self.owner:
            owner.end_flow(self.flow_id, ConnectionAbortedError("the download was cancelled"))
            owner.outflows.add_frame(Kind.CANCEL, b"", self.flow_id)


class Inflows:
    """The incoming flows of one connection."""

    def __init__(self, downlink: "Downlink", outflows: Outflows) -> None:
        self.flows: dict[int, Inflow] = {}
        self.outflows = outflows
        # The highest priority value that the peer may send.
        self.priority_limit = LOWEST_PRIORITY
        self._downlink = downlink
        # flow id -> the chunks that the bandwidth cap has not released yet, and whether each is the last
        self._held_chunks: dict[int, deque[tuple[bytes, bool]]] = {}

    def add_flow(self, flow_id: int, flow: Inflow) -> None:
        self.end_flow(flow_id, ConnectionAbortedError("the peer has reused the flow's id"))
        flow.flow_id, flow.owner, self.flows[flow_id] = flow_id, self, flow
        self._downlink.count_flow(self, flow, 1)

    def end_flow(self, flow_id: int, error: Exception | None) -> None:
        if flow := self.flows.pop(flow_id, None):
            flow.owner = None
            self._downlink.count_flow(self, flow, -1)
            if not flow.ended.done():
                flow.ended.set_result(error)

    def change_priority(self, flow: Inflow, priority: int) -> None:
        self._downlink.count_flow(self, flow, -1)
        flow.priority = priority
        self._downlink.count_flow(self, flow, 1)
        self.outflows.add_frame(Kind.PRIORITY, b"", flow.flow_id, priority)

    def set_priority_limit(self, priority: int) -> None:
        if priority != self.priority_limit:
            self.priority_limit = priority
            self.outflows.add_frame(Kind.LIMIT, b"", 0, priority)

    def receive_chunk(self, flow_id: int, priority: int, chunk: memoryview, is_last: bool) -> None:
        if pacer := self._downlink.pacer:
            self._held_chunks.setdefault(flow_id, deque()).append((bytes(chunk), is_last))
            # The cap may reorder one flow's chunks, so each release delivers the oldest.
            pacer.submit_frame(len(chunk), priority, lambda: self._release_chunk(flow_id))
            self._downlink.limit_backlog(self, priority)
        else:
            self._deliver_chunk(flow_id, chunk, is_last)

    def _release_chunk(self, flow_id: int) -> None:
        chunk, is_last = self._held_chunks[flow_id].popleft()
        if not self._held_chunks[flow_id]:
            del self._held_chunks[flow_id]
        self._deliver_chunk(flow_id, memoryview(chunk), is_last)

    def _deliver_chunk(self, flow_id: int, chunk: memoryview, is_last: bool) -> None:
        if flow := self.flows.get(flow_id):
            self._downlink.count_bytes(len(chunk), flow.is_urgent)
            flow.on_data(chunk)
            if is_last:
                self.end_flow(flow_id, None)


class Downlink:
    def __init__(self, pacer: Pacer | None) -> None:
        self.pacer = pacer
        self._loop = asyncio.get_running_loop()
        self._urgent_counts: Counter[Inflows] = Counter()
        self._background_counts: Counter[Inflows] = Counter()
        self._limited: dict[Inflows, None] = {}
        # Connections whose flows of a priority value and above fill the bandwidth cap's backlog.
        self._backlogged: dict[Inflows, int] = {}
        self._urgent_until = self._saturated_until = self._saturated_by_urgent_until = 0.0
        self._is_uplink_backlogged = False
        self._period_end = 0.0
        self._period_bytes = self._period_urgent_bytes = self._peak_period_bytes = 0
        self._is_update_scheduled = self._is_timer_running = False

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
        if self._limited or self._is_uplink_backlogged or (self._urgent_counts and self._background_counts):
            self._schedule_update()

    def set_uplink_backlog(self, is_backlogged: bool) -> None:
        if is_backlogged != self._is_uplink_backlogged:
            self._is_uplink_backlogged = is_backlogged
            self._schedule_update()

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
                self._urgent_until = max(self._urgent_until, now + 2 * SAMPLE_S)

    def is_bottleneck(self, priority: int) -> bool:
        """Whether this node delays its downloads at `priority`, so that a second source would not help."""
        if priority < NON_URGENT_PRIORITY:
            return self._loop.time() < self._saturated_by_urgent_until
        is_suspended = priority >= BACKGROUND_PRIORITY and bool(self._limited)
        return is_suspended or self._loop.time() < self._saturated_until

    def limit_backlog(self, inflows: Inflows, priority: int) -> None:
        """The cap acts behind the socket, so only suspending the senders keeps the wire at its rate."""
        if priority < self._backlogged.get(inflows, LOWEST_PRIORITY + 1) and self._is_backlogged(priority):
            self._backlogged[inflows] = max(priority, 1)
            self._schedule_update()

    def _is_backlogged(self, priority: int) -> bool:
        assert self.pacer
        return self.pacer.compute_backlog_s(priority) > _MAX_BACKLOG_PERIOD_COUNT * SAMPLE_S

    def _schedule_update(self) -> None:
        if not self._is_update_scheduled:
            self._is_update_scheduled = True
            self._loop.call_soon(self._update_limits)

    def _handle_timer(self) -> None:
        self._is_timer_running = False
        self._backlogged = {
            inflows: priority
            for inflows, priority in self._backlogged.items()
            if self._is_backlogged(priority)
        }
        self._update_limits()

    def _update_limits(self) -> None:
        self._is_update_scheduled = False
        limits = dict.fromkeys(self._limited, LOWEST_PRIORITY)
        if self._is_uplink_backlogged:
            limits |= dict.fromkeys(self._background_counts, DEFERRABLE_PRIORITY - 1)
        if self._loop.time() < self._urgent_until:
            for inflows in self._background_counts:
                if len(self._urgent_counts) > (inflows in self._urgent_counts):
                    limits[inflows] = BACKGROUND_PRIORITY - 1
        for inflows, priority in self._backlogged.items():
            limits[inflows] = min(limits.get(inflows, LOWEST_PRIORITY), priority - 1)
        for inflows, limit in limits.items():
            inflows.set_priority_limit(limit)
        self._limited = {inflows: None for inflows, limit in limits.items() if limit < LOWEST_PRIORITY}
        if not self._is_timer_running and (
            self._limited or (self._urgent_counts and self._background_counts)
        ):
            self._is_timer_running = True
            self._loop.call_later(SAMPLE_S, self._handle_timer)
