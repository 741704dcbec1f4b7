"""Low-rank approximations of a matrix as quantised factors. See journal/low-rank-encoding.md.

Every product that a digest depends on has integer operands, up to a power of two per output row, and partial
sums below 2^24. Float32 represents these exactly, so every BLAS kernel and summation order gives the same
bits. Matrices are passed with their shorter side first, as transposed views where necessary.
"""

import math
from collections.abc import Sequence
from typing import Final, NamedTuple, TypeVar

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermoe.model.factors import Factors
from peermoe.model.protocol import Vector

Float = TypeVar("Float", np.float32, np.float64)
Doubles = NDArray[np.float64]

BASE_RANK: Final = 16
# Up to this length, `approximate_sum` resolves the matrix to at least 6 bits.
MAX_SHORT_LENGTH: Final = 1 << 14

_EXACT_LIMIT: Final = 1 << 24
_MAX_SHORT_CODE, _MAX_LONG_CODE = 127, 7
# A malformed nibble decodes to this.
_MAX_NIBBLE_VALUE: Final = 8
# Elements of a product's tile, which stays in the L2 cache.
_TILE_LENGTH: Final = 1 << 17
_MAX_BATCH_RANK, _BATCH_WIDTH = 512, 680
_MIN_EXPONENT: Final = -100
_POWER_ITERATION_COUNT: Final = 2
_OVERSAMPLING: Final = 8
# A contribution's rank doubles until it keeps this share of the squared norm.
_MIN_KEPT_SHARE: Final = 0.95
# Its weakest directions are dropped while they hold less than this share.
_DROPPED_SHARE: Final = 0.005

# The squared error of each 8-bit magnitude under each candidate step size of the 4-bit codes.
_MAGNITUDES: Final = np.arange(256, dtype=np.int64)
_STEP_SIZES: Final = np.array([8, 10, 12, 14, 17, 20, 23, 27, 31, 36], np.int64)[:, None]
_STEP_ERRORS: Final = (
    _MAGNITUDES
    - _STEP_SIZES * np.minimum((2 * _MAGNITUDES + _STEP_SIZES) // (2 * _STEP_SIZES), _MAX_LONG_CODE)
) ** 2


class QuantisedFactors(NamedTuple):
    """The matrix `short_codes.T @ diag(scales) @ long codes`, with one row of each per direction."""

    scales: Vector
    short_codes: NDArray[np.int8]
    # Two 4-bit codes per byte, offset by 7: the first half of a row in the low bits.
    packed_long_codes: NDArray[np.uint8]

    @property
    def rank(self) -> int:
        return len(self.scales)

    def measure_square_sum(self, long_length: int) -> float:
        short = self.short_codes * self.scales[:, None].astype(np.float64)
        long = _unpack_codes(self.packed_long_codes, long_length)
        return float(((short @ short.T) * (long @ long.T)).sum())


def count_bytes_per_rank(shape: tuple[int, int]) -> int:
    return 4 + min(shape) + (max(shape) + 1) // 2


def accumulate_factors(total: Vector, terms: Sequence[tuple[QuantisedFactors, float]]) -> None:
    """Add the sum of coefficient x factors to `total`, as one product per batch of terms."""
    batch: list[tuple[QuantisedFactors, float]] = []
    rank = 0
    for index, term in enumerate(terms):
        batch.append(term)
        rank += term[0].rank
        if rank >= _MAX_BATCH_RANK or index == len(terms) - 1:
            _add_batch(total, *_stack_terms(batch))
            batch, rank = [], 0


def apply_factors(total: Vector, steps: Sequence[QuantisedFactors]) -> None:
    """Add each step in turn, in one pass over `total`."""
    stacked = (_stack_terms([(step, 1.0)]) for step in steps)
    products = [(short, _unpack_codes(packed, total.shape[1])) for short, packed in stacked]
    if not total.flags.c_contiguous:
        total, products = total.T, [(right.T, left.T) for left, right in products]
    height = max(_TILE_LENGTH // total.shape[1], 2 * BASE_RANK)
    buffer = np.empty_like(total[:height])
    for start in range(0, len(total), height):
        tile = total[start : start + height]
        for left, right in products:
            _add_product(tile, left[start : start + height], right, buffer[: len(tile)])


def approximate_delta(delta: Vector | Factors, max_rank: int, is_adaptive: bool) -> QuantisedFactors | None:
    """With `is_adaptive`, return the lowest rank that keeps most of `delta`, or None. Not reproducible."""
    if isinstance(delta, Factors):
        # With an orthonormal left factor, the right one has the delta's singular values.
        outer_basis, triangle = np.linalg.qr(delta.left)
        matrix = triangle @ delta.right
    else:
        outer_basis, matrix = None, delta
    flat = matrix.ravel("K")
    square_sum, rank = float(flat @ flat), BASE_RANK if is_adaptive else max_rank
    if not square_sum:
        return QuantisedFactors(np.empty(0, np.float32), np.empty(0, np.int8), np.empty(0, np.uint8))
    while rank <= max_rank:
        basis, long = _find_directions(matrix, rank)
        kept_sums = np.cumsum(np.einsum("ij,ij->i", long, long))
        kept_count = int(np.searchsorted(kept_sums, (1 - _DROPPED_SHARE) * square_sum)) + 1
        if not is_adaptive or kept_sums[-1] >= _MIN_KEPT_SHARE * square_sum:
            basis = basis if outer_basis is None else basis @ outer_basis.T
            quantised = _quantise_factors(basis[:kept_count].astype(np.float64), long[:kept_count], 1.0)
            if not is_adaptive:
                return quantised
            # A projection is shorter than the delta, which would act as a lower learning rate.
            gain = square_sum / max(quantised.measure_square_sum(long.shape[1]), square_sum / 2)
            return quantised._replace(scales=quantised.scales * np.float32(gain))
        rank *= 2
    return None


def approximate_sum(total: Vector, rank: int, seed: bytes) -> QuantisedFactors:
    """Return the strongest directions of `total`, by subspace iteration. Bit-reproducible."""
    short_length, long_length = total.shape
    # This leaves about 5 bits for the basis's elements, and tiles of at least 1,000 columns.
    max_code = min(2047, _EXACT_LIMIT // (32 * short_length))
    unit = np.float32(max(max(total.max(), -total.min()) / np.float32(max_code), 2.0**_MIN_EXPONENT))
    codes = total / unit
    np.rint(codes, out=codes)
    width = _EXACT_LIMIT // (max_code * _MAX_LONG_CODE)
    random_bytes = blake3(seed).digest(rank * short_length)
    basis = np.frombuffer(random_bytes, np.int8).reshape(rank, short_length).astype(np.float64)
    for _ in range(_POWER_ITERATION_COUNT):
        long = _round_for_product(basis, max_code) @ codes
        long = np.rint(long / _find_units(long, _MAX_LONG_CODE))
        basis = np.zeros((rank, short_length))
        for start in range(0, long_length, width):
            basis += (codes[:, start : start + width] @ long[:, start : start + width].T).T
        _orthonormalise_rows(basis)
    return _quantise_factors(basis, _round_for_product(basis, max_code) @ codes, float(unit))


def _find_directions(matrix: Vector, rank: int) -> tuple[Vector, Vector]:
    """Return an orthonormal basis of about the `rank` strongest directions, and `basis @ matrix`."""
    sample_count = rank + _OVERSAMPLING
    if len(matrix) <= 6 * sample_count:
        # The Gram matrix costs less than the passes of the iteration.
        basis = np.linalg.eigh((matrix @ matrix.T).astype(np.float64))[1].T[::-1][:rank].astype(np.float32)
        return basis, basis @ matrix
    sample = np.random.default_rng(0).standard_normal((sample_count, matrix.shape[1]), np.float32)
    for _ in range(_POWER_ITERATION_COUNT):
        basis = np.linalg.qr(matrix @ sample.T)[0].T
        sample = basis @ matrix
    rotation, long = _find_directions(sample, rank)
    return rotation @ basis, long


def _quantise_factors(basis: Doubles, long: Vector, scale: float) -> QuantisedFactors:
    """Quantise `scale * basis.T @ long`, with the step size and scale of least squared error in each row."""
    short_units, long_units = _find_units(basis, _MAX_SHORT_CODE), _find_units(long, 255)
    fine_codes = np.rint(long / long_units)
    counts = np.array([np.bincount(row, minlength=256) for row in np.abs(fine_codes).astype(np.intp)])
    step_sizes = _STEP_SIZES[(counts @ _STEP_ERRORS.T).argmin(axis=1)]
    codes = np.rint(fine_codes / step_sizes.astype(np.float32)).clip(-_MAX_LONG_CODE, _MAX_LONG_CODE)
    levels = np.minimum(np.rint(_MAGNITUDES / step_sizes), _MAX_LONG_CODE).astype(np.int64)
    gains = (counts * levels * _MAGNITUDES).sum(axis=1) / np.maximum((counts * levels**2).sum(axis=1), 1)
    scales = (gains * scale * long_units[:, 0] * short_units[:, 0]).astype(np.float32)
    nibbles = np.full((len(codes), 2, (codes.shape[1] + 1) // 2), _MAX_LONG_CODE, np.uint8)
    nibbles.reshape(len(codes), -1)[:, : codes.shape[1]] = codes + _MAX_LONG_CODE
    packed = nibbles[:, 0] | nibbles[:, 1] * np.uint8(16)
    is_kept = scales > 0
    return QuantisedFactors(
        scales[is_kept], np.rint(basis / short_units).astype(np.int8)[is_kept], packed[is_kept]
    )


def _find_units(rows: NDArray[Float], max_code: int) -> NDArray[Float]:
    units: NDArray[Float] = np.maximum(np.abs(rows).max(axis=1, keepdims=True) / max_code, 2.0**_MIN_EXPONENT)
    return units


def _orthonormalise_rows(rows: Doubles) -> None:
    """Modified Gram-Schmidt. Unlike `sum` and `dot`, `cumsum` has a defined order of additions."""
    min_square_sums = 1e-20 * np.cumsum(rows * rows, axis=1)[:, -1]
    for index, row in enumerate(rows):
        square_sum = np.cumsum(row * row)[-1]
        row *= 1 / math.sqrt(square_sum) if square_sum > min_square_sums[index] else 0.0
        later = rows[index + 1 :]
        later -= np.cumsum(later * row, axis=1)[:, -1:] * row


def _round_for_product(left: Doubles, max_right_code: int) -> Vector:
    """Round each row to the finest power of two at which its product with integers is exact in float32."""
    magnitudes = np.abs(left)
    # Sums of integers are exact in any order.
    units = np.ldexp(1.0, np.maximum(np.frexp(magnitudes.max(axis=1))[1], _MIN_EXPONENT) - 20)[:, None]
    row_sums = np.ceil(magnitudes / units).sum(axis=1, keepdims=True) * units
    exponents = np.frexp(row_sums / (_EXACT_LIMIT // max_right_code - left.shape[1] / 2))[1]
    units = np.ldexp(1.0, np.maximum(exponents, _MIN_EXPONENT))
    rounded: Vector = (np.rint(left / units) * units).astype(np.float32)
    return rounded


def _stack_terms(terms: Sequence[tuple[QuantisedFactors, float]]) -> tuple[Vector, NDArray[np.uint8]]:
    """Return a matrix and packed codes whose product is exact, and the weighted sum to about 14 bits."""
    scales = np.concatenate([factors.scales.astype(np.float64) * weight for factors, weight in terms])
    short = np.concatenate([factors.short_codes for factors, _ in terms]) * scales[:, None]
    packed = np.concatenate([factors.packed_long_codes for factors, _ in terms])
    return _round_for_product(short.T, _MAX_NIBBLE_VALUE), packed


def _add_batch(total: Vector, short: Vector, packed: NDArray[np.uint8]) -> None:
    """Works in ranges of columns, because fresh pages for the whole product would add a fifth."""
    long = np.empty((len(packed), _BATCH_WIDTH), np.float32)
    buffer = np.empty_like(total[:, :_BATCH_WIDTH])
    for half, part in enumerate((total[:, : packed.shape[1]], total[:, packed.shape[1] :])):
        for start in range(0, part.shape[1], _BATCH_WIDTH):
            tile = part[:, start : start + _BATCH_WIDTH]
            width = tile.shape[1]
            codes = packed[:, start : start + width]
            nibbles = codes // np.uint8(16) if half else codes & np.uint8(15)
            nibbles -= np.uint8(_MAX_LONG_CODE)
            long[:, :width] = nibbles.view(np.int8)
            _add_product(tile, short, long[:, :width], buffer[:, :width])


def _add_product(tile: Vector, left: Vector, right: Vector, buffer: Vector) -> None:
    np.matmul(left, right, out=buffer)
    # The sign of a zero product depends on the kernel.
    buffer += np.float32(0)
    tile += buffer


def _unpack_codes(packed: NDArray[np.uint8], length: int) -> Vector:
    nibbles = np.empty((len(packed), 2, packed.shape[1]), np.uint8)
    np.bitwise_and(packed, np.uint8(15), out=nibbles[:, 0])
    np.floor_divide(packed, np.uint8(16), out=nibbles[:, 1])
    nibbles -= np.uint8(_MAX_LONG_CODE)
    return nibbles.view(np.int8).reshape(len(packed), -1)[:, :length].astype(np.float32)
