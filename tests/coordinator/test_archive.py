import asyncio
import sqlite3
from unittest import mock

import pytest

from peermoe.coordinator.archive import Archive
from peermoe.errors import RefusalError
from peermoe.ledger.batch import create_genesis_batch, encode_payload
from peermoe.ledger.delta_history import format_digest_key
from peermoe.ledger.log import BatchLog
from peermoe.ledger.membership import Membership
from peermoe.ledger.replication import Replication
from peermoe.runtime.tasks import TaskOwner
from tests.ledger.builders import build_commit, build_save, create_genesis, create_joined_state

GENESIS = create_genesis_batch(create_genesis())
SAVE = build_save(create_joined_state())
SAVE_BATCH = Replication(Membership(("w1",)), 1, "nonce", [GENESIS]).append_batch(encode_payload([SAVE]), 2)


@pytest.fixture
async def tasks():
    yield (tasks := TaskOwner())
    await tasks.cancel_tasks()


@pytest.fixture
async def archive(tmp_path, tasks):
    archive = Archive(tmp_path, GENESIS, tasks)
    archive.add_batch(GENESIS, GENESIS.decode_records(), starts_at_snapshot=True)
    return archive


async def test_lookup_covers_the_batches_that_are_not_written_yet(archive):
    with pytest.raises(RefusalError, match="still copying"):
        archive.lookup_identity("b:0:0", 1)
    await archive.read_tail()
    archive.add_batch(SAVE_BATCH, SAVE_BATCH.decode_records())
    assert archive.lookup_identity("a:0:0", 2) == (2, SAVE)
    assert archive.lookup_identity("b:0:0", 2) is None
    with pytest.raises(RefusalError, match="still copying"):
        archive.lookup_identity("b:0:0", 3)


async def test_corruption_that_is_detected_during_a_lookup_proves_no_absence(archive):
    archive.add_batch(SAVE_BATCH, SAVE_BATCH.decode_records())
    await archive.read_tail()

    def detect_corruption():
        # As the worker's thread does, just after the lookup has read `has_history`.
        archive._corruption = sqlite3.DatabaseError("malformed")
        return True

    with (
        mock.patch.object(Archive, "has_history", mock.PropertyMock(side_effect=detect_corruption)),
        pytest.raises(RefusalError, match="still copying"),
    ):
        archive.lookup_identity("a:0:0", 2)


async def test_full_disk_does_not_stop_the_copy_of_the_history(tmp_path, tasks):
    archive = Archive(tmp_path, GENESIS, tasks)
    archive.add_batch(SAVE_BATCH, (), starts_at_snapshot=True)
    await archive.read_tail()
    with mock.patch.object(BatchLog, "_insert_batch", side_effect=sqlite3.OperationalError("disk is full")):
        await archive.prepend_history([GENESIS])
    assert archive.first_index == 2
    await archive.prepend_history([GENESIS])
    assert await archive.read_batches(1, 1 << 20) == [GENESIS, SAVE_BATCH]


async def test_corruption_during_a_write_replaces_the_database(archive, tmp_path):
    with (
        mock.patch.object(BatchLog, "extend_chain", side_effect=sqlite3.DatabaseError("malformed")),
        pytest.raises(RefusalError, match="still copying"),
    ):
        await archive.read_batches(1, 0)
    assert await archive.read_batches(1, 0) == [GENESIS]
    assert list(tmp_path.glob("corrupt-*-ledger.sqlite"))


async def test_shutdown_writes_the_last_batches(archive, tasks, tmp_path):
    tasks.start_service(archive.flush_on_shutdown())
    await asyncio.sleep(0)
    archive.add_batch(SAVE_BATCH, SAVE_BATCH.decode_records())
    await tasks.cancel_tasks()
    restarted = Archive(tmp_path, GENESIS, tasks)
    assert await restarted.read_tail() == [GENESIS, SAVE_BATCH]
    assert restarted.lookup_identity("a:0:0", 2) == (2, SAVE)


async def test_index_of_release_0_2_0_gains_the_version_digests(archive, tmp_path, tasks):
    state = create_joined_state()
    state.apply_record(SAVE)
    commit = build_commit(state)
    batch = Replication(Membership(("w1",)), 1, "nonce", [GENESIS]).append_batch(
        encode_payload([SAVE, commit]), 3
    )
    key = format_digest_key(0, commit.digest)
    with mock.patch("peermoe.coordinator.save_index.list_lookup_keys", return_value=[]):
        archive.add_batch(batch, batch.decode_records())
        await archive.read_tail()
    assert archive.list_records(key, 3) == []
    archive._database.execute("DROP TABLE indexed_digests")
    assert Archive(tmp_path, GENESIS, tasks).list_records(key, 3) == [(3, commit)]
