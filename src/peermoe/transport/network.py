"""Opens authenticated byte streams between nodes."""

import asyncio
import contextlib
import functools
import logging
import socket
import ssl
import time
from collections.abc import AsyncIterator
from typing import Any

from peermoe.config import Credentials, split_address
from peermoe.errors import InputError
from peermoe.runtime.tasks import Worker
from peermoe.transport import tls
from peermoe.transport.dial import connect_socket, create_listener
from peermoe.transport.liveness import TICK_S
from peermoe.transport.meter import ByteMeter, SocketMeter, is_established
from peermoe.transport.stream import TlsStream

logger = logging.getLogger(__name__)

# A full queue must be drained within the dialer's timeout.
_BACKLOG = 1024
# Above the cost of a new session, or each batch of handshakes would cause a larger one, until they time out.
_CPU_S_PER_ACCEPT = 0.002
_HANDSHAKE_THREAD_COUNT = 3
_MAX_ACCEPTS_PER_ITERATION = 256


class Network:
    """The streams that it returns have not begun their handshake. The simulation has a substitute."""

    def load_identity(self, credentials: Credentials) -> tls.Identity:
        return tls.load_identity(credentials.certificate_file)

    def read_private_key(self, credentials: Credentials) -> bytes:
        return credentials.key_file.read_bytes()

    def reload_credentials(self) -> None:
        """Use the current certificate files for new streams."""
        _get_context.cache_clear()

    async def connect_stream(
        self, address: str, credentials: Credentials, source_host: str | None, hint: str = ""
    ) -> TlsStream:
        """`hint` replaces the key's start among the ClientHello's ALPN names. Raises OSError."""
        get_context = _get_context.__wrapped__ if hint else _get_context
        context = get_context(credentials, is_server=False, hint=hint)
        server_name = split_address(address)[0]
        return TlsStream(await connect_socket(address, source_host), context, server_name=server_name)

    def accept_streams(
        self, address: str, credentials: Credentials, meter: ByteMeter | None
    ) -> AsyncIterator[tuple[TlsStream, str]]:
        """Listen at once, and yield each stream with its remote host. Raises InputError if that fails."""
        _get_context(credentials, is_server=True)
        try:
            listener = create_listener(address, _BACKLOG)
        except OSError as error:
            raise InputError(f"cannot listen on {address}: {error}") from error
        listener.setblocking(False)
        return _accept_streams(listener, credentials, meter)


TLS_NETWORK = Network()


@functools.cache
def _get_context(credentials: Credentials, *, is_server: bool, hint: str = "") -> ssl.SSLContext:
    return tls.create_context(
        credentials.ca_file,
        credentials.certificate_file,
        credentials.key_file,
        is_server=is_server,
        hint=hint,
    )


async def _accept_sockets(listener: socket.socket) -> AsyncIterator[tuple[socket.socket, Any]]:
    """uvloop's `sock_accept` takes a whole loop iteration, so a batch follows each call."""
    while True:
        try:
            started_cpu_s = time.thread_time()
            yield await asyncio.get_running_loop().sock_accept(listener)
            due_count = int((time.thread_time() - started_cpu_s) / _CPU_S_PER_ACCEPT)
            for _ in range(min(due_count, _MAX_ACCEPTS_PER_ITERATION)):
                yield listener.accept()
        except BlockingIOError:
            continue
        except OSError as error:
            logger.warning("cannot accept a connection: %s", error)
            await asyncio.sleep(TICK_S)


async def _accept_streams(
    listener: socket.socket, credentials: Credentials, meter: ByteMeter | None
) -> AsyncIterator[tuple[TlsStream, str]]:
    # Only a coordinator has a meter. OpenSSL releases the GIL, and is two thirds of a session's CPU time.
    worker = Worker("handshake", _HANDSHAKE_THREAD_COUNT) if meter else None
    with listener:
        async for accepted, (host, *_) in _accept_sockets(listener):
            with accepted, contextlib.suppress(OSError):
                # In a reconnection storm, handshakes with peers that have timed out would delay the others.
                if is_established(accepted):
                    accepted.setblocking(False)
                    context = _get_context(credentials, is_server=True)
                    yield TlsStream(accepted, context, meter, worker=worker), host
                elif meter:
                    SocketMeter(accepted, meter).close()
