"""A lossless blob of a vector that is mostly zero: a header, then its nonzero values with their indices."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.blobs.codec import FLOAT32, HEADER, MAGIC, MAX_SUM_MAGNITUDE, Buffer, check_magnitude
from peermoe.model.protocol import Vector

FORMAT_VERSION: Final = 4
_ENTRY: Final = np.dtype([("index", "<u4"), ("value", "<f4")])


def encode_sparse(vector: Vector, max_size: int) -> memoryview | None:
    """Return None if the entries exceed `max_size` bytes. Raises ValueError for a value out of range."""
    # A comparison of floats would treat subnormal values as zero on some machines.
    is_nonzero = vector.view(np.uint32) << 1 != 0
    if np.count_nonzero(is_nonzero) * _ENTRY.itemsize > max_size:
        return None
    indices = np.flatnonzero(is_nonzero)
    entries = np.empty(len(indices), _ENTRY)
    entries["index"], entries["value"] = indices, vector[indices]
    check_magnitude(entries["value"], MAX_SUM_MAGNITUDE)
    return memoryview(_pack_header(vector.size) + entries.tobytes())


def read_sparse(blob: Buffer, element_count: int) -> tuple[NDArray[np.intp], Vector] | None:
    """Return the indices and values, or None for another format. Raises ValueError if `blob` is malformed."""
    if blob[: HEADER.size] != _pack_header(element_count):
        return None
    entries = np.frombuffer(blob[HEADER.size :], _ENTRY)
    indices = entries["index"].astype(np.intp)
    if (np.diff(indices, append=element_count) <= 0).any():
        raise ValueError(f"the blob's indices do not rise within 0 to {element_count - 1}")
    return indices, entries["value"]


def _pack_header(element_count: int) -> bytes:
    return HEADER.pack(MAGIC, FORMAT_VERSION, FLOAT32.bits, element_count)
