"""A renumbered promotion on a full disk. See journal/renumbered-adoption-full-disk.md."""

import pytest

from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.damage import fail_writes
from tests.support.deployment import SMALL_MODEL, Deployment

pytestmark = pytest.mark.long_fault

BODY = {"texts": ["chest pain"], "channel": "approved"}


def test_restart_on_a_full_disk_serves_the_stored_model(tmp_path):
    with Deployment(
        tmp_path, *SMALL_MODEL, "--witnesses", 3, "--round-interval", 1, clinic_count=4
    ) as deployment:
        other_name, *_, name = deployment.clinic_names
        deployment.start_network(3)
        deployment.wait_for_round(3)
        for arguments in (["pause"], ["release", "v1"], ["promote", "v1"]):
            deployment.run_command(COORDINATOR, *arguments)
        expected = deployment.wait_for_prediction(name, BODY)["predictions"][0]["probabilities"]
        deployment.stop_node(name)
        adoption_file = tmp_path / name / "state/releases/v1.adoption.json"
        previous_content = adoption_file.read_bytes()
        deployment.run_command(COORDINATOR, "promote", "v1", "--clinic", other_name)
        deployment.start_node(name)
        with fail_writes(deployment.processes[name].pid):
            assert deployment.wait_for_prediction(name, BODY)["predictions"][0]["probabilities"] == expected
            assert adoption_file.read_bytes() == previous_content
        wait_until(lambda: adoption_file.read_bytes() != previous_content)
