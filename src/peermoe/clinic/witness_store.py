"""A witness's database on its worker thread. Old history is compacted and verified in the background."""

import asyncio
import contextlib
import sqlite3
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from peermoe.environment import Environment
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.batch import Batch
from peermoe.ledger.log import LOG_SCHEMA, SCRUB_PERIOD_S, SEGMENT_BYTES, check_log_tail
from peermoe.ledger.segment import encode_segment
from peermoe.ledger.witness import DATABASE_NAME, Witness, WitnessReply, WitnessRequest
from peermoe.runtime.tasks import Signal, TaskOwner
from peermoe.storage.database import DATABASE_ERRORS, is_corruption, rename_corrupt_database

T = TypeVar("T")

_COMPACTION_NICENESS = 10


class WitnessStore:
    def __init__(
        self, directory: Path, tasks: TaskOwner, environment: Environment, segment_bytes: int = SEGMENT_BYTES
    ) -> None:
        self._path = directory / DATABASE_NAME
        self._environment = environment
        self._segment_bytes = segment_bytes
        # None while a corrupt database cannot be replaced.
        self._witness: Witness | None = self._open_witness()
        self._worker = environment.create_worker("witness")
        self._compactor = environment.create_worker("segments", 1, _COMPACTION_NICENESS)
        # (first index, snapshot index) of the log, which bound what can be compacted
        self._history_bounds = (1, 1)
        self._changed = Signal()
        self._scrubbed_segment_index = self._scrubbed_row_index = 0
        tasks.start_service(self._compact_history())
        tasks.start_service(self._scrub_periodically())

    async def handle_request(self, request: WitnessRequest) -> WitnessReply:
        reply = await self._run_operation(lambda witness: witness.handle_request(request))
        self._history_bounds = (reply.position.first_index, reply.position.snapshot_index)
        self._changed.notify_waiters()
        return reply

    async def count_tail_bytes(self, after_index: int) -> int:
        return await self._run_operation(
            lambda witness: witness.log.run_transaction(lambda: witness.log.count_tail_bytes(after_index))
        )

    def _open_witness(self) -> Witness:
        self._database = self._environment.open_database(
            self._path, LOG_SCHEMA, is_durable=True, check=check_log_tail
        )
        return Witness(self._database)

    async def _run_operation(self, operation: Callable[[Witness], T]) -> T:
        def run_or_reset() -> T:
            self._witness = self._witness or self._open_witness()
            try:
                return operation(self._witness)
            except DATABASE_ERRORS as error:
                if not is_corruption(error, self._path):
                    raise
                self._witness = None
                self._database.close()
                rename_corrupt_database(self._path, error)
                raise RefusalError("catching_up", f"the witness's log was corrupt: {error}") from error

        try:
            return await self._worker.run_function(run_or_reset)
        except (sqlite3.OperationalError, InputError, MemoryError, OSError) as error:
            raise RefusalError("disk_full", f"the witness cannot write its log: {error!r}") from error

    async def _scrub_periodically(self) -> None:
        while True:
            await asyncio.sleep(SCRUB_PERIOD_S)
            with contextlib.suppress(RefusalError):
                await self._run_operation(self._scrub_history)

    def _scrub_history(self, witness: Witness) -> None:
        log = witness.log
        self._scrubbed_row_index = log.run_transaction(lambda: log.scrub_rows(self._scrubbed_row_index))
        self._scrubbed_segment_index = witness.scrub_segment(self._scrubbed_segment_index)

    async def _compact_history(self) -> None:
        bounds = self._history_bounds
        while await self._changed.wait_until(lambda: self._history_bounds != bounds):  # noqa: B023
            bounds = self._history_bounds
            # After a failure of the disk, the next snapshot brings another attempt.
            with contextlib.suppress(RefusalError):
                while await self._compact_segment():
                    pass

    async def _compact_segment(self) -> bool:
        def list_batches(witness: Witness) -> tuple[Witness, list[Batch]]:
            log = witness.log
            return witness, log.run_transaction(lambda: log.list_compactable_batches(self._segment_bytes))

        source, batches = await self._run_operation(list_batches)
        if not batches:
            return False
        segment = await self._compactor.run_function(encode_segment, batches)
        await self._run_operation(
            lambda witness: witness.store_segment(segment) if witness is source else None
        )
        return True
