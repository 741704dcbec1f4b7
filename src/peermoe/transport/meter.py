"""The kernel's own statistics of TCP sockets: their IP-level bytes and their state."""

import socket
import struct

# tcpi_bytes_received, tcpi_segs_out, tcpi_segs_in and tcpi_bytes_sent of Linux's struct tcp_info.
_TCP_INFO = struct.Struct("=128xQII56xQ")
# IPv4 and TCP headers with the timestamp option.
_SEGMENT_HEADER_BYTES = 52
_TCP_ESTABLISHED = 1


class ByteMeter:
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


def is_established(connection: socket.socket) -> bool:
    """False once the peer has closed or reset the connection, even if received data is still unread."""
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_ESTABLISHED


def _count_socket_bytes(connection: socket.socket) -> int:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    received, segments_out, segments_in, sent = _TCP_INFO.unpack(info)
    return int(received + sent + _SEGMENT_HEADER_BYTES * (segments_out + segments_in))
