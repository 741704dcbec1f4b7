"""The kernel's own statistics of TCP sockets, and the byte counts that follow from them."""

import math
import socket
import struct
import time
from typing import NamedTuple

# The fields of Linux's struct tcp_info that `TcpStatistics` lists.
_TCP_INFO = struct.Struct("=16xI4xII36xI48xQQIIIII4xQ32xQQ")
# IPv4 and TCP headers with the timestamp option. IPv6 adds 20 bytes.
_SEGMENT_HEADER_BYTES = 52
_SACK_OPTION_BYTES, _TLS_RECORD_OVERHEAD_BYTES, _ETHERNET_SEGMENT_BYTES = 12, 22, 1448
# The IP-level bytes of both sides' TCP and TLS handshakes.
_HANDSHAKE_BYTES = 5000
# The SYN-ACK, the FIN and its acknowledgement.
_UNCOUNTED_SEGMENTS = 3
_TCP_ESTABLISHED = 1
# Without acknowledgements, a Linux peer sends new data for about this long.
_SENDING_S = 0.3


class TcpStatistics(NamedTuple):
    segment_bytes: int
    unacked_segments: int
    sacked_segments: int
    round_trip_us: int
    acked_bytes: int
    received_bytes: int
    segments_out: int
    segments_in: int
    unsent_bytes: int
    min_round_trip_us: int
    data_segments_in: int
    delivery_bytes_per_s: int
    sent_bytes: int
    retransmitted_bytes: int

    @property
    def written_bytes(self) -> int:
        return self.sent_bytes - self.retransmitted_bytes + self.unsent_bytes

    @property
    def delivered_bytes(self) -> int:
        return self.acked_bytes + self.sacked_segments * self.segment_bytes

    @property
    def queue_delay_s(self) -> float:
        return (self.round_trip_us - self.min_round_trip_us) / 1e6


class SocketMeter:
    """The kernel counts received duplicates as segments, but not as bytes, so their payload is estimated.

    A peer that gets no acknowledgements sends new data until its retransmission timeout, and then repeats one
    segment with all of that data. See journal/byte-meter.md.
    """

    def __init__(self, connection: socket.socket, owner: "ByteMeter") -> None:
        # The socket's count once it is closed.
        self.final_bytes = 0
        self._socket, self._owner = connection, owner
        self._header_bytes = _SEGMENT_HEADER_BYTES + 20 * (connection.family == socket.AF_INET6)
        # The last read, the series of reads that it ends, and that series' bytes at the last reading.
        self._read_at, self._read_bytes, self._series_bytes, self._counted_series_bytes = 0.0, 0, 0, 0
        self._acked_bytes = self._received_bytes = self._data_segment_count = self._duplicate_bytes = 0
        # The segments of the last interval with new data that may have been duplicates.
        self._undecided_count = 0
        # What this process has read and written, and in how many calls.
        self._payload_bytes = self._call_count = 0

    def record_write(self, byte_count: int) -> None:
        self._payload_bytes += byte_count
        self._call_count += 1

    def record_read(self, byte_count: int) -> None:
        self._payload_bytes += byte_count
        self._call_count += 1
        if (now := time.monotonic()) - self._read_at > _SENDING_S:
            self._series_bytes = self._counted_series_bytes = 0
        self._read_at, self._read_bytes = now, byte_count + _TLS_RECORD_OVERHEAD_BYTES
        self._series_bytes += self._read_bytes

    def count_bytes(self) -> int:
        statistics = read_statistics(self._socket)
        if not statistics.sent_bytes and self._call_count:
            # gVisor and kernels before 4.19 lack this counter, which any handshake would have raised.
            # Assume Ethernet's segments, each with its own TLS record and acknowledgement.
            segment_count = self._call_count + self._payload_bytes // _ETHERNET_SEGMENT_BYTES
            header_bytes = segment_count * (2 * self._header_bytes + _TLS_RECORD_OVERHEAD_BYTES)
            return _HANDSHAKE_BYTES + self._payload_bytes + header_bytes
        if statistics.acked_bytes != self._acked_bytes:
            # Segments reached the peer after the previous reading, and acknowledged the reads before it.
            self._series_bytes -= self._counted_series_bytes
        self._acked_bytes, self._counted_series_bytes = statistics.acked_bytes, self._series_bytes
        if new_count := statistics.data_segments_in - self._data_segment_count:
            if statistics.received_bytes == self._received_bytes and self._read_bytes:
                self._add_duplicates(new_count, statistics.segment_bytes)
            else:
                self._undecided_count = new_count - 1
            self._received_bytes = statistics.received_bytes
            self._data_segment_count = statistics.data_segments_in
        header_bytes = self._header_bytes * (statistics.segments_out + statistics.segments_in)
        return statistics.received_bytes + statistics.sent_bytes + header_bytes + self._duplicate_bytes

    def close(self) -> None:
        """Call just before closing the socket. It adds the SYN-ACK, and the traffic after the close."""
        unsent_bytes = 0 if is_retransmitting(self._socket) else read_statistics(self._socket).unsent_bytes
        self.final_bytes = self.count_bytes() + unsent_bytes + _UNCOUNTED_SEGMENTS * self._header_bytes
        self._owner.release_socket(self)

    def _add_duplicates(self, duplicate_count: int, segment_bytes: int) -> None:
        # Those before the previous reading: a tail loss probe, then a timeout that doubles.
        expected_count = 2 + int(math.log2(1 + (time.monotonic() - self._read_at) / _SENDING_S))
        duplicate_count += min(max(expected_count - duplicate_count, 0), self._undecided_count)
        self._undecided_count = 0
        # Only the last read is certain to be unacknowledged, so a large earlier one must not count in full.
        payload_bytes = min(
            max(self._read_bytes, min(self._series_bytes, _ETHERNET_SEGMENT_BYTES)), segment_bytes
        )
        self._duplicate_bytes += duplicate_count * (payload_bytes + _SACK_OPTION_BYTES)


class ByteMeter:
    """Counts IP-level bytes in both directions."""

    def __init__(self) -> None:
        self._sockets: dict[SocketMeter, None] = {}
        self._closed_bytes = 0

    def track_socket(self, connection: socket.socket) -> SocketMeter:
        self._sockets[socket_meter := SocketMeter(connection, self)] = None
        return socket_meter

    def release_socket(self, socket_meter: SocketMeter) -> None:
        self._sockets.pop(socket_meter, None)
        self._closed_bytes += socket_meter.final_bytes

    def count_bytes(self) -> int:
        return self._closed_bytes + sum(map(SocketMeter.count_bytes, self._sockets))


def read_statistics(connection: socket.socket) -> TcpStatistics:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    return TcpStatistics._make(_TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0")))


def is_established(connection: socket.socket) -> bool:
    """False once the peer has closed or reset the connection, even if received data is still unread."""
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_ESTABLISHED


def is_retransmitting(connection: socket.socket) -> bool:
    """Whether the oldest unacknowledged segment has timed out more than once."""
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 3)[2] > 1


def estimate_wire_bytes(payload_bytes: int) -> int:
    """Add the TLS record and TCP/IP headers that a link with a 1,500-byte MTU would carry."""
    record_bytes = _TLS_RECORD_OVERHEAD_BYTES * math.ceil(payload_bytes / (16 << 10))
    return (
        payload_bytes
        + record_bytes
        + _SEGMENT_HEADER_BYTES * math.ceil(payload_bytes / _ETHERNET_SEGMENT_BYTES)
    )
