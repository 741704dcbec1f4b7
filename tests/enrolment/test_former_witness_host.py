"""A host whose witness was moved away is told the remedy, and can recover another witness."""

import shutil

import pytest

from tests.support.cluster import COORDINATOR
from tests.support.deployment import SMALL_MODEL, Deployment


@pytest.mark.long_fault
def test_former_host_recovers_another_witness(tmp_path):
    with Deployment(
        tmp_path, *SMALL_MODEL, "--witnesses", 3, "--round-interval", 2, clinic_count=4
    ) as deployment:
        lost_host, _, former_host, new_host = deployment.clinic_names

        def join_witness(witness, host, *arguments):
            token = deployment.invite_clinics(f"--witness={witness}={host}", *arguments)[host]
            deployment.join_clinic(host, token)
            deployment.start_node(host)
            deployment.wait_for_json(COORDINATOR, "/v1/status", lambda s: witness in s["connected_witnesses"])

        deployment.start_founders(3)
        deployment.run_command(COORDINATOR, "revoke", "witness-3")
        join_witness("witness-3", new_host)
        assert (
            "delete the table [witness]"
            in deployment.run_command(former_host, "doctor", expected_code=1).stdout
        )
        for name in (COORDINATOR, lost_host, former_host, new_host):
            deployment.stop_node(name)
        shutil.rmtree(tmp_path / COORDINATOR / "state")
        deployment.start_coordinator()
        token = deployment.invite_clinics(f"--witness=witness-1={former_host}", "--recover")[former_host]
        deployment.join_clinic(former_host, token)
        for name in (former_host, new_host):
            deployment.start_node(name)
        deployment.wait_for_json(COORDINATOR, "/v1/status", lambda s: "witness-1" in s["connected_witnesses"])
