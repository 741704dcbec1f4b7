"""The runbook's witness replacement works again on a host whose `join` has failed."""

import pytest

from tests.support.cluster import COORDINATOR
from tests.support.deployment import SMALL_MODEL, Deployment


@pytest.mark.long_fault
def test_witness_replacement_can_be_repeated_after_a_failed_join(tmp_path):
    options = ("--witnesses", 3, "--round-interval", 2)
    with Deployment(tmp_path, *SMALL_MODEL, *options, clinic_count=3) as deployment:
        deployment.start_founders(3)
        paused_name, _, host = deployment.clinic_names

        def invite_witness():
            deployment.run_command(COORDINATOR, "revoke", "witness-3")
            return deployment.invite_clinics(f"--witness=witness-3={host}")[host]

        token = invite_witness()
        # The enrolment commits only after the `join` has timed out.
        deployment.pause_node(paused_name)
        deployment.join_clinic(host, token, expected_code=1)
        deployment.resume_node(paused_name)
        deployment.wait_for_ready(COORDINATOR)
        deployment.join_clinic(host, invite_witness(), expected_code=0)
        assert not list(tmp_path.rglob("witness.new"))
