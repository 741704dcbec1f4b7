"""Merges without an encoding, which no network has. They are the reference for one, and far cheaper."""

import functools
import math
from collections.abc import Mapping, Sequence
from typing import Final

import numpy as np

from peermoe.blobs.codec import Buffer
from peermoe.model.basis import Basis
from peermoe.model.deltas import expand_change, measure_square_sum
from peermoe.model.factors import Coordinates
from peermoe.model.layout import Layout
from peermoe.model.protocol import Change, Vector

ENCODING: Final = "exact"

Delta = Mapping[str, Change]


def _get_values(change: Change) -> Vector:
    return change.values if isinstance(change, Coordinates) else expand_change(change, None)


def _replace_values(change: Change, values: Vector) -> Change:
    return Coordinates(values) if isinstance(change, Coordinates) else values


def scale_delta(delta: Delta, scale: float | None) -> Delta:
    if scale is None:
        return delta
    return {
        name: _replace_values(item, np.float32(scale) * _get_values(item)) for name, item in delta.items()
    }


def count_bytes(delta: Delta) -> int:
    """Return the size at 16 bits a value, without tensors of zeros."""
    return sum(2 * values.size for values in map(_get_values, delta.values()) if values.any())


def measure_norm(delta: Delta, bases: Mapping[str, Basis]) -> float:
    return math.sqrt(sum(measure_square_sum(change, bases.get(name)) for name, change in delta.items()))


def add_deltas(
    layout: Layout, parent: Buffer, terms: Sequence[tuple[Delta, float]], bases: Mapping[str, Basis]
) -> memoryview:
    """Return the weights file of `parent` plus coefficient x delta for each of `terms`."""
    file, vector = layout.allocate_file()
    vector[:] = layout.view_vector(parent)
    for name, weights in layout.split_vector(vector).items():
        # Coordinates are added first, and expanded once.
        coordinates = []
        for change, coefficient in ((delta[name], value) for delta, value in terms if name in delta):
            if isinstance(change, Coordinates):
                coordinates.append(np.float32(coefficient) * change.values)
            else:
                weights += np.float32(coefficient) * _get_values(change)
        if coordinates:
            total = Coordinates(functools.reduce(np.add, coordinates))
            weights += expand_change(total, bases.get(name)).reshape(weights.shape)
    return file
