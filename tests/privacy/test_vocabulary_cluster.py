"""The vocabulary on every prediction path of a running network, and its change after the genesis record."""

import json
import subprocess

import msgspec

from peermoe.model.export import load_offline_model
from peermoe.protocol.answers import IgnoredField, Predictions
from tests.support.cluster import LocalCluster
from tests.support.commands import PEERMOE

NOTE = "45yo F c/o sore throat. denies drooling. with cough"
VARIANTS = [
    NOTE,
    NOTE.replace(". ", ".\u00a0"),
    NOTE.replace(". ", "\r\n"),
    f"Zebulon Quarrington MRN 48151623 {NOTE}",
    f"{NOTE} zzyzx",
]


def predict_variants(cluster):
    return cluster.post_json(cluster.clinic_names[0], "/v1/predict", {"texts": VARIANTS})["predictions"]


def check_rows(rows, is_name_removed):
    """A word that passes the filter reaches the model, which has not trained it."""
    assert all(row["probabilities"] == rows[0]["probabilities"] for row in rows[: 3 + is_name_removed])
    words = [" ".join(entry["reason"] for entry in row["ignored"]).split() for row in rows]
    assert [row["ignored"] for row in rows[:3]] == [[], [], []]
    assert words[4] == ["untrained_words:", "zzyzx"]
    if is_name_removed:
        assert rows[3]["ignored"] == [{"field": "text", "reason": "name_or_identifier"}]
    else:
        assert "quarrington" in words[3] and "name_or_identifier" not in words[3]


def export_vocabulary(cluster):
    path = cluster.directory / "model.safetensors"
    path.write_bytes(cluster.send_request(cluster.clinic_names[0], "GET", "/v1/model?scope=shared").body)
    return load_offline_model(path).spec.vocabulary


def test_vocabulary_applies_everywhere_and_changes_on_resumption(tmp_path):
    (tmp_path / "words.txt").write_text("Zzyzx\n")
    (tmp_path / "notes.csv").write_text("text\n" + "".join(f'"{text}"\n' for text in VARIANTS), newline="")
    arguments = ("--keep-running", "--rounds", 2, "--vocabulary", tmp_path / "words.txt")
    with LocalCluster(tmp_path, *arguments, clinic_count=4) as cluster:
        cluster.wait_for_report()
        check_rows(predict_variants(cluster), is_name_removed=True)
        assert export_vocabulary(cluster).additions == ("zzyzx",)
        command = [
            "predict",
            "--model-file",
            tmp_path / "model.safetensors",
            "--input",
            tmp_path / "notes.csv",
        ]
        lines = subprocess.check_output([*PEERMOE, *command]).splitlines()
        check_rows(list(map(json.loads, lines)), is_name_removed=True)
        answer = cluster.post_json(cluster.clinic_names[0], "/v1/predict", {"texts": ["no puede respirar"]})
        (prediction,) = msgspec.convert(answer, Predictions).predictions
        assert (prediction.label, prediction.ignored) == (
            None,
            [IgnoredField("text", "unknown_words: puede respirar")],
        )

        cluster.stop_launcher()
        cluster.start_launcher("--keep-running", "--rounds", 0, "--vocabulary", "none")
        cluster.wait_for_response(cluster.clinic_names[0], "/readyz")
        check_rows(predict_variants(cluster), is_name_removed=False)
        assert not export_vocabulary(cluster).is_closed
