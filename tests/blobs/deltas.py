"""Codecs and deltas for tests."""

import numpy as np

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.model.protocol import ModelSpec


def create_codec(shapes, encoding_name="lowrank", **fields):
    spec = ModelSpec(
        name="test", labels=("1",), expert_count=1, expert_shapes=shapes, shared_shapes={}, **fields
    )
    return UpdateCodec(spec, encoding_name)


def create_delta(shapes, seed, rank=12):
    """Tensors of at most `rank` directions, with elements below 1. The bits are the same on every machine."""
    generator, delta = np.random.default_rng(seed), {}
    for name, shape in shapes.items():
        left = generator.integers(-9, 10, (shape[0], rank))
        right = generator.integers(-9, 10, (rank, int(np.prod(shape[1:]))))
        delta[name] = (left @ right / (81 * rank)).astype(np.float32).reshape(shape)
    return delta
