from unittest import mock

import pytest

from peermoe.coordinator.archive import Archive
from peermoe.errors import RefusalError
from peermoe.ledger.records import ContributionSaved
from peermoe.runtime.tasks import TaskOwner
from tests.formats.write_fixtures import create_batches
from tests.ledger.builders import create_genesis

GENESIS, RECORDS, SNAPSHOT, LAST = create_batches(create_genesis())


@pytest.fixture
async def archive(tmp_path):
    yield Archive(tmp_path, GENESIS, tasks := TaskOwner())
    await tasks.cancel_tasks()


def add_batches(archive, *batches):
    for batch in batches:
        archive.add_batch(batch, batch.decode_records(), starts_at_snapshot=batch in (GENESIS, SNAPSHOT))


async def test_absence_is_not_claimed_until_the_history_behind_a_snapshot_is_copied(archive):
    add_batches(archive, SNAPSHOT, LAST)
    for _ in ("before the write", "after the write"):
        with pytest.raises(RefusalError, match="still copying"):
            archive.lookup_identity("a:0:0", LAST.last_sequence)
        await archive.read_tail()
    await archive.prepend_history([GENESIS, RECORDS])
    assert archive.lookup_identity("a:0:0", LAST.last_sequence)[1].holders == ("b", "c")
    assert archive.lookup_identity("d:0:0", LAST.last_sequence) is None


async def test_repeated_lookups_scan_an_unwritten_batch_once(archive):
    add_batches(archive, GENESIS, RECORDS)
    expected = archive.lookup_identity("a:0:0", RECORDS.last_sequence)
    with mock.patch.object(ContributionSaved, "list_lookup_keys") as list_lookup_keys:
        assert archive.lookup_identity("a:0:0", RECORDS.last_sequence) == expected
    assert expected[1].contribution_id == "a:0:0"
    assert not list_lookup_keys.called
