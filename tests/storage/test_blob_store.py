import asyncio
import contextlib
import random
import sqlite3

import pytest

from peermoe.errors import InputError, RefusalError
from peermoe.runtime.tasks import TaskOwner
from peermoe.storage.blob_store import BlobStore, Entry, Pin, compute_digest
from peermoe.storage.database import open_database

# One blob that is stored in the database, and one that is stored as a file.
for_both_sizes = pytest.mark.parametrize("size", [1000, 100_000])


def create_entry(size, seed=0, clinic="a"):
    data = random.Random(seed).randbytes(size)
    return Entry(Pin(0, 0, compute_digest(data), clinic), data, b"metadata")


@contextlib.asynccontextmanager
async def open_store(directory, limit_bytes=None):
    tasks = TaskOwner()
    try:
        yield BlobStore(directory, limit_bytes, tasks)
    finally:
        await tasks.cancel_tasks()


def corrupt_blob(directory, entry):
    altered = bytes([entry.data[0] ^ 1]) + entry.data[1:]
    if (path := directory / "blobs" / entry.pin.digest).exists():
        path.write_bytes(altered)
        return
    with contextlib.closing(sqlite3.connect(directory / "blobs.sqlite")) as database, database:
        database.execute("UPDATE blobs SET content = ? WHERE digest = ?", (altered, entry.pin.digest))


@for_both_sizes
async def test_blob_is_listed_only_once_written_and_survives_reopening(tmp_path, size):
    entry = create_entry(size)
    async with open_store(tmp_path) as store:
        write = asyncio.ensure_future(store.put_blobs([entry]))
        await asyncio.sleep(0)
        assert not store.pins
        await write
    async with open_store(tmp_path) as store:
        assert store.pins == {entry.pin: b"metadata"}
        assert await store.read_blob(entry.pin.digest) == entry.data


@for_both_sizes
async def test_blob_stays_until_its_last_pin_is_released(tmp_path, size):
    first, second = create_entry(size), create_entry(size, clinic="b")
    async with open_store(tmp_path) as store:
        await store.put_blobs([first, second])
        for entry, expected in ((first, first.data), (second, None)):
            store.release_pins([entry.pin])
            await store.put_blobs([])
            assert await store.read_blob(entry.pin.digest) == expected
    async with open_store(tmp_path) as store:
        assert (store.pins, store.sizes, list((tmp_path / "blobs").iterdir())) == ({}, {}, [])


@for_both_sizes
async def test_release_and_new_pin_of_one_blob_in_one_commit_keep_it(tmp_path, size):
    first, second = create_entry(size), create_entry(size, clinic="b")
    async with open_store(tmp_path) as store:
        await store.put_blobs([first])
        store.release_pins([first.pin])
        await store.put_blobs([second])
    async with open_store(tmp_path) as store:
        assert list(store.pins) == [second.pin]
        assert await store.read_blob(second.pin.digest) == second.data


@for_both_sizes
async def test_corrupt_blob_is_reported_and_can_be_stored_again(tmp_path, size):
    entry, lost = create_entry(size), []
    async with open_store(tmp_path) as store:
        store.on_lost = lost.extend
        await store.put_blobs([entry])
        corrupt_blob(tmp_path, entry)
        assert await store.read_blob(entry.pin.digest) is None
        assert (lost, store.pins) == ([entry.pin], {})
        await store.put_blobs([entry])
        assert await store.read_blob(entry.pin.digest) == entry.data


@for_both_sizes
async def test_reopening_drops_a_corrupt_blob_and_an_uncommitted_file(tmp_path, size):
    corrupt, intact = create_entry(size), create_entry(size, 1)
    async with open_store(tmp_path) as store:
        await store.put_blobs([corrupt, intact])
    corrupt_blob(tmp_path, corrupt)
    (orphan := tmp_path / "blobs" / ("0" * 64)).write_bytes(b"half a blob")
    async with open_store(tmp_path) as store:
        assert list(store.pins) == [intact.pin]
    assert not orphan.exists()


@for_both_sizes
async def test_limit_refuses_new_blobs_and_keeps_the_stored_ones(tmp_path, size):
    first, second = create_entry(size), create_entry(size, 1)
    async with open_store(tmp_path, 1.5 * size) as store:
        await store.put_blobs([first])
        with pytest.raises(
            RefusalError, match=f"{size} bytes do not fit in the {size // 2} bytes"
        ) as refusal:
            await store.put_blobs([second])
        assert refusal.value.code == "disk_full"
        assert await store.read_blob(first.pin.digest) == first.data
        store.release_pins([first.pin])
        await store.put_blobs([second])
        assert list(store.pins) == [second.pin]


async def test_corrupt_database_is_set_aside(tmp_path):
    (tmp_path / "blobs.sqlite").write_bytes(content := random.Random(0).randbytes(8192))
    async with open_store(tmp_path) as store:
        await store.put_blobs([entry := create_entry(10)])
        assert list(store.pins) == [entry.pin]
    assert [path.read_bytes() for path in tmp_path.glob("corrupt-*-blobs.sqlite")] == [content]


def test_database_of_a_later_release_is_refused_and_left_unchanged(tmp_path):
    with contextlib.closing(sqlite3.connect(path := tmp_path / "future.sqlite")) as database:
        database.execute("PRAGMA user_version = 99")
    content = path.read_bytes()
    with pytest.raises(InputError, match="format version 99"):
        open_database(path, "CREATE TABLE example (value)", is_durable=True)
    assert path.read_bytes() == content
