"""The coefficient of each contribution in a merge. See journal/merge-rule.md."""

import math
import statistics
from collections.abc import Sequence
from typing import Final, NamedTuple

# An example count is self-reported, so it counts for at most this many times the cohort's median.
_MAX_COUNT_RATIO: Final = 10
_MAX_EXAMPLE_COUNT: Final = 10**9


class MergeInput(NamedTuple):
    example_count: int
    norm: float
    staleness: int


class Coefficient(NamedTuple):
    value: float  # in (0, 1]
    clip_factor: float  # below 1 if the contribution's norm was clipped


def compute_coefficients(
    inputs: Sequence[MergeInput], max_scale: float = 2.0, clip_ratio: float = 3.0
) -> list[Coefficient]:
    """Weight by example count, scale the mean by up to `max_scale`, clip norms and discount staleness.

    A mean of many deltas is shorter than any of them, so it is scaled by the square root of the effective
    contributor count. A norm is clipped to `clip_ratio` x the median norm.
    """
    counts = [min(max(entry.example_count, 1), _MAX_EXAMPLE_COUNT) for entry in inputs]
    count_limit = _MAX_COUNT_RATIO * statistics.median_low(counts)
    counts = [min(count, count_limit) for count in counts]
    scale = min(max_scale / sum(counts), 1 / math.hypot(*counts))
    norm_limit = clip_ratio * statistics.median_low([entry.norm for entry in inputs if entry.norm] or [1.0])
    coefficients = []
    for entry, count in zip(inputs, counts, strict=True):
        clip_factor = norm_limit / entry.norm if entry.norm > norm_limit else 1.0
        value = min(1.0, scale * count) * clip_factor / math.sqrt(1 + entry.staleness)
        coefficients.append(Coefficient(value, clip_factor))
    return coefficients
