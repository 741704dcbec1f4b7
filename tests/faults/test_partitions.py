"""Links fail while every process keeps running."""

import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.cluster import TIMEOUT_S
from tests.faults.promises import check_promises
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until

TCP_ESTABLISHED = "01"
EXPERT_BYTES = 1 << 20
CLUSTER_OPTIONS = {"encoding": "float32", "expert_bytes": EXPERT_BYTES}


def list_coordinator_sockets(cluster, clinic):
    """Return the local addresses of the clinic's established connections to the coordinator."""
    local, remote = (socket.inet_aton(cluster.nodes[name].address) for name in (clinic, COORDINATOR))
    local_prefix, remote_prefix = (f"{int.from_bytes(host, sys.byteorder):08X}:" for host in (local, remote))
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
    return {
        row[1]
        for row in rows
        if row[1].startswith(local_prefix) and row[2].startswith(remote_prefix) and row[3] == TCP_ESTABLISHED
    }


def isolate_node(cluster, name, clinic, duration_s):
    """Healing closes every connection that was cut, so return once `clinic` has new ones."""
    old_sockets = wait_until(lambda: list_coordinator_sockets(cluster, clinic))
    cluster.partition_node(name)
    time.sleep(duration_s)
    cluster.partition_node(name, "none")
    wait_until(lambda: (sockets := list_coordinator_sockets(cluster, clinic)) and not sockets & old_sockets)
    cluster.wait_for_clinics()


def test_all_peer_links_are_cut(cluster):
    trained_expert, saved_expert, refused_expert = (cluster.allocate_expert() for _ in range(3))
    author = cluster.outbound_names[0]
    cluster.update_script(example_counts={name: {trained_expert: 10} for name in cluster.clinic_names})
    cluster.run_round()
    cluster.save_contribution(author, saved_expert)
    saved_count = len(cluster.list_records("contribution_saved"))
    bytes_before = cluster.get_status()["server_bytes"]

    for name in cluster.clinic_names:
        cluster.partition_node(name, "peers")
    tracer = cluster.create_tracer(author, refused_expert)
    with ThreadPoolExecutor(1) as executor:
        submission = executor.submit(cluster.submit_tracer, tracer)
        round_numbers = [cluster.run_round(), cluster.run_round()]
        response = submission.result()
    assert (response.status, response.parse_json()["error"]) == (503, "peers_unreachable")
    assert len(cluster.list_records("contribution_saved")) == saved_count
    status = cluster.get_status()
    assert status["live_clinic_count"] == len(cluster.clinic_names)
    # Eight contributions are waiting, and the coordinator has carried less than the size of one.
    assert status["server_bytes"] - bytes_before < EXPERT_BYTES
    results = [result for result in cluster.list_round_results() if result["round"] in round_numbers]
    assert [result["server_bytes"] < status["allowance_bytes"] for result in results] == [True, True]

    for name in cluster.clinic_names:
        cluster.partition_node(name, "none")
    cluster.save_tracer(tracer)

    def list_authors():
        records = cluster.list_records("contribution_saved", expert=trained_expert)
        return {record["clinic"] for record in records if record["base_version"] >= 2}

    cluster.run_rounds_until(lambda: list_authors() == set(cluster.clinic_names), "training after healing")
    cluster.update_script(example_counts={})
    cluster.run_round()
    for expert in (trained_expert, saved_expert, refused_expert):
        check_promises(cluster, expert)


def test_head_holder_without_peer_links_delays_no_merge(cluster):
    """The coordinator still reaches the clinic, and so keeps choosing it as a holder and as a root."""
    author, experts = cluster.outbound_names[0], [cluster.allocate_expert() for _ in range(6)]
    for expert in experts:
        cluster.save_contribution(author, expert)
    cluster.merge_contributions()
    faulty_node = cluster.get_head(experts[0])["holders"][0]

    cluster.partition_node(faulty_node, "peers")
    # The faulty node's own attempt shows that it is cut off, and makes its later calls fail at once.
    unsaved = cluster.create_tracer(faulty_node, cluster.allocate_expert())
    assert cluster.submit_tracer(unsaved).status == 503
    for expert in experts:
        assert faulty_node not in cluster.save_contribution(author, expert).receipt["holders"]
    cluster.run_round()
    unmerged = cluster.list_unmerged()

    cluster.partition_node(faulty_node, "none")
    cluster.save_tracer(unsaved)
    for expert in (*experts, unsaved.expert):
        check_promises(cluster, expert)
    assert unmerged == []


def test_isolated_clinic_keeps_serving_and_catches_up(cluster):
    author, isolated = cluster.outbound_names
    expert = cluster.allocate_expert()
    cluster.commit_version(author, expert)
    cluster.read_weights(isolated, expert, min_version=1)

    cluster.partition_node(isolated)
    cluster.commit_version(author, expert)
    assert cluster.read_weights(isolated, expert)[0] == 1
    tracer = cluster.create_tracer(isolated, expert)
    with ThreadPoolExecutor(1) as executor:
        submission = executor.submit(cluster.submit_tracer, tracer)
        response = cluster.send_request(isolated, "GET", f"/v1/experts/{expert}?min_version=2")
        assert (response.status, response.parse_json()["error"]) == (503, "catching_up")
        response = submission.result()
    assert (response.status, response.parse_json()["error"]) == (503, "coordinator_unreachable")

    cluster.partition_node(isolated, "none")
    cluster.save_tracer(tracer)
    check_promises(cluster, expert)


def test_nothing_is_saved_without_a_majority_of_witnesses(cluster):
    expert = cluster.allocate_expert()
    paused_names = cluster.witness_host_names[:3]
    tracer = cluster.create_tracer(cluster.outbound_names[0], expert)
    committed = cluster.list_records()
    for name in paused_names:
        cluster.pause_node(name)
    with ThreadPoolExecutor(1) as executor:
        submission = executor.submit(cluster.save_tracer, tracer)
        cluster.wait_for_json(
            COORDINATOR, "/v1/status?confirm=false", lambda status: "3 of 5" in status["detail"], TIMEOUT_S
        )
        receipt, records = tracer.receipt, []
        while (
            page := cluster.send_request(COORDINATOR, "GET", f"/v1/ledger?after={len(records)}")
        ).status == 200:
            assert page.parse_json()["records"], "the ledger's end is reported without a majority"
            records += page.parse_json()["records"]
        for name in paused_names:
            cluster.resume_node(name)
        submission.result()
    assert (receipt, page.parse_json()["error"]) == (None, "ledger_unavailable")
    assert records[: len(committed)] == committed, "committed records are refused without a majority"
    assert not [
        record for record in records if record["type"] == "contribution_saved" and record["expert"] == expert
    ]
    check_promises(cluster, expert)


def test_commit_completes_after_its_acknowledgements_are_lost(cluster):
    """The witnesses return with the batch already in their logs, so there is nothing to send them."""
    expert, paused_names = cluster.allocate_expert(), cluster.witness_host_names[:3]
    restarted = cluster.outbound_names[0]
    for name in paused_names:
        cluster.pause_node(name)
    cluster.restart_node(restarted, wait=False)
    cluster.wait_for_json(
        COORDINATOR, "/v1/status?confirm=false", lambda status: "3 of 5" in status["detail"], TIMEOUT_S
    )

    cluster.partition_node(COORDINATOR)
    for name in paused_names:
        cluster.resume_node(name)
        cluster.wait_for_ready(name)
    cluster.partition_node(COORDINATOR, "none")
    cluster.wait_for_ready(restarted, TIMEOUT_S)
    cluster.save_contribution(restarted, expert)
    check_promises(cluster, expert)


def test_short_partition_of_the_coordinator_defers_no_lineage(cluster):
    """Nobody answers the coordinator while the main contributors are still training."""
    expert, (fast, *slow_names) = cluster.allocate_expert(), cluster.clinic_names
    cluster.update_script(
        example_counts={name: {expert: 10} for name in cluster.clinic_names}, blocked_trainers=slow_names
    )
    round_number = cluster.allow_round()
    wait_until(lambda: cluster.list_records("contribution_saved", clinic=fast, expert=expert))

    # After this long, one absent clinic would no longer be awaited.
    isolate_node(cluster, COORDINATOR, fast, duration_s=3)
    cluster.update_script(blocked_trainers=[])
    cluster.wait_for_round(round_number + 1)
    cluster.update_script(example_counts={})

    (version,) = cluster.list_records("version_committed", expert=expert, round=round_number)
    assert len(version["contributions"]) == len(cluster.clinic_names)
    check_promises(cluster, expert)


def test_connections_drop_during_training(cluster):
    clinic, expert = cluster.outbound_names[0], cluster.allocate_expert()
    cluster.block_trainer(clinic, expert)

    isolate_node(cluster, clinic, clinic, duration_s=0)
    cluster.update_script(blocked_trainers=[])
    cluster.run_rounds_until(lambda: cluster.list_records("contribution_saved", expert=expert), "the save")
    cluster.update_script(example_counts={})
    cluster.run_round()
    check_promises(cluster, expert)
