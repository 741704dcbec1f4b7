"""A non-blocking TLS socket on the event loop.

The loop's own TLS transport keeps about 280 KB per busy connection, against 45 KB here, which decides the
memory of a holder with hundreds of peers; see journal/transport.md.
"""

import asyncio
import contextlib
import math
import select
import socket
import ssl
import struct
import threading
import weakref
from collections.abc import Callable, Container
from typing import Any, Protocol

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

MAX_RECORD_BYTES = 16 << 10
_MAX_READ_BYTES = 16 * MAX_RECORD_BYTES
# The transfer time of one chunk of bulk data, which is how long it can delay a control frame in a process.
CHUNK_S = 0.4 * TICK_S
# From Linux's headers. A Python that was built with old ones, as conda-forge's is, lacks both.
_TCP_NOTSENT_LOWAT, _SO_MAX_PACING_RATE = 25, 47
# One peer's backlog of short records delays the event loop by at most this many reads.
_MAX_READS_PER_WAKEUP = 64
# A connection without a write for this long has no data in flight on an ordinary path.
_IDLE_S = 4 * TICK_S
# A shorter write restarts BBR only before its model expires.
_MIN_PACED_BYTES, _MAX_MODEL_AGE_S = 4096, 5.0
# uvloop rounds a timer to this, and may fire it that much early.
_TIMER_RESOLUTION_S = 0.001
_WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Stream(Protocol):
    """What a connection uses of a `TlsStream`."""

    is_closed: bool
    poll_interval_s: float
    on_drained: Callable[[], None]

    @property
    def unsent_bytes(self) -> int: ...

    def start_reading(
        self, on_data: Callable[[memoryview], None], on_lost: Callable[[str], None]
    ) -> None: ...

    def limit_unsent_bytes(self, byte_count: int) -> None: ...

    def limit_rate(self, bytes_per_s: float | None) -> None: ...

    def read_statistics(self) -> TcpStatistics | None: ...

    def write_data(self, data: bytes) -> None: ...

    def close(self) -> None: ...


class _Poller:
    """Reads all streams of one event loop into one buffer, and finds their backlogs with one system call."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        # Every read has room for a whole record, so OpenSSL never keeps data that epoll cannot see.
        self.buffer = memoryview(bytearray(_MAX_READ_BYTES + MAX_RECORD_BYTES))
        self._epoll = select.epoll()
        # descriptor -> a function that reads, and returns whether it has stopped at a short record
        self._readers: dict[int, Callable[[], bool]] = {}
        self.before_reading: Callable[[], None] = lambda: None
        loop.add_reader(self._epoll.fileno(), self.read_streams)

    def add_reader(self, descriptor: int, read_records: Callable[[], bool]) -> None:
        if descriptor not in self._readers:
            self._epoll.register(descriptor, select.EPOLLIN)
        self._readers[descriptor] = read_records

    def remove_reader(self, descriptor: int) -> None:
        if self._readers.pop(descriptor, None):
            self._epoll.unregister(descriptor)

    def read_streams(self) -> None:
        """A busy loop may iterate less often than a peer writes, so one read a wake-up is too few."""
        self.before_reading()
        readers = self._readers
        unfinished: Container[int] = readers
        for _ in range(_MAX_READS_PER_WAKEUP):
            unfinished = {
                descriptor
                for descriptor, _ in self._epoll.poll(0, len(readers) + 1)
                if descriptor in unfinished and descriptor in readers and readers[descriptor]()
            }
            if not unfinished:
                return


_pollers: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Poller] = weakref.WeakKeyDictionary()


def get_poller() -> _Poller:
    loop = asyncio.get_running_loop()
    poller = _pollers[loop] = _pollers.get(loop) or _Poller(loop)
    return poller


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
            self.socket = context.wrap_socket(
                plain, is_server, do_handshake_on_connect=False, server_hostname=server_name
            )
        self.is_closed = False
        # The data that the kernel has not taken yet.
        self._unsent = bytearray()
        # Unless it is 0, a slow sender's data is read in batches, which delays it by up to this time.
        self.poll_interval_s = 0.0
        # Called when the kernel has taken data that had to wait.
        self.on_drained: Callable[[], None] = lambda: None
        self._descriptor = self.socket.fileno()
        self._loop = loop = asyncio.get_running_loop()
        self._poller = get_poller()
        self._written_at = self._restarted_at = loop.time()
        # The lock keeps `close` from freeing the descriptor while the worker uses it.
        self._worker, self._handshake_lock = worker, threading.Lock()
        self.meter = meter.track_socket(self.socket) if meter else None

    @property
    def unsent_bytes(self) -> int:
        return len(self._unsent)

    @property
    def is_http(self) -> bool:
        return self.socket.selected_alpn_protocol() == HTTP_PROTOCOL

    async def complete_handshake(self) -> dict[str, Any]:
        """Return the peer's verified certificate. Raises OSError."""
        while True:
            try:
                if self._worker:
                    await self._worker.run_function(self._advance_handshake)
                else:
                    self._advance_handshake()
                return self.socket.getpeercert() or {}
            except _WOULD_BLOCK as error:
                is_writing = isinstance(error, ssl.SSLWantWriteError)
            await self.wait_until_ready(is_writing)

    async def wait_until_ready(self, is_writing: bool = False) -> None:
        """Before a client's handshake, only the close of the connection makes it readable."""
        loop, is_ready = self._loop, asyncio.Event()
        (loop.add_writer if is_writing else loop.add_reader)(self._descriptor, is_ready.set)
        try:
            await is_ready.wait()
        finally:
            (loop.remove_writer if is_writing else loop.remove_reader)(self._descriptor)

    async def peek_client_hello(self) -> bytes:
        """Return the part that has arrived, without consuming it. Raises OSError."""
        while is_established(self.socket):
            with contextlib.suppress(BlockingIOError):
                return socket.socket.recv(self.socket, MAX_RECORD_BYTES, socket.MSG_PEEK)
            await self.wait_until_ready()
        raise ConnectionResetError("the client closed the connection before the handshake")

    def start_reading(self, on_data: Callable[[memoryview], None], on_lost: Callable[[str], None]) -> None:
        """The view passed to `on_data` is valid only in that call."""
        self._on_data, self._on_lost = on_data, on_lost
        self._poller.add_reader(self._descriptor, self._read_records)

    def stop_reading(self) -> None:
        if not self.is_closed:
            self._poller.remove_reader(self._descriptor)

    def limit_unsent_bytes(self, byte_count: int) -> None:
        """The kernel takes no more data while `byte_count` wait in it, where nothing can overtake them."""
        self.socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, byte_count)

    def limit_rate(self, bytes_per_s: float | None) -> None:
        """Without a limit, BBR searches for the path's rate anew."""
        with contextlib.suppress(OSError):
            value = struct.pack("I", int(min(bytes_per_s or math.inf, (1 << 32) - 1)))
            self.socket.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, value)
        if bytes_per_s is None and self._uses_bbr:
            self._restart_bbr()

    def read_statistics(self) -> TcpStatistics | None:
        return None if self.is_closed else read_statistics(self.socket)

    def write_data(self, data: bytes | memoryview) -> None:
        if self.is_closed:
            return
        if self.meter:
            self.meter.record_write(len(data))
        if self._unsent:
            self._unsent += data
            return
        now = self._loop.time()
        is_due = len(data) > _MIN_PACED_BYTES or now - self._restarted_at > _MAX_MODEL_AGE_S
        if is_due and now - self._written_at > _IDLE_S and self._uses_bbr:
            self._restart_bbr()
        self._written_at = now
        if (count := self._send_records(data)) < len(data):
            self._unsent += memoryview(data)[count:]
            self._loop.add_writer(self._descriptor, self._resume_writing)

    def close(self) -> None:
        if self.is_closed:
            return
        self.stop_reading()
        with self._handshake_lock:
            self.is_closed = True
        self._loop.remove_writer(self._descriptor)
        self._unsent = bytearray()
        if self.meter:
            self.meter.close()
        with contextlib.suppress(OSError), self.socket:
            if is_retransmitting(self.socket):
                # Send a RST. After a FIN, both kernels would retransmit for minutes, outside any meter.
                self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    def _advance_handshake(self) -> None:
        with self._handshake_lock:
            if self.is_closed:
                raise ConnectionResetError("the connection was closed")
            self.socket.do_handshake()

    def _restart_bbr(self) -> None:
        """Keep the window, but discard BBR's model of the path. See journal/critical-path.md.

        After short transfers it paces far below the link's rate, and once its least round trip is 10 s old,
        it limits the next transfer to four segments for 200 ms. Linux always permits `reno`.
        """
        self._restarted_at = self._loop.time()
        with contextlib.suppress(OSError):
            for name in (b"reno", b"bbr"):
                self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)

    def _read_records(self, is_polling: bool = False) -> bool:
        buffer, filled, reason = self._poller.buffer, 0, None
        try:
            while filled <= _MAX_READ_BYTES and not self.is_closed:
                count: Any = self.socket.read(MAX_RECORD_BYTES, buffer[filled:])
                filled += count
                # A short record ends a write, so another read would most likely find nothing.
                if not count or (count < MAX_RECORD_BYTES and not is_polling):
                    reason = None if count else "closed by the peer"
                    break
        except _WOULD_BLOCK:
            pass
        except OSError as error:
            reason = str(error)
        if filled:
            if self.meter:
                self.meter.record_read(filled)
            self._on_data(buffer[:filled])
        if reason:
            self._on_lost(reason)
        if (is_polling or not filled) and not self.is_closed:
            self._choose_wakeup(0 < filled <= _MAX_READ_BYTES // 2 if is_polling else True)
        return 0 < filled < MAX_RECORD_BYTES

    def _choose_wakeup(self, is_slow: bool) -> None:
        """On a slow link, each packet of a record would wake the process. Polls share their times."""
        if is_slow and (interval_s := self.poll_interval_s):
            self.stop_reading()
            due_at = (self._loop.time() // interval_s + 1) * interval_s + _TIMER_RESOLUTION_S
            self._loop.call_at(due_at, self._read_records, True)
        else:
            self._poller.add_reader(self._descriptor, self._read_records)

    def _resume_writing(self) -> None:
        del self._unsent[: self._send_records(self._unsent)]
        self._written_at = self._loop.time()
        if not self._unsent:
            self._loop.remove_writer(self._descriptor)
            self.on_drained()

    def _send_records(self, data: bytes | bytearray | memoryview) -> int:
        """Return the number of bytes that the kernel has taken."""
        count = 0
        try:
            while count < len(data):
                count += self.socket.write(data[count : count + MAX_RECORD_BYTES])
        except _WOULD_BLOCK:
            pass
        except OSError:
            # The reader reports the failure, after it has delivered the peer's last frames.
            return len(data)
        return count
