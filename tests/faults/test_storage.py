"""Corrupt blobs, full disks and garbage collection."""

from functools import partial
from pathlib import Path

from peermoe.ledger.records import MAX_STALENESS
from tests.faults.cluster import TIMEOUT_S
from tests.faults.promises import check_promises, wait_for_holders
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until


def corrupt_file(path):
    """Flip one bit, and return the original content."""
    content = path.read_bytes()
    path.write_bytes(content[:1000] + bytes([content[1000] ^ 1]) + content[1001:])
    return content


def wait_for_intact_copies(cluster, get_holders, digest, content):
    def has_intact_copies():
        paths = [
            cluster.find_blob_file(name, digest) for name in wait_for_holders(cluster, get_holders, digest)
        ]
        return all(path and path.read_bytes() == content for path in paths)

    wait_until(has_intact_copies, TIMEOUT_S, f"two intact copies of {digest}")


def test_corrupt_contribution_is_detected_when_read(cluster):
    """Restarts empty the holders' memory, so that the merge must read the files."""
    tracer = cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    holders, digest = tracer.receipt["holders"], cluster.get_saved_record(tracer)["digest"]
    cluster.restart_nodes(*holders)
    holders = wait_for_holders(cluster, lambda: cluster.get_holders(tracer), digest)
    problem_count = cluster.get_problem_count("corrupt_blob")
    for name in holders:
        corrupt_file(cluster.find_blob_file(name, digest))

    # Only the author's copy is left, and repair takes it from there.
    check_promises(cluster, tracer.expert)
    assert cluster.get_problem_count("corrupt_blob") > problem_count


def test_corrupt_head_is_detected_at_start_and_repaired(cluster):
    expert = cluster.allocate_expert()
    head = cluster.commit_version(cluster.outbound_names[0], expert)
    victim = head["holders"][0]
    content = corrupt_file(cluster.find_blob_file(victim, head["digest"]))
    log_length = len(cluster.read_log(victim))

    cluster.restart_nodes(victim)
    assert "corrupt" in cluster.read_log(victim)[log_length:]
    wait_for_intact_copies(cluster, lambda: cluster.get_head(expert)["holders"], head["digest"], content)
    cluster.commit_version(cluster.outbound_names[0], expert)
    check_promises(cluster, expert)


def test_corrupt_databases_are_rebuilt(cluster):
    tracer = cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    names = [tracer.receipt["holders"][0], COORDINATOR]
    cluster.list_records()

    def overwrite_databases(name):
        for path in Path(cluster.nodes[name].state_directory).glob("*.sqlite*"):
            path.write_bytes(b"\xa5" * path.stat().st_size)

    for name in names:
        cluster.restart_nodes(name, change_disk=overwrite_databases)
        assert list(Path(cluster.nodes[name].state_directory).glob("corrupt-*"))
    assert cluster.save_tracer(tracer) == 200
    check_promises(cluster, tracer.expert)


def test_garbage_collection_keeps_exactly_what_the_ledger_needs(cluster):
    expert = cluster.allocate_expert()

    def list_all_blobs():
        return {digest for name in cluster.clinic_names for digest in cluster.list_blobs(name)}

    other_digests = list_all_blobs()
    for _ in range(MAX_STALENESS + 3):
        cluster.commit_version(cluster.outbound_names[0], expert)
    unmerged = cluster.get_saved_record(cluster.save_contribution(cluster.outbound_names[0], expert))

    retained = cluster.list_versions(expert)[-1 - MAX_STALENESS :]
    expected = {version[field] for version in retained for field in ("digest", "step_digest")}
    expected |= {retained[-1]["remainder_digest"], unmerged["digest"]}
    # The remainder of a merge of one contribution is zero, which other experts' heads share.
    wait_until(lambda: list_all_blobs() ^ expected <= other_digests, TIMEOUT_S, "the release of old blobs")
    assert expected <= list_all_blobs()
    released = [
        cluster.list_versions(expert)[1],
        cluster.list_records("contribution_saved", expert=expert)[0],
    ]
    wait_until(
        lambda: (
            not any(cluster.find_blob_file(n, r["digest"]) for n in cluster.clinic_names for r in released)
        )
    )
    check_promises(cluster, expert)


def test_corrupt_head_is_found_by_the_periodic_scrub(cluster):
    """Nothing else reads the file: the holder serves the head from memory, or not at all."""
    expert = cluster.allocate_expert()
    head = cluster.commit_version(cluster.outbound_names[0], expert)
    problem_count = cluster.get_problem_count("corrupt_blob")
    content = corrupt_file(cluster.find_blob_file(head["holders"][0], head["digest"]))

    wait_until(lambda: cluster.get_problem_count("corrupt_blob") > problem_count, 90, "the scrub")
    wait_for_intact_copies(cluster, lambda: cluster.get_head(expert)["holders"], head["digest"], content)
    check_promises(cluster, expert)


def test_full_disks_refuse_new_work_and_keep_what_is_saved(start_tracer_cluster):
    cluster = start_tracer_cluster(
        "--disk-limit-mb", 1, encoding="float32", expert_bytes=256 << 10, inbound_count=3, outbound_count=3
    )
    saved, refusals = [], []
    for author in cluster.outbound_names[:2] * 4:
        tracer = cluster.create_tracer(author, cluster.allocate_expert())
        response = cluster.submit_tracer(tracer)
        if response.status != 201:
            refusals.append((response.status, response.parse_json()["error"]))
            break
        saved.append(tracer)
    # Three holders have room for three blobs each, which is at most four contributions.
    assert 1 <= len(saved) <= 4
    assert refusals in ([(503, "peers_unreachable")], [(503, "disk_full")])
    assert cluster.get_problem_count("disk_full") > 0
    assert not cluster.list_records("contribution_saved", contribution_id=tracer.contribution_id)

    cluster.run_round()
    for name in cluster.clinic_names:
        assert cluster.get_json(name, "/v1/status")["held_bytes"] <= 1e6
    for kept in saved:
        if kept.contribution_id in cluster.list_unmerged():
            digest = cluster.get_saved_record(kept)["digest"]
            wait_for_holders(cluster, partial(cluster.get_holders, kept), digest)

    cluster.reconfigure_clinics(cluster.clinic_names, disk_limit_mb=None)
    cluster.save_tracer(tracer)
    for kept in (*saved, tracer):
        check_promises(cluster, kept.expert)


def test_one_full_disk_delays_nobody_else(cluster):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    victim = cluster.commit_version(author, expert)["holders"][0]
    blobs = cluster.list_blobs(victim)
    cluster.reconfigure_clinics([victim], disk_limit_mb=0.001)

    refused = cluster.create_tracer(victim, expert)
    response = cluster.submit_tracer(refused)
    assert (response.status, response.parse_json()["error"]) == (503, "disk_full")
    assert victim not in cluster.save_contribution(author, expert).receipt["holders"]
    assert set(blobs) >= set(cluster.list_blobs(victim)) >= {cluster.get_head(expert)["digest"]}
    check_promises(cluster, expert)
    assert len(cluster.get_head(expert)["contributions"]) == 1
    cluster.reconfigure_clinics([victim], disk_limit_mb=None)
