"""A TCP relay that holds another program's connections to link rates, with the product's own pacers."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator, Sequence
from functools import partial

from peermoe.data.links import Link
from peermoe.transport.pacer import Pacer

_CHUNK_BYTES = 32 << 10
_SEGMENT_BYTES = 1460
# Per connection and direction: enough to keep both pacers busy, and few enough to share the server's fairly.
_WINDOW_CHUNK_COUNT = 8


def _create_pacers(link: Link) -> tuple[Pacer, Pacer]:
    return Pacer(link.uplink_mbps * 125_000), Pacer(link.downlink_mbps * 125_000)


def _create_socket() -> socket.socket:
    """Loopback's defaults would queue megabytes, behind which gRPC's pings time out."""
    created = socket.socket()
    created.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * _CHUNK_BYTES)
    created.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, _SEGMENT_BYTES)
    created.setblocking(False)
    return created


async def _forward_stream(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, uplink: Pacer, downlink: Pacer
) -> None:
    window = asyncio.Semaphore(_WINDOW_CHUNK_COUNT)

    def deliver_chunk(chunk: bytes) -> None:
        if not writer.is_closing():
            writer.write(chunk)
        window.release()

    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while chunk := await reader.read(_CHUNK_BYTES):
            await window.acquire()
            receive_chunk = partial(downlink.submit_frame, len(chunk), 0, partial(deliver_chunk, chunk))
            uplink.submit_frame(len(chunk), 0, receive_chunk)
        for _ in range(_WINDOW_CHUNK_COUNT):
            await window.acquire()


@contextlib.asynccontextmanager
async def open_relay(server_port: int, server_link: Link, links: Sequence[Link]) -> AsyncIterator[list[int]]:
    """Yield one loopback port per link, each of which leads to `server_port`."""
    server_uplink, server_downlink = _create_pacers(server_link)

    async def relay_connection(
        uplink: Pacer, downlink: Pacer, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        # Python 3.11 logs a cancelled connection handler as an error.
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, asyncio.CancelledError):
            outgoing = _create_socket()
            await asyncio.get_running_loop().sock_connect(outgoing, ("127.0.0.1", server_port))
            server_reader, server_writer = await asyncio.open_connection(sock=outgoing)
            await asyncio.gather(
                _forward_stream(reader, server_writer, uplink, server_downlink),
                _forward_stream(server_reader, writer, server_uplink, downlink),
            )

    with contextlib.ExitStack() as listeners:
        ports = []
        for link in links:
            handler = partial(relay_connection, *_create_pacers(link))
            listening = _create_socket()
            listening.bind(("127.0.0.1", 0))
            listener = await asyncio.start_server(handler, sock=listening)
            listeners.callback(listener.close)
            ports.append(listener.sockets[0].getsockname()[1])
        yield ports
