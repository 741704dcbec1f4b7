"""An API delta waits for the trainers' first merge, which bounds its norm."""

import pytest

from peermoe.config import RoundConfig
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


def start_round(api_experts, participants=CLINICS):
    """Clinic a trains expert 0, and clinic d has saved an API delta for each of `api_experts`."""
    driver = Driver()
    for expert in api_experts:
        save_api_delta(driver, expert)
    for clinic in participants:
        driver.send_messages(clinic, control.Intent(1, {0: 10} if clinic == "a" else {}, [], None))
    return driver


def list_merging_experts(driver):
    return {merge.plan.expert for _, merge in driver.list_messages(control.Merge)}


def test_api_delta_on_the_trained_expert_does_not_end_the_wait():
    driver = start_round([0, 1])
    assert not list_merging_experts(driver)
    driver.save_contribution()
    assert list_merging_experts(driver) == {0}
    for root, merge in driver.list_messages(control.Merge)[:2]:
        driver.report_merge(root, merge.plan, "result")
    assert list_merging_experts(driver) == {0, 1}


@pytest.mark.parametrize("api_experts", [[1], [0, 1]])
def test_api_delta_is_deferred_if_every_trainer_misses_the_round(api_experts):
    driver = start_round(api_experts)
    driver.set_liveness("a", False)
    driver.send_messages("b")
    assert not list_merging_experts(driver)


def start_round_with_notes(intents, api_experts=(1,)):
    """Clinic a has training notes, and sends an Intent for each of the example counts in `intents`."""
    driver = start_round(api_experts, [name for name in CLINICS if name != "a"])
    driver.send_messages("a", control.Health("0.2.0", note_count=10, is_training=True))
    for example_counts in intents:
        driver.send_messages("a", control.Intent(1, example_counts, [], {0: 10}))
    return driver


@pytest.mark.parametrize("intents", [[], [{0: 10}], [{0: 10}, {}]])
def test_api_delta_waits_for_a_trainer_that_is_absent_or_has_withdrawn(intents):
    driver = start_round_with_notes(intents)
    if intents:
        driver.send_messages("a", control.Withdraw(1, 0))
    else:
        driver.set_liveness("a", False)
        driver.send_messages("b")
    assert not list_merging_experts(driver)


def test_api_delta_does_not_wait_for_a_trainer_with_too_few_notes():
    assert list_merging_experts(start_round_with_notes([{}])) == {1}


def restart_after_trainer_report(intents, clinics):
    driver = start_round_with_notes(intents, api_experts=())
    save_api_delta(driver, 1)
    driver.restart_coordinator(driver.replay_records(), clinics)
    return driver


def send_empty_intents(driver, clinics):
    for clinic in clinics:
        driver.send_messages(clinic, control.Intent(1, {}, [], None))


@pytest.mark.parametrize(("intents", "clinics"), [([], "bcd"), ([{0: 10}], "bcd"), ([{0: 10}], "abcd")])
def test_api_delta_waits_for_a_trainer_that_is_absent_or_cut_off_since_a_takeover(intents, clinics):
    driver = restart_after_trainer_report(intents, clinics)
    if "a" in clinics:
        driver.send_messages("a", control.Health("0.2.0", note_count=10, is_training=True))
    send_empty_intents(driver, clinics)
    assert not list_merging_experts(driver)
    assert len(driver.list_records(TrainersChanged)) == 1


@pytest.mark.parametrize(("note_count", "is_training"), [(10, False), (None, False), (0, False)])
def test_api_delta_does_not_wait_for_a_recorded_trainer_that_has_stopped_training(note_count, is_training):
    driver = restart_after_trainer_report([{0: 10}], CLINICS)
    driver.send_messages("a", control.Health("0.2.0", note_count=note_count, is_training=is_training))
    send_empty_intents(driver, CLINICS)
    assert list_merging_experts(driver) == {1}


def test_api_delta_does_not_wait_for_a_revoked_trainer():
    driver = restart_after_trainer_report([{0: 10}], "bcd")
    driver.view.state.apply_record(NodeRevoked(name="a", role="clinic", keys=("key-a",), reason="test"))
    send_empty_intents(driver, "bcd")
    assert list_merging_experts(driver) == {1}


@pytest.mark.parametrize("other_note_count", [0, 3])
def test_api_delta_waits_for_an_absent_trainer_if_another_has_too_few_notes(other_note_count):
    driver = Driver()
    for clinic, note_count in (("a", 1000), ("b", other_note_count)):
        driver.send_messages(clinic, control.Health("0.2.0", note_count=note_count, is_training=True))
    save_api_delta(driver, 1)
    driver.set_liveness("a", False)
    driver.send_messages("b", control.Intent(1, {}, [], {0: other_note_count}))
    send_empty_intents(driver, "cd")
    assert not list_merging_experts(driver)


def test_api_delta_waits_for_a_trainer_that_has_never_had_the_shared_parts():
    driver = start_round_with_notes([])
    send_empty_intents(driver, "a")
    assert not list_merging_experts(driver)


@pytest.mark.parametrize("example_counts", [{0: 10}, {}])
def test_api_delta_after_a_run_without_a_merge_waits_only_for_a_trainer_with_work(example_counts):
    driver = Driver(RoundConfig(interval_s=0, limit=1))
    health = control.Health("0.2.0", note_count=10, is_training=True)
    driver.send_messages("a", health, control.Intent(1, example_counts, [], {0: 10}), control.Withdraw(1, 0))
    send_empty_intents(driver, "bcd")
    while driver.view.state.is_round_open:
        assert driver.now < 3600
        driver.set_clock(driver.now + 1)
        if driver.machine._scheduler.match_reports is not None:
            driver.send_event(events.CohortsDecided([]))
        driver.send_messages("a")
    save_api_delta(driver, 1)
    driver.set_clock(driver.now + 2)
    driver.send_messages("a")
    assert driver.view.state.round_number == (1 if example_counts else 2)


@pytest.mark.parametrize("has_takeover", [False, True])
def test_api_delta_waits_for_a_trainer_that_fails_before_its_welcome(has_takeover):
    driver = Driver()
    hello = control.Hello(None, None, 100.0, 100.0, driver.genesis.model, True, [], has_training_notes=True)
    driver.send_event(events.SessionOpened("a", "key-a", hello))
    driver.set_liveness("a", False)
    save_api_delta(driver, 1)
    if has_takeover:
        driver.restart_coordinator(driver.replay_records(), "bcd")
    send_empty_intents(driver, "bcd")
    assert not list_merging_experts(driver)


@pytest.mark.parametrize("is_training", [True, False])
def test_api_delta_waits_for_a_trainer_without_its_exports_until_it_stops_training(is_training):
    driver = start_round_with_notes([{0: 10}], api_experts=())
    save_api_delta(driver, 1)
    driver.send_messages(
        "a", control.Health("0.2.0", note_count=0, export_problem="missing", is_training=True)
    )
    save_api_delta(driver, 0)
    driver.restart_coordinator(driver.replay_records(), CLINICS)
    driver.send_messages("a", control.Health("0.2.0", note_count=0, is_training=is_training))
    send_empty_intents(driver, CLINICS)
    assert list_merging_experts(driver) == (set() if is_training else {0, 1})


@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize(
    ("intents", "last_note_count", "expects_merge"),
    [([{}], 10, True), ([{}], 1000, False), ([], 10, False), ([{0: 10}, {}], 10, False)],
)
def test_missing_exports_delay_no_api_delta_if_their_notes_were_too_few(
    intents, last_note_count, expects_merge, has_takeover
):
    driver = Driver()
    driver.send_messages("a", control.Health("0.2.0", note_count=10, is_training=True))
    driver.send_messages("a", *(control.Intent(1, counts, [], {0: 10}) for counts in intents))
    save_api_delta(driver, 1)
    driver.send_messages("a", control.Health("0.2.0", note_count=last_note_count, is_training=True))
    save_api_delta(driver, 0)
    if has_takeover:
        driver.restart_coordinator(driver.replay_records(), CLINICS)
    driver.send_messages("a", control.Health("0.2.0", note_count=0, is_training=True))
    send_empty_intents(driver, CLINICS)
    assert (1 in list_merging_experts(driver)) == expects_merge


def report_note_counts(driver, *note_counts):
    for note_count in note_counts:
        driver.send_messages("a", control.Health("0.2.1", note_count=note_count, is_training=True))


def test_api_delta_merges_if_too_few_notes_vanish_right_after_their_selection():
    driver = Driver()
    report_note_counts(driver, 3)
    save_api_delta(driver, 1)
    driver.send_messages("a", control.Intent(1, {}, [], {0: 3}))
    report_note_counts(driver, 0)
    send_empty_intents(driver, CLINICS)
    assert 1 in list_merging_experts(driver)


@pytest.mark.parametrize("takeover_index", [None, 0, 1])
@pytest.mark.parametrize(("last_note_count", "expects_merge"), [(3, True), (300, False)])
def test_api_delta_waits_only_for_notes_that_grew_before_they_vanished(
    last_note_count, expects_merge, takeover_index
):
    driver = Driver()
    report_note_counts(driver, 3)
    driver.send_messages("a", control.Intent(1, {}, [], {0: 3}))
    save_api_delta(driver, 1)
    for index, note_count in enumerate((last_note_count, 0)):
        if index == takeover_index:
            driver.restart_coordinator(driver.replay_records(), CLINICS)
        report_note_counts(driver, note_count)
    send_empty_intents(driver, CLINICS)
    assert (1 in list_merging_experts(driver)) == expects_merge
