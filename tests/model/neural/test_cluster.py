import json
import subprocess

from tests.support.cluster import LocalCluster
from tests.support.commands import PEERMOE

TEXT = "45yo F c/o chest pain. with diaphoresis. HR 120"


def test_cluster_trains_caches_embeddings_and_exports(tmp_path):
    arguments = ("--model", "neural", "--expert-size", "400kB", "--rounds", 4, "--keep-running")
    with LocalCluster(tmp_path, *arguments, clinic_count=4, note_limit=60) as cluster:
        assert [entry["inclusion_rate"] for entry in cluster.wait_for_report()["rounds"]] == [1] * 4
        name, path = cluster.clinic_names[0], tmp_path / "model.safetensors"
        (served,) = cluster.post_json(name, "/v1/predict", {"texts": [TEXT]})["predictions"]
        path.write_bytes(cluster.send_request(name, "GET", "/v1/model?scope=personal").body)
    offline = json.loads(subprocess.check_output([*PEERMOE, "predict", "--model-file", path, TEXT]))
    assert served["label"] is not None
    assert offline["probabilities"] == served["probabilities"]
    assert len(list(cluster.state_directory.glob("nodes/*/embeddings/*.safetensors"))) == 4
