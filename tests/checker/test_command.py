import json

from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe

FAULTS = [
    {"at_s": 2, "action": "rollback", "target": "clinic-0001", "duration_s": 0.5},
    {"at_s": 4, "action": "kill", "target": "server", "duration_s": 0.5},
]


def test_cluster_keeps_its_promises_and_an_edited_history_does_not(start_cluster, tmp_path):
    options = ["--model", "synthetic", "--expert-size", "64KB", "--no-train"]
    cluster = start_cluster(*options, clinic_count=8, inbound_count=6, faults=FAULTS)
    history, report = tmp_path / "history.jsonl", tmp_path / "report.json"
    paths = ["--cluster", cluster.manifest_file, "--history", history, "--report", report]
    run_peermoe("check", *paths, "--disposable", "--duration", 8, "--readers", 2, "--seed", 1)
    counts = json.loads(report.read_text())["counts"]
    assert counts["contributions merged"] == counts["record contribution_saved"]
    assert counts["tracers confirmed once in served weights"] > 0
    assert counts["holdings confirmed on a peer"] > 0

    # The channel `approved` has version numbers of its own, which the checker must not take for forks.
    cluster.post_json(COORDINATOR, "/v1/releases", {"name": "approved"})
    cluster.post_json(COORDINATOR, "/v1/promotions", {"release": "approved"})
    for name in cluster.clinic_names:
        cluster.wait_for_json(name, "/v1/status", lambda status: status["served_release"])
    run_peermoe("check", "--cluster", cluster.manifest_file, "--duration", 0.5)
    assert len(cluster.read_ledger("contribution_saved")) == counts["record contribution_saved"]

    events = [json.loads(line) for line in history.read_text().splitlines()]
    read = next(event for event in events if event["event"] == "ExpertRead" and event["status"] == 200)
    read["digest"] = "0" * 64
    history.write_text("".join(json.dumps(event) + "\n" for event in events))
    assert "P4 wrong_digest" in run_peermoe("check", "--history", history, expected_code=1).stdout


def test_tracers_are_counted_once_among_low_rank_contributions(start_cluster, tmp_path):
    model_options = ("row_count=128", "expert_count=4", "experts_per_round=2")
    options = ["--model", "synthetic", "--expert-size", "512KB", "--round-interval", 0.5]
    cluster = start_cluster(
        *options, *(f"--model-option={option}" for option in model_options), clinic_count=6
    )
    report = tmp_path / "report.json"
    paths = ["--cluster", cluster.manifest_file, "--report", report]
    run_peermoe("check", *paths, "--disposable", "--duration", 5, "--readers", 1, "--seed", 1)
    assert json.loads(report.read_text())["counts"]["tracers confirmed once in served weights"] > 0
    step_sizes = [record["step_size"] for record in cluster.read_ledger("version_committed")]
    assert 0 < max(step_sizes) < 512_000 / 32
