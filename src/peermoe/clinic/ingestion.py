"""Reads and prepares new notes on a thread of their own, so that no round waits for them.

See journal/large-sites.md.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, TypeVar, cast

from peermoe.clinic.context import ClinicContext
from peermoe.clinic.health import HealthReporter
from peermoe.data.exports import ExportDirectory, ExportSnapshot, LinkInodes
from peermoe.data.notes import Notes
from peermoe.data.sql import QUERY_ACTIVITY
from peermoe.errors import RefusalError
from peermoe.model.filtering import FilteredTrainer, PreparedNotes
from peermoe.model.protocol import Trainer
from peermoe.model.sampling import draw_rows, read_rows
from peermoe.runtime.tasks import Worker
from peermoe.serving.prediction import redact_trainer_errors

logger = logging.getLogger(__name__)

T = TypeVar("T")

_POLL_INTERVAL_S = 1.0
# Listing thousands of files takes a longer interval.
_POLL_CPU_SHARE = 0.01
_MAX_RETRY_DELAY_S = 600.0
# The trainer's. With a higher one, this thread could be descheduled for long while it holds the GIL.
_NICENESS = 10
# The share of the time that ingestion gets during a round. It is not zero, because rounds may have no gaps.
_ROUND_DUTY_CYCLE = 0.1
# With short round intervals, a sample rotates less often than once per round.
_ROTATION_CPU_SHARE = 0.1
_MAX_PAUSE_S = 0.5
_LOG_INTERVAL_S = 5.0
# An export job may delete its file before it writes the next one.
_DELETION_TIMEOUT_S = 60.0
# The accuracy that a round reports is that of a sample of the test notes.
_MAX_TEST_NOTE_COUNT, _MAX_TEST_CHARACTER_COUNT = 500, 1_000_000


class LoadedNotes(NamedTuple):
    train: PreparedNotes
    test: Notes | None
    # True for the reduced sample with which a large clinic starts.
    is_provisional: bool = False
    # True if there are no training notes, and neither a read error nor an unmount can explain that.
    is_deleted: bool = False
    # True once that has lasted for `_DELETION_TIMEOUT_S`.
    is_deletion_confirmed: bool = False
    is_empty: bool = False


class IngestionProgress:
    """Publishes the ingestion thread's progress, and throttles that thread."""

    def __init__(self) -> None:
        # Empty while there is nothing to do.
        self.description = ""
        self.report_count = 0
        self.is_throttled: Callable[[], bool] = lambda: False
        self._logged_at = self._resumed_cpu_s = 0.0

    def start_job(self) -> None:
        self._logged_at, self._resumed_cpu_s = time.monotonic(), time.thread_time()

    def report_progress(self, activity: str, completed_count: int, total_count: int) -> None:
        self.description = f"{activity}: {min(completed_count / max(total_count, 1), 1):.0%}"
        self.report_count += 1
        if activity == QUERY_ACTIVITY:
            # A pause would prolong the query's locks. It also runs on another thread.
            return
        if time.monotonic() - self._logged_at >= _LOG_INTERVAL_S:
            self._logged_at = time.monotonic()
            logger.info("%s", self.description)
        if self.is_throttled():
            work_s = time.thread_time() - self._resumed_cpu_s
            time.sleep(min(work_s * (1 / _ROUND_DUTY_CYCLE - 1), _MAX_PAUSE_S))
        self._resumed_cpu_s = time.thread_time()


@dataclass
class ExportSource:
    """Keeps each file's last valid notes through a model change with the same labels and columns."""

    exports: ExportDirectory
    # Only the ingestion thread writes it.
    snapshot: ExportSnapshot | None = None


class NoteIngestion:
    def __init__(
        self,
        context: ClinicContext,
        trainer: Trainer,
        exports: ExportDirectory | None,
        is_training: bool,
        health: HealthReporter,
        previous: "NoteIngestion | None" = None,
    ) -> None:
        """`previous` is that of the replaced model, if that has read the exports alike."""
        self.snapshot: ExportSnapshot | None = None
        # All notes of the exports, as last read.
        self.train_notes: Notes | None = None
        self.test_notes: Notes | None = None
        self.has_had_notes = False
        # Of the export directory when it last had training notes, also in an earlier process.
        self.directory_inode: int | None = previous.directory_inode if previous else None
        self.link_inodes: LinkInodes = previous.link_inodes if previous else {}
        # The monotonic time since which `LoadedNotes.is_deleted` holds.
        self._notices: set[str] = set()
        self._deleted_at = math.inf
        # The latest notes that are ready for the trainer.
        self.loaded: LoadedNotes | None = None
        self.progress = IngestionProgress()
        self._context = context
        self._trainer = trainer
        # Their minimum is the cost of a listing. Any one may include a garbage collection of the process.
        self._idle_poll_cpu_times = deque([0.0], maxlen=3)
        self._is_training = is_training
        self._health = health
        if previous:
            self._worker: Worker = previous._worker
            self._source: ExportSource | None = previous._source
        else:
            self._worker = context.environment.create_worker("ingestion", niceness=_NICENESS)
            self._source = ExportSource(exports) if exports else None

    async def read_exports(self) -> None:
        """Update `train_notes` and `test_notes`."""

        def poll_notes(source: ExportSource) -> None:
            start_cpu_s = time.thread_time()
            # A change is returned once, so it must be kept even if the caller is cancelled.
            if snapshot := source.exports.poll_notes(self.progress.report_progress):
                source.snapshot = snapshot
            elif source.exports.is_idle:
                self._idle_poll_cpu_times.append(time.thread_time() - start_cpu_s)

        if source := self._source:
            await self._run_job(partial(poll_notes, source))
            if source.snapshot and source.snapshot is not self.snapshot:
                self._handle_snapshot(source.snapshot)

    async def load_initial_notes(self) -> None:
        await self.read_exports()
        await self._load_notes(0, is_urgent=True)

    async def follow_exports(self, get_round_number: Callable[[], int]) -> None:
        """Prepare the notes again when the exports change, and rotate a sample once per round."""
        notes, rotation, next_rotation_at = self.train_notes if self.loaded else None, -1, 0.0
        retry_at, retry_delay_s = math.inf, _POLL_INTERVAL_S
        while True:
            is_sampled = self.loaded and not self.loaded.train.is_complete
            is_rotated = (
                is_sampled and rotation != get_round_number() and time.monotonic() >= next_rotation_at
            )
            if is_rotated or notes is not self.train_notes or time.monotonic() >= retry_at:
                notes, rotation = self.train_notes, get_round_number() if is_rotated else max(rotation, 0)
                start_cpu_s = await self._worker.run_function(time.thread_time)
                try:
                    await self._load_notes(rotation, is_urgent=False)
                    retry_at, retry_delay_s = math.inf, _POLL_INTERVAL_S
                except RefusalError as error:
                    retry_at = time.monotonic() + retry_delay_s
                    retry_delay_s = min(2 * retry_delay_s, _MAX_RETRY_DELAY_S)
                    self._context.link.report_problem(error.code, str(error))
                if is_rotated:
                    cpu_s = await self._worker.run_function(time.thread_time) - start_cpu_s
                    next_rotation_at = time.monotonic() + cpu_s / _ROTATION_CPU_SHARE
            else:
                self._confirm_deletion()
                read_delay_s = self._source.exports.get_read_delay_s() if self._source else math.inf
                interval_s = min(min(self._idle_poll_cpu_times) / _POLL_CPU_SHARE, read_delay_s)
                await asyncio.sleep(max(_POLL_INTERVAL_S, interval_s))
            await self.read_exports()

    async def prepare_notes(
        self, trainer: Trainer, notes: Notes, rotation: int = 0, is_urgent: bool = True
    ) -> PreparedNotes:
        def prepare_on_thread() -> PreparedNotes:
            with redact_trainer_errors():
                return cast(FilteredTrainer, trainer).prepare_notes(
                    notes.texts, notes.label_indices, rotation, is_urgent, self.progress.report_progress
                )

        return await self._run_job(prepare_on_thread)

    async def _load_notes(self, rotation: int, is_urgent: bool) -> None:
        train, test, is_deleted = self.train_notes, self.test_notes, self._deleted_at < math.inf
        if train:
            prepared = await self.prepare_notes(self._trainer, train, rotation, is_urgent)
            test = test and await self._run_job(partial(self._sample_test_notes, test))
            self.loaded = LoadedNotes(
                prepared, test, is_urgent and not prepared.is_complete, is_deleted, is_empty=not train.texts
            )

    def _confirm_deletion(self) -> None:
        is_due = time.monotonic() - self._deleted_at >= _DELETION_TIMEOUT_S
        if is_due and self.loaded and not self.loaded.is_deletion_confirmed:
            self.loaded = self.loaded._replace(is_deletion_confirmed=True)

    def _sample_test_notes(self, notes: Notes) -> Notes:
        count = len(notes.texts)
        rows = (
            range(count)
            if count <= _MAX_TEST_NOTE_COUNT
            else draw_rows(count, _MAX_TEST_NOTE_COUNT, 0).tolist()
        )
        sample = read_rows(notes.texts, rows, _MAX_TEST_CHARACTER_COUNT, self.progress.report_progress)
        return Notes(list(sample.values()), [notes.label_indices[row] for row in sample])

    async def _run_job(self, function: Callable[[], T]) -> T:
        def run_function() -> T:
            self.progress.start_job()
            try:
                return function()
            finally:
                self.progress.description = ""

        return await self._worker.run_function(run_function)

    def _handle_snapshot(self, snapshot: ExportSnapshot) -> None:
        self.snapshot, self.train_notes, self.test_notes = snapshot, snapshot.train, snapshot.test
        self.has_had_notes |= bool(snapshot.train.texts)
        # The snapshot of a missing directory has the previous notes, but not their inodes.
        if snapshot.train.texts and snapshot.problem != "missing":
            self.directory_inode, self.link_inodes = snapshot.directory_inode, snapshot.link_inodes
        is_same_directory = (
            self.directory_inode is not None and self.directory_inode == snapshot.directory_inode
        )
        is_mounted = is_same_directory or snapshot.modified_at is not None
        is_mounted &= snapshot.dangling_link_inodes.items() <= self.link_inodes.items()
        # Notes that this process has read stay in use after an error.
        is_deleted = is_mounted and not snapshot.train.texts and (self.has_had_notes or not snapshot.errors)
        self._deleted_at = min(self._deleted_at, time.monotonic()) if is_deleted else math.inf
        self._health.handle_exports(snapshot, self._is_training)
        logger.info("the exports have %d training notes", len(snapshot.train.texts))
        for notice in snapshot.notices:
            if notice not in self._notices:
                logger.info("%s", notice)
        self._notices = set(snapshot.notices)
        for error in snapshot.errors:
            # The details stay in the clinic's own log.
            logger.warning("bad_export: %s", error)
            self._context.link.report_problem(
                "bad_export", "an export cannot be read; run peermoe doctor at the clinic"
            )
