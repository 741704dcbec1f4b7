"""Matrices given as products, which spare their users the dense form."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float32]

# A node's allocator returns larger blocks to the kernel, and their page faults cost more than the product.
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

    def __len__(self) -> int:
        return self.shape[0]

    def write_initial_rows(self, out: Matrix) -> None:
        step = max(1, _MAX_GENERATED_BYTES // (self.shape[1] * out.itemsize))
        for start in range(0, len(out), step):
            block = out[start : start + step]
            block[...] = self.create_codes(start, start + len(block))
            block *= self.code_scale

    def multiply_initial_rows(self, rows: slice, columns: Matrix) -> Matrix:
        product = np.empty((rows.stop - rows.start, columns.shape[1]), np.float32)
        is_single, columns = columns.shape[1] == 1, columns * self.code_scale
        # For one note, each further block's wait for the GIL costs more than its cache locality saves.
        step = max(1, _MAX_GENERATED_BYTES // (self.shape[1] * (1 if is_single else product.itemsize)))
        for start in range(0, len(product), step):
            block = product[start : start + step]
            codes = self.create_codes(rows.start + start, rows.start + start + len(block))
            np.matmul(codes.astype(np.float32), columns, out=block)
        return product


def iterate_products(
    matrix: Matrix | FactoredMatrix, columns: Matrix, row_count: int
) -> Iterator[tuple[slice, Matrix]]:
    """Yield `matrix @ columns` in blocks of `row_count` rows, each with its range of rows."""
    blocks = [slice(start, min(start + row_count, len(matrix))) for start in range(0, len(matrix), row_count)]
    if not isinstance(matrix, FactoredMatrix):
        yield from ((rows, matrix[rows] @ columns) for rows in blocks)
        return
    factors = matrix.decode_factors() if matrix.decode_factors else None
    projected = factors and Factors(factors.left, factors.right @ columns)
    for rows in blocks:
        product = matrix.multiply_initial_rows(rows, columns)
        if projected and len(projected.right):
            left, step = projected.left[rows], max(1, _MAX_GENERATED_BYTES // (4 * len(projected.right)))
            for start in range(0, len(left), step):
                product[start : start + step] += (
                    left[start : start + step].astype(np.float32) @ projected.right
                )
        yield rows, product
