"""Durable, content-addressed blobs, kept for as long as a pin names them."""

import asyncio
import contextlib
import errno
import itertools
import logging
import math
import os
import shutil
import sqlite3
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
from blake3 import blake3

from peermoe.blobs.blob_files import BlobFiles
from peermoe.blobs.pack_files import DAMAGE_ERRNOS
from peermoe.durations import DEFERRAL_S, OPERATION_TIMEOUT_S
from peermoe.environment import HOST_ENVIRONMENT, Environment
from peermoe.errors import InputError, RefusalError
from peermoe.runtime.tasks import Signal, TaskOwner
from peermoe.runtime.timeouts import Timer
from peermoe.storage.database import (
    DATABASE_ERRORS,
    DatabaseFiles,
    check_integrity,
    is_corruption,
    rename_corrupt_database,
)

logger = logging.getLogger(__name__)

Digest = Annotated[str, msgspec.Meta(min_length=64, max_length=64)]

_SCHEMA = (
    """
CREATE TABLE pins (pin BLOB PRIMARY KEY, metadata BLOB) WITHOUT ROWID;
CREATE TABLE blobs (digest TEXT PRIMARY KEY, size INTEGER, content BLOB)
""",
    "ALTER TABLE pins ADD COLUMN checksum BLOB",
    # No table changes, but a release that does not know packs must refuse the store instead of deleting them.
    "SELECT 1",
)
# Smaller blobs live in the database, so that a group of them costs one fsync.
_MAX_INLINE_BYTES = 48 << 10
# Smaller contributions share packs, unless a limit requires that a release frees its space at once.
_MAX_PACKED_BYTES = 128 << 10
# SQLite reuses its log once that has this many pages.
_LOG_PAGE_COUNT = 256
# Left free so that releases and the witness's log can still be written.
_RESERVED_BYTES = 16 << 20
_MIN_WRITE_BYTES_PER_S = 2 << 20
# The resolution of timers.
_MIN_COMMIT_DELAY_S = 0.001
# These concern the process, not the file.
_RESOURCE_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
_MIN_SCRUB_PERIOD_S = 30.0
_CHECKS_PER_DIRECTORY_CREATION, _CHECKS_PER_COMPACTION = 15, 3
_SCRUB_BYTES_PER_S = 2 << 20


class Pin(msgspec.Struct, frozen=True, array_like=True, gc=False, cache_hash=True):
    """Why a blob is held: as a contribution of `clinic`, or as a part of a version on `lineage`.

    A version's `base_version` is the head at the time of pinning: the merge's parent, or the repaired head.
    """

    expert: int
    base_version: int
    digest: Digest
    clinic: Annotated[str, msgspec.Meta(max_length=64)] = ""
    lineage: int = 0


class Entry(NamedTuple):
    pin: Pin
    data: bytes | memoryview
    metadata: bytes = b""
    # The ranges of `data` that other blobs probably have too.
    shared_ranges: Sequence[slice] = ()


class _Put(NamedTuple):
    entries: Sequence[Entry]
    reserved_bytes: int
    result: asyncio.Future[RefusalError | None]

    def set_result(self, error: RefusalError | None) -> None:
        """The caller may have been cancelled, or refused during a stall."""
        if not self.result.done():
            self.result.set_result(error)


class DiskLimitError(RefusalError):
    """The blobs would exceed the configured limit, so releasing pins makes room for them."""


def compute_digest(data: bytes | memoryview) -> str:
    return blake3(data).hexdigest()


def _describe_shortage(new_bytes: int, free_bytes: int) -> str:
    return f"{new_bytes} bytes do not fit in the {free_bytes} bytes available"


def _compute_pin_checksum(key: bytes, metadata: bytes) -> bytes:
    return blake3(key + metadata).digest(16)


def _decode_pin(key: object, metadata: object, checksum: object) -> Pin | None:
    """Return None if the row is damaged. A row of format version 1 has no checksum until it is loaded."""
    if (
        isinstance(key, bytes)
        and isinstance(metadata, bytes)
        and checksum in (None, _compute_pin_checksum(key, metadata))
    ):
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            return msgspec.msgpack.decode(key, type=Pin)
    return None


def _check_database(database: sqlite3.Connection) -> None:
    check_integrity(database)
    # These fail on a damaged column name, and on text that is no longer UTF-8.
    database.execute("SELECT pin, metadata, checksum FROM pins").fetchall()
    database.execute("SELECT digest, size, length(content) FROM blobs").fetchall()


class BlobStore:
    """`pins` and `sizes` list only what has been fsynced. Concurrent writes share one commit."""

    def __init__(
        self,
        directory: Path,
        limit_bytes: float | None,
        tasks: TaskOwner,
        environment: Environment = HOST_ENVIRONMENT,
    ) -> None:
        self.pins: dict[Pin, bytes] = {}
        self.sizes: dict[str, int] = {}
        self.on_lost: Callable[[list[Pin]], None] = lambda _: None
        # Reported through `on_lost` but kept, because a later read may succeed and call `on_readable`.
        self.unreadable_digests: set[str] = set()
        self.on_readable: Callable[[str], None] = lambda _: None
        # Blobs that have not been read since the database was rebuilt.
        self._unverified_digests: set[str] = set()
        # Deletes cached files from the same disk, on the writer's thread. Returns False if there are none.
        self.free_cache_space: Callable[[], bool] = lambda: False
        self._directory = directory / "blobs"
        self._blob_files = BlobFiles(self._directory)
        self._database_file = directory / "blobs.sqlite"
        self._environment = environment
        self._limit_bytes = limit_bytes
        self._writer = environment.create_worker("blob-writer")
        self._reader = environment.create_worker("blob-reader", 2)
        self._puts: list[_Put] = []
        self._releases: set[Pin] = set()
        self._queued = Signal()
        self._commit_due_at = math.inf
        # Whether a commit is overdue.
        self._is_stalled = False
        try:
            self._directory.mkdir(exist_ok=True)
            # Of the directory at the start, and at the last check.
            self._directory_id = self._checked_directory_id = self._identify_directory()
            self._database = self._open_database()
            self._load_verified_blobs()
        except (OSError, sqlite3.OperationalError) as error:
            raise InputError(f"cannot load the blobs in {directory}: {error}") from error
        self._files = DatabaseFiles(self._database_file)
        if environment.file_check_period_s:
            tasks.start_service(self._check_files_periodically(environment.file_check_period_s))
        tasks.start_service(self._commit_writes())
        tasks.start_service(self._scrub_blobs())

    async def put_blobs(
        self, entries: Sequence[Entry], reserved_bytes: int = 0, delay_s: float = 0.0
    ) -> None:
        """Return once `entries` are fsynced. Raises RefusalError if the disk is full or failing.

        They leave `reserved_bytes` of the limit free, for the later writes that will release them. The
        commit may wait `delay_s` for other writes.
        """
        if self._is_stalled:
            raise self._create_stall_error()
        loop = asyncio.get_running_loop()
        self._puts.append(put := _Put(entries, reserved_bytes, loop.create_future()))
        if (due_at := loop.time() + delay_s) < self._commit_due_at:
            self._commit_due_at = due_at
            self._queued.notify_waiters()
        if error := await put.result:
            raise error

    def count_free_bytes(self) -> int | None:
        """Return the unused part of the limit, if there is one."""
        if self._limit_bytes is None:
            return None
        used_bytes = sum(self.sizes.values()) - sum(map(self.sizes.__getitem__, self.unreadable_digests))
        return int(self._limit_bytes) - used_bytes

    def release_pins(self, pins: Iterable[Pin]) -> None:
        for pin in pins:
            if self.pins.pop(pin, None) is not None:
                self._releases.add(pin)
        self._queued.notify_waiters()

    async def read_blob(self, digest: str) -> bytes | None:
        """Return the verified blob, or None. A corrupt one is dropped and reported through `on_lost`."""
        size = self.sizes.get(digest)
        if size is None:
            return None
        is_inline = size <= _MAX_INLINE_BYTES

        def read_current() -> bytes | None:
            if is_inline:
                self._restore_database()
            return self._read_verified(digest, size)

        try:
            data = await (self._writer if is_inline else self._reader).run_function(read_current)
        except (OSError, MemoryError, sqlite3.OperationalError) as error:
            logger.warning("cannot read blob %s: %r", digest, error)
            is_transient = isinstance(error, MemoryError) or getattr(error, "errno", 0) in _RESOURCE_ERRNOS
            if not is_transient and digest in self.sizes and digest not in self.unreadable_digests:
                self.unreadable_digests.add(digest)
                self.on_lost([pin for pin in self.pins if pin.digest == digest])
            return None
        if data is not None and digest in self.unreadable_digests:
            self.unreadable_digests.remove(digest)
            self.on_readable(digest)
        if data is None and (lost := [pin for pin in self.pins if pin.digest == digest]):
            logger.error("blob %s is corrupt or missing", digest)
            self.release_pins(lost)
            self.on_lost(lost)
        return data

    async def check_files(self) -> bool:
        """Report the blobs that another program has removed. Return whether there are none."""
        files = {digest for digest, size in self.sizes.items() if size > _MAX_INLINE_BYTES}
        files -= await self._writer.run_function(self._list_files)
        directory_id = await self._writer.run_function(self._identify_directory)
        digests = (files | self._unverified_digests) - self.unreadable_digests
        if directory_id != self._checked_directory_id:
            self._checked_directory_id, digests = directory_id, set(self.sizes)
        is_intact = True
        for digest in digests:
            is_pinned = any(pin.digest == digest for pin in self.pins)
            if is_pinned and await self.read_blob(digest) is None:
                is_intact = False
            self._unverified_digests.discard(digest)
        return is_intact

    async def _check_files_periodically(self, period_s: float) -> None:
        for index in itertools.count(1):
            await asyncio.sleep(period_s)
            # Seldom, because an operator may be about to copy a backup to the removed directory's path.
            if index % _CHECKS_PER_DIRECTORY_CREATION == 0:
                with contextlib.suppress(OSError):
                    await self._writer.run_function(self._directory.parent.mkdir, 0o700)
            await self.check_files()
            if index % _CHECKS_PER_COMPACTION == 0 and self._blob_files.packs.sparse_names:
                await self._writer.run_function(self._blob_files.packs.compact_packs)

    def _identify_directory(self) -> tuple[int, int] | None:
        try:
            status = self._directory.stat()
        except OSError:
            return None
        return status.st_dev, status.st_ino

    def _list_files(self) -> set[str]:
        try:
            self._restore_database()
            self._directory.mkdir(exist_ok=True)
            return self._blob_files.list_digests()
        except OSError:
            return set()

    def _restore_database(self) -> bool:
        """Rebuild the database if another program has changed its files. Return whether one has.

        Raises OSError while the state directory is missing, because it may return with the files.
        """
        if has_changed := self._files.has_changed():
            self._database_file.parent.stat()
            self._rebuild_database(sqlite3.DatabaseError("the file was removed or replaced"))
        return has_changed

    def _read_verified(self, digest: str, size: int) -> bytes | None:
        """Return None if the blob is damaged or missing. Raises if the read fails for another reason."""
        try:
            if size > _MAX_INLINE_BYTES:
                data = self._blob_files.read_blob(digest, size)
            else:
                query = "SELECT content FROM blobs WHERE digest = ?"
                (data,) = self._database.execute(query, (digest,)).fetchone() or (b"",)
        except OSError as error:
            # The files of a volume that is unmounted for a moment must not be deleted once it returns.
            is_absent = error.errno == errno.ENOENT and self._identify_directory() != self._directory_id
            if is_absent or error.errno not in DAMAGE_ERRNOS:
                raise
            return None
        except DATABASE_ERRORS as error:
            if size > _MAX_INLINE_BYTES or not is_corruption(error, self._database_file):
                raise
            return None
        return data if isinstance(data, bytes) and compute_digest(data) == digest else None

    def _is_intact(self, digest: str, size: int) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return self._read_verified(digest, size) is not None
        return False

    def _load_verified_blobs(self) -> None:
        self._blob_files.packs.load_packs()
        stored = dict(self._database.execute("SELECT digest, CAST(ifnull(size, 0) AS INTEGER) FROM blobs"))
        sizes = {
            digest: len(data)
            for digest, size in stored.items()
            if (data := self._read_verified(digest, size))
        }
        rows = self._database.execute("SELECT pin, metadata, checksum FROM pins").fetchall()
        for key, metadata, checksum in rows:
            if (pin := _decode_pin(key, metadata, checksum)) and pin.digest in sizes:
                self.pins[pin], self.sizes[pin.digest] = metadata, sizes[pin.digest]
            else:
                logger.error("the pin %r or its blob is corrupt or missing", pin or key)
        try:
            with self._database:
                if len(self.pins) < len(rows) or any(checksum is None for *_, checksum in rows):
                    self._database.execute("DELETE FROM pins")
                    self._write_pins(self.pins.items())
                self._delete_rows(stored.keys() - self.sizes.keys())
        except sqlite3.OperationalError as error:
            # A node must start on a full disk. Only the next start reads these rows, and verifies them again.
            logger.warning("cannot delete the obsolete rows of %s: %s", self._database_file, error)
        self._blob_files.adopt_blobs(
            {key: size for key, size in self.sizes.items() if size > _MAX_INLINE_BYTES}
        )
        self._blob_files.delete_files(os.listdir(self._directory) - self.sizes.keys())

    def _open_database(self) -> sqlite3.Connection:
        """By default the database and its log would keep the size of their highest peak."""
        database = self._environment.open_database(
            self._database_file, _SCHEMA, is_durable=True, check=_check_database
        )
        database.execute(f"PRAGMA wal_autocheckpoint = {_LOG_PAGE_COUNT}")
        database.execute(f"PRAGMA journal_size_limit = {4096 * _LOG_PAGE_COUNT}")
        # VACUUM copies the whole database, and fails on a full disk.
        with contextlib.suppress(sqlite3.OperationalError):
            is_shrinking = database.execute("PRAGMA auto_vacuum").fetchone() != (0,)
            if not (is_shrinking or database.execute("SELECT 1 FROM blobs LIMIT 1").fetchall()):
                database.executescript("PRAGMA auto_vacuum = FULL; VACUUM")
        return database

    async def _commit_writes(self) -> None:
        get_time = asyncio.get_running_loop().time
        while await self._queued.wait_until(lambda: self._puts or self._releases):
            # A release waits up to DEFERRAL_S for a put, so that both share one commit.
            await self._queued.wait_until(lambda: self._puts, DEFERRAL_S)
            while self._puts and (delay_s := self._commit_due_at - get_time()) > _MIN_COMMIT_DELAY_S:
                await self._queued.wait_for_change(delay_s)
            puts, self._puts, self._commit_due_at = self._puts, [], math.inf
            releases, self._releases = self._releases, set()
            freed = self.sizes.keys() - {pin.digest for pin in self.pins} if releases else set()
            for digest in freed:
                del self.sizes[digest]
            self.unreadable_digests -= freed
            if not ((puts := self._admit_puts(puts)) or releases):
                continue
            entries = [entry for put in puts for entry in put.entries]
            new_blobs = {
                entry.pin.digest: entry.data for entry in entries if entry.pin.digest not in self.sizes
            }
            # After `timeout_s` the waiting puts are refused, so that their senders use another holder. The
            # commit may still complete.
            timeout_s = OPERATION_TIMEOUT_S + sum(map(len, new_blobs.values())) / _MIN_WRITE_BYTES_PER_S
            timer = Timer(timeout_s, partial(self._refuse_stalled_puts, puts))
            error = await self._writer.run_function(
                self._write_checked_batch,
                partial(self._write_batch, releases, freed, entries, new_blobs),
            )
            timer.cancel()
            self._is_stalled = False
            if error is None:
                self.sizes.update({digest: len(data) for digest, data in new_blobs.items()})
                self.pins.update({entry.pin: entry.metadata for entry in entries})
                self.unreadable_digests.difference_update(entry.pin.digest for entry in entries)
                # A release during the write would delete the row of a pin that is listed again.
                self._releases.difference_update(entry.pin for entry in entries)
            for put in puts:
                put.set_result(error)

    def _refuse_stalled_puts(self, running: list[_Put]) -> None:
        self._is_stalled = True
        for put in (*running, *self._puts):
            put.set_result(self._create_stall_error())

    def _create_stall_error(self) -> RefusalError:
        return RefusalError("disk_full", f"a write to {self._directory.parent} does not complete")

    def _admit_puts(self, puts: list[_Put]) -> list[_Put]:
        """Return those that fit in the limit, and refuse the others."""
        if (free_bytes := self.count_free_bytes()) is None:
            return puts
        digests, admitted = set(self.sizes), []
        for put in puts:
            sizes = {pin.digest: len(data) for pin, data, *_ in put.entries if pin.digest not in digests}
            new_bytes, available = sum(sizes.values()), free_bytes - put.reserved_bytes
            if new_bytes > max(available, 0):
                put.set_result(DiskLimitError("disk_full", _describe_shortage(new_bytes, available)))
            else:
                admitted.append(put)
                digests.update(sizes)
                free_bytes -= new_bytes
        return admitted

    def _write_checked_batch(self, write_batch: Callable[[], RefusalError | None]) -> RefusalError | None:
        """A commit counts only if it went to the files that the next start will open."""
        try:
            was_changed = self._restore_database()
            refusal = write_batch()
            self._files.accept_writes()
            was_changed |= self._restore_database()
        except OSError as error:
            return RefusalError("disk_full", f"cannot write to {self._directory.parent}: {error}")
        if was_changed:
            return RefusalError("disk_full", f"{self._database_file} was removed or replaced")
        return refusal

    def _write_batch(
        self,
        releases: set[Pin],
        freed: set[str],
        entries: list[Entry],
        new_blobs: dict[str, bytes | memoryview],
    ) -> RefusalError | None:
        try:
            with self._database:
                keys = [(msgspec.msgpack.encode(pin),) for pin in releases]
                self._database.executemany("DELETE FROM pins WHERE pin = ?", keys)
                self._delete_rows(freed)
                if refusal := self._check_space(sum(map(len, new_blobs.values()))):
                    return refusal
                damaged = {
                    pin.digest: data
                    for pin, data, *_ in entries
                    if pin.digest not in new_blobs and not self._is_intact(pin.digest, len(data))
                }
                # A concurrent reader would take a truncated file for a corrupt one.
                self._blob_files.delete_files(freed & new_blobs.keys())
                self._write_blobs(new_blobs | damaged, entries)
                self._write_pins((entry.pin, entry.metadata) for entry in entries)
        except (OSError, *DATABASE_ERRORS) as error:
            self._blob_files.delete_files(new_blobs)
            if not isinstance(error, OSError) and is_corruption(error, self._database_file):
                self._rebuild_database(error)
            return RefusalError("disk_full", f"cannot write to {self._directory.parent}: {error}")
        finally:
            # Files are deleted after the commit, so that a crash leaves no pin without its file. They are
            # deleted after a failed commit too, because a full disk needs the space.
            self._blob_files.delete_files(freed - new_blobs.keys())
        return None

    def _rebuild_database(self, cause: Exception) -> None:
        """Write the pins in memory to a new database. `check_files` reports the blobs that are lost."""
        self._unverified_digests = set(self.sizes.copy())
        try:
            rows = [
                (digest, size, self._read_verified(digest, size) if size <= _MAX_INLINE_BYTES else None)
                for digest, size in self.sizes.copy().items()
            ]
            self._database.close()
            rename_corrupt_database(self._database_file, cause)
            self._database = self._open_database()
            with self._database:
                self._database.executemany("INSERT INTO blobs VALUES (?, ?, ?)", rows)
                self._write_pins(self.pins.copy().items())
            self._files = DatabaseFiles(self._database_file)
        except (OSError, InputError, sqlite3.Error) as error:
            logger.error("cannot rebuild %s: %s", self._database_file, error)
            # A write to a closed connection counts as corruption, and so repeats the rebuild.
            self._database.close()

    def _check_space(self, new_bytes: int) -> RefusalError | None:
        while (free_bytes := shutil.disk_usage(self._directory).free - _RESERVED_BYTES) < new_bytes:
            if not self.free_cache_space():
                break
        if new_bytes > max(free_bytes, 0):
            return RefusalError("disk_full", _describe_shortage(new_bytes, free_bytes))
        return None

    def _write_blobs(self, blobs: dict[str, bytes | memoryview], entries: Sequence[Entry]) -> None:
        files, packed = {}, {}
        for pin, data, _, ranges in entries:
            if pin.digest in blobs and len(data) > _MAX_INLINE_BYTES:
                if pin.clinic and len(data) <= _MAX_PACKED_BYTES and self._limit_bytes is None:
                    packed[pin.digest] = data
                else:
                    files[pin.digest] = data, ranges
        self._blob_files.write_blobs(files)
        self._blob_files.packs.append_blobs(packed)
        rows = [
            (digest, len(data), None if len(data) > _MAX_INLINE_BYTES else data)
            for digest, data in blobs.items()
        ]
        self._database.executemany("INSERT OR REPLACE INTO blobs VALUES (?, ?, ?)", rows)

    def _write_pins(self, pins: Iterable[tuple[Pin, bytes]]) -> None:
        rows = [(msgspec.msgpack.encode(pin), metadata) for pin, metadata in pins]
        self._database.executemany(
            "INSERT OR REPLACE INTO pins VALUES (?, ?, ?)",
            [(*row, _compute_pin_checksum(*row)) for row in rows],
        )

    def _delete_rows(self, digests: Iterable[str]) -> None:
        self._database.executemany("DELETE FROM blobs WHERE digest = ?", [(digest,) for digest in digests])

    async def _scrub_blobs(self) -> None:
        while True:
            await asyncio.sleep(_MIN_SCRUB_PERIOD_S)
            for digest, size in list(self.sizes.items()):
                if await self.read_blob(digest):
                    await asyncio.sleep(size / _SCRUB_BYTES_PER_S)
