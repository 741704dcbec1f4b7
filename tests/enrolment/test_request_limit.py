"""Repeated requests on the enrolment port stay within the byte allowance, and stop nothing else."""

import socket
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from peermoe.cli.doctor import diagnose_node
from peermoe.cli.node_api import load_node_config
from peermoe.config import split_address
from peermoe.enrolment.client import EnrolmentClient, create_node_context
from peermoe.enrolment.messages import IssuedCertificate
from tests.support.cluster import COORDINATOR
from tests.support.deployment import SMALL_MODEL, Deployment

# A call that takes longer has waited for the limiter.
MIN_WAIT_S = 5
ARGUMENTS = ("--witnesses", 3, *SMALL_MODEL)


def start_call(function, *arguments):
    """Return its future. A delayed call stays pending, so it competes with the test's later commands."""
    executor = ThreadPoolExecutor(1)
    future = executor.submit(function, *arguments)
    executor.shutdown(wait=False)
    if wait([future], MIN_WAIT_S).done:
        future.result()
    return future


@pytest.mark.long_fault
def test_restarted_coordinator_does_not_block_its_own_host(tmp_path):
    with Deployment(tmp_path, *ARGUMENTS, clinic_count=4) as deployment:
        deployment.start_founders(3)
        deployment.invite_clinics(invited_name := deployment.clinic_names[-1])
        deployment.stop_node(COORDINATOR)
        deployment.start_coordinator()
        path = "/v1/status?confirm=false"
        deployment.wait_for_json(COORDINATOR, path, lambda reply: reply["live_clinic_count"] == 3)
        config = load_node_config(deployment.get_config_file(deployment.clinic_names[0]))
        client = EnrolmentClient(config.enrolment_addresses, create_node_context(config.credentials))
        for _ in range(200):
            socket.create_connection(split_address(config.enrolment_addresses[0]), 30).close()
            if not (call := start_call(client.fetch_network)).done():
                break
        deployment.run_command(COORDINATOR, "revoke", invited_name)
        call.result()


@pytest.mark.long_fault
def test_repeated_doctor_runs_leave_room_for_a_join_a_renewal_and_a_restart(tmp_path, capsys):
    with Deployment(tmp_path, *ARGUMENTS, clinic_count=4) as deployment:

        def wait_for_clinics():
            path = "/v1/status?confirm=false&exact_bytes=true"
            return deployment.wait_for_json(COORDINATOR, path, lambda reply: reply["live_clinic_count"] == 3)

        *founders, new_clinic = deployment.clinic_names
        deployment.start_founders(3)
        initial_bytes = wait_for_clinics()["server_bytes"]
        for name in founders * 40:
            if not (call := start_call(diagnose_node, deployment.get_config_file(name))).done():
                break
        config = load_node_config(deployment.get_config_file(founders[0]))
        context = create_node_context(config.credentials)
        client = EnrolmentClient(config.enrolment_addresses, context)
        assert client.send_request("/v1/renewals", {}, IssuedCertificate).certificate
        deployment.join_clinic(new_clinic, deployment.invite_clinics(new_clinic)[new_clinic])
        status = wait_for_clinics()
        assert status["server_bytes"] - initial_bytes < status["allowance_bytes"]
        call.result()
        assert "FAIL" not in capsys.readouterr().out
        for name in (COORDINATOR, *founders):
            deployment.stop_node(name)
        deployment.start_coordinator()
        for name in founders:
            deployment.start_node(name)
        wait_for_clinics()
