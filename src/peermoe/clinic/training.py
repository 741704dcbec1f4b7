"""Runs the trainer on its own thread, against the served model."""

import asyncio
import concurrent.futures
import contextlib
import logging
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple, TypeVar

import numpy as np
import safetensors.numpy

from peermoe.blobs.store import compute_digest
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.served_model import ServedModel, ServedVersion
from peermoe.clinic.watchdog import TrainerWatchdog
from peermoe.data.exports import ExportDirectory
from peermoe.data.notes import Notes
from peermoe.errors import RefusalError
from peermoe.model.prediction import compute_predictions
from peermoe.model.protocol import ExpertLoader, ExpertUpdate, Tensors, Trainer
from peermoe.protocol.control import MAX_EXAMPLE_COUNT, Declaration

logger = logging.getLogger(__name__)

T = TypeVar("T")

_TRAINER_NICENESS = 10
_EVALUATION_BATCH = 1024
_BATCH_BYTES = 96 << 10
_BATCH_CPU_S = 0.05


class Selection(NamedTuple):
    usage: dict[int, int]
    example_counts: dict[int, int]
    next_experts: set[int]


@contextlib.contextmanager
def redact_trainer_errors() -> Iterator[None]:
    """Raises RefusalError, whose message never quotes the trainer's: that could hold a note."""
    try:
        yield
    except RefusalError:
        raise
    except Exception as error:
        frames = "".join(traceback.format_tb(error.__traceback__))
        logger.error("the trainer raised %s\n%s", type(error).__name__, frames)
        raise RefusalError(
            "trainer_failed", f"the trainer raised {type(error).__name__}; see the clinic's log"
        ) from None


class Training:
    def __init__(
        self,
        context: ClinicContext,
        model: ServedModel,
        trainer: Trainer,
        exports: ExportDirectory | None,
        is_enabled: bool,
    ) -> None:
        self.trainer = trainer
        self.is_enabled = is_enabled
        self.watchdog = TrainerWatchdog(context.tasks, context.link.report_problem)
        self._context = context
        self._model = model
        self._exports = exports
        self._test_notes: Notes | None = None
        self._is_job_abandoned = threading.Event()
        self._loop = asyncio.get_running_loop()
        self._worker = context.environment.create_worker("trainer", niceness=_TRAINER_NICENESS)

    async def run_trainer(self, function: Callable[[], T]) -> T:
        is_abandoned = threading.Event()

        def run_job() -> T:
            self._is_job_abandoned = is_abandoned
            with redact_trainer_errors():
                return function()

        if self.watchdog.is_hung:
            raise RefusalError("trainer_overdue", "the trainer does not return; restart the clinic")
        try:
            return await self.watchdog.run_job(self._worker.run_function(run_job))
        finally:
            # A job that outlives its round must not keep the next round waiting behind its downloads.
            is_abandoned.set()

    async def reload_notes(self) -> None:
        def poll_exports() -> list[str]:
            snapshot = self._exports.poll_notes() if self._exports else None
            if snapshot is None:
                return []
            self.trainer.set_notes(snapshot.train.texts, snapshot.train.label_indices)
            self._test_notes = snapshot.test
            return snapshot.errors

        for error in await self.run_trainer(poll_exports):
            # The details stay in the clinic's own log.
            logger.warning("bad_export: %s", error)
            self._context.link.report_problem(
                "bad_export", "an export cannot be read; run peermoe doctor at the clinic"
            )

    async def select_experts(self, round_number: int, shared: Tensors) -> Selection:
        def select() -> Selection:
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

        return await self.run_trainer(select) if self.is_enabled else Selection({}, {}, set())

    def create_loader(
        self, bases: dict[int, ServedVersion], required_heads: Sequence[int] = ()
    ) -> ExpertLoader:
        """Return a loader for the trainer's thread. It records in `bases` each version that it returns."""

        def load_expert(expert: int) -> Tensors:
            if expert not in bases:
                served = self._model.versions.get(expert)
                if served is None or (
                    expert in required_heads and served.version < self._model.heads[expert].version
                ):
                    served = self._wait_for_head(expert)
                bases[expert] = served
            return bases[expert].tensors

        return load_expert

    async def encode_next_updates(
        self, updates: Iterator[ExpertUpdate], bases: dict[int, ServedVersion]
    ) -> list[tuple[Declaration, memoryview]]:
        """Return at least one update, or none at the end. Small, quick ones share a frame and an fsync."""

        def encode_update(update: ExpertUpdate) -> tuple[Declaration, memoryview]:
            try:
                data = self._context.codec.encode_delta(update.delta)
            except ValueError as error:
                raise RefusalError("invalid_delta", f"expert {update.expert}: {error}") from error
            base, count = bases[update.expert], min(max(int(update.example_count), 1), MAX_EXAMPLE_COUNT)
            return Declaration(
                int(update.expert), base.version, base.digest, compute_digest(data), count
            ), data

        def encode_batch() -> list[tuple[Declaration, memoryview]]:
            encoded: list[tuple[Declaration, memoryview]] = []
            started_at = time.thread_time()
            for update in updates:
                encoded.append(encode_update(update))
                is_large = sum(len(data) for _, data in encoded) >= _BATCH_BYTES
                if is_large or time.thread_time() - started_at > _BATCH_CPU_S:
                    break
            return encoded

        return await self.run_trainer(encode_batch)

    async def train_shared(self, round_number: int, shared: Tensors) -> tuple[bytes, int] | None:
        def train() -> tuple[bytes, int] | None:
            update = self.trainer.train_shared(round_number, shared, self.create_loader({}))
            if update is None or update.example_count < 1:
                return None
            tensors = {
                name: np.array(tensor, np.float32, order="C") for name, tensor in update.tensors.items()
            }
            return safetensors.numpy.save(tensors), min(int(update.example_count), MAX_EXAMPLE_COUNT)

        return await self.run_trainer(train) if self.is_enabled else None

    async def evaluate_accuracy(self, shared: Tensors) -> float | None:
        def evaluate(notes: Notes) -> float:
            load_expert, correct_count = self.create_loader({}), 0
            for start in range(0, len(notes.texts), _EVALUATION_BATCH):
                rows = slice(start, start + _EVALUATION_BATCH)
                batch = self.trainer.route_texts(notes.texts[rows], shared)
                experts = {
                    expert: load_expert(expert) for expert in {e for route in batch.experts for e in route}
                }
                predicted = compute_predictions(
                    self.trainer, notes.texts[rows], batch, shared, experts, versions
                ).label_indices
                correct_count += int((predicted == np.asarray(notes.label_indices[rows])).sum())
            return correct_count / len(notes.texts)

        notes = self._test_notes
        versions = {expert: served.version for expert, served in self._model.versions.items()}
        return (
            await self.run_trainer(lambda: evaluate(notes))
            if notes and notes.texts and self.is_enabled
            else None
        )

    def _wait_for_head(self, expert: int) -> ServedVersion:
        future = asyncio.run_coroutine_threadsafe(self._model.load_head(int(expert)), self._loop)
        # Polling lets the thread end if the event loop stops before it runs the coroutine.
        while not concurrent.futures.wait([future], 0.5).done:
            if self._loop.is_closed() or future.cancelled() or self._is_job_abandoned.is_set():
                raise RefusalError("catching_up", "the round has ended, or the clinic is stopping")
        return future.result()
