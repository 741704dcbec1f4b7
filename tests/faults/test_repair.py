"""`under_replicated_count` as an operator uses it, the repair of retained versions, and rollback."""

from tests.faults.cluster import TIMEOUT_S
from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe

CLUSTER_OPTIONS = {"expert_bytes": 128 << 10}


def wait_for_repair(cluster):
    cluster.wait_for_json(
        COORDINATOR, "/v1/status", lambda status: not status["under_replicated_count"], TIMEOUT_S
    )


def list_copies(cluster, digest, excluded=()):
    return [
        name for name in cluster.inbound_names if name not in excluded and digest in cluster.list_blobs(name)
    ]


def test_count_is_not_zero_while_a_holder_is_paused_or_has_just_been_killed(cluster):
    tracer = cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    digest = cluster.get_saved_record(tracer)["digest"]
    for stop, restart in (
        (cluster.pause_node, cluster.resume_node),
        (cluster.kill_nodes, cluster.start_node),
    ):
        wait_for_repair(cluster)
        holder = cluster.get_holders(tracer)[0]
        stop(holder)
        for read_count in (
            lambda: cluster.get_status()["under_replicated_count"],
            lambda: (
                b"\npeermoe_under_replicated_count 0"
                not in cluster.send_request(COORDINATOR, "GET", "/metrics").body
            ),
        ):
            assert read_count() or len(list_copies(cluster, digest, [holder])) >= 2
        restart(holder)
    cluster.merge_contributions()


def test_rollback_restores_a_version_whose_holders_were_wiped_and_retires_all_pending(cluster):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    target = cluster.commit_version(author, expert)
    cluster.commit_version(author, expert)
    cluster.commit_version(author, expert)
    for holder in list_copies(cluster, target["digest"]):
        cluster.wipe_node(holder)
        cluster.wait_for_clinics()
        wait_for_repair(cluster)
        assert len(list_copies(cluster, target["digest"])) >= 2

    pending = cluster.save_contribution(author, cluster.allocate_expert())
    in_flight = cluster.create_tracer(author, cluster.allocate_expert())
    records = cluster.post_json(COORDINATOR, "/v1/rollbacks", {"round": target["round"]})["records"]
    assert [name for record in records for name in record["retired_contributions"]] == [
        pending.contribution_id
    ]
    assert cluster.submit_tracer(in_flight).parse_json()["error"] == "stale_base"
    (restored,) = (record for record in records if record["expert"] == expert)
    assert cluster.read_weights(author, expert, restored["version"])[1] == target["digest"]


def test_leave_on_the_host_of_a_witness_says_to_keep_its_directory(cluster):
    arguments = ("--cluster", cluster.manifest_file, "--clinic", cluster.witness_host_names[0])
    output = run_peermoe("leave", *arguments).stdout
    assert "still hosts a witness" in output
    assert "delete" not in output
