import asyncio

from peermoe.clinic.core.round import TrainerState
from peermoe.clinic.watchdog import TrainerWatchdog
from peermoe.ledger.records import MAX_STALENESS
from peermoe.runtime.tasks import TaskOwner


async def test_job_is_overdue_after_the_deadline_and_hung_once_its_result_would_be_stale():
    problems, may_finish = [], asyncio.Event()
    watchdog = TrainerWatchdog(TaskOwner(), lambda *problem: problems.append(problem))
    states = asyncio.Queue()
    watchdog.on_change = states.put_nowait
    watchdog.start_round(3, 0.01)
    job = asyncio.ensure_future(watchdog.run_job(may_finish.wait()))
    await asyncio.sleep(0)
    job.cancel()
    assert [await states.get(), await states.get()] == [TrainerState.BUSY, TrainerState.OVERDUE]
    watchdog.start_round(3 + MAX_STALENESS, 0.01)
    assert not watchdog.is_hung
    watchdog.start_round(4 + MAX_STALENESS, 0.01)
    assert watchdog.is_hung
    assert [code for code, _ in problems] == ["trainer_overdue"] * 3
    assert "restart the clinic" in problems[-1][1]
    may_finish.set()
    assert [(await states.get()).name for _ in range(3)] == ["OVERDUE", "HUNG", "IDLE"]
    assert not watchdog.is_overdue


async def test_rounds_that_pass_during_a_suspension_do_not_make_a_job_hung():
    watchdog, may_finish = TrainerWatchdog(TaskOwner(), None), asyncio.Event()
    watchdog.start_round(1, 60)
    job = asyncio.ensure_future(watchdog.run_job(may_finish.wait()))
    await asyncio.sleep(0)
    watchdog.start_round(100, 60)
    assert not watchdog.is_hung
    may_finish.set()
    assert await job
