"""Steps of directed schedules with hourly rounds."""

import msgspec

from peermoe.errors import RefusalError
from tests.deterministic.system_schedule import open_schedule

HOUR_S = 3600.0


def open_hourly_schedule(seed):
    """With about the built-in model's allowance. The default has no room for an hour's heartbeats."""
    return open_schedule(seed, clinic_allowance_bytes=750_000)


def call_service(schedule, node, function, *arguments):
    """Return the result of an asynchronous read, or the code of its refusal."""

    async def read_or_refuse():
        try:
            return await function(*arguments)
        except RefusalError as error:
            return error.code

    task = node.process.run_function(node.tasks.start_task, read_or_refuse())
    while not task.done():
        schedule.advance_time(0.01)
    return task.result()


def advance_until(schedule, predicate, timeout_s, step_s=0.05):
    deadline = schedule.world.now + timeout_s
    while not predicate():
        assert schedule.world.now < deadline, f"liveness: {predicate.__name__} is false after {timeout_s} s"
        schedule.advance_time(step_s)


def switch_to_hourly_rounds(schedule, round_count):
    advance_until(schedule, lambda: schedule.oracle.round >= round_count, HOUR_S)
    for node in schedule.coordinators:
        rounds = msgspec.structs.replace(node.config.rounds, interval_s=HOUR_S)
        node.config = msgspec.structs.replace(node.config, rounds=rounds)
    for node in schedule.clinics.values():
        node.config = msgspec.structs.replace(node.config, round_interval_s=HOUR_S)
    coordinator = schedule.coordinators[0]
    coordinator.start_process(coordinator.stop_process())
    schedule.advance_time(10)
    return coordinator
