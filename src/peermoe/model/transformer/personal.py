"""A clinic's private correction of the logits: offsets for each topic, and a linear head on the features."""

from typing import Final, NamedTuple

import numpy as np

from peermoe.model.builtin import personal
from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.solver import compute_probabilities, solve_logistic
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT
from peermoe.model.neural.dense import DenseDesign
from peermoe.model.protocol import Tensors, Vector
from peermoe.model.transformer.options import HEAD_BIAS, HEAD_WEIGHT

# Of the Gaussian priors. The head's is for centred features whose mean squared length is 1.
_BIAS_PRECISION: Final = 3.0
_HEAD_PRECISION: Final = 3.0
# Further precision of `fit_bias`, per note.
_TRAINING_BIAS_PRECISION: Final = 0.01
_COHORT_SCALE_PRECISION: Final = 1.0
_AMPLIFICATION_PRECISION: Final = 1.0
_ITERATION_COUNT: Final = 12


class PersonalParts(NamedTuple):
    # (experts, labels); the general expert's row applies to every note
    offsets: Vector
    # (labels, width)
    head: Vector

    def correct_logits(self, logits: Vector, features: Vector, routes: Indices) -> Vector:
        return personal.apply_offsets(logits + self.head @ features.T, routes, self.offsets)


class _ScaleDesign(NamedTuple):
    """The weights are a bias for each label, and a factor on `logits`."""

    logits: Vector

    def multiply_weights(self, weights: Vector) -> Vector:
        return np.asarray(weights[:-1, None] + weights[-1] * self.logits)

    def multiply_residuals(self, residuals: Vector) -> Vector:
        return np.append(residuals.sum(axis=1), np.vdot(residuals, self.logits))


def create_zero_parts(label_count: int, width: int) -> PersonalParts:
    return PersonalParts(
        np.zeros((EXPERT_COUNT, label_count), np.float32), np.zeros((label_count, width), np.float32)
    )


def solve_head(
    inputs: Vector, logits: Vector, labels: Indices, precisions: Vector | np.float32, iteration_count: int
) -> Vector:
    """Return the weights, of shape (labels, inputs), that correct `logits`. `inputs` is (inputs, notes)."""
    design = DenseDesign(inputs, np.eye(len(logits), dtype=np.float32))
    curvatures = np.square(inputs).sum(axis=1) / np.float32(2 * len(logits))
    return solve_logistic(design, logits, labels, precisions, curvatures, iteration_count)


def normalise_features(features: Vector) -> tuple[Vector, np.float32]:
    """Return a head's inputs, the last for its bias, and the scale that gives a mean squared length of 1."""
    scale = np.float32(1 / max(np.linalg.norm(features) / len(features) ** 0.5, 1e-3))
    return np.vstack([scale * features.T, np.ones(len(features), np.float32)]), scale


def fit_bias(logits: Vector, labels: Indices) -> Vector:
    """Return the clinic's preference for each label, of shape (labels, 1).

    A routed expert trains with it, since its few authors would otherwise teach it their own label counts.
    """
    design = DenseDesign(np.ones((1, len(labels)), np.float32), np.eye(len(logits), dtype=np.float32))
    curvatures = np.bincount(labels, minlength=len(logits)).astype(np.float32)[:, None]
    precision = np.float32(_BIAS_PRECISION + _TRAINING_BIAS_PRECISION * len(labels))
    return solve_logistic(design, logits.copy(), labels, precision, curvatures, _ITERATION_COUNT)


def _fit_cohort_scale(logits: Vector, cohort_logits: Vector, labels: Indices) -> np.float32:
    """Return how much more of its cohort's head a clinic needs. In the wrong cohort, that is negative."""
    centred = cohort_logits - cohort_logits.mean(axis=1, keepdims=True)
    precisions = np.append(np.full(len(logits), _BIAS_PRECISION), _COHORT_SCALE_PRECISION)
    curvatures = np.append(np.bincount(labels, minlength=len(logits)), np.square(centred).mean(axis=0).sum())
    arrays = precisions.astype(np.float32), curvatures.astype(np.float32)
    return np.float32(
        solve_logistic(_ScaleDesign(centred), logits.copy(), labels, *arrays, _ITERATION_COUNT)[-1]
    )


def measure_amplification(parts: PersonalParts, logits: Vector, features: Vector, routes: Indices) -> float:
    """Return the factor, at least 1, by which `parts` only amplify the `logits` of the fitted notes.

    The network has trained on those notes, so amplification fits them, and is overconfident on new ones.
    """
    probabilities = compute_probabilities(logits)

    def centre_values(values: Vector) -> Vector:
        values = values - values.mean(axis=1, keepdims=True)
        return np.asarray(values - (probabilities * values).sum(axis=0))

    base, change = (
        centre_values(logits),
        centre_values(parts.correct_logits(logits, features, routes) - logits),
    )
    variance = float((probabilities * np.square(base)).sum()) + _AMPLIFICATION_PRECISION
    return 1 + max(float((probabilities * base * change).sum()) / variance, 0)


def fit_parts(
    logits: Vector,
    features: Vector,
    routes: Indices,
    labels: Indices,
    is_ordered: bool,
    cohort: Tensors | None = None,
) -> PersonalParts:
    """`logits` has shape (labels, notes) and includes the expert `cohort`. `features` is (notes, width)."""
    if cohort is not None:
        cohort_logits = cohort[HEAD_WEIGHT] @ features.T + cohort[HEAD_BIAS][:, None]
        factor = _fit_cohort_scale(logits, cohort_logits, labels)
        logits = np.asarray(logits + factor * cohort_logits, np.float32)
        offsets, head = fit_parts(logits, features, routes, labels, is_ordered)
        offsets[GENERAL_EXPERT] += factor * cohort[HEAD_BIAS]
        return PersonalParts(offsets, head + factor * cohort[HEAD_WEIGHT])
    offsets = personal.fit_offsets(logits, labels, routes, is_ordered)
    # The head's bias replaces it. With both, the prior would be too weak.
    offsets[GENERAL_EXPERT] = 0
    mean = features.mean(axis=0)
    inputs, scale = normalise_features(features - mean)
    precisions = np.append(np.full(len(mean), _HEAD_PRECISION), _BIAS_PRECISION).astype(np.float32)
    logits = personal.apply_offsets(logits, routes, offsets)
    weights = solve_head(inputs, logits, labels, precisions, _ITERATION_COUNT)
    head = scale * weights[:, :-1]
    offsets[GENERAL_EXPERT] = weights[:, -1] - head @ mean
    return PersonalParts(offsets, head)
