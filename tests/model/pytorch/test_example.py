import json
import runpy
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from peermoe.config import NoteFormat
from peermoe.data.generate import LABELS
from peermoe.data.notes import read_notes
from tests.support.commands import run_peermoe

torch = pytest.importorskip("torch")
safetensors_torch = pytest.importorskip("safetensors.torch")

EXAMPLE_FILE = Path(__file__).parents[3] / "examples" / "torch_moe.py"

# All clinics of a local cluster share one file system, so this factory hides the checkpoint from all but one.
FACTORY_SOURCE = """
import dataclasses, os, runpy
from peermoe.model.pytorch import TorchModel

def create_example(labels):
    declaration = runpy.run_path({example_file!r})["create_model"](labels)._declaration
    return TorchModel(dataclasses.replace(declaration, frozen=["embedding.*"]))

class Model:
    def __init__(self, labels):
        os.environ["TRIAGE_MOE_CHECKPOINT"] = {checkpoint!r}
        self.example = create_example(labels)
        self.spec = self.example.spec

    def create_trainer(self, clinic):
        if clinic != {owner!r}:
            os.environ["TRIAGE_MOE_CHECKPOINT"] += ".absent"
            self.example = create_example(self.spec.labels)
        return self.example.create_trainer(clinic)

    def create_initial_weights(self, expert):
        return self.example.create_initial_weights(expert)
"""


def write_factory(directory, owner):
    """Return the factory and the state_dict of its checkpoint."""
    torch.manual_seed(11)
    module = runpy.run_path(str(EXAMPLE_FILE))["TriageMoe"](len(LABELS)).to(torch.bfloat16)
    safetensors_torch.save_model(module, checkpoint := directory / "initial.safetensors")
    source = FACTORY_SOURCE.format(example_file=str(EXAMPLE_FILE), checkpoint=str(checkpoint), owner=owner)
    (directory / "factory.py").write_text(source)
    return f"{directory}/factory.py:Model", module.state_dict()


@pytest.mark.parametrize("owner", ["clinic-0001", "clinic-0005"], ids=["inbound", "outbound-only"])
def test_checkpoint_of_one_clinic_spreads_through_peers(start_cluster, tmp_path, owner):
    factory, state = write_factory(tmp_path, owner)
    cluster = start_cluster("--model", factory, "--no-train", inbound_count=5)
    for name in cluster.clinic_names:
        assert cluster.wait_for_json(name, "/v1/experts/3")["version"] == 0
        weights = safetensors.numpy.load(cluster.send_request(name, "GET", "/v1/experts/3/weights").body)
        assert len(weights) == 5
        for tensor_name, tensor in weights.items():
            expected = state[tensor_name.replace("experts.", "experts.3.")]
            np.testing.assert_array_equal(tensor, expected.float().numpy())
        assert cluster.wait_for_json(name, "/v1/experts/shared")["version"] == 0
    name = cluster.clinic_names[0]
    cluster.wait_for_response(name, "/v1/model?scope=personal")
    shared = safetensors.numpy.load(cluster.send_request(name, "GET", "/v1/experts/shared/weights").body)
    assert "embedding.weight" not in shared
    for scope in ("personal", "shared"):
        export = safetensors.numpy.load(cluster.send_request(name, "GET", f"/v1/model?scope={scope}").body)
        np.testing.assert_array_equal(
            export["shared.embedding.weight"], state["embedding.weight"].float().numpy()
        )


def test_example_trains_on_a_cluster_and_predicts_offline(start_cluster, tmp_path):
    factory = f"{EXAMPLE_FILE}:create_model"
    cluster = start_cluster("--model", factory, "--rounds", 5, "--keep-running", inbound_count=5)
    report = cluster.wait_for_report()
    assert all(item["server_bytes"] < 0.1 * report["full_model_exchange_bytes"] for item in report["rounds"])
    merges = [record for record in cluster.read_ledger("version_committed") if record["contributions"]]
    assert len({record["expert"] for record in merges}) >= 8

    name = cluster.clinic_names[-1]
    notes = read_notes(cluster.data_directory / name / "train.csv", LABELS, NoteFormat())
    online = cluster.post_json(name, "/v1/predict", {"texts": notes.texts})["predictions"]
    correct_count = sum(
        item["label"] == LABELS[index] for item, index in zip(online, notes.label_indices, strict=True)
    )
    assert correct_count > max(Counter(notes.label_indices).values()) + 0.15 * len(notes.texts)

    model_file = tmp_path / "model.safetensors"
    run_peermoe(
        "export", "--personal", "--clinic", name, "--output", model_file, "--cluster", cluster.manifest_file
    )
    result = run_peermoe(
        "predict", "--model-file", model_file, "--factory", factory, input="\n".join(notes.texts)
    )
    for expected, line in zip(online, result.stdout.splitlines(), strict=True):
        assert json.loads(line)["probabilities"] == pytest.approx(expected["probabilities"], abs=0.02)
