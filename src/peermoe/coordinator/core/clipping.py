"""Reports the clinics whose contributions are clipped in consecutive merges of a lineage."""

from collections.abc import Iterable
from typing import Final

from peermoe.coordinator.core.context import Context

# A clinic's first update of an expert is often clipped, and its second sometimes.
_MIN_REPORTED_COUNT: Final = 3


class ClippingMonitor:
    def __init__(self, context: Context) -> None:
        self._context = context
        # lineage -> clinic -> consecutive merges that have clipped it
        self._counts: dict[int, dict[str, int]] = {}

    def record_merge(self, expert: int, lineage: int, clipped_ids: Iterable[str]) -> None:
        fleet, previous = self._context.fleet, self._counts.get(lineage, {})
        clinics = (contribution_id.partition(":")[0] for contribution_id in clipped_ids)
        self._counts[lineage] = counts = {clinic: previous.get(clinic, 0) + 1 for clinic in clinics}
        for clinic, count in counts.items():
            if count >= _MIN_REPORTED_COUNT and (member := fleet.members.get(clinic)):
                message = f"its norm was clipped in the last {count} merges of expert {expert}"
                fleet.record_problem(member, self._context.state.round_number, "repeatedly_clipped", message)
