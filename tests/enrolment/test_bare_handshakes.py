"""An enrolled client that only completes handshakes has no request whose reply could wait."""

import pytest

from peermoe.cli.node_api import load_node_config
from peermoe.enrolment.client import connect_coordinator, create_node_context
from tests.support.cluster import COORDINATOR
from tests.support.deployment import SMALL_MODEL, Deployment


@pytest.mark.long_fault
def test_handshakes_without_admission_stay_within_the_allowance(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=3) as deployment:
        deployment.start_founders(3)
        config = load_node_config(deployment.get_config_file(deployment.clinic_names[0]))
        context, path = create_node_context(config.credentials), "/v1/status?confirm=false&exact_bytes=true"
        initial = deployment.wait_for_json(COORDINATOR, path, lambda status: status["live_clinic_count"] == 3)
        for _ in range(1500):
            try:
                connect_coordinator(config.coordinator_addresses[0], context, None).close()
            except OSError:
                break
        final = deployment.send_request(COORDINATOR, "GET", path).parse_json()
        assert final["server_bytes"] - initial["server_bytes"] < initial["allowance_bytes"]
