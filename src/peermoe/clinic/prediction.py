"""Answers prediction requests from the served model."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from typing import Any, TypeVar

import msgspec

from peermoe.clinic.served_model import ServedModel, ServedVersion
from peermoe.clinic.training import redact_trainer_errors
from peermoe.model.prediction import compute_predictions
from peermoe.model.protocol import SHARED, RoutedBatch, Trainer
from peermoe.runtime.tasks import Worker

# Other requests take their turn between the batches of a large one.
_BATCH_LENGTH = 1024
_MAX_INLINE_CPU_S, _MAX_INLINE_CPU_S_PER_TEXT = 0.003, 0.00004

T = TypeVar("T")


class Predictor:
    """It has its own thread, so that a prediction never queues behind training."""

    def __init__(self, model: ServedModel, trainer: Trainer, labels: Sequence[str]) -> None:
        self.note_count = 0
        self._model = model
        self._trainer = trainer
        self._labels = labels
        # (function, size class of its input) -> the CPU time of the last such call
        self._cpu_times: dict[object, float] = {}
        self._worker = Worker("predictor")

    async def predict_texts(self, texts: Sequence[str], min_versions: Mapping[int, int]) -> bytes:
        """Return the JSON answer."""
        for expert, version in min_versions.items():
            await self._model.load_version(expert, version)
        shared = await self._model.load_version(SHARED)
        versions: dict[int, ServedVersion] = {}
        # Consecutive batches on the event loop would starve it.
        run_model = (
            partial(self._run_adaptively, texts) if len(texts) <= _BATCH_LENGTH else self._worker.run_function
        )
        parts = [
            await self._predict_batch(texts[start : start + _BATCH_LENGTH], shared, versions, run_model)
            for start in range(0, len(texts), _BATCH_LENGTH)
        ]
        return b'{"predictions":[%b],"shared_version":%d}' % (b",".join(parts), shared.version)

    async def _predict_batch(
        self,
        texts: Sequence[str],
        shared: ServedVersion,
        versions: dict[int, ServedVersion],
        run_model: Callable[..., Awaitable[Any]],
    ) -> bytes:
        """Adds to `versions`, so that one request uses one version of each expert."""
        with redact_trainer_errors():
            batch = await run_model(self._trainer.route_texts, texts, shared.tensors)
        experts = {int(expert) for route in batch.experts for expert in route}
        if missing := experts - self._model.versions.keys():
            await asyncio.gather(*map(self._model.load_version, missing))
        self.note_count += len(texts)
        used = {expert: versions.setdefault(expert, self._model.versions[expert]) for expert in experts}
        with redact_trainer_errors():
            answer: bytes = await run_model(self._encode_predictions, texts, batch, shared, used)
        return answer

    async def _run_adaptively(
        self, texts: Sequence[str], function: Callable[..., T], *arguments: object
    ) -> T:
        """A quick call runs on the event loop: a thread would wait for the GIL after each array operation."""
        key = function, len(texts).bit_length(), (sum(map(len, texts)) >> 10).bit_length()

        def run_timed() -> T:
            started_at = time.thread_time()
            result = function(*arguments)
            self._cpu_times[key] = time.thread_time() - started_at
            return result

        is_quick = self._cpu_times.get(key, math.inf) < _MAX_INLINE_CPU_S + _MAX_INLINE_CPU_S_PER_TEXT * len(
            texts
        )
        return run_timed() if is_quick else await self._worker.run_function(run_timed)

    def _encode_predictions(
        self,
        texts: Sequence[str],
        batch: RoutedBatch,
        shared: ServedVersion,
        versions: dict[int, ServedVersion],
    ) -> bytes:
        """Return the elements of a JSON array, without its brackets."""
        tensors = {expert: served.tensors for expert, served in versions.items()}
        numbers = {expert: served.version for expert, served in {SHARED: shared, **versions}.items()}
        predictions = compute_predictions(self._trainer, texts, batch, shared.tensors, tensors, numbers)
        references = {expert: {"expert": expert, "version": numbers[expert]} for expert in versions}
        rows = predictions.format_rows(self._labels)
        for row, route in zip(rows, batch.experts, strict=True):
            row["experts"] = [references[expert] for expert in route]
        return msgspec.json.encode(rows)[1:-1]
