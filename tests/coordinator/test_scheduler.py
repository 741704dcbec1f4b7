"""When rounds open and close."""

import pytest

from peermoe.config import RoundConfig
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.matching import create_matcher
from peermoe.protocol import control
from tests.coordinator.test_machine import PIN, Driver
from tests.ledger.builders import CLINICS


@pytest.mark.parametrize("interval_s", [0.5, 1.0, 1.5])
def test_overdue_round_refreshes_in_the_background_at_any_interval(interval_s):
    driver = Driver(RoundConfig(interval_s=interval_s))
    driver.set_clock(2.0)
    for clinic in CLINICS:
        driver.send_messages(clinic, control.Intent(1, {0: 10}, [], None), control.Withdraw(1, 0))
    assert {closing.refreshes_all for _, closing in driver.list_messages(control.RoundClosing)} == {False}


def restart_clinic(driver, clinic):
    """Return the `RoundOpen` that its new process receives."""
    driver.messages.clear()
    driver.connect_clinic(clinic)
    return dict(driver.list_messages(control.RoundOpen))[clinic]


@pytest.mark.parametrize(("is_saved", "expected_experts"), [(False, [0]), (True, [])])
def test_restarted_clinic_trains_only_what_it_still_owes_to_the_round(is_saved, expected_experts):
    driver = Driver()
    driver.send_messages("a", control.Intent(1, {0: 10}, [], None))
    if is_saved:
        driver.save_contribution()
    assert restart_clinic(driver, "a").upload_order == expected_experts
    assert restart_clinic(driver, "d").upload_order == [0, 1]


def test_new_coordinator_takes_the_rounds_contributions_from_the_ledger():
    driver = Driver()
    driver.save_contribution()
    *roots, plan = driver.seal_lineage()
    for root in roots:
        driver.report_merge(root, plan, "correct")
    model, state = driver.genesis.model, driver.view.state
    assert (state.is_round_open, state.get_head(0).number) == (True, 1)
    driver.machine = CoordinatorMachine(state, RoundConfig(interval_s=0), create_matcher("usage", model), 0.0)
    for clinic in CLINICS:
        driver.connect_clinic(clinic)
    opening = restart_clinic(driver, "a")
    assert 0 not in opening.upload_order
    assert opening.max_expert_count == model.experts_per_round - 1


def test_new_coordinator_limits_a_restarted_clinic_to_its_unsaved_contributions():
    driver = Driver()
    model, state = driver.genesis.model, driver.view.state
    driver.machine = CoordinatorMachine(state, RoundConfig(interval_s=0), create_matcher("usage", model), 0.0)
    for clinic in CLINICS:
        driver.connect_clinic(clinic)
    driver.connect_clinic("a", [control.Held(PIN)])
    assert dict(driver.list_messages(control.RoundOpen))["a"].upload_order == [PIN.expert]
