"""The coordinator's byte meter, against the kernel's packet counters."""

import shutil
import subprocess

import pytest

from peermoe.checker.byte_counter import open_byte_counter
from tests.support.cluster import COORDINATOR


def can_use_nftables():
    return (
        shutil.which("nft") and subprocess.run(["nft", "list", "tables"], capture_output=True).returncode == 0
    )


@pytest.mark.skipif(not can_use_nftables(), reason="needs root and the nft command")
def test_meter_agrees_with_an_outside_count(start_tracer_cluster):
    cluster = start_tracer_cluster(expert_bytes=64 << 10)
    example_counts = {name: dict.fromkeys(range(8), 10) for name in cluster.clinic_names}
    cluster.update_script(example_counts=example_counts, trains_shared=True)

    with open_byte_counter(cluster.nodes[COORDINATOR]) as get_byte_count:
        metered_before, counted_before = cluster.get_status()["server_bytes"], get_byte_count()
        for _ in range(3):
            cluster.run_round()
        # Closed connections and TLS handshakes count too.
        cluster.restart_nodes(cluster.witness_host_names[0])
        for _ in range(3):
            cluster.run_round()
        status, counted_bytes = cluster.get_status(), get_byte_count() - counted_before

    assert len(cluster.list_records("contribution_saved")) > 4 * 8 * len(cluster.clinic_names)
    assert status["server_bytes"] - metered_before == pytest.approx(counted_bytes, rel=0.03)
    assert status["allowance_bytes"] == status["full_model_exchange_bytes"] // 10
    assert max(result["server_bytes"] for result in cluster.list_round_results()) < status["allowance_bytes"]
