"""How a package stores the trainers' part of one large matrix: a snapshot, and the steps since."""

import math
from typing import Final

import msgspec
import numpy as np

from peermoe.blobs.blocks import Blocks, encode_blocks
from peermoe.blobs.codec import ENCODINGS, read_encoding
from peermoe.blobs.directions import MatrixSum, Truncation, measure_square_sums, project_sum
from peermoe.blobs.factors import QuantisedFactors, apply_factors, stack_factors
from peermoe.blobs.sections import MAX_RANK, EncodedFactors, Matrix, encode_factors
from peermoe.model.protocol import Vector

_DENSE_ENCODING: Final = ENCODINGS["int8"]
# The error bound of a snapshot as factors: 10% of the norm in all, and 2% in any direction.
_TRUNCATION: Final = Truncation(1e-2, 4e-4)
# Beside dense values, a snapshot's factors may take this share of their size, and so may the steps.
_MAX_EXTRA_SHARE: Final = 0.15


class StoredMatrix(msgspec.Struct, frozen=True, array_like=True):
    """The sum of `dense`, `factors` and `steps`, in that order."""

    # Float32 until the first snapshot of a weights file.
    dense: Blocks | None = None
    # With 8-bit codes.
    factors: EncodedFactors | None = None
    steps: EncodedFactors | None = None
    # The squared norm of the strongest direction that the snapshot has dropped.
    dropped_square_sum: float = 0.0

    @property
    def is_lossless(self) -> bool:
        return self.dense is not None and read_encoding(self.dense.values).is_lossless

    def list_terms(self, matrix: Matrix) -> list[QuantisedFactors]:
        parts = ((self.factors, False), (self.steps, True))
        return [matrix.view_factors(encoded, is_packed) for encoded, is_packed in parts if encoded]

    def add_values(self, matrix: Matrix, values: Vector, sign: float = 1.0) -> None:
        if self.dense:
            self.dense.add_values(values, sign)
        if terms := self.list_terms(matrix):
            apply_factors(matrix.orient_values(values), [term.scale_matrix(sign) for term in terms])


def append_factors(matrix: Matrix, stored: StoredMatrix, step: EncodedFactors) -> StoredMatrix:
    terms = [matrix.view_factors(encoded) for encoded in (stored.steps, step) if encoded]
    return msgspec.structs.replace(stored, steps=encode_factors(stack_factors(terms)))


def has_large_steps(matrix: Matrix, stored: StoredMatrix) -> bool:
    """Whether the steps add too much to a dense snapshot, which is large already."""
    size = len(stored.steps.short_codes) + len(stored.steps.long_codes) if stored.steps else 0
    return stored.dense is not None and size > _MAX_EXTRA_SHARE * matrix.element_count


def take_snapshot(
    matrix: Matrix, stored: StoredMatrix, dense_step: Blocks | None, is_seeded: bool
) -> StoredMatrix:
    """Return `stored` plus `dense_step` in the smallest form that meets the error bound."""
    total = matrix.create_sum(*stored.list_terms(matrix))
    max_size = matrix.element_count * (_MAX_EXTRA_SHARE if stored.dense else 1)
    if not (dense_step or stored.is_lossless) and (snapshot := _factorise_sum(total, max_size)):
        # The rounding error of dense values stays.
        dropped_square_sum = max(
            snapshot.dropped_square_sum, stored.dropped_square_sum if stored.dense else 0.0
        )
        return StoredMatrix(stored.dense, snapshot.factors, None, dropped_square_sum)
    total = matrix.create_sum()
    stored.add_values(matrix, values := matrix.get_dense_values(total))
    if dense_step:
        dense_step.add_values(values)
        return StoredMatrix(encode_blocks(_DENSE_ENCODING, values))
    if is_seeded and stored.is_lossless and (snapshot := _factorise_sum(total, matrix.element_count)):
        return snapshot
    (dense := encode_blocks(_DENSE_ENCODING, values)).add_values(values, -1.0)
    mean_square = math.fsum(measure_square_sums(matrix.orient_values(values))) / matrix.element_count
    # The largest singular value of a random matrix whose elements have unit variance.
    singular_value = math.sqrt(matrix.shape[0]) + math.sqrt(matrix.shape[1])
    return StoredMatrix(dense, dropped_square_sum=mean_square * singular_value * singular_value)


def _factorise_sum(total: MatrixSum, max_size: float) -> StoredMatrix | None:
    """Return None if the error bound needs more than `max_size` bytes."""
    projection = project_sum(total, MAX_RANK, b"snapshot")
    square_sums = projection.square_sums
    if total.max_rank == len(square_sums):
        square_sum = math.fsum(square_sums)
    else:
        dense = total.dense
        if dense is None:
            apply_factors(dense := np.zeros(total.shape, np.float32), total.terms)
        square_sum = math.fsum(measure_square_sums(dense))
    indices = _TRUNCATION.select_directions(square_sums, square_sum)
    if len(indices) == MAX_RANK or len(indices) * sum(total.shape) > max_size:
        return None
    quantised = projection.quantise_directions(indices, is_packed=False)
    dropped_square_sum = float(np.delete(square_sums, indices).max(initial=0.0))
    return StoredMatrix(None, quantised and encode_factors(quantised), None, dropped_square_sum)
