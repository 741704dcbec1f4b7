"""Repeated requests on the enrolment port stay within the byte allowance, and stop nothing else."""

import socket
from contextlib import suppress

import pytest
import typer

from peermoe.cli.doctor import diagnose_node
from peermoe.cli.node_api import load_node_config
from peermoe.config import split_address
from peermoe.coordinator.byte_bucket import ByteBucket
from peermoe.coordinator.enrolment_limit import EnrolmentLimit
from peermoe.enrolment.client import EnrolmentClient, connect_coordinator, create_node_context
from peermoe.enrolment.messages import IssuedCertificate
from peermoe.errors import RefusalError
from tests.coordinator.test_traffic_control import LIMITS
from tests.support.cluster import COORDINATOR
from tests.support.deployment import SMALL_MODEL, Deployment


def count_admitted_requests(limit, host, path, is_diagnostic=False):
    admitted_count = 0
    for _ in range(50):
        limit.count_connection(host)
        try:
            limit.admit_request(host, "clinic", path, is_diagnostic=is_diagnostic)
        except RefusalError:
            continue
        admitted_count += 1
    return admitted_count


def test_host_that_ignores_refusals_is_blocked_until_the_refill():
    bucket = ByteBucket(lambda: LIMITS, 0, 0.0, used_bytes=LIMITS.allowance_bytes)
    limit = EnrolmentLimit(lambda: bucket, 3600, lambda: 0)
    limit.operator_hosts.add("operator")
    assert count_admitted_requests(limit, "host", "/v1/network", is_diagnostic=True) == 0
    assert count_admitted_requests(limit, "operator", "/v1/network") == 6
    assert limit.list_blocked_hosts() == {"host"}
    bucket.open_round()
    bucket.close_round(0.0)
    assert not limit.list_blocked_hosts()
    assert count_admitted_requests(limit, "host", "/v1/network", is_diagnostic=True) > 2


def test_coordinator_without_the_ledger_limits_requests_in_each_interval():
    now = 0
    limit = EnrolmentLimit(lambda: None, 3600, lambda: now)
    for _ in range(2):
        assert count_admitted_requests(limit, "host", "/v1/probes", is_diagnostic=True) == 6
        assert not limit.list_blocked_hosts()
        now += 3601


def test_coordinator_without_the_ledger_admits_every_join():
    limit = EnrolmentLimit(lambda: None, 3600, lambda: 0)
    assert count_admitted_requests(limit, "host", "/v1/enrolments") == 50


@pytest.mark.long_fault
def test_restarted_coordinator_does_not_block_its_own_host(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=4) as deployment:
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
            with suppress(RefusalError):
                client.fetch_network()
        deployment.run_command(COORDINATOR, "revoke", invited_name)


@pytest.mark.long_fault
def test_repeated_doctor_runs_leave_room_for_a_join_a_renewal_and_a_restart(tmp_path, capsys):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=4) as deployment:

        def wait_for_clinics():
            path = "/v1/status?confirm=false&exact_bytes=true"
            return deployment.wait_for_json(COORDINATOR, path, lambda reply: reply["live_clinic_count"] == 3)

        *founders, new_clinic = deployment.clinic_names
        deployment.start_founders(3)
        initial_bytes = wait_for_clinics()["server_bytes"]
        for name in founders * 40:
            with suppress(typer.Exit):
                diagnose_node(deployment.get_config_file(name))
        output, cause = capsys.readouterr().out, "not tested, because the coordinator's byte allowance"
        assert f"FAIL  peer port: {cause}" in output
        assert [line for line in output.splitlines() if line.startswith("FAIL") and cause not in line] == []
        config = load_node_config(deployment.get_config_file(founders[0]))
        context = create_node_context(config.credentials)
        client = EnrolmentClient(config.enrolment_addresses, context)
        assert client.send_request("/v1/renewals", {}, IssuedCertificate).certificate
        deployment.join_clinic(new_clinic, deployment.invite_clinics(new_clinic)[new_clinic])
        status = wait_for_clinics()
        assert status["server_bytes"] - initial_bytes < status["allowance_bytes"]
        for name in (COORDINATOR, *founders):
            deployment.stop_node(name)
        deployment.start_coordinator()
        # No bucket covers these, and they must not block the witnesses' host.
        for _ in range(60):
            connect_coordinator(config.coordinator_addresses[0], context, None).close()
        for name in founders:
            deployment.start_node(name)
        wait_for_clinics()
