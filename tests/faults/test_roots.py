"""A lineage merges while any one of its three roots is reachable."""

from tests.faults.promises import check_promises
from tests.support.commands import wait_until


def test_both_holders_of_a_head_are_paused(cluster):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    head = cluster.commit_version(author, expert)
    others = [name for name in cluster.inbound_names if name not in head["holders"]]
    wait_until(lambda: any(head["remainder_digest"] in cluster.list_blobs(name) for name in others))
    for name in head["holders"]:
        cluster.pause_node(name)
    try:
        assert set(cluster.commit_version(author, expert)["holders"]) <= set(others)
    finally:
        for name in head["holders"]:
            cluster.resume_node(name)
    cluster.wait_for_clinics()
    check_promises(cluster, expert)


def test_a_contribution_whose_holders_are_both_paused_is_in_the_next_merge(cluster):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    holders = cluster.save_contribution(author, expert).receipt["holders"]
    for name in holders:
        cluster.pause_node(name)
    try:
        cluster.run_round()
        assert cluster.list_unmerged() == []
    finally:
        for name in holders:
            cluster.resume_node(name)
    cluster.wait_for_clinics()
    check_promises(cluster, expert)
