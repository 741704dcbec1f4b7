"""A clinic's private logit offsets: one for all notes (row 0) and one for each routed expert."""

from typing import Final

import numpy as np

from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.gate import sum_by_route
from peermoe.model.builtin.label_order import get_label_basis
from peermoe.model.builtin.solver import (
    BlockDesign,
    SparseDesign,
    compute_losses,
    compute_probabilities,
    compute_residuals,
    solve_logistic,
)
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT
from peermoe.model.protocol import Vector

_PRECISIONS: Final = (8.0, 2.0, 0.5)
# Log-likelihood that offsets must gain on left-out notes. It keeps chance gains from turning them on.
_MIN_GAIN: Final = 4.0
_MAX_OFFSET: Final = 3.0
_MIN_WINDOW_LENGTH: Final = 30
_WINDOW_COUNT: Final = 12
_MIN_VARIANCE: Final = 0.02
# A few mislabelled notes are no change of practice.
_MAX_SQUARE_PER_NOTE: Final = 5.0
# In standard deviations.
_MIN_CHANGE_SCORE: Final = 5.0
# Along the label index, and along the other directions.
_SHIFT_PRECISIONS: Final = (0.03, 2.0)
_SHIFT_ITERATION_COUNT: Final = 15


def apply_offsets(logits: Vector, routes: Indices, offsets: Vector) -> Vector:
    result: Vector = (
        logits + offsets[GENERAL_EXPERT, :, None] + offsets[routes].T * (routes != GENERAL_EXPERT)
    )
    return result


def fit_offsets(logits: Vector, labels: Indices, routes: Indices) -> Vector:
    """Each of the two levels stays zero unless it lowers the leave-one-out loss."""
    offsets = _fit_level(logits, labels, np.full_like(routes, GENERAL_EXPERT))
    routed_offsets = _fit_level(apply_offsets(logits, routes, offsets), labels, routes)
    routed_offsets[GENERAL_EXPERT] = 0
    return offsets + routed_offsets


def find_practice_change(logits: Vector, labels: Indices, routes: Indices) -> int:
    """Return the row from which the notes, in the order of time, are labelled differently; or 0."""
    if len(labels) < 2 * _MIN_WINDOW_LENGTH:
        return 0
    probabilities, indices = compute_probabilities(logits), np.arange(len(logits), dtype=np.float32)
    residuals = labels - indices @ probabilities
    is_routed = routes == np.unique(routes)[:, None]
    totals = is_routed.sum(axis=1, keepdims=True)
    centred = is_routed * (residuals - is_routed @ residuals[:, None] / totals)
    lengths = np.unique(np.geomspace(_MIN_WINDOW_LENGTH, len(labels) // 2, _WINDOW_COUNT).astype(int))
    sums, counts = (np.cumsum(values[:, ::-1], axis=1)[:, lengths - 1] for values in (centred, is_routed))
    # One chi-square term per expert with notes on both sides, and the sum's distance from its expectation.
    variances = counts * (1 - counts / totals) * (np.square(centred).sum() / len(labels) + _MIN_VARIANCE)
    squares = np.minimum(np.square(sums) / np.maximum(variances, 1e-9), _MAX_SQUARE_PER_NOTE * counts)
    degrees = np.count_nonzero(variances, axis=0)
    scores = (squares.sum(axis=0) - degrees) / np.sqrt(2 * degrees + 1)
    return len(labels) - int(lengths[scores.argmax()]) if scores.max() > _MIN_CHANGE_SCORE else 0


def fit_shifts(logits: Vector, labels: Indices, routes: Indices) -> Vector:
    """Return offsets that are solved to convergence, for notes that are known to differ from the model."""
    columns = np.stack([np.zeros_like(routes), routes], axis=1).reshape(-1)
    design = SparseDesign(columns, np.arange(0, len(columns) + 1, 2), EXPERT_COUNT)
    basis = get_label_basis(len(logits))
    joint = BlockDesign([(design, basis)])
    precisions = np.full((basis.shape[1], EXPERT_COUNT), _SHIFT_PRECISIONS[1], np.float32)
    precisions[0] = _SHIFT_PRECISIONS[0]
    curvatures = np.tile(design.count_columns(), len(precisions)) / np.float32(10 * len(logits))
    solution = solve_logistic(
        joint, logits.copy(), labels, precisions.reshape(-1), curvatures, _SHIFT_ITERATION_COUNT
    )
    offsets: Vector = (basis @ joint.split_blocks(solution)[0]).T
    return offsets


def _fit_level(logits: Vector, labels: Indices, groups: Indices) -> Vector:
    # One diagonal Newton step per group, whose leave-one-out value has a closed form.
    probabilities = compute_probabilities(logits)
    gradients = compute_residuals(probabilities, labels).T
    curvatures = probabilities.T
    gradient_sums, curvature_sums = sum_by_route(gradients, groups), sum_by_route(curvatures, groups)
    other_gradients, other_curvatures = gradient_sums[groups] - gradients, curvature_sums[groups] - curvatures
    best_loss = float(compute_losses(logits, labels).sum()) - _MIN_GAIN
    best_offsets = np.zeros((EXPERT_COUNT, len(logits)), np.float32)
    for precision in _PRECISIONS:
        left_out = np.clip(-other_gradients / (other_curvatures + precision), -_MAX_OFFSET, _MAX_OFFSET)
        loss = float(compute_losses(logits + left_out.T, labels).sum())
        if loss < best_loss:
            best_loss = loss
            best_offsets = np.clip(-gradient_sums / (curvature_sums + precision), -_MAX_OFFSET, _MAX_OFFSET)
    return best_offsets
