import json
import subprocess

from peermoe.config import ClinicConfig, load_config
from peermoe.ledger.records import load_genesis
from peermoe.model.registry import load_clinic_model
from tests.support.cluster import LocalCluster
from tests.support.commands import PEERMOE, wait_until
from tests.support.deployment import Deployment

TEXT = "45yo F c/o chest pain. with diaphoresis. HR 120"


def test_cluster_trains_caches_embeddings_and_exports(tmp_path):
    arguments = ("--model", "neural", "--expert-size", "400kB", "--rounds", 4, "--keep-running")
    with LocalCluster(tmp_path, *arguments, clinic_count=4, note_limit=60) as cluster:
        assert [entry["inclusion_rate"] for entry in cluster.wait_for_report()["rounds"]] == [1] * 4
        name, path = cluster.clinic_names[0], tmp_path / "model.safetensors"
        (served,) = cluster.post_json(name, "/v1/predict", {"texts": [TEXT]})["predictions"]

        def predict_in_child():
            answer = cluster.post_json(name, "/v1/predict", {"texts": [TEXT]})
            return cluster.get_json(name, "/v1/status")["prediction_process_notes_total"] and answer

        assert wait_until(predict_in_child)["predictions"] == [served]
        path.write_bytes(cluster.send_request(name, "GET", "/v1/model?scope=personal").body)
    offline = json.loads(subprocess.check_output([*PEERMOE, "predict", "--model-file", path, TEXT]))
    assert served["label"] is not None
    assert offline["probabilities"] == served["probabilities"]
    assert len(list(cluster.state_directory.glob("nodes/*/embeddings/*.v2"))) == 4


def test_only_clinics_need_the_encoder_and_may_keep_it_elsewhere(tmp_path, encoder_directory):
    (tmp_path / "words.txt").write_text("zzyzx")
    arguments = ("--model", "neural", "--model-option", f"encoder={encoder_directory}", "--witnesses", 3)
    arguments += ("--expert-size", "400kB", "--vocabulary", tmp_path / "words.txt")
    with Deployment(tmp_path, *arguments, clinic_count=3) as deployment:
        copy = encoder_directory.rename(tmp_path / "copy")
        deployment.start_coordinator()
        name = deployment.clinic_names[0]
        token = deployment.invite_clinics(f"--witness=witness-1={name}")[name]
        assert (
            "neither a directory nor a hub name"
            in deployment.join_clinic(name, token, expected_code=2).stderr
        )
        deployment.join_clinic(name, token, "--encoder", copy)
    config = load_config(deployment.get_config_file(name), ClinicConfig)
    model = load_clinic_model(load_genesis(config.genesis_file).model, config)
    assert model.spec.vocabulary.additions == ("zzyzx",)
