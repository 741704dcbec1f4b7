"""Which release each clinic serves, and how the newest model compares with it there. Pure functions."""

from collections import Counter
from collections.abc import Sequence
from typing import Final

import msgspec

from peermoe.protocol.reports import ChannelComparison, ClinicView

_MAX_LISTED_COUNT: Final = 50
# A smaller difference is one or two test notes at most clinics.
_MIN_DIFFERENCE: Final = 0.02


class RatePair(msgspec.Struct):
    approved: float
    latest: float
    is_worse: bool


class ClinicRelease(msgspec.Struct):
    name: str
    promoted_release: str | None
    served_release: str | None
    # None until a round has scored the served release.
    accuracy: RatePair | None = None
    under_triage: RatePair | None = None
    comparison_round: int | None = None
    # Whether a later round or a rollback has followed `comparison_round`.
    is_outdated: bool = False

    @property
    def is_pending(self) -> bool:
        return self.served_release != self.promoted_release

    @property
    def is_worse(self) -> bool:
        return any(pair and pair.is_worse for pair in (self.accuracy, self.under_triage))


class ReleaseSummary(msgspec.Struct):
    # release -> the clinics that serve it
    serving_counts: dict[str, int]
    pending_count: int
    # The clinics with a current comparison, and those of them at which the newest model is worse.
    compared_count: int
    worse_count: int
    outdated_count: int
    uncompared_count: int
    # Of those with a promotion: the pending ones, then the worse, the outdated and the uncompared ones.
    clinics: list[ClinicRelease]


def _exceeds_min_difference(difference: float) -> bool:
    # Without rounding, 0.52 - 0.5 exceeds 0.02.
    return round(difference, 9) > _MIN_DIFFERENCE


def describe_clinic_release(
    clinic: ClinicView, comparison: ChannelComparison | None, round_number: int | None, is_outdated: bool
) -> ClinicRelease:
    result = ClinicRelease(clinic.name, clinic.promoted_release, clinic.served_release)
    if comparison and comparison.release == clinic.served_release:
        # A name can be promoted again, with another personal fit or other weights.
        versions = {comparison.version, clinic.served_version} - {None}
        result.comparison_round, result.is_outdated = round_number, is_outdated or len(versions) > 1
        approved, latest = comparison.accuracies
        result.accuracy = RatePair(approved, latest, _exceeds_min_difference(approved - latest))
        if comparison.under_triage_rates:
            approved, latest = comparison.under_triage_rates
            result.under_triage = RatePair(approved, latest, _exceeds_min_difference(latest - approved))
    return result


def summarise_releases(clinics: Sequence[ClinicRelease]) -> ReleaseSummary:
    ordered = sorted(
        clinics, key=lambda c: (not c.is_pending, not c.is_worse, not c.is_outdated, bool(c.accuracy), c.name)
    )
    compared = [clinic for clinic in clinics if clinic.accuracy and not clinic.is_outdated]
    return ReleaseSummary(
        Counter(sorted(clinic.served_release for clinic in clinics if clinic.served_release)),
        sum(clinic.is_pending for clinic in clinics),
        len(compared),
        sum(clinic.is_worse for clinic in compared),
        sum(clinic.is_outdated for clinic in clinics),
        sum(not clinic.accuracy for clinic in clinics),
        ordered[:_MAX_LISTED_COUNT],
    )
