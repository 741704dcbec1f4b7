"""Behind a load balancer, all nodes have the address of a client that floods the coordinator."""

import contextlib

import pytest

from peermoe.cli.node_api import load_node_config
from peermoe.enrolment.client import connect_coordinator, create_node_context
from tests.support.deployment import SMALL_MODEL, Deployment


@pytest.mark.long_fault
def test_flood_of_one_key_delays_no_other_key(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=3) as deployment:
        deployment.start_founders(3)
        flooding_name, other_name, _ = deployment.clinic_names
        config = load_node_config(deployment.get_config_file(flooding_name))
        context = create_node_context(config.credentials)
        with contextlib.suppress(OSError):
            for _ in range(1500):
                connect_coordinator(config.coordinator_addresses[0], context, None).close()
        deployment.run_command(other_name, "doctor")
