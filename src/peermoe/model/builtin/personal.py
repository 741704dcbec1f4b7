"""A clinic's private logit offsets: one for all notes (row 0) and one for each routed expert."""

import itertools
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.gate import sum_by_route
from peermoe.model.builtin.solver import (
    compute_losses,
    compute_probabilities,
    compute_residuals,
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
# A shift adds slope x label index to the logits. One level takes a slope of 1 to 6, in a sharp model.
_SLOPES: Final = np.array([-8, -6, -4.5, -3, -2, -1, -0.5, 0, 0.5, 1, 2, 3, 4.5, 6, 8], np.float32)
_LABEL_NOISE: Final = 0.005


def _create_prior(share: float, width: float) -> NDArray[np.float64]:
    slab = np.exp(-0.5 * np.square(_SLOPES / width)) * np.gradient(_SLOPES)
    return np.asarray(share * slab / slab.sum() + (1 - share) * (_SLOPES == 0), np.float64)


# The first allows no shift.
_PRIORS: Final = np.array(
    [_create_prior(*pair) for pair in ((0, 1), *itertools.product((0.1, 0.3, 0.7), (1, 3, 6)))]
)


def apply_offsets(logits: Vector, routes: Indices, offsets: Vector) -> Vector:
    result: Vector = (
        logits + offsets[GENERAL_EXPERT, :, None] + offsets[routes].T * (routes != GENERAL_EXPERT)
    )
    return result


def fit_offsets(
    logits: Vector, labels: Indices, routes: Indices, is_ordered: bool = False, min_gain: float = _MIN_GAIN
) -> Vector:
    """Fit an offset for all notes, then each expert's. Each stays zero unless it explains `labels` better."""
    offsets = _fit_level(logits, labels, np.full_like(routes, GENERAL_EXPERT), min_gain)
    if is_ordered:
        offsets += _fit_shifts(apply_offsets(logits, routes, offsets), labels, routes, min_gain / 2)
    routed_offsets = _fit_level(apply_offsets(logits, routes, offsets), labels, routes, min_gain)
    routed_offsets[GENERAL_EXPERT] = 0
    return offsets + routed_offsets


def find_practice_change(logits: Vector, labels: Indices, routes: Indices) -> int:
    """Return the row from which the notes, in the order of time, are labelled differently; or 0."""
    if len(labels) < 2 * _MIN_WINDOW_LENGTH:
        return 0
    probabilities, indices = compute_probabilities(logits), np.arange(len(logits), dtype=np.float32)
    residuals = labels - indices @ probabilities
    totals = np.bincount(routes).clip(1)[:, None]
    centred = residuals - (np.bincount(routes, residuals) / totals[:, 0])[routes]
    lengths = np.unique(np.geomspace(_MIN_WINDOW_LENGTH, len(labels) // 2, _WINDOW_COUNT).astype(int))
    # A note's expert, and the shortest window that has the note.
    shape = len(totals), len(lengths) + 1
    cells = routes * shape[1] + lengths.searchsorted(np.arange(len(labels))[::-1], "right")
    sums, counts = (
        np.bincount(cells, weights, shape[0] * shape[1]).reshape(shape)[:, :-1].cumsum(axis=1)
        for weights in (centred, None)
    )
    # One chi-square term per expert with notes on both sides, and the sum's distance from its expectation.
    variances = counts * (1 - counts / totals) * (np.square(centred).sum() / len(labels) + _MIN_VARIANCE)
    squares = np.minimum(np.square(sums) / np.maximum(variances, 1e-9), _MAX_SQUARE_PER_NOTE * counts)
    degrees = np.count_nonzero(variances, axis=0)
    scores = (squares.sum(axis=0) - degrees) / np.sqrt(2 * degrees + 1)
    return len(labels) - int(lengths[scores.argmax()]) if scores.max() > _MIN_CHANGE_SCORE else 0


def _fit_shifts(logits: Vector, labels: Indices, routes: Indices, min_gain: float) -> Vector:
    """Return offsets that shift each expert's notes along ordered labels, by the posterior mean.

    A clinic rates most topics as its cohorts do and a few a whole level differently, so the prior is a spike
    and a slab. Their share and width maximise the marginal likelihood.
    """
    line = np.arange(len(logits), dtype=np.float32) - np.float32((len(logits) - 1) / 2)
    shifted = logits[:, None, :] + np.outer(line, _SLOPES)[:, :, None]
    losses = compute_losses(shifted.reshape(len(logits), -1), np.tile(labels, len(_SLOPES))).reshape(
        len(_SLOPES), -1
    )
    # One mislabelled note must not shift a topic.
    log_likelihoods = sum_by_route(np.log(np.exp(-losses.T) + _LABEL_NOISE), routes)
    likelihoods = np.exp(log_likelihoods - log_likelihoods.max(axis=1, keepdims=True), dtype=np.float64)
    likelihoods[GENERAL_EXPERT] = 1
    evidence = np.log(likelihoods @ _PRIORS.T + 1e-300).sum(axis=0)
    evidence[0] += min_gain
    posteriors = likelihoods * _PRIORS[evidence.argmax()]
    return np.outer(posteriors @ _SLOPES / (posteriors.sum(axis=1) + 1e-300), line).astype(np.float32)


def _fit_level(logits: Vector, labels: Indices, groups: Indices, min_gain: float) -> Vector:
    # One diagonal Newton step per group, whose leave-one-out value has a closed form.
    probabilities = compute_probabilities(logits)
    gradients = compute_residuals(probabilities, labels).T
    curvatures = probabilities.T
    gradient_sums, curvature_sums = sum_by_route(gradients, groups), sum_by_route(curvatures, groups)
    other_gradients, other_curvatures = gradient_sums[groups] - gradients, curvature_sums[groups] - curvatures
    best_loss = float(compute_losses(logits, labels).sum()) - min_gain
    best_offsets = np.zeros((EXPERT_COUNT, len(logits)), np.float32)
    for precision in _PRECISIONS:
        left_out = np.clip(-other_gradients / (other_curvatures + precision), -_MAX_OFFSET, _MAX_OFFSET)
        loss = float(compute_losses(logits + left_out.T, labels).sum())
        if loss < best_loss:
            best_loss = loss
            best_offsets = np.clip(-gradient_sums / (curvature_sums + precision), -_MAX_OFFSET, _MAX_OFFSET)
    return best_offsets
