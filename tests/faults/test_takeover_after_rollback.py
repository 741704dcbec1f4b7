"""After a takeover, a round waits only for work that is due."""

import time

import pytest

from tests.support.cluster import COORDINATOR, LocalCluster


@pytest.mark.long_fault
def test_round_closes_after_a_rollback_and_a_takeover(tmp_path):
    with LocalCluster(tmp_path, "--standbys", 1, "--round-deadline", 300, clinic_count=7) as cluster:
        active, standby = COORDINATOR, "standby-1"

        def poll_status(name, predicate):
            deadline = time.monotonic() + 20
            while not predicate(status := cluster.wait_for_ready(name, 120)) and time.monotonic() < deadline:
                time.sleep(0.005)
            return status

        cluster.wait_for_round(7, timeout_s=240)
        for _ in range(4):
            status = poll_status(
                active, lambda item: item["phase"] == "saving" and item["saved_contribution_count"]
            )
            cluster.send_request(active, "POST", "/v1/rollbacks", {"round": status["round"] - 2})
            cluster.kill_nodes(active)
            round_number = cluster.wait_for_ready(standby, 120)["round"]
            status = poll_status(standby, lambda item, previous=round_number: item["round"] > previous)
            if status["round"] == round_number:
                break
            cluster.start_node(active, wait=False)
            active, standby = standby, active
    assert status["round"] > round_number
