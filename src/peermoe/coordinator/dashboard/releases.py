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
    worse_count: int
    # Of those with a promotion: the pending ones, then the worse ones, then others.
    clinics: list[ClinicRelease]


def describe_clinic_release(clinic: ClinicView, comparison: ChannelComparison | None) -> ClinicRelease:
    result = ClinicRelease(clinic.name, clinic.promoted_release, clinic.served_release)
    if comparison and comparison.release == clinic.served_release:
        approved, latest = comparison.accuracies
        result.accuracy = RatePair(approved, latest, approved - latest > _MIN_DIFFERENCE)
        if comparison.under_triage_rates:
            approved, latest = comparison.under_triage_rates
            result.under_triage = RatePair(approved, latest, latest - approved > _MIN_DIFFERENCE)
    return result


def summarise_releases(clinics: Sequence[ClinicRelease]) -> ReleaseSummary:
    ordered = sorted(clinics, key=lambda clinic: (not clinic.is_pending, not clinic.is_worse, clinic.name))
    return ReleaseSummary(
        Counter(sorted(clinic.served_release for clinic in clinics if clinic.served_release)),
        sum(clinic.is_pending for clinic in clinics),
        sum(clinic.is_worse for clinic in clinics),
        ordered[:_MAX_LISTED_COUNT],
    )
