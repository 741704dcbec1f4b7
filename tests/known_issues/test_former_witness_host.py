"""A restored coordinator refuses a `--recover` join on a host whose former witness is revoked."""

import shutil

import pytest

from tests.support.cluster import COORDINATOR
from tests.support.deployment import SMALL_MODEL, Deployment
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@pytest.mark.long_fault
@mark_known_bug("A restored coordinator refuses a former witness host")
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
        for name in (COORDINATOR, lost_host, former_host):
            deployment.stop_node(name)
        shutil.rmtree(tmp_path / COORDINATOR / "state")
        deployment.start_coordinator()
        token = deployment.invite_clinics(f"--witness=witness-1={former_host}", "--recover")[former_host]
        try:
            deployment.join_clinic(former_host, token)
        except AssertionError as error:
            refusal = str(error)
        else:
            return

        assert "delete witness.crt and witness.key" in refusal
        for file_name in ("witness.crt", "witness.key"):
            (tmp_path / former_host / file_name).unlink()
        deployment.join_clinic(former_host, token)
        deployment.start_node(former_host)
        deployment.wait_for_json(COORDINATOR, "/v1/status", lambda s: "witness-1" in s["connected_witnesses"])
        with expect_known_bug():
            assert not refusal
