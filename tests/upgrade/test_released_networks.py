"""Networks, configurations and exports that release 0.1.0 wrote open whole and go on training."""

import io
import json
import subprocess
import tarfile
from pathlib import Path

import numpy as np
import pytest

from tests.support.cluster import LocalCluster
from tests.support.commands import run_peermoe

RELEASED_COMMIT = "a601946"
ROUND_COUNT = 3
CLINIC = "clinic-0005"
EXPERTS = ("shared", *range(64))


@pytest.fixture(scope="module")
def released_directory(tmp_path_factory):
    command = ["git", "archive", RELEASED_COMMIT, "src", "examples"]
    archive = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True)
    if archive.returncode:
        pytest.skip(f"the checkout lacks commit {RELEASED_COMMIT}")
    directory = tmp_path_factory.mktemp("released")
    with tarfile.open(fileobj=io.BytesIO(archive.stdout)) as files:
        files.extractall(directory, filter="data")
    return directory


def read_digests(cluster, expert_count):
    return {
        expert: cluster.wait_for_json(CLINIC, f"/v1/experts/{expert}")["digest"]
        for expert in EXPERTS[: expert_count + 1]
    }


def predict_offline(model_file, texts, *options, **keywords):
    output = run_peermoe("predict", "--model-file", model_file, *options, *texts, **keywords).stdout
    return np.array([list(json.loads(line)["probabilities"].values()) for line in output.splitlines()])


@pytest.mark.parametrize("model", ["builtin", "builtin-1MB", "pytorch"])
def test_released_network_resumes(released_directory, tmp_path, monkeypatch, model):
    factory = f"{released_directory}/examples/torch_moe.py:create_model"
    options = {"builtin": [], "builtin-1MB": ["--expert-size", "1MB"], "pytorch": ["--model", factory]}[model]
    offline_options = ["--factory", factory] if model == "pytorch" else []
    if model == "pytorch":
        pytest.importorskip("torch")
    cluster = LocalCluster(tmp_path, *options, "--rounds", ROUND_COUNT, "--keep-running", inbound_count=5)
    model_file, texts = tmp_path / "export.safetensors", ["chest pain, sweating", "mild cough for 3 days"]

    with monkeypatch.context() as released:
        released.setenv("PYTHONPATH", str(released_directory / "src"))
        with cluster:
            cluster.wait_for_report()
            cluster.wait_for_json("coordinator", "/v1/status", lambda s: not s["unmerged_contribution_count"])
            records = cluster.read_ledger()
            expert_count = records[0]["model"]["expert_count"]
            digests = read_digests(cluster, expert_count)
            run_peermoe("export", "--config", cluster.nodes[CLINIC].config_file, "--output", model_file)
        probabilities = predict_offline(model_file, texts, *offline_options)
    assert records[0]["encoding"] == "int4", "the first run did not use the released code"
    assert predict_offline(model_file, texts, *offline_options) == pytest.approx(probabilities, abs=0.02)

    # The stored configurations start as they are.
    processes = [subprocess.Popen(node.command, stderr=subprocess.DEVNULL) for node in cluster.nodes.values()]
    try:
        assert read_digests(cluster, expert_count) == digests
        upgraded_records = cluster.read_ledger()
        assert len(upgraded_records) > len(records)
        for expected, record in zip(records[1:], upgraded_records[1:], strict=False):
            assert expected.items() <= record.items()
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()

    with cluster:
        rounds = cluster.wait_for_report()["rounds"]
        assert [row["round"] for row in rounds] == [4, 5, 6]
        assert min(row["inclusion_rate"] for row in rounds) > 0.9
        merged = [r for r in cluster.read_ledger("version_committed") if r["round"] > ROUND_COUNT]
        assert {record["expert"] for record in merged} >= {"shared", 0}
        assert cluster.get_json("coordinator", "/v1/fleet")["problem_counts"].keys() <= {
            "shared_update_declined"
        }
        run_peermoe("audit", "--cluster", cluster.manifest_file)
