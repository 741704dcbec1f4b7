"""The kernel's own statistics of TCP sockets."""

import socket
import struct
from typing import NamedTuple

# The fields of Linux's struct tcp_info that `TcpStatistics` lists.
_TCP_INFO = struct.Struct("=16xI4xII36xI48xQQIIIII4xQ32xQQ")
# IPv4 and TCP headers with the timestamp option. IPv6 adds 20 bytes.
_SEGMENT_HEADER_BYTES = 52
_TCP_ESTABLISHED = 1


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


class ByteMeter:
    """Counts IP-level bytes in both directions."""

    def __init__(self) -> None:
        self._sockets: set[socket.socket] = set()
        self._closed_bytes = 0

    def track_socket(self, connection: socket.socket) -> None:
        self._sockets.add(connection)

    def release_socket(self, connection: socket.socket) -> None:
        """Call just before closing `connection`."""
        self._sockets.remove(connection)
        self._closed_bytes += _count_socket_bytes(connection)

    def count_bytes(self) -> int:
        return self._closed_bytes + sum(map(_count_socket_bytes, self._sockets))


def read_statistics(connection: socket.socket) -> TcpStatistics:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    return TcpStatistics._make(_TCP_INFO.unpack(info))


def is_established(connection: socket.socket) -> bool:
    """False once the peer has closed or reset the connection, even if received data is still unread."""
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_ESTABLISHED


def _count_socket_bytes(connection: socket.socket) -> int:
    statistics = read_statistics(connection)
    header_bytes = _SEGMENT_HEADER_BYTES + 20 * (connection.family == socket.AF_INET6)
    segment_count = statistics.segments_out + statistics.segments_in
    return statistics.received_bytes + statistics.sent_bytes + header_bytes * segment_count
