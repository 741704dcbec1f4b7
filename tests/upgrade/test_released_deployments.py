"""Networks that the releases 0.1.0 set up with `init`, `invite` and `join`."""

import re
import shutil

import pytest

from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import SMALL_MODEL, Deployment

pytestmark = pytest.mark.long_fault

ARGUMENTS = (*SMALL_MODEL, "--witnesses", 3, "--minimum-clinics", 4, "--round-interval", 0)
CLINIC = "clinic-0003"


def start_network(deployment, round_number=6):
    deployment.start_founders(3)
    deployment.join_clinic(CLINIC, deployment.invite_clinics(CLINIC)[CLINIC])
    deployment.start_node(CLINIC)
    deployment.wait_for_round(round_number)


def restart_nodes(deployment):
    for name in list(deployment.processes):
        deployment.stop_node(name)
    for name in (COORDINATOR, *deployment.clinic_names):
        deployment.start_node(name)
    deployment.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["live_clinic_count"] == 4, 120)


def count_audited_snapshots(deployment):
    return int(re.search(r"(\d+) snapshots verified", deployment.run_command(COORDINATOR, "audit").stdout)[1])


def pause_training(deployment):
    deployment.run_command(COORDINATOR, "pause")
    return deployment.wait_for_ready(COORDINATOR)["round"]


@pytest.mark.parametrize("commit", ["a601946", "5fe5481"])
def test_deployment_with_a_snapshot_trains_on_and_passes_the_audit(
    extract_commit, tmp_path, monkeypatch, commit
):
    monkeypatch.setenv("PYTHONPATH", str(extract_commit(commit) / "src"))
    with Deployment(tmp_path, *ARGUMENTS, clinic_count=4) as deployment:
        start_network(deployment)
        wait_until(lambda: count_audited_snapshots(deployment), 600)
        assert "channel" not in deployment.wait_for_prediction(CLINIC, {"texts": ["cough"]})
        last_merge = deployment.read_ledger("version_committed")[-1]
        monkeypatch.undo()
        restart_nodes(deployment)
        snapshot_count = count_audited_snapshots(deployment)
        wait_until(lambda: count_audited_snapshots(deployment) > snapshot_count, 600)
        assert deployment.wait_for_prediction(CLINIC, {"texts": ["cough"]})["channel"] == "latest"
        (record, *_) = deployment.get_json(COORDINATOR, f"/v1/ledger?after={last_merge['sequence'] - 1}")[
            "records"
        ]
        assert last_merge.items() <= record.items()
        assert [path.name for path in (tmp_path / CLINIC / "state").glob("owner.*")] == ["owner.json"]


def test_rollback_of_the_released_network_can_be_undone(extract_commit, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(extract_commit("5fe5481") / "src"))
    with Deployment(tmp_path, *ARGUMENTS, clinic_count=4) as deployment:
        start_network(deployment)
        round_number = pause_training(deployment)
        expected = {item["lineage"]: item["digest"] for item in deployment.read_ledger("version_committed")}
        deployment.run_command(COORDINATOR, "rollback", "--round", round_number - 3)
        monkeypatch.undo()
        restart_nodes(deployment)
        response = deployment.send_request(COORDINATOR, "POST", "/v1/rollbacks", {"round": round_number})
        if response.status >= 300:
            # The released coordinator can take a snapshot at any commit, also at that of the rollback.
            assert b"ledger snapshot of release 0.1.0" in response.body
        else:
            restored = {item["lineage"]: item["digest"] for item in response.parse_json()["records"]}
            assert expected.items() <= restored.items()


def test_released_state_of_another_network_stops_the_clinic(extract_commit, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(extract_commit("5fe5481") / "src"))
    with Deployment(tmp_path / "pilot", *ARGUMENTS, clinic_count=4) as pilot:
        start_network(pilot)
        pause_training(pilot)
        pilot.stop_node(CLINIC)
    monkeypatch.undo()
    with Deployment(tmp_path / "new", *ARGUMENTS, clinic_count=4) as deployment:
        deployment.start_founders(3)
        deployment.join_clinic(CLINIC, deployment.invite_clinics(CLINIC)[CLINIC])
        state_directory = deployment.directory / CLINIC / "state"
        shutil.copytree(pilot.directory / CLINIC / "state", state_directory, dirs_exist_ok=True)
        # The second start finds the database migrated.
        for start_count in (1, 2):
            deployment.start_node(CLINIC)
            assert deployment.processes[CLINIC].wait(300)
            assert deployment.read_log(CLINIC).count("belongs to another network") == start_count
        assert not (state_directory / "owner.json").exists()
        assert CLINIC not in {record["clinic"] for record in deployment.read_ledger("contribution_saved")}
