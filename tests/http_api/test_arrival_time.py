"""A request's arrival time does not depend on when its process handles it."""

import asyncio
import http.client
import time

import aiohttp
import pytest
from aiohttp import web

from peermoe.config import ApiConfig, split_address
from peermoe.http_api.content import ARRIVAL_HEADER, get_arrival_time, read_body
from peermoe.http_api.server import HttpServer, create_runner
from peermoe.runtime.tasks import TaskOwner
from tests.transport.nodes import find_free_address

PAUSE_S = 0.5


async def test_request_that_waited_for_a_paused_process_keeps_its_arrival_time():
    async def report_age(request):
        await asyncio.sleep(PAUSE_S)
        arrived_at = get_arrival_time(request)
        return web.json_response([arrived_at, time.monotonic() - arrived_at])

    application = web.Application()
    application.router.add_get("/", report_age)
    runner, sent_at = await create_runner(application), time.monotonic()
    try:
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        async with aiohttp.ClientSession(headers={ARRIVAL_HEADER: "inf"}) as session:
            answer = await session.get(f"http://127.0.0.1:{runner.addresses[0][1]}/")
            arrived_at, age_s = await answer.json()
    finally:
        await runner.cleanup()
    # The kernel counts in ticks of up to 10 ms.
    assert arrived_at > sent_at - 0.05
    assert age_s > PAUSE_S - 0.05


@pytest.mark.parametrize("is_reused", [False, True], ids=["new_connection", "reused_connection"])
async def test_body_that_waited_for_the_receive_window_does_not_make_its_request_new(tmp_path, is_reused):
    async def report_arrival(request):
        await read_body(request, 1 << 24)
        return web.json_response(get_arrival_time(request))

    def send_body(size):
        connection.request("POST", "/", bytes(size), {"Authorization": "Bearer secret"})
        return float(connection.getresponse().read())

    address, tasks = find_free_address(), TaskOwner()
    (token_file := tmp_path / "token").write_text("secret")
    server = HttpServer(ApiConfig(port=split_address(address)[1], token_file=token_file), dict)
    server.application.router.add_post("/", report_arrival)
    await server.start_serving(tasks)
    connection, started_at = http.client.HTTPConnection(address, timeout=30), time.monotonic()
    try:
        connection.connect()
        if is_reused:
            await asyncio.to_thread(send_body, 1)
        sent_at = time.monotonic()
        answer = asyncio.get_running_loop().run_in_executor(None, send_body, 1 << 23)
        time.sleep(PAUSE_S)
        assert started_at - 0.05 < await answer < sent_at + PAUSE_S / 2
        # A repeat after a 503 is later than anything that preceded that answer.
        assert await asyncio.to_thread(send_body, 1 << 23) > sent_at + PAUSE_S - 0.05
    finally:
        connection.close()
        await tasks.cancel_tasks()
