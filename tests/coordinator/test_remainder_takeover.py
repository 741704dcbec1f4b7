"""The limit of unsaved remainders holds across coordinators."""

from peermoe.coordinator.core.remainders import RemainderTracker
from peermoe.ledger.records import RoundClosed, RoundOpened
from tests.coordinator.test_deferred_remainders import (
    advance_one_second,
    commit_deferring_merge,
    complete_plans,
)
from tests.coordinator.test_merges import Cohort


def test_new_coordinator_counts_the_age_of_a_remainder_from_its_merge():
    cohort = Cohort()
    for number in range(1, 10):
        cohort.state.apply_record(RoundOpened(round=number, opened_at=0.0, run="", training=True))
        commit_deferring_merge(cohort)
        cohort.state.apply_record(RoundClosed(round=number))
    tracker = RemainderTracker(cohort.context, cohort.registry)
    plans = advance_one_second(cohort, tracker)
    assert tracker.is_backlog_full()

    complete_plans(cohort, [(root, plan) for root, plan in plans if plan == plans[0][1]])
    advance_one_second(cohort, tracker)
    assert not tracker.is_backlog_full()
