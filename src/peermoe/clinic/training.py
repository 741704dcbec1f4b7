"""Runs the trainer on its own thread, against the served model."""

import asyncio
import contextlib
import logging
import threading
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from peermoe.blobs.merge_rule import MAX_EXAMPLE_COUNT
from peermoe.blobs.store import compute_digest
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.health import HealthReporter
from peermoe.clinic.watchdog import TrainerWatchdog
from peermoe.data.exports import ExportDirectory
from peermoe.data.notes import Notes
from peermoe.errors import RefusalError
from peermoe.matching.profiles import create_signature_report
from peermoe.matching.protocol import MatchReport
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
from peermoe.runtime.tasks import Signal
from peermoe.serving.local_model import LocalModel
from peermoe.serving.prediction import Snapshot, redact_trainer_errors

logger = logging.getLogger(__name__)

T = TypeVar("T")

_TRAINER_NICENESS = 10
_EVALUATION_BATCH = 1024
# Updates below this size wait briefly for the next ones, to share a frame and an fsync.
_BATCH_BYTES, _BATCH_DELAY_S = 96 << 10, 0.02

Update = tuple[Declaration, memoryview]


class Selection(NamedTuple):
    usage: dict[int, int]
    example_counts: dict[int, int]
    next_experts: set[int]


class Training:
    def __init__(
        self,
        context: ClinicContext,
        model: LocalModel,
        trainer: Trainer,
        exports: ExportDirectory | None,
        is_enabled: bool,
        health: HealthReporter,
    ) -> None:
        self.trainer = trainer
        self.is_enabled = is_enabled
        self.watchdog = TrainerWatchdog(context.tasks, context.link.report_problem)
        self._context = context
        self._model = model
        self._exports = exports
        self._health = health
        self._test_notes: Notes | None = None
        self._personal: Tensors | None = None
        self._used_experts: Collection[int] = model.experts
        self._update_job_count = 0
        self._updates_done = Signal()
        self._loop = asyncio.get_running_loop()
        self._worker = context.environment.create_worker("trainer", niceness=_TRAINER_NICENESS)

    async def run_trainer(self, function: Callable[[], T]) -> T:
        def run_job() -> T:
            with redact_trainer_errors():
                return function()

        if self.watchdog.is_hung:
            raise RefusalError("trainer_overdue", "the trainer does not return; restart the clinic")
        with self._model.suspend_compaction():
            return await self.watchdog.run_job(self._worker.run_function(run_job))

    async def wait_for_updates(self, timeout_s: float | None = None) -> None:
        """Return once no expert is being trained, or after `timeout_s`."""
        await self._updates_done.wait_until(lambda: not self._update_job_count, timeout_s)

    async def reload_notes(self) -> None:
        await self.run_trainer(self._poll_exports)

    async def export_personal(self) -> Tensors:
        """While the trainer is busy, return the parts as they were when it last personalised."""
        if self.watchdog.is_busy and self._personal is not None:
            return self._personal
        return await self.run_trainer(self._copy_personal)

    async def select_experts(self, round_number: int, shared: Tensors) -> Selection:
        def select() -> Selection:
            self._poll_exports()
            if not self.is_enabled:
                return Selection({}, {}, set())
            usage = self.trainer.count_usage(shared)
            counts = self.trainer.select_experts(round_number, shared)
            return Selection(
                {int(expert): int(count) for expert, count in usage.items()},
                {
                    int(expert): min(int(count), MAX_EXAMPLE_COUNT)
                    for expert, count in counts.items()
                    if count > 0
                },
                set(map(int, self.trainer.select_experts(round_number + 1, shared))),
            )

        selection = await self.run_trainer(select)
        self._used_experts = selection.usage.keys()
        self._model.set_read_experts(self._used_experts)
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

        def train() -> None:
            bases = self._create_snapshot(experts)
            for update in self.trainer.train_experts(round_number, shared, experts, _create_loader(bases)):
                self._loop.call_soon_threadsafe(add_update, self._encode_update(update, bases))

        self._update_job_count += 1
        try:
            await self.run_trainer(train)
        finally:
            flush_updates()
            self._update_job_count -= 1
            self._updates_done.notify_waiters()

    async def train_shared(self, round_number: int, shared: Tensors) -> SharedUpdate | None:
        def train() -> SharedUpdate | None:
            update = self.trainer.train_shared(round_number, shared, _create_loader(self._create_snapshot()))
            return update if update and update.example_count >= 1 else None

        if not self.is_enabled:
            return None
        await self._wait_for_used_experts()
        return await self.run_trainer(train)

    async def finish_round(self, closing: RoundClosing) -> tuple[float | None, MatchReport]:
        """Personalise on the round's merges. Return the accuracy, and what the matcher has asked for."""
        model = self._model
        if closing.refreshes_all:
            # A failed download is reported by the model, and need not concern this clinic's notes.
            with contextlib.suppress(RefusalError):
                await model.wait_until_current(model.experts, is_urgent=False)
        else:
            await model.wait_for_quick_refresh()
        if not self.is_enabled:
            return None, MatchReport()
        await model.wait_until_current(())
        await self._wait_for_used_experts()
        is_caught_up, is_superseded = model.is_caught_up, threading.Event()

        def finish() -> tuple[Tensors, float | None, MatchReport]:
            self._poll_exports()
            snapshot = Snapshot(model.load_version) if closing.refreshes_all else self._create_snapshot()
            shared, load_expert, report = snapshot[SHARED].tensors, _create_loader(snapshot), MatchReport()
            self.trainer.personalise_model(closing.round, shared, load_expert)
            # Only an export reads this copy of the personal parts, and the export reports a failure.
            with contextlib.suppress(Exception):
                self._copy_personal()
            if closing.signature_request and not is_superseded.is_set():
                signatures = self.trainer.compute_signatures(shared, load_expert)
                report = create_signature_report(
                    signatures, closing.signature_request, self._context.genesis.model
                )
            return (
                shared,
                self._evaluate_accuracy(snapshot, is_superseded) if is_caught_up else None,
                report,
            )

        try:
            shared, accuracy, report = await self.run_trainer(finish)
        finally:
            # If the next round has cancelled this task, its training must not wait for an unread report.
            is_superseded.set()
        scores: dict[int, dict[int, HeldOutScore]] = defaultdict(dict)
        for head in closing.candidates:
            try:
                weights = await model.fetch_tensors(head)
                score = partial(self.trainer.score_expert, head.expert, shared, weights)
                scores[head.expert][head.lineage] = await self.run_trainer(score)
            except RefusalError as error:
                self._context.link.report_problem(error.code, str(error))
        return accuracy, msgspec.structs.replace(
            report, scores={expert: s for expert, s in scores.items() if s}
        )

    async def _wait_for_used_experts(self) -> None:
        """After a restart. The trainer's loader never waits for the network."""
        if not self._model.is_caught_up:
            await self._model.wait_for_versions(dict.fromkeys(self._used_experts, 0))

    # On the trainer's thread

    def _create_snapshot(self, trained: Collection[int] = ()) -> Snapshot:
        """An expert that is only read may lag, so that no backlog of steps delays the round."""
        model = self._model
        return Snapshot(lambda e: model.load_version(e) if e in trained else model.load_recent_version(e))

    def _copy_personal(self) -> Tensors:
        self._personal = {name: np.array(tensor) for name, tensor in self.trainer.export_personal().items()}
        return self._personal

    def _poll_exports(self) -> None:
        snapshot = self._exports.poll_notes() if self._exports else None
        if snapshot is None:
            return
        self.trainer.set_notes(snapshot.train.texts, snapshot.train.label_indices)
        self._test_notes = snapshot.test
        self._loop.call_soon_threadsafe(self._health.handle_exports, snapshot, self.is_enabled)
        for error in snapshot.errors:
            # The details stay in the clinic's own log.
            logger.warning("bad_export: %s", error)
            self._loop.call_soon_threadsafe(
                self._context.link.report_problem,
                "bad_export",
                "an export cannot be read; run peermoe doctor at the clinic",
            )

    def _encode_update(self, update: ExpertUpdate, bases: Snapshot) -> Update:
        try:
            data = self._context.codec.encode_delta(update.delta)
        except ValueError as error:
            raise RefusalError("invalid_delta", f"expert {update.expert}: {error}") from error
        base, count = bases[update.expert], min(max(int(update.example_count), 1), MAX_EXAMPLE_COUNT)
        return Declaration(int(update.expert), base.version, base.digest, compute_digest(data), count), data

    def _evaluate_accuracy(self, snapshot: Snapshot, is_superseded: threading.Event) -> float | None:
        notes, shared, correct_count = self._test_notes, snapshot[SHARED].tensors, 0
        if not notes or not notes.texts:
            return None
        for start in range(0, len(notes.texts), _EVALUATION_BATCH):
            if is_superseded.is_set():
                return None
            rows = slice(start, start + _EVALUATION_BATCH)
            batch = self.trainer.route_texts(notes.texts[rows], shared)
            experts = {expert: snapshot[expert].tensors for expert in set[int]().union(*batch.experts)}
            versions = {expert: served.version for expert, served in snapshot.items()}
            predictions = compute_predictions(
                self.trainer, notes.texts[rows], batch, shared, experts, versions
            )
            correct_count += int((predictions.label_indices == np.asarray(notes.label_indices[rows])).sum())
        return correct_count / len(notes.texts)


def _create_loader(snapshot: Snapshot) -> ExpertLoader:
    return lambda expert: snapshot[expert].tensors
