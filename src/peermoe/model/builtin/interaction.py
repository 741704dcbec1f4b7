"""The bilinear form in the large experts of networks created by release 0.1. It is read, but not trained."""

import functools
from typing import Final

import numpy as np

from peermoe.model.builtin.features import HashRows, normalise_rows
from peermoe.model.builtin.randomness import create_uniform_array
from peermoe.model.protocol import Vector

_SKETCH_DIMENSION: Final = 256


@functools.lru_cache(maxsize=1)
def _get_projections(width: int) -> Vector:
    return create_uniform_array((2, _SKETCH_DIMENSION, width), "interaction")


def _compute_sketch(terms: HashRows) -> Vector:
    """Return each row's signed count sketch, with unit length unless it is zero."""
    columns = np.repeat(np.arange(terms.row_count) * _SKETCH_DIMENSION, terms.lengths)
    columns += (terms.hashes >> np.uint32(17)) % np.uint32(_SKETCH_DIMENSION)
    signs = ((terms.hashes >> np.uint32(15)) & np.uint32(2)).astype(np.float32) - 1
    sketch = np.zeros((terms.row_count, _SKETCH_DIMENSION), np.float32)
    np.add.at(sketch.reshape(-1), columns, signs)
    return normalise_rows(sketch)


def compute_interaction_logits(terms: HashRows, weights: Vector) -> Vector:
    width = weights.shape[1]
    left, right = np.tanh(2 * _compute_sketch(terms) @ _get_projections(width))
    logits: Vector = np.stack(
        [np.einsum("ij,ij->i", left @ matrix, right) for matrix in weights]
    ) * np.float32(2 / width)
    return logits
