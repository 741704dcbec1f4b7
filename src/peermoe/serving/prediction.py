"""Answers prediction requests on threads of their own, from weights that are already local."""

import contextlib
import logging
import traceback
from collections.abc import Callable, Iterator, Sequence

import msgspec

from peermoe.environment import Environment
from peermoe.errors import RefusalError
from peermoe.model.prediction import compute_predictions
from peermoe.model.protocol import SHARED, Trainer
from peermoe.serving.versions import ServedVersion

logger = logging.getLogger(__name__)

# A text costs as much as this many further characters.
_TEXT_OVERHEAD = 64
# The costs of a request that counts as interactive, and of one batch of any other.
_MAX_INTERACTIVE_COST = 8 << 10
_MAX_BATCH_COST = 192 << 10
# One request may wait for a cold expert while others pass it.
_INTERACTIVE_THREAD_COUNT = 3
_BULK_NICENESS = 2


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


class Predictor:
    def __init__(
        self,
        load_version: Callable[[int], ServedVersion],
        trainer: Trainer,
        labels: Sequence[str],
        environment: Environment,
    ) -> None:
        self.note_count = 0
        # Whether small requests skip the hand-off to a thread. Only for a model and weights that never wait.
        self.is_inline = False
        self._load_version = load_version
        self._trainer = trainer
        self._labels = labels
        self._interactive = environment.create_worker("predictor", _INTERACTIVE_THREAD_COUNT)
        self._bulk = environment.create_worker("bulk-predictor", 1, _BULK_NICENESS)

    async def predict_texts(self, texts: Sequence[str]) -> list[bytes]:
        """Return the JSON answer in parts. Large requests alternate on one thread, batch by batch."""
        snapshot, parts = Snapshot(self._load_version), [b'{"predictions":[']
        for batch, cost in _split_batches(texts):
            is_interactive = len(batch) == len(texts) and cost <= _MAX_INTERACTIVE_COST
            worker = self._interactive if is_interactive else self._bulk
            if is_interactive and self.is_inline:
                rows = self._predict_batch(batch, snapshot)
            else:
                rows = await worker.run_function(self._predict_batch, batch, snapshot)
            parts += [b",", rows] if len(parts) > 1 else [rows]
            self.note_count += len(batch)
        return [*parts, b'],"shared_version":%d}' % snapshot[SHARED].version]

    def _predict_batch(self, texts: Sequence[str], snapshot: Snapshot) -> bytes:
        """Return the elements of a JSON array, without its brackets."""
        shared = snapshot[SHARED].tensors
        if not texts:
            return b""
        with redact_trainer_errors():
            batch = self._trainer.route_texts(texts, shared)
            experts = {int(expert): snapshot[expert].tensors for expert in set[int]().union(*batch.experts)}
            versions = {expert: snapshot[expert].version for expert in (SHARED, *experts)}
            predictions = compute_predictions(self._trainer, texts, batch, shared, experts, versions)
            references = {expert: {"expert": expert, "version": versions[expert]} for expert in experts}
            rows = predictions.format_rows(self._labels)
            for row, route in zip(rows, batch.experts, strict=True):
                row["experts"] = [references[expert] for expert in route]
            return msgspec.json.encode(rows)[1:-1]


def _split_batches(texts: Sequence[str]) -> Iterator[tuple[Sequence[str], int]]:
    """Yield at least one batch, with its cost. Bounded batches bound each hold of the GIL."""
    start = cost = 0
    for index, text in enumerate(texts):
        if cost + len(text) > _MAX_BATCH_COST and index > start:
            yield texts[start:index], cost
            start, cost = index, 0
        cost += len(text) + _TEXT_OVERHEAD
    yield texts[start:], cost
