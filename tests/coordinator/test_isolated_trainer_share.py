import pytest

from peermoe.coordinator.core import events
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.ledger.builders import create_digest


def plan_merge(driver, round_number):
    """Save 10 examples of clinic a for expert 0, and return their coefficient."""
    driver.messages.clear()
    head = driver.view.state.get_head(0)
    declaration = control.Declaration(0, head.number, head.digest, create_digest(("a", round_number)), 10)
    intent = control.Intent(round_number, {0: 10}, [], None)
    driver.send_messages("a", intent, control.Declare(declaration, True, False))
    for holder in "bc":
        held = control.Held(declaration.get_pin("a"), 1.0)
        driver.send_messages(holder, control.Intent(round_number, {}, [], None), held)
    (term,) = driver.list_messages(control.Merge)[0][1].plan.root.terms
    return term.coefficient


@pytest.mark.parametrize(("fault", "expected"), [("killed", 0.1), ("isolated", 0.1), ("none", 1.0)])
def test_examples_are_expected_in_the_round_after_a_trainer_fails_to_save(fault, expected):
    driver = Driver()
    health = control.Health("0.2.0", note_count=90, is_training=True)
    driver.send_messages("d", health, control.Intent(1, {0: 90}, [], {0: 90}), control.Withdraw(1, 0))
    assert plan_merge(driver, 1) == pytest.approx(0.1)
    for root, merge in driver.list_messages(control.Merge):
        driver.report_merge(root, merge.plan, "result")
    while driver.view.state.round_number < 2:
        assert driver.now < 3600
        driver.set_clock(driver.now + 1)
        if driver.machine._scheduler.match_reports is not None:
            driver.send_event(events.CohortsDecided([]))
        driver.send_messages("a")
    if fault == "killed":
        driver.set_liveness("d", False)
    else:
        # A trainer that cannot download the shared parts announces no expert, and sends no usage.
        driver.send_messages("d", control.Intent(2, {}, [], None if fault == "isolated" else {0: 90}))
    coefficient = plan_merge(driver, 2)
    assert coefficient == pytest.approx(expected)
