"""Runs an asyncio protocol, such as aiohttp's server, on a stream whose handshake is complete."""

import asyncio
from typing import Any

from peermoe.transport.stream import TlsStream


class _StreamTransport(asyncio.Transport):
    def __init__(self, stream: TlsStream, protocol: asyncio.Protocol) -> None:
        connection = stream.socket
        extra = {"socket": connection, "ssl_object": connection, "sslcontext": connection.context}
        super().__init__(extra | {"peername": connection.getpeername()})
        self.closed = asyncio.Event()
        self._stream = stream
        self._protocol = protocol
        self._is_closing = False

    def resume_reading(self) -> None:
        if not self._is_closing:
            self._stream.start_reading(
                lambda data: self._protocol.data_received(bytes(data)), lambda _: self.abort()
            )

    def pause_reading(self) -> None:
        self._stream.stop_reading()

    def write(self, data: Any) -> None:
        self._stream.write_data(bytes(data))

    def is_closing(self) -> bool:
        return self._is_closing

    def close(self) -> None:
        self._is_closing, self._stream.on_drained = True, self.abort
        if not self._stream.unsent_bytes:
            self.abort()

    def abort(self) -> None:
        self._is_closing = True
        self._stream.stop_reading()
        self.closed.set()


async def serve_protocol(stream: TlsStream, protocol: asyncio.Protocol) -> None:
    """Return once either side has closed `stream`. Cancellation closes it."""
    transport = _StreamTransport(stream, protocol)
    protocol.connection_made(transport)
    try:
        transport.resume_reading()
        await transport.closed.wait()
    finally:
        stream.close()
        protocol.connection_lost(None)
