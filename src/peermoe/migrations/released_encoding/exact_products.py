"""Linear algebra whose bits are the same on every BLAS kernel. See journal/low-rank-encoding.md.

Every product has integer operands, up to a power of two per output row and column, and partial sums that the
float type represents exactly. The order of summation therefore does not matter.
"""

import math
from typing import Final, TypeVar

import numpy as np
from numpy.typing import NDArray

from peermoe.model.protocol import Vector

Float = TypeVar("Float", np.float32, np.float64)
Doubles = NDArray[np.float64]

_FLOAT32_LIMIT: Final = 1 << 24
_FLOAT64_BITS: Final = 53
# These keep units, and the products of two float64 units, out of the subnormal range.
_MIN_EXPONENT, _MIN_FLOAT64_EXPONENT = -100, -450
# Added to a normalised Gram matrix's diagonal. It exceeds the rounding error of `multiply_matrices`.
_GRAM_SHIFT: Final = 1e-5
# A row with a smaller share of its squared norm outside the earlier rows' span is linearly dependent.
_MIN_PIVOT: Final = 1e-3


def find_units(rows: NDArray[Float], max_code: int) -> NDArray[Float]:
    """Return the column of step sizes that map each row's largest magnitude to `max_code`."""
    peaks = np.abs(rows).max(axis=1, keepdims=True)
    units: NDArray[Float] = np.maximum(peaks / max_code, 2.0**_MIN_EXPONENT)
    return units


def round_for_product(left: Doubles, max_right_code: int) -> Vector:
    """Round each row to the finest power of two at which its product with integers is exact in float32."""
    units = _find_binary_units(left, 20, _MIN_EXPONENT)
    # Sums of integers are exact in any order.
    row_sums = np.ceil(np.abs(left) / units).sum(axis=1, keepdims=True) * units
    exponents = np.frexp(row_sums / (_FLOAT32_LIMIT // max_right_code - left.shape[1] / 2))[1]
    units = np.ldexp(1.0, np.maximum(exponents, _MIN_EXPONENT))
    return _round_rows(left, units).astype(np.float32)


def multiply_matrices(left: Doubles, right: Doubles) -> Doubles:
    """Return `left @ right`, with the operands rounded to about 20 bits."""
    bit_count = (_FLOAT64_BITS - len(right).bit_length()) // 2
    rows, columns = (_round_rows(item, _find_binary_units(item, bit_count)) for item in (left, right.T))
    return rows @ columns.T


def orthonormalise_rows(rows: Doubles, is_precise: bool) -> Doubles:
    """Cholesky QR. With `is_precise`, dependent rows become zero; without, they are only decorrelated."""
    for shift in (_GRAM_SHIFT, _GRAM_SHIFT, 0.0) if is_precise else (_GRAM_SHIFT,):
        gram = multiply_matrices(rows, rows.T)
        norms = np.where(gram.diagonal() > 0, np.sqrt(gram.diagonal()), np.inf)[:, None]
        gram = gram / norms / norms.T + shift * np.eye(len(rows))
        rows = multiply_matrices(_invert_cholesky_factor(gram, shift / 2 or _MIN_PIVOT), rows / norms)
    return rows


def _invert_cholesky_factor(gram: Doubles, min_pivot: float) -> Doubles:
    """Gaussian elimination in place. The columns that it has cleared hold the inverse."""
    inverse = np.zeros_like(gram)
    for index, row in enumerate(gram):
        pivot, later = float(row[index]), gram[index + 1 :]
        multipliers = later[:, index, None].copy()
        later[:, index] = 0
        if pivot > min_pivot:
            row[index] = 1
            later -= multipliers * (row / pivot)
            inverse[index, : index + 1] = row[: index + 1] / math.sqrt(pivot)
    return inverse


def _find_binary_units(rows: Doubles, bit_count: int, min_exponent: int = _MIN_FLOAT64_EXPONENT) -> Doubles:
    exponents = np.frexp(np.abs(rows).max(axis=1, keepdims=True))[1]
    units: Doubles = np.ldexp(1.0, np.maximum(exponents, min_exponent) - bit_count)
    return units


def _round_rows(rows: Doubles, units: Doubles) -> Doubles:
    rounded = rows / units
    np.rint(rounded, out=rounded)
    rounded *= units
    return rounded
