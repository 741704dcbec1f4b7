"""`cluster up` with real nodes."""

import os
import signal
import socket
import stat
import subprocess
import sys
from pathlib import Path

import pytest

from peermoe.testing.cluster import processes
from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe, wait_until

SYNTHETIC = ("--model", "synthetic", "--expert-size", "16KiB")


def list_pids(cluster):
    return [cluster.get_pid(name) for name in cluster.nodes]


def test_a_run_reports_its_rounds_and_resumes_under_the_same_identity(start_cluster):
    cluster = start_cluster("--rounds", 2, "--report-details", *SYNTHETIC, inbound_count=4)
    report = cluster.wait_for_report()
    assert cluster.launcher.wait(60) == 0
    assert not any(map(processes.is_running, list_pids(cluster)))
    assert stat.S_IMODE(cluster.manifest_file.stat().st_mode) == 0o600
    assert "only 4 clinics are inbound" in cluster.output_file.read_text()
    assert report["full_model_exchange_bytes"] == 2 * 6 * (64 * 16384 + 1024)
    assert [item["round"] for item in report["rounds"]] == [1, 2]
    assert len(report["round_results"][0]["clinics"]) == 6
    for item in report["rounds"]:
        assert item["inclusion_rate"] == 1
        assert item["lower_bound_s"] is None and item["round_time_p99_s"] > 0
        assert 0 < item["server_bytes"] < 0.1 * report["full_model_exchange_bytes"]
        assert 0 < item["max_peer_upload_bytes"] < item["peer_bytes"]

    paths = ("--data", cluster.data_directory, "--state", cluster.state_directory)
    for option, expected in [
        (("--encoding", "float32"), "the encoding is 'float32', expected 'lowrank'"),
        (("--expert-size", "1MB"), "expert_shapes['weight'] is [250000], expected [4096]"),
        (("--labels", "1,2,3,4,5,6"), "labels"),
    ]:
        assert expected in run_peermoe("cluster", "up", *paths, *option, expected_code=2).stderr

    token = cluster.manifest.token
    cluster.start_launcher("--rounds", 1, "--keep-running")
    assert [item["round"] for item in cluster.wait_for_report()["rounds"]] == [3]
    assert cluster.manifest.token == token
    assert [record["round"] for record in cluster.read_ledger("round_opened")][:3] == [1, 2, 3]
    assert "another `cluster up` is running" in run_peermoe("cluster", "up", *paths, expected_code=2).stderr
    assert cluster.manifest_file.exists()

    run_peermoe("revoke", "clinic-0005", "--cluster", cluster.manifest_file)
    cluster.stop_launcher()
    cluster.start_launcher()
    assert "clinic-0005 is revoked" in cluster.output_file.read_text()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_is_leaked(start_cluster, signal_number):
    cluster = start_cluster("--rounds", 0, "--keep-running", *SYNTHETIC, clinic_count=5)
    paused, restarted, killed = cluster.clinic_names[:3]
    cluster.pause_node(paused)
    cluster.restart_node(restarted)
    cluster.pause_node(restarted)
    killed_pid = cluster.get_pid(killed)
    cluster.kill_nodes(killed)
    wait_until(lambda: not Path(f"/proc/{killed_pid}").exists(), description="the killed node is reaped")
    wait_until(lambda: f"{killed} was ended by signal 9" in cluster.output_file.read_text())
    assert cluster.get_pid(killed) == killed_pid
    pids = list_pids(cluster)

    # A stale pid file may name an unrelated process.
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as unrelated:
        Path(cluster.nodes[killed].pid_file).write_text(str(unrelated.pid))
        cluster.launcher.send_signal(signal_number)
        assert cluster.launcher.wait(60) == (0 if signal_number == signal.SIGINT else -signal.SIGKILL)
        assert processes.wait_for_exit(pids, timeout_s=30) == []
        assert unrelated.poll() is None
        unrelated.communicate(b"\n")


def test_the_nodes_end_with_their_parent(start_cluster):
    cluster = start_cluster("--rounds", 0, "--keep-running", *SYNTHETIC, clinic_count=3)
    pids = list_pids(cluster)
    parent_pid = int(Path(f"/proc/{pids[0]}/status").read_text().partition("PPid:")[2].split()[0])
    os.kill(parent_pid, signal.SIGKILL)
    assert processes.wait_for_exit(pids, timeout_s=30) == []
    assert cluster.launcher.wait(60) == 2


def test_every_fault_action_reaches_its_node(start_cluster):
    targets = {
        "pause": "clinic-0000",
        "partition": "clinic-0001",
        "wipe": "clinic-0002",
        "rollback": "clinic-0003",
        "kill": "server",
    }
    faults = [
        {"at_s": 4, "action": action, "target": target, "duration_s": 1} for action, target in targets.items()
    ]
    cluster = start_cluster("--round-interval", 1, *SYNTHETIC, clinic_count=8, faults=faults)
    pids = {name: cluster.get_pid(name) for name in cluster.nodes}
    wiped, rolled_back = (
        Path(cluster.nodes[targets[action]].state_directory) for action in ("wipe", "rollback")
    )
    for directory in (wiped, rolled_back):
        (directory / "early").touch()
    wait_until((cluster.state_directory / "rollback-copies" / "3" / "early").exists)
    wait_until(lambda: "State:\tT" not in Path(f"/proc/{pids['clinic-0003']}/status").read_text())
    (rolled_back / "late").touch()
    wait_until(lambda: "State:\tT" in Path(f"/proc/{pids['clinic-0000']}/status").read_text())

    restarted_names = {COORDINATOR, "clinic-0002", "clinic-0003"}
    wait_until(lambda: {name for name in pids if cluster.get_pid(name) != pids[name]} == restarted_names)
    assert [path.exists() for path in (wiped / "early", rolled_back / "early", rolled_back / "late")] == [
        False,
        True,
        False,
    ]
    status = cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["live_clinic_count"] == 8)
    cluster.wait_for_round(status["round"] + 2)
    assert cluster.stop_launcher() == 0
    report = cluster.wait_for_report()
    assert {fault["action"] for fault in report["faults"] if fault["ended_at"]} == {*targets, "copy"}


def test_outbound_only_clinics_open_no_peer_port(start_cluster):
    cluster = start_cluster("--rounds", 0, "--keep-running", *SYNTHETIC, clinic_count=4, inbound_count=3)
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    listening_hosts = {socket.inet_ntoa(bytes.fromhex(row[1][:8])[::-1]) for row in rows if row[3] == "0A"}
    assert [node.address in listening_hosts for node in cluster.manifest.clinics] == [True, True, True, False]
