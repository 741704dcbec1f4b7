"""A clinic's private correction of the logits: offsets for each topic, and a linear head on the features."""

from typing import Final, NamedTuple

import numpy as np

from peermoe.model.builtin import personal
from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.solver import solve_logistic
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT
from peermoe.model.neural.dense import DenseDesign
from peermoe.model.protocol import Vector

# Of the Gaussian priors. The head's is for centred features whose mean squared length is 1.
_BIAS_PRECISION: Final = 3.0
_HEAD_PRECISION: Final = 3.0
# Further precision of `fit_bias`, per note.
_TRAINING_BIAS_PRECISION: Final = 0.01
_ITERATION_COUNT: Final = 12


class PersonalParts(NamedTuple):
    # (experts, labels); the general expert's row applies to every note
    offsets: Vector
    # (labels, width)
    head: Vector

    def correct_logits(self, logits: Vector, features: Vector, routes: Indices) -> Vector:
        return personal.apply_offsets(logits + self.head @ features.T, routes, self.offsets)


def create_zero_parts(label_count: int, width: int) -> PersonalParts:
    return PersonalParts(
        np.zeros((EXPERT_COUNT, label_count), np.float32), np.zeros((label_count, width), np.float32)
    )


def fit_bias(logits: Vector, labels: Indices) -> Vector:
    """Return the clinic's preference for each label, of shape (labels, 1).

    A routed expert trains with it, since its few authors would otherwise teach it their own label counts.
    """
    design = DenseDesign(np.ones((1, len(labels)), np.float32), np.eye(len(logits), dtype=np.float32))
    curvatures = np.bincount(labels, minlength=len(logits)).astype(np.float32)[:, None]
    precision = np.float32(_BIAS_PRECISION + _TRAINING_BIAS_PRECISION * len(labels))
    return solve_logistic(design, logits.copy(), labels, precision, curvatures, _ITERATION_COUNT)


def fit_parts(
    logits: Vector, features: Vector, routes: Indices, labels: Indices, is_ordered: bool
) -> PersonalParts:
    """`logits` has shape (labels, notes), and `features` (notes, width)."""
    offsets = personal.fit_offsets(logits, labels, routes, is_ordered)
    # The head's bias replaces it. With both, the prior would be too weak.
    offsets[GENERAL_EXPERT] = 0
    mean = features.mean(axis=0)
    scale = np.float32(1 / max(np.linalg.norm(features - mean) / len(features) ** 0.5, 1e-3))
    inputs = np.vstack([scale * (features - mean).T, np.ones(len(labels), np.float32)])
    precisions = np.append(np.full(len(mean), _HEAD_PRECISION), _BIAS_PRECISION).astype(np.float32)
    weights = solve_logistic(
        DenseDesign(inputs, np.eye(len(logits), dtype=np.float32)),
        personal.apply_offsets(logits, routes, offsets),
        labels,
        precisions,
        np.square(inputs).sum(axis=1) / np.float32(2 * len(logits)),
        _ITERATION_COUNT,
    )
    head = scale * weights[:, :-1]
    offsets[GENERAL_EXPERT] = weights[:, -1] - head @ mean
    return PersonalParts(offsets, head)
