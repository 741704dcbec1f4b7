"""A lossless blob of a vector that is mostly zero: a header, then its nonzero values with their indices."""

from typing import Final

import numpy as np

from peermoe.blobs.codec import HEADER, Buffer
from peermoe.model.protocol import Vector

_ENTRY: Final = np.dtype([("index", "<u4"), ("value", "<f4")])


def add_sparse_values(blob: Buffer, vector: Vector, coefficient: float) -> None:
    """Raises ValueError if `blob` is malformed."""
    element_count = vector.size
    entries = np.frombuffer(blob[HEADER.size :], _ENTRY)
    indices = entries["index"].astype(np.intp)
    if (np.diff(indices, append=element_count) <= 0).any():
        raise ValueError(f"the blob's indices do not rise within 0 to {element_count - 1}")
    vector[indices] += entries["value"] * np.float32(coefficient)
