"""Every contribution that a released `lowrank` network has saved enters the weights once."""

import shutil

import msgspec
import numpy as np
import safetensors.numpy

from peermoe.model.protocol import ModelSpec
from peermoe.model.synthetic import SyntheticModel
from peermoe.testing.checker.ledger_model import replay_records
from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import run_peermoe, wait_until

EXPERTS = range(4)
PENDING_EXPERT, UNSAVED_EXPERT, UNCOMPUTED_EXPERT = 0, 1, 2
READER = "clinic-0005"
OPTIONS = [
    *("--model", "synthetic", "--expert-size", "1MB", "--round-deadline", 6),
    *("--model-option", "row_count=250", "--model-option", f"expert_count={len(EXPERTS)}"),
]
# A merge of release 0.2 loses 0.06% of its sum to the rounding of its tail.
TOLERANCE = 0.003
# Appended to the released source. They save each delta, and leave the last round's work unfinished.
PATCHES = {
    "clinic/author.py": """
import numpy
def submit_contribution(self, declaration, data, *arguments, original=Author.submit_contribution):
    numpy.save("{directory}/" + declaration.digest, self._context.codec.decode_update(data))
    return original(self, declaration, data, *arguments)
Author.submit_contribution = submit_contribution
""",
    "clinic/holder.py": f"""
def report_blobs(self, reports, original=Holder.report_blobs):
    hidden = ({READER!r}, {UNSAVED_EXPERT}, 2)
    original(self, [r for r in reports if (r.pin.clinic, r.pin.expert, min(r.pin.base_version, 2)) != hidden])
Holder.report_blobs = report_blobs
""",
    "coordinator/core/merges.py": f"""
def start_merge(self, lineage, *arguments, original=MergeTracker.start_merge):
    if lineage == {PENDING_EXPERT} and self._state.round_number > 2:
        return self._on_outcome(MergeOutcome(lineage, failure="disabled"))
    original(self, lineage, *arguments)
MergeTracker.start_merge = start_merge
""",
    "coordinator/core/remainders.py": f"""
def start_attempt(self, key, original=RemainderTracker._start_attempt):
    return not (key[0] == {UNCOMPUTED_EXPERT} and key[1] > 1) and original(self, key)
RemainderTracker._start_attempt = start_attempt
""",
}


def read_weights(cluster, expert, min_version=0):
    path = f"/v1/experts/{expert}/weights?min_version={min_version}"
    cluster.wait_for_response(READER, path)
    return safetensors.numpy.load(cluster.send_request(READER, "GET", path).body)["weight"].ravel()


def pause_training(cluster):
    cluster.post_json(COORDINATOR, "/v1/pause")
    return cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["phase"] == "paused")


def read_heads(cluster):
    """Return the checker's model of each head, and its served weights."""
    ledger = replay_records(cluster.read_ledger())
    assert ledger.report.violations == []
    heads = [ledger.heads[expert][expert] for expert in EXPERTS]
    return ledger, [(head, read_weights(cluster, head.expert, head.number)) for head in heads]


def measure_errors(cluster, delta_directory):
    """Return each head's distance from the sum of coefficient x delta, relative to that sum."""
    ledger, heads = read_heads(cluster)
    model, errors = SyntheticModel(msgspec.convert(ledger.records[0]["model"], ModelSpec)), []
    for head, weights in heads:
        expected = sum(
            coefficient * np.load(delta_directory / f"{ledger.contributions[key].record['digest']}.npy")
            for version in head.iterate_ancestry()
            for key, coefficient in version.coefficients.items()
        )
        initial = model.create_initial_weights(head.expert)["weight"].ravel()
        errors.append(np.linalg.norm(weights - initial - expected) / np.linalg.norm(expected))
    return errors


def drain_network(cluster):
    """Run rounds until no contribution is unmerged and no head lacks a remainder."""

    def is_drained():
        ledger = replay_records(cluster.read_ledger())
        return not (ledger.unmerged or any(ledger.heads[key][key].remainder_ids for key in EXPERTS))

    first_round = cluster.wait_for_ready(COORDINATOR)["round"]
    cluster.post_json(COORDINATOR, "/v1/resume")
    cluster.wait_for_round(first_round + 2)
    wait_until(is_drained, 90)
    pause_training(cluster)


def copy_patched_source(directory, tmp_path, names):
    """Return the copy's directory, and that of the deltas."""
    source_directory = shutil.copytree(directory / "src", tmp_path / "src")
    (delta_directory := tmp_path / "deltas").mkdir()
    for name in names:
        with (source_directory / "peermoe" / name).open("a") as file:
            file.write(PATCHES[name].replace("{directory}", str(delta_directory)))
    return source_directory, delta_directory


def test_remainders_of_0_1_0_enter_the_weights_after_all_nodes_were_killed(
    extract_commit, tmp_path, monkeypatch
):
    source_directory, delta_directory = copy_patched_source(
        extract_commit("5fe5481"), tmp_path, ["clinic/author.py"]
    )
    cluster = LocalCluster(tmp_path, *OPTIONS, inbound_count=5)
    with monkeypatch.context() as released:
        released.setenv("PYTHONPATH", str(source_directory))
        with cluster:
            cluster.wait_for_round(3)
            cluster.kill_nodes(*cluster.nodes)
    cluster.arguments.append("--no-train")
    with cluster:
        drain_network(cluster)
        assert max(measure_errors(cluster, delta_directory)) < TOLERANCE
        run_peermoe("audit", "--cluster", cluster.manifest_file)


def test_migration_survives_a_crash_an_absent_holder_and_a_rollback(extract_commit, tmp_path, monkeypatch):
    source_directory, delta_directory = copy_patched_source(extract_commit("033d81e"), tmp_path, PATCHES)
    cluster = LocalCluster(tmp_path, *OPTIONS, inbound_count=5)

    with monkeypatch.context() as released:
        released.setenv("PYTHONPATH", str(source_directory))
        with cluster:
            cluster.wait_for_round(3)
            last_round = pause_training(cluster)["round"]
            cluster.post_json(COORDINATOR, "/v1/releases", {"name": "v1"})
            records = cluster.read_ledger()
            released_weights = [weights for _, weights in read_heads(cluster)[1]]
    saved = [record for record in records if record["type"] == "remainder_saved"]
    assert {record["version"] for record in saved if record["expert"] == UNCOMPUTED_EXPERT} == {1}

    cluster.arguments.append("--no-train")
    with cluster:
        assert cluster.wait_for_ready(COORDINATOR)["unmerged_contribution_count"] >= 6
        assert min(measure_errors(cluster, delta_directory)) > 30 * TOLERANCE
        cluster.arm_crash(COORDINATOR, "coordinator.after_version_commit")
        cluster.post_json(COORDINATOR, "/v1/resume")
        cluster.wait_for_exit(COORDINATOR)
        cluster.start_node(COORDINATOR)
        drain_network(cluster)
        assert max(measure_errors(cluster, delta_directory)) < TOLERANCE
        late_saves = cluster.read_ledger("contribution_saved", after=records[-1]["sequence"])
        assert (READER, UNSAVED_EXPERT) in {(record["clinic"], record["expert"]) for record in late_saves}

        for target in ({"round": last_round}, {"release": "v1"}):
            cluster.post_json(COORDINATOR, "/v1/rollbacks", target)
            for (_, weights), expected in zip(read_heads(cluster)[1], released_weights, strict=True):
                assert np.array_equal(weights, expected)
        cluster.kill_nodes(absent := saved[-1]["holders"][0])
        drain_network(cluster)
        assert max(measure_errors(cluster, delta_directory)) < TOLERANCE
        cluster.start_node(absent)
        run_peermoe("audit", "--cluster", cluster.manifest_file)
        sequence = cluster.wait_for_ready(COORDINATOR)["sequence"]

    cluster.arguments.remove("--no-train")
    with cluster:
        drain_network(cluster)
        merges = [r for r in cluster.read_ledger("version_committed", after=sequence) if r["contributions"]]
        assert {record["expert"] for record in merges} == set(EXPERTS)
        saves = cluster.read_ledger("contribution_saved", after=sequence)
        assert saves and all(record["masking"] for record in saves)
        assert max(record["step_size"] + record["remainder_size"] for record in merges) < 100_000
