"""A private round spends budget for good, so it opens only if its result can be kept."""

import pytest
from msgspec.structs import replace

from peermoe.config import RoundConfig
from peermoe.coordinator.core import events
from peermoe.model.privacy import PrivacyBudget
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.coordinator.test_repair_cost import advance_time
from tests.ledger.builders import CLINICS, create_genesis

BUDGET = PrivacyBudget(
    epsilon=8.0,
    round_count=2,
    min_clinic_count=3,
    noise_scale=1.0,
    spent_epsilons=(0.0, 4.0, 8.0),
    feature_norm=1.0,
)


@pytest.mark.parametrize("fault", ["outbound-only", "full"])
def test_round_waits_for_two_holders(monkeypatch, fault):
    genesis = replace(genesis := create_genesis(), model=replace(genesis.model, privacy=BUDGET))
    monkeypatch.setattr("tests.coordinator.test_machine.create_genesis", lambda: genesis)
    driver = Driver(RoundConfig(interval_s=3600))
    for name in CLINICS[1:]:
        driver.connect_clinic(name, is_inbound=fault == "full", capacity_bytes=1.0)
    for name in CLINICS:
        driver.send_messages(name, control.Health("1", is_training=True))
    advance_time(driver, 600)
    assert driver.view.state.round_number == 0
    driver.send_event(events.SessionClosed("b"))
    driver.connect_clinic("b")
    advance_time(driver, 60)
    assert driver.view.state.round_number == 1
