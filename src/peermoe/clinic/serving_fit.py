"""Gives a prediction personal parts that were fitted to exactly the weights that it reads.

A copy of the trainer is refitted on a thread of its own, so a prediction never waits for training.
"""

import asyncio
import contextlib
import threading
from collections.abc import Callable
from typing import NamedTuple

from peermoe.clinic.context import ClinicContext
from peermoe.errors import RefusalError
from peermoe.model.personalisation import copy_trainer, personalise_until_converged
from peermoe.model.protocol import SHARED, Trainer
from peermoe.runtime.loops import run_on_loop
from peermoe.runtime.timeouts import limit_running_time
from peermoe.serving.local_model import LocalModel
from peermoe.serving.prediction import FittedModel, Snapshot, redact_trainer_errors

_FIT_TIMEOUT_S = 10.0


class FittedTrainer(NamedTuple):
    # It is never fitted again, so any thread may predict with it.
    trainer: Trainer
    # By expert, of the weights that it was fitted to.
    digests: dict[int, str]


class ServingFit:
    """Any thread may call it."""

    def __init__(self, context: ClinicContext, model: LocalModel) -> None:
        # None without personal parts, and for a trainer that cannot be copied.
        self.current: FittedTrainer | None = None
        self.on_change: Callable[[], None] = lambda: None
        self._model = model
        self._tasks = context.tasks
        self._loop = asyncio.get_running_loop()
        self._worker = context.environment.create_worker("serving-fit")
        self._current_lock = threading.Lock()
        self._fit_lock = asyncio.Lock()
        # It has not read its versions yet, so it serves every request that has arrived so far.
        self._next_fit: asyncio.Task[FittedModel | RefusalError] | None = None

    def adopt_trainer(self, trainer: Trainer, digests: dict[int, str]) -> None:
        """Call this on the thread of `trainer`."""
        if copy := copy_trainer(trainer):
            with self._current_lock:
                self.current = FittedTrainer(copy, digests)
            self.on_change()

    async def select_model(self) -> FittedModel | None:
        """Return the served versions or later ones, with their fit. Raises RefusalError."""
        if (current := self.current) is None:
            return None
        if _list_digests(snapshot := self._load_snapshot()).items() <= current.digests.items():
            return FittedModel(current.trainer, snapshot)
        return await run_on_loop(self._loop, self._wait_for_fit())

    def _load_snapshot(self) -> Snapshot:
        snapshot = Snapshot(self._model.load_version)
        for expert in self._model.experts:
            # A damaged expert fails only the requests and fits that read it.
            with contextlib.suppress(RefusalError):
                snapshot[expert] = self._model.load_version(expert)
        return snapshot

    async def _wait_for_fit(self) -> FittedModel:
        self._next_fit = self._next_fit or self._tasks.start_task(self._run_fit())
        try:
            async with limit_running_time(_FIT_TIMEOUT_S):
                result = await asyncio.shield(self._next_fit)
        except TimeoutError:
            raise RefusalError("catching_up", "this clinic is still fitting its personal parts") from None
        if isinstance(result, RefusalError):
            raise result
        return result

    async def _run_fit(self) -> FittedModel | RefusalError:
        async with self._fit_lock:
            self._next_fit = None
            try:
                return await self._worker.run_function(self._fit_snapshot, self._load_snapshot())
            except RefusalError as error:
                return error

    def _fit_snapshot(self, snapshot: Snapshot) -> FittedModel:
        base, digests = self.current, _list_digests(snapshot)
        assert base
        if digests.items() <= base.digests.items():
            return FittedModel(base.trainer, snapshot)
        trainer = copy_trainer(base.trainer)
        assert trainer
        with redact_trainer_errors():
            personalise_until_converged(trainer, snapshot[SHARED].tensors, lambda e: snapshot[e].tensors)
        with self._current_lock:
            # A fit that was adopted meanwhile may have newer notes.
            if self.current is base:
                self.current = FittedTrainer(trainer, digests)
        self.on_change()
        return FittedModel(trainer, snapshot)


def _list_digests(snapshot: Snapshot) -> dict[int, str]:
    return {expert: served.digest for expert, served in snapshot.items()}
