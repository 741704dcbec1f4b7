"""The layout of a blob in a network whose tensors are not all encoded alike: format version 2.

A blob is a header and a MessagePack `Sections`. Dense values are stored in the blocks of the flat vector that
are not all zero.
"""

import math
from collections.abc import Mapping
from typing import Annotated, Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from peermoe.blobs import factors
from peermoe.blobs.codec import (
    BLOCK_LENGTH,
    ENCODINGS,
    HEADER,
    LOW_RANK,
    MAGIC,
    MAX_MAGNITUDE,
    MAX_SUM_MAGNITUDE,
    Buffer,
    Encoding,
    get_encoding,
)
from peermoe.blobs.factors import BASE_RANK, QuantisedFactors
from peermoe.model.protocol import Vector

_FORMAT_VERSION: Final = 2
FLOAT32: Final = ENCODINGS["float32"]
# A smaller tensor saves too few bytes to be worth an approximation.
_MIN_MATRIX_LENGTH: Final = 1 << 16
# Factors replace dense values only if they are this many times smaller.
_MIN_GAIN: Final = 2
MAX_RANK: Final = 256

BlockMask = NDArray[np.bool_]


class _EncodedFactors(msgspec.Struct, frozen=True, array_like=True):
    scales: memoryview
    short_codes: memoryview
    packed_long_codes: memoryview


class Sections(msgspec.Struct, frozen=True, array_like=True):
    # Little-endian uint32 block indices at which runs of stored blocks start and stop, and those blocks.
    block_edges: memoryview
    blocks: memoryview
    # The exact tensors, concatenated.
    exact: memoryview
    factors: dict[str, _EncodedFactors] = {}
    # In a partial sum or a remainder: the sum of factors, and the total coefficient of each of their ranks.
    matrices: dict[str, memoryview] = {}
    rank_weights: dict[str, dict[Annotated[int, msgspec.Meta(ge=1, le=MAX_RANK)], float]] = {}


_SECTIONS_DECODER: Final = msgspec.msgpack.Decoder(Sections)


class Matrix(NamedTuple):
    """A tensor that can travel as factors."""

    shape: tuple[int, int]
    max_rank: int

    def orient_values(self, values: Vector) -> Vector:
        """Return a view of `values` with the shorter side first."""
        matrix = values.reshape(self.shape)
        return matrix if self.shape[0] <= self.shape[1] else matrix.T


class SectionFormat:
    """Raises ValueError for a malformed blob."""

    def __init__(self, element_count: int, matrices: Mapping[str, Matrix]) -> None:
        self.block_count = -(-element_count // BLOCK_LENGTH)
        self._element_count = element_count
        self._matrices = matrices
        self._header = HEADER.pack(MAGIC, _FORMAT_VERSION, 0, element_count)

    def decode_blocks(
        self, encoding: Encoding, sections: Sections, indices: NDArray[np.intp], coefficient: float = 1.0
    ) -> Vector:
        values = np.zeros(BLOCK_LENGTH * len(indices), np.float32)
        encoding.accumulate_blob(sections.blocks, values, coefficient)
        return values.reshape(-1, BLOCK_LENGTH)

    def pack_sections(
        self,
        encoding: Encoding,
        vector: Vector,
        is_block_used: BlockMask,
        exact: Vector,
        encoded: Mapping[str, QuantisedFactors],
        matrices: Mapping[str, Vector] | None = None,
        rank_weights: dict[str, dict[int, float]] | None = None,
    ) -> memoryview:
        blocks = _gather_blocks(vector, np.flatnonzero(is_block_used))
        is_nonzero, is_stored = blocks.any(axis=1), is_block_used.copy()
        is_stored[is_block_used] = is_nonzero
        edges = np.flatnonzero(np.diff(is_stored, prepend=False, append=False)).astype("<u4")
        sections = Sections(
            _view_bytes(edges),
            encoding.encode_vector(blocks[is_nonzero].reshape(-1), MAX_SUM_MAGNITUDE),
            FLOAT32.encode_vector(exact, MAX_SUM_MAGNITUDE),
            {name: _encode_factors(encoded[name]) for name in sorted(encoded)},
            {
                name: encoding.encode_vector(matrix, MAX_SUM_MAGNITUDE)
                for name, matrix in sorted((matrices or {}).items())
            },
            rank_weights or {},
        )
        blob = bytearray(self._header)
        msgspec.msgpack.Encoder().encode_into(sections, blob, -1)
        return memoryview(blob).toreadonly()

    def unpack_sections(self, blob: Buffer) -> Sections:
        if blob[: HEADER.size] != self._header:
            raise ValueError(
                f"the blob of {len(blob)} bytes is not {self._element_count} elements "
                f"in format version {_FORMAT_VERSION}"
            )
        try:
            return _SECTIONS_DECODER.decode(memoryview(blob)[HEADER.size :])
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise ValueError(f"the blob is malformed: {error}") from error

    def list_blocks(self, sections: Sections) -> NDArray[np.intp]:
        edges = np.frombuffer(sections.block_edges, "<u4", len(sections.block_edges) // 8 * 2).astype(np.intp)
        if (np.diff(edges) <= 0).any() or edges.max(initial=0) > self.block_count:
            raise ValueError(f"the blob's block indices do not rise within 0 to {self.block_count}")
        lengths = edges[1::2] - edges[::2]
        indices: NDArray[np.intp] = np.repeat(edges[1::2] - np.cumsum(lengths), lengths)
        return indices + np.arange(len(indices))

    def view_factors(self, sections: Sections) -> dict[str, QuantisedFactors]:
        views = {}
        for name, encoded in sections.factors.items():
            matrix, rank = self._matrices.get(name), len(encoded.scales) // 4
            if matrix is None or not 1 <= rank <= matrix.max_rank:
                raise ValueError(f"the blob has factors of rank {rank} for tensor {name[:100]!r}")
            short_length, long_length = sorted(matrix.shape)
            expected_sizes = (4 * rank, rank * short_length, rank * ((long_length + 1) // 2))
            sizes = (len(encoded.scales), len(encoded.short_codes), len(encoded.packed_long_codes))
            scales = np.frombuffer(encoded.scales, "<f4", rank)
            if sizes != expected_sizes or not (np.abs(scales) <= MAX_MAGNITUDE / 1024).all():
                raise ValueError(f"the blob's factors of tensor {name!r} have a wrong size or scale")
            views[name] = QuantisedFactors(
                scales,
                np.frombuffer(encoded.short_codes, np.int8).reshape(rank, -1),
                np.frombuffer(encoded.packed_long_codes, np.uint8).reshape(rank, -1),
            )
        return views


def choose_matrix(shape: tuple[int, ...]) -> Matrix | None:
    """A tensor of more than two dimensions is split at the first axis that suits factors."""
    length = math.prod(shape)
    if length < _MIN_MATRIX_LENGTH:
        return None
    max_bytes = get_encoding(LOW_RANK).get_size(length) // _MIN_GAIN
    for axis in range(1, len(shape)):
        matrix_shape = math.prod(shape[:axis]), math.prod(shape[axis:])
        max_rank = min(max_bytes // factors.count_bytes_per_rank(matrix_shape), MAX_RANK)
        if max_rank >= BASE_RANK and min(matrix_shape) <= factors.MAX_SHORT_LENGTH:
            return Matrix(matrix_shape, max_rank)
    return None


def _gather_blocks(vector: Vector, indices: NDArray[np.intp]) -> Vector:
    """Return one row for each block, with the vector's last block padded."""
    whole_count = vector.size // BLOCK_LENGTH
    blocks = np.zeros((len(indices), BLOCK_LENGTH), np.float32)
    count = int(np.searchsorted(indices, whole_count))
    blocks[:count] = vector[: whole_count * BLOCK_LENGTH].reshape(-1, BLOCK_LENGTH)[indices[:count]]
    blocks[count:, : vector.size % BLOCK_LENGTH] = vector[whole_count * BLOCK_LENGTH :]
    return blocks


def add_blocks(vector: Vector, indices: NDArray[np.intp], blocks: Vector) -> None:
    whole_count = vector.size // BLOCK_LENGTH
    count = int(np.searchsorted(indices, whole_count))
    rows = slice(None) if count == whole_count else indices[:count]
    vector[: whole_count * BLOCK_LENGTH].reshape(-1, BLOCK_LENGTH)[rows] += blocks[:count]
    if count < len(indices):
        vector[whole_count * BLOCK_LENGTH :] += blocks[count, : vector.size % BLOCK_LENGTH]


def has_values(indices: NDArray[np.intp], blocks: Vector, elements: slice) -> bool:
    """Whether a block has a value other than zero among `elements`."""
    first, stop = np.searchsorted(
        indices, (elements.start // BLOCK_LENGTH, -(-elements.stop // BLOCK_LENGTH))
    )
    rows, offsets = np.nonzero(blocks[first:stop])
    positions = indices[first:stop][rows] * BLOCK_LENGTH + offsets
    return bool(((positions >= elements.start) & (positions < elements.stop)).any())


def _encode_factors(quantised: QuantisedFactors) -> _EncodedFactors:
    scales, short_codes, packed_long_codes = quantised
    return _EncodedFactors(_view_bytes(scales), _view_bytes(short_codes), _view_bytes(packed_long_codes))


def _view_bytes(array: ArrayLike) -> memoryview:
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data
