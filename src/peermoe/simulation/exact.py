"""Merges without an encoding, which no network has. They are the reference for one, and far cheaper."""

import math
from collections.abc import Mapping, Sequence
from typing import Final

import numpy as np

from peermoe.blobs.codec import Buffer
from peermoe.model.factors import Factors
from peermoe.model.layout import Layout
from peermoe.model.protocol import Vector

ENCODING: Final = "exact"

Delta = Mapping[str, Vector | Factors]


def scale_delta(delta: Delta, scale: float | None) -> Delta:
    if scale is None:
        return delta
    factor = np.float32(scale)
    return {
        name: Factors(factor * item.left, item.right) if isinstance(item, Factors) else factor * item
        for name, item in delta.items()
    }


def count_bytes(delta: Delta) -> int:
    """Return the size at 16 bits a value, if right factors are public and tensors of zeros are omitted."""
    tensors = (item.left if isinstance(item, Factors) else item for item in delta.values())
    return sum(2 * tensor.size for tensor in tensors if tensor.any())


def measure_norm(delta: Delta) -> float:
    return math.sqrt(
        sum(
            np.vdot(item.left.T @ item.left, item.right @ item.right.T)
            if isinstance(item, Factors)
            else np.vdot(item, item)
            for item in delta.values()
        )
    )


def add_deltas(layout: Layout, parent: Buffer, terms: Sequence[tuple[Delta, float]]) -> memoryview:
    """Return the weights file of `parent` plus coefficient x delta for each of `terms`."""
    file, vector = layout.allocate_file()
    vector[:] = layout.view_vector(parent)
    for name, weights in layout.split_vector(vector).items():
        # Factors on the same basis are added as coordinates, and multiplied once.
        products: dict[bytes, Factors] = {}
        for delta, coefficient in terms:
            if isinstance(item := delta[name], Factors):
                total = products.setdefault(
                    item.right.tobytes(), Factors(np.zeros_like(item.left), item.right)
                )
                total.left[...] += np.float32(coefficient) * item.left
            else:
                weights += np.float32(coefficient) * item
        for total in products.values():
            weights += total.left @ total.right
    return file.toreadonly()
