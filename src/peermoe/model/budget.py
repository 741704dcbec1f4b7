"""The time that a round's training may take. See journal/training-tail.md."""

import math
from collections.abc import Callable
from typing import Final


class TrainingBudget:
    """It starts at its creation."""

    def __init__(self, get_time: Callable[[], float], duration_s: float) -> None:
        self._get_time, self._started_at, self._duration_s = get_time, get_time(), duration_s

    def measure_elapsed_s(self) -> float:
        return self._get_time() - self._started_at

    def allows_step(self, step_s: float) -> bool:
        return self.measure_elapsed_s() + step_s <= self._duration_s


UNLIMITED_BUDGET: Final = TrainingBudget(lambda: 0.0, math.inf)
