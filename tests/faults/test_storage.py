"""Corrupt blobs, damaged ledger copies and garbage collection."""

import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from peermoe.ledger.records import MAX_STALENESS
from tests.faults.cluster import TIMEOUT_S
from tests.faults.promises import check_promises, wait_for_holders
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until

PAGE_BYTES = 4096
FILE_NAMES = {"coordinator": "ledger.sqlite", "witness": "witness.sqlite"}


def corrupt_file(path, offset=1000):
    """Flip one bit, and return the original content."""
    content = path.read_bytes()
    path.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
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
        path, blob_range = cluster.locate_blob(name, digest)
        corrupt_file(path, blob_range.start + 1000)

    # Only the author's copy is left, and repair takes it from there.
    check_promises(cluster, tracer.expert)
    wait_until(lambda: cluster.get_problem_count("corrupt_blob") > problem_count)


def test_corrupt_head_is_detected_at_start_and_repaired(cluster):
    expert = cluster.allocate_expert()
    head = cluster.commit_version(cluster.outbound_names[0], expert)
    faulty_node = head["holders"][0]
    content = corrupt_file(cluster.find_blob_file(faulty_node, head["digest"]))
    log_length = len(cluster.read_log(faulty_node))

    cluster.restart_nodes(faulty_node)
    assert "corrupt" in cluster.read_log(faulty_node)[log_length:]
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


def read_last_sequence(path):
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database:
        return database.execute("SELECT IFNULL(MAX(last_sequence), 0) FROM batches").fetchone()[0]


def damage_batch(path, sequence, damage):
    """Flip a bit of the stored batch with the record `sequence`, or zero the database page that has it."""
    with closing(sqlite3.connect(path)) as database:
        query = "SELECT content FROM batches WHERE last_sequence >= ? ORDER BY batch_index"
        (batch,) = database.execute(f"{query} LIMIT 1", (sequence,)).fetchone()
        database.execute("VACUUM")
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    content = bytearray(path.read_bytes())
    offset = content.index(batch[-24:])
    if damage == "bit":
        content[offset] ^= 1
    else:
        offset -= offset % PAGE_BYTES
        content[offset : offset + PAGE_BYTES] = bytes(PAGE_BYTES)
    path.write_bytes(content)


@pytest.mark.parametrize("damage", ["bit", "page"])
@pytest.mark.parametrize("role", ["coordinator", "witness"])
def test_damaged_ledger_copy_is_rejected(cluster, role, damage):
    tracer = cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    cluster.merge_contributions()
    record_count = len(cluster.list_records())
    faulty_node = COORDINATOR if role == "coordinator" else cluster.witness_host_names[0]
    path = Path(cluster.nodes[faulty_node].state_directory) / FILE_NAMES[role]
    # A commit waits neither for the coordinator's periodic write, nor for a minority of the witnesses.
    wait_until(lambda: read_last_sequence(path) >= record_count)

    def damage_copy(_):
        damage_batch(path, tracer.receipt["sequence"], damage)

    log_length = len(cluster.read_log(faulty_node))
    if role == "coordinator":
        cluster.restart_nodes(COORDINATOR, change_disk=damage_copy)
    else:
        # The coordinator must read the log from a witness, and the first to answer has the damaged one.
        others = cluster.witness_host_names[1:]
        cluster.kill_nodes(faulty_node, COORDINATOR)
        damage_copy(faulty_node)
        cluster.replace_state(COORDINATOR)
        for name in others:
            cluster.pause_node(name)
        cluster.start_node(faulty_node, wait=False)
        cluster.start_node(COORDINATOR, wait=False)
        cluster.wait_for_error(
            COORDINATOR, "/v1/status", f"(connected: {cluster.nodes[faulty_node].witness})"
        )
        for name in others:
            cluster.resume_node(name)
        cluster.wait_for_clinics()
    assert "is corrupt" in cluster.read_log(faulty_node)[log_length:]
    assert cluster.save_tracer(tracer) == 200
    check_promises(cluster, tracer.expert)


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE saves SET entries = zeroblob(length(entries))",
        "UPDATE batches SET content = x'00' WHERE last_sequence <= {sequence}",
    ],
    ids=["saves", "batches"],
)
def test_late_retry_gets_its_receipt_from_a_coordinator_with_a_damaged_database(cluster, statement):
    tracer = cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    cluster.merge_contributions()
    # Afterwards only the history has the contribution.
    for _ in range(MAX_STALENESS + 2):
        cluster.commit_version(cluster.outbound_names[0], tracer.expert)
    records, epoch = cluster.list_records(), cluster.get_status()["epoch"]
    path = Path(cluster.nodes[COORDINATOR].state_directory) / FILE_NAMES["coordinator"]
    with closing(sqlite3.connect(path, isolation_level=None)) as database:
        database.execute(statement.format(sequence=len(records)))

    assert cluster.save_tracer(tracer) == 200
    assert cluster.list_records()[: len(records)] == records
    assert cluster.get_status()["epoch"] == epoch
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
