"""The vocabulary on every prediction path of a running network, and its change after the genesis record."""

import json
import subprocess

import msgspec

from peermoe.model.export import load_offline_model
from peermoe.protocol.answers import IgnoredField, Predictions
from tests.support.cluster import LocalCluster
from tests.support.commands import PEERMOE

NOTE = "45yo F c/o sore throat. denies drooling. with fever"
VARIANTS = [
    NOTE,
    NOTE.replace(". ", ".\u00a0"),
    NOTE.replace(". ", "\r\n"),
    f"Zebulon Quarrington MRN 48151623 {NOTE}",
    f"{NOTE} zzyzx",
]


def predict_probabilities(cluster):
    answer = cluster.post_json(cluster.clinic_names[0], "/v1/predict", {"texts": VARIANTS})
    return [prediction["probabilities"] for prediction in answer["predictions"]]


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
        probabilities = predict_probabilities(cluster)
        assert [row == probabilities[0] for row in probabilities] == [True, True, True, True, False]
        assert export_vocabulary(cluster).additions == ("zzyzx",)
        command = [
            "predict",
            "--model-file",
            tmp_path / "model.safetensors",
            "--input",
            tmp_path / "notes.csv",
        ]
        lines = subprocess.check_output([*PEERMOE, *command]).splitlines()
        offline = [json.loads(line)["probabilities"] for line in lines]
        assert [row == offline[0] for row in offline] == [True, True, True, True, False]
        name_entry = {"field": "text", "reason": "name_or_identifier"}
        assert [json.loads(line)["ignored"] for line in lines] == [[], [], [], [name_entry], []]
        answer = cluster.post_json(cluster.clinic_names[0], "/v1/predict", {"texts": ["no puede respirar"]})
        (prediction,) = msgspec.convert(answer, Predictions).predictions
        assert (prediction.label, prediction.ignored) == (
            None,
            [IgnoredField("text", "unknown_words: puede respirar")],
        )

        cluster.stop_launcher()
        cluster.start_launcher("--keep-running", "--rounds", 0, "--vocabulary", "none")
        cluster.wait_for_response(cluster.clinic_names[0], "/readyz")
        probabilities = predict_probabilities(cluster)
        assert [row == probabilities[0] for row in probabilities] == [True, True, True, False, False]
        assert not export_vocabulary(cluster).is_closed
