from peermoe.blobs.plan import compute_plan_hash
from peermoe.blobs.store import Pin
from peermoe.ledger.records import RetentionChanged
from peermoe.protocol import control
from tests.coordinator.test_deferred_remainders import advance_one_second, create_backlog
from tests.ledger.builders import build_save


def test_no_merge_uses_the_space_that_an_unsaved_remainder_needs():
    cohort, tracker = create_backlog(2)
    cohort.state.apply_record(RetentionChanged(retained_versions=0))
    for _ in range(100):
        for root, plan in advance_one_second(cohort, tracker):
            failure = control.MergeFailed(compute_plan_hash(plan), "disk_full", None)
            cohort.tracker.handle_failure(root, failure)
    cohort.state.apply_record(saved := build_save(cohort.state))
    for holder in saved.holders:
        cohort.context.holdings.add_report(holder, Pin(0, saved.base_version, saved.digest, "a"), 1.0)
    cohort.tracker.start_merge(0)
    assert not any(isinstance(message, control.Merge) for _, message in cohort.take_messages())
