"""The coefficient of each contribution in a merge."""

import math
import statistics
from collections.abc import Sequence
from typing import NamedTuple

_MAX_SCALE = 2.0
_CLIP_RATIO = 3.0


class MergeInput(NamedTuple):
    example_count: int
    norm: float
    staleness: int


class Coefficient(NamedTuple):
    value: float  # in (0, 1]
    clip_factor: float  # below 1 if the contribution's norm was clipped


def compute_coefficients(inputs: Sequence[MergeInput]) -> list[Coefficient]:
    total_count = sum(entry.example_count for entry in inputs)
    shares = [entry.example_count / total_count for entry in inputs]
    scale = min(_MAX_SCALE, 1 / math.hypot(*shares), 1 / max(shares))
    norm_limit = _CLIP_RATIO * statistics.median_low([entry.norm for entry in inputs if entry.norm] or [1.0])
    coefficients = []
    for entry, share in zip(inputs, shares, strict=True):
        clip_factor = norm_limit / max(entry.norm, norm_limit)
        value = min(1.0, scale * share) * clip_factor / math.sqrt(1 + entry.staleness)
        coefficients.append(Coefficient(value, clip_factor))
    return coefficients
