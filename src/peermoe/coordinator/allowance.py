"""Tracks a period's metered bytes against what the budget leaves for optional traffic. No I/O."""

from collections.abc import Callable

from peermoe.coordinator.budget import Budget

# Covers the bytes that pass between two readings of the meter.
_MARGIN_SHARE = 0.1
_MAX_API_SHARE = 0.7


class Allowance:
    """Shared updates and API requests are optional. A whole round's commits and probes must still fit
    after them, whenever in the period they come."""

    def __init__(self, get_budget: Callable[[], Budget], total_bytes: int, now: float) -> None:
        self.period_started_at = now
        self.total_bytes = total_bytes
        self._get_budget = get_budget
        self._period_start_bytes = total_bytes

    def start_period(self, total_bytes: int, now: float) -> None:
        self.period_started_at = now
        self.total_bytes = self._period_start_bytes = total_bytes

    def count_optional_bytes(self) -> float:
        """Return how many more bytes optional traffic may use."""
        budget = self._get_budget()
        limit = (1 - _MARGIN_SHARE) * budget.spare_bytes - budget.probe_bytes
        return limit - (self.total_bytes - self._period_start_bytes)

    def is_api_throttled(self, expected_bytes: int) -> bool:
        """`expected_bytes` are accepted, but not metered yet."""
        used_bytes = self.total_bytes - self._period_start_bytes + expected_bytes
        is_mostly_used = used_bytes > _MAX_API_SHARE * self._get_budget().allowance_bytes
        return is_mostly_used or expected_bytes > self.count_optional_bytes()
