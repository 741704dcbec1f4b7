"""Decides from paired counts whether a release is significantly worse. See journal/release-gate.md."""

import math
from collections.abc import Mapping
from typing import Final

import msgspec

from peermoe.model.evaluation import PairedCounts

# One-sided, for each measure: over all notes, and divided among the clinics.
_SIGNIFICANCE_LEVEL: Final = 0.025
# Above this many differing notes, the normal approximation replaces the binomial sum.
_MAX_EXACT_COUNT: Final = 200


def list_regressions(counts: Mapping[str, PairedCounts]) -> list[str]:
    """Describe where McNemar's test finds more new errors than fixed ones."""
    total = PairedCounts(*map(sum, zip(*map(msgspec.structs.astuple, counts.values()), strict=True)))
    tests = [(f"at {name}", item, _SIGNIFICANCE_LEVEL / len(counts)) for name, item in counts.items()]
    if len(counts) > 1:
        tests.insert(0, ("overall", total, _SIGNIFICANCE_LEVEL))
    return [
        f"{subject}, {new_count} notes are newly {measure}, and {fixed_count} no longer"
        for subject, item, level in tests
        for measure, new_count, fixed_count in (
            ("under-triaged", item.new_under_triage_count, item.fixed_under_triage_count),
            ("wrong", item.new_error_count, item.fixed_error_count),
        )
        if _compute_p_value(new_count, fixed_count) < level
    ]


def _compute_p_value(new_count: int, fixed_count: int) -> float:
    count = new_count + fixed_count
    if count > _MAX_EXACT_COUNT:
        return math.erfc((new_count - fixed_count - 1) / math.sqrt(2 * count)) / 2
    return sum(math.comb(count, index) for index in range(fixed_count + 1)) / (1 << count)
