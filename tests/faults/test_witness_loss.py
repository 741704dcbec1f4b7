"""Witnesses with an empty disk, on real processes: after a loss, and at the founding of a network."""

from pathlib import Path

from peermoe.ledger.witness import DATABASE_NAME
from tests.faults.promises import check_promises
from tests.support.cluster import COORDINATOR
from tests.support.deployment import SMALL_MODEL, Deployment


def test_recovery_waits_while_the_only_current_witness_is_paused(start_tracer_cluster):
    cluster = start_tracer_cluster(inbound_count=6, outbound_count=1)
    lagging, wiped, current = (cluster.witness_host_names[part] for part in (slice(2), slice(2, 4), 4))
    cluster.kill_nodes(*lagging)
    tracer = cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    cluster.list_records()

    cluster.pause_node(current)
    cluster.kill_nodes(*wiped, COORDINATOR)
    cluster.replace_state(COORDINATOR)
    for name in wiped:
        for path in Path(cluster.nodes[name].state_directory).glob(f"{DATABASE_NAME}*"):
            path.unlink()
    for name in (*lagging, *wiped, COORDINATOR):
        cluster.start_node(name, wait=False)
    connected, empty = (
        ", ".join(sorted(cluster.nodes[name].witness for name in names))
        for names in ([*lagging, *wiped], wiped)
    )
    cluster.wait_for_error(COORDINATOR, "/v1/status", f"{connected}); those with an empty disk ({empty})")

    cluster.resume_node(current)
    cluster.wait_for_clinics()
    assert cluster.save_tracer(tracer) == 200
    check_promises(cluster, tracer.expert)


def test_four_of_five_founding_witnesses_start_the_ledger(tmp_path):
    with Deployment(tmp_path, *SMALL_MODEL, clinic_count=5) as deployment:
        deployment.start_founders(4)
        status = deployment.wait_for_ready(COORDINATOR)
        assert (len(status["connected_witnesses"]), status["witness_count"]) == (4, 5)
