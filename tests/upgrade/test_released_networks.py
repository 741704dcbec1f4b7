"""Networks, configurations and exports that each release wrote open whole and go on training."""

import itertools
import json
import shutil
import subprocess
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from peermoe.coordinator.dashboard.history import load_history
from peermoe.testing.cluster.addresses import reserve_blocks
from tests.support.cluster import LocalCluster
from tests.support.commands import run_peermoe, wait_until
from tests.support.sweeps import mark_exhaustive

FIRST_COMMIT, SECOND_COMMIT, THIRD_COMMIT, LAST_COMMIT = "a601946", "5fe5481", "033d81e", "49f2097e"
LATER_COMMITS = (SECOND_COMMIT, THIRD_COMMIT, LAST_COMMIT)
ROUND_COUNT = 3
CLINIC = "clinic-0005"
EXPERTS = ("shared", *range(64))
# Six clinics and three rounds are too few for the released matcher to find a split.
FORCED_SPLIT = """
def decide_changes(self, round_number, cohorts, reports):
    return [Split(0, 0, ["clinic-0003", "clinic-0004", "clinic-0005"])] if round_number == 1 else []
SignatureMatcher.decide_changes = decide_changes
"""
# The released encoder calls tokenizers 1.x, which cannot be installed beside transformers.
TOKENIZER_CALLS = {
    "from_file(files.tokenizer)": "from_file(str(files.tokenizer))",
    "tokenizer.padding, tokenizer.truncation = None, tokenizers.Truncation(": (
        "tokenizer.no_padding(); tokenizer.enable_truncation("
    ),
    "tokenizer.compile()": "tokenizer",
}


@pytest.fixture(scope="module")
def released_directories(extract_commit, tmp_path_factory):
    directories = {FIRST_COMMIT: extract_commit(FIRST_COMMIT)}
    for commit in LATER_COMMITS:
        directory = shutil.copytree(extract_commit(commit), tmp_path_factory.mktemp("split") / "source")
        with (directory / "src/peermoe/matching/matcher.py").open("a") as file:
            file.write(FORCED_SPLIT)
        encoder_file = directory / "src/peermoe/model/neural/encoder.py"
        for released_call, call in TOKENIZER_CALLS.items():
            encoder_file.write_text(encoder_file.read_text().replace(released_call, call))
        directories[commit] = directory
    return directories


@pytest.fixture
def port_reservations():
    with ExitStack() as reservations:
        yield reservations


def read_digests(cluster, expert_count):
    return {
        expert: cluster.wait_for_json(CLINIC, f"/v1/experts/{expert}")["digest"]
        for expert in EXPERTS[: expert_count + 1]
    }


def check_release(cluster, digests, model_file):
    """Release v1 gives the clinic its own cohort's weights, in a promotion and in a rollback."""
    run_peermoe("promote", "v1", "--clinic", CLINIC, "--cluster", cluster.manifest_file)
    run_peermoe("export", "--offline", "--config", cluster.nodes[CLINIC].config_file, "--output", model_file)
    cluster.post_json("coordinator", "/v1/rollbacks", {"release": "v1"})
    wait_until(lambda: read_digests(cluster, len(digests) - 1) == digests)
    exported = safetensors.numpy.load_file(model_file)
    restored = safetensors.numpy.load(cluster.send_request(CLINIC, "GET", "/v1/experts/0/weights").body)
    for name, tensor in restored.items():
        assert np.array_equal(exported[f"experts.0.{name}"], tensor)


def predict_offline(model_file, texts, *options, **keywords):
    output = run_peermoe("predict", "--model-file", model_file, *options, *texts, **keywords).stdout
    return np.array([list(json.loads(line)["probabilities"].values()) for line in output.splitlines()])


@pytest.mark.parametrize(
    ("commit", "model"),
    mark_exhaustive(
        [
            *((FIRST_COMMIT, model) for model in ("builtin", "builtin-1MB", "pytorch")),
            *itertools.product(LATER_COMMITS, ("builtin", "neural", "pytorch")),
        ],
        excluding=[(commit, "builtin") for commit in (FIRST_COMMIT, *LATER_COMMITS)],
    ),
)
def test_released_network_resumes(
    released_directories, port_reservations, tmp_path, monkeypatch, commit, model
):
    released_directory, has_releases = released_directories[commit], commit != FIRST_COMMIT
    factory = f"{released_directory}/examples/torch_moe.py:create_model"
    options = {
        "builtin": [],
        "builtin-1MB": ["--expert-size", "1MB"],
        "neural": ["--model", "neural", "--expert-size", "1MB"],
        "pytorch": ["--model", factory],
    }[model]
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
            pending_ids = set()
            if has_releases:
                assert cluster.get_json(CLINIC, "/v1/experts/0")["lineage"] != 0
                cluster.post_json("coordinator", "/v1/pause")
                cluster.post_json("coordinator", "/v1/releases", {"name": "v1"})
                pending_ids = {
                    cluster.save_constant_delta(name, 0, 1e-4, 9) for name in ("clinic-0000", CLINIC)
                }
            records = cluster.read_ledger()
            expert_count = records[0]["model"]["expert_count"]
            digests = read_digests(cluster, expert_count)
            answer = cluster.post_json(CLINIC, "/v1/predict", {"texts": texts})
            run_peermoe("export", "--config", cluster.nodes[CLINIC].config_file, "--output", model_file)
        # The launcher's reservation has ended, and the stored configurations need the same ports.
        network = json.loads((cluster.state_directory / "network" / "network.json").read_text())
        blocks = network["address_blocks"]
        assert reserve_blocks(1, blocks, port_reservations) == blocks
        probabilities = predict_offline(model_file, texts, *offline_options)
    assert records[0]["encoding"] == ("lowrank" if has_releases else "int4")
    # The forced split identifies the code of 0.2.2 and 0.4.0, which have channels.
    has_channels = commit in (THIRD_COMMIT, LAST_COMMIT)
    assert ("channel" in answer) == has_channels, "the first run did not use the released code"
    assert predict_offline(model_file, texts, *offline_options) == pytest.approx(probabilities, abs=0.02)

    # The stored configurations start as they are.
    processes = [subprocess.Popen(node.command) for node in cluster.nodes.values()]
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
    port_reservations.close()
    # The counts continue across restarts, and only those of the rounds below are checked.
    history = load_history(Path(cluster.nodes["coordinator"].state_directory) / "dashboard.json")

    with cluster:
        assert cluster.wait_for_ready("coordinator")["unmerged_contribution_count"] >= len(pending_ids)
        cluster.post_json("coordinator", "/v1/resume")
        rounds = cluster.wait_for_report()["rounds"]
        assert [row["round"] for row in rounds] == [4, 5, 6]
        assert min(row["inclusion_rate"] for row in rounds) > 0.9
        merged = [r for r in cluster.read_ledger("version_committed") if r["round"] > ROUND_COUNT]
        assert {record["expert"] for record in merged} >= {"shared", 0}
        # The two restarts use round 4's allowance. Fewer than three PyTorch shared updates then fit.
        allowed_problems = {"shared_update_declined"}
        if model == "builtin-1MB":
            # The same clinics' deltas of three rare experts are clipped in rounds 5 and 6, so one more merge
            # of those experts is rightly reported.
            allowed_problems.add("repeatedly_clipped")
        if has_channels and model == "pytorch":
            allowed_problems.add("too_few_shared_updates")
            assert {record["round"] for record in merged if record["expert"] == "shared"} >= {5, 6}
        problem_counts = Counter(cluster.get_json("coordinator", "/v1/fleet")["problem_counts"])
        assert (problem_counts - Counter(history.problem_counts)).keys() <= allowed_problems
        assert pending_ids <= {
            item["contribution_id"] for record in merged for item in record["contributions"]
        }
        if has_releases:
            check_release(cluster, digests, tmp_path / "approved.safetensors")
        run_peermoe("audit", "--cluster", cluster.manifest_file)
