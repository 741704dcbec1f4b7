"""A clinic's backup must not revive a scoped token that the ledger has revoked."""

import shutil

import pytest

from peermoe.cli.node_api import create_api, load_node_config
from tests.enrolment.test_credentials import deployment, get_token_status  # noqa: F401
from tests.support.cluster import COORDINATOR
from tests.support.commands import send_request, wait_until


@pytest.mark.long_fault
def test_clinic_refuses_a_revoked_token_after_a_restore(deployment, tmp_path):  # noqa: F811
    deployment.start_founders(3)
    other_name, *_, name = deployment.clinic_names
    deployment.join_clinic(name, deployment.invite_clinics(name)[name])
    config_file = deployment.get_config_file(name)
    config_file.write_text(f"prediction_process = true\n{config_file.read_text()}")

    def create_token(node, token_name):
        return deployment.run_command(node, "token", "create", token_name, "--scope=admin").stdout.strip()

    def list_statuses():
        url, body = create_api(load_node_config(config_file)).url, {"texts": ["chest pain"]}
        return [send_request(url, token, "POST", "/v1/predict", body).status for token in tokens]

    tokens = [create_token(name, token_name) for token_name in ("leaked", "offline", "kept")]
    other_tokens = {node: create_token(node, "leaked") for node in (other_name, COORDINATOR)}
    backup = shutil.copytree(tmp_path / name, tmp_path / "backup")
    refusal = deployment.run_command(name, "token", "revoke", "offline", expected_code=1)
    assert "has not confirmed" in refusal.stderr
    deployment.start_node(name)
    wait_until(lambda: deployment.read_ledger("token_revoked"))
    for token_name in ("offline", "leaked"):
        deployment.run_command(name, "token", "revoke", token_name)

    for node in (name, COORDINATOR):
        deployment.stop_node(node)
    shutil.rmtree(tmp_path / name)
    shutil.copytree(backup, tmp_path / name)
    deployment.start_node(name)
    deployment.wait_for_response(name, "/metrics")
    assert get_token_status(deployment, name, tokens[0], "/metrics") == 503
    deployment.start_coordinator()
    deployment.wait_for_ready(name)
    assert get_token_status(deployment, name, tokens[0], "/v1/status") == 401
    wait_until(lambda: list_statuses() == [401, 401, 200] and "answers the API" in deployment.read_log(name))
    wait_until(lambda: deployment.run_command(name, "token", "list").stdout == "kept\tadmin\n")
    for node, token in other_tokens.items():
        assert get_token_status(deployment, node, token, "/metrics") == 200

    deployment.stop_node(COORDINATOR)
    (backup / "api.token.scoped.json").replace(tmp_path / name / "api.token.scoped.json")
    assert list_statuses() == [401, 401, 200]
