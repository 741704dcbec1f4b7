"""Reports the clinics whose contributions are clipped in consecutive merges of a lineage."""

import math
import statistics
from collections.abc import Mapping
from typing import Final

from peermoe.blobs.merge_rule import MAX_COUNT_RATIO
from peermoe.coordinator.core.context import Context
from peermoe.ledger.records import VersionCommitted

# A clinic's first update of an expert is often clipped, and its second sometimes.
_MIN_REPORTED_COUNT: Final = 3


class ClippingMonitor:
    def __init__(self, context: Context) -> None:
        self._context = context
        # lineage -> clinic -> consecutive merges that have clipped it
        self._counts: dict[int, dict[str, int]] = {}

    def record_merge(self, record: VersionCommitted, clip_factors: Mapping[str, float]) -> None:
        """`clip_factors` has the identifiers of the clipped contributions."""
        expert, lineage = record.expert, record.lineage
        fleet, previous = self._context.fleet, self._counts.get(lineage, {})
        clinics = self._list_outliers(record, clip_factors) if clip_factors else ()
        self._counts[lineage] = counts = {clinic: previous.get(clinic, 0) + 1 for clinic in clinics}
        for clinic, count in counts.items():
            if count >= _MIN_REPORTED_COUNT and (member := fleet.members.get(clinic)):
                message = f"its norm was clipped in the last {count} merges of expert {expert}"
                fleet.record_problem(member, self._context.state.round_number, "repeatedly_clipped", message)

    def _list_outliers(self, record: VersionCommitted, clip_factors: Mapping[str, float]) -> list[str]:
        """A pass of SGD or Adam over n times the examples has the root of n times the norm."""
        members, counts = self._context.fleet.members, {}
        for key in (entry.contribution_id for entry in record.contributions):
            member = members.get(key.partition(":")[0])
            counts[key] = max(member.example_counts.get(record.expert, 1), 1) if member else 1
        median_count = statistics.median_low(counts.values() or [1])
        return [
            key.partition(":")[0]
            for key, factor in clip_factors.items()
            if factor * math.sqrt(min(counts.get(key, 1) / median_count, MAX_COUNT_RATIO)) < 1
        ]
