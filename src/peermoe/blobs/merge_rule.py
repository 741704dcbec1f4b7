"""The coefficient of each contribution in a merge. See journal/merge-rule.md."""

import math
import statistics
from collections.abc import Iterable, Sequence
from typing import Final, NamedTuple

import msgspec

# An example count is self-reported, so it counts for at most this many times the cohort's median.
_MAX_COUNT_RATIO: Final = 10
MAX_EXAMPLE_COUNT: Final = 10**9
_CLIP_RATIO: Final = 3.0
# An API contribution above this multiple of the trainers' typical norm is an outlier.
_OUTLIER_RATIO: Final = 2.0
_OUTLIER_COUNT_DECAY: Final = 0.9
# The median of fewer contributions can be an outlier.
_MIN_MEDIAN_COUNT: Final = 3
# Factors by which one merge can change a lineage's typical norm.
_MAX_GROWTH, _MAX_SMALL_COHORT_GROWTH, _MAX_DECAY = 3.0, 1.5, 0.5
# A smaller norm says nothing about the scale of useful updates.
_NEGLIGIBLE_NORM: Final = 1e-4


class MergeInput(msgspec.Struct, frozen=True, gc=False):
    example_count: int
    norm: float
    staleness: int
    # Submitted through the API, not by the clinic's trainer.
    is_external: bool = False


class Coefficient(msgspec.Struct, frozen=True, gc=False):
    value: float  # in (0, 1]
    clip_factor: float  # below 1 if the contribution's norm was clipped


class NormHistory(msgspec.Struct, frozen=True, gc=False):
    """What earlier merges of a lineage say about the norm of its updates."""

    # 0 if unknown.
    typical_norm: float = 0.0
    # Once trainers have defined `typical_norm`, API contributions no longer change it.
    is_from_trainers: bool = False
    # The number of recent API outliers. It decays with each merge of an ordinary contribution.
    outlier_count: float = 0.0


NO_HISTORY: Final = NormHistory()


class NormContext(NamedTuple):
    lineage: NormHistory = NO_HISTORY
    network: NormHistory = NO_HISTORY
    element_count: float = math.inf

    @property
    def max_norm(self) -> float:
        """No useful update changes every weight by more than 1."""
        return math.sqrt(self.element_count)


def summarise_histories(histories: Iterable[NormHistory]) -> NormHistory:
    """Return the network's history: the median over its lineages, of trainers' norms if there are any."""
    known = [history for history in histories if history.typical_norm]
    known = [history for history in known if history.is_from_trainers] or known
    if not known:
        return NO_HISTORY
    typical_norm = statistics.median_low(history.typical_norm for history in known)
    return NormHistory(typical_norm, known[0].is_from_trainers)


def advance_history(inputs: Sequence[MergeInput], context: NormContext) -> NormHistory:
    """Return the lineage's history after a merge of `inputs`."""
    return _clip_norms(inputs, context)[1]


def compute_coefficients(
    inputs: Sequence[MergeInput], context: NormContext | None = None, max_scale: float = 2.0
) -> list[Coefficient]:
    """Weight by example count, scale the mean by up to `max_scale`, clip norms and discount staleness.

    A mean of many deltas is shorter than any of them, so it is scaled by the square root of the effective
    contributor count.
    """
    counts = [min(max(entry.example_count, 1), MAX_EXAMPLE_COUNT) for entry in inputs]
    count_limit = _MAX_COUNT_RATIO * statistics.median_low(counts)
    counts = [min(count, count_limit) for count in counts]
    scale = min(max_scale / sum(counts), 1 / math.hypot(*counts))
    clip_factors, _ = _clip_norms(inputs, context or NormContext())
    return [
        Coefficient(min(1.0, scale * count) * factor / math.sqrt(1 + entry.staleness), factor)
        for entry, count, factor in zip(inputs, counts, clip_factors, strict=True)
    ]


def compute_present_share(present_counts: Sequence[int], absent_counts: Iterable[int]) -> float:
    """Return the share of all examples in `present_counts`, which must have a positive sum."""
    present_count = sum(present_counts)
    count_limit = _MAX_COUNT_RATIO * present_count / len(present_counts)
    return present_count / (present_count + sum(min(count, count_limit) for count in absent_counts))


def _clip_norms(inputs: Sequence[MergeInput], context: NormContext) -> tuple[list[float], NormHistory]:
    typical_norm, is_from_trainers = _estimate_typical_norm(inputs, context)
    limit, outlier_count = _CLIP_RATIO * typical_norm or math.inf, context.lineage.outlier_count
    # Where all contributions come through the API, a large one may only have changed the usual scale.
    outlier_limit = _OUTLIER_RATIO * typical_norm if is_from_trainers else _CLIP_RATIO * context.max_norm
    factors = []
    for entry in inputs:
        if entry.is_external and entry.norm > max(outlier_limit, _NEGLIGIBLE_NORM):
            # Equally clipped outliers would add up over merges. This series converges.
            outlier_count += 1
            factors.append(typical_norm / entry.norm / outlier_count**2)
        else:
            factors.append(limit / entry.norm if entry.norm > limit else 1.0)
    if any(entry.is_external != is_from_trainers and entry.norm <= limit for entry in inputs):
        outlier_count *= _OUTLIER_COUNT_DECAY
    return factors, NormHistory(typical_norm, is_from_trainers, outlier_count)


def _estimate_typical_norm(inputs: Sequence[MergeInput], context: NormContext) -> tuple[float, bool]:
    """Return the median norm, held near the history, or 0 if unknown; and whether trainers define it."""
    lineage, network = context.lineage, context.network
    measurable = [entry for entry in inputs if entry.norm > _NEGLIGIBLE_NORM]
    is_from_trainers = network.is_from_trainers or any(not entry.is_external for entry in measurable)
    norms = [entry.norm for entry in measurable if entry.is_external != is_from_trainers]
    lineage_norm = lineage.typical_norm if lineage.is_from_trainers == is_from_trainers else 0.0
    network_norm = network.typical_norm if network.is_from_trainers == is_from_trainers else 0.0
    max_norm = context.max_norm
    if not is_from_trainers:
        norms = [norm for norm in norms if norm <= _CLIP_RATIO * max_norm]
    is_small = len(norms) < _MIN_MEDIAN_COUNT
    previous = lineage_norm or (network_norm if is_small else 0.0)
    if not norms:
        return previous or (max_norm if measurable else 0.0), is_from_trainers
    if not previous:
        return min(statistics.median_high(norms), max_norm), is_from_trainers
    upper = _MAX_GROWTH * previous
    if is_small and is_from_trainers:
        # One diverging trainer cannot raise its lineage's bound far above the other lineages'.
        upper = min(_MAX_SMALL_COHORT_GROWTH * previous, max(previous, _MAX_GROWTH * network_norm))
    # The history breaks the tie between two contributions.
    median = statistics.median_low([*norms, previous] if len(norms) == 2 else norms)
    return min(max(median, _MAX_DECAY * previous), upper, max_norm), is_from_trainers
