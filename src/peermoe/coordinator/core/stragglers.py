"""How long a phase of a round waits for clinics that are live but slow. See journal/round-tail.md."""

import math

# The finished clinics show how long the work takes once they outnumber the others by this ratio.
_FINISHED_RATIO = 9
# Scheduling noise alone delays a clinic by up to this much.
_MIN_GRACE_S = 1.5


class StragglerTimer:
    """Expires at three times the duration of the fastest 90% of the clinics, not before `next_round_at`."""

    def __init__(self, started_at: float, next_round_at: float) -> None:
        self._started_at = started_at
        self._next_round_at = next_round_at
        self._deadline = math.inf

    def has_expired(self, now: float, finished_count: int, awaited_count: int) -> bool:
        if self._deadline == math.inf and finished_count >= _FINISHED_RATIO * max(awaited_count, 1):
            self._deadline = now + max(2 * (now - self._started_at), _MIN_GRACE_S)
        return now >= max(self._deadline, self._next_round_at)
