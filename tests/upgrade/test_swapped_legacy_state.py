"""A state directory of 0.1.0 names no network, and a clinic was a member of two."""

import shutil

import numpy as np
import pytest
import safetensors.numpy

from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import Deployment
from tests.upgrade.test_released_deployments import ARGUMENTS, CLINIC, pause_training, start_network

pytestmark = pytest.mark.long_fault

# Several experts must change, so that a clinic stores their checkpoints.
MODEL_OPTIONS = "--model-option=hot_clinic_fraction=0", "--model-option=used_expert_count=3"


def wait_for_checkpoints(deployment):
    directory = deployment.directory / CLINIC / "state" / "checkpoints"
    wait_until(lambda: len(list(directory.glob("*.safetensors"))) > 3, 300)


def stop_with_waiting_delta(deployment, commit):
    if commit == "a601946":
        start_network(deployment, round_number=1)
        wait_for_checkpoints(deployment)
    else:
        start_network(deployment)
        pause_training(deployment)
    deployment.stop_node(CLINIC)
    config_file = deployment.get_config_file(CLINIC)
    config_file.write_text(
        config_file.read_text().replace("fault_injection = false", "fault_injection = true")
    )
    deployment.start_node(CLINIC)
    state_directory = deployment.directory / CLINIC / "state"
    # No trainer uses this expert, so it has the same weights in both networks.
    expert = min(set(range(64)) - {item["expert"] for item in deployment.read_ledger("contribution_saved")})
    base = deployment.wait_for_json(CLINIC, f"/v1/experts/{expert}")
    weights = deployment.send_request(CLINIC, "GET", f"/v1/experts/{expert}/weights").body
    delta = {name: np.full_like(tensor, 1e-3) for name, tensor in safetensors.numpy.load(weights).items()}
    wait_for_checkpoints(deployment)
    deployment.partition_node(CLINIC, "peers")
    path = f"/v1/experts/{expert}/contributions?base_version=0&base_digest={base['digest']}&example_count=9"
    assert deployment.send_request(CLINIC, "POST", path, safetensors.numpy.save(delta)).status == 503
    for name in list(deployment.processes):
        deployment.stop_node(name)
    return state_directory


def upgrade_with_waiting_delta(
    extract_commit, directory, pilot_arguments=None, has_checkpoints=True, commit="5fe5481"
):
    """Return "refused", "discarded" or "saved". With `pilot_arguments`, the state is another network's."""
    # The first release stores its weights only before an idle time.
    arguments = (*ARGUMENTS, *MODEL_OPTIONS, *(("--round-interval", 3600) if commit == "a601946" else ()))
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("PYTHONPATH", str(extract_commit(commit) / "src"))
        with Deployment(directory / "own", *arguments, clinic_count=4) as deployment:
            state_directory = stop_with_waiting_delta(deployment, commit)
            if pilot_arguments is not None:
                shutil.rmtree(state_directory)
                with Deployment(directory / "pilot", *arguments, *pilot_arguments, clinic_count=4) as pilot:
                    shutil.copytree(stop_with_waiting_delta(pilot, commit), state_directory)
            if not has_checkpoints:
                shutil.rmtree(state_directory / "checkpoints")
            monkeypatch.undo()
            for name in (COORDINATOR, *deployment.clinic_names):
                deployment.start_node(name)
            process = deployment.processes[CLINIC]
            wait_until(lambda: process.poll() or (state_directory / "owner.json").exists(), 300)
            if process.poll():
                assert "belongs to another network" in deployment.read_log(CLINIC)
                return "refused"
            deployment.wait_for_json(
                CLINIC, "/v1/status", lambda item: not item["unsaved_contribution_count"], 120
            )
            is_saved = any(record["is_external"] for record in deployment.read_ledger("contribution_saved"))
            return "saved" if is_saved else "discarded"


@pytest.mark.parametrize("commit", ["a601946", "5fe5481"])
def test_own_waiting_delta_is_discarded(extract_commit, tmp_path, commit):
    assert upgrade_with_waiting_delta(extract_commit, tmp_path, commit=commit) == "discarded"


def test_delta_of_an_identical_network_is_not_saved(extract_commit, tmp_path):
    """Networks with equal settings and notes compute equal versions."""
    assert upgrade_with_waiting_delta(extract_commit, tmp_path, ()) != "saved"


@pytest.mark.parametrize("commit", ["a601946", "5fe5481"])
def test_directory_with_other_versions_is_refused(extract_commit, tmp_path, commit):
    arguments = "--encoding", "float32"
    assert upgrade_with_waiting_delta(extract_commit, tmp_path, arguments, commit=commit) == "refused"


def test_delta_in_a_directory_without_versions_is_discarded(extract_commit, tmp_path):
    assert upgrade_with_waiting_delta(extract_commit, tmp_path, (), has_checkpoints=False) == "discarded"
