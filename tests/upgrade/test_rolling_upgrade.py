"""The runbook's upgrade from 0.2.0 and 0.2.1, one machine at a time, while the network trains."""

import pytest

from tests.enrolment.test_credentials import create_token, get_token_status
from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe, wait_until
from tests.support.deployment import STANDBY, Deployment

ARGUMENTS = ("--witnesses", 3, "--minimum-clinics", 6, "--round-interval", 0)
BODY = {"texts": ["chest pain, sweating", "mild cough for 3 days"], "channel": "approved"}


def wait_for_contributions(deployment):
    """Return once a new contribution of every clinic is merged."""
    active = deployment.wait_for_active_coordinator()
    records, start = [], deployment.read_ledger(coordinator=active)[-1]["sequence"]

    def has_every_clinic():
        records.extend(deployment.read_ledger(coordinator=active, after=start + len(records)))
        merged_ids = set(list_merged_ids(records))
        saves = [record for record in records if record["type"] == "contribution_saved"]
        return {save["clinic"] for save in saves if save["contribution_id"] in merged_ids} == set(
            deployment.clinic_names
        )

    wait_until(has_every_clinic, 300)


def list_merged_ids(records):
    merges = (record for record in records if record["type"] == "version_committed")
    return [item["contribution_id"] for record in merges for item in record["contributions"]]


@pytest.mark.long_fault
@pytest.mark.parametrize("commit", ["d246a43", "554edc5"])
def test_mixed_network_trains_and_keeps_its_approvals_tokens_and_saves(
    extract_commit, tmp_path, monkeypatch, commit
):
    monkeypatch.setenv("PYTHONPATH", str(extract_commit(commit) / "src"))
    with Deployment(tmp_path, *ARGUMENTS) as deployment:
        author = deployment.clinic_names[-1]
        deployment.start_network(3)
        deployment.wait_for_round(3)
        deployment.run_command(COORDINATOR, "pause")
        deployment.run_command(COORDINATOR, "release", "v1")
        deployment.run_command(COORDINATOR, "promote", "v1", "--timeout", 300)
        answers = {name: deployment.wait_for_prediction(name, BODY) for name in deployment.clinic_names}
        model_file = tmp_path / "approved.safetensors"
        deployment.run_command(author, "export", "--offline", "--output", model_file)
        predict_arguments = ("predict", "--model-file", model_file, *BODY["texts"])
        offline_answers = run_peermoe(*predict_arguments).stdout
        tokens = [create_token(deployment, name) for name in ("kept", "revoked")]
        deployment.run_command(COORDINATOR, "token", "revoke", "revoked")
        request = deployment.create_constant_delta(author, 0, 1e-4, 9)
        saved_id = deployment.post_json(author, *request)["contribution_id"]
        deployment.run_command(COORDINATOR, "resume")
        monkeypatch.undo()

        assert run_peermoe(*predict_arguments).stdout == offline_answers
        for name in deployment.clinic_names:
            deployment.stop_node(name)
            deployment.start_node(name)
            assert deployment.wait_for_prediction(name, BODY) == answers[name]
            wait_for_contributions(deployment)
        for name in (COORDINATOR, STANDBY):
            deployment.stop_node(name)
            wait_for_contributions(deployment)
            deployment.start_coordinator(name)

        active = deployment.wait_for_active_coordinator()
        assert [get_token_status(deployment, active, token) for token in tokens] == [200, 401]
        assert deployment.post_json(author, *request)["contribution_id"] == saved_id
        assert list_merged_ids(deployment.read_ledger(coordinator=active)).count(saved_id) == 1
        assert {name: deployment.wait_for_prediction(name, BODY) for name in answers} == answers
        deployment.run_command(active, "audit")
