"""Runs the trainer on its own thread, against the served model."""

import asyncio
import contextlib
import logging
import threading
from collections.abc import Callable, Collection, Sequence
from functools import partial
from typing import TypeVar

import numpy as np

from peermoe.blobs.merge_rule import MAX_EXAMPLE_COUNT
from peermoe.blobs.store import compute_digest
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.core.round import Report, Selection
from peermoe.clinic.health import HealthReporter
from peermoe.clinic.ingestion import LoadedNotes, NoteIngestion
from peermoe.clinic.watchdog import TrainerWatchdog
from peermoe.durations import POLL_S
from peermoe.errors import RefusalError
from peermoe.matching.profiles import create_signature_report
from peermoe.matching.protocol import MatchReport
from peermoe.model.personalisation import copy_personal_parts, personalise_until_converged
from peermoe.model.prediction import compute_predictions
from peermoe.model.protocol import (
    SHARED,
    ExpertLoader,
    ExpertUpdate,
    HeldOutScore,
    SharedUpdate,
    Tensors,
    Trainer,
)
from peermoe.protocol.control import Declaration, RoundClosing
from peermoe.runtime.timeouts import limit_running_time
from peermoe.serving.local_model import LocalModel
from peermoe.serving.prediction import Snapshot, redact_trainer_errors
from peermoe.serving.versions import ServedVersion

logger = logging.getLogger(__name__)

T = TypeVar("T")

# Merges wait for their last author, so a round's experts are trained ahead of this clinic's merges. A thread
# cannot lower its niceness again, so the trainer has one thread for each priority, and uses one at a time.
_URGENT_NICENESS, _BACKGROUND_NICENESS = 0, 10
_EVALUATION_BATCH = 1024
# Updates below this size wait briefly for the next ones, to share a frame and an fsync.
_BATCH_BYTES, _BATCH_DELAY_S = 96 << 10, 0.02
# The watchdog has no deadline until a round opens, and a paused network opens none.
_INITIAL_FIT_TIMEOUT_S = 30.0

Update = tuple[Declaration, memoryview]


class Training:
    def __init__(
        self,
        context: ClinicContext,
        model: LocalModel,
        trainer: Trainer,
        ingestion: NoteIngestion,
        is_enabled: bool,
        health: HealthReporter,
    ) -> None:
        self.trainer = trainer
        self.is_enabled = is_enabled
        self.ingestion = ingestion
        # Runs on the trainer's thread.
        self.on_job_done: Callable[[], None] = lambda: None
        self.watchdog = TrainerWatchdog(context.tasks, context.link.report_problem)
        self._context = context
        self._model = model
        self.adopted: LoadedNotes | None = None
        self.reporter = health
        self._checked_shared: Tensors | None = None
        self._personal: Tensors | None = None
        self._used_experts: Collection[int] = model.experts
        self._loop = asyncio.get_running_loop()
        self._worker = context.environment.create_worker("trainer", niceness=_BACKGROUND_NICENESS)
        self._urgent_worker = context.environment.create_worker("trainer", niceness=_URGENT_NICENESS)
        self._trainer_lock = asyncio.Lock()
        self._has_personal_parts = False
        self._initial_fit_wait: asyncio.Task[None] | None = None
        model.start_personalisation = self._start_personalisation

    async def run_trainer(self, function: Callable[[], T], *, is_urgent: bool = False) -> T:
        async def run_exclusively() -> T:
            async with self._trainer_lock:
                return await (self._urgent_worker if is_urgent else self._worker).run_function(run_job)

        def run_job() -> T:
            try:
                with redact_trainer_errors():
                    return function()
            finally:
                self.on_job_done()

        if self.watchdog.is_hung:
            raise RefusalError("trainer_overdue", "the trainer does not return; restart the clinic")
        return await self.watchdog.run_job(run_exclusively())

    async def adopt_notes(self, notes: LoadedNotes | None) -> None:
        """Call this only between rounds."""
        if notes is not self.adopted:
            await self.run_trainer(partial(self._adopt_notes, notes))

    async def export_personal(self) -> Tensors:
        """While the trainer is busy, return the parts as they were when it last personalised."""
        if self._initial_fit_wait:
            await asyncio.shield(self._initial_fit_wait)
        if self.watchdog.is_busy and self._personal is not None:
            return self._personal
        return await self.run_trainer(self._copy_personal)

    async def select_experts(self, round_number: int) -> Selection:
        await self._model.wait_until_current(())
        version = await self._model.read_version(SHARED)
        shared = version.tensors

        def run_selection() -> Selection:
            if not self.is_enabled:
                self._adopt_notes(self.ingestion.loaded)
                return Selection()
            usage = self.trainer.count_usage(shared)
            self._check_columns(shared)
            counts = self.trainer.select_experts(round_number, shared)
            return Selection(
                {int(expert): int(count) for expert, count in usage.items()},
                {
                    int(expert): min(int(count), MAX_EXAMPLE_COUNT)
                    for expert, count in counts.items()
                    if count > 0
                },
                set(map(int, self.trainer.select_experts(round_number + 1, shared))),
                version,
            )

        selection = await self.run_trainer(run_selection, is_urgent=True)
        self._used_experts = selection.usage.keys()
        return selection

    async def wait_for_inputs(self, experts: Sequence[int], is_base_used: Callable[[int, int], bool]) -> None:
        """Call this before `train_experts`."""
        await self._model.wait_for_bases(experts, is_base_used)
        await self._wait_for_used_experts()

    async def train_experts(
        self,
        round_number: int,
        shared: Tensors,
        experts: Sequence[int],
        on_updates: Callable[[list[Update]], None],
    ) -> None:
        """`on_updates` runs on the event loop while the next expert trains."""
        ready: list[Update] = []

        def flush_updates() -> None:
            if batch := ready.copy():
                ready.clear()
                on_updates(batch)

        def add_update(update: Update) -> None:
            ready.append(update)
            if sum(len(data) for _, data in ready) >= _BATCH_BYTES:
                flush_updates()
            elif len(ready) == 1:
                self._loop.call_later(_BATCH_DELAY_S, flush_updates)

        def run_training() -> None:
            bases = Snapshot(self._model.load_version)
            for update in self.trainer.train_experts(round_number, shared, experts, _create_loader(bases)):
                self._loop.call_soon_threadsafe(add_update, self._encode_update(update, bases))

        try:
            await self.run_trainer(run_training, is_urgent=True)
        finally:
            flush_updates()

    async def train_shared(self, round_number: int, shared: Tensors) -> SharedUpdate | None:
        def run_training() -> SharedUpdate | None:
            load_expert = _create_loader(Snapshot(self._model.load_version))
            update = self.trainer.train_shared(round_number, shared, load_expert)
            return update if update and update.example_count >= 1 else None

        if not self.is_enabled:
            return None
        await self._wait_for_used_experts()
        return await self.run_trainer(run_training)

    async def finish_round(self, closing: RoundClosing) -> Report:
        """Personalise on the round's merges. Return the accuracy, and the requested signatures."""
        model = self._model
        if closing.refreshes_all:
            # A failed download is reported by the model, and need not concern this clinic's notes.
            with contextlib.suppress(RefusalError):
                await model.wait_until_current(model.experts, is_urgent=False)
        else:
            await model.wait_for_short_refresh()
        if not self.is_enabled:
            return Report()
        await model.wait_until_current(())
        await self._wait_for_used_experts()
        has_all_experts, is_superseded = model.has_all_experts, threading.Event()

        def compute_report() -> Report:
            self._adopt_notes(self.ingestion.loaded)
            snapshot = Snapshot(model.load_version)
            shared, load_expert, report = snapshot[SHARED].tensors, _create_loader(snapshot), MatchReport()
            self.trainer.personalise_model(closing.round, shared, load_expert)
            self._check_columns(shared)
            # Only an export reads this copy of the personal parts, and the export reports a failure.
            with contextlib.suppress(Exception):
                self._copy_personal()
            if closing.signature_request and not is_superseded.is_set():
                signatures = self.trainer.compute_signatures(shared, load_expert)
                report = create_signature_report(
                    signatures, closing.signature_request, self._context.genesis.model
                )
            accuracy = self._evaluate_accuracy(snapshot, is_superseded) if has_all_experts else None
            return Report(accuracy, report)

        try:
            return await self.run_trainer(compute_report)
        finally:
            # If the next round has cancelled this task, its training must not wait for an unread report.
            is_superseded.set()

    async def score_versions(self, expert: int, versions: Sequence[ServedVersion]) -> dict[int, HeldOutScore]:
        """Return each version's score on the held-out notes, by lineage."""

        def compute_scores() -> dict[int, HeldOutScore]:
            shared = self._model.load_version(SHARED).tensors
            return {
                item.lineage: self.trainer.score_expert(expert, shared, item.tensors) for item in versions
            }

        return await self.run_trainer(compute_scores)

    async def _wait_for_used_experts(self) -> None:
        """After a restart. The trainer's loader never waits for the network."""
        if not self._model.has_all_experts:
            await self._model.wait_for_versions(dict.fromkeys(self._used_experts, 0))

    def _start_personalisation(self) -> asyncio.Task[None] | None:
        """A new process has no fitted personal parts, so a restart would change the answers."""
        is_trained = any(map(self._model.get_version, self._model.experts))
        if self.is_enabled and self._has_personal_parts and is_trained:
            self._initial_fit_wait = self._context.tasks.start_task(self._wait_for_personal_parts())
        return self._initial_fit_wait

    async def _wait_for_personal_parts(self) -> None:
        """A trainer that fails or is overdue must not stop predictions."""

        async def run_fit() -> None:
            try:
                await self.run_trainer(self._fit_personal_parts, is_urgent=True)
            except RefusalError as error:
                self._context.link.report_problem(error.code, str(error))

        fit = self._context.tasks.start_task(run_fit())
        try:
            async with limit_running_time(_INITIAL_FIT_TIMEOUT_S):
                while not (fit.done() or self.watchdog.is_overdue):
                    await asyncio.wait([fit], timeout=POLL_S)
        except TimeoutError:
            self._context.link.report_problem(
                "trainer_overdue",
                f"the personal parts are not fitted after {_INITIAL_FIT_TIMEOUT_S:g} s; "
                "predictions no longer wait for them",
            )

    # On the trainer's thread

    def _fit_personal_parts(self) -> None:
        load_expert = _create_loader(Snapshot(self._model.load_version))
        self._personal = personalise_until_converged(self.trainer, load_expert(SHARED), load_expert)

    def _copy_personal(self) -> Tensors:
        self._personal = copy_personal_parts(self.trainer)
        return self._personal

    def _check_columns(self, shared: Tensors) -> None:
        if list_columns := getattr(self.trainer, "list_incompatible_columns", None):
            self._checked_shared = shared
            self._loop.call_soon_threadsafe(self.reporter.set_incompatible_columns, list_columns(shared))

    def _adopt_notes(self, notes: LoadedNotes | None) -> None:
        if notes and notes is not self.adopted:
            self.adopted = notes
            notes.train.adopt_notes()
            # A trainer that cannot export its personal parts still trains.
            with contextlib.suppress(Exception):
                self._has_personal_parts = bool(self.trainer.export_personal())
            if self._checked_shared is not None:
                self._check_columns(self._checked_shared)

    def _encode_update(self, update: ExpertUpdate, bases: Snapshot) -> Update:
        try:
            data = self._context.codec.encode_delta(update.delta)
        except ValueError as error:
            raise RefusalError("invalid_delta", f"expert {update.expert}: {error}") from error
        base, count = bases[update.expert], min(max(int(update.example_count), 1), MAX_EXAMPLE_COUNT)
        return Declaration(int(update.expert), base.version, base.digest, compute_digest(data), count), data

    def _evaluate_accuracy(self, snapshot: Snapshot, is_superseded: threading.Event) -> float | None:
        notes, shared, correct_count = self.adopted and self.adopted.test, snapshot[SHARED].tensors, 0
        if not notes or not notes.texts:
            return None
        for start in range(0, len(notes.texts), _EVALUATION_BATCH):
            if is_superseded.is_set():
                return None
            rows = slice(start, start + _EVALUATION_BATCH)
            batch = self.trainer.route_texts(notes.texts[rows], shared)
            experts = {expert: snapshot[expert].tensors for expert in set[int]().union(*batch.experts)}
            initial_experts = snapshot.find_initial_experts(self._context.genesis.initial_digests)
            predictions = compute_predictions(
                self.trainer, notes.texts[rows], batch, shared, experts, initial_experts
            )
            correct_count += int((predictions.label_indices == np.asarray(notes.label_indices[rows])).sum())
        return correct_count / len(notes.texts)


def _create_loader(snapshot: Snapshot) -> ExpertLoader:
    return lambda expert: snapshot[expert].tensors
