"""A restart changes no answer, and a rollback restores its target's answers and exports."""

import shutil
from contextlib import closing

import pytest
import safetensors.numpy

from peermoe.model.export import load_offline_model
from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import run_peermoe, wait_until

pytestmark = pytest.mark.long_fault

TEXTS = ["chest pain, diaphoresis", "sore throat for two days", "ankle sprain"]
MODEL_SOURCE = """
from pathlib import Path
from msgspec.structs import replace
from peermoe.model import synthetic

class Model(synthetic.SyntheticModel):
    def create_trainer(self, clinic):
        trainer = super().create_trainer(clinic)
        trainer.find_abstain_reasons = None
        if Path(__file__).with_name("fails").exists():
            trainer.set_notes = lambda *_: 1 / 0
        return trainer

def create_model(labels):
    return Model(replace(synthetic.create_spec(labels), name="custom"))
"""


def train_and_pause(cluster, round_count):
    cluster.post_json(COORDINATOR, "/v1/resume")
    cluster.wait_for_round(cluster.wait_for_ready(COORDINATOR)["round"] + round_count)
    run_peermoe("pause", "--cluster", cluster.manifest_file)


def predict_rows(cluster, name):
    """Return the first answer that has the newest shared parts."""

    def find_rows():
        response = cluster.send_request(name, "POST", "/v1/predict", body)
        return response.status == 200 and response.parse_json()["predictions"]

    version = max(
        item.get("version") or 0 for item in cluster.read_ledger() if item.get("expert") == "shared"
    )
    body = {"texts": TEXTS, "min_versions": {"shared": version}}
    return [(row.get("abstain_reason"), row["probabilities"]) for row in wait_until(find_rows)]


def export_tensors(cluster, name):
    content = cluster.send_request(name, "GET", "/v1/model?scope=personal").body
    return {key: tensor.tobytes() for key, tensor in safetensors.numpy.load(content).items()}


def test_answers_survive_a_missed_rollback_and_a_restart_without_exports(tmp_path):
    cluster = LocalCluster(
        tmp_path, "--matching", "usage", "--round-interval", 1, clinic_count=4, inbound_count=3
    )
    # The last clinic's labels differ from its peers', so it has personal parts.
    path = max(cluster.data_directory.glob("*/train.csv"))
    lines, name = path.read_text().splitlines(), path.parent.name
    lines[1::2] = [line[:-1] + "5" for line in lines[1::2]]
    path.write_text("\n".join(lines) + "\n")
    with cluster:
        cluster.wait_for_round(1)
        train_and_pause(cluster, 2)
        cluster.wipe_node(name)
        expected, expected_tensors = predict_rows(cluster, name), export_tensors(cluster, name)
        cluster.post_json(COORDINATOR, "/v1/releases", {"name": "reviewed"})
        train_and_pause(cluster, 2)
        assert export_tensors(cluster, name)["personal.offsets"] != expected_tensors["personal.offsets"]

        cluster.pause_node(name)
        run_peermoe("rollback", "--release", "reviewed", "--cluster", cluster.manifest_file)
        cluster.resume_node(name)
        assert predict_rows(cluster, name) == expected
        assert export_tensors(cluster, name) == expected_tensors

        cluster.wipe_node(name)
        wait_until(lambda: list(cluster.state_directory.glob(f"**/{name}/**/v1.bundle")))
        cluster.kill_nodes(name)
        shutil.rmtree(path.parent)
        cluster.start_node(name, wait=False)
        assert predict_rows(cluster, name) == expected


def test_custom_model_survives_a_trainer_error_and_abstains_after_a_rollback_to_round_0(tmp_path):
    (tmp_path / "model.py").write_text(MODEL_SOURCE)
    factory, export_file = f"{tmp_path / 'model.py'}:create_model", tmp_path / "export.safetensors"
    with LocalCluster(
        tmp_path, "--model", factory, "--rounds", 2, "--keep-running", clinic_count=4
    ) as cluster:
        cluster.wait_for_report()
        name = cluster.clinic_names[-1]
        (tmp_path / "fails").touch()
        cluster.restart_node(name)
        assert [reason for reason, _ in predict_rows(cluster, name)] == [None] * 3
        assert "ZeroDivisionError" in cluster.read_log(name)

        run_peermoe("rollback", "--round", 0, "--cluster", cluster.manifest_file)
        assert [reason for reason, _ in predict_rows(cluster, name)] == ["untrained_model"] * 3
        export_file.write_bytes(cluster.send_request(name, "GET", "/v1/model").body)
    with closing(load_offline_model(export_file, factory)) as model:
        assert model.predict_texts(TEXTS).abstain_reasons == ["untrained_model"] * 3
