"""Downloads the default encoder from the model hub, once."""

import importlib.util
import json
import subprocess

import pytest

from tests.support.cluster import LocalCluster
from tests.support.commands import PEERMOE, wait_until

pytestmark = pytest.mark.skipif(not importlib.util.find_spec("transformers"), reason="needs transformers")

TEXT = "45yo F c/o chest pain. with diaphoresis. HR 120"
COMPLAINTS = {
    "chest pain. with diaphoresis": 2,
    "sore throat. with cough": 5,
    "ankle injury. with swelling": 4,
}
ROWS = [
    f"{age}yo F c/o {complaint}. HR {age + 60},{label}"
    for age in range(20, 70, 2)
    for complaint, label in COMPLAINTS.items()
]


def test_cluster_trains_the_default_encoder_and_exports(tmp_path):
    arguments = ("--model", "transformer", "--expert-size", "7MB", "--rounds", 8, "--keep-running")
    # A routed expert needs three authors, so all clinics have notes on the same few topics.
    for name in ("first", "second", "third"):
        (directory := tmp_path / "data" / name).mkdir(parents=True)
        (directory / "train.csv").write_text("\n".join(["text,label", *ROWS]))
    with LocalCluster(tmp_path, *arguments, data_directory=tmp_path / "data") as cluster:
        assert [entry["inclusion_rate"] for entry in cluster.wait_for_report()["rounds"]] == [1] * 8
        name, path = cluster.clinic_names[0], tmp_path / "model.safetensors"
        (served,) = cluster.post_json(name, "/v1/predict", {"texts": [TEXT]})["predictions"]

        def predict_in_child():
            answer = cluster.post_json(name, "/v1/predict", {"texts": [TEXT]})
            return cluster.get_json(name, "/v1/status")["prediction_process_notes_total"] and answer

        assert wait_until(predict_in_child)["predictions"][0]["experts"] == served["experts"]
        assert any(cluster.get_json(name, f"/v1/experts/{expert}")["version"] for expert in range(1, 64))
        path.write_bytes(cluster.send_request(name, "GET", "/v1/model?scope=personal").body)
    offline = json.loads(subprocess.check_output([*PEERMOE, "predict", "--model-file", path, TEXT]))
    assert served["label"] is not None
    assert served["experts"][0] == {"expert": 0, "version": 8}
    assert offline["probabilities"] == pytest.approx(served["probabilities"], abs=1e-4)
