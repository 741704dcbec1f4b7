"""Encodings of a flat float32 vector.

Encoding and decoding use only elementwise IEEE 754 operations, so both are bit-reproducible on every
machine. A blob is a header, then for the integer encodings one bfloat16 scale per block and the packed codes.
"""

import math
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.blobs.float_environment import use_default_float_environment
from peermoe.errors import InputError
from peermoe.model.protocol import Vector

Buffer = bytes | memoryview

FORMAT_VERSION: Final = 1
BLOCK_LENGTH: Final = 64
# Far above any useful update, and low enough that no sum of updates overflows float32.
MAX_MAGNITUDE: Final = 1e12
# No sum of contributions that holders accept reaches this, so none can block its lineage.
MAX_SUM_MAGNITUDE: Final = 1e20
# Trainers send integer coordinates on a public basis, and API deltas travel as `int4`.
LOW_RANK: Final = "lowrank"
DEFAULT_ENCODING: Final = LOW_RANK

HEADER: Final = struct.Struct("<4sHHQ")  # magic, format version, bits, element count
MAGIC: Final = b"PMOE"
# Elements per pass: the temporaries of one pass stay in the L2 cache.
_PASS_LENGTH: Final = 1 << 16
# Keeps products out of the subnormal range, where flush-to-zero settings would change the result.
_MIN_SCALE: Final = np.float32(2.0**-100)


@dataclass(frozen=True)
class Encoding:
    """`bits` per element with one scale per block, or lossless float32 if `bits` is 32."""

    name: str
    bits: int

    @property
    def is_lossless(self) -> bool:
        return self.bits == 32

    @property
    def sum_encoding(self) -> "Encoding":
        """The encoding of partial sums and of a step's rounding error."""
        return self if self.is_lossless else ENCODINGS["int16"]

    @property
    def max_code(self) -> int:
        return (1 << (self.bits - 1)) - 1

    def get_size(self, element_count: int) -> int:
        if self.is_lossless:
            return HEADER.size + 4 * element_count
        return HEADER.size + count_blocks(element_count) * (2 + BLOCK_LENGTH * self.bits // 8)

    @use_default_float_environment()
    def encode_vector(self, vector: Vector, limit: float = MAX_MAGNITUDE) -> memoryview:
        """Raises ValueError if a value is not finite or exceeds `limit`."""
        blob = np.empty(self.get_size(vector.size), np.uint8).data
        HEADER.pack_into(blob, 0, MAGIC, FORMAT_VERSION, self.bits, vector.size)
        if self.is_lossless:
            check_magnitude(vector, limit)
            np.frombuffer(blob, np.float32, offset=HEADER.size)[:] = vector
            return blob.toreadonly()
        for start, scales, packed in self._iterate_passes(blob, vector.size):
            blocks = pad_blocks(vector[start : start + _PASS_LENGTH])
            peaks = find_block_peaks(blocks)
            check_magnitude(peaks, limit)
            # The scale is rounded up to bfloat16, so no code exceeds max_code.
            exact_scales = np.maximum(peaks / np.float32(self.max_code), _MIN_SCALE)
            scales[:] = (exact_scales.view(np.uint32) + 0xFFFF) >> 16
            codes = blocks / _expand_scales(scales)
            self._pack_codes(np.rint(codes, out=codes).reshape(-1), packed)
        return blob.toreadonly()

    @use_default_float_environment()
    def accumulate_blob(
        self, blob: Buffer, total: Vector, coefficient: float = 1.0, padded_length: int = 0
    ) -> None:
        """Add `coefficient` x the decoded blob to `total`. With `padded_length`, the blob is that long."""
        for start, values in self._decode_passes(blob, padded_length or total.size):
            if coefficient != 1.0:
                values = values * np.float32(coefficient)
            total[start : start + values.size] += values[: total.size - start]

    def decode_blob(self, blob: Buffer, element_count: int) -> Vector:
        vector = np.zeros(element_count, np.float32)
        self.accumulate_blob(blob, vector)
        return vector

    def measure_norm(self, blob: Buffer, element_count: int) -> float:
        """Return the L2 norm. Raises ValueError if the blob is malformed or a value is out of range."""
        square_sum = 0.0
        with np.errstate(over="ignore", invalid="ignore"):
            for _, values in self._decode_passes(blob, element_count):
                square_sum += float(np.dot(values, values))
        if not square_sum <= element_count * (2 * MAX_MAGNITUDE) ** 2:
            raise ValueError(f"the blob has a value that is not finite or exceeds {MAX_MAGNITUDE:g}")
        return math.sqrt(square_sum)

    def _decode_passes(self, blob: Buffer, element_count: int) -> Iterator[tuple[int, Vector]]:
        expected_header = HEADER.pack(MAGIC, FORMAT_VERSION, self.bits, element_count)
        if len(blob) != self.get_size(element_count) or blob[: HEADER.size] != expected_header:
            raise ValueError(
                f"the blob of {len(blob)} bytes is not {element_count} elements "
                f"in encoding {self.name}, format version {FORMAT_VERSION}"
            )
        if self.is_lossless:
            vector = np.frombuffer(blob, np.float32, offset=HEADER.size)
            for start in range(0, element_count, _PASS_LENGTH):
                yield start, vector[start : start + _PASS_LENGTH]
            return
        for start, scales, packed in self._iterate_passes(blob, element_count):
            values = self._unpack_codes(packed).reshape(-1, BLOCK_LENGTH)
            values *= _expand_scales(scales)
            yield start, values.reshape(-1)[: element_count - start]

    def _iterate_passes(
        self, blob: Buffer, element_count: int
    ) -> Iterator[tuple[int, NDArray[np.uint16], NDArray[np.uint8]]]:
        scales = np.frombuffer(blob, np.uint16, count_blocks(element_count), HEADER.size)
        packed = np.frombuffer(blob, np.uint8, offset=HEADER.size + scales.nbytes)
        for start in range(0, element_count, _PASS_LENGTH):
            stop = start + _PASS_LENGTH
            yield (
                start,
                scales[start // BLOCK_LENGTH : stop // BLOCK_LENGTH],
                packed[start * self.bits // 8 : stop * self.bits // 8],
            )

    def _pack_codes(self, codes: Vector, packed: NDArray[np.uint8]) -> None:
        if self.bits % 8 == 0:
            packed.view(f"<i{self.bits // 8}")[:] = codes
            return
        if self.bits > 8:
            # The high byte of every code, and then one plane for each lower bit.
            integers = codes.astype(np.int16)
            planes = [np.packbits(integers & (1 << bit)) for bit in range(self.bits - 8)]
            packed[:] = np.concatenate([(integers >> (self.bits - 8)).astype(np.uint8), *planes])
            return
        # Bit field k of every byte holds the k-th contiguous part of the pass, which vectorises well.
        parts = (codes.astype(np.int8) + np.int8(self.max_code)).view(np.uint8).reshape(8 // self.bits, -1)
        packed[:] = parts[0]
        for index in range(1, len(parts)):
            packed |= parts[index] * np.uint8(1 << (index * self.bits))

    def _unpack_codes(self, packed: NDArray[np.uint8]) -> Vector:
        if self.bits % 8 == 0:
            return packed.view(f"<i{self.bits // 8}").astype(np.float32)
        if self.bits > 8:
            count = 8 * len(packed) // self.bits
            integers = packed[:count].view(np.int8).astype(np.int16)
            for plane in np.unpackbits(packed[count:]).reshape(-1, count)[::-1]:
                integers += integers + plane
            return integers.astype(np.float32)
        shifts = np.arange(0, 8, self.bits, dtype=np.uint8)[:, None]
        parts = (packed >> shifts) & np.uint8((1 << self.bits) - 1)
        return (parts.view(np.int8) - np.int8(self.max_code)).astype(np.float32)


ENCODINGS: Final = {
    encoding.name: encoding
    for encoding in (
        Encoding("float32", 32),
        Encoding("int16", 16),
        Encoding("int8", 8),
        Encoding("int4", 4),
        Encoding("int2", 2),
    )
}
FLOAT32: Final = ENCODINGS["float32"]
# For the dense values of a snapshot, the coarsest first.
SNAPSHOT_ENCODINGS: Final = tuple(Encoding(f"int{bits}", bits) for bits in range(8, 17))


def get_encoding(name: str) -> Encoding:
    """Return the encoding of dense values in a network with the encoding `name`."""
    if name == LOW_RANK:
        return ENCODINGS["int4"]
    if name not in ENCODINGS:
        raise InputError(f"unknown encoding {name!r}; choose one of {', '.join([LOW_RANK, *ENCODINGS])}")
    return ENCODINGS[name]


def read_encoding(blob: Buffer) -> Encoding:
    """Return the encoding that the header of `blob` names. Raises ValueError if there is none."""
    bits = HEADER.unpack_from(blob)[2] if len(blob) >= HEADER.size else 0
    for encoding in (*ENCODINGS.values(), *SNAPSHOT_ENCODINGS):
        if encoding.bits == bits:
            return encoding
    raise ValueError(f"the blob has {bits} bits per element, which is no known encoding")


def count_blocks(element_count: int) -> int:
    return -(-element_count // BLOCK_LENGTH)


def pad_blocks(values: Vector) -> Vector:
    if padding := -values.size % BLOCK_LENGTH:
        values = np.pad(values, (0, padding))
    return values.reshape(-1, BLOCK_LENGTH)


def find_block_peaks(blocks: Vector) -> Vector:
    # Magnitudes order like their bit patterns, with NaN highest, and an integer reduction is faster.
    magnitudes = blocks.reshape(-1).view(np.int32) & np.int32(0x7FFFFFFF)
    return np.maximum.reduceat(magnitudes, np.arange(0, magnitudes.size, BLOCK_LENGTH)).view(np.float32)


def _expand_scales(scales: NDArray[np.uint16]) -> Vector:
    return (scales.astype(np.uint32) << 16).view(np.float32)[:, None]


def check_magnitude(values: Vector, limit: float) -> None:
    peak = np.abs(values).max(initial=0.0)
    if not peak <= limit:
        raise ValueError(f"values must be finite and at most {limit:g} in magnitude, found {peak}")
