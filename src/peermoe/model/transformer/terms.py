"""The general expert's linear model of hashed terms. It is fitted to the labels alone, beside the encoder."""

from dataclasses import dataclass, replace
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import HashRows, Indices
from peermoe.model.builtin.layers import create_expert_design
from peermoe.model.builtin.notes import RoutedNotes
from peermoe.model.builtin.solver import solve_logistic
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.builtin.two_note_rule import find_repeated_terms
from peermoe.model.protocol import Tensors, Vector

# Over all labels. At 16 bits a value, this is a third of what a rural clinic can upload in a round.
_MAX_WEIGHT_COUNT: Final = 1 << 18
# Twice as many gain 0.05 points on injury narratives.
_MAX_BUCKET_COUNT: Final = 8192
# The values of the bias and of a column's terms. The terms of a text have unit length together.
_BIAS_VALUE: Final = 0.3
_COLUMN_VALUE: Final = 0.5
# Of the Gaussian prior on the weights, over the notes of the whole network.
_PRIOR_PRECISION: Final = 0.3
# The proximal precision, per note, is this times the square root of a term's frequency. A merge dilutes a
# rare term's step with the clinics that lack the term, and would overshoot with a common term's full step.
_PROXIMAL_PRECISION: Final = 5.5e-3
_MIN_FREQUENCY: Final = 3e-4
_ITERATION_COUNT: Final = 5


def compute_bucket_count(label_count: int) -> int:
    return min(_MAX_WEIGHT_COUNT // label_count, _MAX_BUCKET_COUNT)


@dataclass(frozen=True)
class TermDesign:
    """A sparse matrix with one row per note. Weights are flat, so that no encoding reduces their rank."""

    terms: HashRows
    buckets: Indices
    values: Vector
    is_column_term: NDArray[np.bool_]
    bucket_count: int

    def multiply_weights(self, weights: Vector) -> Vector:
        """Return logits of shape (labels, notes)."""
        starts, rows = self.terms.offsets[:-1], weights.reshape(-1, self.bucket_count)
        return np.array([np.add.reduceat(row[self.buckets] * self.values, starts) for row in rows])

    def multiply_residuals(self, residuals: Vector) -> Vector:
        products = (row.repeat(self.terms.lengths) * self.values for row in residuals)
        return np.array([np.bincount(self.buckets, row, self.bucket_count) for row in products], np.float32)

    def select_terms(self, is_selected: NDArray[np.bool_]) -> "TermDesign":
        return replace(self, values=self.values * is_selected)


def create_design(notes: RoutedNotes, rows: Indices, shared: Tensors) -> TermDesign:
    bucket_count = len(shared["expert_frequencies"])
    terms, text_lengths = notes.terms.select_rows(rows), notes.features.terms.lengths[rows]
    positions = np.arange(len(terms.hashes)) - terms.offsets[:-1].repeat(terms.lengths)
    text_lengths = text_lengths.repeat(terms.lengths)
    is_column_term = positions >= text_lengths
    values = np.select([positions == 0, is_column_term], [_BIAS_VALUE, _COLUMN_VALUE], text_lengths**-0.5)
    buckets = create_expert_design(terms, bucket_count).columns
    return TermDesign(terms, buckets, values.astype(np.float32), is_column_term, bucket_count)


def create_cell_design(terms: HashRows, shared: Tensors) -> TermDesign:
    """`terms` are only those of cells."""
    bucket_count, values = (
        len(shared["expert_frequencies"]),
        np.full(len(terms.hashes), _COLUMN_VALUE, np.float32),
    )
    return TermDesign(
        terms, create_expert_design(terms, bucket_count).columns, values, values > 0, bucket_count
    )


def compute_term_delta(design: TermDesign, labels: Indices, weights: Vector, shared: Tensors) -> Vector:
    """Return one clinic's proximal step. Only terms of at least two of its notes are fitted."""
    prior = _PRIOR_PRECISION / max(float(shared["note_counts"][GENERAL_EXPERT]), len(labels))
    frequencies = shared["expert_frequencies"]
    precisions = prior + np.float32(_PROXIMAL_PRECISION) * np.sqrt(frequencies + np.float32(_MIN_FREQUENCY))
    rows = weights.reshape(-1, design.bucket_count)
    decay = -prior / precisions * rows
    trained = design.select_terms(find_repeated_terms(design.terms))
    logits = design.multiply_weights(rows + decay)
    step = solve_logistic(trained, logits, labels, len(labels) * precisions, np.float32(0), _ITERATION_COUNT)
    return np.asarray(decay + step, np.float32).reshape(-1)
