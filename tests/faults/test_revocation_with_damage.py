"""`revoke` of the holder of a released version's only intact copy."""

from pathlib import Path

import pytest

from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import run_peermoe, wait_until


@pytest.mark.long_fault
def test_revocation_keeps_a_release_whose_other_copies_are_damaged(tmp_path):
    arguments = ("--no-train", "--model", "synthetic", "--expert-size", "1MiB", "--encoding", "float32")
    with LocalCluster(tmp_path, *arguments, "--round-interval", 1, clinic_count=5) as cluster:

        def merge_delta(number):
            # An identical delta on the same base version would be a duplicate.
            cluster.save_constant_delta(cluster.clinic_names[number], 1, 0.001 / (number + 1), 10)
            return wait_until(lambda: cluster.read_ledger("version_committed")[number:])[0]

        def find_copies():
            paths = {
                name: path
                for name in cluster.clinic_names
                if (path := Path(cluster.nodes[name].state_directory) / "blobs" / digest).exists()
            }
            return len(paths) == 3 and paths

        cluster.wait_for_round(2)
        record = merge_delta(0)
        digest = record.get("package_digest") or record["digest"]
        cluster.post_json(COORDINATOR, "/v1/releases", {"name": "v1"})
        merge_delta(1)
        (revoked_name, _), *remaining = wait_until(find_copies).items()
        for _, path in remaining:
            content = bytearray(path.read_bytes())
            content[-1] ^= 1
            path.write_bytes(content)
        run_peermoe("revoke", revoked_name, "--cluster", cluster.manifest_file)
        status = cluster.wait_for_json(
            COORDINATOR, "/v1/status", lambda item: item["lost_count"] or not item["under_replicated_count"]
        )
        assert not status["lost_count"]
