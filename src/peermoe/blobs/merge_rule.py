"""The coefficient of each contribution in a merge. See journal/merge-rule.md."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Final, NamedTuple

import msgspec

# An example count is self-reported, so a clinic counts for at most this many times the median clinic.
MAX_COUNT_RATIO: Final = 10
MAX_EXAMPLE_COUNT: Final = 10**9
_MAX_SCALE: Final = 2.0
_CLIP_RATIO: Final = 3.0
# An API contribution above this multiple of the trainers' typical norm is an outlier.
_OUTLIER_RATIO: Final = 2.0
_OUTLIER_COUNT_DECAY: Final = 0.9
# In typical norms, what one clinic may add to a merge even if an equal share is less: of all trainers, of
# few of them, and through the API. See journal/faulty-clinic.md.
_COMMON_INFLUENCE_LIMIT, _RARE_INFLUENCE_LIMIT, _API_INFLUENCE_LIMIT = 0.1, 0.4, 0.02
# The median of fewer clinics can be an outlier.
_MIN_MEDIAN_COUNT: Final = 3
# Factors by which one merge can change a lineage's typical norm.
_MAX_GROWTH, _MAX_SMALL_COHORT_GROWTH, _MAX_DECAY = 3.0, 1.5, 0.5
# A smaller norm says nothing about the scale of useful updates.
_NEGLIGIBLE_NORM: Final = 1e-4
# Bounds API contributions until the trainers' first merge. See journal/final-refusals.md.
_ASSUMED_TRAINER_NORM: Final = 1.0


class MergeInput(msgspec.Struct, frozen=True, gc=False):
    clinic: str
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
    # Whether any clinic trains, even if none of its work is merged yet.
    has_trainers: bool = False
    trainer_count: int = 0

    @property
    def max_norm(self) -> float:
        """No useful update changes every weight by more than 1."""
        return math.sqrt(self.element_count)


class MergeScale(NamedTuple):
    """All that a contribution's coefficient takes from the other clinics of its merge."""

    clinic_count: int
    count_limit: int
    # The coefficient of one example.
    example_weight: float
    # Those of the next `NormHistory`.
    typical_norm: float
    is_from_trainers: bool


def summarise_histories(histories: Iterable[NormHistory]) -> NormHistory:
    """Return the network's history: the median over its lineages, of trainers' norms if there are any."""
    known = [history for history in histories if history.typical_norm]
    known = [history for history in known if history.is_from_trainers] or known
    if not known:
        return NO_HISTORY
    typical_norm = statistics.median_low([history.typical_norm for history in known])
    return NormHistory(typical_norm, known[0].is_from_trainers)


def advance_history(
    inputs: Sequence[MergeInput], context: NormContext, scale: MergeScale | None = None
) -> NormHistory:
    """Return the lineage's history after a merge of `inputs`, whose `scale` may be known."""
    return _clip_norms(inputs, context, scale or measure_scale(inputs, context))[1]


def measure_scale(
    inputs: Sequence[MergeInput], context: NormContext, max_scale: float = _MAX_SCALE
) -> MergeScale:
    totals = _count_examples(inputs)[1]
    count_limit = _compute_count_limit(totals)
    weights = [total if total < count_limit else count_limit for total in totals.values()]
    example_weight = min(max_scale / sum(weights), 1 / math.hypot(*weights))
    return MergeScale(len(totals), count_limit, example_weight, *_estimate_typical_norm(inputs, context))


def compute_coefficients(
    inputs: Sequence[MergeInput],
    context: NormContext | None = None,
    max_scale: float = _MAX_SCALE,
    limits_influence: bool = True,
    scale: MergeScale | None = None,
) -> list[Coefficient]:
    """Weight by example count, scale the mean by up to `max_scale`, clip norms and discount staleness.

    A mean of many deltas is shorter than any of them, so it is scaled by the square root of the effective
    clinic count. A clinic's contributions, one on each base, share its weight.

    With the whole merge's `scale`, `inputs` may be all contributions of only some of its clinics.
    """
    context = context or NormContext()
    scale = scale or measure_scale(inputs, context, max_scale)
    clinic_count, count_limit, example_weight = scale[:3]
    (counts, totals), (clip_factors, history) = _count_examples(inputs), _clip_norms(inputs, context, scale)
    values = []
    # A comparison takes a fifth of the time of `min`.
    for entry, count, factor in zip(inputs, counts, clip_factors, strict=True):
        total = totals[entry.clinic]
        share = example_weight * (total if total < count_limit else count_limit)
        value = (share if share < 1 else 1.0) * (count / total) * factor
        values.append(value / math.sqrt(1 + entry.staleness) if entry.staleness else value)
    if limits_influence and history.is_from_trainers:
        typical_norm = history.typical_norm or _ASSUMED_TRAINER_NORM
        # An API delta can reach an expert that no trainer corrects, so it counts as one among all trainers.
        api_share = max(1 / max(context.trainer_count, 1), _API_INFLUENCE_LIMIT)
        values = _limit_influence(inputs, values, api_share * typical_norm, is_api_only=True)
        equal_share = min(max_scale / clinic_count, 1 / math.sqrt(clinic_count))
        rarity = max(context.trainer_count / clinic_count, 1)
        share = max(equal_share, min(rarity * _COMMON_INFLUENCE_LIMIT, _RARE_INFLUENCE_LIMIT))
        values = _limit_influence(inputs, values, share * typical_norm)
    return list(map(Coefficient, values, clip_factors))


def _limit_influence(
    inputs: Sequence[MergeInput], values: list[float], limit: float, is_api_only: bool = False
) -> list[float]:
    """Return `values`, lowered until no clinic's sum of value x norm exceeds `limit`."""
    influences: dict[str, float] = {}
    for entry, value in zip(inputs, values, strict=True):
        if entry.is_external or not is_api_only:
            influences[entry.clinic] = influences.get(entry.clinic, 0.0) + value * entry.norm
    if max(influences.values(), default=0.0) <= limit:
        return values
    return [
        value * (limit / influences[entry.clinic])
        if (entry.is_external or not is_api_only) and influences[entry.clinic] > limit
        else value
        for entry, value in zip(inputs, values, strict=True)
    ]


def compute_present_share(present: Iterable[tuple[str, int]], absent: Iterable[tuple[str, int]]) -> float:
    """Return the share of all examples in `present`. Each item is a clinic and a positive example count."""
    present_totals = _sum_clinic_counts(present)
    count_limit = _compute_count_limit(present_totals)
    present_count, absent_count = (
        sum([total if total < count_limit else count_limit for total in totals.values()])
        for totals in (present_totals, _sum_clinic_counts(absent))
    )
    return present_count / (present_count + absent_count)


def _count_examples(inputs: Sequence[MergeInput]) -> tuple[list[int], dict[str, int]]:
    """Return the count of each input, and the total of each clinic."""
    counts = [entry.example_count for entry in inputs]
    if min(counts) < 1 or max(counts) > MAX_EXAMPLE_COUNT:
        counts = [min(max(count, 1), MAX_EXAMPLE_COUNT) for count in counts]
    return counts, _sum_clinic_counts(zip([entry.clinic for entry in inputs], counts, strict=True))


def _sum_clinic_counts(counts: Iterable[tuple[str, int]]) -> dict[str, int]:
    totals: dict[str, int] = {}
    for clinic, count in counts:
        totals[clinic] = totals[clinic] + count if clinic in totals else count
    return totals


def _compute_count_limit(totals: dict[str, int]) -> int:
    return MAX_COUNT_RATIO * statistics.median_low(totals.values())


def _clip_norms(
    inputs: Sequence[MergeInput], context: NormContext, scale: MergeScale
) -> tuple[list[float], NormHistory]:
    measured_norm, is_from_trainers = scale.typical_norm, scale.is_from_trainers
    typical_norm = measured_norm or (_ASSUMED_TRAINER_NORM if is_from_trainers else 0.0)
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
    return factors, NormHistory(measured_norm, is_from_trainers, outlier_count)


def _estimate_typical_norm(inputs: Sequence[MergeInput], context: NormContext) -> tuple[float, bool]:
    """Return the median clinic's norm, held near the history, or 0; and whether trainers define it."""
    lineage, network = context.lineage, context.network
    measurable = [entry for entry in inputs if entry.norm > _NEGLIGIBLE_NORM]
    is_from_trainers = (
        context.has_trainers or network.is_from_trainers or any(not entry.is_external for entry in measurable)
    )
    lineage_norm = lineage.typical_norm if lineage.is_from_trainers == is_from_trainers else 0.0
    network_norm = network.typical_norm if network.is_from_trainers == is_from_trainers else 0.0
    max_norm = context.max_norm
    clinic_norms = defaultdict(list)
    for entry in measurable:
        if entry.is_external != is_from_trainers and (
            is_from_trainers or entry.norm <= _CLIP_RATIO * max_norm
        ):
            clinic_norms[entry.clinic].append(entry.norm)
    norms = [
        sorted(values)[len(values) // 2] if len(values) > 1 else values[0] for values in clinic_norms.values()
    ]
    is_small = len(norms) < _MIN_MEDIAN_COUNT
    previous = lineage_norm or (network_norm if is_small else 0.0)
    if not norms:
        return previous or (max_norm if measurable and not is_from_trainers else 0.0), is_from_trainers
    if not previous:
        return min(statistics.median_high(norms), max_norm), is_from_trainers
    upper = _MAX_GROWTH * previous
    if is_small and is_from_trainers:
        # One diverging trainer cannot raise its lineage's bound far above the other lineages'.
        upper = min(_MAX_SMALL_COHORT_GROWTH * previous, max(previous, _MAX_GROWTH * network_norm))
    # The history breaks the tie between two clinics.
    median = statistics.median_low([*norms, previous] if len(norms) == 2 else norms)
    return min(max(median, _MAX_DECAY * previous), upper, max_norm), is_from_trainers
