"""An answer's personal parts are fitted to the versions that it reads, also while the trainer is busy."""

import asyncio
import threading

import numpy as np

from peermoe.clinic import serving_fit
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.serving.prediction import Predictor
from tests.clinic.test_missing_notes import NOTES, start_clinic
from tests.model.builtin.test_measurements import train_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug


async def predict_note(clinic):
    predictor = Predictor(clinic.model.load_version, clinic.training.trainer, "12345", HOST_ENVIRONMENT, {})
    predictor.select_fitted_model = clinic.training.serving_fit.select_model
    return await predictor.predict_texts(NOTES.texts[:1])


async def test_first_answer_from_new_weights_equals_the_answer_after_the_refit(tmp_path):
    async with start_clinic(train_network("marker", [str] * 4, 5), tmp_path, NOTES) as clinic:
        training, is_released = clinic.training, threading.Event()
        previous_offsets = training.trainer.export_personal()["offsets"].copy()
        job = asyncio.ensure_future(training.run_trainer(is_released.wait))
        try:
            clinic.version += 1
            clinic.weights[0] = {name: -tensor for name, tensor in clinic.weights[0].items()}
            answers = await asyncio.gather(*(predict_note(clinic) for _ in range(3)))
            assert np.array_equal(training.trainer.export_personal()["offsets"], previous_offsets)
        finally:
            is_released.set()
        await job
        assert not np.array_equal((await clinic.refresh_parts())["offsets"], previous_offsets)
        assert answers == [await predict_note(clinic)] * 3


@mark_known_bug("Neural predictions wait for a fit")
async def test_prediction_is_answered_while_the_fit_is_blocked(tmp_path, monkeypatch):
    """Both shipped models use `ServingFit`. With a timeout of 0, a wait for the fit is a refusal."""
    monkeypatch.setattr(serving_fit, "_FIT_TIMEOUT_S", 0)
    async with start_clinic(train_network("marker", [str] * 4, 5), tmp_path, NOTES) as clinic:
        is_released = threading.Event()
        job = asyncio.ensure_future(clinic.training.serving_fit._worker.run_function(is_released.wait))
        try:
            await predict_note(clinic)
            clinic.version += 1
            (answer,) = await asyncio.gather(predict_note(clinic), return_exceptions=True)
        finally:
            is_released.set()
        await job
    with expect_known_bug():
        assert "still fitting" not in str(answer)
    assert isinstance(answer, list)
