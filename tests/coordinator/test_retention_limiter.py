"""Which clinics' free space postpones a retention step, and which copies a step discards."""

import pytest

from peermoe.blobs.store import Pin
from peermoe.coordinator.core.retention import RetentionLimiter
from peermoe.ledger.records import RoundClosed, RoundOpened
from tests.coordinator.test_merges import Cohort
from tests.ledger.builders import build_save


@pytest.mark.parametrize(
    ("condition", "expects_step"),
    [("usable", False), ("absent", False), ("isolated", True), ("leaving", True), ("disk_full", True)],
)
@pytest.mark.parametrize("full_names", ["a", "ab"])
def test_only_the_space_of_potential_roots_postpones_a_step(full_names, condition, expects_step):
    cohort = Cohort()
    fleet, limiter = cohort.context.fleet, RetentionLimiter(cohort.context)
    cohort.state.apply_record(RoundOpened(round=1, opened_at=0.0, run="", training=True))
    for name in full_names:
        fleet.record_problem(fleet.members[name], 1, "disk_full", "")
        fleet.members[name].is_at_limit = True
    for name in "cd":
        member = fleet.members[name]
        member.is_live, member.is_leaving = condition != "absent", condition == "leaving"
        if condition == "isolated":
            fleet.isolated_names.add(name)
        elif condition == "disk_full":
            fleet.record_problem(member, 1, "disk_full", "")
    limiter.adjust_limit(False, lambda: None)
    assert (cohort.state.retention_limit is not None) == expects_step


@pytest.mark.parametrize("has_other_author", [False, True])
def test_two_clinics_with_space_postpone_a_step_only_if_a_third_can_be_the_author(has_other_author):
    cohort = Cohort()
    fleet, limiter = cohort.context.fleet, RetentionLimiter(cohort.context)
    cohort.announce_authors(has_other_author)
    for name in "ab":
        fleet.record_problem(fleet.members[name], 1, "disk_full", "")
        fleet.members[name].is_at_limit = True
    for _ in range(2):
        run_empty_round(cohort.state)
    assert limiter.is_step_due() != has_other_author


def run_empty_round(state):
    state.apply_record(RoundOpened(round=state.round_number + 1, opened_at=0.0, run="", training=True))
    state.apply_record(RoundClosed(round=state.round_number))


@pytest.mark.parametrize(
    ("condition", "expected_holders"),
    [("uploading", "bcd"), ("abandoned", ""), ("declared", "acd"), ("saved", "abc"), ("absent", "abcd")],
)
def test_only_surplus_copies_of_a_contribution_are_discarded(condition, expected_holders):
    cohort = Cohort()
    fleet, holdings = cohort.context.fleet, cohort.context.holdings
    saved = build_save(cohort.state, holders=("b", "c"))
    pin = Pin(0, 0, saved.digest, "a")
    reporters = "bcd" if condition in ("uploading", "abandoned") else "abcd"
    for name in reporters:
        holdings.add_report(name, pin, 1.0)
    fleet.record_problem(fleet.members["b"], 1, "disk_full", "")
    fleet.members["b"].is_at_limit, fleet.members["c"].is_live = True, condition != "absent"
    if condition in ("saved", "absent"):
        cohort.state.apply_record(saved)
    if condition != "uploading":
        run_empty_round(cohort.state)
    holdings.discard_contribution_copies(0)
    # A report that was sent before the clinic discarded its copy must not lead to a save.
    for name in reporters:
        holdings.add_report(name, pin, 1.0)
    assert set(holdings.get_reports(pin)) == set(expected_holders)
    for name in reporters:
        holdings.handle_discarded(name, [pin])
        holdings.add_report(name, pin, 1.0)
    assert set(holdings.get_reports(pin)) == set(reporters)
