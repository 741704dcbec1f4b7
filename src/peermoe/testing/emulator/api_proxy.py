"""Makes the nodes' APIs, which listen on their own namespaces' loopback, reachable from outside."""

import asyncio
import socket
from collections.abc import Mapping
from contextlib import closing, suppress
from functools import partial
from typing import Final

from peermoe.testing.emulator.namespaces import set_namespace

_BUFFER_BYTES: Final = 1 << 20


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError):
        # Under uvloop, a write to a closed transport raises RuntimeError.
        while (data := await reader.read(_BUFFER_BYTES)) and not writer.is_closing():
            writer.write(data)
            await writer.drain()


async def _forward_connection(
    namespace: int, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    # A socket stays in the namespace in which it was created.
    set_namespace(namespace)
    with closing(writer), socket.socket() as connection, suppress(OSError):
        connection.setblocking(False)
        await asyncio.get_running_loop().sock_connect(connection, ("127.0.0.1", port))
        api_reader, api_writer = await asyncio.open_connection(sock=connection)
        await asyncio.gather(copy_stream(reader, api_writer), copy_stream(api_reader, writer))


async def serve_apis(listeners: Mapping[int, socket.socket]) -> None:
    """`listeners` maps a namespace's descriptor to its listening socket outside. Never returns."""
    for namespace, listener in listeners.items():
        await asyncio.start_server(
            partial(_forward_connection, namespace, listener.getsockname()[1]), sock=listener
        )
    await asyncio.Event().wait()
