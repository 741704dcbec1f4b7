"""A witness's database on its worker thread. Old history is compacted and verified in the background."""

import contextlib
import logging
import sqlite3
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from peermoe.environment import Environment
from peermoe.errors import RefusalError
from peermoe.ledger.log import LOG_SCHEMA, SEGMENT_BYTES, check_log_tail
from peermoe.ledger.segment import encode_segment
from peermoe.ledger.witness import DATABASE_NAME, Witness, WitnessReply, WitnessRequest
from peermoe.runtime.tasks import Signal, TaskOwner

logger = logging.getLogger(__name__)

T = TypeVar("T")

_COMPACTION_NICENESS = 10
# Segments verified after each snapshot; at 1,200 clinics, a year of history in about three weeks.
_SCRUB_COUNT = 8


class WitnessStore:
    def __init__(
        self, directory: Path, tasks: TaskOwner, environment: Environment, segment_bytes: int = SEGMENT_BYTES
    ) -> None:
        self._path = directory / DATABASE_NAME
        self._environment = environment
        self._segment_bytes = segment_bytes
        self._database = environment.open_database(
            self._path, LOG_SCHEMA, is_durable=True, check=check_log_tail
        )
        self._witness = Witness(self._database)
        self._worker = environment.create_worker("witness")
        self._compactor = environment.create_worker("segments", 1, _COMPACTION_NICENESS)
        # (first index, snapshot index) of the log, which bound what can be compacted
        self._history_bounds = (1, 1)
        self._changed = Signal()
        tasks.start_service(self._maintain_history())

    async def handle_request(self, request: WitnessRequest) -> WitnessReply:
        reply = await self._run_operation(lambda witness: witness.handle_request(request))
        self._history_bounds = (reply.position.first_index, reply.position.snapshot_index)
        self._changed.notify_waiters()
        return reply

    async def _run_operation(self, operation: Callable[[Witness], T]) -> T:
        def run_or_reset() -> T:
            try:
                return operation(self._witness)
            except sqlite3.OperationalError as error:
                raise RefusalError("disk_full", f"the witness cannot write its log: {error}") from error
            except sqlite3.DatabaseError as error:
                self._reset_database(error)
                raise RefusalError("catching_up", f"the witness's log was corrupt: {error}") from error

        return await self._worker.run_function(run_or_reset)

    def _reset_database(self, error: sqlite3.DatabaseError) -> None:
        """Only the tail is checked at start, so damage in older pages is found here."""
        errors = [error]

        def fail_once(_: sqlite3.Connection) -> None:
            if errors:
                raise errors.pop()

        self._database.close()
        self._database = self._environment.open_database(
            self._path, LOG_SCHEMA, is_durable=True, check=fail_once
        )
        self._witness = Witness(self._database)

    async def _maintain_history(self) -> None:
        bounds, scrubbed_index = self._history_bounds, 0
        while await self._changed.wait_until(lambda: self._history_bounds != bounds):  # noqa: B023
            bounds = self._history_bounds
            # After a failure of the disk, the next snapshot brings another attempt.
            with contextlib.suppress(RefusalError):
                while await self._compact_segment():
                    pass
                for _ in range(_SCRUB_COUNT):
                    scrubbed_index = await self._run_operation(
                        lambda witness: witness.scrub_segment(scrubbed_index)  # noqa: B023
                    )
                    if not scrubbed_index:
                        break

    async def _compact_segment(self) -> bool:
        source = self._witness
        batches = await self._run_operation(
            lambda witness: witness.log.list_compactable_batches(self._segment_bytes)
        )
        if not batches:
            return False
        segment = await self._compactor.run_function(encode_segment, batches)
        await self._run_operation(
            lambda witness: witness.store_segment(segment) if witness is source else None
        )
        return True
