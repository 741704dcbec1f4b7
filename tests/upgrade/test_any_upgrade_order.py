"""An upgrade from 0.2.2, one machine at a time and in any order, while the network trains."""

import pytest

from peermoe.transport.frames import PROTOCOL_VERSION
from tests.enrolment.test_credentials import create_token, get_token_status
from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe, wait_until
from tests.support.deployment import STANDBY, Deployment

ARGUMENTS = ("--witnesses", 3, "--minimum-clinics", 6, "--round-interval", 0)
BODY = {"texts": ["chest pain, sweating", "mild cough for 3 days"], "channel": "approved"}
# Clinics by index. The first three host the witnesses.
ORDERS = {
    "coordinators_first": (STANDBY, COORDINATOR, 0, 1, 2, 3, 5, 4),
    "clinics_first": (5, 0, 1, 2, 3, COORDINATOR, STANDBY, 4),
    "interleaved": (0, COORDINATOR, 5, 1, 3, STANDBY, 2, 4),
}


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


def is_refused_by_name(deployment, clinic):
    status = deployment.run_command(deployment.wait_for_active_coordinator(), "status").stdout
    refusal = f"protocol version 3, expected {PROTOCOL_VERSION}"
    return any(clinic in line and refusal in line for line in status.splitlines())


def list_merged_ids(records):
    merges = (record for record in records if record["type"] == "version_committed")
    return [item["contribution_id"] for record in merges for item in record["contributions"]]


@pytest.mark.long_fault
@pytest.mark.parametrize("order", ORDERS.values(), ids=ORDERS)
def test_upgrade_keeps_approvals_tokens_and_saves(extract_commit, tmp_path, monkeypatch, order):
    monkeypatch.setenv("PYTHONPATH", str(extract_commit("033d81e") / "src"))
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
        released_clinics = set(deployment.clinic_names)
        *names, last_clinic = (
            item if isinstance(item, str) else deployment.clinic_names[item] for item in order
        )
        for name in names:
            released_clinics.discard(name)
            deployment.stop_node(name)
            deployment.start_node(name)
            deployment.wait_for_response(name, "/metrics")
            for clinic in released_clinics:
                assert deployment.post_json(clinic, "/v1/predict", BODY) == answers[clinic]
        wait_until(lambda: is_refused_by_name(deployment, last_clinic), 300)
        assert deployment.post_json(last_clinic, "/v1/predict", BODY) == answers[last_clinic]
        deployment.stop_node(last_clinic)
        deployment.start_node(last_clinic)
        wait_for_contributions(deployment)

        active = deployment.wait_for_active_coordinator()
        assert [get_token_status(deployment, active, token) for token in tokens] == [200, 401]
        assert deployment.post_json(author, *request)["contribution_id"] == saved_id
        assert list_merged_ids(deployment.read_ledger(coordinator=active)).count(saved_id) == 1
        assert {name: deployment.wait_for_prediction(name, BODY) for name in answers} == answers
        deployment.run_command(active, "audit")
