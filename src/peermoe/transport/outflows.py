"""What one connection has to send: control frames in order, and flows of bulk data by priority."""

import asyncio
import itertools
import math
from typing import Final

import msgspec

from peermoe.errors import RefusalError
from peermoe.transport.frames import CONTROL_PRIORITY, HEADER, LOWEST_PRIORITY, Greeting, Kind
from peermoe.transport.limiter import Account
from peermoe.transport.liveness import Lease
from peermoe.transport.meter import TcpStatistics, estimate_wire_bytes
from peermoe.transport.stream import CHUNK_S, MAX_RECORD_BYTES, Stream
from peermoe.transport.uplink import MAX_CHUNK_BYTES, MIN_CHUNK_BYTES, Uplink, get_rank

_MAX_WRITE_BUFFER_BYTES: Final = 128 << 20
_PRIORITY_SHIFT: Final = 48
# At this multiple of its declared downlink, a peer that is right has a queue after `_MAX_LIMITED_S`.
_DECLARED_RATE_RATIO, _MAX_LIMITED_S = 1.05, 0.5
# On a shorter path, a loss is repaired at once.
_MIN_WAN_ROUND_TRIP_US: Final = 5000
_arrival_order = itertools.count()


class BulkData:
    """Raw bytes that travel behind control frames and behind flows with a lower `priority` value.

    A subclass may make its bytes available gradually, and calls `wake_sender` when it has more.
    """

    def __init__(self, data: memoryview, priority: int, offset: int = 0, size: int | None = None) -> None:
        self.data = data
        self.offset = offset
        self.size = len(data) if size is None else size
        self.flow_id = 0
        # The priority, then the order of arrival.
        self.rank = priority << _PRIORITY_SHIFT | next(_arrival_order)
        self.owner: Outflows | None = None

    @property
    def priority(self) -> int:
        return self.rank >> _PRIORITY_SHIFT

    def set_priority(self, priority: int) -> None:
        self.rank += (priority - self.priority) << _PRIORITY_SHIFT
        if self.owner:
            self.owner.select_flow()

    def wake_sender(self) -> None:
        if self.owner:
            self.owner.wake_flow(self)

    def abort(self, error: RefusalError) -> None:
        """End the flow before its last byte, and tell the receiver why."""
        if owner := self.owner:
            owner.remove_flow(self.flow_id)
            owner.add_refusal(self.flow_id, error)

    def count_available_bytes(self) -> int:
        return self.size - self.offset

    def read_chunk(self, length: int) -> memoryview:
        self.offset += length
        return self.data[self.offset - length : self.offset]

    def handle_priority_request(self, priority: int) -> None:
        self.set_priority(min(priority, self.priority))

    def handle_end(self) -> None:
        """Called once, however the flow ends."""


class Outflows:
    def __init__(self, stream: Stream, lease: Lease, uplink: Uplink) -> None:
        self.flows: dict[int, BulkData] = {}
        self.sent_bytes = 0
        # The rank of the flow that is sent next.
        self.rank = 0
        self.is_discarding = False
        # Set on a coordinator's connections.
        self.account: Account | None = None
        self.stream = stream
        self._lease = lease
        self._uplink = uplink
        self._loop = asyncio.get_running_loop()
        self._control: list[bytes | memoryview] = []
        self._available: dict[int, BulkData] = {}
        self._next_flow: BulkData | None = None
        self._priority_limit = LOWEST_PRIORITY
        self._chunk_bytes = MAX_RECORD_BYTES
        self._is_blocked = False
        self._peer_bytes_per_s: float | None = None
        self._peer_busy_until = self._declared_bytes_per_s = 0.0
        self._limited_since = math.inf
        stream.on_drained = self._unblock_bulk
        stream.limit_unsent_bytes(self._chunk_bytes)

    def add_frame(
        self, kind: int, body: bytes = b"", frame_id: int = 0, priority: int = CONTROL_PRIORITY
    ) -> None:
        account, starts_write = self.account, not self._control
        if account is None or account.admit_frame(kind, body, frame_id, priority, starts_write):
            self._control += (HEADER.pack(len(body), kind, priority, frame_id), body)
            if starts_write:
                self._uplink.add_control(self)
        elif account.is_overflowing:
            self._loop.call_soon(self._lease.target.abort)

    def add_prepaid_frame(self, kind: int, body: bytes = b"") -> None:
        """The dialer pays for the greetings, and a probe for its answer."""
        self._control += (HEADER.pack(len(body), kind, CONTROL_PRIORITY, 0), body)
        self._uplink.add_control(self)

    def add_refusal(self, frame_id: int, error: RefusalError) -> None:
        self.add_frame(Kind.REFUSAL, msgspec.msgpack.encode((error.code, str(error))), frame_id)

    def add_flow(self, flow_id: int, flow: BulkData) -> None:
        self.remove_flow(flow_id)
        if self.stream.is_closed:
            flow.handle_end()
            return
        flow.flow_id, flow.owner, self.flows[flow_id] = flow_id, self, flow
        self._lease.expect_answer()
        self.wake_flow(flow)

    def wake_flow(self, flow: BulkData) -> None:
        if flow.flow_id not in self._available and (flow.count_available_bytes() or flow.offset == flow.size):
            self._available[flow.flow_id] = flow
            if self._next_flow is None or flow.rank < self._next_flow.rank:
                self.select_flow()

    def remove_flow(self, flow_id: int) -> None:
        if flow := self.flows.pop(flow_id, None):
            self._available.pop(flow_id, None)
            flow.owner = None
            if flow is self._next_flow:
                self.select_flow()
            flow.handle_end()

    def select_flow(self) -> None:
        flow = min(self._available.values(), key=get_rank, default=None)
        self._next_flow = flow if flow and flow.priority <= self._priority_limit else None
        if self._next_flow and not self._is_blocked:
            self.rank = self._next_flow.rank
            self._uplink.add_bulk(self)
        else:
            self._uplink.remove_bulk(self)

    def set_priority_limit(self, priority: int) -> None:
        self._priority_limit = priority
        self.select_flow()

    def set_peer_rates(self, greeting: Greeting) -> None:
        self._peer_bytes_per_s = cap = greeting.downlink_bytes_per_s
        self._declared_bytes_per_s = _DECLARED_RATE_RATIO * 125 * greeting.downlink_kbps
        if cap:
            self._chunk_bytes = int(min(max(CHUNK_S * cap, MIN_CHUNK_BYTES), MAX_CHUNK_BYTES))

    def start_burst(self, statistics: TcpStatistics) -> None:
        """TCP's start overflows a slow receiver's queue, so its declared downlink limits the rate."""
        self._limited_since = math.inf
        if self._declared_bytes_per_s and statistics.min_round_trip_us > _MIN_WAN_ROUND_TRIP_US:
            self.stream.limit_rate(self._declared_bytes_per_s)
            self._limited_since = self._loop.time()

    def adapt_to_path(self, statistics: TcpStatistics) -> None:
        """A control frame waits behind one chunk in the kernel and at most one in the stream."""
        path_bytes_per_s = statistics.delivery_bytes_per_s
        is_overdue = self._loop.time() - self._limited_since > _MAX_LIMITED_S
        if is_overdue and statistics.queue_delay_s < CHUNK_S / 2 and self._next_flow:
            # No queue has formed, so the declared rate is too low.
            self._declared_bytes_per_s, self._limited_since = 0.0, math.inf
            self.stream.limit_rate(None)
        record_count = (
            min(max(int(CHUNK_S * path_bytes_per_s), MAX_RECORD_BYTES), MAX_CHUNK_BYTES) // MAX_RECORD_BYTES
        )
        if not self._peer_bytes_per_s and record_count * MAX_RECORD_BYTES != self._chunk_bytes:
            self._chunk_bytes = record_count * MAX_RECORD_BYTES
            self.stream.limit_unsent_bytes(self._chunk_bytes)

    def count_bulk_bytes(self) -> int:
        return sum(flow.count_available_bytes() + HEADER.size for flow in self._available.values())

    def resume_writing(self) -> None:
        """The limiter has tokens for what waits."""
        assert self.account
        self._control += self.account.take_frames(not self._control)
        self._uplink.add_control(self)
        self._unblock_bulk()

    def read_statistics(self) -> TcpStatistics | None:
        """The kernel's, with the bytes that this process still has to hand to it counted as unsent."""
        statistics = self.stream.read_statistics()
        if statistics and self.account:
            self.account.charge_retransmissions(statistics.retransmitted_bytes)
        if statistics and self.stream.unsent_bytes:
            return statistics._replace(unsent_bytes=statistics.unsent_bytes + self.stream.unsent_bytes)
        return statistics

    def write_frames(self, max_bulk_bytes: int) -> int:
        """Write the control frames and some bulk data with one call. Return the number of bytes."""
        parts, self._control = self._control, []
        if max_bulk_bytes:
            self._append_chunks(parts, min(max_bulk_bytes, self._chunk_bytes))
        if not parts or self.is_discarding:
            return 0
        data, stream = b"".join(parts), self.stream
        self.sent_bytes += len(data)
        stream.write_data(data)
        if stream.unsent_bytes > _MAX_WRITE_BUFFER_BYTES:
            self._loop.call_soon(self._lease.target.abort)
        if stream.unsent_bytes:
            self._block_bulk()
        return len(data)

    def close(self) -> None:
        """Write the remaining control frames past any cap, and end all flows."""
        if self.account:
            self.read_statistics()
            self.account.close()
        self.write_frames(0)
        self.is_discarding = True
        for flow_id in list(self.flows):
            self.remove_flow(flow_id)

    def _append_chunks(self, parts: list[bytes | memoryview], max_bytes: int) -> None:
        if self.account and not (max_bytes := self.account.limit_bulk_bytes(max_bytes)):
            self._block_bulk()
            return
        self._lease.record_activity()
        starts_write, byte_count = not parts, 0
        while (flow := self._next_flow) and byte_count + HEADER.size < max_bytes:
            # Counting the header keeps a chunk within a whole number of TLS records.
            length = min(flow.count_available_bytes(), max_bytes - byte_count - HEADER.size)
            chunk = flow.read_chunk(length)
            kind = Kind.LAST_DATA if flow.offset == flow.size else Kind.DATA
            parts += (HEADER.pack(length, kind, flow.priority, flow.flow_id), chunk)
            byte_count += HEADER.size + length
            if kind == Kind.LAST_DATA:
                self.remove_flow(flow.flow_id)
            elif not flow.count_available_bytes():
                del self._available[flow.flow_id]
                self.select_flow()
        if self.account:
            self.account.charge_write(byte_count, starts_write)
        if self._peer_bytes_per_s:
            self._observe_peer_cap(estimate_wire_bytes(byte_count) / self._peer_bytes_per_s)

    def _observe_peer_cap(self, duration_s: float) -> None:
        now = self._loop.time()
        self._peer_busy_until = max(self._peer_busy_until, now - CHUNK_S) + duration_s
        if self._peer_busy_until > now:
            self._block_bulk()
            self._loop.call_at(self._peer_busy_until, self._unblock_bulk)

    def _block_bulk(self) -> None:
        self._is_blocked = True
        self._uplink.remove_bulk(self)

    def _unblock_bulk(self) -> None:
        if not self.stream.unsent_bytes:
            self._is_blocked = False
            self.select_flow()
