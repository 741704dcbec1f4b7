"""Finds the strongest directions of a sum of matrices without forming it. Bit-reproducible."""

import functools
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermoe.migrations.released_encoding import factors
from peermoe.migrations.released_encoding.exact_products import (
    Doubles,
    find_units,
    multiply_matrices,
    orthonormalise_rows,
    round_for_product,
)
from peermoe.migrations.released_encoding.factors import MAX_BYTE_CODE, TILE_LENGTH, QuantisedFactors
from peermoe.model.protocol import Vector

# The sum of this many products of 8-bit codes is exact in float32.
_MAX_TILE_WIDTH, _MIN_TILE_WIDTH = 1024, 256
# An iteration on the Gram matrix costs far less than a pass over the long factors.
_GRAM_ITERATION_COUNT: Final = 3
# Up to this many directions for each one that is sought, the Gram matrix costs less than the passes.
_MAX_GRAM_RANK_RATIO: Final = 12


class Truncation(NamedTuple):
    """Limits on the weakest directions that are dropped, as shares of a reference's squared norm."""

    total_share: float
    direction_share: float

    def select_directions(
        self, square_sums: Doubles, total_square_sum: float, reference_square_sum: float
    ) -> NDArray[np.intp]:
        """Return the indices of the directions to keep, the strongest first."""
        order = np.argsort(-square_sums, kind="stable")
        ordered = square_sums[order]
        dropped_sums = total_square_sum - np.cumsum(ordered) + ordered
        is_kept = (dropped_sums > self.total_share * reference_square_sum) | (
            ordered > self.direction_share * reference_square_sum
        )
        indices: NDArray[np.intp] = order[is_kept & (ordered > 0)]
        return indices


class MatrixSum:
    """The sum of `terms` and `dense`. Both `shape` and `dense` have the shorter side first."""

    def __init__(self, shape: tuple[int, int], terms: Sequence[QuantisedFactors]) -> None:
        self.shape = shape
        self.terms = list(terms)
        self.term_rank = sum(term.rank for term in terms)
        self.dense: Vector | None = None

    @property
    def max_rank(self) -> int:
        return min(self.term_rank, self.shape[0]) if self.dense is None else self.shape[0]

    def add_term(self, term: QuantisedFactors) -> None:
        self.terms.append(term)
        self.term_rank += term.rank


class Projection(NamedTuple):
    """The matrix `basis.T @ long`. `basis` is orthonormal, and `square_sums` has one per row of `long`."""

    basis: Doubles
    long: Vector
    square_sums: Doubles

    def quantise_directions(self, indices: NDArray[np.intp]) -> QuantisedFactors | None:
        if not len(indices):
            return None
        return factors.quantise_factors(self.basis[indices], self.long[indices])


class _Part(NamedTuple):
    """The matrix `short.T @ long codes`. A vector in `short` stands for a diagonal matrix."""

    short: Doubles
    long: QuantisedFactors

    def multiply_short(self, rows: Doubles, is_transposed: bool) -> Doubles:
        if self.short.ndim == 1:
            return rows * self.short
        return multiply_matrices(rows, self.short.T if is_transposed else self.short)


def project_sum(total: MatrixSum, rank: int, seed: bytes) -> Projection:
    """Project `total` on about its `rank` strongest directions, which subspace iteration finds."""
    (short_length, long_length), rank = total.shape, min(rank, total.max_rank)
    parts = [_Part(batch.decode_short(), batch) for batch in factors.iterate_batches(total.terms)]
    if total.dense is not None:
        parts.append(_quantise_dense(total.dense))
    if not rank:
        return Projection(np.empty((0, short_length)), np.empty((0, long_length), np.float32), np.empty(0))
    row_count = sum(part.long.rank for part in parts)
    width = min(max(TILE_LENGTH // row_count, _MIN_TILE_WIDTH), _MAX_TILE_WIDTH)
    ranges = list(factors.iterate_column_ranges(long_length, width))
    random_bytes = blake3(seed).digest(rank * short_length)
    basis = np.frombuffer(random_bytes, np.int8).reshape(rank, short_length).astype(np.float64)
    if total.dense is None and row_count <= _MAX_GRAM_RANK_RATIO * rank:
        short = np.concatenate([part.short for part in parts])
        weighted = multiply_matrices(_compute_long_gram(parts, ranges), short)
        for index in range(1, _GRAM_ITERATION_COUNT + 1):
            basis = multiply_matrices(multiply_matrices(basis, short.T), weighted)
            basis = orthonormalise_rows(basis, index == _GRAM_ITERATION_COUNT)
    else:
        if total.dense is None:
            # As if the long factors were orthogonal. That saves a pass over them.
            products = (part.multiply_short(part.multiply_short(basis, True), False) for part in parts)
            basis = functools.reduce(np.add, products)
        else:
            basis = _multiply_covariance(parts, ranges, basis)
        basis = _multiply_covariance(parts, ranges, orthonormalise_rows(basis, is_precise=False))
        basis = orthonormalise_rows(basis, is_precise=True)
    mixings, long = _compute_mixings(parts, basis), np.empty((rank, long_length), np.float32)
    for columns in ranges:
        long[:, columns] = _mix_tiles(mixings, _decode_tiles(parts, columns))
    return Projection(basis, long, measure_square_sums(long))


def measure_square_sums(rows: Vector) -> Doubles:
    """Return each row's squared norm, from 8-bit codes."""
    square_sums = np.zeros(len(rows))
    for start in range(0, rows.shape[1], _MAX_TILE_WIDTH):
        codes, units = _round_tile(rows[:, start : start + _MAX_TILE_WIDTH])
        square_sums += np.einsum("ij,ij->i", codes, codes) * np.square(units[:, 0])
    return square_sums


def _round_tile(tile: Vector) -> tuple[Vector, Doubles]:
    units = find_units(tile, MAX_BYTE_CODE)
    return np.rint(tile / units), units.astype(np.float64)


def _quantise_dense(dense: Vector) -> _Part:
    units = find_units(np.stack([dense.max(axis=1), dense.min(axis=1)], axis=1), MAX_BYTE_CODE)
    codes = np.empty_like(dense, np.int8)
    for columns in factors.iterate_column_ranges(dense.shape[1], _MIN_TILE_WIDTH):
        codes[:, columns] = np.rint(dense[:, columns] / units)
    return _Part(units[:, 0].astype(np.float64), QuantisedFactors(units[:, 0], codes[:, :0], codes))


def _decode_tiles(parts: list[_Part], columns: slice) -> list[Vector]:
    return [part.long.unpack_columns(columns).astype(np.float32) for part in parts]


def _compute_mixings(parts: list[_Part], basis: Doubles) -> list[Vector]:
    return [round_for_product(part.multiply_short(basis, True), part.long.max_long_code) for part in parts]


def _mix_tiles(mixings: list[Vector], tiles: list[Vector]) -> Vector:
    mixed = mixings[0] @ tiles[0]
    for mixing, tile in zip(mixings[1:], tiles[1:], strict=True):
        mixed += mixing @ tile
    return mixed


def _compute_long_gram(parts: list[_Part], ranges: list[slice]) -> Doubles:
    row_count = sum(part.long.rank for part in parts)
    gram = np.zeros((row_count, row_count))
    for columns in ranges:
        tile = np.concatenate([part.long.unpack_columns(columns) for part in parts], dtype=np.float32)
        gram += tile @ tile.T
    return gram


def _multiply_covariance(parts: list[_Part], ranges: list[slice], basis: Doubles) -> Doubles:
    """Return `basis @ matrix @ matrix.T`."""
    mixings = _compute_mixings(parts, basis)
    products = [np.zeros((len(basis), part.long.rank)) for part in parts]
    for columns in ranges:
        tiles = _decode_tiles(parts, columns)
        codes, units = _round_tile(_mix_tiles(mixings, tiles))
        for product, tile in zip(products, tiles, strict=True):
            product += (codes @ tile.T) * units
    result = np.zeros_like(basis)
    for part, product in zip(parts, products, strict=True):
        result += part.multiply_short(product, False)
    return result
