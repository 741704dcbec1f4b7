"""The deadline is also the byte allowance's period, so an outage must not lengthen it."""

import pytest

from peermoe.coordinator.core import events
from peermoe.protocol import control
from tests.coordinator.test_machine import DECLARATION, Driver
from tests.ledger.builders import CLINICS

OUTAGE_S = 3000.0


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restart", "pause"])
def test_outage_in_an_open_round_does_not_count_as_training_time(is_restarted):
    driver = Driver()
    deadline_s = driver.view.deadline_s
    driver.set_clock(OUTAGE_S)
    if is_restarted:
        driver.restart_coordinator(driver.replay_records(), CLINICS)
    for clinic in CLINICS:
        driver.send_messages(clinic, control.Intent(1, {0: 10}, [], None))
    for clinic in CLINICS:
        driver.send_messages(clinic, control.Declare(DECLARATION, True, False, round=1))
        for holder in sorted(set(CLINICS) - {clinic})[:2]:
            driver.send_messages(holder, control.Held(DECLARATION.get_pin(clinic), 1.0))
    while driver.view.state.round_number < 2:
        assert driver.now < 2 * OUTAGE_S
        driver.set_clock(driver.now + 1)
        if any(isinstance(effect, events.DecideCohorts) for effect in driver.send_event(events.Flush())):
            driver.send_event(events.CohortsDecided([]))
    assert driver.view.deadline_s == deadline_s
