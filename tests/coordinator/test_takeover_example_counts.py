"""A new coordinator expects the examples of clinics that have been absent since it took over."""

import pytest

from peermoe.ledger.records import ClinicsMoved, EpochStarted, LineageSplit, RoundClosed, RoundOpened
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.ledger.builders import build_commit, build_save, create_digest


@pytest.mark.parametrize(
    ("absent_count", "round_number", "expected_coefficient"),
    [(90, 2, 0.1), (90, 3, 0.1), (90, 4, 1.0), (2, 2, 10 / 12), (2, 4, 1.0)],
)
@pytest.mark.parametrize("has_split", [False, True])
def test_contributor_does_not_take_the_step_of_one_absent_since_a_takeover(
    absent_count, round_number, expected_coefficient, has_split
):
    driver = Driver()
    state = driver.replay_records()
    state.apply_record(EpochStarted(epoch=1, protocol_version=3))
    for clinic, example_count in (("a", 10), ("d", absent_count)):
        state.apply_record(build_save(state, clinic, holders=("b", "c"), example_count=example_count))
    state.apply_record(build_commit(state))
    if has_split:
        lineage = state.next_lineage
        state.apply_record(LineageSplit(expert=0, lineage=lineage, source=0, round=1))
        state.apply_record(build_commit(state, lineage, digest=state.get_head(0).digest))
        state.apply_record(ClinicsMoved(expert=0, lineage=lineage, clinics=("a", "d")))
    for number in range(1, round_number):
        state.apply_record(RoundClosed(round=number))
        state.apply_record(RoundOpened(round=number + 1, opened_at=0.0, run=state.round.run, training=True))
    driver.restart_coordinator(state, "abc")
    head = state.get_head(state.get_lineage("a", 0))
    declaration = control.Declaration(0, head.number, head.digest, create_digest("minor"), 10, False)
    intent = control.Intent(round_number, {0: 10}, [], None)
    driver.send_messages("a", intent, control.Declare(declaration, True, False))
    for holder in "bc":
        held = control.Held(declaration.get_pin("a"), 1.0)
        driver.send_messages(holder, control.Intent(round_number, {}, [], None), held)
    (term,) = driver.list_messages(control.Merge)[0][1].plan.root.terms
    assert term.coefficient == pytest.approx(expected_coefficient)
