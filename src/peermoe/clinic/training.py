"""Runs the trainer on its own thread, against the served model."""

import asyncio
import contextlib
import logging
import threading
from collections.abc import Callable, Collection, Iterator, Sequence
from functools import partial
from typing import TypeVar

import numpy as np

from peermoe.blobs.merge_rule import MAX_EXAMPLE_COUNT
from peermoe.blobs.store import compute_digest
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.core.round import Report, Selection
from peermoe.clinic.health import HealthReporter
from peermoe.clinic.ingestion import LoadedNotes, NoteIngestion
from peermoe.clinic.personal_parts import PersonalParts
from peermoe.clinic.personal_store import PersonalStore
from peermoe.clinic.serving_fit import ServingFit
from peermoe.clinic.watchdog import TrainerWatchdog
from peermoe.durations import POLL_S
from peermoe.errors import RefusalError
from peermoe.matching.profiles import create_signature_report
from peermoe.matching.protocol import MatchReport
from peermoe.model.personalisation import copy_personal_parts, select_column_units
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
# Without valid personal parts, predictions get 503 for this long after a fit has failed or has timed out, and
# then abstain.
_FAILED_FIT_TIMEOUT_S, _SLOW_FIT_TIMEOUT_S = 10.0, 300.0
_MAX_RETRY_DELAY_S = 60.0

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
        store: PersonalStore,
    ) -> None:
        self.trainer = trainer
        self.is_enabled = is_enabled
        self.ingestion = ingestion
        # True while the trainer's personal parts are absent or belong to withdrawn weights.
        self.is_unfitted = False
        # Runs on the trainer's thread.
        self.on_job_done: Callable[[], None] = lambda: None
        self.watchdog = TrainerWatchdog(context.tasks, context.link.report_problem)
        self.serving_fit = ServingFit(context, model)
        self._context = context
        self._model = model
        self.adopted: LoadedNotes | None = None
        self.reporter = health
        self._checked_shared: Tensors | None = None
        # None if an earlier process has stored some.
        self._saved_units: dict[str, bytes] | None = {}
        self._used_experts: Collection[int] = model.experts
        self._loop = asyncio.get_running_loop()
        self._worker = context.environment.create_worker("trainer", niceness=_BACKGROUND_NICENESS)
        self._urgent_worker = context.environment.create_worker("trainer", niceness=_URGENT_NICENESS)
        self._trainer_lock = asyncio.Lock()
        self._store = store
        self._personal = PersonalParts(
            trainer,
            model,
            lambda fit: self._loop.call_soon_threadsafe(
                store.save_fit, fit, self.expects_notes(), ingestion.directory_inode, ingestion.link_inodes
            ),
        )
        self.is_personalised = self._has_had_notes = False
        # The model's count when the personal parts were last discarded.
        self._rollback_count = 0
        self._fit_wait: asyncio.Task[None] | None = None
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

    async def enable_personalisation(self) -> None:
        """Call this before the clinic joins, if it has exports. It restores the last process's fit."""
        self.is_personalised = self.is_enabled and self._personal.is_present
        if self.is_personalised and (fit := self._store.read_fit()):
            self._has_had_notes = self._store.has_had_notes() or not self._personal.is_initial(fit)
            if (inode := self._store.read_directory_inode()) is not None:
                self.ingestion.directory_inode = inode
                self.ingestion.link_inodes = self._store.read_link_inodes()
            with self._report_failure():
                await self.run_trainer(partial(self._personal.restore_fit, fit))
        if units := select_column_units(self.trainer, self._store.read_units()):
            self._saved_units = None
            with self._report_failure():
                await self.run_trainer(
                    lambda: self.trainer.import_personal({**self.trainer.export_personal(), **units})
                )

    def expects_notes(self) -> bool:
        """Return whether the clinic has personal parts, and has or has had the notes to fit them."""
        return self.is_personalised and (self._has_had_notes or self.ingestion.has_had_notes)

    async def refresh_personal_parts(self) -> None:
        """Follow versions and notes that arrive between rounds, as the fit after a restart would."""
        model = self._model
        if (
            self._needs_fit()
            and model.is_caught_up
            and not (model.has_stale_experts or model.is_rolling_back)
        ):
            await self.run_trainer(self._fit_personal_parts)
        if model.is_caught_up and len(self._context.genesis.model.columns or ()) > 1:
            await self.run_trainer(self._check_served_columns)

    def check_fitted(self) -> None:
        if self.is_unfitted:
            raise RefusalError("catching_up", "this clinic has not fitted its personal parts; see its log")

    async def export_personal(self) -> Tensors:
        """While the trainer is busy, return the parts of its last fit. Raises RefusalError."""

        def copy_parts() -> Tensors:
            self._check_served_columns()
            return copy_personal_parts(self.trainer)

        if self._fit_wait:
            await asyncio.wait([self._fit_wait], timeout=_INITIAL_FIT_TIMEOUT_S)
        await self._model.wait_until_readable({})
        self.check_fitted()
        if self.watchdog.is_busy and not self._personal.is_present:
            return {}
        if self.watchdog.is_busy and (fit := self._personal.fit):
            return fit[1]
        return await self.run_trainer(copy_parts)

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
        self.reporter.set_used_experts(self._used_experts, is_reported=True)
        return selection

    async def wait_for_inputs(
        self, experts: Sequence[int], is_base_used: Callable[[int, int], bool]
    ) -> list[int]:
        """Return those of `experts` for which `train_experts` can now be called."""
        trainable = await self._model.wait_for_bases(experts, is_base_used)
        await self._wait_for_used_experts()
        return trainable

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
            with self._report_failure(), redact_trainer_errors():
                self._adopt_notes(self.ingestion.loaded)
            snapshot = Snapshot(model.load_version)
            shared, load_expert, report = snapshot[SHARED].tensors, _create_loader(snapshot), MatchReport()
            if not self.is_personalised:
                self.trainer.personalise_model(closing.round, shared, load_expert)
            elif self.adopted and model.is_caught_up:
                self._update_fit(self.adopted, snapshot, closing.round)
            self._check_columns(shared)
            if self.reporter.health.used_experts is None:
                experts = list(map(int, self.trainer.count_usage(shared)))
                self._loop.call_soon_threadsafe(
                    partial(self.reporter.set_used_experts, experts, is_reported=False)
                )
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
        """After a restart or a rollback. The trainer's loader never waits for the network."""
        if self._model.is_rolling_back:
            await self._model.wait_until_current(self._used_experts)
        if not self._model.has_all_experts:
            await self._model.wait_for_versions(dict.fromkeys(self._used_experts, 0))

    @contextlib.contextmanager
    def _report_failure(self) -> Iterator[None]:
        """On any thread."""
        try:
            yield
        except RefusalError as error:
            self._loop.call_soon_threadsafe(self._context.link.report_problem, error.code, str(error))

    def _needs_fit(self) -> bool:
        """Version 0 is untrained, unless the network was started from an export."""
        return self.is_personalised and (
            any(map(self._model.get_version, self._model.experts))
            or bool(self._context.genesis.model.is_restored)
        )

    def _start_personalisation(self) -> asyncio.Task[None] | None:
        """After a restart or a rollback, the personal parts do not belong to the served weights yet."""
        if self._needs_fit():
            self._fit_wait = self._context.tasks.start_task(self._wait_for_personal_parts())
        return self._fit_wait

    async def _wait_for_personal_parts(self) -> None:
        """Only the last process's fit can stand in for one that fails or is overdue."""
        stored, rollback_count = self._personal.fit, self._model.get_rollback_count()
        is_withdrawn = rollback_count != self._rollback_count or bool(
            stored and self._model.is_rolled_back(stored[0])
        )
        self.is_unfitted, has_failed = is_withdrawn or not stored, asyncio.Event()
        fit = self._context.tasks.start_task(self._retry_fit(rollback_count, is_withdrawn, has_failed.set))
        try:
            async with limit_running_time(_INITIAL_FIT_TIMEOUT_S):
                while not (fit.done() or has_failed.is_set() or self.watchdog.is_overdue):
                    await asyncio.wait([fit], timeout=POLL_S)
        except TimeoutError:
            self._context.link.report_problem(
                "trainer_overdue", f"the personal parts are not fitted after {_INITIAL_FIT_TIMEOUT_S:g} s"
            )
        if self.is_unfitted:
            timeout_s = _FAILED_FIT_TIMEOUT_S if has_failed.is_set() else _SLOW_FIT_TIMEOUT_S
            await asyncio.wait([fit], timeout=timeout_s)

    async def _retry_fit(
        self, rollback_count: int, is_withdrawn: bool, on_failure: Callable[[], None]
    ) -> None:
        """End after a successful fit, or once a further rollback has superseded it."""

        def run_fit() -> None:
            if is_withdrawn:
                self._personal.discard_fit()
            self._fit_personal_parts()

        delay_s = POLL_S
        while rollback_count == self._model.get_rollback_count():
            with self._report_failure():
                await self.run_trainer(run_fit, is_urgent=True)
                if rollback_count == self._model.get_rollback_count():
                    self._rollback_count, self.is_unfitted = rollback_count, False
                    self._model.on_rollback_change()
                return
            on_failure()
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)

    # On the trainer's thread

    def _fit_personal_parts(self) -> None:
        if self.adopted is None:
            self._adopt_notes(self.ingestion.loaded)
        if self.adopted is None:
            raise RefusalError("catching_up", "the personal parts cannot be fitted: the notes are not loaded")
        self._update_fit(self.adopted, Snapshot(self._model.load_version))

    def _update_fit(self, notes: LoadedNotes, snapshot: Snapshot, round_number: int | None = None) -> None:
        self._personal.update_fit(notes, snapshot, round_number)
        assert self._personal.fit
        self.serving_fit.adopt_trainer(
            self.trainer, {e: item.digest for e, item in self._personal.fit[0].items()}
        )

    def _check_columns(self, shared: Tensors) -> None:
        if list_columns := getattr(self.trainer, "list_incompatible_columns", None):
            self._checked_shared = shared
            self._loop.call_soon_threadsafe(self.reporter.set_incompatible_columns, list_columns(shared))
            units = select_column_units(self.trainer)
            if (encoded := {name: tensor.tobytes() for name, tensor in units.items()}) != self._saved_units:
                self._saved_units = encoded
                self._loop.call_soon_threadsafe(self._store.save_units, units)

    def _check_served_columns(self) -> None:
        self._check_columns(self._model.load_version(SHARED).tensors)

    def _adopt_notes(self, notes: LoadedNotes | None) -> None:
        if notes and notes is not self.adopted:
            notes.train.adopt_notes()
            self.adopted = notes
            if self.is_personalised and self._personal.fit is None:
                # The first merges are served before their round's closing fits the parts.
                self.serving_fit.adopt_trainer(self.trainer, {})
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
