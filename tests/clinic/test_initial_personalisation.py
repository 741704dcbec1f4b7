"""Predictions wait for personal parts: those of a new fit or, if it fails or hangs, of the last process."""

import asyncio
import contextlib
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from peermoe.clinic.ingestion import LoadedNotes
from peermoe.clinic.training import Training
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import TaskOwner
from peermoe.serving.versions import ServedVersion, VersionId

STORED_FIT = {0: VersionId(0, 1, "digest")}, {"bias": np.full(2, 5, np.float32)}


class BiasTrainer:
    """Its fit raises, or blocks, until `is_released` is set."""

    has_stateless_fit = True

    def __init__(self, problem_code=None):
        self.is_released = threading.Event()
        self.bias = np.zeros(2, np.float32)
        self._problem_code = problem_code

    def export_personal(self):
        return {"bias": self.bias}

    def import_personal(self, tensors):
        self.bias = tensors["bias"]

    def personalise_model(self, round_number, shared, load_expert):
        if self._problem_code == "trainer_overdue":
            self.is_released.wait()
        elif self._problem_code and not self.is_released.is_set():
            raise ValueError("the fit diverged")
        self.bias = np.ones(2, np.float32)


@contextlib.asynccontextmanager
async def open_training(trainer, stored_fit=None, is_rolled_back=False):
    """Yield it with its model and a queue of the reported problem codes."""
    tasks, codes = TaskOwner(), asyncio.Queue()
    link = SimpleNamespace(report_problem=lambda code, _: codes.put_nowait(code))
    context = SimpleNamespace(tasks=tasks, link=link, environment=HOST_ENVIRONMENT)
    model = SimpleNamespace(
        experts=[0],
        get_version=lambda _: 1,
        load_version=lambda expert: ServedVersion(expert, 1, "digest", bytes, {}),
        get_rollback_count=lambda: 0,
        is_rolled_back=lambda _: is_rolled_back,
        wait_until_readable=AsyncMock(),
        on_rollback_change=Mock(),
    )
    training = Training(context, model, trainer, Mock(), True, None, Mock(read_fit=lambda: stored_fit))
    await training.enable_personalisation()
    await training.adopt_notes(LoadedNotes(Mock(), None))
    try:
        async with asyncio.timeout(60):
            yield training, model, codes
    finally:
        trainer.is_released.set()
        await tasks.cancel_tasks()


@pytest.fixture(params=["trainer_failed", "trainer_overdue"])
def problem_code(request, monkeypatch):
    if request.param == "trainer_overdue":
        monkeypatch.setattr("peermoe.clinic.training._INITIAL_FIT_TIMEOUT_S", 0.05)
    return request.param


async def test_stored_fit_stands_in_for_one_that_fails_or_hangs(problem_code):
    trainer = BiasTrainer(problem_code)
    async with open_training(trainer, STORED_FIT) as (_, model, codes):
        await model.start_personalisation()
        assert (await codes.get(), trainer.bias.tolist()) == (problem_code, [5, 5])


async def test_stored_fit_stands_in_while_another_job_is_overdue():
    trainer = BiasTrainer()
    async with open_training(trainer, STORED_FIT) as (training, model, codes):
        training.watchdog.start_round(1, deadline_s=0.05)
        job = asyncio.ensure_future(training.run_trainer(trainer.is_released.wait))
        await asyncio.wait_for(model.start_personalisation(), 20)
        assert (await codes.get(), trainer.bias.tolist(), job.done()) == ("trainer_overdue", [5, 5], False)


@pytest.mark.parametrize("stored_fit", [None, STORED_FIT], ids=["absent", "withdrawn"])
async def test_predictions_wait_for_the_fit_without_valid_stored_parts(problem_code, stored_fit):
    trainer = BiasTrainer(problem_code)
    async with open_training(trainer, stored_fit, is_rolled_back=True) as (_, model, codes):
        wait = model.start_personalisation()
        assert await codes.get() == problem_code
        await asyncio.wait([wait], timeout=1.5)
        assert not wait.done()
        trainer.is_released.set()
        await wait
        assert trainer.bias.tolist() == [1, 1]


async def test_wait_ends_without_a_fit_and_the_clinic_is_unfitted_until_one_succeeds(
    problem_code, monkeypatch
):
    for name in ("_FAILED_FIT_TIMEOUT_S", "_SLOW_FIT_TIMEOUT_S"):
        monkeypatch.setattr(f"peermoe.clinic.training.{name}", 0.05)
    trainer, is_published = BiasTrainer(problem_code), asyncio.Event()
    async with open_training(trainer) as (training, model, _):
        model.on_rollback_change = is_published.set
        await model.start_personalisation()
        with pytest.raises(RefusalError, match="not fitted"):
            await training.export_personal()
        trainer.is_released.set()
        await is_published.wait()
        assert (await training.export_personal())["bias"].tolist() == [1, 1]


@pytest.mark.parametrize(("stored_version", "expected_bias"), [(1, [5, 5]), (0, [1, 1])])
async def test_restart_keeps_a_stateful_fit_only_for_the_same_weights(stored_version, expected_bias):
    trainer, stored_fit = BiasTrainer(), ({0: VersionId(0, stored_version, "digest")}, STORED_FIT[1])
    trainer.has_stateless_fit = False
    async with open_training(trainer, stored_fit) as (_, model, _):
        await model.start_personalisation()
        assert trainer.bias.tolist() == expected_bias


async def test_export_that_the_last_expert_wakes_has_the_fitted_parts():
    async with open_training(BiasTrainer()) as (training, model, _):
        _, personal = await asyncio.gather(model.start_personalisation(), training.export_personal())
        assert personal["bias"].tolist() == [1, 1]


async def test_notes_are_adopted_again_after_a_trainer_error():
    async with open_training(BiasTrainer()) as (training, _, _):
        notes = LoadedNotes(Mock(adopt_notes=Mock(side_effect=[MemoryError, None])), None)
        with pytest.raises(RefusalError, match="MemoryError"):
            await training.adopt_notes(notes)
        await training.adopt_notes(notes)
        assert notes.train.adopt_notes.call_count == 2
