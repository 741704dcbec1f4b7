"""Quantised factors of a matrix, and their bit-reproducible products.

Matrices are passed with their shorter side first, as transposed views where necessary.
"""

from collections.abc import Iterator, Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermoe.migrations.released_encoding.exact_products import Doubles, find_units, round_for_product
from peermoe.model.protocol import Vector

MAX_BYTE_CODE, MAX_NIBBLE_CODE = 127, 7
# Elements of a product's tile, which stays in the L2 cache.
TILE_LENGTH: Final = 1 << 17
_MIN_TILE_HEIGHT: Final = 32
_MAX_BATCH_RANK, _BATCH_WIDTH = 512, 680


class QuantisedFactors(NamedTuple):
    """The matrix `short_codes.T @ diag(scales) @ long codes`, with one row of each per direction."""

    scales: Vector
    short_codes: NDArray[np.int8]
    # int8, or uint8 with two 4-bit codes per byte, offset by 7: the first half of a row in the low bits.
    long_codes: NDArray[Any]

    @property
    def rank(self) -> int:
        return len(self.scales)

    @property
    def is_packed(self) -> bool:
        return bool(self.long_codes.dtype == np.uint8)

    @property
    def max_long_code(self) -> int:
        """The largest magnitude that a code can decode to, even a malformed one."""
        return 1 + (MAX_NIBBLE_CODE if self.is_packed else MAX_BYTE_CODE)

    def scale_matrix(self, coefficient: float) -> "QuantisedFactors":
        return self._replace(scales=self.scales * np.float32(coefficient))

    def select_directions(self, indices: NDArray[Any] | slice) -> "QuantisedFactors":
        return QuantisedFactors(self.scales[indices], self.short_codes[indices], self.long_codes[indices])

    def decode_short(self) -> Doubles:
        return self.scales[:, None].astype(np.float64) * self.short_codes

    def unpack_long(self, long_length: int) -> NDArray[np.int8]:
        ranges = iterate_column_ranges(long_length, long_length)
        return (
            np.hstack([self.unpack_columns(columns) for columns in ranges])
            if self.is_packed
            else self.long_codes
        )

    def decode_long(self, long_length: int) -> Vector:
        return self.unpack_long(long_length).astype(np.float32)

    def unpack_columns(self, columns: slice) -> NDArray[np.int8]:
        """`columns` is from `iterate_column_ranges`."""
        if not self.is_packed:
            return self.long_codes[:, columns]
        half_length = self.long_codes.shape[1]
        if columns.start < half_length:
            nibbles = self.long_codes[:, columns] & np.uint8(15)
        else:
            nibbles = self.long_codes[:, columns.start - half_length : columns.stop - half_length] // 16
        codes: NDArray[np.int8] = nibbles.view(np.int8)
        codes -= MAX_NIBBLE_CODE
        return codes


def iterate_column_ranges(long_length: int, width: int) -> Iterator[slice]:
    """No range spans both halves of a packed row."""
    half_length = (long_length + 1) // 2
    for first, stop in ((0, half_length), (half_length, long_length)):
        for start in range(first, stop, width):
            yield slice(start, min(start + width, stop))


def stack_factors(terms: Sequence[QuantisedFactors]) -> QuantisedFactors:
    """Return the sum of `terms`, whose long codes have the same type."""
    return terms[0] if len(terms) == 1 else QuantisedFactors(*map(np.concatenate, zip(*terms, strict=True)))


def iterate_batches(terms: Sequence[QuantisedFactors]) -> Iterator[QuantisedFactors]:
    """Stack `terms` to the rank at which one exact product still resolves them to about 12 bits."""
    for is_packed in (True, False):
        batch, rank = [], 0
        for term in terms:
            for start in range(0, term.rank if term.is_packed == is_packed else 0, _MAX_BATCH_RANK):
                batch.append(term.select_directions(slice(start, start + _MAX_BATCH_RANK)))
                rank += batch[-1].rank
                if rank >= _MAX_BATCH_RANK:
                    yield stack_factors(batch)
                    batch, rank = [], 0
        if batch:
            yield stack_factors(batch)


def accumulate_factors(total: Vector, terms: Sequence[QuantisedFactors]) -> None:
    """Add many terms, in ranges of columns: fresh pages for a whole product would add a fifth."""
    for batch in iterate_batches(terms):
        short = _round_short(batch)
        long = np.empty((batch.rank, _BATCH_WIDTH), np.float32)
        buffer = np.empty_like(total[:, :_BATCH_WIDTH])
        for columns in iterate_column_ranges(total.shape[1], _BATCH_WIDTH):
            width = columns.stop - columns.start
            long[:, :width] = batch.unpack_columns(columns)
            _add_product(total[:, columns], short, long[:, :width], buffer[:, :width])


def apply_factors(total: Vector, terms: Sequence[QuantisedFactors]) -> None:
    """Add a few terms in turn, in one pass over `total`."""
    products = [(_round_short(term), term.decode_long(total.shape[1])) for term in terms if term.rank]
    if not total.flags.c_contiguous:
        total, products = total.T, [(right.T, left.T) for left, right in products]
    height = max(TILE_LENGTH // total.shape[1], _MIN_TILE_HEIGHT)
    buffer = np.empty_like(total[:height])
    for start in range(0, len(total), height):
        tile = total[start : start + height]
        for left, right in products:
            _add_product(tile, left[start : start + height], right, buffer[: len(tile)])


def quantise_rows(rows: Vector | Doubles) -> tuple[NDArray[np.int8], Doubles]:
    """Return 8-bit codes, and the step size of each row."""
    units = find_units(np.asarray(rows, np.float32), MAX_BYTE_CODE)
    codes = rows / units
    return np.rint(codes, out=codes).astype(np.int8), units[:, 0].astype(np.float64)


def quantise_factors(basis: Doubles, long: Vector) -> QuantisedFactors:
    """Quantise `basis.T @ long`."""
    short_codes, short_units = quantise_rows(basis)
    long_codes, long_units = quantise_rows(long)
    return QuantisedFactors((long_units * short_units).astype(np.float32), short_codes, long_codes)


def _round_short(term: QuantisedFactors) -> Vector:
    return round_for_product(term.decode_short().T, term.max_long_code)


def _add_product(tile: Vector, left: Vector, right: Vector, buffer: Vector) -> None:
    np.matmul(left, right, out=buffer)
    # The sign of a zero product depends on the kernel.
    buffer += np.float32(0)
    tile += buffer
