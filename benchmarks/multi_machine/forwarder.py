"""Forwards TCP connections to a node's API, which binds to loopback, so that a remote checker reaches it."""

import asyncio
from contextlib import closing, suppress

from benchmarks.multi_machine.plan import Placement
from peermoe.errors import InputError

_BUFFER_BYTES = 1 << 20


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError):
        while data := await reader.read(_BUFFER_BYTES):
            writer.write(data)
            await writer.drain()


async def start_forwarder(placement: Placement) -> asyncio.Server:
    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            api_reader, api_writer = await asyncio.open_connection("127.0.0.1", placement.api_port)
            await asyncio.gather(_copy_stream(reader, api_writer), _copy_stream(api_reader, writer))

    try:
        return await asyncio.start_server(forward_connection, placement.host, placement.forwarded_port)
    except OSError as error:
        raise InputError(f"cannot listen on {placement.forwarded_url}: {error}") from error
