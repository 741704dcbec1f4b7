import asyncio
import contextlib
import errno
import random
import resource
import shutil
import sqlite3
import threading
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from peermoe.blobs.store import BlobStore, Entry, Pin, compute_digest
from peermoe.errors import InputError, RefusalError
from peermoe.runtime.tasks import TaskOwner
from peermoe.storage.database import open_database

# A blob that is stored in the database, one in a pack, and one as a file.
for_each_size = pytest.mark.parametrize("size", [1000, 100_000, 200_000])
for_each_file_size = pytest.mark.parametrize("size", [100_000, 200_000])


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
    for path in (directory / "blobs").iterdir():
        if entry.data in (content := path.read_bytes()):
            path.write_bytes(content.replace(entry.data, altered))
            return
    with contextlib.closing(sqlite3.connect(directory / "blobs.sqlite")) as database, database:
        database.execute("UPDATE blobs SET content = ? WHERE digest = ?", (altered, entry.pin.digest))


@for_each_size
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


@for_each_size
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


@for_each_size
async def test_release_and_new_pin_of_one_blob_in_one_commit_keep_it(tmp_path, size):
    first, second = create_entry(size), create_entry(size, clinic="b")
    async with open_store(tmp_path) as store:
        await store.put_blobs([first])
        store.release_pins([first.pin])
        await store.put_blobs([second])
    async with open_store(tmp_path) as store:
        assert list(store.pins) == [second.pin]
        assert await store.read_blob(second.pin.digest) == second.data


@for_each_size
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


@for_each_size
async def test_reopening_drops_a_corrupt_blob_and_an_uncommitted_file(tmp_path, size):
    corrupt, intact = create_entry(size), create_entry(size, 1)
    async with open_store(tmp_path) as store:
        await store.put_blobs([corrupt, intact])
    corrupt_blob(tmp_path, corrupt)
    (orphan := tmp_path / "blobs" / ("0" * 64)).write_bytes(b"half a blob")
    async with open_store(tmp_path) as store:
        assert list(store.pins) == [intact.pin]
    assert not orphan.exists()


@for_each_size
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


async def test_corrupt_database_is_quarantined(tmp_path):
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


async def test_each_put_of_a_batch_keeps_its_own_reserve(tmp_path):
    contribution, version = create_entry(700), create_entry(400, 1, clinic="")
    async with open_store(tmp_path, 1000) as store:
        puts = store.put_blobs([contribution], 400), store.put_blobs([version])
        refusal, result = await asyncio.gather(*puts, return_exceptions=True)
        assert (refusal.code, result, list(store.pins)) == ("disk_full", None, [version.pin])


async def test_higher_limit_admits_at_least_as_many_contributions(tmp_path):
    counts = []
    for limit_bytes in range(700, 1300, 125):
        (directory := tmp_path / str(limit_bytes)).mkdir()
        async with open_store(directory, limit_bytes) as store:
            puts = (store.put_blobs([create_entry(100, index)], 800) for index in range(8))
            await asyncio.gather(*puts, return_exceptions=True)
            counts.append(len(store.pins))
    assert counts == [0, 0, 1, 2, 4]


@for_each_file_size
async def test_descriptor_exhaustion_drops_no_blob(tmp_path, size):
    entry, lost = create_entry(size), []
    async with open_store(tmp_path) as store:
        store.on_lost = lost.extend
        await store.put_blobs([entry])
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        try:
            data = await store.read_blob(entry.pin.digest)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        await store.put_blobs([])
        assert (data, lost) == (None, [])
        assert await store.read_blob(entry.pin.digest) == entry.data


@for_each_file_size
async def test_unreadable_blob_stops_the_start_and_is_kept(tmp_path, size):
    async with open_store(tmp_path) as store:
        await store.put_blobs([entry := create_entry(size)])
    error = OSError(errno.EACCES, "Permission denied")
    with mock.patch.object(Path, "open", side_effect=error), pytest.raises(InputError, match="denied"):
        async with open_store(tmp_path):
            pass
    async with open_store(tmp_path) as store:
        assert await store.read_blob(entry.pin.digest) == entry.data


@for_each_file_size
async def test_read_only_file_system_refuses_a_write_and_keeps_serving(tmp_path, size):
    stored, refused = create_entry(size), create_entry(size, 1)
    error = OSError(errno.EROFS, "Read-only file system")
    async with open_store(tmp_path) as store, asyncio.timeout(60):
        await store.put_blobs([stored])
        with (
            mock.patch.multiple(Path, open=mock.Mock(side_effect=error), unlink=mock.Mock(side_effect=error)),
            mock.patch("os.open", side_effect=error),
            pytest.raises(RefusalError, match="Read-only"),
        ):
            await store.put_blobs([refused])
        assert await store.read_blob(stored.pin.digest) == stored.data


async def test_pin_that_is_released_during_its_write_is_listed_only_if_it_is_stored(tmp_path):
    entry, is_writing, may_finish = create_entry(10), threading.Event(), threading.Event()
    disk_usage = shutil.disk_usage

    def block_writer(path):
        is_writing.set()
        may_finish.wait()
        return disk_usage(path)

    async with open_store(tmp_path) as store:
        await store.put_blobs([entry])
        with mock.patch("shutil.disk_usage", block_writer):
            write = asyncio.ensure_future(store.put_blobs([entry]))
            await asyncio.to_thread(is_writing.wait)
            store.release_pins([entry.pin])
            may_finish.set()
            await write
        await store.put_blobs([])
        listed_pins = list(store.pins)
    async with open_store(tmp_path) as store:
        assert list(store.pins) == listed_pins


def test_opening_makes_the_commits_of_a_killed_process_durable(tmp_path):
    schema, path = "CREATE TABLE example (value)", tmp_path / "example.sqlite"
    with contextlib.closing(open_database(path, schema, is_durable=True)) as killed:
        killed.executescript("PRAGMA synchronous = OFF; INSERT INTO example VALUES (7)")
        with contextlib.closing(open_database(path, schema, is_durable=True)):
            # A checkpoint fsyncs the database file, which is all that this copy has.
            shutil.copy(path, tmp_path / "copy.sqlite")
    with contextlib.closing(sqlite3.connect(tmp_path / "copy.sqlite")) as copy:
        assert copy.execute("SELECT * FROM example").fetchall() == [(7,)]


def test_pin_with_an_oversized_clinic_name_is_not_decoded():
    """Its holder would repeat it in every Hello, whose size is limited."""
    encoded = msgspec.msgpack.encode(Pin(0, 0, "0" * 64, "x" * 65))
    with pytest.raises(msgspec.ValidationError, match="length <= 64"):
        msgspec.msgpack.decode(encoded, type=Pin)


@for_each_file_size
async def test_released_file_outlives_its_committed_pin(tmp_path, size):
    entry, unlink, pin_counts = create_entry(size), Path.unlink, []

    def count_pins_and_unlink(path):
        with contextlib.closing(sqlite3.connect(tmp_path / "blobs.sqlite")) as database:
            pin_counts.extend(database.execute("SELECT count(*) FROM pins").fetchone())
        unlink(path)

    async with open_store(tmp_path) as store, asyncio.timeout(60):
        await store.put_blobs([entry])
        with mock.patch.object(Path, "unlink", count_pins_and_unlink):
            # No put follows, so the release commits by itself.
            store.release_pins([entry.pin])
            while any((tmp_path / "blobs").iterdir()):
                await asyncio.sleep(0.05)
    assert pin_counts == [0]


@pytest.mark.parametrize("is_suspended", [True, False])
async def test_write_times_out_only_while_the_process_runs(tmp_path, monkeypatch, is_suspended):
    monkeypatch.setattr("peermoe.blobs.store.OPERATION_TIMEOUT_S", 0.4)
    entry, may_finish, disk_usage = create_entry(10), threading.Event(), shutil.disk_usage
    monkeypatch.setattr("shutil.disk_usage", lambda path: may_finish.wait() and disk_usage(path))
    async with open_store(tmp_path) as store:
        write = asyncio.ensure_future(store.put_blobs([entry]))
        await asyncio.sleep(0.01)
        try:
            if is_suspended:
                # Blocks the event loop, as a suspension of the process does.
                may_finish.wait(1.1)
                await asyncio.sleep(0.01)
            else:
                with pytest.raises(RefusalError, match="does not complete"):
                    await write
        finally:
            may_finish.set()
        if is_suspended:
            await write
        while not store.pins:
            await asyncio.sleep(0.01)
        await store.put_blobs([create_entry(10, 1)])


async def test_blob_that_was_read_does_not_change_with_its_file(tmp_path):
    async with open_store(tmp_path) as store:
        await store.put_blobs([entry := create_entry(1 << 20)])
        data = await store.read_blob(entry.pin.digest)
        corrupt_blob(tmp_path, entry)
        assert compute_digest(data) == entry.pin.digest


async def test_blob_with_a_bad_sector_is_dropped_at_start(tmp_path):
    async with open_store(tmp_path) as store:
        await store.put_blobs([create_entry(1 << 20), intact := create_entry(10)])
    with mock.patch.object(Path, "read_bytes", side_effect=OSError(errno.EIO, "Input/output error")):
        async with open_store(tmp_path) as store:
            assert list(store.pins) == [intact.pin]


async def test_no_flipped_bit_in_the_database_changes_a_pin_or_stops_the_start(tmp_path):
    entries = [create_entry(size, clinic=clinic) for size, clinic in ((10, "a"), (10, "b"), (50_000, ""))]
    (original := tmp_path / "original").mkdir()
    async with open_store(original) as store:
        await store.put_blobs(entries)
    # Reopening moves the write-ahead log into the database file.
    async with open_store(original) as store:
        content = (original / "blobs.sqlite").read_bytes()
    # The file header is common to all databases, and free space is zero.
    for offset in (offset for offset in range(100, len(content), 3) if any(content[offset - 1 : offset + 2])):
        directory = tmp_path / str(offset)
        shutil.copytree(original / "blobs", directory / "blobs")
        (damaged := bytearray(content))[offset] ^= 1 << offset % 8
        (directory / "blobs.sqlite").write_bytes(damaged)
        async with open_store(directory) as store:
            for pin, metadata in store.pins.items():
                assert Entry(pin, await store.read_blob(pin.digest), metadata) in entries, offset
                assert store.sizes[pin.digest] in (10, 50_000), offset
            await store.put_blobs(entries)
        shutil.rmtree(directory)


@for_each_file_size
async def test_database_that_is_damaged_while_running_is_rebuilt_with_its_pins(tmp_path, size):
    # Together they exceed SQLite's page cache.
    entries = [create_entry(size), *(create_entry(40_000, seed) for seed in range(20))]
    async with open_store(tmp_path) as store:
        await store.put_blobs(entries)
        for name in ("blobs.sqlite", "blobs.sqlite-wal"):
            (tmp_path / name).write_bytes(bytes((tmp_path / name).stat().st_size))
        store.release_pins(entry.pin for entry in entries[1:])
        with pytest.raises(RefusalError):
            await store.put_blobs([added := create_entry(10)])
        await store.put_blobs([added])
    async with open_store(tmp_path) as store:
        assert store.pins.keys() == {entries[0].pin, added.pin}
        assert await store.read_blob(entries[0].pin.digest) == entries[0].data


@pytest.mark.parametrize(("limit_bytes", "expected_file_count"), [(None, 2), (1000, 5)])
async def test_cache_frees_only_the_space_that_a_blob_can_use(
    tmp_path, monkeypatch, limit_bytes, expected_file_count
):
    cache_file_sizes = [6 << 20] * 5
    monkeypatch.setattr("shutil.disk_usage", lambda _: mock.Mock(free=(30 << 20) - sum(cache_file_sizes)))
    async with open_store(tmp_path, limit_bytes) as store:
        store.free_cache_space = lambda: bool(cache_file_sizes.pop())
        with pytest.raises(RefusalError) if limit_bytes else contextlib.nullcontext():
            await store.put_blobs([create_entry(200_000)])
    assert len(cache_file_sizes) == expected_file_count


@for_each_size
async def test_failed_allocation_drops_no_blob(tmp_path, size):
    allocation_failure = mock.patch("peermoe.blobs.store.compute_digest", side_effect=MemoryError)
    async with open_store(tmp_path) as store:
        await store.put_blobs([entry := create_entry(size)])
        with allocation_failure:
            assert await store.read_blob(entry.pin.digest) is None
        assert list(store.pins) == [entry.pin]
    with allocation_failure, pytest.raises(MemoryError):
        BlobStore(tmp_path, None, TaskOwner())
    async with open_store(tmp_path) as store:
        assert await store.read_blob(entry.pin.digest) == entry.data


@for_each_file_size
async def test_new_pin_of_a_listed_blob_replaces_its_damaged_file(tmp_path, size):
    first, second = (create_entry(size, clinic=clinic) for clinic in "ab")
    async with open_store(tmp_path) as store:
        await store.put_blobs([first])
        corrupt_blob(tmp_path, first)
        await store.put_blobs([second])
        assert await store.read_blob(second.pin.digest) == second.data


@for_each_size
async def test_database_that_is_restored_while_running_loses_no_pin_at_the_next_start(tmp_path, size):
    first, second = (create_entry(size, seed) for seed in range(2))
    async with open_store(tmp_path) as store:
        await store.put_blobs([first])
        with (
            contextlib.closing(sqlite3.connect(tmp_path / "blobs.sqlite")) as database,
            contextlib.closing(sqlite3.connect(tmp_path / "backup.sqlite")) as backup,
        ):
            database.backup(backup)
        await store.put_blobs([second])
        (tmp_path / "backup.sqlite").replace(tmp_path / "blobs.sqlite")
        assert await store.check_files()
    async with open_store(tmp_path) as store:
        assert store.pins.keys() == {first.pin, second.pin}
        assert await store.read_blob(second.pin.digest) == second.data


@for_each_size
@pytest.mark.parametrize("leaves_mount_point", [False, True])
async def test_blobs_survive_a_directory_that_is_absent_for_a_while(tmp_path, size, leaves_mount_point):
    directory, entry, events = tmp_path / "state", create_entry(size), []
    directory.mkdir()
    async with open_store(directory) as store:
        store.on_lost, store.on_readable = (
            lambda _: events.append("lost"),
            lambda _: events.append("readable"),
        )
        await store.put_blobs([entry])
        directory.rename(tmp_path / "absent")
        if leaves_mount_point:
            directory.mkdir()
        await store.check_files()
        assert events == ["lost"] or (leaves_mount_point and await store.read_blob(entry.pin.digest))
        shutil.rmtree(directory, ignore_errors=True)
        (tmp_path / "absent").rename(directory)
        await store.check_files()
        assert events in ([], ["lost", "readable"])
        assert await store.read_blob(entry.pin.digest) == entry.data
    async with open_store(directory) as store:
        assert await store.read_blob(entry.pin.digest) == entry.data


async def test_database_and_its_log_shrink_after_a_peak(tmp_path):
    entries = [create_entry(40_000, seed) for seed in range(200)]
    async with open_store(tmp_path) as store:
        await store.put_blobs(entries)
        store.release_pins(entry.pin for entry in entries[:-1])
        for entry in entries[:40]:
            await store.put_blobs([entry])
            store.release_pins([entry.pin])
        assert sum(path.stat().st_size for path in tmp_path.glob("blobs.sqlite*")) < 2_000_000
        assert await store.read_blob(entries[-1].pin.digest) == entries[-1].data
