"""Credentials that a machine checks without the running ledger."""

import shutil
import subprocess

import pytest

from peermoe.enrolment.client import EnrolmentClient, create_pinned_context
from peermoe.enrolment.invitation import decode_token
from peermoe.errors import RefusalError
from tests.enrolment.test_credentials import create_token, deployment, get_token_status  # noqa: F401
from tests.support.cluster import COORDINATOR
from tests.support.commands import PEERMOE, wait_until
from tests.support.deployment import STANDBY

pytestmark = pytest.mark.long_fault


def stop_nodes(network):
    for name in list(network.processes):
        network.stop_node(name)


def test_standby_without_the_ledger_refuses_a_withdrawn_invitation(deployment):  # noqa: F811
    deployment.start_founders(3)
    token = deployment.invite_clinics("--witness=witness-3=north", "--recover")["north"]
    deployment.create_standby()
    deployment.run_command(COORDINATOR, "revoke", "north")
    stop_nodes(deployment)
    deployment.start_coordinator(STANDBY)
    invitation = decode_token(token)
    client = EnrolmentClient(invitation.enrolment_addresses, create_pinned_context(invitation.ca_certificate))

    def get_outcome():
        try:
            client.fetch_network(token)
        except RefusalError as error:
            return "catching_up" not in f"{error.code} {error}" and "refused"
        return "accepted"

    outcome = wait_until(get_outcome)
    assert outcome == "refused"


def test_serve_refuses_a_revoked_token_after_a_restore(deployment, tmp_path):  # noqa: F811
    deployment.start_founders(3)
    name, model_file = deployment.clinic_names[0], tmp_path / "model.safetensors"
    deployment.wait_for_ready(name)
    token = deployment.run_command(name, "token", "create", "leaked", "--scope=admin").stdout.strip()
    backup = (token_file := tmp_path / name / "api.token.scoped.json").read_bytes()
    deployment.run_command(name, "token", "revoke", "leaked")
    deployment.run_command(name, "export", "--output", model_file)
    stop_nodes(deployment)
    shutil.rmtree(tmp_path / name / "state")
    token_file.write_bytes(backup)
    command = [*PEERMOE, "serve", "--model-file", model_file, "--config", deployment.get_config_file(name)]
    with subprocess.Popen(command) as server:
        try:
            deployment.wait_for_response(name, "/v1/status")
            status = get_token_status(deployment, name, token, "/v1/status")
        finally:
            server.terminate()
    assert status == 401
