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
    round_count=8,
    min_clinic_count=3,
    noise_scale=1.0,
    spent_epsilons=tuple(map(float, range(9))),
    feature_norm=1.0,
)


@pytest.fixture(autouse=True)
def use_private_genesis(monkeypatch):
    genesis = replace(genesis := create_genesis(), model=replace(genesis.model, privacy=BUDGET))
    monkeypatch.setattr("tests.coordinator.test_machine.create_genesis", lambda: genesis)


def test_third_round_in_a_row_without_a_version_waits_for_the_operator():
    driver = Driver(RoundConfig(interval_s=10))
    for name in CLINICS:
        driver.send_messages(name, control.Health("1", is_training=True))

    def run_rounds():
        for _ in range(1000):
            advance_time(driver, 1)
            for name in CLINICS:
                driver.send_messages(name, control.Intent(driver.view.state.round_number, {}, [], None))
            if driver.machine._scheduler.match_reports is not None:
                driver.send_event(events.CohortsDecided([]))
                driver.send_event(events.SharedSampleSized(0))
        return driver.view.state.round_number

    assert run_rounds() == 2
    driver.send_event(events.RoundRequested(3))
    assert run_rounds() == 3


@pytest.mark.parametrize("fault", ["outbound-only", "full"])
def test_round_waits_for_two_holders(fault):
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
