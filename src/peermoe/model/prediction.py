"""Turns a trainer's probabilities into answers, or abstentions. Every prediction path goes through here."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.filtering import FilteredBatch
from peermoe.model.protocol import SHARED, RoutedBatch, Tensors, Trainer, Vector

EMPTY_TEXT: Final = "empty_text"
UNTRAINED_MODEL: Final = "untrained_model"
UNFAMILIAR_TEXT: Final = "unfamiliar_text"
# The label index of an abstention. It equals no label, so an abstention counts as wrong.
ABSTAINED: Final = -1

_ALPHANUMERIC_PATTERN: Final = re.compile(r"[^\W_]")


@dataclass(frozen=True)
class Predictions:
    # (texts, labels)
    probabilities: Vector
    abstain_reasons: Sequence[str | None]

    @property
    def label_indices(self) -> NDArray[np.intp]:
        is_answered = np.array([reason is None for reason in self.abstain_reasons], bool)
        return np.where(is_answered, self.probabilities.argmax(axis=1), ABSTAINED)

    def format_rows(self, labels: Sequence[str]) -> list[dict[str, Any]]:
        """Return each prediction as the API and the command line print it."""
        rows: list[dict[str, Any]] = [
            {"label": labels[index], "probabilities": dict(zip(labels, row, strict=True))}
            for index, row in zip(
                self.probabilities.argmax(axis=1).tolist(), self.probabilities.tolist(), strict=True
            )
        ]
        for row, reason in zip(rows, self.abstain_reasons, strict=True):
            if reason:
                row.update(label=None, abstain_reason=reason)
        return rows


def parse_rows(rows: Sequence[Mapping[str, Any]], labels: Sequence[str]) -> Predictions:
    """The inverse of `Predictions.format_rows`."""
    probabilities = np.array([[row["probabilities"][label] for label in labels] for row in rows], np.float32)
    return Predictions(probabilities.reshape(-1, len(labels)), [row.get("abstain_reason") for row in rows])


def is_empty_text(text: str) -> bool:
    return _ALPHANUMERIC_PATTERN.search(text) is None


def compute_predictions(
    trainer: Trainer,
    texts: Sequence[str],
    batch: RoutedBatch,
    shared: Tensors,
    experts: Mapping[int, Tensors],
    versions: Mapping[int, int],
) -> Predictions:
    """`batch` is the routed `texts`. `versions` has the version numbers that are known, `SHARED`'s included.

    A trainer can define `find_abstain_reasons(batch, shared, experts)`, which returns a reason or None for
    each text. Without it, a text is refused if it reads only version 0 of every part, unless the
    network was restored from an export.
    """
    trainer_batch = batch
    if isinstance(batch, FilteredBatch):
        texts, trainer_batch = batch.texts, batch.trainer_batch
    reasons: Sequence[str | None]
    if find_reasons := getattr(trainer, "find_abstain_reasons", None):
        reasons = find_reasons(trainer_batch, shared, experts)
    elif versions.get(SHARED) == 0 and not getattr(trainer, "is_restored", False):
        initial_experts = {expert for expert, version in versions.items() if version == 0}
        reasons = [UNTRAINED_MODEL if initial_experts.issuperset(route) else None for route in batch.experts]
    else:
        reasons = [None] * len(texts)
    return Predictions(
        trainer.predict_batch(batch, shared, experts),
        [EMPTY_TEXT if is_empty_text(text) else reason for text, reason in zip(texts, reasons, strict=True)],
    )


def concatenate_predictions(parts: Sequence[Predictions], label_count: int) -> Predictions:
    return Predictions(
        np.concatenate([np.zeros((0, label_count), np.float32), *(part.probabilities for part in parts)]),
        [reason for part in parts for reason in part.abstain_reasons],
    )
