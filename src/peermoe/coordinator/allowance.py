"""Tracks a period's metered bytes against what the budget leaves for optional traffic. No I/O."""

from collections import Counter
from collections.abc import Callable

from peermoe.coordinator.budget import Budget


class Allowance:
    """Shared updates, history copies, clients' requests and reconnections are optional. A whole round's
    commits and probes must still fit after them, whenever in the period they come."""

    def __init__(
        self, get_budget: Callable[[], Budget], total_bytes: int, now: float, used_bytes: int = 0
    ) -> None:
        """`total_bytes` is the meter's reading, and `used_bytes` what earlier epochs used of this period."""
        self.get_budget = get_budget
        self.period_started_at = now
        self._total_bytes = total_bytes
        self._period_start_bytes = total_bytes - used_bytes
        self._unmetered_bytes = 0
        self._granted_bytes: Counter[str] = Counter()

    @property
    def used_bytes(self) -> int:
        return self._total_bytes - self._period_start_bytes

    def record_reading(self, total_bytes: int) -> None:
        self._total_bytes, self._unmetered_bytes = total_bytes, 0

    def start_period(self, total_bytes: int, now: float) -> None:
        self.record_reading(total_bytes)
        self.period_started_at, self._period_start_bytes = now, total_bytes
        self._granted_bytes.clear()

    def count_optional_bytes(self) -> float:
        """Return how many more bytes optional traffic may use."""
        return self.get_budget().optional_bytes - self.used_bytes - self._unmetered_bytes

    def settle_reconnection(self, unmetered_bytes: int) -> bool:
        """Return whether the reconnection fits, and count it in any case."""
        budget = self.get_budget()
        self._period_start_bytes -= min(unmetered_bytes, 4 * budget.max_debt_bytes)
        return self.count_optional_bytes() + budget.settlement_bytes > 0

    def grant_credit(self, clinic: str, expected_bytes: int) -> int:
        """Return the bytes that `clinic` may spend on requests. `expected_bytes` are not metered yet.

        The budget reserves each clinic's first grant of a period. A further grant is made only if the
        clinic's total stays below the optional bytes that remain, so that one clinic cannot use all of them.
        """
        byte_count, granted_bytes = self.get_budget().credit_bytes, self._granted_bytes[clinic]
        if granted_bytes and granted_bytes + byte_count > self.count_optional_bytes() - expected_bytes:
            return 0
        self._unmetered_bytes += byte_count if granted_bytes else 0
        self._granted_bytes[clinic] += byte_count
        return byte_count
