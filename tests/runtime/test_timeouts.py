"""A blocking sleep on the event loop stands for a suspension of the process."""

import asyncio
import time

import pytest

from peermoe.runtime.tasks import Signal
from peermoe.runtime.timeouts import limit_running_time

TIMEOUT_S = 0.4


async def suspend_then_set(event):
    time.sleep(1.5 * TIMEOUT_S)
    await asyncio.sleep(0.005)
    event.set()


async def test_suspension_does_not_trip_a_time_limit():
    event = asyncio.Event()
    async with asyncio.TaskGroup() as tasks, limit_running_time(TIMEOUT_S):
        tasks.create_task(suspend_then_set(event))
        assert await event.wait()


async def test_suspension_does_not_end_a_wait():
    event = asyncio.Event()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(suspend_then_set(event))
        assert await Signal().wait_until(event.is_set, TIMEOUT_S)


async def test_time_limit_expires_no_earlier_than_its_timeout():
    started_at = time.monotonic()
    with pytest.raises(TimeoutError):
        async with limit_running_time(0.05):
            await asyncio.Event().wait()
    assert time.monotonic() - started_at >= 0.05
