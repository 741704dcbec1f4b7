"""Files as the first release stored them. Every later release must still open them."""

import shutil
import zlib
from pathlib import Path
from typing import get_args

import msgspec
import numpy as np
import pytest

from peermoe.audit.chain import ChainVerifier
from peermoe.blobs.codec import get_encoding
from peermoe.blobs.store import BlobStore
from peermoe.coordinator.archive import Archive
from peermoe.errors import InputError
from peermoe.ledger.batch import Batch, create_genesis_batch, is_chained, replay_batches
from peermoe.ledger.log import LOG_SCHEMA
from peermoe.ledger.records import Record, load_genesis
from peermoe.ledger.witness import Promise, ReadBatches, Witness
from peermoe.model.layout import Layout
from peermoe.protocol.control import Declaration
from peermoe.runtime.tasks import TaskOwner
from peermoe.storage.database import open_database
from tests.formats.write_fixtures import VECTOR


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(Path(__file__).parent / "version_1", tmp_path / "state")


@pytest.fixture
def batches(directory):
    return msgspec.msgpack.decode((directory / "batches.msgpack").read_bytes(), type=list[Batch])


def test_genesis_file_gives_the_first_record_of_the_chain(directory, batches):
    genesis = load_genesis(directory / "genesis.json")
    assert (genesis.encoding, genesis.model.expert_shapes) == ("int4", {"weight": (69,)})
    assert batches[0].decode_records() == [(1, genesis)]
    assert is_chained(batches)


async def test_network_founded_with_another_zlib_build_opens(directory, batches, tmp_path):
    """Builds differ in how they split stored blocks, which changed the hash of the first batch."""
    compressor, content = zlib.compressobj(0), batches[0].decompress_payload()
    payload = compressor.compress(content[:100]) + compressor.flush(zlib.Z_FULL_FLUSH)
    payload += compressor.compress(content[100:]) + compressor.flush()
    first = msgspec.structs.replace(batches[0], payload=payload)
    chain = [first, msgspec.structs.replace(batches[1], previous_hash=first.compute_hash())]
    founder = Archive(tmp_path, first, tasks := TaskOwner())
    for batch in chain:
        founder.add_batch(batch, (), starts_at_snapshot=batch is first)
    await founder.read_tail()

    genesis = load_genesis(directory / "genesis.json")
    assert await Archive(tmp_path, create_genesis_batch(genesis), tasks).read_tail() == chain
    ChainVerifier(genesis).verify_batch(first)
    with pytest.raises(InputError, match="belongs to another network"):
        Archive(tmp_path, create_genesis_batch(msgspec.structs.replace(genesis, network="other")), tasks)
    await tasks.cancel_tasks()


def test_records_and_snapshot_give_the_same_state(batches):
    record_types = {type(record) for batch in batches for _, record in batch.decode_records()}
    assert len(record_types & set(get_args(Record))) == 14
    state = replay_batches(batches)
    restored = replay_batches(batches[2:])
    # Only the records show that the rollback came before the end of round 1.
    assert (state.legacy.ambiguous_rounds, restored.legacy.ambiguous_rounds.pop()) == (set(), 1)
    assert restored == state
    assert (state.sequence, state.round_number, state.revoked_keys) == (21, 1, {"key-e"})
    assert {lineage: state.get_head(lineage).number for lineage in state.lineages} == {
        -1: 0,
        0: 3,
        1: 0,
        2: 2,
    }
    assert [identity for chain in state.lineages.values() for identity in chain.pending] == ["c:1:0", "b:0:2"]


def test_witness_database_keeps_its_promise_and_log(directory, batches):
    witness = Witness(open_database(directory / "witness.sqlite", LOG_SCHEMA, is_durable=True))
    assert [witness.handle_request(Promise(2, nonce)).is_accepted for nonce in ("other", "nonce")] == [
        False,
        True,
    ]
    reply = witness.handle_request(ReadBatches(1, 1 << 20))
    assert (reply.batches, reply.is_voter) == (batches, True)


async def test_coordinator_database_keeps_its_log_and_identities(directory, batches):
    archive = Archive(directory, batches[0], tasks := TaskOwner())
    assert await archive.read_tail() == batches
    sequence, record = archive.lookup_identity("a:0:0", 0)
    assert (sequence, record.holders) == (9, ("b", "c"))
    await tasks.cancel_tasks()


async def test_blob_database_keeps_its_pins_and_their_metadata(directory):
    store = BlobStore(directory, None, tasks := TaskOwner())
    pins = {pin.clinic: pin for pin in store.pins}
    assert msgspec.msgpack.decode(store.pins[pins["a"]], type=Declaration).get_pin("a") == pins["a"]
    assert msgspec.msgpack.decode(store.pins[pins["b"]]) == 5.9
    assert await store.read_blob(pins["b"].digest) == (directory / "contribution.int4").read_bytes()
    assert (pins[""].base_version, pins[""].lineage) == (1, 2)
    assert await store.read_blob(pins[""].digest) == Layout({"weight": (69,)}).build_file({"weight": VECTOR})
    await tasks.cancel_tasks()


@pytest.mark.parametrize("name", ["float32", "int16", "int8", "int4", "int2"])
def test_contribution_decodes_and_is_encoded_to_the_same_bytes(directory, name):
    blob = (directory / f"contribution.{name}").read_bytes()
    np.testing.assert_allclose(get_encoding(name).decode_blob(blob, 69), VECTOR, rtol=2**-7)
    assert get_encoding(name).encode_vector(VECTOR) == blob
