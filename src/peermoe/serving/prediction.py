"""Answers prediction requests on threads of their own, from weights that are already local."""

import contextlib
import logging
import traceback
from bisect import bisect_left
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import msgspec

from peermoe.environment import Environment
from peermoe.errors import RefusalError
from peermoe.model.columns import Note, count_characters
from peermoe.model.prediction import UNFITTED_MODEL, Predictions, compute_predictions
from peermoe.model.protocol import SHARED, RoutedBatch, Trainer
from peermoe.serving.release_model import ApprovedModel
from peermoe.serving.versions import ServedVersion, find_initial_experts

logger = logging.getLogger(__name__)

# A text costs as much as this many further characters.
_TEXT_OVERHEAD = 64
# Each range of costs has its own thread, so a request never waits for one of over four times its cost. The
# first range is interactive, and the requests above the last alternate batch by batch.
_COST_LIMITS = (8 << 10, 32 << 10, 128 << 10)
_MAX_BATCH_COST = 192 << 10
# One request may wait for a cold expert while others pass it.
_INTERACTIVE_THREAD_COUNT = 3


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


class Snapshot(dict[int, ServedVersion]):
    """Loads each expert on first use, so that one request or job reads one version of it."""

    def __init__(self, load_version: Callable[[int], ServedVersion]) -> None:
        self._load_version = load_version

    def __missing__(self, expert: int) -> ServedVersion:
        served = self[expert] = self._load_version(int(expert))
        return served

    def find_initial_experts(self, initial_digests: Mapping[int, str]) -> set[int]:
        return find_initial_experts({expert: item.digest for expert, item in self.items()}, initial_digests)


class FittedModel(NamedTuple):
    """Weights, and a trainer whose personal parts were fitted to them."""

    trainer: Trainer
    snapshot: Snapshot


class Predictor:
    def __init__(
        self,
        load_version: Callable[[int], ServedVersion],
        trainer: Trainer,
        labels: Sequence[str],
        environment: Environment,
        initial_digests: Mapping[int, str],
    ) -> None:
        self.note_count = 0
        # Whether small requests skip the hand-off to a thread. Only for a model and weights that never wait.
        self.is_inline = False
        self.get_rollback_count: Callable[[], int] = lambda: 0
        # Whether the trainer lacks the personal parts of the channel `latest`.
        self.is_unfitted: Callable[[], bool] = lambda: False
        # Without a result, `trainer` answers with the versions that `load_version` returns.
        self.select_fitted_model: Callable[[], Awaitable[FittedModel | None]] | None = None
        self._load_version = load_version
        self._trainer = trainer
        self._labels = labels
        self._initial_digests = initial_digests
        self._workers = [
            environment.create_worker("predictor", _INTERACTIVE_THREAD_COUNT),
            *(
                environment.create_worker("bulk-predictor", 1, index + 1)
                for index in range(len(_COST_LIMITS))
            ),
        ]

    async def predict_texts(
        self, texts: Sequence[Note], approved: ApprovedModel | None = None
    ) -> list[bytes]:
        """Return the JSON answer in parts."""
        rollback_count, parts = self.get_rollback_count(), [b'{"predictions":[']
        fitted = await self.select_fitted_model() if self.select_fitted_model and not approved else None
        trainer, snapshot = fitted or (self._trainer, Snapshot(self._load_version))
        for batch, cost in _split_batches(texts):
            worker = self._workers[bisect_left(_COST_LIMITS, cost) if len(batch) == len(texts) else -1]
            is_interactive = worker is self._workers[0]
            predict = partial(self._predict_batch, batch, trainer, snapshot)
            if approved:
                predict = partial(self._predict_approved_batch, batch, approved)
            rows = predict() if is_interactive and self.is_inline else await worker.run_function(predict)
            parts += [b",", rows] if len(parts) > 1 else [rows]
            self.note_count += len(batch)
        if approved:
            fields = approved.promotion.version, msgspec.json.encode(approved.promotion.release)
            return [*parts, b'],"shared_version":%d,"channel":"approved","release":%b}' % fields]
        if rollback_count != self.get_rollback_count():
            raise RefusalError("catching_up", "the model was rolled back during the request")
        return [*parts, b'],"shared_version":%d,"channel":"latest"}' % snapshot[SHARED].version]

    def _predict_approved_batch(self, texts: Sequence[Note], approved: ApprovedModel) -> bytes:
        if not texts:
            return b""
        with redact_trainer_errors():
            versions = dict.fromkeys(approved.model.versions, approved.promotion.version)
            return self._encode_rows(*approved.model.predict_notes(texts), versions)

    def _predict_batch(self, texts: Sequence[Note], trainer: Trainer, snapshot: Snapshot) -> bytes:
        """Return the elements of a JSON array, without its brackets."""
        shared, is_unfitted = snapshot[SHARED].tensors, self.is_unfitted()
        if not texts:
            return b""
        with redact_trainer_errors():
            batch = trainer.route_texts(texts, shared)
            experts = {int(expert): snapshot[expert].tensors for expert in set[int]().union(*batch.experts)}
            versions = {expert: snapshot[expert].version for expert in (SHARED, *experts)}
            initial_experts = snapshot.find_initial_experts(self._initial_digests)
            predictions = compute_predictions(trainer, texts, batch, shared, experts, initial_experts)
            if is_unfitted:
                predictions = replace(predictions, abstain_reasons=[UNFITTED_MODEL] * len(texts))
            return self._encode_rows(batch, predictions, versions)

    def _encode_rows(
        self, batch: RoutedBatch, predictions: Predictions, versions: Mapping[int, int]
    ) -> bytes:
        experts = map(int, set[int]().union(*batch.experts))
        references = {expert: {"expert": expert, "version": versions[expert]} for expert in experts}
        rows = predictions.format_rows(self._labels)
        for row, route in zip(rows, batch.experts, strict=True):
            row["experts"] = [references[expert] for expert in route]
        return msgspec.json.encode(rows)[1:-1]


def _split_batches(texts: Sequence[Note]) -> Iterator[tuple[Sequence[Note], int]]:
    """Yield at least one batch, with its cost. Bounded batches bound each hold of the GIL."""
    start = cost = 0
    for index, length in enumerate(map(count_characters, texts)):
        if cost + length > _MAX_BATCH_COST and index > start:
            yield texts[start:index], cost
            start, cost = index, 0
        cost += length + _TEXT_OVERHEAD
    yield texts[start:], cost
