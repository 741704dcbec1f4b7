"""A clinic's private logit offsets: one for all notes (row 0) and one for each routed expert."""

from typing import Final

import numpy as np

from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.gate import sum_by_route
from peermoe.model.builtin.solver import compute_losses, compute_probabilities, compute_residuals
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT
from peermoe.model.protocol import Vector

_PRECISIONS: Final = (8.0, 2.0, 0.5)
# Log-likelihood that offsets must gain on left-out notes. It keeps chance gains from turning them on.
_MIN_GAIN: Final = 4.0
_MAX_OFFSET: Final = 3.0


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
