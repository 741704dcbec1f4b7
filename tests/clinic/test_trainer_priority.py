import asyncio
import os
import threading
from types import SimpleNamespace

from peermoe.clinic.training import URGENT_NICENESS, Training
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.runtime.tasks import TaskOwner


async def test_urgent_job_has_a_higher_cpu_priority_but_never_overlaps_another_job(tmp_path):
    link = SimpleNamespace(report_problem=None)
    genesis = SimpleNamespace(model=SimpleNamespace(labels="12345"))
    context = SimpleNamespace(tasks=TaskOwner(), link=link, environment=HOST_ENVIRONMENT, genesis=genesis)
    config = SimpleNamespace(train=True, data_directory=None, state_directory=tmp_path)
    training = Training(context, SimpleNamespace(experts=[]), None, None, None, config, None)
    has_second_started = threading.Event()

    def run_first_job():
        return has_second_started.wait(0.05), os.getpriority(os.PRIO_PROCESS, threading.get_native_id())

    def run_second_job():
        has_second_started.set()
        return os.getpriority(os.PRIO_PROCESS, threading.get_native_id())

    (has_overlapped, background_niceness), urgent_niceness = await asyncio.gather(
        training.run_trainer(run_first_job), training.run_trainer(run_second_job, URGENT_NICENESS)
    )
    assert not has_overlapped
    loop_niceness = os.getpriority(os.PRIO_PROCESS, 0)
    assert urgent_niceness == min(loop_niceness + 4, 19)
    assert background_niceness == min(loop_niceness + 10, 19)
