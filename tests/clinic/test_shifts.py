"""Status warns of a clinic whose accuracy, abstentions or label mix has shifted. The notes are synthetic."""

import shutil
from functools import partial
from pathlib import Path

import numpy as np
import pytest

from peermoe.clinic.shifts import ShiftDetector
from peermoe.model.evaluation import OutcomeCounts
from peermoe.storage.cache import CacheDirectory
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until

LABEL_SHARES = (0.02, 0.18, 0.45, 0.3, 0.05)


def create_detector(directory, labels="12345"):
    return ShiftDetector(labels, CacheDirectory(directory))


@pytest.fixture
def detector(tmp_path):
    return create_detector(tmp_path)


def test_restart_keeps_the_baseline_and_the_warning_unless_the_labels_change(tmp_path):
    assert not create_detector(tmp_path).list_shifts(OutcomeCounts(100, 80), [0] * 50)
    for _ in range(2):
        shifts = create_detector(tmp_path).list_shifts(OutcomeCounts(100, 40), [4] * 50)
        assert shifts == create_detector(tmp_path).reported == ("accuracy", "label_mix")
    assert not create_detector(tmp_path, "123456").list_shifts(OutcomeCounts(100, 40), [5] * 50)


def test_arriving_notes_raise_no_warning_until_their_scale_is_reversed(detector):
    generator = np.random.default_rng(0)
    labels = generator.choice(5, 5000, p=LABEL_SHARES)
    for _ in range(100):
        labels = np.append(labels, generator.choice(5, 20, p=LABEL_SHARES))
        assert not detector.list_shifts(None, labels)
    for _ in range(24):
        labels = np.append(labels, 4 - generator.choice(5, 20, p=LABEL_SHARES))
        shifts = detector.list_shifts(None, labels)
    assert shifts == ("label_mix",)
    for _ in range(200):
        labels = np.append(labels, 4 - generator.choice(5, 20, p=LABEL_SHARES))
        assert detector.list_shifts(None, labels) == ("label_mix",)


def test_shift_of_the_scores_is_reported_until_they_recover(detector):
    for correct_count in (20, 60, 75, 68):
        assert not detector.list_shifts(OutcomeCounts(100, correct_count), ())
    shifts = [detector.list_shifts(OutcomeCounts(100, 40, 30), ()) for _ in range(100)]
    assert set(shifts) == {("accuracy", "abstentions")}
    assert detector.list_shifts(OutcomeCounts(100, 40), ()) == ("accuracy",)
    assert not detector.list_shifts(OutcomeCounts(100, 72), ())


@pytest.mark.parametrize("appended_count", [0, 20])
def test_reversed_scale_is_reported_until_the_export_is_corrected(detector, appended_count):
    generator = np.random.default_rng(0)
    labels = generator.choice(5, 1000, p=LABEL_SHARES)
    assert not detector.list_shifts(None, labels)
    for _ in range(100):
        labels = np.append(labels, generator.choice(5, appended_count, p=LABEL_SHARES))
        assert detector.list_shifts(None, 4 - labels) == ("label_mix",)
    assert not detector.list_shifts(None, labels)


def test_status_names_the_clinic_that_reverses_its_labels_until_the_change_is_accepted(start_cluster):
    cluster = start_cluster("--round-interval", "0", clinic_count=5, note_limit=1000)
    cluster.wait_for_round(8)
    path = max(cluster.data_directory.glob("*/train.csv"), key=lambda path: path.stat().st_size)
    header, *rows = path.read_text().splitlines()
    reversed_rows = [row[:-1] + str(6 - int(row[-1])) for row in rows]
    (temporary := cluster.directory / "train.csv").write_text("\n".join([header, *reversed_rows, ""]))
    temporary.replace(path)

    def list_warnings():
        warnings = cluster.get_json(COORDINATOR, "/v1/fleet?confirm=false")["warnings"]
        return [text for text in warnings if text.startswith("The mix of labels")]

    (warning,) = wait_until(list_warnings, 60, "the warning")
    name = path.parent.name
    assert f" at {name}." in warning

    def has_finished_round(first_round):
        rounds = cluster.get_json(COORDINATOR, f"/v1/rounds?after={first_round}")["rounds"]
        return any(item["clinics"].get(name, {}).get("accuracy") is not None for item in rounds)

    for is_accepted in (False, True):
        cluster.kill_nodes(name)
        if is_accepted:
            shutil.rmtree(Path(cluster.nodes[name].state_directory) / "shifts")
        first_round = cluster.get_json(COORDINATOR, "/v1/status")["round"] + 1
        cluster.start_node(name)
        wait_until(partial(has_finished_round, first_round), 60, "a score after the restart")
        assert list_warnings() == ([] if is_accepted else [warning])
