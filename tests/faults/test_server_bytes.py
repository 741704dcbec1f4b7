"""The coordinator's byte meter, against the kernel's packet counters."""

import re
import shutil
import subprocess
import time

import pytest

from peermoe.testing.checker.byte_counter import open_byte_counter
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until


def can_use_nftables():
    return (
        shutil.which("nft") and subprocess.run(["nft", "list", "tables"], capture_output=True).returncode == 0
    )


@pytest.mark.skipif(not can_use_nftables(), reason="needs root and the nft command")
def test_meter_agrees_with_an_outside_count(start_tracer_cluster):
    cluster = start_tracer_cluster(expert_bytes=64 << 10)
    example_counts = {name: dict.fromkeys(range(8), 10) for name in cluster.clinic_names}
    cluster.update_script(example_counts=example_counts, trains_shared=True)

    with open_byte_counter(node := cluster.nodes[COORDINATOR]) as count_bytes:
        metered_before, counted_before = cluster.get_status()["server_bytes"], count_bytes(node)[0]
        for _ in range(3):
            cluster.run_round()
        # Closed connections and TLS handshakes count too.
        cluster.restart_nodes(cluster.witness_host_names[0])
        for _ in range(3):
            cluster.run_round()
        status, counted_bytes = cluster.get_status(), count_bytes(node)[0] - counted_before

    assert len(cluster.list_records("contribution_saved")) > 4 * 8 * len(cluster.clinic_names)
    assert status["server_bytes"] - metered_before == pytest.approx(counted_bytes, rel=0.03)
    assert status["allowance_bytes"] == status["full_model_exchange_bytes"] // 10
    assert max(result["server_bytes"] for result in cluster.list_round_results()) < status["allowance_bytes"]


def test_blocked_authors_stay_in_the_allowance_of_a_long_round(start_tracer_cluster):
    """With all peer links cut, 56 contributions retry until the next round, an hour later."""
    interval_s = 3600
    cluster = start_tracer_cluster("--round-interval", interval_s, expert_bytes=64 << 10)
    cluster.update_script(example_counts={name: dict.fromkeys(range(8), 10) for name in cluster.clinic_names})
    for name in cluster.clinic_names:
        cluster.partition_node(name, "peers")
    cluster.allow_round()
    first = cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["phase"] == "waiting")
    started_at = time.monotonic()

    # The sample covers the longest pause between two retries.
    time.sleep(10)
    sample_bytes = cluster.get_status()["server_bytes"] - first["server_bytes"]
    round_bytes = first["server_bytes"] + sample_bytes * interval_s / (time.monotonic() - started_at)
    for name in cluster.clinic_names:
        assert cluster.get_json(name, "/v1/status")["unsaved_contribution_count"] == 8
    assert round_bytes < first["allowance_bytes"]


def test_flood_of_refused_contributions_is_throttled_within_the_allowance(start_tracer_cluster):
    cluster = start_tracer_cluster("--round-interval", 3600, expert_bytes=16 << 10)
    cluster.allow_round()
    first = cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["phase"] == "waiting")
    tracer = cluster.create_tracer(cluster.clinic_names[0], 0, {"version": 99, "digest": "0" * 64})

    # Each refusal costs more than 1,000 bytes, so these would exceed the allowance.
    responses = [cluster.submit_tracer(tracer) for _ in range(first["allowance_bytes"] // 1000)]

    assert responses[0].status == 409, responses[0].body
    assert responses[-1].status == 503
    assert cluster.get_status()["server_bytes"] - first["server_bytes"] < first["allowance_bytes"]


def test_round_after_a_flood_stays_within_the_allowance(start_tracer_cluster):
    cluster = start_tracer_cluster(expert_bytes=16 << 10)
    tracer = cluster.create_tracer(cluster.clinic_names[0], 0, {"version": 99, "digest": "0" * 64})
    example_counts = {
        name: dict.fromkeys(range(8 * index, 8 * index + 8), 10)
        for index, name in enumerate(cluster.clinic_names)
    }
    cluster.update_script(example_counts=example_counts, trains_shared=True)
    allowance_bytes = cluster.get_status()["allowance_bytes"]
    assert any(cluster.submit_tracer(tracer).status == 503 for _ in range(allowance_bytes // 1000))

    cluster.run_round()

    (result,) = cluster.list_round_results()
    assert sum(lineage["merged_count"] for lineage in result["lineages"]) == 8 * len(cluster.clinic_names)
    assert result["server_bytes"] < allowance_bytes


def test_polling_for_a_future_version_does_not_throttle_other_clients(start_tracer_cluster):
    cluster = start_tracer_cluster(expert_bytes=16 << 10)
    poller, before = cluster.clinic_names[0], cluster.get_status()["server_bytes"]

    statuses = {
        cluster.send_request(poller, "GET", "/v1/experts/0?min_version=999").status for _ in range(2000)
    }

    assert statuses == {503}
    # One query costs the coordinator about 190 bytes.
    assert cluster.get_status()["server_bytes"] - before < 2000 * 190 / 2


def test_coordinator_crash_loop_stays_within_the_allowance(start_tracer_cluster):
    """Every process reports its own meter, so their sum lacks only the refused connections between them."""
    cluster = start_tracer_cluster("--round-interval", 3600, expert_bytes=16 << 10)
    cluster.allow_round()
    cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["phase"] == "waiting")
    allowance_bytes, total_bytes, restart_count = cluster.get_status()["allowance_bytes"], 0, 0
    # Each restart costs more than 60,000 bytes while every node reconnects.
    while restart_count < allowance_bytes // 60_000:
        cluster.kill_nodes(COORDINATOR)
        cluster.start_node(COORDINATOR, wait=False)
        restart_count += 1
        wait_until(lambda: cluster.send_request(COORDINATOR, "GET", "/metrics").status == 200)
        time.sleep(0.7)
        metrics = cluster.send_request(COORDINATOR, "GET", "/metrics").body.decode()
        byte_count = float(re.search(r"^peermoe_server_bytes_total (\S+)", metrics, re.MULTILINE)[1])
        total_bytes += byte_count
        if restart_count > 3 and byte_count < 10_000:
            break
    assert total_bytes < allowance_bytes
    assert byte_count < 10_000, "the restarts have not used up the tokens"


def test_repeated_rollbacks_wait_within_the_allowance(start_tracer_cluster):
    cluster = start_tracer_cluster("--round-interval", 3600, expert_bytes=64 << 10)
    cluster.allow_round()
    cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["phase"] == "waiting")
    allowance_bytes, target = cluster.get_status()["allowance_bytes"], {"round": 0}
    cluster.post_json(COORDINATOR, "/v1/rollbacks", target)

    # Each rollback costs more than 30,000 bytes, so these would exceed the allowance.
    with pytest.raises(TimeoutError):
        for _ in range(allowance_bytes // 30_000):
            assert (
                cluster.send_request(COORDINATOR, "POST", "/v1/rollbacks", target, timeout_s=5).status == 200
            )

    assert cluster.get_json(COORDINATOR, "/v1/status?confirm=false")["server_bytes"] < allowance_bytes
