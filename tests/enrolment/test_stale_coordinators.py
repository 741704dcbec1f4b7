"""A coordinator that missed the revocation of a scoped token must not answer it."""

import shutil
import subprocess

import pytest

from tests.enrolment.test_credentials import (
    create_token,
    deployment,  # noqa: F401
    get_token_status,
    start_standby,
    wait_for_witnesses,
)
from tests.support.cluster import COORDINATOR
from tests.support.commands import PEERMOE, wait_until
from tests.support.deployment import STANDBY

# ruff: noqa: F811
pytestmark = pytest.mark.long_fault

LOCAL_PATHS = ("/metrics", "/v1/rounds", "/v1/status?confirm=false", "/v1/overview", "/v1/ledger")


def list_statuses(deployment, node, token):
    return {get_token_status(deployment, node, token, path) for path in LOCAL_PATHS}


def test_coordinator_with_a_stale_ledger_copy_refuses_a_revoked_token(deployment, tmp_path):
    deployment.start_founders(3)
    token = create_token(deployment, "leaked")
    deployment.stop_node(COORDINATOR)
    stale_copy = shutil.copytree(tmp_path / COORDINATOR, tmp_path / "stale-copy")
    deployment.start_coordinator()
    deployment.wait_for_ready(COORDINATOR)
    deployment.run_command(COORDINATOR, "token", "revoke", "leaked")
    for name in list(deployment.processes):
        deployment.stop_node(name)
    shutil.rmtree(tmp_path / COORDINATOR)
    stale_copy.rename(tmp_path / COORDINATOR)
    deployment.start_coordinator()
    # Every token gets 503 until the copy has been read.
    wait_until(lambda: get_token_status(deployment, COORDINATOR, "unknown", "/metrics") == 401)
    assert list_statuses(deployment, COORDINATOR, token) == {503}


def isolate_coordinator(deployment, isolated, active):
    """Return the tokens `leaked`, which `isolated` has just accepted, and `kept`."""
    config_file = deployment.get_config_file(COORDINATOR)
    settings = config_file.read_text().replace("fault_injection = false\n", "")
    config_file.write_text(f"fault_injection = true\n{settings}")
    deployment.start_founders(3)
    revoked_token, valid_token = (create_token(deployment, name) for name in ("leaked", "kept"))
    deployment.create_standby()
    start_standby(deployment, STANDBY)
    wait_for_witnesses(deployment)
    wait_until(lambda: get_token_status(deployment, isolated, revoked_token, "/metrics") == 200)
    assert deployment.send_request(isolated, "POST", "/v1/faults/partition", {"scope": "all"}).status == 200
    deployment.wait_for_ready(active)
    return revoked_token, valid_token


@pytest.mark.parametrize(("isolated", "active"), [(COORDINATOR, STANDBY), (STANDBY, COORDINATOR)])
def test_partitioned_coordinator_refuses_a_token_once_its_revocation_is_confirmed(
    deployment, isolated, active
):
    revoked_token, valid_token = isolate_coordinator(deployment, isolated, active)
    deployment.run_command(active, "token", "revoke", "leaked")
    assert list_statuses(deployment, isolated, revoked_token) == {503}
    assert deployment.send_request(isolated, "GET", "/metrics").status == 200
    deployment.send_request(isolated, "POST", "/v1/faults/partition", {"scope": "none"})
    wait_until(lambda: get_token_status(deployment, isolated, valid_token, "/metrics") == 200, 180)
    assert get_token_status(deployment, isolated, revoked_token, "/metrics") == 401


def test_retry_of_an_interrupted_revocation_waits_for_the_lease_of_a_standby(deployment):
    token, _ = isolate_coordinator(deployment, STANDBY, COORDINATOR)
    command = [*PEERMOE, "token", "revoke", "leaked", "--config", deployment.get_config_file(COORDINATOR)]
    with subprocess.Popen(command) as process:
        wait_until(lambda: deployment.read_ledger("token_revoked"))
        process.kill()
    retry = deployment.run_command(COORDINATOR, "token", "revoke", "leaked", expected_code=2)
    assert "no token named" in retry.stderr
    assert list_statuses(deployment, STANDBY, token) == {503}
