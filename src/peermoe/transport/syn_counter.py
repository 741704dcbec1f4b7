"""Counts the packets of a listener's connection attempts that have no socket. It needs no privilege."""

import contextlib
import socket
import struct
from collections.abc import Iterator

# From linux/socket.h, linux/netlink.h and linux/inet_diag.h.
_SO_MEMINFO, _NETLINK_SOCK_DIAG, _TCPDIAG_GETSOCK, _DUMP_REQUEST, _TCP_SYN_RECV = 55, 4, 18, 0x301, 3
_MEMINFO_DROPS = struct.Struct("=32xI")
# length, type, flags
_MESSAGE_HEADER = struct.Struct("=IHH8x")
# inet_diag_req: local port, state mask
_REQUEST = struct.Struct("=4xH46xI4x")
# inet_diag_msg: retransmissions, local address, cookie
_REPLY = struct.Struct("=3xB4x16s20xQ")
_MAX_REPLY_BYTES = 1 << 16


class SynCounter:
    def __init__(self, listener: socket.socket) -> None:
        self._listener = listener
        host, self._port, *_ = listener.getsockname()
        self._address = socket.inet_pton(listener.family, host).ljust(16, b"\0")
        self._dropped_count = 0
        # cookie of a half-open connection -> its SYN-ACK packets so far
        self._reply_counts: dict[int, int] = {}

    def count_new_packets(self) -> int:
        """Return the packets since the last call: dropped ones, and a SYN for every unanswered SYN-ACK."""
        previous_dropped_count, previous_counts = self._dropped_count, self._reply_counts
        # Without a free file descriptor, the next call counts these packets.
        with contextlib.suppress(OSError):
            memory = self._listener.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO_DROPS.size)
            (self._dropped_count,) = _MEMINFO_DROPS.unpack(memory)
            self._reply_counts = dict(self._iterate_half_open_connections())
        reply_count = sum(
            max(count - previous_counts.get(cookie, 0), 0) for cookie, count in self._reply_counts.items()
        )
        return max(self._dropped_count - previous_dropped_count, 0) + 2 * reply_count

    def _iterate_half_open_connections(self) -> Iterator[tuple[int, int]]:
        header = _MESSAGE_HEADER.pack(_MESSAGE_HEADER.size + _REQUEST.size, _TCPDIAG_GETSOCK, _DUMP_REQUEST)
        with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as netlink:
            netlink.send(header + _REQUEST.pack(socket.htons(self._port), 1 << _TCP_SYN_RECV))
            while messages := memoryview(netlink.recv(_MAX_REPLY_BYTES, socket.MSG_DONTWAIT)):
                while messages:
                    length, message_type, _ = _MESSAGE_HEADER.unpack_from(messages)
                    if message_type != _TCPDIAG_GETSOCK:
                        return
                    retransmission_count, address, cookie = _REPLY.unpack_from(messages, _MESSAGE_HEADER.size)
                    if address == self._address or not any(self._address):
                        yield cookie, 1 + retransmission_count
                    messages = messages[length:]
