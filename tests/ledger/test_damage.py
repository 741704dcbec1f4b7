"""Damage to any page of a ledger copy, on a running or a stopped node, never changes an answer."""

import asyncio
import contextlib
import os
import random
import sqlite3
from collections import Counter
from contextlib import closing

import pytest

from peermoe.clinic.witness_store import WitnessStore
from peermoe.coordinator.archive import Archive
from peermoe.environment import Environment
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.log import LOG_SCHEMA
from peermoe.ledger.records import ContributionSaved
from peermoe.ledger.segment import encode_segment
from peermoe.ledger.witness import Admit, Append, PrependHistory, Promise, ReadBatches, Witness
from peermoe.runtime.tasks import TaskOwner
from peermoe.storage.database import open_database
from tests.ledger.test_segments import build_chain, list_hashes
from tests.support.sweeps import mark_exhaustive

# Bit flips in each region of each page.
FLIP_COUNT = int(os.environ.get("PEERMOE_TEST_FLIP_COUNT", "2"))
PAGE_BYTES = 4096
CHAIN = build_chain(clinic_count=3, round_count=4)
HASHES = list_hashes(CHAIN)
RECORDS = [pair for batch in CHAIN for pair in batch.decode_records()]
SAVES = [pair for pair in RECORDS if isinstance(pair[1], ContributionSaved)]
SNAPSHOT_OFFSET = CHAIN[-1].snapshot_index - 1


class InlineEnvironment(Environment):
    """Without threads and fsyncs, which would take most of the time."""

    def create_worker(self, *_):
        return self

    async def run_function(self, function, *arguments, **keywords):
        return function(*arguments, **keywords)

    def open_database(self, path, schema, *, is_durable, check=None):
        return open_database(path, schema, is_durable=False, check=check)


def iterate_damaged_images(image):
    """Zero each page, and flip bits in its header, its cell pointers and its cells."""
    generator = random.Random(0)
    for start in range(0, len(image), PAGE_BYTES):
        yield f"zeroed-{start}", image[:start] + bytes(PAGE_BYTES) + image[start + PAGE_BYTES :]
        used_offsets = [offset for offset in range(PAGE_BYTES) if image[start + offset]] or [0]
        for region in (range(12), range(12, 128), used_offsets) * FLIP_COUNT:
            offset, bit = start + generator.choice(region), generator.randrange(8)
            damaged = bytearray(image)
            damaged[offset] ^= 1 << bit
            yield f"flipped-{offset}-{bit}", damaged
    yield "truncated", image[: len(image) // 2]


def read_image(path):
    with closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    return path.read_bytes()


async def damage_copies(source_file, is_running, open_node, check_node):
    """Return how often `check_node` saw a repair (True), or no effect (False)."""
    image, outcomes = read_image(source_file), Counter()
    path = source_file.parent / "copy" / source_file.name
    path.parent.mkdir()
    for description, damaged in iterate_damaged_images(image):
        path.write_bytes(image if is_running else damaged)
        tasks = TaskOwner()
        try:
            node = open_node(path.parent, tasks)
            if is_running:
                path.write_bytes(damaged)
            outcomes[await check_node(node)] += 1
        except InputError as error:
            # A higher version in the file's header cannot be told from the file of a later release.
            if not ("format version" in str(error) or "readonly" in str(error)):
                raise
        except Exception as error:
            error.add_note(description)
            raise
        finally:
            await tasks.cancel_tasks()
        for file in path.parent.iterdir():
            file.unlink()
    return outcomes


async def check_archive(archive):
    refusals = []

    async def retry_read(read, *arguments):
        """After a refusal, copy the history as the witnesses would."""
        for _ in range(8):
            try:
                result = read(*arguments)
                return await result if asyncio.iscoroutine(result) else result
            except RefusalError as error:
                refusals.append(error)
                await archive.read_tail()
                await archive.prepend_history(CHAIN[: archive.first_index - 1])
        raise AssertionError(f"no repair: {refusals[-1]}")

    for sequence, record in SAVES:
        assert await retry_read(archive.lookup_identity, record.contribution_id, 0) == (sequence, record)
    assert await retry_read(archive.lookup_identity, "unknown:0:0", 0) is None
    for sequence in sorted({0, *(batch.last_sequence for batch in CHAIN)}):
        assert (await retry_read(archive.read_records, sequence, 0))[:1] == RECORDS[sequence : sequence + 1]
    # A Zstandard frame has unused bits, which change neither the content nor the hash.
    assert list_hashes(await retry_read(archive.read_batches, 1, 1 << 30)) == HASHES
    return bool(refusals)


@pytest.mark.exhaustive
@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
async def test_damaged_coordinator_database_is_repaired_and_changes_no_answer(tmp_path, is_running):
    def add_batches(archive, batches, starts_at_snapshot):
        for batch in batches:
            is_first = starts_at_snapshot and batch is batches[0]
            archive.add_batch(batch, batch.decode_records(), starts_at_snapshot=is_first)

    def open_archive(directory, tasks):
        return Archive(directory, CHAIN[0], tasks, InlineEnvironment())

    async def recover_and_check(archive):
        tail = await archive.read_tail()
        assert list_hashes(tail) in (HASHES[:1], HASHES[SNAPSHOT_OFFSET:-2])
        is_empty = tail == CHAIN[:1]
        add_batches(archive, CHAIN[SNAPSHOT_OFFSET if is_empty else -2 :], is_empty)
        return await check_archive(archive)

    add_batches(source := open_archive(tmp_path, tasks := TaskOwner()), CHAIN[:-2], True)
    await source.read_tail()
    await tasks.cancel_tasks()
    outcomes = await damage_copies(tmp_path / "ledger.sqlite", is_running, open_archive, recover_and_check)
    print(outcomes)
    assert outcomes[True] > 20


async def check_witness(store):
    """The witness has its promise and every batch that it claims, or else it is empty and does not vote."""
    with contextlib.suppress(RefusalError):
        await store.handle_request(Promise(0, ""))
    reply = await store.handle_request(Promise(0, ""))
    if reply.is_voter:
        assert (reply.promised_epoch, reply.position.first_index) == (5, 1)
        assert reply.position.last_hash == HASHES[-2]
        with contextlib.suppress(RefusalError):
            assert (await store.handle_request(Promise(5, "nonce"))).is_accepted
            # A delayed repeat must not truncate the batches after it.
            await store.handle_request(Append(5, CHAIN[SNAPSHOT_OFFSET:-2], True))
            reply = await store.handle_request(Append(5, CHAIN[-1:], False))
            assert (reply.is_accepted, reply.position.last_hash) == (True, HASHES[-1])
            index, repair_count = len(CHAIN), 0
            while index:
                reply = await store.handle_request(ReadBatches(index, 1 << 30, True))
                if (first_index := reply.position.first_index) > 1:
                    repair_count += 1
                    assert repair_count < 8
                    await store.handle_request(PrependHistory(CHAIN[: first_index - 1]))
                    continue
                assert reply.batches
                assert list_hashes(reply.batches) == HASHES[index - len(reply.batches) : index]
                index -= len(reply.batches)
            return repair_count > 0
    reply = await store.handle_request(Promise(0, ""))
    assert (reply.is_voter, reply.position.last_index) == (False, 0)
    return True


def open_witness(directory, tasks):
    return WitnessStore(directory, tasks, InlineEnvironment())


@pytest.fixture
def witness_file(tmp_path):
    with closing(open_database(tmp_path / "witness.sqlite", LOG_SCHEMA, is_durable=False)) as database:
        witness = Witness(database)
        for request in (Promise(5, "nonce"), Append(5, CHAIN[:-1], True), Admit(5)):
            witness.handle_request(request)
        for _ in range(2):
            witness.store_segment(encode_segment(witness.log.list_compactable_batches(4000)))
    return tmp_path / "witness.sqlite"


@pytest.mark.parametrize(
    "is_running", mark_exhaustive([False, True], excluding=[True]), ids=["stopped", "running"]
)
async def test_damaged_witness_database_is_repaired_and_changes_no_answer(witness_file, is_running):
    outcomes = await damage_copies(witness_file, is_running, open_witness, check_witness)
    print(outcomes)
    assert outcomes[True] > 20


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE log_state SET promised_epoch = 4",
        "UPDATE log_state SET first_index = 0",
        "DELETE FROM batches WHERE batch_index = (SELECT MAX(batch_index) FROM batches)",
    ],
)
async def test_witness_with_a_changed_promise_or_bound_stops_voting(witness_file, statement):
    store = open_witness(witness_file.parent, tasks := TaskOwner())
    await tasks.cancel_tasks()
    with closing(sqlite3.connect(witness_file, isolation_level=None)) as database:
        database.execute(statement)
    assert await check_witness(store)


async def test_one_copy_of_the_history_repairs_every_damaged_row(tmp_path):
    tasks = TaskOwner()
    archive = Archive(tmp_path, CHAIN[0], tasks, InlineEnvironment())
    for batch in CHAIN:
        archive.add_batch(batch, batch.decode_records(), starts_at_snapshot=batch is CHAIN[0])
    await archive.read_tail()
    with closing(sqlite3.connect(tmp_path / "ledger.sqlite")) as database, database:
        query = "UPDATE batches SET hash = x'00' WHERE batch_index % 2 = 0 AND batch_index <= ?"
        assert database.execute(query, (SNAPSHOT_OFFSET,)).rowcount > 2
    with pytest.raises(RefusalError, match="still copying"):
        await archive.read_batches(1, 1 << 30)
    await archive.prepend_history(CHAIN[: archive.first_index - 1])
    assert list_hashes(await archive.read_batches(1, 1 << 30)) == HASHES
    await tasks.cancel_tasks()
