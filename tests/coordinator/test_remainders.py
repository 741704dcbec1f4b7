"""Repair and loss of the blobs that a version's weights still lack."""

from itertools import chain

import pytest

from peermoe.blobs.plan import compute_plan_hash
from peermoe.blobs.store import Pin
from peermoe.coordinator.core.releases import create_release
from peermoe.coordinator.core.repair import Repairer
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.ledger.records import ClinicJoined, RemainderLost, RoundClosed, RoundOpened
from peermoe.protocol import control
from tests.coordinator.test_merges import Cohort
from tests.ledger.builders import build_commit, build_save, create_digest
from tests.ledger.test_blob_table import build_remainder, start_epoch

# That of the pins of release 0.2's remainders.
RELEASED_LINEAGE = -3


def report_blobs(cohort, digests, holders="cd"):
    for digest in digests:
        for holder in holders:
            cohort.context.holdings.add_report(holder, Pin(0, 0, digest, lineage=RELEASED_LINEAGE), 0.0)


def commit_merge(cohort, save_fields=None, **fields):
    cohort.state.apply_record(saved := build_save(cohort.state, **save_fields or {}))
    for holder in saved.holders:
        cohort.context.holdings.add_report(holder, Pin(0, saved.base_version, saved.digest, "a"), 1.0)
    fields = {"step_digest": "step", "remainder_digest": create_digest("rounding")} | fields
    cohort.context.outbox.append_record(build_commit(cohort.state, **fields))
    report_blobs(cohort, cohort.state.get_blob_table(0).blobs)


def create_upgraded_cohort(merge_count=1, is_computed=False, save_fields=None):
    """Release 0.2 has left a remainder of each merge."""
    cohort = Cohort()
    start_epoch(cohort.state, 3)
    for version in range(1, merge_count + 1):
        commit_merge(cohort, save_fields, defers_remainder=True)
        if is_computed:
            cohort.state.apply_record(build_remainder(version))
    start_epoch(cohort.state, 4)
    report_blobs(cohort, cohort.state.get_blob_table(0).blobs)
    return cohort, Repairer(cohort.context)


def test_remainder_of_a_release_is_repaired_while_merges_follow_each_other():
    cohort, repairer = create_upgraded_cohort(is_computed=True)
    context, saved = cohort.context, build_remainder(1)
    create_release(context, "first", 0.0)
    context.fleet.members["c"].is_live = False
    context.holdings.unchecked_clinics.add("c")
    for _ in range(100):
        context.fleet.now += 1
        repairer.repair_holdings([0])
    requests = [message for _, message in cohort.take_messages() if isinstance(message, control.Replicate)]
    assert {saved.lead_digest, saved.tail_digest} <= {request.pins[0].digest for request in requests}


@pytest.mark.parametrize("has_returning_copy", [False, True])
@pytest.mark.parametrize("lost_blob", ["contribution", "rounding", "lead"])
def test_remainder_with_a_destroyed_blob_is_recorded_as_lost_and_released(lost_blob, has_returning_copy):
    cohort, repairer = create_upgraded_cohort(is_computed=lost_blob == "lead")
    context, state, saved = cohort.context, cohort.state, build_remainder(1)
    digests = {"contribution": create_digest(("a", 0, 0)), "rounding": create_digest("rounding")}
    if lost_blob == "lead":
        digests = {"lead": saved.lead_digest, "tail": saved.tail_digest}
    create_release(context, "release", 0.0)
    for holder in "abcd":
        pins = [pin for pin in context.holdings.pins_by_clinic[holder] if pin.digest == digests[lost_blob]]
        context.holdings.remove_reports(holder, pins)
        if pins:
            lost_pin = pins[0]

    loss_rounds, released_digests = set(), set()
    for number in range(1, 12):
        state.apply_record(RoundOpened(round=number, opened_at=0.0, run="", training=True))
        if has_returning_copy and number == 8:
            context.holdings.add_report("a", lost_pin, 1.0)
        repairer.repair_holdings([])
        context.holdings.release_changed_pins()
        output = context.outbox.take_output()
        loss_rounds |= {number for record in output.records if isinstance(record, RemainderLost)}
        releases = [item for item in chain(*output.messages.values()) if isinstance(item, control.Release)]
        released_digests.update(pin.digest for release in releases for pin in release.pins)
        state.apply_record(RoundClosed(round=number))

    assert loss_rounds == (set() if has_returning_copy else {9})
    assert (
        bool(state.get_blob_table(0).remainders)
        == bool(state.get_head(0).remainder_ids)
        == has_returning_copy
    )
    if lost_blob != "contribution":
        (surviving_digest,) = set(digests.values()) - {digests[lost_blob]}
        assert (surviving_digest in released_digests) != has_returning_copy


def list_lost_remainders(cohort, repairer, round_interval_s, merging_lineages=()):
    """Run ten rounds, and return the ids of their `remainder_lost` records."""
    for _ in range(10):
        cohort.context.fleet.now += round_interval_s
        number = cohort.state.round_number + 1
        cohort.state.apply_record(RoundOpened(round=number, opened_at=0.0, run="", training=True))
        repairer.repair_holdings(merging_lineages)
        cohort.state.apply_record(RoundClosed(round=number))
    records = cohort.context.outbox.take_output().records
    return [record.remainder_id for record in records if isinstance(record, RemainderLost)]


def destroy_first_contribution(cohort):
    pending = cohort.state.get_blob_table(0).find_contribution("a:0:0")
    for holder in pending.holders:
        cohort.context.holdings.remove_reports(holder, [get_pending_pin(pending)])


def test_lost_contribution_drops_no_other_remainder_with_the_same_digest():
    cohort, repairer = create_upgraded_cohort(2, save_fields={"digest": create_digest("recurring delta")})
    destroy_first_contribution(cohort)
    assert list_lost_remainders(cohort, repairer, 3600) == ["1"]


def test_short_rounds_drop_no_remainder_while_a_clinic_has_not_reported_in_the_epoch():
    cohort, repairer = create_upgraded_cohort()
    cohort.state.apply_record(ClinicJoined(clinic="unreported", key="unreported"))
    destroy_first_contribution(cohort)
    assert list_lost_remainders(cohort, repairer, 2.5) == []
    assert list_lost_remainders(cohort, repairer, 3600) == ["1"]


def test_remainder_is_lost_once_the_last_copy_outside_the_record_is_destroyed():
    cohort, repairer = create_upgraded_cohort()
    holdings = cohort.context.holdings
    pin = get_pending_pin(cohort.state.get_blob_table(0).find_contribution("a:0:0"))
    holdings.add_report("a", pin, 1.0)
    destroy_first_contribution(cohort)
    cohort.context.fleet.members["b"].is_live = False
    assert list_lost_remainders(cohort, repairer, 3600) == []
    assert repairer.replicas.list_under_replicated() == ["a:0:0"]
    holdings.remove_reports("a", [pin])
    assert list_lost_remainders(cohort, repairer, 3600) == ["1"]
    assert repairer.replicas.list_under_replicated() == []


def destroy_blob(cohort, digest):
    for holder in "cd":
        cohort.context.holdings.remove_reports(holder, [Pin(0, 0, digest, lineage=RELEASED_LINEAGE)])


def test_lost_rounding_error_of_a_head_is_dropped_and_leaves_the_head_replicated():
    cohort = Cohort()
    repairer = Repairer(cohort.context)
    commit_merge(cohort)
    destroy_blob(cohort, create_digest("rounding"))
    assert (repairer.replicas.list_lost(), repairer.replicas.list_under_replicated()) == ([], [])
    assert list_lost_remainders(cohort, repairer, 3600) == [""]
    assert cohort.state.get_head(0).remainder_digest is None


def test_remainder_that_a_running_merge_adds_is_not_recorded_as_lost():
    cohort = Cohort()
    context, repairer, digest = cohort.context, Repairer(cohort.context), create_digest("deferred")
    commit_merge(cohort, remainder_digest=digest)
    commit_merge(cohort, defers_parent_remainder=True)
    cohort.state.apply_record(contribution := build_save(cohort.state))
    for holder in contribution.holders:
        context.holdings.add_report(holder, Pin(0, 2, contribution.digest, "a"), 1.0)
    plan_hash = compute_plan_hash(cohort.seal_lineage()[cohort.roots[0]].plan)
    destroy_blob(cohort, digest)
    assert list_lost_remainders(cohort, repairer, 0, cohort.tracker.list_merging_lineages()) == []

    result = control.MergeResult(create_digest("merged"), create_digest("step"), create_digest("error"))
    for root in cohort.roots[:2]:
        for digest in result.list_blobs():
            context.holdings.add_report(root, Pin(0, 2, digest, lineage=0), 0.0)
        cohort.tracker.handle_merged(root, control.Merged(plan_hash, result))
    (record,) = context.outbox.take_output().records
    assert (record.version, record.added_remainder_ids) == (3, ("2-parent",))
