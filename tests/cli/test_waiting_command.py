"""A command that waits for the byte allowance says so, and outlasts its timeout."""

import pytest

from peermoe.cli.node_api import NodeApi
from tests.support.cluster import COORDINATOR, LocalCluster


@pytest.mark.long_fault
def test_command_waits_for_tokens_beyond_its_timeout(tmp_path, capsys):
    arguments = ("--model", "synthetic", "--expert-size", "64KiB", "--round-interval", 600)
    with LocalCluster(tmp_path, *arguments, clinic_count=3) as cluster:
        cluster.wait_for_round(1)
        api = NodeApi(cluster.nodes[COORDINATOR].api_url, cluster.manifest.token, is_coordinator=True)
        # Each rollback costs more than 10,000 bytes, so these exceed the allowance.
        for _ in range(300):
            api.send_request("POST", "/v1/rollbacks", {"round": 0}, timeout_s=5)
            if output := capsys.readouterr().err:
                break
    assert "byte allowance is used up, so this command waits about" in output
