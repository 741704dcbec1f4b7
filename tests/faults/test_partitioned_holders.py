"""Training goes on while two holders have no peer links."""

import pytest

from tests.support.cluster import LocalCluster


@pytest.mark.long_fault
def test_connected_clinics_save_while_two_holders_are_partitioned(tmp_path):
    with LocalCluster(tmp_path, "--round-interval", 5, clinic_count=12) as cluster:
        cluster.wait_for_round(3)
        versions = [
            record for record in cluster.read_ledger("version_committed") if record["expert"] == "shared"
        ]
        for name in versions[-1]["holders"][:2]:
            cluster.partition_node(name, "peers")
        round_number = cluster.wait_for_round(1)["round"]
        cluster.wait_for_round(round_number + 3, timeout_s=240)
        record_count = len(cluster.read_ledger())
        cluster.wait_for_round(cluster.wait_for_round(1)["round"] + 2, timeout_s=240)
        saved_records = cluster.read_ledger("contribution_saved", after=record_count)
    assert saved_records
