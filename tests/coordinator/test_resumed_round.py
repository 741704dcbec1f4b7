"""A resumed round repeats no clinic's work, and its outage does not lengthen the deadline."""

import pytest
from msgspec.structs import replace

from peermoe.blobs.store import Pin
from peermoe.config import RoundConfig
from peermoe.coordinator.core import events
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.matching import create_matcher
from peermoe.protocol import control
from tests.coordinator.test_machine import DECLARATION, PIN, Driver
from tests.ledger.builders import CLINICS, create_digest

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


def test_resumed_round_does_not_repeat_a_saved_contribution_after_a_failover_read():
    driver = Driver()
    driver.save_contribution()
    state = driver.view.state
    matcher = create_matcher("usage", driver.genesis.model)
    driver.machine = CoordinatorMachine(state, RoundConfig(interval_s=0), matcher, 0.0)
    driver.messages.clear()
    # What `require_numbers` does for a client that has seen a higher number in another cohort.
    driver.machine._context.required_numbers[0] = 1
    driver.set_clock(0.5)
    for clinic in "bc":
        driver.connect_clinic(
            clinic, [control.Held(PIN, 1.0), control.Held(Pin(0, 0, state.get_head(0).digest, lineage=0))]
        )
    # Repair runs while the coordinator still waits for the other clinics to reconnect.
    driver.set_clock(1.1)
    driver.send_messages("b")
    for clinic in sorted(set(CLINICS) - set("bc")):
        driver.connect_clinic(clinic)
    assert state.is_round_open
    assert 0 not in dict(driver.list_messages(control.RoundOpen))["a"].upload_order


@pytest.mark.parametrize("is_saved", [True, False])
def test_resumed_round_does_not_repeat_work_that_has_missed_its_merge(is_saved):
    driver = Driver()
    driver.save_contribution()
    *roots, plan = driver.seal_lineage()
    for root in roots:
        driver.report_merge(root, plan, "correct")
    late = replace(DECLARATION, digest=create_digest("late"))
    if is_saved:
        driver.send_messages("d", control.Declare(late, True, False))
        for holder in "bc":
            driver.send_messages(holder, control.Held(late.get_pin("d"), 1.0))
    state = driver.view.state
    assert (state.is_round_open, state.get_head(0).number) == (True, 1)
    assert bool(state.find_pending("d", 0, 0)) == is_saved
    matcher = create_matcher("usage", driver.genesis.model)
    driver.machine = CoordinatorMachine(state, RoundConfig(interval_s=0), matcher, 0.0)
    for clinic in CLINICS:
        driver.connect_clinic(clinic)
    driver.connect_clinic("d", [control.Held(late.get_pin("d"))])
    assert 0 not in dict(driver.list_messages(control.RoundOpen))["d"].upload_order


def test_restarted_clinic_does_not_repeat_unsaved_work_that_has_missed_its_merge():
    """Its Intent was lost, and the coordinator has not changed."""
    driver = Driver()
    driver.send_messages("a", control.Intent(1, {0: 10}, [], None))
    driver.save_contribution()
    driver.set_liveness("d", False)
    for clinic in "bc":
        driver.send_messages(clinic, control.Intent(1, {1: 10}, [], None))
    merges = dict(driver.list_messages(control.Merge))
    for root, merge in merges.items():
        driver.report_merge(root, merge.plan, "correct")
    assert (driver.view.state.is_round_open, driver.view.state.get_head(0).number) == (True, 1)
    driver.messages.clear()
    late = replace(DECLARATION, digest=create_digest("late"))
    driver.connect_clinic("d", [control.Held(late.get_pin("d"))])
    upload_order = dict(driver.list_messages(control.RoundOpen))["d"].upload_order
    assert (0 in upload_order, 1 in upload_order) == (False, True)
