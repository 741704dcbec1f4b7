"""Decodes the tail of a deferred remainder: a matrix that is rounded to a quantisation step.

The rounded values are stored losslessly: each block of rows as its difference from a linear prediction by the
first rows. Bit-reproducible: all products are of integers that float64 represents exactly.
"""

import math
from collections.abc import Iterator
from itertools import pairwise
from typing import Annotated, Final, Literal

import msgspec
import numpy as np

from peermoe.blobs.codec import BLOCK_LENGTH, MAX_MAGNITUDE, count_blocks
from peermoe.migrations.released_encoding.exact_products import Doubles
from peermoe.model.protocol import Vector

_Order = Literal["C", "F"]

# The quantisation step is at least the largest magnitude divided by this.
_MAX_CODE: Final = 16383
_MIN_HEIGHT, _HEIGHT_RATIO = 16, 3
_TILE_LENGTH: Final = 1 << 19
_MAX_COEFFICIENT_BIT_COUNT: Final = 24
_MAX_BIT_COUNT: Final = 31


class Regression(msgspec.Struct, frozen=True, array_like=True):
    """Predicts one block of rows from the matrix's first `predictor_count` rows."""

    predictor_count: Annotated[int, msgspec.Meta(ge=0)]
    fraction_bit_count: Annotated[int, msgspec.Meta(ge=0, le=_MAX_COEFFICIENT_BIT_COUNT)]
    # Packed integers.
    coefficients: memoryview

    def decode_coefficients(self, rows: slice) -> Doubles:
        if self.predictor_count > rows.start:
            raise ValueError(f"the blob's tail predicts row {rows.start} from {self.predictor_count} rows")
        shape = rows.stop - rows.start, self.predictor_count
        return _unpack_integers(self.coefficients, shape) / (1 << self.fraction_bit_count)


class TailMatrix(msgspec.Struct, frozen=True, array_like=True):
    """The matrix `step * (predictions + residuals)`."""

    step: Annotated[float, msgspec.Meta(gt=0, le=MAX_MAGNITUDE)]
    # One for each block of rows.
    regressions: list[Regression]
    # Packed integers, for each block of rows in each tile of columns.
    residuals: list[memoryview]
    # That of the tensor, whose rows differ in scale and may be zeros.
    order: _Order

    def add_values(self, matrix: Vector, coefficient: float = 1.0) -> None:
        """`matrix` has its shorter side first. Raises ValueError if the encoding does not fit it."""
        blocks, tiles = _list_row_blocks(matrix, len(self.regressions) > 1), list(_iterate_tiles(matrix))
        if (len(self.regressions), len(self.residuals)) != (len(blocks), len(blocks) * len(tiles)):
            raise ValueError(f"the blob's tail does not fit a matrix of shape {matrix.shape}")
        coefficients = list(map(Regression.decode_coefficients, self.regressions, blocks))
        residuals = iter(self.residuals)
        for tile in tiles:
            codes = np.empty(tile.shape)
            for rows, block_coefficients in zip(blocks, coefficients, strict=True):
                residual = _unpack_integers(next(residuals), codes[rows].shape, self.order)
                np.add(residual, _predict_rows(block_coefficients, codes), out=codes[rows])
            tile += codes.astype(np.float32) * np.float32(coefficient * self.step)


def _predict_rows(coefficients: Doubles, codes: Doubles) -> Doubles:
    predictions: Doubles = coefficients @ codes[: coefficients.shape[1]]
    return np.rint(predictions, out=predictions).clip(-_MAX_CODE, _MAX_CODE, out=predictions)


def _list_row_blocks(matrix: Vector, is_predicted: bool = True) -> list[slice]:
    """The first blocks have fewer rows, because the rows of one block do not predict each other."""
    if not is_predicted:
        return [slice(0, len(matrix))]
    edges = [0]
    while (start := edges[-1]) < len(matrix):
        height = max(start // _HEIGHT_RATIO, min(start, _MIN_HEIGHT), 1)
        edges.append(min(start + height, len(matrix)))
    return [slice(start, stop) for start, stop in pairwise(edges)]


def _iterate_tiles(matrix: Vector) -> Iterator[Vector]:
    width = BLOCK_LENGTH * count_blocks(_TILE_LENGTH // len(matrix))
    return (matrix[:, start : start + width] for start in range(0, matrix.shape[1], width))


def _list_field_widths(bit_count: int) -> list[int]:
    return [8] * (bit_count // 8) + [width for width in (4, 2, 1) if bit_count & width]


def _unpack_integers(packed: memoryview, shape: tuple[int, ...], order: _Order = "C") -> Doubles:
    """Rice coding of the zigzag values.

    The fields are a byte for each block, which is 0 for zeros and else 1 + its count of low bits; the low
    bits, by that count; and the other bits in unary. If all codes are zero, `packed` is empty.
    """
    if not (packed and (length := math.prod(shape))):
        return np.zeros(shape)
    data, block_count = np.frombuffer(packed, np.uint8), count_blocks(length)
    stored_indices, offset = np.flatnonzero(data[:block_count]), block_count
    bit_counts = data[stored_indices].astype(np.int32) - 1
    unary = data[offset + int(bit_counts.sum()) * BLOCK_LENGTH // 8 :]
    ends = np.flatnonzero(np.unpackbits(unary).view(bool))
    if len(ends) != BLOCK_LENGTH * len(bit_counts) + 1 or bit_counts.max(initial=0) > _MAX_BIT_COUNT:
        raise ValueError(f"the blob's {len(packed)} bytes are not {length} packed integers")
    zigzag = (np.diff(ends).astype(np.int32).reshape(-1, BLOCK_LENGTH) - 1) << bit_counts[:, None]
    for bit_count in np.unique(bit_counts).tolist():
        indices, shift = np.flatnonzero(bit_counts == bit_count), 0
        blocks = zigzag[indices]
        for width in _list_field_widths(bit_count):
            field = data[offset : offset + blocks.size * width // 8]
            parts = (field >> np.arange(0, 8, width, dtype=np.uint8)[:, None]) & np.uint8((1 << width) - 1)
            blocks |= parts.reshape(blocks.shape).astype(np.int32) << shift
            offset, shift = offset + field.size, shift + width
        zigzag[indices] = blocks
    signed = np.zeros((block_count, BLOCK_LENGTH), np.int32)
    signed[stored_indices] = (zigzag >> 1) ^ -(zigzag & 1)
    return np.ascontiguousarray(signed.reshape(-1)[:length].reshape(shape, order=order), np.float64)
