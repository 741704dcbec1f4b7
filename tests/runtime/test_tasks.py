import asyncio

from peermoe.runtime.tasks import Signal


async def test_waiters_wake_in_order_of_arrival():
    signal, woken_indices = Signal(), []

    async def record_wake_up(index):
        await signal.wait_for_change()
        woken_indices.append(index)

    async with asyncio.TaskGroup() as tasks:
        for index in range(100):
            tasks.create_task(record_wake_up(index))
        await asyncio.sleep(0)
        signal.notify_waiters()
    assert woken_indices == list(range(100))
