"""The coordinator holds only the commands from the address of a client with unpaid handshakes."""

from contextlib import suppress

import pytest

from peermoe.cli.node_api import load_node_config
from peermoe.enrolment.client import connect_coordinator, create_node_context
from tests.enrolment.test_request_limit import ARGUMENTS
from tests.support.cluster import COORDINATOR
from tests.support.deployment import Deployment


@pytest.mark.long_fault
def test_bare_handshakes_do_not_block_the_witnesses_at_the_same_address(tmp_path):
    with Deployment(tmp_path, *ARGUMENTS, clinic_count=3) as deployment:
        deployment.start_founders(3)
        config = load_node_config(deployment.get_config_file(deployment.clinic_names[0]))
        for name in list(deployment.processes):
            deployment.stop_node(name)
        deployment.start_coordinator()
        context = create_node_context(config.credentials)
        with suppress(ConnectionError):
            for _ in range(60):
                connect_coordinator(config.coordinator_addresses[0], context, None).close()
        for name in deployment.clinic_names:
            deployment.start_node(name)
        deployment.wait_for_json(
            COORDINATOR, "/v1/status?confirm=false", lambda status: status["live_clinic_count"] == 3
        )
