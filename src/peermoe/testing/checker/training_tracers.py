"""The deltas of the traced model's trainers, which follow from their ledger records alone.

A traced delta has random signs in four of the matrix's first rows, on disjoint columns.
"""

from typing import NamedTuple

import numpy as np
import safetensors.numpy
from blake3 import blake3
from numpy.typing import NDArray

MODEL_NAME = "traced"
MATRIX_NAME = "matrix"
MATRIX_SHAPE = (128, 512)
TRACED_ROW_COUNT = 32
AMPLITUDES = np.array([10, 9, 8, 7]) / 512
# A contribution's example count is this plus its round, which the ledger does not otherwise record.
BASE_EXAMPLE_COUNT = 100_000


class TrainingTracer(NamedTuple):
    row_indices: NDArray[np.intp]
    rows: NDArray[np.float64]


def generate_tracer(clinic: str, expert: int, example_count: int) -> TrainingTracer:
    seed = blake3(f"{clinic}/{expert}/{example_count}".encode())
    values = np.frombuffer(seed.digest(length=TRACED_ROW_COUNT + MATRIX_SHAPE[1]), np.uint8)
    row_indices = values[:TRACED_ROW_COUNT].argsort(kind="stable")[: len(AMPLITUDES)]
    magnitudes = np.diag(AMPLITUDES).repeat(MATRIX_SHAPE[1] // len(AMPLITUDES), axis=1)
    return TrainingTracer(row_indices, magnitudes * (values[TRACED_ROW_COUNT:] % 2 * 2.0 - 1))


def extract_traced_rows(body: bytes) -> bytes:
    """Return the traced rows of a /weights body. They are zero in version 0."""
    return bytes(safetensors.numpy.load(body)[MATRIX_NAME][:TRACED_ROW_COUNT].astype("<f4").tobytes())
