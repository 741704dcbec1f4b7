"""A request's arrival time does not depend on when its process handles it."""

import asyncio
import time

import aiohttp
from aiohttp import web

from peermoe.http_api.content import ARRIVAL_HEADER, get_arrival_time
from peermoe.http_api.server import create_runner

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
