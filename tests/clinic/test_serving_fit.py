"""An answer's personal parts are fitted to the versions that it reads, also while the trainer is busy."""

import asyncio
import threading

import numpy as np

from peermoe.environment import HOST_ENVIRONMENT
from peermoe.serving.prediction import Predictor
from tests.clinic.test_missing_notes import NOTES, start_clinic
from tests.model.builtin.test_measurements import train_network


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
