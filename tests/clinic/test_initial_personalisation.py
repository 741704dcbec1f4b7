"""Predictions wait for the first fit of the personal parts, but not for a trainer that fails or hangs."""

import asyncio
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from peermoe.clinic.training import Training
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.runtime.tasks import TaskOwner


class FailingTrainer:
    def export_personal(self):
        return {"bias": np.zeros(2, np.float32)}

    def personalise_model(self, round_number, shared, load_expert):
        raise ValueError("the fit diverged")


class BlockingTrainer:
    def __init__(self):
        self.is_released = threading.Event()
        self._bias = np.zeros(2, np.float32)

    def export_personal(self):
        return {"bias": self._bias}

    def personalise_model(self, round_number, shared, load_expert):
        self.is_released.wait()
        self._bias = np.ones(2, np.float32)


async def create_training(trainer, codes):
    """Return it with its task owner and its model. Reported problem codes are appended to `codes`."""
    tasks = TaskOwner()
    link = SimpleNamespace(report_problem=lambda code, _: codes.append(code))
    context = SimpleNamespace(tasks=tasks, link=link, environment=HOST_ENVIRONMENT)
    model = SimpleNamespace(
        experts=[0], get_version=lambda _: 1, load_version=lambda _: SimpleNamespace(tensors={})
    )
    training = Training(context, model, trainer, None, True, None)
    await training.adopt_notes(SimpleNamespace(train=SimpleNamespace(adopt_notes=lambda: None)))
    return training, tasks, model


@pytest.mark.parametrize("expected_code", ["trainer_failed", "trainer_overdue"])
async def test_wait_for_the_fit_ends_with_a_problem_report(expected_code):
    codes, is_released = [], threading.Event()
    training, tasks, model = await create_training(FailingTrainer(), codes)
    try:
        if expected_code == "trainer_overdue":
            training.watchdog.start_round(1, deadline_s=0.05)
            tasks.start_task(training.run_trainer(is_released.wait))
        await asyncio.wait_for(model.start_personalisation(), 30)
        assert codes == [expected_code]
    finally:
        is_released.set()


async def test_hung_fit_times_out_although_no_round_has_stated_a_deadline(monkeypatch):
    monkeypatch.setattr("peermoe.clinic.training._INITIAL_FIT_TIMEOUT_S", 0.05)
    codes, trainer = [], BlockingTrainer()
    _, _, model = await create_training(trainer, codes)
    try:
        await asyncio.wait_for(model.start_personalisation(), 20)
        assert codes == ["trainer_overdue"]
    finally:
        trainer.is_released.set()


async def test_export_that_the_last_expert_wakes_has_the_fitted_parts():
    trainer = BlockingTrainer()
    trainer.is_released.set()
    training, _, model = await create_training(trainer, [])
    _, personal = await asyncio.gather(model.start_personalisation(), training.export_personal())
    assert personal["bias"].tolist() == [1, 1]
