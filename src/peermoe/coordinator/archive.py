"""The coordinator's copy of the committed ledger. It serves reads, and may be lost or damaged at any time."""

import asyncio
import contextlib
import functools
import logging
import math
import sqlite3
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Sequence
from itertools import chain
from pathlib import Path
from typing import Any, TypeVar

from peermoe.coordinator import save_index
from peermoe.durations import OPERATION_TIMEOUT_S, STALL_S
from peermoe.environment import HOST_ENVIRONMENT, Environment
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.batch import Batch, replay_batches
from peermoe.ledger.delta_history import History, create_incomplete_error, list_lookup_keys
from peermoe.ledger.delta_history import NumberedRecords as NumberedRecords
from peermoe.ledger.log import LOG_SCHEMA, SCRUB_PERIOD_S, BatchLog, check_log_tail
from peermoe.ledger.models import get_founding_record
from peermoe.ledger.records import EpochStarted, Record
from peermoe.ledger.recovery import PAGE_BYTES
from peermoe.ledger.stored_copy import ARCHIVE_NAME
from peermoe.runtime.tasks import Signal, TaskOwner, discard_futures
from peermoe.runtime.timeouts import Timer
from peermoe.storage.database import DATABASE_ERRORS, is_corruption, rename_corrupt_database

logger = logging.getLogger(__name__)

T = TypeVar("T")
# The arguments of `Archive.add_batch`.
ArchiveEntry = tuple[Batch, NumberedRecords, bool]

_SCHEMA = (
    f"{LOG_SCHEMA[0]}; {save_index.VERSION_1_SCHEMA}; CREATE TABLE network (genesis_hash BLOB)",
    f"{LOG_SCHEMA[1]}; DROP TABLE network",
    f"{LOG_SCHEMA[2]}; {save_index.SAVES_SCHEMA}",
    f"{LOG_SCHEMA[3]}; {save_index.VERSION_4_MIGRATION}",
    *LOG_SCHEMA[4:],
)
WRITE_PERIOD_S = 0.5
_FLUSH_TIMEOUT_S = 5.0
# The worker holds the GIL while it indexes, so a write waits this many periods at most for a burst to end.
_MAX_DEFERRAL_COUNT, _MIN_BURST_RECORD_COUNT = 10, 100
_CACHED_BATCH_COUNT = 32
_UNLIMITED_BYTES = 1 << 62


class Archive(History):
    def __init__(
        self, directory: Path, genesis: Batch, tasks: TaskOwner, environment: Environment = HOST_ENVIRONMENT
    ) -> None:
        self._path = directory / ARCHIVE_NAME
        self._environment = environment
        self._genesis = genesis
        self._open_database()
        snapshot_index = self._log.get_position().snapshot_index
        # The history before this batch is still to be copied from the witnesses.
        self.first_index = self._log.get_first_index()
        # The batches from the last snapshot on, with which a corrupt database is started again.
        self._tail = (
            self._log.read_batches(snapshot_index, _UNLIMITED_BYTES)
            if snapshot_index >= self.first_index
            else []
        )
        # The records are compared, because their encoding differs between releases and compressor builds.
        stored = get_founding_record(replay_batches(self._tail[:1] or [genesis]).genesis)
        if stored != replay_batches([genesis]).genesis:
            raise InputError(f"{self._path} belongs to another network than the configured genesis file")
        self._worker = environment.create_worker("archive")
        # Called with each batch's records as soon as this node knows that they are committed.
        self.on_records: Callable[[NumberedRecords], None] = lambda _: None
        # Why the last write failed; empty once one succeeds.
        self.disk_fault = ""
        # Whether the running write has exceeded `OPERATION_TIMEOUT_S`.
        self._is_hung = False
        self._changed = Signal()
        self._unwritten: list[ArchiveEntry] = []
        # By batch index and lookup key. After an outage, the whole fleet repeats its declarations at once.
        self._unwritten_saves: dict[int, dict[str, list[tuple[int, Record]]]] = {}
        # The entries of the last write, until the next attempt.
        self._last_written: list[ArchiveEntry] = []
        # Set from the detection of damage until the database is replaced.
        self._corruption: Exception | None = None
        # A lookup on the event loop cannot write, so the worker repeats it to repair the damage.
        self._failed_lookup_key: str | None = None
        # Retries come in bursts, and mostly concern the same few batches.
        self._recent_records: deque[dict[int, Record]] = deque(maxlen=_CACHED_BATCH_COUNT)
        self._write_lock = asyncio.Lock()
        tasks.start_service(self._write_periodically())
        tasks.start_service(self._scrub_periodically())

    async def read_tail(self) -> list[Batch]:
        """Return the batches from the last snapshot on, or just the genesis batch."""
        with contextlib.suppress(RefusalError):
            await self._wait_for_disk(self._write_batches, STALL_S)
        return list(self._tail) or [self._genesis]

    async def flush_on_shutdown(self) -> None:
        """A service. Without it, an orderly stop would drop the batches of the last `WRITE_PERIOD_S`."""
        try:
            await asyncio.Event().wait()
        finally:
            # The witnesses have these batches, so a failing disk must not delay the stop.
            with contextlib.suppress(RefusalError, TimeoutError):
                await asyncio.wait_for(self._write_batches(), _FLUSH_TIMEOUT_S)

    async def read_first_index(self) -> int:
        if self._has_unrecorded_gap():
            await self._write_batches()
        return self.first_index

    @property
    def has_history(self) -> bool:
        return not self._has_unrecorded_gap() and self.first_index == 1

    def add_batch(self, batch: Batch, records: NumberedRecords, starts_at_snapshot: bool = False) -> None:
        self.on_records(records)
        self._unwritten.append((batch, records, starts_at_snapshot))
        if starts_at_snapshot:
            self._tail.clear()
        self._tail.append(batch)
        del self._tail[: max(batch.snapshot_index - self._tail[0].index, 0)]

    async def prepend_history(self, batches: Sequence[Batch]) -> None:
        """After a failed write `first_index` is unchanged, so the caller fetches the batches again."""
        try:
            await self._add_rows(lambda: _index_batches(self._database, self._log.prepend_history(batches)))
        except RefusalError as error:
            logger.error("%s", error)

    async def read_batches(self, index: int, max_bytes: int, *, is_backward: bool = False) -> list[Batch]:
        if self._tail and index > self._tail[-1].index and not is_backward:
            return []
        return await self._read_database(lambda: self._read_batches(index, max_bytes, is_backward))

    async def read_records(self, after_sequence: int, max_bytes: int) -> list[tuple[int, Record]]:
        if self._tail and after_sequence >= self._tail[-1].last_sequence:
            return []
        if records := self._list_recent_records(after_sequence, max_bytes):
            return records
        if not self._tail:
            raise create_incomplete_error()
        return await self._read_database(lambda: self._read_records(after_sequence, max_bytes))

    def find_records(self, key: str, max_sequence: int) -> tuple[NumberedRecords, bool]:
        # Read before the query, so that a concurrent write cannot make an absence look certain.
        is_complete = self.has_history and bool(self._tail) and self._tail[-1].last_sequence >= max_sequence
        found: dict[int, Record] = {}
        try:
            if not self._corruption:
                found = _read_indexed_records(
                    self._lookup_database, key, self._row_counts, self._recent_records
                )
        except DATABASE_ERRORS:
            self._failed_lookup_key, is_complete = key, False
        for batch, records, _ in self._unwritten:
            if batch.index not in self._unwritten_saves:
                self._unwritten_saves[batch.index] = _map_records(records)
            found.update(self._unwritten_saves[batch.index].get(key, ()))
        return sorted(found.items()), is_complete and not self._corruption

    def _list_recent_records(self, after_sequence: int, max_bytes: int) -> list[tuple[int, Record]]:
        """A reader that follows the ledger's end then causes no write, read or decoding."""
        page: list[tuple[int, Record]] = []
        for batch, records, _ in chain(self._last_written, self._unwritten):
            if records and batch.last_sequence > after_sequence:
                offset = after_sequence + len(page) + 1 - records[0][0]
                if offset < 0 or max_bytes <= 0:
                    break
                page += records[offset:]
                max_bytes -= len(batch.payload)
        return page

    def _has_unrecorded_gap(self) -> bool:
        """`first_index` shows the gap behind a snapshot only once that is written."""
        return bool(self._corruption) or any(is_first for _, _, is_first in self._unwritten)

    def _open_database(self) -> None:
        open_database = functools.partial(
            self._environment.open_database, self._path, _SCHEMA, is_durable=False
        )

        def check_content(database: sqlite3.Connection) -> None:
            _check_content(database)
            self._row_counts = save_index.count_rows(database)

        self._database = open_database(check=check_content)
        # The event loop's own connection, for lookups that must answer within a state machine step.
        self._lookup_database = open_database()
        self._log = BatchLog(self._database)

    def _replace_database(self, error: Exception) -> None:
        self._lookup_database.close()
        self._database.close()
        try:
            rename_corrupt_database(self._path, error)
            self._open_database()
        except (InputError, OSError) as failure:
            raise _create_write_error(failure) from failure

    async def _run_transaction(self, operation: Callable[[], T]) -> T:
        def run_operation() -> T:
            if self._corruption:
                raise create_incomplete_error()
            try:
                try:
                    return self._log.run_transaction(operation)
                finally:
                    self.first_index = self._log.get_first_index()
            except DATABASE_ERRORS as error:
                if not is_corruption(error, self._path):
                    raise _create_write_error(error) from error
                self._corruption = error
                raise create_incomplete_error() from error

        return await self._worker.run_function(run_operation)

    async def _add_rows(self, operation: Callable[[], Counter[int]]) -> None:
        """`operation` returns its new index rows, which count for the database that it has written to."""
        row_counts, added = await self._run_transaction(lambda: (self._row_counts, operation()))
        row_counts.update(added)

    def _read_batches(self, index: int, max_bytes: int, is_backward: bool) -> list[Batch]:
        batches = self._log.read_batches(index, max_bytes, is_backward=is_backward)
        if index < (first_index := self._log.get_first_index()) or not batches:
            raise create_incomplete_error()
        return [batch for batch in batches if batch.index >= first_index]

    def _read_records(self, after_sequence: int, max_bytes: int) -> list[tuple[int, Record]]:
        first = self._log.find_batch_after(after_sequence)
        batches = self._log.read_batches(first.index, max_bytes) if first else []
        records = [pair for batch in batches for pair in batch.decode_records() if pair[0] > after_sequence]
        if not records and self._log.get_first_index() == 1:
            raise sqlite3.DatabaseError(f"the records after sequence {after_sequence} have been lost")
        if not records:
            raise create_incomplete_error()
        return records

    async def _write_periodically(self) -> None:
        while True:
            for _ in range(_MAX_DEFERRAL_COUNT):
                sequence = self._tail[-1].last_sequence if self._tail else math.inf
                await asyncio.sleep(WRITE_PERIOD_S)
                if not self._tail or self._tail[-1].last_sequence < sequence + _MIN_BURST_RECORD_COUNT:
                    break
            timer = Timer(OPERATION_TIMEOUT_S, self._record_hang)
            try:
                await self._write_batches()
                self.disk_fault = ""
            except RefusalError as error:
                self.disk_fault = str(error) if error.code == "disk_full" else self.disk_fault
                logger.error("%s", error)
            finally:
                timer.cancel()
                self._is_hung = False

    def _record_hang(self) -> None:
        self._is_hung, self.disk_fault = True, str(_create_hang_error())
        logger.error("%s", self.disk_fault)
        self._changed.notify_waiters()

    async def _read_database(self, operation: Callable[[], T]) -> T:
        await self._wait_for_disk(self._write_batches)
        return await self._wait_for_disk(lambda: self._run_transaction(operation))

    async def _wait_for_disk(
        self, operation: Callable[[], Coroutine[Any, Any, T]], timeout_s: float = OPERATION_TIMEOUT_S
    ) -> T:
        """Raise RefusalError after `timeout_s`. `operation` continues, so that no write is repeated."""
        if not self._is_hung:
            task = asyncio.create_task(operation())
            task.add_done_callback(lambda _: discard_futures([task]))
            task.add_done_callback(lambda _: self._changed.notify_waiters())
            await self._changed.wait_until(lambda: task.done() or self._is_hung, timeout_s)
            if task.done():
                return task.result()
        raise _create_hang_error()

    async def _scrub_periodically(self) -> None:
        index = 0
        while True:
            await asyncio.sleep(SCRUB_PERIOD_S)
            with contextlib.suppress(RefusalError):
                index = await self._run_transaction(lambda: self._log.scrub_rows(index))  # noqa: B023

    async def _write_batches(self) -> None:
        async with self._write_lock:
            await self._repair_database()
            if entries := list(self._unwritten):
                try:
                    await self._add_rows(lambda: self._store_batches(entries))
                finally:
                    self._last_written = []
                del self._unwritten[: len(entries)]
                self._unwritten_saves.clear()
            self._last_written = entries

    async def _repair_database(self) -> None:
        """Turn detected damage into missing history."""
        if key := self._failed_lookup_key:
            self._failed_lookup_key = None
            with contextlib.suppress(RefusalError):
                await self._run_transaction(lambda: self._repeat_lookup(key))
        if self._corruption:
            await self._worker.run_function(self._replace_database, self._corruption)
            self._unwritten = [
                (batch, batch.decode_records(), batch is self._tail[0]) for batch in self._tail
            ]
            self._corruption = None

    def _repeat_lookup(self, key: str) -> None:
        # This connection's page cache would hide damage to the file.
        self._database.execute("PRAGMA shrink_memory")
        _read_indexed_records(self._database, key, self._row_counts, deque())

    def _store_batches(self, entries: list[ArchiveEntry]) -> Counter[int]:
        for batch, _, starts_at_snapshot in entries:
            if not self._log.extend_chain([batch], starts_at_snapshot=starts_at_snapshot):
                raise sqlite3.DatabaseError(f"committed batch {batch.index} does not extend the stored chain")
        return save_index.index_saves(
            self._database, chain.from_iterable(records for _, records, _ in entries)
        )


def _index_batches(database: sqlite3.Connection, batches: Sequence[Batch]) -> Counter[int]:
    return save_index.index_saves(database, chain.from_iterable(map(Batch.decode_records, batches)))


def _check_content(database: sqlite3.Connection) -> None:
    """Verify the tail, and complete the index of an earlier release. A repeated entry changes no lookup."""
    check_log_tail(database)
    log = BatchLog(database)
    is_indexed = not database.execute("PRAGMA table_info(unindexed_history)").fetchall()

    def index_history() -> None:
        index = 1
        while batches := log.read_batches(index, PAGE_BYTES):
            _index_batches(database, batches)
            index = batches[-1].index + 1
            # Release 0.2.0 indexed everything but the digests of the versions of 0.1.0.
            records = chain.from_iterable(map(Batch.decode_records, batches if is_indexed else ()))
            if any(isinstance(record, EpochStarted) and record.protocol_version for _, record in records):
                break
        database.execute("DROP TABLE IF EXISTS unindexed_history")
        database.execute("CREATE TABLE IF NOT EXISTS indexed_digests (unused INTEGER)")

    if not (is_indexed and database.execute("PRAGMA table_info(indexed_digests)").fetchall()):
        log.run_transaction(index_history)


def _map_records(records: NumberedRecords) -> dict[str, list[tuple[int, Record]]]:
    mapping: dict[str, list[tuple[int, Record]]] = {}
    for pair in records:
        for key in list_lookup_keys(pair[1]):
            mapping.setdefault(key, []).append(pair)
    return mapping


def _read_indexed_records(
    database: sqlite3.Connection, key: str, row_counts: Counter[int], recent_records: deque[dict[int, Record]]
) -> dict[int, Record]:
    found = {}
    for sequence in save_index.list_candidate_sequences(database, key, row_counts):
        records = next((records for records in recent_records if sequence in records), None)
        if records is None:
            if not (batch := BatchLog(database).find_batch_after(sequence - 1)):
                raise create_incomplete_error()
            recent_records.append(records := dict(batch.decode_records()))
        if key in list_lookup_keys(records[sequence]):
            found[sequence] = records[sequence]
    return found


def _create_write_error(error: Exception) -> RefusalError:
    return RefusalError("disk_full", f"cannot write the ledger's local copy: {error}")


def _create_hang_error() -> RefusalError:
    return _create_write_error(TimeoutError(f"the disk has not answered for {OPERATION_TIMEOUT_S:g} s"))
