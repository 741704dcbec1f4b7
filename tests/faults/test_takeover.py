"""Running standbys take over from a paused or killed coordinator."""

import json
from pathlib import Path

import pytest

from tests.faults.cluster import TIMEOUT_S
from tests.faults.promises import check_promises
from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe, wait_until
from tests.support.sweeps import mark_exhaustive

STANDBY = "standby-1"


def test_paused_coordinator_wakes_after_a_takeover(start_tracer_cluster):
    cluster = start_tracer_cluster("--standbys", 1, outbound_count=1)
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    cluster.commit_version(author, expert)
    tracer = cluster.save_contribution(author, expert)
    old_epoch = cluster.get_status()["epoch"]
    round_number = cluster.get_status()["round"]

    # The clinics' intents wait in the old process's sockets, so on waking it plans a merge of its own.
    cluster.pause_node(COORDINATOR)
    cluster.update_script(last_allowed_round=round_number)
    cluster.coordinator = STANDBY
    cluster.wait_for_clinics()
    assert cluster.get_status()["epoch"] > old_epoch
    assert cluster.save_tracer(tracer) == 200
    cluster.merge_contributions()
    cluster.commit_version(author, expert)
    check_promises(cluster, expert)
    # The daily checkpoint's third copy is recorded in the background.
    cluster.wait_for_json(STANDBY, "/v1/status", lambda status: not status["under_replicated_count"])
    records = cluster.list_records()
    run_peermoe("audit", "--cluster", cluster.state_directory / "cluster.json")

    cluster.resume_node(COORDINATOR)

    def has_stepped_down():
        assert {cluster.read_weights(name, expert)[0] for name in cluster.clinic_names} == {3}
        response = cluster.send_request(COORDINATOR, "GET", "/v1/status")
        return response.status == 503 and response.parse_json()["error"] == "standby"

    wait_until(has_stepped_down, TIMEOUT_S, "the step-down of the fenced process")
    assert cluster.list_records() == records
    tracer = cluster.save_contribution(author, expert)

    # The old coordinator takes over again. Its ledger now comes from the standby and the witnesses, so a
    # record that either process had slipped in would show.
    cluster.kill_nodes(STANDBY)
    cluster.coordinator = COORDINATOR
    cluster.wait_for_clinics()
    assert cluster.save_tracer(tracer) == 200
    check_promises(cluster, expert)
    assert cluster.get_head(expert)["version"] == 4


def test_partitioned_coordinator_reports_no_end_of_the_ledger(start_tracer_cluster):
    cluster = start_tracer_cluster("--standbys", 1, outbound_count=1)
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    cluster.commit_version(author, expert)
    cluster.partition_node(COORDINATOR)
    cluster.coordinator = STANDBY
    cluster.wait_for_clinics()
    cluster.save_contribution(author, expert)

    path = f"/v1/ledger?after={cluster.list_records()[-1]['sequence'] - 1}"
    assert cluster.send_request(STANDBY, "GET", path).parse_json()["records"]
    response = cluster.send_request(COORDINATOR, "GET", path)
    assert (response.status, response.parse_json()["error"]) == (503, "ledger_unavailable")
    status = run_peermoe("status", "--json", "--cluster", cluster.state_directory / "cluster.json")
    assert json.loads(status.stdout)["status"]["epoch"] == cluster.get_status()["epoch"]


@pytest.mark.parametrize("kill_at_s", mark_exhaustive([0, 1.5], excluding=[1.5]))
def test_launcher_follows_the_active_coordinator(tmp_path, kill_at_s):
    faults = [
        {"at_s": kill_at_s, "action": "kill", "target": "server", "duration_s": 1},
        {"at_s": kill_at_s + 4, "action": "pause", "target": "server", "duration_s": 60},
    ]
    (tmp_path / "faults.json").write_text(json.dumps(faults))
    run_peermoe("data", "generate", "--scenario", "skew", "--clinics", 5, "--output", tmp_path / "data")
    run_peermoe(
        *(
            "cluster",
            "up",
            "--data",
            tmp_path / "data",
            "--state",
            tmp_path / "state",
            "--model",
            "synthetic",
        ),
        *("--standbys", 2, "--rounds", 5, "--round-interval", 2),
        *("--faults", tmp_path / "faults.json", "--report", tmp_path / "report.json"),
    )
    report = json.loads((tmp_path / "report.json").read_text())
    manifest = json.loads((tmp_path / "state" / "cluster.json").read_text())
    assert [node["name"] for node in manifest["standbys"]] == [STANDBY, "standby-2"]
    first, second = report["faults"]
    assert (first["node"], second["node"]) == (COORDINATOR, STANDBY)
    successor_log = Path(manifest["standbys"][0]["log_file"]).read_text()
    if (reported_rounds := [entry["round"] for entry in report["rounds"]]) != [1, 2, 3, 4, 5]:
        # Only the process that closed a round has its result, so a kill as round 1 closes loses that.
        assert (kill_at_s, reported_rounds) == (0, [2, 3, 4, 5])
        assert "round 1 closed" not in successor_log
    assert report["rounds"][-1]["opened_at"] > second["started_at"]


def test_round_opens_although_the_idle_coordinator_is_frozen(start_tracer_cluster):
    cluster = start_tracer_cluster("--standbys", 1, "--round-interval", 3600, outbound_count=1)
    cluster.release_rounds()
    cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: "opens in" in status["detail"])
    cluster.pause_node(COORDINATOR)
    assert run_peermoe("round", "open", "--cluster", cluster.manifest_file).stdout == "Round 2 has opened.\n"
