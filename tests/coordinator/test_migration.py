"""Roots add the remainders that release 0.2 has left, once, and no failure keeps a round from opening."""

import pytest
from msgspec.structs import replace

from peermoe.blobs.plan import compute_plan_hash
from peermoe.coordinator.core.events import ReplacementRequested, RequestConversions
from peermoe.coordinator.core.migration import MigrationTracker
from peermoe.coordinator.core.replacements import replace_model
from peermoe.errors import RefusalError
from peermoe.ledger.models import describe_model
from peermoe.ledger.records import RoundClosed, RoundOpened
from peermoe.protocol import control
from tests.coordinator.test_remainders import create_upgraded_cohort, destroy_blob, report_blobs
from tests.ledger.builders import create_digest
from tests.ledger.test_blob_table import build_remainder
from tests.ledger.test_state import build_rollback, split_clinic


def start_migration(cohort, tracker=None):
    """Return the tracker, and the plan by root."""
    tracker = tracker or MigrationTracker(cohort.context, cohort.registry)
    is_running = tracker.start_attempts()
    plans = {name: item.plan for name, item in cohort.take_messages() if isinstance(item, control.Merge)}
    assert is_running == bool(plans)
    return tracker, plans


def complete_plans(cohort, tracker, plans):
    """Return the new records."""
    for root, plan in plans.items():
        result = control.MergeResult(*(create_digest((plan.parent_version, part)) for part in range(3)))
        for digest in result.list_blobs():
            cohort.context.holdings.add_report(root, plan.create_pin(digest), 0.0)
        cohort.tracker.handle_merged(root, control.Merged(compute_plan_hash(plan), result))
    tracker.advance_attempts()
    return cohort.context.outbox.take_output().records


def run_round(state):
    state.apply_record(RoundOpened(round=state.round_number + 1, opened_at=0.0, run="", training=True))
    state.apply_record(RoundClosed(round=state.round_number))


@pytest.mark.parametrize("is_computed", [False, True])
def test_one_version_adds_every_remainder_and_belongs_to_the_next_round(is_computed):
    cohort, _ = create_upgraded_cohort(2, is_computed)
    (record,) = complete_plans(cohort, *start_migration(cohort))
    assert (set(record.added_remainder_ids), record.contributions) == ({"1", "2"}, ())
    assert cohort.state.find_round_version(0, 0).number == 2
    assert cohort.state.find_round_version(0, 1).number == 3
    assert cohort.state.lineages[0].merged_round == 0
    assert start_migration(cohort)[1] == {}


@pytest.mark.parametrize("is_computed", [False, True])
def test_model_is_not_converted_before_the_remainders_are_added(is_computed):
    cohort, _ = create_upgraded_cohort(2, is_computed)
    model = describe_model(cohort.state.genesis)
    event = ReplacementRequested(replace(model, spec=replace(model.spec, labels=model.spec.labels[::-1])))
    with pytest.raises(RefusalError, match="before the upgrade"):
        replace_model(cohort.context, event, 0.0)
    complete_plans(cohort, *start_migration(cohort))
    assert list(map(type, replace_model(cohort.context, event, 0.0))) == [RequestConversions]


def test_remainder_without_a_live_holder_is_added_before_a_later_round():
    cohort, _ = create_upgraded_cohort(2, is_computed=True)
    destroy_blob(cohort, digest := build_remainder(1).tail_digest)
    tracker, plans = start_migration(cohort)
    assert [record.added_remainder_ids for record in complete_plans(cohort, tracker, plans)] == [("2",)]
    assert start_migration(cohort, tracker)[1] == {}
    run_round(cohort.state)
    report_blobs(cohort, [digest])
    (record,) = complete_plans(cohort, *start_migration(cohort, tracker))
    assert record.added_remainder_ids == ("1",)


@pytest.mark.parametrize("has_answer", [False, True], ids=["silent", "failing"])
def test_roots_that_never_finish_are_tried_once_before_each_round(has_answer):
    cohort, _ = create_upgraded_cohort()
    tracker, plans = start_migration(cohort)
    failure = control.MergeFailed(compute_plan_hash(next(iter(plans.values()))), "failed", None)
    for _ in range(30):
        for root in "abcd" if has_answer else "":
            cohort.tracker.handle_failure(root, failure)
        cohort.context.fleet.now += 1
        tracker.advance_attempts()
    cohort.take_messages()
    assert bool(cohort.context.fleet.problem_counts["merge_failed"]) == has_answer
    assert start_migration(cohort, tracker)[1] == {}
    run_round(cohort.state)
    assert len(complete_plans(cohort, *start_migration(cohort, tracker))) == 1


def test_result_that_a_rollback_has_overtaken_is_not_committed():
    cohort, _ = create_upgraded_cohort(2)
    tracker, plans = start_migration(cohort)
    cohort.state.apply_record(build_rollback(cohort.state, 1, remainder_ids=("1",)))
    assert complete_plans(cohort, tracker, plans) == []
    (record,) = complete_plans(cohort, *start_migration(cohort, tracker))
    assert (record.parent_version, record.added_remainder_ids) == (3, ("1",))


def test_each_lineage_of_a_split_is_migrated_but_at_most_two_at_once():
    cohort, _ = create_upgraded_cohort()
    lineages = [0, *(split_clinic(cohort.state, clinic) for clinic in "ab")]
    tracker, migrated = MigrationTracker(cohort.context, cohort.registry), []
    while tracker.start_attempts():
        messages = [pair for pair in cohort.take_messages() if isinstance(pair[1], control.Merge)]
        migrated.append(sorted({message.plan.lineage for _, message in messages}))
        for root, message in messages:
            complete_plans(cohort, tracker, {root: message.plan})
    assert migrated == [lineages[:2], lineages[2:]]
    assert not any(cohort.state.get_head(lineage).remainder_ids for lineage in lineages)
