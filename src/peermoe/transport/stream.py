"""A non-blocking TLS socket on the event loop.

The loop's own TLS transport keeps about 280 KB per busy connection, against 45 KB here, which decides the
memory of a holder with hundreds of peers; see journal/transport.md.
"""

import asyncio
import contextlib
import select
import socket
import ssl
import struct
import threading
from collections import deque
from collections.abc import Callable
from typing import Any

from peermoe.runtime.tasks import Worker
from peermoe.transport.liveness import TICK_S
from peermoe.transport.meter import (
    ByteMeter,
    TcpStatistics,
    is_established,
    is_retransmitting,
    read_statistics,
)
from peermoe.transport.tls import HTTP_PROTOCOL

READ_BUFFER_BYTES = 272 << 10
MAX_RECORD_BYTES = 16 << 10
# The transfer time of one chunk of bulk data, which is how long it can delay a control frame in a process.
CHUNK_S = 0.4 * TICK_S
# From linux/tcp.h. The socket module lacks it if Python was built with old headers, as conda-forge's is.
_TCP_NOTSENT_LOWAT = 25
# One peer's backlog of short records delays the other connections by at most this many reads.
_MAX_READS_PER_WAKEUP = 64
# A connection without a write for this long has no data in flight on an ordinary path.
_IDLE_S = 4 * TICK_S
# A shorter write restarts BBR only before its model expires.
_MIN_PACED_BYTES, _MAX_MODEL_AGE_S = 4096, 5.0


class TlsStream:
    def __init__(
        self,
        plain: socket.socket,
        context: ssl.SSLContext,
        meter: ByteMeter | None = None,
        server_name: str | None = None,
        worker: Worker | None = None,
    ) -> None:
        """Takes ownership of the connected socket `plain`. `worker` computes the handshake."""
        with plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # BBR keeps the modem's queue short, and does not return to slow start after an idle hour. A host
            # that does not offer it keeps its default.
            self._uses_bbr = False
            with contextlib.suppress(OSError):
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
                self._uses_bbr = True
            is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
            self._socket = context.wrap_socket(
                plain, is_server, do_handshake_on_connect=False, server_hostname=server_name
            )
        self.is_closed = False
        self.unsent_bytes = self._byte_count = 0
        # While true, a slow sender's data is read in batches, which delays it by up to `CHUNK_S`.
        self.expects_bulk_data = False
        # Called when the kernel has taken data that had to wait.
        self.on_drained: Callable[[], None] = lambda: None
        self._descriptor = self._socket.fileno()
        self._poller = select.poll()
        self._poller.register(self._descriptor, select.POLLIN)
        self._loop = asyncio.get_running_loop()
        self._unsent: deque[memoryview] = deque()
        self._written_at = self._restarted_at = self._loop.time()
        # The lock keeps `close` from freeing the descriptor while the worker uses it.
        self._worker, self._handshake_lock = worker, threading.Lock()
        self._meter = meter
        self._socket_meter = meter.track_socket(self._socket) if meter else None

    async def complete_handshake(self) -> dict[str, Any]:
        """Return the peer's verified certificate. Raises OSError."""
        loop = self._loop
        while True:
            try:
                if self._worker:
                    await self._worker.run_function(self._advance_handshake)
                else:
                    self._advance_handshake()
            except ssl.SSLWantReadError:
                add_callback, remove_callback = loop.add_reader, loop.remove_reader
            except ssl.SSLWantWriteError:
                add_callback, remove_callback = loop.add_writer, loop.remove_writer
            else:
                if self._socket_meter:
                    self._socket_meter.record_handshake()
                return self._socket.getpeercert() or {}
            is_ready = asyncio.Event()
            add_callback(self._descriptor, is_ready.set)
            try:
                await is_ready.wait()
            finally:
                remove_callback(self._descriptor)

    def _advance_handshake(self) -> None:
        with self._handshake_lock:
            if self.is_closed:
                raise ConnectionResetError("the connection was closed")
            self._socket.do_handshake()

    async def wait_until_readable(self) -> None:
        """Before a client's handshake, only the close of the connection makes it readable."""
        is_readable = asyncio.Event()
        self._loop.add_reader(self._descriptor, is_readable.set)
        try:
            await is_readable.wait()
        finally:
            self._loop.remove_reader(self._descriptor)

    async def peek_client_hello(self) -> bytes:
        """Return the part that has arrived, without consuming it. Raises OSError."""
        await self.wait_until_readable()
        if not is_established(self._socket):
            raise ConnectionResetError("the client closed the connection before the handshake")
        return socket.socket.recv(self._socket, MAX_RECORD_BYTES, socket.MSG_PEEK)

    @property
    def is_http(self) -> bool:
        return self._socket.selected_alpn_protocol() == HTTP_PROTOCOL

    def get_transport_info(self) -> dict[str, Any]:
        """Return the values of `asyncio.BaseTransport.get_extra_info`. Raises OSError."""
        connection = self._socket
        return {
            "peername": connection.getpeername(),
            "sslcontext": connection.context,
            "ssl_object": connection,
            "socket": connection,
        }

    def stop_reading(self) -> None:
        if not self.is_closed:
            self._loop.remove_reader(self._descriptor)

    def start_reading(
        self, buffer: memoryview, on_data: Callable[[memoryview], None], on_lost: Callable[[str], None]
    ) -> None:
        """Streams may share `buffer`: the view passed to `on_data` is valid only in that call."""
        self._buffer, self._on_data, self._on_lost = buffer, on_data, on_lost
        self._loop.add_reader(self._descriptor, self._read_records)

    def limit_unsent_bytes(self, byte_count: int) -> None:
        """The kernel takes no more data while `byte_count` wait in it, where nothing can overtake them."""
        self._socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, byte_count)

    def read_statistics(self) -> TcpStatistics | None:
        return None if self.is_closed else read_statistics(self._socket)

    def count_bytes(self) -> int:
        """Return the IP-level bytes of a metered stream, also after its close."""
        if self._socket_meter and not self.is_closed:
            self._byte_count = self._socket_meter.count_final_bytes()
        return self._byte_count

    def write_data(self, data: bytes) -> None:
        if self.is_closed:
            return
        if self._socket_meter:
            self._socket_meter.record_write(len(data))
        now = self._loop.time()
        if (
            self._uses_bbr
            and now - self._written_at > _IDLE_S
            and not self._unsent
            and (len(data) > _MIN_PACED_BYTES or now - self._restarted_at > _MAX_MODEL_AGE_S)
        ):
            self._restart_bbr()
        self._written_at = now
        self._unsent.append(memoryview(data))
        self.unsent_bytes += len(data)
        if len(self._unsent) == 1 and not self._send_queued():
            self._loop.add_writer(self._descriptor, self._resume_writing)

    def close(self) -> None:
        if self.is_closed:
            return
        self.count_bytes()
        with self._handshake_lock:
            self.is_closed = True
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._unsent.clear()
        if self._meter:
            self._meter.release_socket(self._socket)
        with contextlib.suppress(OSError), self._socket:
            if is_retransmitting(self._socket):
                # Send a RST. After a FIN, both kernels would retransmit for minutes, outside any meter.
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    def _restart_bbr(self) -> None:
        """Keep the window, but discard BBR's model of the path. See journal/critical-path.md.

        After short transfers it paces far below the link's rate, and once its least round trip is 10 s old,
        it limits the next transfer to four segments for 200 ms. Linux always permits `reno`.
        """
        self._restarted_at = self._loop.time()
        with contextlib.suppress(OSError):
            for name in (b"reno", b"bbr"):
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)

    def _read_records(self) -> None:
        """Reads a backlog of short records at once: a busy loop may iterate less often than a peer writes."""
        count, read_count = self._fill_buffer(), 1
        while count and not self.is_closed and (events := self._poller.poll(0)):
            # After a reset uvloop calls a reader only once more, so that call must read to the end.
            is_reset = events[0][1] != select.POLLIN
            if not is_reset and (count >= MAX_RECORD_BYTES or read_count >= _MAX_READS_PER_WAKEUP):
                break
            count, read_count = self._fill_buffer(), read_count + 1
        if not count and self.expects_bulk_data and not self.is_closed:
            # Part of a record has arrived. On a slow link, each further packet would wake the process.
            self._loop.remove_reader(self._descriptor)
            self._loop.call_at(_get_poll_time(self._loop), self._poll_records)

    def _poll_records(self) -> None:
        if self.is_closed:
            return
        count = self._fill_buffer(is_polling=True)
        if self.is_closed:
            return
        if self.expects_bulk_data and 0 < count <= len(self._buffer) // 2:
            self._loop.call_at(_get_poll_time(self._loop), self._poll_records)
        else:
            self._loop.add_reader(self._descriptor, self._read_records)

    def _fill_buffer(self, *, is_polling: bool = False) -> int:
        """Return the number of bytes passed on."""
        buffer, filled, reason = self._buffer, 0, None
        # Every read has room for a whole record, so OpenSSL never keeps data that the poller cannot see.
        while len(buffer) - filled >= MAX_RECORD_BYTES:
            try:
                count = self._socket.recv_into(buffer[filled:])
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                break
            except OSError as error:
                reason = str(error)
                break
            filled += count
            # A short record ends a write, so another read would most likely find nothing.
            if not count or (count < MAX_RECORD_BYTES and not is_polling):
                reason = None if count else "closed by the peer"
                break
        if filled:
            if self._socket_meter:
                self._socket_meter.record_read(filled)
            self._on_data(buffer[:filled])
        if reason:
            self._on_lost(reason)
        return filled

    def _resume_writing(self) -> None:
        if self._send_queued():
            self._loop.remove_writer(self._descriptor)
            self.on_drained()

    def _send_queued(self) -> bool:
        """Return whether nothing is left to send."""
        while self._unsent:
            try:
                count = self._socket.send(self._unsent[0])
            except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
                return False
            except OSError:
                # The reader reports the failure, after it has delivered the peer's last frames.
                count = len(self._unsent[0])
            self.unsent_bytes -= count
            if count == len(self._unsent[0]):
                self._unsent.popleft()
            else:
                self._unsent[0] = self._unsent[0][count:]
        return True


def _get_poll_time(loop: asyncio.AbstractEventLoop) -> float:
    """All streams are polled at the same times, so that they share the wake-ups."""
    return (loop.time() // CHUNK_S + 1.1) * CHUNK_S
