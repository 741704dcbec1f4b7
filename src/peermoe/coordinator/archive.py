"""The coordinator's copy of the committed ledger. It serves reads, and may be lost at any time."""

import asyncio
import functools
import logging
import sqlite3
from collections.abc import Callable, Sequence
from itertools import chain
from pathlib import Path
from typing import TypeGuard

from peermoe.coordinator import save_index
from peermoe.environment import HOST_ENVIRONMENT, Environment
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.batch import Batch, is_chained, replay_batches
from peermoe.ledger.log import LOG_SCHEMA, BatchLog, check_log_tail
from peermoe.ledger.records import ContributionSaved, Record
from peermoe.runtime.tasks import TaskOwner

logger = logging.getLogger(__name__)

_SCHEMA = (
    f"{LOG_SCHEMA[0]}; {save_index.VERSION_1_SCHEMA}; CREATE TABLE network (genesis_hash BLOB)",
    f"{LOG_SCHEMA[1]}; DROP TABLE network",
    f"{LOG_SCHEMA[2]}; {save_index.SAVES_SCHEMA}",
)
WRITE_PERIOD_S = 0.5
_CACHED_BATCH_COUNT = 32
_UNLIMITED_BYTES = 1 << 62

NumberedRecords = Sequence[tuple[int, Record]]


class Archive:
    def __init__(
        self, directory: Path, genesis: Batch, tasks: TaskOwner, environment: Environment = HOST_ENVIRONMENT
    ) -> None:
        self._path = path = directory / "ledger.sqlite"
        self._database = environment.open_database(path, _SCHEMA, is_durable=False, check=check_log_tail)
        # The event loop's own connection, for lookups that must answer within a state machine step.
        self._lookup_database = environment.open_database(path, _SCHEMA, is_durable=False)
        self._genesis = genesis
        self._log = BatchLog(self._database)
        # The records are compared, because their encoding differs between releases and compressor builds.
        if replay_batches(self._read_tail()[:1]).genesis != replay_batches([genesis]).genesis:
            raise InputError(f"{path} belongs to another network than the configured genesis file")
        self._worker = environment.create_worker("archive")
        # Called with each batch as soon as this node knows that it is committed.
        self.on_batch: Callable[[Batch], None] = lambda _: None
        self._unwritten: list[tuple[Batch, NumberedRecords, bool]] = []
        # Retries come in bursts, and mostly concern the same few batches.
        self._decode_batch = functools.lru_cache(_CACHED_BATCH_COUNT)(self._decode_stored_batch)
        self._write_lock = asyncio.Lock()
        self._written_sequence = 0
        # The history before this batch is still to be copied from the witnesses.
        self.first_index = self._log.get_first_index()
        tasks.start_service(self._write_periodically())

    async def read_tail(self) -> list[Batch]:
        """Return the stored batches from the last snapshot on, or just the genesis batch."""
        await self._write_batches()
        return await self._worker.run_function(self._read_tail)

    async def read_first_index(self) -> int:
        if self._has_unwritten_snapshot():
            await self._write_batches()
        return self.first_index

    def add_batch(self, batch: Batch, records: NumberedRecords, *, starts_at_snapshot: bool = False) -> None:
        self.on_batch(batch)
        self._unwritten.append((batch, records, starts_at_snapshot))

    async def prepend_history(self, batches: Sequence[Batch]) -> None:
        """After a failed write `first_index` is unchanged, so the caller fetches the batches again."""
        try:
            await self._worker.run_function(self._prepend_history, batches)
        except sqlite3.OperationalError as error:
            logger.error("cannot write the ledger's local copy: %s", error)

    async def read_batches(self, index: int, max_bytes: int, *, is_backward: bool = False) -> list[Batch]:
        await self._write_batches()
        if index < self.first_index:
            raise _create_incomplete_error()
        batches = await self._worker.run_function(
            self._log.read_batches, index, max_bytes, is_backward=is_backward
        )
        return [batch for batch in batches if batch.index >= self.first_index]

    async def read_records(self, after_sequence: int, max_bytes: int) -> list[tuple[int, Record]]:
        await self._write_batches()
        return await self._worker.run_function(self._read_records, after_sequence, max_bytes)

    def lookup_identity(
        self, contribution_id: str, max_sequence: int
    ) -> tuple[int, ContributionSaved] | None:
        # Read before the query, so that a concurrent write cannot make an absence look certain.
        has_history = not self._has_unwritten_snapshot() and self.first_index == 1
        last_sequence = self._unwritten[-1][0].last_sequence if self._unwritten else self._written_sequence
        log, expert = BatchLog(self._lookup_database), int(contribution_id.rsplit(":", 2)[1])

        def is_match(record: Record | None) -> TypeGuard[ContributionSaved]:
            return (
                isinstance(record, ContributionSaved)
                and record.expert == expert
                and contribution_id in record.list_lookup_keys()
            )

        for sequence, record in chain.from_iterable(records for _, records, _ in self._unwritten):
            if is_match(record):
                return sequence, record
        for sequence in save_index.list_candidate_sequences(self._lookup_database, contribution_id):
            if is_match(stored := self._decode_batch(log.find_batch_after(sequence - 1) or 1).get(sequence)):
                return sequence, stored
        if not has_history or last_sequence < max_sequence:
            raise _create_incomplete_error()
        return None

    def _has_unwritten_snapshot(self) -> bool:
        """Until it is written, `first_index` does not show the gap behind it."""
        return any(starts_at_snapshot for _, _, starts_at_snapshot in self._unwritten)

    def _decode_stored_batch(self, index: int) -> dict[int, Record]:
        (batch,) = BatchLog(self._lookup_database).read_batches(index, 0)
        return dict(batch.decode_records())

    def _read_tail(self) -> list[Batch]:
        position = self._log.get_position()
        tail = self._log.read_batches(position.snapshot_index, _UNLIMITED_BYTES)
        is_valid = tail and tail[0].index == position.snapshot_index and is_chained(tail)
        return tail if is_valid and tail[-1].compute_hash() == position.last_hash else [self._genesis]

    def _read_records(self, after_sequence: int, max_bytes: int) -> list[tuple[int, Record]]:
        index = self._log.find_batch_after(after_sequence)
        if index is None:
            return []
        # The first stored batch may be a snapshot, or follow a gap.
        batches = self._log.read_batches(index, max_bytes) if index >= self.first_index else []
        records = [pair for batch in batches for pair in batch.decode_records() if pair[0] > after_sequence]
        if not records or records[0][0] != after_sequence + 1:
            raise _create_incomplete_error()
        return records

    async def _write_periodically(self) -> None:
        while True:
            await asyncio.sleep(WRITE_PERIOD_S)
            try:
                await self._write_batches()
            except RefusalError as error:
                logger.error("%s", error)
            except sqlite3.DatabaseError as error:
                # Only the tail is checked at start, so a restart alone would fail in the same way.
                raise InputError(
                    f"{self._path} is corrupt ({error}); delete it and restart, which rebuilds it from the "
                    "witnesses"
                ) from error

    async def _write_batches(self) -> None:
        async with self._write_lock:
            if entries := list(self._unwritten):
                try:
                    await self._worker.run_function(self._store_batches, entries)
                except sqlite3.OperationalError as error:
                    raise RefusalError(
                        "disk_full", f"cannot write the ledger's local copy: {error}"
                    ) from error
                del self._unwritten[: len(entries)]

    def _store_batches(self, entries: list[tuple[Batch, NumberedRecords, bool]]) -> None:
        with self._database:
            for batch, _, starts_at_snapshot in entries:
                self._log.extend_chain([batch], starts_at_snapshot=starts_at_snapshot)
            save_index.index_saves(self._database, chain.from_iterable(records for _, records, _ in entries))
        self.first_index = self._log.get_first_index()
        self._written_sequence = entries[-1][0].last_sequence

    def _prepend_history(self, batches: Sequence[Batch]) -> None:
        with self._database:
            accepted = self._log.prepend_history(batches)
            save_index.index_saves(self._database, chain.from_iterable(map(Batch.decode_records, accepted)))
        self.first_index = self._log.get_first_index()


def _create_incomplete_error() -> RefusalError:
    return RefusalError("catching_up", "the coordinator is still copying this part of the ledger's history")
