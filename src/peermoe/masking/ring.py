"""The vectors on which an expert's masks cancel: coordinates modulo 2^32, and buffers modulo 2^128."""

from dataclasses import dataclass
from typing import Final, NamedTuple, Self

import numpy as np

from peermoe.masking.primitives import expand_seed
from peermoe.model.aggregation import Residues

BUFFER_BYTES: Final = 16
_BUFFER_MODULUS: Final = 1 << 8 * BUFFER_BYTES


class Shape(NamedTuple):
    value_count: int
    buffer_count: int

    @property
    def size(self) -> int:
        """Of an encoded `RingVector`, in bytes."""
        return 4 * self.value_count + BUFFER_BYTES * self.buffer_count


@dataclass(slots=True)
class RingVector:
    values: Residues
    buffers: list[int]

    @classmethod
    def create_zeros(cls, shape: Shape) -> Self:
        return cls(np.zeros(shape.value_count, np.uint32), [0] * shape.buffer_count)

    @classmethod
    def decode_vector(cls, data: bytes | memoryview, shape: Shape) -> Self:
        """The result is a view of `data`. Raises ValueError unless `data` has the size of `shape`."""
        if len(data) != shape.size:
            raise ValueError(f"expected a vector of {shape.size} bytes, found {len(data)}")
        values = np.frombuffer(data, "<u4", shape.value_count)
        return cls(values, decode_buffers(data[values.nbytes :]))

    @classmethod
    def create_mask(cls, seed: bytes, shape: Shape) -> Self:
        return cls.decode_vector(expand_seed(seed, shape.size), shape)

    def add_vector(self, other: "RingVector", multiplier: int = 1, *, has_buffers: bool = True) -> None:
        self.values += other.values if multiplier == 1 else other.values * np.uint32(multiplier % 2**32)
        if has_buffers and self.buffers:
            pairs = zip(self.buffers, other.buffers, strict=True)
            self.buffers = [own + multiplier * value for own, value in pairs]

    def encode_vector(self) -> bytes:
        return self.values.tobytes() + encode_buffers(self.buffers)


def encode_buffers(buffers: list[int]) -> bytes:
    return b"".join((value % _BUFFER_MODULUS).to_bytes(BUFFER_BYTES, "little") for value in buffers)


def decode_buffers(data: bytes | memoryview) -> list[int]:
    """Return the representatives that are nearest to zero."""
    return [
        int.from_bytes(data[offset : offset + BUFFER_BYTES], "little", signed=True)
        for offset in range(0, len(data), BUFFER_BYTES)
    ]
