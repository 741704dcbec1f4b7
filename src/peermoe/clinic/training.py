"""Runs the trainer on its own thread, against the installed versions."""

import asyncio
import contextlib
import dataclasses
import logging
import math
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from functools import cache, partial
from typing import TypeVar

from peermoe.blobs.merge_rule import MAX_EXAMPLE_COUNT
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import randomise_shared_update
from peermoe.clinic.context import ClinicContext, report_refusal
from peermoe.clinic.core.round import Report, Selection
from peermoe.clinic.health import HealthReporter
from peermoe.clinic.ingestion import LoadedNotes, NoteIngestion
from peermoe.clinic.scoring import Scorer
from peermoe.clinic.shifts import ShiftDetector
from peermoe.clinic.watchdog import TrainerWatchdog
from peermoe.config import ClinicConfig
from peermoe.errors import RefusalError
from peermoe.ledger.models import get_founding_model
from peermoe.matching.profiles import create_signature_report
from peermoe.matching.protocol import MatchReport
from peermoe.model.aggregation import SEED_BYTES
from peermoe.model.basis import get_generation
from peermoe.model.budget import TrainingBudget
from peermoe.model.deltas import project_delta
from peermoe.model.factors import Coordinates
from peermoe.model.personalisation import copy_personal_parts
from peermoe.model.protection import restrict_spec
from peermoe.model.protocol import (
    SHARED,
    ExpertUpdate,
    HeldOutScore,
    SharedUpdate,
    Tensors,
    Trainer,
)
from peermoe.protocol.control import Declaration, RoundClosing
from peermoe.serving.bundle import Bundle
from peermoe.serving.local_model import LocalModel
from peermoe.serving.prediction import redact_trainer_errors
from peermoe.serving.versions import ServedVersion, Snapshot

logger = logging.getLogger(__name__)

T = TypeVar("T")

# A thread cannot lower its niceness again, so the trainer has one for each priority, and uses one at a time.
# A fit or a long training yields to merges. A short one must not queue behind a holder's uploads.
_SHORT_TRAINING_NICENESS, URGENT_NICENESS, _BACKGROUND_NICENESS = 0, 4, 10
# Updates below this size wait briefly for the next ones, to share a frame and an fsync.
_BATCH_BYTES, _BATCH_DELAY_S = 96 << 10, 0.02
# The training budget, relative to the median clinic's time. In a network of small clinics, that can be far
# below a hospital's, whose general expert takes less than the minimum on a healthy core.
_BUDGET_RATIO, _MIN_BUDGET_S = 1.25, 0.75

Update = tuple[Declaration, memoryview]


class Training:
    def __init__(
        self,
        context: ClinicContext,
        model: LocalModel,
        trainer: Trainer,
        create_trainer: Callable[[], Trainer],
        ingestion: NoteIngestion,
        config: ClinicConfig,
        health: HealthReporter,
    ) -> None:
        self.trainer = trainer
        self.create_trainer = create_trainer
        self.is_enabled = config.train
        self.ingestion = ingestion
        self.watchdog = TrainerWatchdog(context.tasks, context.link.report_problem)
        self._context = context
        self._model = model
        self.adopted: LoadedNotes | None = None
        self.reporter = health
        labels = context.genesis.model.labels
        self.shifts = ShiftDetector(labels, context.environment.open_cache(config.state_directory / "shifts"))
        self.scorer = Scorer(len(labels), self.shifts)
        self._checked_shared: Tensors | None = None
        self._incompatible_columns: list[str] | None = None
        self._used_experts: Collection[int] = model.experts
        self._loop = asyncio.get_running_loop()
        self._get_worker = cache(partial(context.environment.create_worker, "trainer", 1))
        is_short = getattr(trainer, "has_short_training", False)
        self._training_niceness = _SHORT_TRAINING_NICENESS if is_short else URGENT_NICENESS
        # Of the heads' `rollback_version` at the last training.
        self._rollback_sum = 0
        self._budget_s = math.inf
        self._trainer_lock = asyncio.Lock()
        self.initial_personal: Tensors = {}
        # A trainer that cannot export its personal parts still trains.
        with contextlib.suppress(Exception):
            self.initial_personal = copy_personal_parts(trainer)
        self.has_exports = config.data_directory is not None
        # The configuration declares it: neither the present notes nor earlier ones decide.
        self.is_personalised = config.train and self.has_exports and bool(self.initial_personal)

    async def run_trainer(self, function: Callable[[], T], niceness: int = _BACKGROUND_NICENESS) -> T:
        async def run_exclusively() -> T:
            async with self._trainer_lock:
                return await self._get_worker(niceness).run_function(run_job)

        def run_job() -> T:
            with redact_trainer_errors():
                return function()

        if self.watchdog.is_hung:
            raise RefusalError("trainer_overdue", "the trainer does not return; restart the clinic")
        return await self.watchdog.run_job(run_exclusively())

    def set_budget(self, typical_training_s: float) -> None:
        """Only a clinic that is slower than the median exceeds it, so a slow fleet learns no less."""
        self._budget_s = max(_BUDGET_RATIO * typical_training_s or math.inf, _MIN_BUDGET_S)

    async def adopt_notes(self, notes: LoadedNotes | None) -> None:
        """Call this only between rounds."""
        if notes is not self.adopted:
            await self.run_trainer(partial(self.set_notes, notes))

    async def select_experts(self, round_number: int) -> Selection:
        version = await self._model.read_shared()
        shared = version.tensors

        def run_selection() -> Selection:
            if not self.is_enabled:
                self.set_notes(self.ingestion.loaded)
                return Selection()
            usage = self.trainer.count_usage(shared)
            self.check_columns(shared)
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

        selection = await self.run_trainer(run_selection, self._training_niceness)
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

        # Unlike the model's rollback count, it also rises if the withdrawn work had not been merged yet.
        rollback_sum = sum(head.rollback_version for head in self._model.heads.values())

        def run_training() -> None:
            if rollback_sum != self._rollback_sum:
                self._rollback_sum = rollback_sum
                getattr(self.trainer, "handle_rollback", lambda: None)()
            if limit_time := getattr(self.trainer, "limit_training_time", None):
                limit_time(TrainingBudget(self._context.environment.get_precise_time, self._budget_s))
            bases = Snapshot(self._model.load_version)
            for update in self.trainer.train_experts(round_number, shared, experts, bases.load_tensors):
                self._loop.call_soon_threadsafe(add_update, self._encode_update(update, bases))

        try:
            await self.run_trainer(run_training, self._training_niceness)
        finally:
            flush_updates()

    async def train_shared(self, round_number: int, shared: Tensors) -> SharedUpdate | None:
        def run_training() -> SharedUpdate | None:
            load_expert = Snapshot(self._model.load_version).load_tensors
            update = self.trainer.train_shared(round_number, shared, load_expert)
            if not (update and update.example_count >= 1):
                return None
            if self.has_public_updates:
                return update
            noise_seed = self._context.environment.get_random_bytes(SEED_BYTES)
            return randomise_shared_update(self.trainer, update, noise_seed)

        if not self.is_enabled:
            return None
        await self._wait_for_used_experts()
        return await self.run_trainer(run_training)

    async def finish_round(
        self, closing: RoundClosing, refresh_bundle: Callable[[], Awaitable[Bundle | None]]
    ) -> Report:
        """Return the accuracy and the requested signatures, once the round's merges are served."""
        model = self._model
        if closing.refreshes_all:
            # A failed download is reported by the model, and need not concern this clinic's notes.
            with contextlib.suppress(RefusalError):
                await model.wait_until_current(model.experts, is_urgent=False)
        else:
            await model.wait_for_short_refresh()
        if not self.is_enabled:
            await refresh_bundle()
            return Report()
        await model.wait_until_current(())
        await self._wait_for_used_experts()
        with report_refusal(self._context.link):
            await self.adopt_notes(self.ingestion.loaded)
        bundle = await refresh_bundle()

        def compute_report() -> Iterator[Report | None]:
            snapshot = Snapshot(bundle.versions.__getitem__ if bundle else model.load_version)
            shared, load_expert, report = snapshot[SHARED].tensors, snapshot.load_tensors, MatchReport()
            if not self.is_personalised:
                self.trainer.personalise_model(closing.round, shared, load_expert)
                # A custom trainer may have no personal parts until its first fit.
                with contextlib.suppress(Exception):
                    self.is_personalised = self.has_exports and bool(self.trainer.export_personal())
            self.check_columns(shared)
            if self.reporter.health.used_experts is None:
                experts = list(map(int, self.trainer.count_usage(shared)))
                self._loop.call_soon_threadsafe(
                    partial(self.reporter.set_used_experts, experts, is_reported=False)
                )
            if closing.signature_request:
                signatures = self.trainer.compute_signatures(shared, load_expert)
                genesis = self._context.genesis
                spec = restrict_spec(genesis.model, get_founding_model(genesis).spec)
                report = create_signature_report(signatures, closing.signature_request, spec)
            scores = Report()
            if bundle and self.adopted:
                scores = yield from self.scorer.score_bundle(
                    bundle, self.adopted.test, self.ingestion.train_notes
                )
            yield dataclasses.replace(scores, match_report=report)

        # A fit, or the training of a round that has cancelled this task, waits for one step at most.
        run_step = compute_report().__next__
        while (result := await self.run_trainer(run_step)) is None:
            pass
        return result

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

    # On the trainer's thread

    def check_columns(self, shared: Tensors) -> None:
        if list_columns := getattr(self.trainer, "list_incompatible_columns", None):
            self._checked_shared = shared
            if (columns := list_columns(shared)) != self._incompatible_columns:
                self._incompatible_columns = columns
                self._loop.call_soon_threadsafe(self.reporter.set_incompatible_columns, columns)

    def set_notes(self, notes: LoadedNotes | None) -> None:
        if notes and notes is not self.adopted:
            notes.train.adopt_notes()
            self.adopted = notes
            # The channel `latest` then fits them.
            self._loop.call_soon_threadsafe(self._model.changed.notify_waiters)
            if self._checked_shared is not None:
                self.check_columns(self._checked_shared)

    @property
    def has_public_updates(self) -> bool:
        return getattr(self.trainer, "has_public_updates", False)

    def _encode_update(self, update: ExpertUpdate, bases: Snapshot) -> Update:
        codec, expert, delta = self._context.codec, int(update.expert), update.delta
        try:
            weights = bases.load_tensors(expert)
            is_projected = not any(isinstance(change, Coordinates) for change in delta.values())
            if is_projected and self._context.genesis.is_masked:
                # A fold during the training has ended the batches on the bases of `weights`.
                weights = self._model.load_version(expert).tensors
            if codec.has_coordinates:
                delta = project_delta(self._context.genesis.model, expert, weights, delta)
            noise_seed = b""
            if self._context.genesis.is_masked and not self.has_public_updates:
                noise_seed = self._context.environment.get_random_bytes(SEED_BYTES)
            data = codec.encode_delta(delta, expert, get_generation(weights), noise_seed=noise_seed)
        except ValueError as error:
            raise RefusalError("invalid_delta", f"expert {update.expert}: {error}") from error
        base, count = bases[update.expert], min(max(int(update.example_count), 1), MAX_EXAMPLE_COUNT)
        return Declaration(int(update.expert), base.version, base.digest, compute_digest(data), count), data
