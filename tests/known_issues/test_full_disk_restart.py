import os
from contextlib import suppress

from peermoe.errors import InputError
from tests.blobs.test_store import create_entry, open_store
from tests.support.damage import fail_writes
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A clinic that has run on a full disk can fail to restart")
async def test_store_opens_on_a_full_disk_with_a_pin_whose_file_is_deleted(tmp_path):
    entry, pins = create_entry(100_000), None
    async with open_store(tmp_path) as store:
        await store.put_blobs([entry])
    (tmp_path / "blobs" / entry.pin.digest).unlink()
    with fail_writes(os.getpid()), suppress(InputError):
        async with open_store(tmp_path) as store:
            pins = store.pins
    with expect_known_bug():
        assert pins == {}
