import asyncio
import logging

import pytest
from aiohttp import web

from peermoe.config import ApiConfig, split_address
from peermoe.http_api.server import HttpServer, access_logger
from peermoe.runtime.tasks import TaskOwner
from peermoe.serving.api import stream_parts
from tests.transport.nodes import find_free_address

PART = b"weights"


@pytest.mark.parametrize(("size", "expected_status"), [(len(PART), 200), (len(PART) + 1, 499)])
async def test_only_an_incomplete_download_is_logged_as_abandoned(tmp_path, caplog, size, expected_status):
    async def read_part():
        # The client disconnects before the handler returns.
        return parts.pop() if parts else await asyncio.Event().wait()

    async def get_weights(request):
        return await stream_parts(request, size, read_part, "application/octet-stream")

    caplog.set_level(logging.INFO, access_logger.name)
    (host, port), tasks, parts = split_address(find_free_address()), TaskOwner(), [PART]
    (token_file := tmp_path / "token").write_text("secret")
    server = HttpServer(ApiConfig(port=port, token_file=token_file), None)
    server.application.add_routes([web.get("/weights", get_weights)])
    await server.start_serving(tasks)
    try:
        reader, writer = await asyncio.open_connection(host, port)
        writer.write(b"GET /weights HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer secret\r\n\r\n")
        await reader.readuntil(PART)
        writer.close()
        while not (records := [record for record in caplog.records if record.name == access_logger.name]):
            await asyncio.sleep(0.01)
    finally:
        await tasks.cancel_tasks()
    assert [record.fields["status"] for record in records] == [expected_status]
