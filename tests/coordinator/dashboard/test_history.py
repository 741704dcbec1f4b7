"""What the dashboard derives from the ledger's records and the rounds' results."""

import msgspec
import pytest

from peermoe.coordinator.dashboard.alarms import list_shift_warnings
from peermoe.coordinator.dashboard.history import History, load_history
from peermoe.coordinator.dashboard.mirror import HistoryMirror
from peermoe.coordinator.dashboard.releases import describe_clinic_release
from peermoe.ledger import records
from peermoe.protocol.reports import ChannelComparison, ClinicResult, RoundResult
from tests.coordinator.dashboard.test_dashboard import create_clinic


def add_round(history, **outcomes):
    number = history.last_round + 1
    result = RoundResult(round=number, opened_at=0, duration_s=1, training=True, clinics=outcomes)
    history.add_round(result, outcomes)


def describe_comparison(comparison):
    clinic = msgspec.structs.replace(create_clinic("a"), served_release="v1", served_version=7)
    return describe_clinic_release(clinic, comparison, 1, is_outdated=False)


@pytest.mark.parametrize(("difference", "is_worse"), [(2, False), (3, True)])
def test_only_a_difference_of_over_two_points_is_worse(difference, is_worse):
    for count in range(98):
        low, high = count / 100, (count + difference) / 100
        release = describe_comparison(ChannelComparison("v1", (high, low), (low, high)))
        assert (release.accuracy.is_worse, release.under_triage.is_worse) == (is_worse, is_worse)


@pytest.mark.parametrize(("version", "is_outdated"), [(6, True), (7, False)])
def test_comparison_with_an_earlier_promotion_of_the_same_name_is_outdated(version, is_outdated):
    assert describe_comparison(ChannelComparison("v1", (1, 1), None, version)).is_outdated == is_outdated


def test_only_a_shift_that_begins_with_a_rollback_is_attributed_to_it():
    history, shifted = History(), ClinicResult(accuracy=0.3, has_finished=True, shifts=("accuracy",))
    normal = ClinicResult(accuracy=0.8, has_finished=True, shifts=())
    add_round(history, before=shifted, during=normal, after=normal)
    history.rollback_round = 1
    add_round(history, before=shifted, during=shifted, after=normal)
    add_round(history, before=shifted, during=shifted, after=shifted)
    exports_warning, rollback_warning = list_shift_warnings(history.clinics)
    assert exports_warning.endswith("at after, before. Check the exports there.")
    assert "at during since the rollback" in rollback_warning and "exports" not in rollback_warning


def test_round_that_a_clinic_without_test_notes_does_not_finish_keeps_its_shift():
    history = History()
    add_round(history, a=ClinicResult(has_finished=True, shifts=("label_mix",)))
    add_round(history, a=ClinicResult())
    assert history.compute_metrics() == {"shifted_clinic_count": 1}


def test_metrics_omit_the_scores_from_before_a_rollback():
    history = History()
    add_round(history, a=ClinicResult(accuracy=0.8))
    history.rollback_round = 1
    assert "mean_accuracy" not in history.compute_metrics()


def test_standby_gets_the_time_of_an_event_whose_record_has_none():
    active, standby = HistoryMirror(), HistoryMirror()
    numbered = [(1, records.NodeRevoked(name="a", role="rotation", keys=(), reason="rotated"))]
    active.history.add_records(numbered, 1234.5)
    standby.history.add_records(numbered)
    standby.apply_reply(None, active.create_reply(None, standby.create_request(None), lambda _: True))
    assert [event.time for event in standby.history.list_events()] == [1234.5]
    assert active.create_reply(None, standby.create_request(None), lambda _: True) is None


def test_events_of_lost_records_are_replaced_by_those_of_the_recovered_ledger():
    history = History()
    history.add_records(enumerate([records.ReleaseDeleted(name=name) for name in "abcd"], 1))
    loss = records.RecordsLost(kept_sequence=1, seen_sequence=4, versions={}, clinics=())
    recovered = list(enumerate([records.ReleaseDeleted(name="a"), loss, records.ReleaseDeleted(name="e")], 1))
    history.add_records(recovered[1:])
    history.add_records(recovered[history.sequence :])
    assert [event.description for event in history.events] == [
        "Release a deleted",
        "The ledger may have lost records after sequence 1",
        "Release e deleted",
    ]


def test_history_of_format_version_1_is_read(tmp_path):
    (path := tmp_path / "dashboard.json").write_text(
        '{"format_version": 1, "events": [{"round": 3, "description": "Training paused", "time": 5.0}],'
        ' "clinics": {"a": {"comparison": ["v1", [0.5, 0.6], null]}}}'
    )
    history = load_history(path)
    assert (history.format_version, history.list_events()[0].time) == (2, 5.0)
    assert describe_comparison(history.clinics["a"].comparison).accuracy.latest == 0.6
