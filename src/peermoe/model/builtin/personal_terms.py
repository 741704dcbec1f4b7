"""A clinic's private term weights, for what it cannot contribute in a small network.

One set is for the terms of single notes, which the two-note rule keeps out of updates. The other is for each
term within a routed expert's notes, since too few clinics may have that expert to train it. Each hash bucket
has one weight, along the order of the labels. See journal/sum-attribution.md and journal/rare-experts.md.
"""

from typing import Final

import numpy as np

from peermoe.model.builtin.features import HashRows, Indices
from peermoe.model.builtin.label_order import get_label_basis, is_ordered
from peermoe.model.builtin.solver import BlockDesign, SparseDesign, solve_logistic
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.builtin.two_note_rule import select_terms
from peermoe.model.protocol import Tensors, Vector

BUCKET_COUNT: Final = 1 << 15
_ROUTED_NAME: Final = "routed_terms"
TENSOR_NAMES: Final = (_ROUTED_NAME, "terms")
OWN_TERMS: Final = "own_terms"
# In a larger network, some clinic has two notes with nearly every useful term.
_MAX_NETWORK_NOTE_COUNT: Final = 10_000
_SINGLE_PRECISION: Final = np.float32(1.0)
_ROUTED_PRECISION: Final = np.float32(3.0)
# The loss's typical second derivative for one note, along the order of the labels.
_NOTE_CURVATURE: Final = 0.05
# Each expert's buckets are rotated by a multiple of this odd number.
_ROUTE_STRIDE: Final = 40503
_ITERATION_COUNT: Final = 6


def _create_design(name: str, terms: HashRows, routes: Indices, label_count: int) -> BlockDesign:
    columns = terms.get_buckets(BUCKET_COUNT)
    if name == _ROUTED_NAME:
        columns = (columns + (routes * _ROUTE_STRIDE).repeat(terms.lengths)) & BUCKET_COUNT - 1
    design = SparseDesign(columns, terms.offsets, BUCKET_COUNT)
    return BlockDesign([(design, get_label_basis(label_count)[:, :1])])


def list_own_terms(terms: HashRows) -> Vector:
    """Return the sorted keys of the terms of a fit. A key has the 24 bits that a float32 holds exactly."""
    return np.unique(terms.hashes >> 8).astype(np.float32)


def select_own_terms(terms: HashRows, own_terms: Vector) -> HashRows:
    """Return those of `terms` that have a key in `own_terms`, and the bias."""
    keys = (terms.hashes >> 8).astype(np.float32)
    is_own = own_terms.take(own_terms.searchsorted(keys), mode="clip") == keys
    return select_terms(terms, is_own | (terms.hashes == 0))


def is_applicable(shared: Tensors) -> bool:
    return is_ordered(shared) and float(shared["note_counts"][GENERAL_EXPERT]) <= _MAX_NETWORK_NOTE_COUNT


def fit_weights(
    terms: HashRows, routes: Indices, logits: Vector, labels: Indices, has_topics: bool
) -> Tensors:
    """Updates `logits`. Without `has_topics`, only the terms of single notes are fitted."""
    weights = {}
    for name in TENSOR_NAMES if has_topics else TENSOR_NAMES[1:]:
        design = _create_design(name, terms, routes, len(logits))
        columns = design.blocks[0][0].columns
        # An infinite curvature keeps a bucket's weight at zero.
        if name == _ROUTED_NAME:
            is_routed = np.repeat(routes != GENERAL_EXPERT, terms.lengths)
            counts = np.bincount(columns[is_routed], minlength=BUCKET_COUNT)
            precision, curvatures = _ROUTED_PRECISION, np.where(counts, _NOTE_CURVATURE * counts, np.inf)
        else:
            counts = np.bincount(columns, minlength=BUCKET_COUNT)
            precision, curvatures = _SINGLE_PRECISION, np.where(counts == 1, 0, np.inf)
        weights[name] = solve_logistic(
            design, logits, labels, precision, curvatures.astype(np.float32), _ITERATION_COUNT
        )
    return weights


def apply_weights(terms: HashRows, routes: Indices, logits: Vector, weights: Tensors) -> Vector:
    for name, values in sorted(weights.items()):
        logits = logits + _create_design(name, terms, routes, len(logits)).multiply_weights(values)
    return logits


def apply_own_weights(
    terms: HashRows, routes: Indices, logits: Vector, weights: Tensors, own_terms: Vector
) -> Vector:
    """Add the weights of those of the network's untrained `terms` that the clinic has fitted."""
    if len(terms.hashes) == len(routes) or len((terms := select_own_terms(terms, own_terms)).hashes) == len(
        routes
    ):
        return logits
    bias = HashRows(np.zeros(len(routes), np.uint32), np.arange(len(routes) + 1))
    zeros = np.zeros_like(logits)
    own_logits = apply_weights(terms, routes, zeros, weights)
    return logits + (own_logits - apply_weights(bias, routes, zeros, weights))
