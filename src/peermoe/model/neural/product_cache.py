"""Keeps training notes' products with the initial hidden layers, which no merge changes.

Without VNNI, they were over half of a personal fit. See journal/integer-products.md.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermoe.model.factors import FactoredMatrix, Matrix
from peermoe.model.neural.products import compute_scales

# An expert's `FactoredMatrix.multiply_initial`, which is the same object in all its versions.
Multiply = Callable[[Matrix], Matrix]

# Two experts for each of 650 notes, at the default size.
_MAX_CACHE_BYTES: Final = 32 << 20
_BLOCK_LENGTH: Final = 24


class _Product(NamedTuple):
    values: NDArray[np.int16]
    scale: np.float32


def _list_keys(multiply: Multiply, digits: Matrix) -> list[tuple[Multiply, bytes]]:
    return [(multiply, row.tobytes()) for row in np.rint(digits).astype(np.int8)]


class ProductCache:
    """Inputs are results of `round_inputs`. Only `replace_products` stores, between rounds."""

    def __init__(self) -> None:
        self._products: dict[tuple[Multiply, bytes], _Product] = {}

    def replace_products(self, inputs: Sequence[tuple[object, Matrix]]) -> Iterator[None]:
        """Keep the first of `inputs` that fit, each for a hidden layer. Yields after each short step."""
        expected: dict[tuple[Multiply, bytes], Matrix] = {}
        for hidden, rows in inputs:
            if isinstance(hidden, FactoredMatrix) and hidden.multiply_initial:
                digits = rows[: max(_MAX_CACHE_BYTES // (2 * len(hidden)) - len(expected), 0)]
                digits = digits / compute_scales(digits)
                expected.update(zip(_list_keys(hidden.multiply_initial, digits), digits, strict=True))
        self._products = {key: product for key, product in self._products.items() if key in expected}
        missing: dict[Multiply, list[tuple[Multiply, bytes]]] = {}
        for key in (key for key in expected if key not in self._products):
            missing.setdefault(key[0], []).append(key)
        for multiply, keys in missing.items():
            for block in (
                keys[start : start + _BLOCK_LENGTH] for start in range(0, len(keys), _BLOCK_LENGTH)
            ):
                for key, row in zip(block, multiply(np.array([expected[key] for key in block])), strict=True):
                    scale = np.float32(max(np.abs(row).max(), 1) / np.iinfo(np.int16).max)
                    self._products[key] = _Product(np.rint(row / scale).astype(np.int16), scale)
                yield

    def multiply_inputs(self, multiply: Multiply, digits: Matrix) -> Matrix:
        """Return `multiply(digits)`, with an error of up to 2e-5 of a row's largest value."""
        products = list(map(self._products.get, _list_keys(multiply, digits))) if self._products else []
        if not (first := next(filter(None, products), None)):
            return multiply(digits)
        result = np.empty((len(digits), len(first.values)), np.float32)
        if missing := [index for index, product in enumerate(products) if product is None]:
            result[missing] = multiply(digits[missing])
        for row, product in zip(result, products, strict=True):
            if product:
                row[:] = product.values
                row *= product.scale
        return result
