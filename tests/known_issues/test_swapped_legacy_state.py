"""A state directory of 0.1.0 names no network, and the ledger knows only who was a member then."""

import shutil

import pytest

from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import Deployment
from tests.support.known_bugs import expect_known_bug, mark_known_bug
from tests.upgrade.conftest import extract_commit  # noqa: F401
from tests.upgrade.test_released_deployments import ARGUMENTS, CLINIC, pause_training, start_network


@pytest.mark.long_fault
@mark_known_bug("A member of two 0.1.0 networks can start on the wrong one's state")
def test_member_of_both_networks_refuses_the_other_state(extract_commit, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setenv("PYTHONPATH", str(extract_commit("5fe5481") / "src"))
    with Deployment(tmp_path / "pilot", *ARGUMENTS, clinic_count=4) as pilot:
        start_network(pilot)
        pause_training(pilot)
    with Deployment(tmp_path / "own", *ARGUMENTS, clinic_count=4) as deployment:
        start_network(deployment)
        for name in list(deployment.processes):
            deployment.stop_node(name)
        monkeypatch.undo()
        shutil.rmtree(state_directory := deployment.directory / CLINIC / "state")
        shutil.copytree(pilot.directory / CLINIC / "state", state_directory)
        for name in (COORDINATOR, *deployment.clinic_names):
            deployment.start_node(name)
        process = deployment.processes[CLINIC]
        wait_until(lambda: process.poll() or (state_directory / "owner.json").exists(), 300)
        with expect_known_bug():
            assert process.poll()
