"""After "saved", any one node returns with an empty or an old disk."""

import pytest

from tests.faults.promises import check_promises, wait_for_holders
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until

CLUSTER_OPTIONS = {"inbound_count": 6, "outbound_count": 1}

with_either_disk = pytest.mark.parametrize("is_rollback", [False, True], ids=["empty", "old"])


def copy_disks(cluster, names, is_rollback):
    """Return the `change_disk` function that puts a node's disk back to now, or else empties it."""
    copies = {name: cluster.copy_node_state(name) for name in names if is_rollback}
    cluster.wait_for_clinics()
    return lambda name: cluster.replace_state(name, copies.get(name))


def check_recovery(cluster, tracer):
    """The tracer is merged once, its repeat is recognised, and later versions get new numbers."""
    last_version = cluster.get_head(tracer.expert)["version"]
    assert cluster.save_tracer(tracer) == 200
    cluster.merge_contributions()
    assert cluster.save_tracer(tracer) == 200
    assert cluster.commit_version(tracer.clinic, tracer.expert)["version"] == last_version + 2
    check_promises(cluster, tracer.expert)


@with_either_disk
def test_author_loses_its_disk(cluster, is_rollback):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    # The old disk has a contribution that is merged by the time of the rollback.
    replayed = cluster.save_contribution(author, expert)
    change_disk = copy_disks(cluster, [author], is_rollback)
    cluster.merge_contributions()
    cluster.read_weights(author, expert, min_version=1)
    tracer = cluster.save_contribution(author, expert)
    digest = cluster.get_saved_record(tracer)["digest"]
    assert digest in cluster.list_blobs(author)

    cluster.restart_nodes(author, change_disk=change_disk)
    assert digest not in cluster.list_blobs(author)
    assert cluster.read_weights(author, expert)[0] == 1
    assert cluster.save_tracer(replayed) == 200
    check_recovery(cluster, tracer)


@with_either_disk
@pytest.mark.parametrize("position", [0, 1])
def test_holder_loses_its_disk(cluster, position, is_rollback):
    change_disk = copy_disks(cluster, cluster.inbound_names, is_rollback)
    tracer = cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    faulty_node, digest = tracer.receipt["holders"][position], cluster.get_saved_record(tracer)["digest"]
    assert digest in cluster.list_blobs(faulty_node)

    def change_disk_and_check(name):
        change_disk(name)
        assert cluster.find_blob_file(name, digest) is None

    cluster.restart_nodes(faulty_node, change_disk=change_disk_and_check)
    # No round has run, so only repair can restore the second holder.
    holders = wait_for_holders(cluster, lambda: cluster.get_holders(tracer), digest)
    assert tracer.clinic not in holders
    check_recovery(cluster, tracer)


@with_either_disk
def test_head_holder_loses_its_disk(cluster, is_rollback):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    cluster.commit_version(author, expert)
    change_disk = copy_disks(cluster, cluster.inbound_names, is_rollback)
    # The sum of two contributions leaves a rounding error, which is held with the head.
    cluster.save_contribution(cluster.inbound_names[0], expert)
    head = cluster.commit_version(author, expert)
    faulty_node = head["holders"][0]
    cluster.read_weights(faulty_node, expert, min_version=2)
    tracer = cluster.save_contribution(author, expert)

    def change_disk_and_check(name):
        change_disk(name)
        assert cluster.find_blob_file(name, head["digest"]) is None

    cluster.restart_nodes(faulty_node, change_disk=change_disk_and_check)
    assert cluster.read_weights(faulty_node, expert)[0] == 2
    for digest in (head["digest"], head["remainder_digest"]):
        wait_for_holders(cluster, lambda: cluster.get_head(expert)["holders"], digest)
    check_recovery(cluster, tracer)


@with_either_disk
def test_coordinator_loses_its_disk(cluster, is_rollback):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    change_disk = copy_disks(cluster, [COORDINATOR], is_rollback)
    cluster.commit_version(author, expert)
    tracer = cluster.save_contribution(author, expert)
    epoch = cluster.get_status()["epoch"]
    assert cluster.list_unmerged() == [tracer.contribution_id]

    cluster.restart_nodes(COORDINATOR, change_disk=change_disk)
    assert cluster.get_status()["epoch"] > epoch
    assert cluster.list_unmerged() == [tracer.contribution_id]
    check_recovery(cluster, tracer)


@with_either_disk
def test_witness_and_coordinator_lose_their_disks(cluster, is_rollback):
    """The save reaches a bare majority, one of which forgets it: only two witnesses then know of it."""
    faulty_node, *lagging_names = cluster.witness_host_names[:3]
    change_disk = copy_disks(cluster, [faulty_node, COORDINATOR], is_rollback)
    cluster.kill_nodes(*lagging_names)
    tracer = cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    assert len(cluster.get_status()["connected_witnesses"]) == 3
    cluster.list_records()

    informed_names = cluster.witness_host_names[3:]
    for name in informed_names:
        cluster.pause_node(name)
    cluster.kill_nodes(faulty_node, COORDINATOR)
    for name in (faulty_node, COORDINATOR):
        change_disk(name)
    for name in (faulty_node, *lagging_names, COORDINATOR):
        cluster.start_node(name, wait=False)
    # A plain majority now answers, and none of it has the record.
    connected = ", ".join(sorted(cluster.nodes[name].witness for name in (faulty_node, *lagging_names)))
    response = cluster.wait_for_error(COORDINATOR, "/v1/status", f"(connected: {connected})")
    assert (response.status, response.parse_json()["error"]) == (503, "catching_up")

    for name in informed_names:
        cluster.resume_node(name)
    cluster.wait_for_clinics()
    check_recovery(cluster, tracer)


def test_every_witness_loses_its_disk_in_turn(cluster):
    """Each is refilled from the coordinator, which then needs their copies in turn."""
    tracer = cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    digest, records = cluster.get_saved_record(tracer)["digest"], cluster.list_records()
    wipe_disk = copy_disks(cluster, [], is_rollback=False)
    for name in cluster.witness_host_names:
        cluster.restart_nodes(name, change_disk=wipe_disk)
        wait_for_holders(cluster, lambda: cluster.get_holders(tracer), digest)
    cluster.restart_nodes(COORDINATOR, change_disk=wipe_disk)

    assert cluster.list_records()[: len(records)] == records
    check_recovery(cluster, tracer)


def test_report_from_before_a_disk_loss_does_not_count(start_tracer_cluster):
    """Two peers have each reported the contribution, but never at the same time."""
    cluster = start_tracer_cluster(inbound_count=3, outbound_count=2)
    author, first, second = cluster.inbound_names
    tracer = cluster.create_tracer(author, cluster.allocate_expert())
    cluster.partition_node(second, "peers")
    response = cluster.submit_tracer(tracer)
    assert (response.status, response.parse_json()["error"]) == (503, "peers_unreachable")
    (digest,) = set(cluster.list_blobs(author)) & set(cluster.list_blobs(first))

    cluster.kill_nodes(first)
    cluster.replace_state(first)
    cluster.partition_node(second, "none")
    assert cluster.submit_tracer(tracer).status == 503
    wait_until(lambda: digest in cluster.list_blobs(second))
    assert cluster.list_records("contribution_saved") == []

    cluster.start_node(first)
    cluster.save_tracer(tracer)
    assert digest in cluster.list_blobs(first)
    check_promises(cluster, tracer.expert)
