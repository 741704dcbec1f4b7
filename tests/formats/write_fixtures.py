"""Writes the fixtures of the current stored formats into a new directory. Old fixtures are never rewritten.

python -m tests.formats.write_fixtures tests/formats/version_N
"""

import asyncio
import contextlib
import sqlite3
import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from peermoe.blobs.codec import ENCODINGS
from peermoe.blobs.store import BlobStore, Entry, Pin, compute_digest
from peermoe.coordinator.archive import Archive
from peermoe.enrolment.genesis import write_genesis
from peermoe.ledger import records
from peermoe.ledger.batch import create_genesis_batch, encode_payload
from peermoe.ledger.log import LOG_SCHEMA
from peermoe.ledger.membership import Membership
from peermoe.ledger.replication import Replication
from peermoe.ledger.state import create_state
from peermoe.ledger.witness import Append, Promise, Witness
from peermoe.model.layout import Layout
from peermoe.protocol.control import Declaration
from peermoe.runtime.tasks import TaskOwner
from peermoe.storage.database import open_database
from tests.ledger.builders import CLINICS, build_commit, build_save, create_digest, create_genesis

# Every encoding represents these values exactly, except for the rounding of its scale.
VECTOR = np.tile(np.array([0.875, 0.0, -0.875], np.float32), 23)


def iterate_records(state):
    """Yield every record type. The caller applies each record before it asks for the next."""
    yield records.EpochStarted(epoch=1)
    yield records.NodeEnrolled(name="e", role="clinic", key="key-e", invitation="token")
    yield from (records.ClinicJoined(clinic=clinic, key=f"key-{clinic}") for clinic in CLINICS)
    yield records.RoundOpened(round=1, opened_at=1.5, run="fixture", training=True)
    yield build_save(state)
    yield records.HoldersChanged(
        expert=0, lineage=0, digest=build_save(state).digest, holders=("c", "d"), contribution_id="a:0:0"
    )
    yield build_commit(state, step_digest=create_digest("step"), remainder_digest=create_digest("remainder"))
    for lineage in (2, 3):
        yield records.LineageSplit(expert=0, lineage=lineage, source=0, round=1)
    yield build_commit(state, 2)
    yield records.ClinicsMoved(expert=0, lineage=2, clinics=("b",))
    yield records.LineageClosed(expert=0, lineage=3)
    yield records.VersionRolledBack(
        expert=0,
        lineage=0,
        version=3,
        parent_version=1,
        restored_version=0,
        digest=create_digest(0),
        round=1,
        holders=("c", "d"),
        retired_contributions=(),
    )
    yield records.NodeRevoked(name="e", role="clinic", keys=("key-e",), reason="revoked")
    yield build_save(state, "b")
    yield records.RoundClosed(round=1)


def create_batches(genesis):
    """Return the genesis batch, a batch of records, a snapshot, and one more batch."""
    state, batches = create_state(genesis), [create_genesis_batch(genesis)]
    replication = Replication(Membership(tuple(genesis.witnesses)), 1, "nonce", batches)
    applied = [record for record in iterate_records(state) if state.apply_record(record)]
    batches.append(replication.append_batch(encode_payload(applied), state.sequence))
    batches.append(replication.append_batch(encode_payload(state), state.sequence, is_snapshot=True))
    batches.append(replication.append_batch(encode_payload([build_save(state, "c", 1)]), state.sequence + 1))
    return batches


async def write_databases(directory, batches):
    tasks = TaskOwner()
    witness = Witness(open_database(directory / "witness.sqlite", LOG_SCHEMA, is_durable=True))
    witness.handle_request(Append(1, batches, True))
    witness.handle_request(Promise(2, "nonce"))
    archive = Archive(directory, batches[0], tasks)
    for batch in batches:
        archive.add_batch(batch, batch.decode_records(), starts_at_snapshot=batch.index == 1)
    await archive.read_tail()
    blob = ENCODINGS["int4"].encode_vector(VECTOR)
    declaration = Declaration(0, 3, create_digest(0), compute_digest(blob), 10)
    weights = Layout({"weight": VECTOR.shape}).build_file({"weight": VECTOR})
    await BlobStore(directory, None, tasks).put_blobs(
        [
            Entry(declaration.get_pin("a"), blob, msgspec.msgpack.encode(declaration)),
            Entry(declaration.get_pin("b"), blob, msgspec.msgpack.encode(5.9)),
            Entry(Pin(0, 1, compute_digest(weights), lineage=2), weights),
        ]
    )
    await tasks.cancel_tasks()


def write_fixtures(output_directory):
    output_directory.mkdir()
    genesis = create_genesis(expert_length=VECTOR.size)
    write_genesis(output_directory / "genesis.json", genesis)
    (output_directory / "batches.msgpack").write_bytes(
        msgspec.msgpack.encode(batches := create_batches(genesis))
    )
    for name, encoding in ENCODINGS.items():
        (output_directory / f"contribution.{name}").write_bytes(encoding.encode_vector(VECTOR))
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(write_databases(Path(directory), batches))
        for path in Path(directory).glob("*.sqlite"):
            with contextlib.closing(sqlite3.connect(path)) as database:
                database.execute("VACUUM INTO ?", (str(output_directory / path.name),))


if __name__ == "__main__":
    write_fixtures(Path(sys.argv[1]))
