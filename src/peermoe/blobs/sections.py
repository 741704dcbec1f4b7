"""The blobs that are not one `Encoding` of the whole vector: a header, then a MessagePack array."""

import math
import struct
from typing import Annotated, Final, TypeVar

import msgspec

from peermoe.blobs.blocks import Blocks
from peermoe.blobs.codec import ENCODINGS, HEADER, MAGIC, Buffer
from peermoe.blobs.coordinates import MAX_UNIT, MIN_UNIT

T = TypeVar("T")

# A header's format version and bit count.
Format = tuple[int, int]
SECTIONS: Final = 2, 0
CONTRIBUTION, SUM = (5, 16), (5, 64)
# Only releases before 0.3.0 wrote these.
FACTORED_SECTIONS, SPARSE = (3, 0), (4, 32)

PACKAGE_HEADER: Final = struct.Struct("<8sH32s")  # magic, format version, digest of the weights file
# As the start of a weights file, it would be a header length of 5 x 10^18 bytes.
PACKAGE_MAGIC: Final = b"PMOEPACK"

Generation = Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)]


class Sections(msgspec.Struct, frozen=True, array_like=True):
    """An API delta or a dense encoding's update, without blocks of zeros and with the exact tensors apart."""

    block_edges: memoryview
    blocks: memoryview
    exact: memoryview
    # By large matrix. Only releases before 0.3.0 filled them.
    factors: dict[str, msgspec.Raw] = {}
    matrices: dict[str, msgspec.Raw] = {}
    rank_weights: dict[str, msgspec.Raw] = {}

    @property
    def dense(self) -> Blocks:
        return Blocks(self.block_edges, self.blocks)


class EncodedContribution(msgspec.Struct, frozen=True, array_like=True):
    expert: int
    generation: Generation
    unit: Annotated[float, msgspec.Meta(ge=MIN_UNIT, le=MAX_UNIT)]
    values: memoryview
    buffers: memoryview


class EncodedSum(msgspec.Struct, frozen=True, array_like=True):
    """A partial sum or a remainder under `lowrank`."""

    dense: Blocks
    is_lossless: bool
    exact: memoryview
    # By generation: float64 in a partial sum, and an `Encoding` blob in a remainder.
    coordinates: dict[Generation, memoryview]
    rounded_coordinates: dict[Generation, memoryview]


def read_format(blob: Buffer, element_count: int) -> Format | None:
    """Return None unless `blob` has the header of an update of `element_count` weights."""
    if len(blob) < HEADER.size:
        return None
    magic, version, bit_count, count = HEADER.unpack_from(blob)
    return (version, bit_count) if (magic, count) == (MAGIC, element_count) else None


def read_weights_digest(blob: Buffer) -> str | None:
    """Return the digest of the weights that `blob` encodes, or None unless it has a package header."""
    if len(blob) < PACKAGE_HEADER.size or blob[: len(PACKAGE_MAGIC)] != PACKAGE_MAGIC:
        return None
    return str(PACKAGE_HEADER.unpack_from(blob)[2].hex())


def encode_message(header: bytes, message: object) -> memoryview:
    blob = bytearray(header)
    msgspec.msgpack.Encoder().encode_into(message, blob, -1)
    return memoryview(blob).toreadonly()


def decode_message(message_type: type[T], blob: Buffer, header_size: int) -> T:
    try:
        return msgspec.msgpack.decode(memoryview(blob)[header_size:], type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ValueError(f"the blob is malformed: {error}") from error


def find_large_matrix(shape: tuple[int, ...]) -> tuple[int, int] | None:
    """Return the matrix as which releases before 0.3.0 factorised a tensor, if they did.

    A model with such a tensor has API deltas in `Sections`. A repeated delta is recognised by its digest, so
    the rule cannot change.
    """
    if (length := math.prod(shape)) < 1 << 16:
        return None
    for axis in range(1, len(shape)):
        matrix = math.prod(shape[:axis]), math.prod(shape[axis:])
        factor_bytes = 16 * (4 + min(matrix) + (max(matrix) + 1) // 2)
        if factor_bytes <= ENCODINGS["int4"].get_size(length) // 2 and min(matrix) <= 1 << 14:
            return matrix
    return None
