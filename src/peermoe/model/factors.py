"""Matrices given as products, which spare their users the dense form."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float32]

# A block of rows stays in the L2 cache.
_MAX_GENERATED_BYTES = 384 << 10


@dataclass(frozen=True)
class Factors:
    """The matrix `left @ right`."""

    left: Matrix
    right: Matrix

    @property
    def shape(self) -> tuple[int, ...]:
        return (*self.left.shape[:-1], *self.right.shape[1:])


@dataclass(frozen=True)
class Coordinates:
    """A tensor's change on the basis of the version that was trained. A dense tensor is its own."""

    values: Matrix


@dataclass(frozen=True, eq=False)
class FactoredMatrix:
    """Seeded initial weights plus a product of factors. Each use generates both, so it holds no values."""

    shape: tuple[int, ...]
    # Returns the initial weights' rows from `start` to `stop`, divided by `code_scale`.
    create_codes: Callable[[int, int], NDArray[np.int8]]
    code_scale: np.float32
    decode_factors: Callable[[], Factors] | None = None
    # Returns `inputs @ initial.T` faster than the codes do, for rows whose largest magnitude is 63.
    multiply_initial: Callable[[Matrix], Matrix] | None = None

    def __len__(self) -> int:
        return self.shape[0]

    def add_factors(self, decode_factors: Callable[[], Factors]) -> "FactoredMatrix":
        """`self` must have none. `dataclasses.replace` takes four times as long."""
        return FactoredMatrix(
            self.shape, self.create_codes, self.code_scale, decode_factors, self.multiply_initial
        )

    def list_row_blocks(self) -> list[slice]:
        step = max(1, _MAX_GENERATED_BYTES // (4 * self.shape[1]))
        return [slice(start, min(start + step, len(self))) for start in range(0, len(self), step)]

    def write_initial_rows(self, out: Matrix) -> None:
        for rows in self.list_row_blocks():
            out[rows] = self.create_codes(rows.start, rows.stop)
            out[rows] *= self.code_scale
