"""Scores predictions against labels. An abstention counts as wrong."""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Annotated, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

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
    # The share of notes with an urgent label that got a less urgent label or none. None without such notes.
    under_triage_rate: float | None
    # The mean distance between probability and accuracy over `calibration`. None if no note was answered.
    calibration_error: float | None
    calibration: list[CalibrationBin]
    # Rows are true labels and columns predicted ones. The last column counts abstentions.
    confusion_matrix: list[list[int]]


_Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 40)]


class OutcomeCounts(msgspec.Struct, frozen=True, array_like=True):
    """All that a clinic reveals when it scores one release."""

    note_count: _Count = 0
    correct_count: _Count = 0
    abstained_count: _Count = 0
    urgent_count: _Count = 0
    under_triaged_count: _Count = 0


def count_outcomes(
    predictions: Predictions, label_indices: Sequence[int], urgent_indices: Sequence[int]
) -> OutcomeCounts:
    matrix = _count_confusions(predictions, label_indices)
    counts = matrix.sum(), matrix.trace(), matrix[:, -1].sum(), matrix[sorted(set(urgent_indices))].sum()
    return OutcomeCounts(*map(int, (*counts, _count_under_triaged(matrix, urgent_indices))))


class PairedCounts(msgspec.Struct, frozen=True, array_like=True):
    """The notes on which only one of a candidate and the approved model errs."""

    new_error_count: _Count = 0
    fixed_error_count: _Count = 0
    new_under_triage_count: _Count = 0
    fixed_under_triage_count: _Count = 0


def count_differences(
    candidate: Predictions, approved: Predictions, label_indices: Sequence[int], urgent_indices: Sequence[int]
) -> PairedCounts:
    labels, counts = np.asarray(label_indices), []
    label_count = candidate.probabilities.shape[1]
    for is_error in (
        ~np.eye(label_count, label_count + 1, dtype=bool),
        _mark_under_triage(label_count, urgent_indices),
    ):
        new, old = (is_error[labels, _list_columns(item)] for item in (candidate, approved))
        counts += [int((new & ~old).sum()), int((old & ~new).sum())]
    return PairedCounts(*counts)


def sum_outcomes(items: Iterable[OutcomeCounts]) -> OutcomeCounts:
    return OutcomeCounts(*map(sum, zip(*map(msgspec.structs.astuple, items), strict=True)))


def _list_columns(predictions: Predictions) -> NDArray[np.intp]:
    """Return each prediction's column in a confusion matrix."""
    indices = predictions.label_indices
    return np.where(indices == ABSTAINED, predictions.probabilities.shape[1], indices)


def _count_confusions(predictions: Predictions, label_indices: Sequence[int]) -> NDArray[np.int_]:
    label_count = predictions.probabilities.shape[1]
    matrix = np.zeros((label_count, label_count + 1), int)
    np.add.at(matrix, (np.asarray(label_indices), _list_columns(predictions)), 1)
    return matrix


def _mark_under_triage(label_count: int, urgent_indices: Sequence[int]) -> NDArray[np.bool_]:
    """Return the cells of a confusion matrix that are under-triage.

    Urgency rises towards the end of the label set to which `urgent_indices` are nearer.
    """
    is_last_most_urgent = 2 * sum(urgent_indices) > (label_count - 1) * len(urgent_indices)
    ranks = np.arange(label_count)[:: -1 if is_last_most_urgent else 1]
    is_urgent = np.isin(np.arange(label_count), urgent_indices)
    return is_urgent[:, None] & (np.append(ranks, label_count) > ranks[:, None])


def _count_under_triaged(matrix: NDArray[np.int_], urgent_indices: Sequence[int]) -> int:
    return int(matrix[_mark_under_triage(len(matrix), urgent_indices)].sum())


def evaluate_predictions(
    predictions: Predictions, label_indices: Sequence[int], urgent_indices: Sequence[int]
) -> Evaluation:
    """`label_indices` must not be empty."""
    labels, predicted = np.asarray(label_indices), predictions.label_indices
    is_answered, is_correct = predicted != ABSTAINED, predicted == labels
    matrix = _count_confusions(predictions, label_indices)
    confidences, outcomes = predictions.probabilities.max(axis=1)[is_answered], is_correct[is_answered]
    bins = np.minimum(confidences * _BIN_COUNT, _BIN_COUNT - 1).astype(int)
    calibration = [
        CalibrationBin(int(mask.sum()), float(confidences[mask].mean()), float(outcomes[mask].mean()))
        for mask in (bins == index for index in np.unique(bins))
    ]
    total_error = sum(item.note_count * abs(item.mean_probability - item.accuracy) for item in calibration)
    urgent_count = int(np.isin(labels, urgent_indices).sum())
    return Evaluation(
        note_count=len(labels),
        accuracy=float(is_correct.mean()),
        abstention_rate=float(1 - is_answered.mean()),
        abstain_reasons=dict(Counter(filter(None, predictions.abstain_reasons))),
        under_triage_rate=_count_under_triaged(matrix, urgent_indices) / urgent_count
        if urgent_count
        else None,
        calibration_error=total_error / len(outcomes) if len(outcomes) else None,
        calibration=calibration,
        confusion_matrix=matrix.tolist(),
    )
