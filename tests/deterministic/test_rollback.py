"""A directed schedule that random ones reach only rarely."""

import pytest

from peermoe.coordinator.core.events import ReleaseRequested, RollbackRequested
from tests.deterministic.system_schedule import open_schedule


def run_rounds(schedule, round_count):
    last_round, deadline = schedule.oracle.round + round_count, schedule.world.now + 60
    while schedule.oracle.round < last_round:
        assert schedule.world.now < deadline
        schedule.advance_time(0.02)


@pytest.mark.parametrize("seed", range(3))
def test_clinics_reach_a_release_although_the_step_to_it_is_no_longer_held(seed):
    with open_schedule(seed) as schedule:
        for name in ("parent", "child"):
            run_rounds(schedule, 1)
            assert schedule.call_coordinator(ReleaseRequested(name))
        run_rounds(schedule, 10)
        for name in ("parent", "child"):
            while not schedule.call_coordinator(RollbackRequested(name, 1.0)):
                assert schedule.world.now < 60
                schedule.advance_time(0.1)
            schedule.advance_time(0.2)
        started_at = schedule.world.now
        schedule.check_liveness()
        assert schedule.world.now - started_at < 5
