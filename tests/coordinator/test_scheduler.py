"""When rounds open and close."""

import pytest

from peermoe.config import RoundConfig
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.ledger.builders import CLINICS


@pytest.mark.parametrize("interval_s", [0.5, 1.0, 1.5])
def test_overdue_round_refreshes_in_the_background_at_any_interval(interval_s):
    driver = Driver(RoundConfig(interval_s=interval_s))
    driver.set_clock(2.0)
    for clinic in CLINICS:
        driver.send_messages(clinic, control.Intent(1, {0: 10}, [], None), control.Withdraw(1, 0))
    assert {closing.refreshes_all for _, closing in driver.list_messages(control.RoundClosing)} == {False}
