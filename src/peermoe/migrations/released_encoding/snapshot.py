"""How a package stores the trainers' part of one large matrix: a snapshot, and the steps since."""

import math
from typing import Final

import msgspec
import numpy as np

from peermoe.blobs.blocks import Blocks, encode_blocks
from peermoe.blobs.codec import ENCODINGS, read_encoding
from peermoe.migrations.released_encoding.directions import (
    MatrixSum,
    Truncation,
    measure_square_sums,
    project_sum,
)
from peermoe.migrations.released_encoding.factors import QuantisedFactors, apply_factors, stack_factors
from peermoe.migrations.released_encoding.sections import MAX_RANK, EncodedFactors, Matrix, encode_factors
from peermoe.model.protocol import Vector

_DENSE_ENCODINGS: Final = ENCODINGS["int8"], ENCODINGS["int16"]
# A snapshot's error bound: 10% in all, and 1% in any direction, of the norm of the steps that it replaces.
# Relative to the whole matrix, the error would grow with every merge until it exceeds a contribution.
_TRUNCATION: Final = Truncation(1e-2, 1e-4)
# The steps count as at least this share of the squared norm of the factors. Below it, float32 has only noise.
_MIN_STEP_SHARE: Final = 1e-6
# Each pass encodes the error of the earlier ones, and gains about 7 bits.
_MAX_PASS_COUNT: Final = 4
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
    step_square_sum = _measure_step_square_sum(matrix, stored, dense_step)
    if not (dense_step or stored.is_lossless):
        total = matrix.create_sum(*stored.list_terms(matrix))
        max_size = matrix.element_count * (_MAX_EXTRA_SHARE if stored.dense else 1)
        if snapshot := _factorise_sum(matrix, total, step_square_sum, max_size):
            # The rounding error of dense values stays.
            dropped_square_sum = max(
                snapshot.dropped_square_sum, stored.dropped_square_sum if stored.dense else 0.0
            )
            return StoredMatrix(stored.dense, snapshot.factors, None, dropped_square_sum)
    stored.add_values(matrix, values := np.zeros(matrix.element_count, np.float32))
    if dense_step:
        dense_step.add_values(values)
        return StoredMatrix(_round_dense_values(matrix, values, step_square_sum).dense)
    if is_seeded and stored.is_lossless:
        matrix.get_dense_values(total := matrix.create_sum())[:] = values
        if snapshot := _factorise_sum(matrix, total, step_square_sum, matrix.element_count):
            return snapshot
    return _round_dense_values(matrix, values, step_square_sum)


def _measure_square_sum(matrix: Matrix, values: Vector) -> float:
    return math.fsum(measure_square_sums(matrix.orient_values(values)))


def _measure_step_square_sum(matrix: Matrix, stored: StoredMatrix, dense_step: Blocks | None) -> float:
    """Return the sum of the squared norms of the steps since the last snapshot."""
    square_sum = 0.0
    if stored.steps:
        steps = matrix.view_factors(stored.steps)
        short_sums, long_sums = (
            np.square(codes, dtype=np.int64).sum(axis=1)
            for codes in (steps.short_codes, steps.unpack_long(max(matrix.shape)))
        )
        square_sum += math.fsum(np.square(steps.scales, dtype=np.float64) * short_sums * long_sums)
    if dense_step:
        dense_step.add_values(values := np.zeros(matrix.element_count, np.float32))
        square_sum += _measure_square_sum(matrix, values)
    return square_sum


def _round_dense_values(matrix: Matrix, values: Vector, step_square_sum: float) -> StoredMatrix:
    for encoding in _DENSE_ENCODINGS:
        (dense := encode_blocks(encoding, values)).add_values(error := -values)
        if (square_sum := _measure_square_sum(matrix, error)) <= _TRUNCATION.total_share * step_square_sum:
            break
    # The largest singular value of a random matrix whose elements have unit variance.
    singular_value = math.sqrt(matrix.shape[0]) + math.sqrt(matrix.shape[1])
    mean_square = square_sum / matrix.element_count
    return StoredMatrix(dense, dropped_square_sum=mean_square * singular_value * singular_value)


def _factorise_sum(
    matrix: Matrix, total: MatrixSum, step_square_sum: float, max_size: float
) -> StoredMatrix | None:
    """Return None if the error bound needs more than `max_size` bytes. Overwrites `total`."""
    projection_rank, terms = min(total.max_rank, MAX_RANK), list[QuantisedFactors]()
    for _ in range(_MAX_PASS_COUNT):
        projection = project_sum(total, projection_rank, b"snapshot")
        square_sum = _measure_square_sum(matrix, matrix.multiply_terms(total))
        step_square_sum = max(step_square_sum, _MIN_STEP_SHARE * square_sum)
        indices = _TRUNCATION.select_directions(projection.square_sums, square_sum, step_square_sum)
        if (quantised := projection.quantise_directions(indices)) is None:
            factors = encode_factors(stack_factors(terms)) if terms else None
            return StoredMatrix(None, factors, None, float(projection.square_sums.max(initial=0.0)))
        terms.append(quantised)
        rank = sum(term.rank for term in terms)
        if rank >= MAX_RANK or rank * sum(total.shape) > max_size:
            return None
        total.add_term(quantised.scale_matrix(-1.0))
        matrix.multiply_terms(total)
        # Rounding a direction's short factor adds a direction to the error.
        projection_rank = min(projection_rank + quantised.rank, MAX_RANK)
    return None
