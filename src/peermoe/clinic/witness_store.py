"""A witness's database on its worker thread. Old history is compacted and verified in the background."""

import asyncio
import contextlib
import logging
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from peermoe.clinic.state_owner import StateOwner, check_owner, create_owner
from peermoe.environment import Environment
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.batch import Batch, replay_batches
from peermoe.ledger.log import LOG_SCHEMA, SCRUB_PERIOD_S, SEGMENT_BYTES, check_log_tail
from peermoe.ledger.segment import encode_segment
from peermoe.ledger.witness import (
    DATABASE_NAME,
    KEY_CHANGE_MARKER_NAME,
    Promise,
    Witness,
    WitnessReply,
    WitnessRequest,
)
from peermoe.runtime.tasks import Signal, TaskOwner
from peermoe.storage.database import DATABASE_ERRORS, DatabaseFiles, is_corruption, rename_corrupt_database

logger = logging.getLogger(__name__)

T = TypeVar("T")

_COMPACTION_NICENESS = 10


class WitnessStore:
    def __init__(
        self,
        directory: Path,
        tasks: TaskOwner,
        environment: Environment,
        get_segment_bytes: Callable[[], int] = lambda: SEGMENT_BYTES,
    ) -> None:
        # Called when the log may have lost batches that the witness has acknowledged.
        self.on_reset: Callable[[], None] = lambda: None
        self._owner: StateOwner | None = None
        self._reset_count = 0
        self._path = directory / DATABASE_NAME
        self._marker_file = directory / KEY_CHANGE_MARKER_NAME
        self._environment = environment
        self._get_segment_bytes = get_segment_bytes
        # None while a corrupt database cannot be replaced.
        self._witness: Witness | None = self._open_witness()
        self._acknowledged: tuple[int, bytes] | None = _summarise_reply(
            self._witness.handle_request(Promise(0, ""))
        )
        self._worker = environment.create_worker("witness")
        self._compactor = environment.create_worker("segments", 1, _COMPACTION_NICENESS)
        # (first index, snapshot index) of the log, which bound what can be compacted
        self._history_bounds = (1, 1)
        self._changed = Signal()
        self._scrubbed_segment_index = self._scrubbed_row_index = 0
        tasks.start_service(self._compact_history())
        tasks.start_service(self._scrub_periodically())
        if environment.file_check_period_s:
            tasks.start_service(self._check_files_periodically(environment.file_check_period_s))

    def require_owner(self, owner: StateOwner) -> None:
        """Call before the first request. Raises InputError if the log is that of another network."""
        assert self._witness
        self._owner = owner
        self._check_owner(self._witness)

    async def handle_request(self, request: WitnessRequest) -> WitnessReply:
        def execute_request(witness: Witness) -> WitnessReply:
            reply = witness.handle_request(request)
            self._acknowledged = _summarise_reply(reply)
            return reply

        reply = await self._run_operation(execute_request)
        self._history_bounds = (reply.position.first_index, reply.position.snapshot_index)
        self._changed.notify_waiters()
        return reply

    def _open_witness(self) -> Witness:
        self._database = self._environment.open_database(
            self._path, LOG_SCHEMA, is_durable=True, check=check_log_tail
        )
        witness = Witness(self._database)
        try:
            self._check_owner(witness)
            if self._reset_count:
                witness.log.run_transaction(lambda: witness.log.update_state(is_voter=0))
        except BaseException:
            self._database.close()
            raise
        self._files = DatabaseFiles(self._path)
        return witness

    def _check_owner(self, witness: Witness) -> None:
        if self._owner:
            position = witness.log.get_position()
            tail = witness.log.read_batches(max(position.snapshot_index, position.first_index), sys.maxsize)
            if snapshots := [batch for batch in tail if batch.index == 1 or batch.is_snapshot]:
                check_owner(self._path, create_owner(replay_batches(snapshots[-1:]).genesis), self._owner)

    def _close_witness(self) -> None:
        self._witness = self._acknowledged = None
        self._reset_count += 1
        self._database.close()

    def _check_files(self) -> Witness:
        """Return the open witness. Raises RefusalError if its files have lost what it has acknowledged."""
        self._witness = self._witness or self._open_witness()
        if not self._files.has_changed():
            return self._witness
        self._database.close()
        with contextlib.suppress(*DATABASE_ERRORS, InputError, OSError):
            self._witness = self._open_witness()
            if _summarise_reply(self._witness.handle_request(Promise(0, ""))) == self._acknowledged:
                return self._witness
        logger.error("%s was removed or replaced; the witness catches up before it votes", self._path)
        self._close_witness()
        raise RefusalError("catching_up", "the witness's log was removed or replaced")

    async def _check_files_periodically(self, period_s: float) -> None:
        while True:
            await asyncio.sleep(period_s)
            with contextlib.suppress(RefusalError):
                await self._run_operation(lambda _: None)

    async def _run_operation(self, operation: Callable[[Witness], T]) -> T:
        def run_or_reset() -> T:
            witness = self._check_files()
            try:
                # Not only at the start: a running clinic loads the new key when it renews a certificate.
                if self._marker_file.exists():
                    witness.log.run_transaction(lambda: witness.log.update_state(is_voter=0))
                    self._marker_file.unlink()
                result = operation(witness)
            except DATABASE_ERRORS as error:
                if not is_corruption(error, self._path):
                    raise
                self._close_witness()
                rename_corrupt_database(self._path, error)
                raise RefusalError("catching_up", f"the witness's log was corrupt: {error}") from error
            finally:
                self._files.accept_writes()
            self._check_files()
            return result

        reset_count = self._reset_count
        try:
            return await self._worker.run_function(run_or_reset)
        except (*DATABASE_ERRORS, InputError, OSError) as error:
            raise RefusalError("disk_full", f"the witness cannot write its log: {error!r}") from error
        finally:
            if self._reset_count != reset_count:
                self.on_reset()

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
            log, segment_bytes = witness.log, self._get_segment_bytes()
            return witness, log.run_transaction(lambda: log.list_compactable_batches(segment_bytes))

        source, batches = await self._run_operation(list_batches)
        if not batches:
            return False
        segment = await self._compactor.run_function(encode_segment, batches)
        await self._run_operation(
            lambda witness: witness.store_segment(segment) if witness is source else None
        )
        return True


def _summarise_reply(reply: WitnessReply) -> tuple[int, bytes]:
    return reply.promised_epoch, reply.position.last_hash
