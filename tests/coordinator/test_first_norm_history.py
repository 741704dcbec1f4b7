"""Before the trainers' first merge, an API delta merges at once, and is clipped."""

import pytest

from peermoe.coordinator.core import events
from peermoe.ledger.records import NodeRevoked, TrainersChanged
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.ledger.builders import CLINICS, create_digest


def save_api_delta(driver, expert):
    base_digest = driver.genesis.initial_digests[expert]
    declaration = control.Declaration(expert, 0, base_digest, create_digest(("api", expert)), 10, True)
    driver.send_messages("d", control.Declare(declaration, True, False))
    for holder in "bc":
        driver.send_messages(holder, control.Held(declaration.get_pin("d"), 300.0))


def send_empty_intents(driver, clinics):
    for clinic in clinics:
        driver.send_messages(clinic, control.Intent(1, {}, [], None))


def report_notes(driver, note_count, is_training=True):
    driver.send_messages("a", control.Health("0.3.0", note_count=note_count, is_training=is_training))


def get_merged_norm(driver):
    """Return the norm that remains of the API delta on expert 1."""
    plan = next(merge.plan for _, merge in driver.list_messages(control.Merge) if merge.plan.expert == 1)
    (term,) = plan.root.list_terms()
    return 300 * term.coefficient


@pytest.mark.parametrize("example_counts", [None, {}, {0: 10}])
@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize("note_counts", [(1000,), (3,), (3, 0), (1000, 0)])
def test_api_delta_is_clipped_whatever_the_trainer_does(example_counts, has_takeover, note_counts):
    """Without `example_counts` the trainer is absent. With empty ones its selection has failed."""
    driver = Driver()
    for note_count in note_counts:
        report_notes(driver, note_count)
    save_api_delta(driver, 1)
    if has_takeover:
        driver.restart_coordinator(driver.replay_records(), CLINICS)
    if example_counts is None:
        driver.set_liveness("a", False)
    else:
        driver.send_messages("a", control.Intent(1, example_counts, [], example_counts or None))
    send_empty_intents(driver, "bcd")
    assert get_merged_norm(driver) == pytest.approx(1)
    assert len(driver.list_records(TrainersChanged)) == 1


def test_api_delta_is_clipped_if_the_trainer_fails_before_its_welcome():
    driver = Driver()
    hello = control.Hello(None, None, 100.0, 100.0, driver.genesis.model, True, [], has_training_notes=True)
    driver.send_event(events.SessionOpened("a", "key-a", hello))
    driver.set_liveness("a", False)
    save_api_delta(driver, 1)
    send_empty_intents(driver, "bcd")
    assert get_merged_norm(driver) == pytest.approx(1)


@pytest.mark.parametrize("cause", ["revocation", "training_off", "too_few_notes", "no_routes"])
def test_trainers_bound_ends_with_the_last_trainer(cause):
    driver = Driver()
    report_notes(driver, 10)
    if cause == "revocation":
        driver.set_liveness("a", False)
        driver.view.state.apply_record(NodeRevoked(name="a", role="clinic", keys=("key-a",), reason="test"))
    elif cause == "training_off":
        report_notes(driver, 10, is_training=False)
    else:
        counts, usage = ({}, {0: 10}) if cause == "too_few_notes" else ({0: 1}, {})
        driver.send_messages("a", control.Intent(1, counts, [], usage))
        report_notes(driver, 10)
    save_api_delta(driver, 1)
    send_empty_intents(driver, "bcd" if cause == "revocation" else CLINICS)
    assert get_merged_norm(driver) == 300
