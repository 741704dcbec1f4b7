"""The limit on the enrolment port blocks no coordinator's machine, so that `revoke` works there."""

import socket
from contextlib import suppress

import pytest

from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import SMALL_MODEL, Deployment


@pytest.mark.long_fault
def test_host_name_in_the_enrolment_addresses_is_not_blocked(tmp_path):
    # The resolver maps this name without a DNS server.
    operator_name, operator_host, other_host = "127.9", "127.0.0.9", "127.0.0.10"
    arguments = "--witnesses", 3, "--host", operator_name, *SMALL_MODEL
    with Deployment(tmp_path, *arguments, clinic_count=3) as deployment:
        deployment.start_founders(3)
        address = deployment.coordinator_host, deployment.enrolment_port

        def connect_until_blocked():
            for host in 40 * [operator_host, operator_host, other_host]:
                with suppress(TimeoutError):
                    socket.create_connection(address, 0.1, (host, 0)).close()
            return f"blocks {other_host} " in deployment.read_log(COORDINATOR)

        wait_until(connect_until_blocked)
        socket.create_connection(address, 10, (operator_host, 0)).close()
        assert f"blocks {operator_host} " not in deployment.read_log(COORDINATOR)
