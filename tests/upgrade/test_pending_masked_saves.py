"""Masked contributions that a release has saved as single records merge after an upgrade."""

import pytest

from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import run_peermoe, wait_until
from tests.support.sweeps import mark_exhaustive


def list_merged_ids(records):
    merges = (record for record in records if record["type"] == "version_committed")
    return {item["contribution_id"] for record in merges for item in record["contributions"]}


def has_crashed(cluster):
    try:
        cluster.send_request(COORDINATOR, "GET", "/v1/status", timeout_s=5)
    except ConnectionRefusedError:
        return True
    return False


@pytest.mark.parametrize("commit", mark_exhaustive(["49f2097e", "2626e091"], excluding=["2626e091"]))
def test_round_that_a_release_left_before_its_merges_is_completed(
    extract_commit, tmp_path, monkeypatch, commit
):
    cluster = LocalCluster(tmp_path, "--rounds", 1000, inbound_count=5)
    with monkeypatch.context() as released:
        released.setenv("PYTHONPATH", str(extract_commit(commit) / "src"))
        with cluster:
            cluster.wait_for_round(2)
            cluster.arm_crash(COORDINATOR, "coordinator.after_plan")
            wait_until(lambda: has_crashed(cluster))
    with cluster:
        records = cluster.read_ledger()
        epochs = [index for index, record in enumerate(records) if record["type"] == "epoch_started"]
        assert records[epochs[0]]["protocol_version"] < records[epochs[-1]]["protocol_version"]
        stored = records[: epochs[-1]]
        masked_ids = {record["contribution_id"] for record in stored[1:] if record.get("masking")}
        sealed_ids = {key for record in stored for key in record.get("contribution_ids", ())}
        assert sealed_ids - list_merged_ids(stored)
        wait_until(lambda: masked_ids <= list_merged_ids(cluster.read_ledger()), 120)
        cluster.post_json(COORDINATOR, "/v1/pause")
        cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["phase"] == "paused")
        run_peermoe("audit", "--cluster", cluster.manifest_file)
