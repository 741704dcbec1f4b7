"""Opens authenticated byte streams between nodes."""

import asyncio
import contextlib
import functools
import logging
import socket
import ssl
from collections.abc import AsyncIterator
from typing import Protocol

from peermoe.config import Credentials
from peermoe.errors import InputError
from peermoe.transport import tls
from peermoe.transport.dial import connect_socket, create_listener
from peermoe.transport.liveness import TICK_S
from peermoe.transport.meter import ByteMeter, is_established
from peermoe.transport.stream import TlsStream

logger = logging.getLogger(__name__)

# A full queue must be worked off within the dialer's timeout.
_BACKLOG = 1024


class Network(Protocol):
    """The streams that it returns have not begun their handshake."""

    def load_identity(self, credentials: Credentials) -> tls.Identity: ...

    def reload_credentials(self) -> None:
        """Use the current certificate files for new streams."""

    async def connect_stream(
        self, address: str, credentials: Credentials, source_host: str | None
    ) -> TlsStream:
        """Raises OSError."""

    def accept_streams(
        self, address: str, credentials: Credentials, meter: ByteMeter | None
    ) -> AsyncIterator[TlsStream]:
        """Listen at once. Raises InputError if `address` cannot be bound."""


class TlsNetwork:
    def load_identity(self, credentials: Credentials) -> tls.Identity:
        return tls.load_identity(credentials.certificate_file)

    def reload_credentials(self) -> None:
        _get_context.cache_clear()

    async def connect_stream(
        self, address: str, credentials: Credentials, source_host: str | None
    ) -> TlsStream:
        context = _get_context(credentials, is_server=False)
        return TlsStream(await connect_socket(address, source_host), context)

    def accept_streams(
        self, address: str, credentials: Credentials, meter: ByteMeter | None
    ) -> AsyncIterator[TlsStream]:
        _get_context(credentials, is_server=True)
        try:
            listener = create_listener(address, _BACKLOG)
        except OSError as error:
            raise InputError(f"cannot listen on {address}: {error}") from error
        listener.setblocking(False)
        return _accept_streams(listener, credentials, meter)


TLS_NETWORK = TlsNetwork()


@functools.cache
def _get_context(credentials: Credentials, *, is_server: bool) -> ssl.SSLContext:
    return tls.create_context(
        credentials.ca_file, credentials.certificate_file, credentials.key_file, is_server=is_server
    )


async def _accept_streams(
    listener: socket.socket, credentials: Credentials, meter: ByteMeter | None
) -> AsyncIterator[TlsStream]:
    with listener:
        while True:
            try:
                accepted, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError as error:
                logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(TICK_S)
                continue
            with accepted, contextlib.suppress(OSError):
                # In a reconnection storm, handshakes with peers that have given up would crowd out the rest.
                if is_established(accepted):
                    yield TlsStream(accepted, _get_context(credentials, is_server=True), meter)
