"""Tells whether the fleet is still returning after an outage of the coordinator's own link."""

import math

from peermoe.coordinator.core.fleet import Fleet
from peermoe.durations import OPERATION_TIMEOUT_S

# A round is delayed for at most this share of the interval, and this long.
_MAX_INTERVAL_SHARE, _MAX_WAIT_S = 0.2, 240.0


class ReconnectionWindow:
    def __init__(self, fleet: Fleet, interval_s: float) -> None:
        self._fleet = fleet
        self._max_wait_s = min(_MAX_INTERVAL_SHARE * interval_s, _MAX_WAIT_S)
        self._started_at = self._ends_at = -math.inf
        self._returned_names: set[str] = set()
        # After a short outage, the clinics that do not return at once are probably down.
        self._awaits_all = False

    def record_return(self, name: str, redial_s: float) -> None:
        """Clinics with the same outage may need `redial_s` longer."""
        now = self._fleet.now
        if now > self._ends_at:
            self._started_at, self._returned_names, self._awaits_all = now, set(), False
        self._awaits_all |= redial_s > OPERATION_TIMEOUT_S
        self._returned_names.add(name)
        self._ends_at = min(max(self._ends_at, now + redial_s), self._started_at + self._max_wait_s)

    def is_open(self, clinic_count: int) -> bool:
        """With back-to-back rounds it never is, because a clinic that misses one loses nothing."""
        fleet = self._fleet
        live_count = len(fleet.members) - len(fleet.absent_names)
        if not (self._max_wait_s and live_count):
            return bool(self._max_wait_s)
        missing_count = clinic_count - live_count
        if fleet.now >= self._ends_at:
            return False
        # A clinic that has returned and is absent again has a fault of its own.
        absent_again_count = len(self._returned_names & fleet.absent_names)
        tolerated_count = max(1, clinic_count // 10)
        if self._awaits_all:
            tolerated_count = min(tolerated_count, absent_again_count)
        return (
            missing_count > tolerated_count
            and 2 * (missing_count + len(self._returned_names) - absent_again_count) > clinic_count
        )
