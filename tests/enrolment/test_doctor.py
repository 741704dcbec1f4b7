"""`doctor` on a clinic of a network with a standby."""

import pytest

from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import SMALL_MODEL, STANDBY, Deployment

pytestmark = pytest.mark.long_fault

CLINIC = "clinic-0002"


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=4) as deployment:
        deployment.start_network(3)
        wait_until(lambda: b"the active one is" in deployment.send_request(STANDBY, "GET", "/v1/status").body)
        yield deployment


def test_blocked_port_of_a_running_coordinator_fails_and_a_stopped_standby_passes(deployment):
    config_file = deployment.get_config_file(CLINIC)
    original, active, standby = config_file.read_text(), deployment.coordinator_host, deployment.standby_host
    closed_port = deployment.allocate_port()
    for host, ports, check in (
        (active, [deployment.port], "coordinator port"),
        (active, [deployment.port, deployment.enrolment_port], "enrolment"),
        (standby, [deployment.port], "coordinator port"),
    ):
        text = original
        for port in ports:
            text = text.replace(f'"{host}:{port}"', f'"{host}:{closed_port}"')
        config_file.write_text(text)
        output = deployment.run_command(CLINIC, "doctor", expected_code=1).stdout
        assert f"FAIL  {check}: " in output
    config_file.write_text(original)
    deployment.stop_node(STANDBY)
    assert f"no answer from {standby}:{deployment.port}" in deployment.run_command(CLINIC, "doctor").stdout


def test_revoked_witness_fails(deployment):
    deployment.wait_for_json(
        COORDINATOR, "/v1/status", lambda status: len(status["connected_witnesses"]) == 3
    )
    deployment.run_command(COORDINATOR, "revoke", "witness-3")
    assert (
        "the key of witness-3 is revoked" in deployment.run_command(CLINIC, "doctor", expected_code=1).stdout
    )
