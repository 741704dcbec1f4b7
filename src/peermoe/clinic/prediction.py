"""Answers prediction requests from the served model."""

import asyncio
from collections.abc import Mapping, Sequence

import msgspec

from peermoe.clinic.served_model import ServedModel, ServedVersion
from peermoe.clinic.training import redact_trainer_errors
from peermoe.model.protocol import SHARED, RoutedBatch, Trainer
from peermoe.runtime.tasks import Worker


class Predictor:
    """It has its own thread, so that a prediction never queues behind training."""

    def __init__(self, model: ServedModel, trainer: Trainer, labels: Sequence[str]) -> None:
        self.note_count = 0
        self._model = model
        self._trainer = trainer
        self._labels = labels
        self._worker = Worker("predictor")

    async def predict_texts(self, texts: Sequence[str], min_versions: Mapping[int, int]) -> bytes:
        """Return the JSON answer."""
        for expert, version in min_versions.items():
            await self._model.load_version(expert, version)
        shared = await self._model.load_version(SHARED)
        if not texts:
            return b'{"predictions":[]}'
        with redact_trainer_errors():
            batch = await self._worker.run_function(self._trainer.route_texts, texts, shared.tensors)
        experts = {int(expert) for route in batch.experts for expert in route}
        if missing := experts - self._model.versions.keys():
            await asyncio.gather(*map(self._model.load_version, missing))
        self.note_count += len(texts)
        versions = {expert: self._model.versions[expert] for expert in experts}
        with redact_trainer_errors():
            return await self._worker.run_function(self._encode_predictions, batch, shared, versions)

    def _encode_predictions(
        self, batch: RoutedBatch, shared: ServedVersion, versions: dict[int, ServedVersion]
    ) -> bytes:
        tensors = {expert: served.tensors for expert, served in versions.items()}
        probabilities = self._trainer.predict_batch(batch, shared.tensors, tensors)
        references = {
            expert: {"expert": expert, "version": served.version} for expert, served in versions.items()
        }
        rows = zip(probabilities.argmax(axis=1).tolist(), probabilities.tolist(), batch.experts, strict=True)
        predictions = [
            {
                "label": self._labels[index],
                "probabilities": dict(zip(self._labels, row, strict=True)),
                "experts": [references[expert] for expert in route],
            }
            for index, row, route in rows
        ]
        return msgspec.json.encode({"predictions": predictions, "shared_version": shared.version})
