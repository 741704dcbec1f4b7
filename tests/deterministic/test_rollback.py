"""Directed schedules of rollbacks and splits, which random ones reach only rarely."""

import itertools

import pytest

from peermoe.coordinator.core.events import PauseRequested, ReleaseRequested, RollbackRequested
from tests.deterministic.system_schedule import EXPERT_COUNT, open_schedule
from tests.support.sweeps import mark_exhaustive


def run_rounds(schedule, round_count):
    last_round, deadline = schedule.oracle.round + round_count, schedule.world.now + 60
    while schedule.oracle.round < last_round:
        assert schedule.world.now < deadline
        schedule.advance_time(0.02)


@pytest.mark.parametrize("seed", mark_exhaustive(range(3), excluding=[0]))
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


def roll_back_model(schedule, target):
    deadline = schedule.world.now + 60
    while not schedule.call_coordinator(RollbackRequested(target, 1.0)):
        assert schedule.world.now < deadline
        schedule.advance_time(0.1)
    schedule.advance_time(0.5)


def pause_training(schedule):
    assert schedule.call_coordinator(PauseRequested(True))
    schedule.advance_time(5)


def list_heads(schedule, lineages):
    """Return the digests of the weights and of the remainder."""
    return {lineage: schedule.oracle.get_head(lineage)[1:] for lineage in lineages}


@pytest.mark.parametrize("seed", mark_exhaustive(range(12), excluding=range(3)))
def test_a_rollback_restores_the_weights_and_the_remainder_of_its_target(seed):
    with open_schedule(seed) as schedule:
        run_rounds(schedule, 2)
        pause_training(schedule)
        first_round, first_heads = schedule.oracle.round, list_heads(schedule, range(EXPERT_COUNT))
        assert schedule.call_coordinator(ReleaseRequested("first"))
        assert schedule.call_coordinator(PauseRequested(False))
        run_rounds(schedule, 2)
        pause_training(schedule)
        last_round, last_heads = schedule.oracle.round, list_heads(schedule, schedule.oracle.chains)
        assert last_heads != first_heads
        expected = [(last_round, last_heads)]
        if schedule.genesis.retained_versions >= 3:
            expected += [(first_round, first_heads), (last_round, last_heads)]
        lineages = set(schedule.oracle.chains)
        for target, heads in [*expected, ("first", first_heads)]:
            roll_back_model(schedule, target)
            assert list_heads(schedule, heads) == heads, target
        if any(getattr(record, "changes_cohorts", False) for record in schedule.oracle.records.values()):
            assert schedule.call_coordinator(RollbackRequested(last_round)) is None
        else:
            assert lineages == set(schedule.oracle.chains)
            if schedule.genesis.retained_versions:
                roll_back_model(schedule, last_round)
                assert list_heads(schedule, last_heads) == last_heads
        assert schedule.call_coordinator(PauseRequested(False))
        schedule.check_liveness()


def test_both_sides_of_a_split_keep_the_remainder():
    inherited_count = 0
    for seed in range(6):
        with open_schedule(seed) as schedule:
            run_rounds(schedule, 6)
            for chain in schedule.oracle.chains.values():
                for parent, child in itertools.pairwise(chain):
                    if child.lineage != parent.lineage:
                        assert child.remainder_digest == parent.remainder_digest
                        inherited_count += child.remainder_digest is not None
    assert inherited_count
