"""Scores predictions against labels. An abstention counts as wrong."""

from collections import Counter
from collections.abc import Sequence
from typing import Final

import msgspec
import numpy as np

from peermoe.model.prediction import ABSTAINED, Predictions

_BIN_COUNT: Final = 10


class CalibrationBin(msgspec.Struct, frozen=True):
    """The answered notes whose highest probability lies in one tenth of the range."""

    note_count: int
    mean_probability: float
    accuracy: float


class Evaluation(msgspec.Struct, frozen=True, kw_only=True):
    note_count: int
    accuracy: float
    abstention_rate: float
    abstain_reasons: dict[str, int]
    # The share of notes with an urgent label that got another label or none. None without such notes.
    under_triage_rate: float | None
    # The mean distance between probability and accuracy over `calibration`. None if no note was answered.
    calibration_error: float | None
    calibration: list[CalibrationBin]
    # Rows are true labels and columns predicted ones. The last column counts abstentions.
    confusion_matrix: list[list[int]]


def evaluate_predictions(
    predictions: Predictions, label_indices: Sequence[int], urgent_indices: Sequence[int]
) -> Evaluation:
    """`label_indices` must not be empty."""
    labels, predicted = np.asarray(label_indices), predictions.label_indices
    label_count = predictions.probabilities.shape[1]
    is_answered, is_correct = predicted != ABSTAINED, predicted == labels
    matrix = np.zeros((label_count, label_count + 1), int)
    np.add.at(matrix, (labels, np.where(is_answered, predicted, label_count)), 1)
    confidences, outcomes = predictions.probabilities.max(axis=1)[is_answered], is_correct[is_answered]
    bins = np.minimum(confidences * _BIN_COUNT, _BIN_COUNT - 1).astype(int)
    calibration = [
        CalibrationBin(int(mask.sum()), float(confidences[mask].mean()), float(outcomes[mask].mean()))
        for mask in (bins == index for index in np.unique(bins))
    ]
    total_error = sum(item.note_count * abs(item.mean_probability - item.accuracy) for item in calibration)
    is_missed = ~np.isin(predicted[np.isin(labels, urgent_indices)], urgent_indices)
    return Evaluation(
        note_count=len(labels),
        accuracy=float(is_correct.mean()),
        abstention_rate=float(1 - is_answered.mean()),
        abstain_reasons=dict(Counter(filter(None, predictions.abstain_reasons))),
        under_triage_rate=float(is_missed.mean()) if len(is_missed) else None,
        calibration_error=total_error / len(outcomes) if len(outcomes) else None,
        calibration=calibration,
        confusion_matrix=matrix.tolist(),
    )
