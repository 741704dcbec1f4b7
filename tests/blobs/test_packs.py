import contextlib
import errno
import io
import os
import shutil
from pathlib import Path
from unittest import mock

import pytest

from peermoe.errors import InputError, RefusalError
from peermoe.storage.database import open_database
from tests.blobs.test_store import corrupt_blob, create_entry, open_store

ENTRIES = [create_entry(54_000, seed) for seed in range(100)]


def list_files(directory):
    return sorted((directory / "blobs").iterdir())


async def read_blobs(store, entries):
    return [await store.read_blob(entry.pin.digest) == entry.data for entry in entries]


async def release_entries(store, entries):
    store.release_pins(entry.pin for entry in entries)
    await store.put_blobs([])


async def test_contributions_share_files_that_are_deleted_with_their_last_blob(tmp_path):
    async with open_store(tmp_path) as store:
        for entry in ENTRIES[:50]:
            await store.put_blobs([entry])
        await store.put_blobs(ENTRIES[50:])
        assert len(list_files(tmp_path)) <= 4
        await release_entries(store, ENTRIES[1:-1])
        assert len(list_files(tmp_path)) == 2
    async with open_store(tmp_path) as store:
        assert await read_blobs(store, ENTRIES) == [True, *[False] * 98, True]
        await release_entries(store, ENTRIES)
        assert list_files(tmp_path) == []


async def test_release_without_packs_refuses_the_store(tmp_path):
    async with open_store(tmp_path) as store:
        await store.put_blobs(ENTRIES[:1])
    # Release 0.5.0 had two versions.
    with pytest.raises(InputError, match="this release reads 2"):
        open_database(tmp_path / "blobs.sqlite", ["", ""], is_durable=True)


async def test_under_a_disk_limit_each_release_frees_its_space(tmp_path):
    async with open_store(tmp_path, 10**7) as store:
        await store.put_blobs(ENTRIES[:3])
        await release_entries(store, ENTRIES[:2])
    assert [path.stat().st_size for path in list_files(tmp_path)] == [54_000]


async def test_a_confirmed_blob_was_fsynced_with_its_directory_entry(tmp_path):
    durable_sizes = {}

    def record_sync(descriptor):
        durable_sizes[os.readlink(f"/proc/self/fd/{descriptor}")] = os.fstat(descriptor).st_size

    async with open_store(tmp_path) as store:
        with mock.patch.multiple(os, fsync=record_sync, fdatasync=record_sync):
            for entry in ENTRIES[:3]:
                await store.put_blobs([entry])
                (path,) = list_files(tmp_path)
                assert entry.data in path.read_bytes()[: durable_sizes[str(path)]]
                assert str(path.parent) in durable_sizes


@pytest.mark.parametrize("offset", [0, 20, 41, 47, 1000])
async def test_damage_loses_only_its_own_record(tmp_path, offset):
    async with open_store(tmp_path) as store:
        await store.put_blobs(ENTRIES[:3])
    (path,) = list_files(tmp_path)
    content = bytearray(path.read_bytes())
    content[len(content) // 3 + offset] ^= 0x40
    # The second part is a torn append.
    path.write_bytes(content + content[:5000])
    async with open_store(tmp_path) as store:
        assert await read_blobs(store, ENTRIES[:3]) == [True, False, True]
        await store.put_blobs(ENTRIES[1:4])
    async with open_store(tmp_path) as store:
        assert all(await read_blobs(store, ENTRIES[:4]))


async def test_a_blob_that_is_stored_again_over_its_damaged_record_survives_reopening(tmp_path):
    async with open_store(tmp_path) as store:
        await store.put_blobs(ENTRIES[:2])
        corrupt_blob(tmp_path, ENTRIES[0])
        await store.put_blobs(ENTRIES[:1])
    async with open_store(tmp_path) as store:
        assert all(await read_blobs(store, ENTRIES[:2]))


async def test_a_failed_append_is_refused_and_keeps_the_earlier_records(tmp_path):
    async with open_store(tmp_path) as store:
        await store.put_blobs(ENTRIES[:1])
        for _ in range(2):
            with (
                mock.patch.object(os, "fdatasync", side_effect=OSError(errno.ENOSPC, "No space left")),
                pytest.raises(RefusalError, match="No space"),
            ):
                await store.put_blobs(ENTRIES[1:2])
        assert len(list_files(tmp_path)) == 1
        await store.put_blobs(ENTRIES[2:3])
    async with open_store(tmp_path) as store:
        assert await read_blobs(store, ENTRIES[:3]) == [True, False, True]


@pytest.mark.parametrize("change", [os.unlink, lambda path: os.truncate(path, 100), None])
async def test_a_pack_that_another_program_has_changed_is_reported_and_not_continued(tmp_path, change):
    async with open_store(tmp_path) as store:
        store.on_lost = (lost := []).extend
        await store.put_blobs(ENTRIES[:2])
        change(*list_files(tmp_path)) if change else shutil.rmtree(tmp_path / "blobs")
        with contextlib.suppress(RefusalError):
            await store.put_blobs(ENTRIES[2:3])
        await store.check_files()
        await store.put_blobs(ENTRIES[2:3])
        assert await read_blobs(store, ENTRIES[:3]) == [False, False, True]
        assert set(lost) == {entry.pin for entry in ENTRIES[:2]}


async def test_compaction_frees_the_released_blobs_beside_those_that_stay(tmp_path):
    kept = ENTRIES[::10]
    async with open_store(tmp_path) as store:
        await store.put_blobs(ENTRIES)
        await release_entries(store, [entry for entry in ENTRIES if entry not in kept])
        packs, paths = store._blob_files.packs, list_files(tmp_path)
        packs.compact_packs()
        assert list_files(tmp_path) == paths
        with mock.patch.object(os, "fdatasync", side_effect=OSError(errno.ENOSPC, "No space left")):
            packs.compact_packs()
        assert list_files(tmp_path) == paths
        packs.compact_packs()
        assert sum(path.stat().st_size for path in list_files(tmp_path)) < 1.1 * 54_000 * len(kept)
        assert all(await read_blobs(store, kept)) and not packs.sparse_names
    async with open_store(tmp_path) as store:
        assert all(await read_blobs(store, kept))


async def test_a_read_follows_a_blob_that_a_compaction_moves_meanwhile(tmp_path):
    async with open_store(tmp_path) as store:
        await store.put_blobs(ENTRIES[:2])
        await release_entries(store, ENTRIES[:1])
        (packs := store._blob_files.packs).compact_packs()

        def compact_and_open(*arguments, **options):
            patch.stop()
            packs.compact_packs()
            return open(*arguments, **options)

        (patch := mock.patch("peermoe.blobs.pack_files.open", compact_and_open, create=True)).start()
        assert await read_blobs(store, ENTRIES[1:2]) == [True]
        assert [path.name for path in list_files(tmp_path)] == ["2.pack"]


@pytest.mark.parametrize("code", [errno.EIO, errno.ENOSPC, errno.EROFS])
async def test_a_failed_fsync_at_the_start_keeps_the_blobs(tmp_path, code):
    async with open_store(tmp_path) as store:
        await store.put_blobs(ENTRIES[:3])
    with mock.patch.object(os, "fdatasync", side_effect=OSError(code, os.strerror(code))):
        async with open_store(tmp_path) as store:
            assert all(await read_blobs(store, ENTRIES[:3]))
    async with open_store(tmp_path) as store:
        assert all(await read_blobs(store, ENTRIES[:3]))


@pytest.mark.parametrize(
    ("failing_names", "expected_name"),
    [(["10.pack"], "9.pack"), (["9.pack"], "10.pack"), (["9.pack", "10.pack"], "9.pack")],
)
async def test_of_two_copies_the_start_keeps_the_fsynced_one_or_else_the_older(
    tmp_path, failing_names, expected_name
):
    def fail_sync(descriptor):
        if Path(os.readlink(f"/proc/self/fd/{descriptor}")).name in failing_names:
            raise OSError(errno.EIO, "Input/output error")

    async with open_store(tmp_path) as store:
        await store.put_blobs(ENTRIES[:1])
    (path,) = list_files(tmp_path)
    # A kill during a compaction leaves both.
    shutil.copy(path.rename(path.with_name("9.pack")), path.with_name("10.pack"))
    with mock.patch.object(os, "fdatasync", fail_sync):
        async with open_store(tmp_path) as store:
            assert await read_blobs(store, ENTRIES[:1]) == [True]
    assert [path.name for path in list_files(tmp_path)] == [expected_name]


@pytest.mark.parametrize("record_offset", [0, 8192])
async def test_an_unreadable_sector_at_the_start_loses_only_its_own_record(tmp_path, record_offset):
    async with open_store(tmp_path) as store:
        await store.put_blobs(ENTRIES[:3])
    (path,) = list_files(tmp_path)
    bad_offset = path.stat().st_size // 3 + record_offset

    class DamagedFile(io.FileIO):
        def read(self, size=-1):
            start, content = self.tell(), super().read(size)
            if start <= bad_offset < self.tell():
                raise OSError(errno.EIO, "Input/output error")
            return content

    with mock.patch.object(Path, "open", lambda path, *_, **__: DamagedFile(path)):
        async with open_store(tmp_path) as store:
            assert await read_blobs(store, ENTRIES[:3]) == [True, False, True]


async def test_a_pack_that_is_restored_from_an_older_backup_is_reported_without_a_read(tmp_path):
    async with open_store(tmp_path) as store:
        store.on_lost = (lost := []).extend
        await store.put_blobs(ENTRIES[:1])
        (path,) = list_files(tmp_path)
        backup = path.read_bytes()
        await store.put_blobs(ENTRIES[1:3])
        path.write_bytes(backup)
        assert not await store.check_files()
        assert set(lost) == {entry.pin for entry in ENTRIES[1:3]}
        assert list(store.pins) == [ENTRIES[0].pin]
