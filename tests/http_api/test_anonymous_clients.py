"""A client without a token can neither occupy the listener nor get its path into the log."""

import asyncio
import logging
import socket

import pytest
import uvloop
from aiohttp import web

from peermoe.config import ApiConfig, split_address
from peermoe.http_api.acceptor import Acceptor
from peermoe.http_api.server import HttpServer, create_runner
from peermoe.runtime.tasks import TaskOwner
from tests.transport.nodes import find_free_address

MAX_ANONYMOUS_COUNT = 16


async def raise_error(_):
    raise ValueError("a failed handler")


@pytest.fixture
async def open_connection(tmp_path, monkeypatch):
    monkeypatch.setattr("peermoe.http_api.acceptor._MAX_ANONYMOUS_COUNT", MAX_ANONYMOUS_COUNT)
    host, port = split_address(find_free_address())
    (token_file := tmp_path / "token").write_text("secret")
    server, tasks, writers = HttpServer(ApiConfig(port=port, token_file=token_file), dict), TaskOwner(), []
    server.application.add_routes([web.get("/failures/{name}", raise_error)])
    await server.start_serving(tasks)

    async def open_streams():
        reader, writer = await asyncio.open_connection(host, port)
        writers.append(writer)
        return reader, writer

    yield open_streams
    for writer in writers:
        writer.close()
    await tasks.cancel_tasks()


async def get_status(streams, path, token):
    reader, writer = streams
    writer.write(f"GET {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
    return int((await reader.readuntil(b'"}')).split()[1])


async def test_idle_connections_are_evicted_but_authenticated_ones_are_not(open_connection):
    authenticated = await open_connection()
    assert await get_status(authenticated, "/missing", "secret") == 404
    refused = await open_connection()
    assert await get_status(refused, "/missing", "unknown") == 401
    idle = [await open_connection() for _ in range(2 * MAX_ANONYMOUS_COUNT)]
    for reader, _ in (refused, *idle[:MAX_ANONYMOUS_COUNT]):
        assert await asyncio.wait_for(reader.read(), 60) == b""
    for streams in (authenticated, await open_connection()):
        assert await get_status(streams, "/missing", "secret") == 404


@pytest.mark.parametrize(("token", "expected_status"), [("unknown", 503), ("secret", 500)])
async def test_a_failure_logs_no_path(open_connection, tmp_path, caplog, token, expected_status):
    caplog.set_level(logging.INFO)
    (tmp_path / "token.scoped.json").write_text("{")
    status = await get_status(await open_connection(), "/failures/quarrington?quarrington", token)
    assert status == expected_status
    assert "/failures/{name}" in caplog.text
    assert "quarrington" not in caplog.text


@pytest.mark.parametrize("iteration_count", range(6))
def test_connection_that_is_cancelled_during_its_setup_leaves_no_handler(iteration_count, caplog):
    async def cancel_setup(listener):
        runner = await create_runner(web.Application(), cancels_handlers=True)
        acceptor = Acceptor(runner.server, [(listener, None)])
        acceptor.set_accepting(True)
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        await acceptor.stop_accepting()
        for _ in range(20):
            await asyncio.sleep(0)
        assert not runner.server.connections
        await runner.cleanup()

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
    ):
        client.sendall(b"GET / HTTP/1.1\r\nHost: node\r\n\r\n")
        uvloop.run(cancel_setup(listener))
    assert "Traceback" not in caplog.text
