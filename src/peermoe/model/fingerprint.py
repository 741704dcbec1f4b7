"""What a custom model's code computes from fixed texts and weights, which its shapes do not show."""

from typing import Final

import msgspec
import numpy as np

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


class Fingerprint(msgspec.Struct, frozen=True):
    # Of the integers that the tokeniser returns for `PROBE_TEXTS`.
    input_digest: str
    # Projections of each text's logits. Empty if the model's output is not repeatable.
    outputs: tuple[tuple[float, ...], ...] = ()
    # A bound of the rounding differences between machines.
    tolerance: float = 0.0


def describe_code_mismatch(expected: Fingerprint, actual: Fingerprint) -> str | None:
    if expected.input_digest != actual.input_digest:
        return "its encode_texts returns other inputs for the same texts"
    if not expected.outputs or np.shape(expected.outputs) != np.shape(actual.outputs):
        return None
    errors = np.abs(np.subtract(expected.outputs, actual.outputs)).max(axis=1)
    # Rounding can change the routing of single texts.
    if np.median(errors) > max(expected.tolerance, actual.tolerance):
        return "its code computes other logits from the same texts and weights"
    return None
