"""A holder writes a snapshot once, however many versions have it."""

import os

import pytest

from peermoe.blobs.package import list_stable_ranges
from peermoe.blobs.store import Entry, Pin, compute_digest
from tests.blobs.deltas import CODEC, Lineage, create_coordinates
from tests.blobs.test_store import open_store


@pytest.fixture(scope="module")
def entries():
    lineage = Lineage(CODEC, is_seeded=False)
    packages = [
        lineage.merge_deltas([create_coordinates(seed)], folds=seed % 2 == 0).package for seed in range(5)
    ]
    return [Entry(Pin(0, 0, compute_digest(data)), data, b"", list_stable_ranges(data)) for data in packages]


def count_file_bytes(directory):
    return sum(path.stat().st_size for path in (directory / "blobs").iterdir())


def find_part(directory):
    (path,) = (directory / "blobs").glob("*.part")
    return path


async def test_a_snapshot_is_written_once_and_deleted_with_its_last_version(tmp_path, entries):
    async with open_store(tmp_path) as store:
        await store.put_blobs(entries[:2])
    os.utime(find_part(tmp_path), (0, 0))
    async with open_store(tmp_path) as store:
        for old, new in zip(entries, entries[2:], strict=False):
            store.release_pins([old.pin])
            await store.put_blobs([new])
            assert count_file_bytes(tmp_path) < 1.05 * len(new.data)
        assert find_part(tmp_path).stat().st_mtime == 0
    async with open_store(tmp_path) as store:
        assert [await store.read_blob(entry.pin.digest) for entry in entries[3:]] == [
            e.data for e in entries[3:]
        ]
        store.release_pins(list(store.pins))
        await store.put_blobs([Entry(Pin(0, 0, compute_digest(b"small")), b"small")])
        assert count_file_bytes(tmp_path) == 0


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_every_version_of_a_damaged_snapshot_is_reported_and_can_be_stored_again(
    tmp_path, entries, is_deleted
):
    async with open_store(tmp_path) as store:
        await store.put_blobs(entries[:2])
        store.on_lost = (lost := []).extend
        if is_deleted:
            find_part(tmp_path).unlink()
            assert not await store.check_files()
        else:
            find_part(tmp_path).write_bytes(b"damaged")
            assert [await store.read_blob(entry.pin.digest) for entry in entries[:2]] == [None, None]
        assert set(lost) == {entry.pin for entry in entries[:2]}
        await store.put_blobs(entries[1:3])
        assert await store.read_blob(entries[1].pin.digest) == entries[1].data


async def test_a_new_version_does_not_rely_on_a_snapshot_whose_damage_is_unnoticed(tmp_path, entries):
    async with open_store(tmp_path) as store:
        await store.put_blobs(entries[:1])
        find_part(tmp_path).write_bytes(bytes(find_part(tmp_path).stat().st_size))
        await store.put_blobs(entries[1:2])
        assert [await store.read_blob(entry.pin.digest) for entry in entries[:2]] == [
            e.data for e in entries[:2]
        ]


@pytest.mark.parametrize("content", [b"", b"\x91\xa2..", b"\x91\x01", b"\xc1"])
async def test_a_damaged_list_of_parts_loses_only_its_version(tmp_path, entries, content):
    async with open_store(tmp_path) as store:
        await store.put_blobs(entries[:2])
    (tmp_path / "blobs" / entries[0].pin.digest).write_bytes(content)
    async with open_store(tmp_path) as store:
        assert list(store.pins) == [entries[1].pin]
        assert await store.read_blob(entries[1].pin.digest) == entries[1].data
