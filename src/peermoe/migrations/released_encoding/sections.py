"""An update with large matrices, in format versions 2 and 3. Version 2 lacks the last three fields."""

import math
from typing import Final, NamedTuple

import msgspec
import numpy as np

from peermoe.blobs.blocks import Blocks, view_bytes
from peermoe.blobs.codec import MAX_MAGNITUDE
from peermoe.blobs.sections import find_large_matrix
from peermoe.migrations.released_encoding.directions import MatrixSum
from peermoe.migrations.released_encoding.factors import QuantisedFactors, accumulate_factors
from peermoe.migrations.released_encoding.tail import TailMatrix
from peermoe.model.protocol import Shapes, Vector

MAX_RANK: Final = 256
_MAX_NARROW_RANK, _MIN_NARROW_MATRIX_LENGTH = 16, 1 << 15


class EncodedFactors(msgspec.Struct, frozen=True, array_like=True):
    scales: memoryview
    short_codes: memoryview
    long_codes: memoryview


class Sections(msgspec.Struct, frozen=True, array_like=True):
    # `Blocks` of the flat vector: small tensors, and all of an API contribution.
    block_edges: memoryview
    blocks: memoryview
    # The exact tensors, concatenated.
    exact: memoryview
    factors: dict[str, EncodedFactors] = {}
    # In a remainder of version 2, in place of `matrix_blocks`: an `Encoding` blob of each matrix.
    matrices: dict[str, memoryview] = {}
    rank_weights: dict[str, msgspec.Raw] = {}
    # The part of a matrix that comes from trainers and is not in `factors`.
    matrix_blocks: dict[str, Blocks] = {}
    # In a step: whether a deferred remainder will account for the error of a snapshot.
    allows_snapshot: bool = False
    tails: dict[str, TailMatrix] = {}

    @property
    def dense(self) -> Blocks:
        return Blocks(self.block_edges, self.blocks)

    def list_matrix_names(self) -> list[str]:
        return sorted({*self.factors, *self.matrices, *self.matrix_blocks, *self.tails})


class Matrix(NamedTuple):
    """A tensor that can travel as factors."""

    shape: tuple[int, int]

    @property
    def element_count(self) -> int:
        return math.prod(self.shape)

    @property
    def is_transposed(self) -> bool:
        return self.shape[0] > self.shape[1]

    def orient_values(self, values: Vector) -> Vector:
        """Return a view of `values` with the shorter side first."""
        matrix = values.reshape(self.shape)
        return matrix.T if self.is_transposed else matrix

    def create_sum(self, *terms: QuantisedFactors) -> MatrixSum:
        return MatrixSum((min(self.shape), max(self.shape)), terms)

    def get_dense_values(self, total: MatrixSum) -> Vector:
        """Return a flat view of `total.dense`, which is allocated if necessary."""
        if total.dense is None:
            total.dense = self.orient_values(np.zeros(self.element_count, np.float32))
        return (total.dense.T if self.is_transposed else total.dense).reshape(-1)

    def multiply_terms(self, total: MatrixSum) -> Vector:
        """Move the terms of `total` into its dense values, and return those."""
        values = self.get_dense_values(total)
        accumulate_factors(self.orient_values(values), total.terms)
        total.terms, total.term_rank = [], 0
        return values

    def view_factors(self, encoded: EncodedFactors, is_packed: bool = True) -> QuantisedFactors:
        rank, (short_length, long_length) = len(encoded.scales) // 4, sorted(self.shape)
        row_size = (long_length + 1) // 2 if is_packed else long_length
        sizes = (len(encoded.scales), len(encoded.short_codes), len(encoded.long_codes))
        scales = np.frombuffer(encoded.scales, "<f4", rank)
        is_in_range = rank and (np.abs(scales) <= MAX_MAGNITUDE / 1024).all()
        if not is_in_range or sizes != (4 * rank, rank * short_length, rank * row_size):
            raise ValueError(
                f"the blob's factors of a matrix of shape {self.shape} have a wrong size or scale"
            )
        return QuantisedFactors(
            scales,
            np.frombuffer(encoded.short_codes, np.int8).reshape(rank, -1),
            np.frombuffer(encoded.long_codes, np.uint8 if is_packed else np.int8).reshape(rank, -1),
        )


def encode_factors(quantised: QuantisedFactors) -> EncodedFactors:
    scales, short_codes, long_codes = quantised
    return EncodedFactors(view_bytes(scales), view_bytes(short_codes), view_bytes(long_codes))


def choose_matrices(shapes: Shapes, has_declared_rank: bool) -> dict[str, Matrix]:
    """Return the tensors that can be factors, in name order."""
    matrices = {name: Matrix(found) for name, shape in shapes.items() if (found := find_large_matrix(shape))}
    for name, shape in shapes.items() if matrices and has_declared_rank else ():
        if (
            len(shape) == 2
            and math.prod(shape) >= _MIN_NARROW_MATRIX_LENGTH
            and min(shape) <= _MAX_NARROW_RANK
        ):
            matrices[name] = Matrix((shape[0], shape[1]))
    return dict(sorted(matrices.items()))
