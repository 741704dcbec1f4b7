"""The layout of an update in a network whose tensors are not all encoded alike: a header and `Sections`."""

import math
from collections.abc import Mapping
from typing import Annotated, Final, NamedTuple, TypeVar

import msgspec
import numpy as np

from peermoe.blobs.blocks import Blocks, view_bytes
from peermoe.blobs.codec import HEADER, LOW_RANK, MAGIC, MAX_MAGNITUDE, Buffer, get_encoding
from peermoe.blobs.directions import MAX_SHORT_LENGTH, MatrixSum
from peermoe.blobs.factors import QuantisedFactors, accumulate_factors, count_bytes_per_rank
from peermoe.blobs.tail import TailMatrix
from peermoe.model.protocol import Shapes, Vector

T = TypeVar("T")

# Version 2 lacks the last three fields. Its steps apply to a weights file, not to a package.
PLAIN_FORMAT_VERSION, FORMAT_VERSION = 2, 3
BASE_RANK, MAX_RANK = 16, 256
# In `rank_weights`, it stands for a trainer's matrix that has no low-rank approximation.
DENSE_RANK: Final = 0
# A smaller tensor saves too few bytes to be worth an approximation.
_MIN_MATRIX_LENGTH, _MIN_NARROW_MATRIX_LENGTH = 1 << 16, 1 << 15
# Factors replace dense values only if they are this many times smaller.
_MIN_GAIN: Final = 2


class EncodedFactors(msgspec.Struct, frozen=True, array_like=True):
    scales: memoryview
    short_codes: memoryview
    long_codes: memoryview


class Sections(msgspec.Struct, frozen=True, array_like=True):
    # `Blocks` of the flat vector: small tensors, and all of an API contribution.
    block_edges: memoryview
    blocks: memoryview
    # The exact tensors, concatenated.
    exact: memoryview
    factors: dict[str, EncodedFactors] = {}
    # In a remainder of version 2, in place of `matrix_blocks`: an `Encoding` blob of each matrix.
    matrices: dict[str, memoryview] = {}
    # In a partial sum: the total coefficient of the contributions of each rank.
    rank_weights: dict[str, dict[Annotated[int, msgspec.Meta(ge=DENSE_RANK, le=MAX_RANK)], float]] = {}
    # The part of a matrix that comes from trainers and is not in `factors`.
    matrix_blocks: dict[str, Blocks] = {}
    # In a step: whether a deferred remainder will account for the error of a snapshot.
    allows_snapshot: bool = False
    tails: dict[str, TailMatrix] = {}

    @property
    def dense(self) -> Blocks:
        return Blocks(self.block_edges, self.blocks)

    def list_matrix_names(self) -> list[str]:
        return sorted({*self.factors, *self.matrices, *self.matrix_blocks, *self.tails})


_SECTIONS_DECODER: Final = msgspec.msgpack.Decoder(Sections)


class Matrix(NamedTuple):
    """A tensor that can travel as factors."""

    shape: tuple[int, int]
    max_rank: int

    @property
    def element_count(self) -> int:
        return math.prod(self.shape)

    @property
    def is_transposed(self) -> bool:
        return self.shape[0] > self.shape[1]

    def orient_values(self, values: Vector) -> Vector:
        """Return a view of `values` with the shorter side first."""
        matrix = values.reshape(self.shape)
        return matrix.T if self.is_transposed else matrix

    def create_sum(self, *terms: QuantisedFactors) -> MatrixSum:
        return MatrixSum((min(self.shape), max(self.shape)), terms)

    def get_dense_values(self, total: MatrixSum) -> Vector:
        """Return a flat view of `total.dense`, which is allocated if necessary."""
        if total.dense is None:
            total.dense = self.orient_values(np.zeros(self.element_count, np.float32))
        return (total.dense.T if self.is_transposed else total.dense).reshape(-1)

    def multiply_terms(self, total: MatrixSum) -> Vector:
        """Move the terms of `total` into its dense values, and return those."""
        values = self.get_dense_values(total)
        accumulate_factors(self.orient_values(values), total.terms)
        total.terms, total.term_rank = [], 0
        return values

    def view_factors(self, encoded: EncodedFactors, is_packed: bool = True) -> QuantisedFactors:
        rank, (short_length, long_length) = len(encoded.scales) // 4, sorted(self.shape)
        row_size = (long_length + 1) // 2 if is_packed else long_length
        sizes = (len(encoded.scales), len(encoded.short_codes), len(encoded.long_codes))
        scales = np.frombuffer(encoded.scales, "<f4", rank)
        is_in_range = rank and (np.abs(scales) <= MAX_MAGNITUDE / 1024).all()
        if not is_in_range or sizes != (4 * rank, rank * short_length, rank * row_size):
            raise ValueError(
                f"the blob's factors of a matrix of shape {self.shape} have a wrong size or scale"
            )
        return QuantisedFactors(
            scales,
            np.frombuffer(encoded.short_codes, np.int8).reshape(rank, -1),
            np.frombuffer(encoded.long_codes, np.uint8 if is_packed else np.int8).reshape(rank, -1),
        )


class SectionFormat:
    def __init__(self, element_count: int, matrices: Mapping[str, Matrix]) -> None:
        self._element_count = element_count
        self._matrices = matrices

    def pack_sections(self, sections: Sections, version: int) -> memoryview:
        fields = msgspec.structs.astuple(sections)
        header = HEADER.pack(MAGIC, version, 0, self._element_count)
        return encode_message(header, fields[:-3] if version == PLAIN_FORMAT_VERSION else fields)

    def read_version(self, blob: Buffer) -> int:
        for version in (FORMAT_VERSION, PLAIN_FORMAT_VERSION):
            if blob[: HEADER.size] == HEADER.pack(MAGIC, version, 0, self._element_count):
                return version
        raise ValueError(
            f"the blob of {len(blob)} bytes is not {self._element_count} elements "
            f"in format version {PLAIN_FORMAT_VERSION} or {FORMAT_VERSION}"
        )

    def unpack_sections(self, blob: Buffer) -> Sections:
        """Raises ValueError for a malformed blob."""
        self.read_version(blob)
        sections = decode_message(_SECTIONS_DECODER, memoryview(blob)[HEADER.size :])
        for name in (*sections.list_matrix_names(), *sections.rank_weights):
            if name not in self._matrices:
                raise ValueError(f"the blob names {name[:100]!r}, which is not a low-rank tensor")
        return sections


def encode_message(header: bytes, message: object) -> memoryview:
    blob = bytearray(header)
    msgspec.msgpack.Encoder().encode_into(message, blob, -1)
    return memoryview(blob).toreadonly()


def decode_message(decoder: msgspec.msgpack.Decoder[T], data: memoryview) -> T:
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ValueError(f"the blob is malformed: {error}") from error


def encode_factors(quantised: QuantisedFactors) -> EncodedFactors:
    scales, short_codes, long_codes = quantised
    return EncodedFactors(view_bytes(scales), view_bytes(short_codes), view_bytes(long_codes))


def choose_matrices(shapes: Shapes, has_declared_rank: bool) -> dict[str, Matrix]:
    """Return the tensors that can travel as factors, in name order."""
    matrices = {name: matrix for name, shape in shapes.items() if (matrix := _choose_matrix(shape))}
    if matrices and has_declared_rank:
        # Beside factors of a few directions, a layer with few rows would be most of an update.
        for name, shape in shapes.items():
            if len(shape) == 2 and math.prod(shape) >= _MIN_NARROW_MATRIX_LENGTH and min(shape) <= BASE_RANK:
                matrices[name] = Matrix((shape[0], shape[1]), min(shape))
    return dict(sorted(matrices.items()))


def _choose_matrix(shape: tuple[int, ...]) -> Matrix | None:
    """A tensor of more than two dimensions is split at the first axis that suits factors."""
    length = math.prod(shape)
    if length < _MIN_MATRIX_LENGTH:
        return None
    max_bytes = get_encoding(LOW_RANK).get_size(length) // _MIN_GAIN
    for axis in range(1, len(shape)):
        matrix_shape = math.prod(shape[:axis]), math.prod(shape[axis:])
        max_rank = min(max_bytes // count_bytes_per_rank(matrix_shape), MAX_RANK)
        if max_rank >= BASE_RANK and min(matrix_shape) <= MAX_SHORT_LENGTH:
            return Matrix(matrix_shape, max_rank)
    return None
