"""Seeded randomness."""

import math
from typing import Final

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermoe.model.protocol import Vector

CODE_SCALE: Final = np.float32(2.0**-7)


def create_uniform_codes(shape: tuple[int, ...], *key: object, offset: int = 0) -> NDArray[np.int8]:
    """Return values that depend only on `key`, on every machine and NumPy release.

    The first `offset` values of the key's stream are skipped.
    """
    stream = blake3(repr(key).encode()).digest(length=math.prod(shape), seek=offset)
    return np.frombuffer(stream, np.int8).reshape(shape)


def create_uniform_array(shape: tuple[int, ...], *key: object) -> Vector:
    """Return the codes of `key`, scaled to [-1, 1)."""
    values = create_uniform_codes(shape, *key).astype(np.float32)
    values *= CODE_SCALE
    return values


def create_generator(*key: object) -> np.random.Generator:
    return np.random.default_rng(int.from_bytes(blake3(repr(key).encode()).digest(length=16)))
