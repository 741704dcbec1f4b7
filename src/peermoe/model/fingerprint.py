"""What a custom model's code computes from fixed texts and weights, which its shapes do not show."""

import hashlib
import math
import operator
from collections.abc import Sequence
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

# Stored fingerprints depend on these, so they never change.
PROBE_TEXTS: Final = (
    "Chest pain radiating to the left arm, sweating",
    "sore throat for 2 days",
    "67 yo F, short of breath; HR 118, BP 92/60",
    "twisted ankle, no swelling",
    "FEVER and productive cough since last night",
    "abdominal pain with vomiting (3 times)",
    "headache",
    "fell from a ladder and can't move the right wrist",
)
# A prime, so that the rows of a tensor differ.
_BLOCK_LENGTH: Final = 65521
_PROJECTION_COUNT: Final = 4
# As shares of the differences between texts, and of the largest logit.
_SPREAD_TOLERANCE, _MIN_ROUNDING_TOLERANCE = 0.1, 2e-3


class Fingerprint(msgspec.Struct, frozen=True):
    # Of the integers that the tokeniser returns for `PROBE_TEXTS`.
    input_digest: str
    # Projections of each text's logits. Empty if the model's output is not repeatable.
    outputs: tuple[tuple[float, ...], ...] = ()
    # A bound of the rounding differences between machines.
    tolerance: float = 0.0
    # The experts that each text reads. Releases before 0.3.0 stored none.
    routes: tuple[tuple[int, ...], ...] | msgspec.UnsetType = msgspec.UNSET


def _generate_values(name: str, shape: tuple[int, ...]) -> NDArray[np.float32]:
    """Uniform in [-1, 1), and equal on every machine, unlike a framework's initialisers."""
    content = hashlib.shake_128(name.encode()).digest(min(math.prod(shape), _BLOCK_LENGTH))
    return np.resize(np.frombuffer(content, np.int8).astype(np.float32) / np.float32(128), shape)


def generate_probe_tensor(group: int, name: str, shape: tuple[int, ...]) -> NDArray[np.float32]:
    values = _generate_values(f"{group}.{name}", shape)
    if len(shape) > 1:
        return values * np.float32(math.sqrt(3 / max(math.prod(shape[1:]), 1)))
    # Scales and variances must be positive.
    return np.asarray(values / 8 + (not name.endswith(("bias", "mean"))))


def create_fingerprint(
    input_digest: str, logits: NDArray[np.float32], routes: Sequence[Sequence[int]], rounding_error: float = 0
) -> Fingerprint:
    """`rounding_error` is relative to the largest logit. Negative values in `routes` are padding."""
    projection = _generate_values("projection", (logits.shape[1], _PROJECTION_COUNT))
    outputs = logits @ (projection / np.linalg.norm(projection, axis=0))
    rounding = max(_MIN_ROUNDING_TOLERANCE, rounding_error) * np.abs(logits).max()
    return Fingerprint(
        input_digest,
        tuple(map(tuple, outputs.tolist())),
        float(max(_SPREAD_TOLERANCE * outputs.std(axis=0).mean(), rounding)),
        tuple(tuple(sorted({int(expert) for expert in route if expert >= 0})) for route in routes),
    )


def describe_code_mismatch(expected: Fingerprint, actual: Fingerprint) -> str | None:
    if expected.input_digest != actual.input_digest:
        return "its encode_texts returns other inputs for the same texts"
    if not expected.outputs or np.shape(expected.outputs) != np.shape(actual.outputs):
        return None
    errors = np.abs(np.subtract(expected.outputs, actual.outputs)).max(axis=1)
    # Rounding can change the routing of single texts.
    if np.median(errors) > max(expected.tolerance, actual.tolerance):
        return "its code computes other logits from the same texts and weights"
    if (
        expected.routes
        and actual.routes
        and np.mean(list(map(operator.ne, expected.routes, actual.routes))) > 0.5
    ):
        return "its code routes the same texts to other experts"
    return None
