"""Retries, backlog and repair of deferred remainders."""

from collections import Counter
from itertools import chain

import pytest
from msgspec.structs import replace

from peermoe.blobs.plan import REMAINDER_LINEAGE, compute_plan_hash
from peermoe.blobs.store import Pin
from peermoe.coordinator.core.releases import create_release
from peermoe.coordinator.core.remainders import RemainderTracker
from peermoe.coordinator.core.repair import Repairer
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.coordinator.core.surplus import SurplusCollector
from peermoe.ledger.records import ClinicJoined, RemainderLost, RetentionChanged, RoundClosed, RoundOpened
from peermoe.protocol import control
from tests.coordinator.test_merges import Cohort
from tests.ledger.builders import build_commit, build_save, create_digest
from tests.ledger.test_remainders import build_remainder


def report_blobs(cohort, digests, holders="cd", version=0):
    for digest in digests:
        for holder in holders:
            cohort.context.holdings.add_report(
                holder, Pin(0, version, digest, lineage=REMAINDER_LINEAGE), 0.0
            )


def commit_deferring_merge(cohort, save_fields=None, **fields):
    cohort.state.apply_record(saved := build_save(cohort.state, **save_fields or {}))
    for holder in saved.holders:
        cohort.context.holdings.add_report(holder, Pin(0, saved.base_version, saved.digest, "a"), 1.0)
    record = build_commit(
        cohort.state, defers_remainder=True, remainder_digest=create_digest("rounding"), **fields
    )
    cohort.context.outbox.append_record(record)
    report_blobs(cohort, cohort.state.remainders[0].blobs)


def create_backlog(remainder_count):
    cohort = Cohort()
    for _ in range(remainder_count):
        commit_deferring_merge(cohort)
    return cohort, RemainderTracker(cohort.context, cohort.registry)


def advance_one_second(cohort, tracker):
    """Return each root with a plan that it was sent."""
    cohort.context.fleet.now += 1
    tracker.advance_remainders()
    return [(root, item.plan) for root, item in cohort.take_messages() if isinstance(item, control.Merge)]


def complete_plans(cohort, plans):
    for root, plan in plans:
        saved = build_remainder(plan.version)
        result = control.RemainderResult(saved.lead_digest, 1, saved.tail_digest, 1)
        report_blobs(cohort, result.list_digests(), [root], plan.version)
        cohort.tracker.handle_merged(root, control.Merged(compute_plan_hash(plan), result))


def test_failing_remainders_share_one_back_off_and_are_saved_after_the_fault():
    cohort, tracker = create_backlog(20)
    plan_count = 0
    for _ in range(3600):
        for root, plan in advance_one_second(cohort, tracker):
            cohort.tracker.handle_failure(
                root, control.MergeFailed(compute_plan_hash(plan), "disk_full", None)
            )
            plan_count += 1
    # Each attempt tries all four peers.
    assert plan_count <= 4 * (20 + 14)
    assert cohort.context.fleet.problem_counts["merge_failed"]

    tracker.schedule_remainders()
    for _ in range(45):
        complete_plans(cohort, advance_one_second(cohort, tracker))
    assert cohort.state.remainders[0].list_inputs() == []


def test_backlog_is_full_only_while_roots_work_on_a_remainder_of_eight_rounds_ago():
    cohort, tracker = create_backlog(1)
    advance_one_second(cohort, tracker)
    for number in range(1, 9):
        assert not tracker.is_backlog_full()
        cohort.state.apply_record(RoundOpened(round=number, opened_at=0.0, run="", training=True))
        cohort.state.apply_record(RoundClosed(round=number))
    assert tracker.is_backlog_full()
    cohort.context.fleet.now += 60
    assert not tracker.is_backlog_full()


def test_retention_limit_allows_no_backlog_of_first_attempts_or_successful_retries():
    cohort, tracker = create_backlog(3)
    cohort.state.apply_record(RetentionChanged(retained_versions=0))
    plans = advance_one_second(cohort, tracker)
    assert tracker.is_backlog_full()
    for _ in range(100):
        for root, plan in plans:
            cohort.tracker.handle_failure(root, control.MergeFailed(compute_plan_hash(plan), "failed", None))
        plans = advance_one_second(cohort, tracker)
    assert not tracker.is_backlog_full()

    tracker.schedule_remainders()
    for _ in range(10):
        complete_plans(cohort, advance_one_second(cohort, tracker))
        tracker.advance_remainders()
        assert tracker.is_backlog_full() == bool(cohort.state.remainders[0].list_inputs())
    assert not tracker.is_backlog_full()


def test_remainder_of_a_release_is_repaired_while_merges_follow_each_other():
    cohort = Cohort()
    context, repairer = cohort.context, Repairer(cohort.context)
    commit_deferring_merge(cohort)
    context.outbox.append_record(saved := build_remainder(1))
    report_blobs(cohort, [saved.lead_digest, saved.tail_digest])
    create_release(context, "first", 0.0)
    context.fleet.members["c"].is_live = False
    context.holdings.unchecked_clinics.add("c")
    for _ in range(100):
        context.fleet.now += 1
        repairer.repair_holdings(())
    requests = [message for _, message in cohort.take_messages() if isinstance(message, control.Replicate)]
    assert {saved.lead_digest, saved.tail_digest} <= {request.pins[0].digest for request in requests}


def test_released_tails_keep_two_copies_that_are_spread_over_their_roots():
    cohort, tail_digests = Cohort(), []
    context = cohort.context
    collector = SurplusCollector(context, Repairer(context))
    for version in range(1, 14):
        commit_deferring_merge(cohort, added_remainder_ids=cohort.state.get_head(0).remainder_ids)
        saved = replace(build_remainder(version), lead_size=30_000, tail_size=5_000_000)
        context.outbox.append_record(saved)
        report_blobs(cohort, [saved.lead_digest, saved.tail_digest], "bcd")
        tail_digests.append(saved.tail_digest)
        create_release(context, f"day-{version}", 0.0)
        collector.release_surplus(())

    *released, head = (context.holdings.find_digest_holders(0, digest) for digest in tail_digests)
    assert head == set("bcd")
    assert released == [set(cohort.state.remainders[0].blobs[digest].holders) for digest in tail_digests[:-1]]
    assert set(map(len, released)) == {2}
    assert max(Counter(name for holders in released for name in holders).values()) <= 9


@pytest.mark.parametrize("has_returning_copy", [False, True])
@pytest.mark.parametrize("lost_blob", ["contribution", "rounding", "lead"])
def test_remainder_with_a_destroyed_blob_is_recorded_as_lost_and_released(lost_blob, has_returning_copy):
    cohort = Cohort()
    context, state = cohort.context, cohort.state
    repairer = Repairer(context)
    commit_deferring_merge(cohort)
    digests = {
        "contribution": state.remainders[0].find_contribution("a:0:0").record.digest,
        "rounding": create_digest("rounding"),
    }
    if lost_blob == "lead":
        context.outbox.append_record(saved := build_remainder(1))
        digests = {"lead": saved.lead_digest, "tail": saved.tail_digest}
        report_blobs(cohort, digests.values())
    create_release(context, "release", 0.0)
    for holder in "abcd":
        pins = [pin for pin in context.holdings.pins_by_clinic[holder] if pin.digest == digests[lost_blob]]
        context.holdings.remove_reports(holder, pins)
        if pins:
            lost_pin = pins[0]

    loss_rounds, released_digests = [], set()
    for number in range(1, 12):
        state.apply_record(RoundOpened(round=number, opened_at=0.0, run="", training=True))
        if has_returning_copy and number == 8:
            context.holdings.add_report("a", lost_pin, 1.0)
        repairer.repair_holdings([])
        context.holdings.release_changed_pins()
        output = context.outbox.take_output()
        loss_rounds += [number for record in output.records if isinstance(record, RemainderLost)]
        releases = [item for item in chain(*output.messages.values()) if isinstance(item, control.Release)]
        released_digests.update(pin.digest for release in releases for pin in release.pins)
        state.apply_record(RoundClosed(round=number))

    assert loss_rounds == ([] if has_returning_copy else [9])
    assert bool(state.remainders[0].blobs) == bool(state.get_head(0).remainder_ids) == has_returning_copy
    if lost_blob != "contribution":
        (surviving_digest,) = set(digests.values()) - {digests[lost_blob]}
        assert (surviving_digest in released_digests) != has_returning_copy


def list_lost_remainders(cohort, repairer, round_interval_s):
    """Run ten rounds, and return the ids of their `remainder_lost` records."""
    for _ in range(10):
        cohort.context.fleet.now += round_interval_s
        number = cohort.state.round_number + 1
        cohort.state.apply_record(RoundOpened(round=number, opened_at=0.0, run="", training=True))
        repairer.repair_holdings([])
        cohort.state.apply_record(RoundClosed(round=number))
    records = cohort.context.outbox.take_output().records
    return [record.remainder_id for record in records if isinstance(record, RemainderLost)]


def destroy_first_contribution(cohort):
    pending = cohort.state.remainders[0].find_contribution("a:0:0")
    for holder in pending.holders:
        cohort.context.holdings.remove_reports(holder, [get_pending_pin(pending)])


def test_lost_contribution_drops_no_other_remainder_with_the_same_digest():
    cohort = Cohort()
    repairer = Repairer(cohort.context)
    for _ in range(2):
        commit_deferring_merge(cohort, save_fields={"digest": create_digest("recurring delta")})
    destroy_first_contribution(cohort)
    assert list_lost_remainders(cohort, repairer, 3600) == ["1"]


def test_short_rounds_drop_no_remainder_while_a_clinic_has_not_reported_in_the_epoch():
    cohort = Cohort()
    repairer = Repairer(cohort.context)
    cohort.state.apply_record(ClinicJoined(clinic="unreported", key="unreported"))
    commit_deferring_merge(cohort)
    destroy_first_contribution(cohort)
    assert list_lost_remainders(cohort, repairer, 2.5) == []
    assert list_lost_remainders(cohort, repairer, 3600) == ["1"]


def test_remainder_is_lost_once_the_last_copy_outside_the_record_is_destroyed():
    cohort = Cohort()
    repairer, holdings = Repairer(cohort.context), cohort.context.holdings
    commit_deferring_merge(cohort)
    pin = get_pending_pin(cohort.state.remainders[0].find_contribution("a:0:0"))
    holdings.add_report("a", pin, 1.0)
    destroy_first_contribution(cohort)
    cohort.context.fleet.members["b"].is_live = False
    assert list_lost_remainders(cohort, repairer, 3600) == []
    assert repairer.replicas.list_under_replicated() == ["a:0:0"]
    holdings.remove_reports("a", [pin])
    assert list_lost_remainders(cohort, repairer, 3600) == ["1"]
    assert repairer.replicas.count_under_replicated() == 0


def test_remainder_that_a_running_merge_adds_is_not_recorded_as_lost():
    cohort = Cohort()
    context, repairer = cohort.context, Repairer(cohort.context)
    commit_deferring_merge(cohort)
    context.outbox.append_record(saved := build_remainder(1))
    report_blobs(cohort, [saved.lead_digest, saved.tail_digest], version=1)
    lead_pin = Pin(0, 1, saved.lead_digest, lineage=REMAINDER_LINEAGE)
    for holder in saved.holders:
        context.holdings.remove_reports(holder, [lead_pin])
    repairer.repair_holdings([])
    for number in range(1, 9):
        cohort.state.apply_record(RoundOpened(round=number, opened_at=0.0, run="", training=True))
        cohort.state.apply_record(RoundClosed(round=number))

    # A copy of the lead returns and is lost again between two repair passes.
    context.holdings.add_report("a", lead_pin, 0.0)
    cohort.state.apply_record(contribution := build_save(cohort.state))
    for holder in contribution.holders:
        context.holdings.add_report(holder, Pin(0, 1, contribution.digest, "a"), 1.0)
    plan_hash = compute_plan_hash(cohort.seal_lineage()[cohort.roots[0]].plan)
    context.holdings.remove_reports("a", [lead_pin])
    repairer.repair_holdings(cohort.tracker.list_merging_lineages())

    result = control.MergeResult(create_digest("merged"), create_digest("step"), create_digest("error"))
    for root in cohort.roots[:2]:
        for digest in result.list_digests():
            context.holdings.add_report(root, Pin(0, 1, digest, lineage=0), 0.0)
        cohort.tracker.handle_merged(root, control.Merged(plan_hash, result))
    (record,) = context.outbox.take_output().records
    assert (record.version, record.added_remainder_ids) == (2, ("1",))
