import asyncio
import socket

import uvloop

from peermoe.testing.emulator.api_proxy import copy_stream


def test_data_for_a_closed_connection_is_discarded():
    async def copy_after_close(connection):
        _, writer = await asyncio.open_connection(sock=connection)
        writer.close()
        await writer.wait_closed()
        reader = asyncio.StreamReader()
        reader.feed_data(b"late answer")
        await copy_stream(reader, writer)

    connection, peer = socket.socketpair()
    with peer:
        uvloop.run(copy_after_close(connection))
        assert peer.recv(100) == b""
