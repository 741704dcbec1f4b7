"""Answers prediction requests on threads of their own, each from one bundle."""

import contextlib
from bisect import bisect_left
from collections.abc import Iterator, Mapping, Sequence
from functools import partial

import msgspec

from peermoe.columns import Note, count_characters
from peermoe.environment import Environment
from peermoe.errors import RefusalError, log_redacted_error
from peermoe.model.protocol import SHARED
from peermoe.serving.bundle import Bundle

# A text costs as much as this many further characters.
_TEXT_OVERHEAD = 64
# Each range of costs has its own thread, so a request never waits for one of over four times its cost. The
# first range is interactive, and the requests above the last alternate batch by batch.
_COST_LIMITS = (8 << 10, 32 << 10, 128 << 10)
_MAX_BATCH_COST = 192 << 10
# One request may wait for a cold expert while others pass it.
_INTERACTIVE_THREAD_COUNT = 3
# Of a clinic's event loop, relative to interactive predictions. See journal/prediction-isolation.md.
NODE_NICENESS = 5
# Just above that of a round's training.
_BULK_NICENESS = NODE_NICENESS + 5


@contextlib.contextmanager
def redact_trainer_errors() -> Iterator[None]:
    """Raises RefusalError, whose message never quotes the trainer's: that could hold a note."""
    try:
        yield
    except RefusalError:
        raise
    except Exception as error:
        message = log_redacted_error("the trainer", error)
        raise RefusalError("trainer_failed", f"{message}; see the clinic's log") from None


class Predictor:
    def __init__(self, environment: Environment) -> None:
        self.note_count = 0
        self._workers = [
            environment.create_worker("predictor", _INTERACTIVE_THREAD_COUNT),
            *(
                environment.create_worker("bulk-predictor", 1, _BULK_NICENESS + index)
                for index in range(len(_COST_LIMITS))
            ),
        ]

    async def predict_texts(
        self,
        texts: Sequence[Note],
        bundle: Bundle,
        is_stale: bool | None = None,
        units: Mapping[str, str] = {},
    ) -> list[bytes]:
        """Return the JSON answer in parts. It omits an `is_stale` of None, and empty `units`."""
        parts = [b'{"predictions":[']
        for batch, cost in _split_batches(texts):
            worker = self._workers[bisect_left(_COST_LIMITS, cost) if len(batch) == len(texts) else -1]
            is_inline = worker is self._workers[0] and bundle.is_inline
            predict = partial(self._predict_batch, batch, bundle)
            rows = predict() if is_inline else await worker.run_function(predict)
            parts += [b",", rows] if len(parts) > 1 else [rows]
            self.note_count += len(batch)
        fields: dict[str, object] = {"shared_version": bundle.get_version(SHARED), "channel": bundle.channel}
        if bundle.promotion:
            fields["release"] = bundle.promotion.release
        if units:
            fields["units"] = units
        if is_stale is not None:
            fields["is_stale"] = is_stale
        return [*parts, b"]," + msgspec.json.encode(fields)[1:]]

    def _predict_batch(self, texts: Sequence[Note], bundle: Bundle) -> bytes:
        """Return the elements of a JSON array, without its brackets."""
        if not texts:
            return b""
        with redact_trainer_errors():
            batch, predictions = bundle.predict_notes(texts)
            experts = map(int, set[int]().union(*batch.experts))
            references = {e: {"expert": e, "version": bundle.get_version(e)} for e in experts}
            rows = predictions.format_rows(bundle.spec.labels)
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
