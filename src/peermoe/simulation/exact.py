"""Merges without an encoding, which no network has. They are the reference for one, and far cheaper."""

import math
from collections.abc import Mapping, Sequence
from typing import Final

import numpy as np

from peermoe.blobs.codec import Buffer
from peermoe.model.basis import Basis
from peermoe.model.deltas import expand_change, measure_square_sum
from peermoe.model.factors import Coordinates, Factors
from peermoe.model.layout import Layout
from peermoe.model.protocol import Change, Vector

ENCODING: Final = "exact"

Delta = Mapping[str, Change]


def _get_values(change: Change) -> Vector:
    if isinstance(change, Factors):
        return change.left
    return change.values if isinstance(change, Coordinates) else change


def _replace_values(change: Change, values: Vector) -> Change:
    if isinstance(change, Factors):
        return Factors(values, change.right)
    return Coordinates(values) if isinstance(change, Coordinates) else values


def scale_delta(delta: Delta, scale: float | None) -> Delta:
    if scale is None:
        return delta
    return {
        name: _replace_values(change, np.float32(scale) * _get_values(change))
        for name, change in delta.items()
    }


def count_bytes(delta: Delta) -> int:
    """Return the size at 16 bits a value, if right factors are public and tensors of zeros are omitted."""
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
        # Changes of the same form are added first, and expanded once.
        totals: dict[object, Change] = {}
        for delta, coefficient in terms:
            if (change := delta.get(name)) is not None:
                form = (
                    change.right.tobytes() if isinstance(change, Factors) else isinstance(change, Coordinates)
                )
                values = np.float32(coefficient) * _get_values(change)
                if form in totals:
                    values += _get_values(totals[form])
                totals[form] = _replace_values(change, values)
        for total in totals.values():
            weights += expand_change(total, bases.get(name)).reshape(weights.shape)
    return file
