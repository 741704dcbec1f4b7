"""A clinic's private weights for the terms of single notes, which the two-note rule keeps out of updates.

Each hash bucket has one weight, along the order of the labels. See journal/sum-attribution.md.
"""

from typing import Final

import numpy as np

from peermoe.model.builtin.features import HashRows, Indices
from peermoe.model.builtin.label_order import get_label_basis, is_ordered
from peermoe.model.builtin.solver import BlockDesign, SparseDesign, solve_logistic
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.protocol import Tensors, Vector

BUCKET_COUNT: Final = 32768
# In a larger network, some clinic has two notes with nearly every useful term.
_MAX_NETWORK_NOTE_COUNT: Final = 10_000
_PRECISION: Final = np.float32(1.0)
_ITERATION_COUNT: Final = 6


def _create_design(terms: HashRows, label_count: int) -> BlockDesign:
    design = SparseDesign(terms.get_buckets(BUCKET_COUNT), terms.offsets, BUCKET_COUNT)
    return BlockDesign([(design, get_label_basis(label_count)[:, :1])])


def is_applicable(shared: Tensors) -> bool:
    return is_ordered(shared) and float(shared["note_counts"][GENERAL_EXPERT]) <= _MAX_NETWORK_NOTE_COUNT


def fit_weights(terms: HashRows, logits: Vector, labels: Indices) -> Vector:
    """Updates `logits`."""
    is_single = np.bincount(terms.get_buckets(BUCKET_COUNT), minlength=BUCKET_COUNT) == 1
    # An infinite curvature keeps a bucket's weight at zero.
    curvatures = np.where(is_single, 0, np.inf).astype(np.float32)
    design = _create_design(terms, len(logits))
    return solve_logistic(design, logits, labels, _PRECISION, curvatures, _ITERATION_COUNT)


def apply_weights(terms: HashRows, logits: Vector, weights: Vector | None) -> Vector:
    if weights is None:
        return logits
    return logits + _create_design(terms, len(logits)).multiply_weights(weights)
