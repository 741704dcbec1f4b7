"""Seeded randomness."""

import math

import numpy as np
from blake3 import blake3

from peermoe.model.protocol import Vector


def create_uniform_array(shape: tuple[int, ...], *key: object) -> Vector:
    """Return values in [-1, 1) that depend only on `key`, on every machine and NumPy release."""
    codes = np.frombuffer(blake3(repr(key).encode()).digest(length=math.prod(shape)), np.int8)
    values = codes.astype(np.float32).reshape(shape)
    values *= np.float32(2.0**-7)
    return values


def create_generator(*key: object) -> np.random.Generator:
    return np.random.default_rng(int.from_bytes(blake3(repr(key).encode()).digest(length=16)))
