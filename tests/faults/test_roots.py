"""A lineage merges while its roots are absent."""

from functools import partial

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


def test_a_lineage_merges_while_all_holders_of_its_head_are_paused_and_loses_nothing(start_tracer_cluster):
    cluster = start_tracer_cluster(inbound_count=8)

    def list_roots(digest):
        roots = [name for name in cluster.inbound_names if digest in cluster.list_blobs(name)]
        return len(roots) == 3 and roots

    roots = []
    # Pausing three witnesses would stop the ledger.
    while all(cluster.nodes[name].witness for name in roots):
        expert = cluster.allocate_expert()
        for author in cluster.outbound_names:
            cluster.save_contribution(author, expert)
        cluster.merge_contributions()
        roots = wait_until(partial(list_roots, cluster.get_head(expert)["digest"]))
    for name in cluster.inbound_names:
        cluster.read_weights(name, expert, min_version=1)
    for name in roots:
        cluster.pause_node(name)
    assert cluster.commit_version(author, expert)["defers_parent_remainder"]
    for name in roots:
        cluster.resume_node(name)
    cluster.wait_for_clinics()
    assert cluster.commit_version(author, expert)["added_remainder_ids"] == ["2-parent"]
    check_promises(cluster, expert)
