"""What one connection has to send: control frames in order, and flows of bulk data by priority."""

import asyncio
import itertools
from typing import Final

import msgspec

from peermoe.errors import RefusalError
from peermoe.transport.frames import CONTROL_PRIORITY, HEADER, LOWEST_PRIORITY, NON_URGENT_PRIORITY, Kind
from peermoe.transport.limiter import Account
from peermoe.transport.liveness import Lease
from peermoe.transport.meter import TcpStatistics
from peermoe.transport.pacer import Pacer, estimate_wire_bytes
from peermoe.transport.stream import CHUNK_S, MAX_RECORD_BYTES, TlsStream
from peermoe.transport.uplink import MAX_CHUNK_BYTES, Uplink, get_rank

_MAX_WRITE_BUFFER_BYTES: Final = 128 << 20
_PRIORITY_SHIFT: Final = 48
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
    def __init__(self, stream: TlsStream, lease: Lease, uplink: Uplink, pacer: Pacer | None) -> None:
        self.flows: dict[int, BulkData] = {}
        self.sent_bytes = 0
        # The rank of the flow that is sent next.
        self.rank = 0
        self.is_discarding = False
        # Set on a coordinator's connections.
        self.account: Account | None = None
        self._stream = stream
        self._lease = lease
        self._uplink = uplink
        self._pacer = pacer
        self._loop = asyncio.get_running_loop()
        self._control: list[bytes | memoryview] = []
        self._available: dict[int, BulkData] = {}
        self._next_flow: BulkData | None = None
        self._priority_limit = LOWEST_PRIORITY
        self._chunk_bytes = MAX_RECORD_BYTES
        self._is_blocked = False
        self._peer_bytes_per_s: float | None = None
        self._peer_busy_until = 0.0
        stream.on_drained = self._unblock_bulk
        stream.limit_unsent_bytes(self._chunk_bytes)

    def add_frame(
        self, kind: Kind, body: bytes = b"", frame_id: int = 0, priority: int = CONTROL_PRIORITY
    ) -> None:
        if not self._control:
            self._uplink.add_control(self)
        if self.account and kind > Kind.FRAGMENT:
            if not self.account.queue_frame(kind, body, frame_id, priority):
                self._loop.call_soon(self._lease.target.abort)
            return
        if self.account and kind == Kind.REJECTION:
            self._control += self.account.take_frames()
        self._control += (HEADER.pack(len(body), kind, priority, frame_id), body)

    def add_refusal(self, frame_id: int, error: RefusalError) -> None:
        self.add_frame(Kind.REFUSAL, msgspec.msgpack.encode((error.code, str(error))), frame_id)

    def add_flow(self, flow_id: int, flow: BulkData) -> None:
        self.remove_flow(flow_id)
        if self._stream.is_closed:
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

    def set_peer_cap(self, bytes_per_s: float | None) -> None:
        self._peer_bytes_per_s = bytes_per_s
        if bytes_per_s:
            self._chunk_bytes = int(min(max(CHUNK_S * bytes_per_s, MAX_RECORD_BYTES / 4), MAX_CHUNK_BYTES))

    def adapt_chunk_size(self, path_bytes_per_s: float) -> None:
        """A control frame waits behind one chunk in the kernel and at most one in the stream."""
        record_count = (
            min(max(int(CHUNK_S * path_bytes_per_s), MAX_RECORD_BYTES), MAX_CHUNK_BYTES) // MAX_RECORD_BYTES
        )
        if not self._peer_bytes_per_s and record_count * MAX_RECORD_BYTES != self._chunk_bytes:
            self._chunk_bytes = record_count * MAX_RECORD_BYTES
            self._stream.limit_unsent_bytes(self._chunk_bytes)

    def count_bulk_bytes(self) -> int:
        return sum(flow.count_available_bytes() + HEADER.size for flow in self._available.values())

    def resume_writing(self) -> None:
        self._uplink.add_control(self)
        self._unblock_bulk()

    def count_urgent_bytes(self) -> int:
        return sum(
            flow.count_available_bytes()
            for flow in self._available.values()
            if flow.priority < NON_URGENT_PRIORITY
        )

    def read_statistics(self) -> TcpStatistics | None:
        """The kernel's, with the bytes that this process still has to hand to it counted as unsent."""
        statistics = self._stream.read_statistics()
        if statistics and self.account:
            self.account.charge_retransmissions(statistics.retransmitted_bytes)
        if statistics and self._stream.unsent_bytes:
            return statistics._replace(unsent_bytes=statistics.unsent_bytes + self._stream.unsent_bytes)
        return statistics

    def write_frames(self, max_bulk_bytes: int) -> int:
        """Write the control frames and some bulk data with one call. Return the number of bytes."""
        parts, self._control = self._control, []
        if account := self.account:
            parts += account.take_frames()
            if max_bulk_bytes:
                max_bulk_bytes = account.limit_bulk_bytes(max_bulk_bytes, sum(map(len, parts)))
                if not max_bulk_bytes:
                    self._block_bulk()
        if max_bulk_bytes:
            self._append_chunks(parts, min(max_bulk_bytes, self._chunk_bytes))
        if not parts or self.is_discarding:
            return 0
        data = b"".join(parts)
        self.sent_bytes += len(data)
        if account:
            account.charge_write(len(data))
        if self._pacer:
            self._pacer.submit_frame(len(data), CONTROL_PRIORITY, lambda: self._write_data(data))
        else:
            self._write_data(data)
        if max_bulk_bytes and self._peer_bytes_per_s:
            self._observe_peer_cap(estimate_wire_bytes(len(data)) / self._peer_bytes_per_s)
        return len(data)

    def close(self) -> None:
        """Write the remaining control frames past any cap or delay, and end all flows."""
        if self.account:
            self._control += self.account.take_frames()
            self.read_statistics()
            self.account.close()
        if not self.is_discarding and (data := b"".join(self._control)):
            self._stream.write_data(data)
            if self.account:
                self.account.charge_write(len(data))
        self._control, self.is_discarding = [], True
        for flow_id in list(self.flows):
            self.remove_flow(flow_id)

    def _append_chunks(self, parts: list[bytes | memoryview], remaining_bytes: int) -> None:
        self._lease.record_activity()
        while (flow := self._next_flow) and remaining_bytes > HEADER.size:
            # Counting the header keeps a chunk within a whole number of TLS records.
            length = min(flow.count_available_bytes(), remaining_bytes - HEADER.size)
            chunk = flow.read_chunk(length)
            kind = Kind.LAST_DATA if flow.offset == flow.size else Kind.DATA
            parts += (HEADER.pack(length, kind, flow.priority, flow.flow_id), chunk)
            remaining_bytes -= HEADER.size + length
            if kind == Kind.LAST_DATA:
                self.remove_flow(flow.flow_id)
            elif not flow.count_available_bytes():
                del self._available[flow.flow_id]
                self.select_flow()

    def _write_data(self, data: bytes) -> None:
        self._stream.write_data(data)
        if self._stream.unsent_bytes > _MAX_WRITE_BUFFER_BYTES:
            self._lease.target.abort()
        elif self._stream.unsent_bytes:
            self._block_bulk()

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
        if not self._stream.unsent_bytes:
            self._is_blocked = False
            self.select_flow()
