"""Tracer deltas: a seeded pattern of +amplitude and -amplitude in one slot of an expert, zero in the others.

A slot is two whole quantisation blocks, so the rounding error of other slots does not reach it.
"""

import math
import re

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from peermoe.errors import InputError
from peermoe.testing.checker.history import Tracer

BLOCK_SIZE = 64
SLOT_SIZE = 2 * BLOCK_SIZE
MAX_SLOT_COUNT = 16
# Of a dense tracer's noise to its pattern.
_NOISE_NORM_RATIO = 2.0**-6
Shapes = dict[str, tuple[int, ...]]


def get_level_count(encoding: str) -> int | None:
    """Return the largest integer of a quantised encoding, or None if it is lossless."""
    if encoding == "float32":
        return None
    # Under lowrank, API contributions and their part of a step are int4.
    if not (match := re.fullmatch(r"int([2-8])", "int4" if encoding == "lowrank" else encoding)):
        raise InputError(f"The checker has no error bound for the encoding {encoding!r}")
    return (1 << (int(match[1]) - 1)) - 1


def get_amplitude(encoding: str, max_norm: float = math.inf) -> float:
    """Return about 0.1 or less, so that the block scale is a power of two and the tracer encodes exactly."""
    level_count = get_level_count(encoding) or 7
    amplitude = level_count / (level_count + 1) / 8
    while amplitude * math.sqrt(SLOT_SIZE) > max_norm > 0:
        amplitude /= 2
    return amplitude


def get_slot_indices(element_count: int) -> NDArray[np.int64]:
    """Return element indices by (slot, offset), spread evenly over the tensors concatenated in name order."""
    available_count = element_count // SLOT_SIZE
    if available_count == 0:
        raise InputError(f"Tracers need experts of at least {SLOT_SIZE} weights, got {element_count}")
    slot_count = min(MAX_SLOT_COUNT, available_count)
    starts = np.arange(slot_count) * available_count // slot_count * SLOT_SIZE
    return starts[:, None] + np.arange(SLOT_SIZE)


def generate_signs(seed: int) -> NDArray[np.float64]:
    return np.random.default_rng(seed).integers(2, size=SLOT_SIZE) * 2.0 - 1


def count_elements(shapes: Shapes) -> int:
    return sum(map(math.prod, shapes.values()))


def encode_tracer(tracer: Tracer, shapes: Shapes) -> bytes:
    delta = np.zeros(count_elements(shapes), np.float32)
    slot_indices = get_slot_indices(delta.size)
    if tracer.is_dense:
        np.random.default_rng(tracer.seed).random(dtype=np.float32, out=delta)
        delta -= 0.5
        delta *= _NOISE_NORM_RATIO * tracer.amplitude * math.sqrt(12 * SLOT_SIZE / delta.size)
        delta[slot_indices] = 0
    values = np.nan if tracer.is_malformed else tracer.amplitude * generate_signs(tracer.seed)
    delta[slot_indices[tracer.slot]] = values
    names = sorted(shapes)
    parts = np.split(delta, np.cumsum([math.prod(shapes[name]) for name in names])[:-1])
    return safetensors.numpy.save(
        {name: part.reshape(shapes[name]) for name, part in zip(names, parts, strict=True)}
    )


def extract_slots(body: bytes) -> tuple[Shapes, bytes]:
    """Return the tensor shapes and the slots' values of a /weights body."""
    tensors = safetensors.numpy.load(body)
    weights = np.concatenate([tensors[name].ravel() for name in sorted(tensors)])
    shapes = {name: tensor.shape for name, tensor in tensors.items()}
    return shapes, weights[get_slot_indices(weights.size)].astype("<f4").tobytes()
