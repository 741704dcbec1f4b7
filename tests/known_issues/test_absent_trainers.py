import pytest

from peermoe.protocol import control
from tests.coordinator.test_first_norm_history import (
    list_merging_experts,
    save_api_delta,
    send_empty_intents,
    start_round,
)
from tests.coordinator.test_machine import Driver
from tests.ledger.builders import CLINICS
from tests.support.known_bugs import expect_known_bug, mark_known_bug

UNCLIPPED_DELTA_MARK = mark_known_bug("An API delta can be merged unclipped before the first trained round")


@UNCLIPPED_DELTA_MARK
def test_api_delta_waits_for_an_absent_trainer_that_has_not_reported_to_any_coordinator():
    driver = start_round([1], [name for name in CLINICS if name != "a"])
    assert not list_merging_experts(driver)
    driver.set_liveness("a", False)
    driver.send_messages("b")
    with expect_known_bug():
        assert not list_merging_experts(driver)


@pytest.mark.parametrize(
    ("note_count", "export_problem"), [(10, None), pytest.param(0, "missing", marks=UNCLIPPED_DELTA_MARK)]
)
def test_api_delta_waits_for_a_recorded_trainer_after_its_restart(note_count, export_problem):
    driver = Driver()
    health = control.Health("0.2.0", note_count=10, is_training=True)
    driver.send_messages("a", health, control.Intent(1, {0: 10}, [], {0: 10}))
    save_api_delta(driver, 1)
    assert driver.replay_records().trainers == {"a": True}
    driver.connect_clinic("a")
    health = control.Health("0.2.0", note_count=note_count, export_problem=export_problem, is_training=True)
    driver.send_messages("a", health)
    send_empty_intents(driver, CLINICS)
    with expect_known_bug():
        assert not list_merging_experts(driver)


@pytest.mark.parametrize("other_note_count", [0, pytest.param(3, marks=UNCLIPPED_DELTA_MARK)])
def test_api_delta_waits_for_an_absent_trainer_if_another_has_too_few_notes(other_note_count):
    driver = Driver()
    for clinic, note_count in (("a", 1000), ("b", other_note_count)):
        driver.send_messages(clinic, control.Health("0.2.0", note_count=note_count, is_training=True))
    save_api_delta(driver, 1)
    assert "a" in driver.replay_records().trainers
    driver.set_liveness("a", False)
    send_empty_intents(driver, "bcd")
    with expect_known_bug():
        assert not list_merging_experts(driver)
