"""A witness's compact history decodes to the same chain, whatever the records' fields."""

import asyncio
import math
import random
import sqlite3
import tracemalloc
from contextlib import closing
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.ledger import Workload
from peermoe.audit.chain import ChainVerifier
from peermoe.clinic.witness_link import WitnessLink
from peermoe.clinic.witness_store import WitnessStore
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.errors import RefusalError
from peermoe.ledger.batch import Batch, compress_content, create_genesis_batch, encode_payload, replay_batches
from peermoe.ledger.columns import decode_columns, encode_columns
from peermoe.ledger.membership import Membership
from peermoe.ledger.records import EpochStarted
from peermoe.ledger.replication import Replication
from peermoe.ledger.segment import decode_segment, encode_segment
from peermoe.ledger.witness import DATABASE_NAME, Append, PrependHistory, Promise, ReadBatches
from peermoe.runtime.tasks import TaskOwner
from tests.ledger.builders import create_genesis

GENESIS = create_genesis(expert_count=16)
SCALARS = st.one_of(
    st.none(),
    st.booleans(),
    st.integers(-(1 << 63), (1 << 64) - 1),
    st.floats(allow_nan=False).filter(bool),
    st.binary(max_size=3),
    st.sampled_from(["", "a", "a:1", "b:2", "a:1:2", "0" * 64, "ab" * 32, "AB" * 32, "é"]),
)
VALUES = st.recursive(
    SCALARS,
    lambda items: st.lists(items, max_size=6) | st.dictionaries(st.sampled_from(["type", "x", 1]), items),
)


def build_chain(clinic_count, round_count):
    """Return a chain with a snapshot after each round, in which every batch names the latest one."""
    chain = [create_genesis_batch(GENESIS)]
    state = replay_batches(chain)
    workload = Workload(state, clinic_count, batch_count=10)

    def append_batch(content):
        last, is_snapshot = chain[-1], content is state
        for record in () if is_snapshot else content:
            state.apply_record(record)
        chain.append(
            Batch(
                index=last.index + 1,
                epoch=1,
                previous_hash=last.compute_hash(),
                last_sequence=state.sequence,
                snapshot_index=last.index if last.is_snapshot else last.snapshot_index,
                is_snapshot=is_snapshot,
                payload=encode_payload(content),
            )
        )

    append_batch([EpochStarted(epoch=1), *workload.list_joins()])
    for _ in range(round_count):
        for group in workload.iterate_round():
            append_batch(group)
        append_batch(state)
    return chain


def list_hashes(batches):
    return [batch.compute_hash() for batch in batches]


@settings(derandomize=True, max_examples=150, deadline=None, database=None)
@given(st.lists(VALUES, max_size=5), st.integers(0, 40))
def test_any_values_decode_to_the_same_bytes(pool, count):
    values = random.Random(count).choices(pool, k=count) if pool else []
    assert msgspec.msgpack.encode(decode_columns(encode_columns(values))) == msgspec.msgpack.encode(values)


def test_segment_takes_under_47_bytes_a_contribution_and_passes_the_audit():
    """That is 4 GB a year for 1,200 clinics with hourly rounds."""
    chain = build_chain(clinic_count=300, round_count=6)
    segment = encode_segment(chain[2:])
    assert len(segment.content) / (300 * 8 * 6) < 47
    decoded, verifier = [*chain[:2], *decode_segment(segment)], ChainVerifier(GENESIS)
    for batch in decoded:
        verifier.verify_batch(batch)
    assert verifier.last_hash == chain[-1].compute_hash()
    assert [batch.decode_records() for batch in decoded] == [batch.decode_records() for batch in chain]


def test_segment_keeps_equal_values_with_different_bytes():
    batch = Replication(Membership(("w",)), 1, "", [create_genesis_batch(GENESIS)]).append_batch(
        compress_content(msgspec.msgpack.encode([{"norm": value} for value in (0.0, -0.0, math.nan) * 20])),
        61,
    )
    assert decode_segment(encode_segment([batch])) == [batch]


def test_segment_keeps_the_first_release_s_batches():
    content = (Path(__file__).parents[1] / "formats" / "version_1" / "batches.msgpack").read_bytes()
    batches = msgspec.msgpack.decode(content, type=list[Batch])
    assert decode_segment(encode_segment(batches)) == batches


async def read_history(store):
    batches = []
    while page := (await store.handle_request(ReadBatches(len(batches) + 1, 1 << 20))).batches:
        batches += page
    return batches


@pytest.fixture
async def compacted(tmp_path):
    """A running witness with several segments, its chain, and another connection to its database."""
    chain, tasks = build_chain(clinic_count=10, round_count=8), TaskOwner()
    store = WitnessStore(tmp_path, tasks, HOST_ENVIRONMENT, get_segment_bytes=lambda: 30_000)
    await store.handle_request(Append(1, chain, True))
    with closing(sqlite3.connect(tmp_path / DATABASE_NAME, isolation_level=None)) as database:
        async with asyncio.timeout(60):
            while await store._run_operation(lambda witness: witness.log.list_compactable_batches(30_000)):
                await asyncio.sleep(0.01)
        # Operations run in order, so the compactor's last read ends before a test damages the rows.
        await store._run_operation(lambda _: None)
        assert database.execute("SELECT COUNT(*) FROM segments").fetchone()[0] >= 3
        yield store, chain, database
    await tasks.cancel_tasks()


async def test_witness_serves_its_compacted_history_and_recovers_from_rows(compacted):
    store, chain, _ = compacted
    assert list_hashes(await read_history(store)) == list_hashes(chain)
    reply = await store.handle_request(
        ReadBatches(chain[chain[-1].snapshot_index - 1].snapshot_index, 1 << 20)
    )
    assert reply.batches == chain[-len(reply.batches) :]


async def test_damaged_segment_becomes_missing_history(compacted):
    store, chain, database = compacted
    first_index, last_index = database.execute("SELECT * FROM segments LIMIT 1 OFFSET 1").fetchone()[:2]
    database.execute("UPDATE segments SET content = x'00' WHERE last_index = ?", (last_index,))
    reply = await store.handle_request(ReadBatches(last_index, 1 << 20, True))
    assert (reply.batches, reply.position.first_index) == ([], last_index + 1)
    reply = await store.handle_request(PrependHistory(chain[first_index - 3 : last_index]))
    assert reply.position.first_index == 1
    assert list_hashes(await read_history(store)) == list_hashes(chain)


async def test_start_reads_no_history_and_later_damage_becomes_missing_history(compacted, tmp_path):
    _, chain, database = compacted
    (index,) = database.execute("SELECT MIN(batch_index) FROM batches").fetchone()
    database.execute("UPDATE batches SET content = x'00' WHERE batch_index = ?", (index,))
    store = WitnessStore(tmp_path, tasks := TaskOwner(), HOST_ENVIRONMENT)
    await tasks.cancel_tasks()
    assert (await store.handle_request(Promise(0, ""))).position.last_index == len(chain)
    reply = await store.handle_request(ReadBatches(index, 1))
    assert index not in [batch.index for batch in reply.batches]
    assert (reply.position.first_index, reply.position.last_index) == (index + 1, len(chain))
    assert (await store.handle_request(PrependHistory([chain[index - 1]]))).position.first_index == 1
    assert list_hashes(await read_history(store)) == list_hashes(chain)


async def test_failed_allocation_does_not_empty_the_witness(compacted):
    store, chain, _ = compacted
    with (
        mock.patch("peermoe.ledger.log.decode_segment", side_effect=MemoryError),
        pytest.raises(RefusalError),
    ):
        await store.handle_request(ReadBatches(1, 1))
    assert (await store.handle_request(Promise(0, ""))).position.last_index == len(chain)
    assert list_hashes(await read_history(store)) == list_hashes(chain)


async def test_witness_of_a_small_network_compacts_in_little_memory(tmp_path):
    chain, tasks = build_chain(clinic_count=12, round_count=60), TaskOwner()
    dialer = mock.Mock(clinic_count=12, report_reconnections=mock.AsyncMock())
    store = WitnessLink(tmp_path, mock.Mock(), [], dialer, tasks, HOST_ENVIRONMENT)._store
    await tasks.cancel_tasks()
    await store.handle_request(Append(1, chain, True))
    tracemalloc.start()
    try:
        assert await store._compact_segment()
        assert tracemalloc.get_traced_memory()[1] < 16e6
    finally:
        tracemalloc.stop()
