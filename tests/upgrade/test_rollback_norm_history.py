"""The snapshots of 0.1.0 have no norm history for a version."""

import pytest

from tests.support.cluster import COORDINATOR
from tests.support.deployment import Deployment
from tests.upgrade.test_released_deployments import ARGUMENTS, pause_training, restart_nodes, start_network


@pytest.mark.long_fault
def test_rollback_to_a_released_version_restores_its_norm_history(extract_commit, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(extract_commit("5fe5481") / "src"))
    with Deployment(tmp_path, *ARGUMENTS, clinic_count=4) as deployment:
        start_network(deployment)
        deployment.post_json(COORDINATOR, "/v1/releases", {"name": "v1"})
        deployment.wait_for_round(deployment.get_json(COORDINATOR, "/v1/status")["round"] + 12)
        round_number = pause_training(deployment)
        merges = [item for item in deployment.read_ledger("version_committed") if item["contributions"]]
        expected = {item["digest"]: item["norm_history"] for item in merges}
        monkeypatch.undo()
        restart_nodes(deployment)
        for target in ({"round": round_number - 3}, {"release": "v1"}):
            records = deployment.post_json(COORDINATOR, "/v1/rollbacks", target)["records"]
            restored = {
                item["digest"]: item.get("norm_history") for item in records if item["digest"] in expected
            }
            assert restored
            assert restored == {digest: expected[digest] for digest in restored}
