"""Disks that are full, that fail every write, or that never complete one."""

import os
from functools import partial
from pathlib import Path

from peermoe.blobs.codec import get_encoding
from peermoe.blobs.disk_limit import compute_min_limit_mb
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.cli.node_api import load_node_config
from peermoe.ledger.records import load_genesis
from peermoe.ledger.stored_copy import read_stored_state
from tests.faults.promises import check_promises, wait_for_holders
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.damage import fail_writes


def test_full_disks_refuse_new_work_and_keep_what_is_saved(start_tracer_cluster):
    cluster = start_tracer_cluster(
        "--disk-limit-mb", 1.6, encoding="float32", expert_bytes=256 << 10, inbound_count=3, outbound_count=3
    )
    saved, refusals = [], []
    for author in cluster.outbound_names[:2] * 4:
        tracer = cluster.create_tracer(author, cluster.allocate_expert())
        response = cluster.submit_tracer(tracer)
        if response.status != 201:
            refusals.append((response.status, response.parse_json()["error"]))
            break
        saved.append(tracer)
    # Three holders have room for three blobs each beside a merge, which is at most four contributions.
    assert 1 <= len(saved) <= 4
    assert refusals in ([(503, "peers_unreachable")], [(503, "disk_full")])
    wait_until(lambda: cluster.get_problem_count("disk_limit") > 0)
    assert not cluster.list_records("contribution_saved", contribution_id=tracer.contribution_id)

    cluster.run_round()
    for name in cluster.clinic_names:
        assert cluster.get_json(name, "/v1/status")["held_bytes"] <= 1.6e6
    for kept in saved:
        if kept.contribution_id in cluster.list_unmerged():
            digest = cluster.get_saved_record(kept)["digest"]
            wait_for_holders(cluster, partial(cluster.get_holders, kept), digest)

    cluster.reconfigure_clinics(cluster.clinic_names, disk_limit_mb=None)
    cluster.save_tracer(tracer)
    for kept in (*saved, tracer):
        check_promises(cluster, kept.expert)


def test_one_full_disk_delays_no_other_clinic(cluster):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    faulty_node = cluster.commit_version(author, expert)["holders"][0]
    blobs = cluster.list_blobs(faulty_node)
    # The smallest limit, which the head that it holds fills.
    genesis = load_genesis(load_node_config(Path(cluster.nodes[faulty_node].config_file)).genesis_file)
    limit_mb = compute_min_limit_mb(UpdateCodec(genesis.model, genesis.encoding), is_inbound=True)
    cluster.reconfigure_clinics([faulty_node], disk_limit_mb=limit_mb)

    refused = cluster.create_tracer(faulty_node, expert)
    response = cluster.submit_tracer(refused)
    assert (response.status, response.parse_json()["error"]) == (503, "disk_full")
    assert faulty_node not in cluster.save_contribution(author, expert).receipt["holders"]
    assert set(blobs) >= set(cluster.list_blobs(faulty_node)) >= {cluster.get_head(expert)["digest"]}
    check_promises(cluster, expert)
    assert len(cluster.get_head(expert)["contributions"]) == 1
    cluster.reconfigure_clinics([faulty_node], disk_limit_mb=None)


def test_writes_fail_on_a_holder_that_is_also_a_witness(cluster):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    faulty_node = cluster.commit_version(author, expert)["holders"][0]
    problem_count = cluster.get_problem_count("disk_full")
    with fail_writes(cluster.get_pid(faulty_node)):
        assert faulty_node not in cluster.save_contribution(author, expert).receipt["holders"]
        check_promises(cluster, expert)
    wait_until(lambda: cluster.get_problem_count("disk_full") > problem_count)

    # Without two other witnesses, a commit needs this one to have caught up.
    paused_names = [name for name in cluster.witness_host_names if name != faulty_node][:2]
    for name in paused_names:
        cluster.pause_node(name)
    cluster.save_contribution(author, expert)
    for name in paused_names:
        cluster.resume_node(name)
    cluster.restart_nodes(faulty_node)
    check_promises(cluster, expert)


def test_writes_fail_on_the_coordinator(cluster):
    """Its database is only a copy, so saves and merges go on."""
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    tracer = cluster.create_tracer(author, expert)
    # Records that are not written yet are served from memory.
    wait_until(lambda: read_stored_state(Path(cluster.nodes[COORDINATOR].state_directory)))
    with fail_writes(cluster.get_pid(COORDINATOR)):
        assert cluster.save_tracer(tracer) == 201
        cluster.run_round()
        assert cluster.read_weights(author, expert, min_version=1)[0] == 1
        assert cluster.save_tracer(tracer) == 200
        # So are those of the last write, until the next one fails.
        wait_until(lambda: cluster.send_request(COORDINATOR, "GET", "/v1/ledger").status != 200)
        response = cluster.send_request(COORDINATOR, "GET", "/v1/ledger")
        assert (response.status, response.parse_json()["error"]) == (503, "disk_full")
    check_promises(cluster, expert)


def test_holder_with_a_hung_disk_is_replaced(start_tracer_cluster):
    """Its event loop still answers every probe."""
    # Under a limit, which is never reached, each contribution has a file of its own.
    cluster = start_tracer_cluster("--disk-limit-mb", 1000)
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    cluster.commit_version(author, expert)
    faulty_node = cluster.list_records("contribution_saved", expert=expert)[-1]["holders"][0]
    tracer = cluster.create_tracer(author, expert)
    digest = compute_digest(get_encoding(cluster.encoding).encode_vector(tracer.delta))
    # Opening a named pipe for writing blocks until it has a reader.
    pipe_file = Path(cluster.nodes[faulty_node].state_directory) / "blobs" / digest
    os.mkfifo(pipe_file)
    try:
        cluster.save_tracer(tracer)
        cluster.merge_contributions()
        assert cluster.get_clinic_state(faulty_node) == "live"
    finally:
        cluster.kill_nodes(faulty_node)
    assert faulty_node not in tracer.receipt["holders"] + cluster.get_head(expert)["holders"]
    cluster.start_node(faulty_node)
    check_promises(cluster, expert)
