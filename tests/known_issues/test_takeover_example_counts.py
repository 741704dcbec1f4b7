import pytest

from peermoe.blobs.store import Pin
from peermoe.config import RoundConfig
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.ledger.records import RoundClosed, RoundOpened
from peermoe.ledger.state import create_state
from peermoe.matching import create_matcher
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.ledger.builders import build_commit, build_save, create_digest
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A takeover forgets absent clinics' example counts")
def test_minor_contributor_does_not_take_the_step_of_one_absent_since_a_takeover():
    driver = Driver()
    state = create_state(driver.genesis)
    for record in driver.records:
        state.apply_record(record)
    for clinic, example_count in (("a", 10), ("d", 90)):
        state.apply_record(build_save(state, clinic, holders=("b", "c"), example_count=example_count))
    state.apply_record(build_commit(state))
    state.apply_record(RoundClosed(round=1))
    matcher = create_matcher("usage", driver.genesis.model)
    driver.machine = CoordinatorMachine(state, RoundConfig(interval_s=0), matcher, 0.0)
    head = state.get_head(0)
    for clinic in "abc":
        driver.connect_clinic(clinic, [control.Held(Pin(0, 0, head.digest, lineage=0))])
    declaration = control.Declaration(0, head.number, head.digest, create_digest("minor"), 10, False)
    for now in range(1, 3600):
        driver.set_clock(now)
        driver.send_messages("a")
        if driver.list_records(RoundOpened)[-1].round == 2:
            break
    driver.send_messages("a", control.Intent(2, {0: 10}, [], None), control.Declare(declaration, True, False))
    for holder in "bc":
        driver.send_messages(
            holder, control.Intent(2, {}, [], None), control.Held(declaration.get_pin("a"), 1.0)
        )
    while not driver.list_messages(control.Merge) and driver.now < 7200:
        driver.set_clock(driver.now + 1)
        driver.send_messages("a")
    (term,) = driver.list_messages(control.Merge)[0][1].plan.root.terms
    with expect_known_bug():
        assert term.coefficient == pytest.approx(0.1)
