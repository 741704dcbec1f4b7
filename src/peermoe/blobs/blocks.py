"""Encodes only those blocks of a vector that are not all zero."""

import struct
from typing import Final

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from peermoe.blobs.codec import (
    BLOCK_LENGTH,
    FLOAT32,
    HEADER,
    MAX_SUM_MAGNITUDE,
    Encoding,
    count_blocks,
    read_encoding,
)
from peermoe.model.protocol import Vector

BlockMask = NDArray[np.bool_]
_RUN: Final = struct.Struct("<II")


class Blocks(msgspec.Struct, frozen=True, array_like=True):
    """Its methods raise ValueError if it is malformed."""

    # Little-endian uint32 block indices at which runs of stored blocks start and stop.
    edges: memoryview
    # An `Encoding` blob of those blocks.
    values: memoryview

    def list_indices(self, element_count: int) -> NDArray[np.intp]:
        edges = np.frombuffer(self.edges, "<u4", len(self.edges) // 8 * 2).astype(np.intp)
        if (np.diff(edges) <= 0).any() or edges.max(initial=0) > count_blocks(element_count):
            raise ValueError(
                f"the blob's block indices do not rise within 0 to {count_blocks(element_count)}"
            )
        lengths = edges[1::2] - edges[::2]
        indices: NDArray[np.intp] = np.repeat(edges[1::2] - np.cumsum(lengths), lengths)
        return indices + np.arange(len(indices))

    def add_values(self, vector: Vector, coefficient: float = 1.0) -> NDArray[np.intp] | slice:
        """Add `coefficient` x the values to `vector`, and return the indices of their blocks."""
        if not self.edges and self == NO_BLOCKS:
            return slice(0)
        encoding = read_encoding(self.values)
        start, stop = _RUN.unpack(self.edges) if len(self.edges) == _RUN.size else (0, 0)
        if start < stop <= count_blocks(vector.size):
            run = vector[BLOCK_LENGTH * start : BLOCK_LENGTH * stop]
            encoding.accumulate_blob(self.values, run, coefficient, BLOCK_LENGTH * (stop - start))
            return slice(start, stop)
        indices = self.list_indices(vector.size)
        blocks = np.zeros((len(indices), BLOCK_LENGTH), np.float32)
        encoding.accumulate_blob(self.values, blocks.reshape(-1), coefficient)
        whole_blocks, last_block = _split_blocks(vector)
        count = int(np.searchsorted(indices, len(whole_blocks)))
        whole_blocks[indices[:count]] += blocks[:count]
        if count < len(indices):
            last_block += blocks[count, : last_block.size]
        return indices

    def decode_vector(self, length: int) -> Vector:
        self.add_values(vector := np.zeros(length, np.float32))
        return vector

    def read_range(self, elements: slice, element_count: int) -> Vector | None:
        """Return `elements` of float32 blocks, or None if they are all zero."""
        if not self.edges:
            return None
        indices, block_range = self.list_indices(element_count), get_block_range(elements)
        rows = slice(*np.searchsorted(indices, (block_range.start, block_range.stop)))
        blocks = np.frombuffer(self.values, "<f4", offset=HEADER.size).reshape(len(indices), BLOCK_LENGTH)[
            rows
        ]
        indices, offset = indices[rows] - block_range.start, elements.start % BLOCK_LENGTH
        stop = offset + elements.stop - elements.start
        if not len(indices):
            return None
        # The first and the last block may extend beyond `elements`.
        excess_length = max(BLOCK_LENGTH * (int(indices[-1]) + 1) - stop, 0)
        if not blocks.reshape(-1)[0 if indices[0] else offset : blocks.size - excess_length].any():
            return None
        padded = np.zeros((block_range.stop - block_range.start, BLOCK_LENGTH), np.float32)
        padded[indices] = blocks
        return padded.reshape(-1)[offset:stop]


NO_BLOCKS: Final = Blocks(memoryview(b""), FLOAT32.encode_vector(np.empty(0, np.float32)))


def encode_blocks(encoding: Encoding, vector: Vector, is_block_used: BlockMask | None = None) -> Blocks:
    """Blocks outside `is_block_used` are not read."""
    if is_block_used is None:
        is_block_used = np.ones(count_blocks(vector.size), bool)
    blocks = _gather_blocks(vector, np.flatnonzero(is_block_used))
    is_nonzero, is_stored = blocks[:, 0] != 0, is_block_used.copy()
    is_nonzero[~is_nonzero] = blocks[~is_nonzero].any(axis=1)
    is_stored[is_block_used] = is_nonzero
    edges = np.flatnonzero(np.diff(is_stored, prepend=False, append=False)).astype("<u4")
    stored = blocks if is_nonzero.all() else blocks[is_nonzero]
    return Blocks(view_bytes(edges), encoding.encode_vector(stored.reshape(-1), MAX_SUM_MAGNITUDE))


def get_block_range(elements: slice) -> slice:
    """Return the blocks that overlap `elements`."""
    return slice(elements.start // BLOCK_LENGTH, count_blocks(elements.stop))


def view_bytes(array: ArrayLike) -> memoryview:
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data


def _split_blocks(vector: Vector) -> tuple[Vector, Vector]:
    whole_length = vector.size // BLOCK_LENGTH * BLOCK_LENGTH
    return vector[:whole_length].reshape(-1, BLOCK_LENGTH), vector[whole_length:]


def _gather_blocks(vector: Vector, indices: NDArray[np.intp]) -> Vector:
    """Return one row for each block, with the vector's last block padded."""
    whole_blocks, last_block = _split_blocks(vector)
    count = int(np.searchsorted(indices, len(whole_blocks)))
    blocks = whole_blocks if count == len(whole_blocks) else whole_blocks[indices[:count]]
    if count == len(indices):
        return blocks
    return np.concatenate([blocks, np.pad(last_block, (0, BLOCK_LENGTH - last_block.size))[None]])
