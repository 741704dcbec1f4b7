"""Failure detection by probing silent connections, with a timeout that follows measured round trips."""

import math
from collections import deque

TICK_S = 0.1

_BASE_TIMEOUT_S = 0.6
# A longer delay is a pause, not load, and must not raise the timeout.
_MAX_SAMPLE_S = 3.0
# A peer is suspected after this much silence, and stalled only after the timeout.
SUSPICION_S = 0.35
_MIN_OVERLOAD_COUNT = 3
_OVERLOAD_MEMORY_S = 2.0


class RoundTripEstimator:
    """Shared by a node's connections, so that load on the node or its link raises all their timeouts."""

    def __init__(self, sample_count: int) -> None:
        self._samples: deque[float] = deque(maxlen=sample_count)
        self._timeout_s: float | None = None
        self._overloaded_until = -math.inf
        self._factor = 1
        # When any connection last received a byte.
        self.heard_at = 0.0

    def add_sample(self, seconds: float) -> None:
        if seconds < _MAX_SAMPLE_S:
            self._samples.append(seconds)
            self._timeout_s = None

    def compute_timeout(self) -> float:
        if self._timeout_s is None:
            samples = sorted(self._samples) or [0.0]
            self._timeout_s = _BASE_TIMEOUT_S + 2 * samples[(len(samples) - 1) * 9 // 10]
        return self._factor * self._timeout_s

    def note_suspects(self, now: float, suspect_count: int, max_expected_count: float, factor: int) -> None:
        """Pauses are independent, so many silent peers at once mean overload, which hedging would worsen."""
        if suspect_count >= max(_MIN_OVERLOAD_COUNT, max_expected_count):
            self._overloaded_until = now + _OVERLOAD_MEMORY_S
        self._factor = factor if now < self._overloaded_until else 1


class Lease:
    """One connection's liveness. Any received byte renews it."""

    __slots__ = ("_estimator", "_probed_at", "renewed_at", "unanswered_s")

    def __init__(self, estimator: RoundTripEstimator, now: float) -> None:
        self._estimator = estimator
        self._probed_at: float | None = None
        self.renewed_at = now
        self.unanswered_s = 0.0

    @property
    def is_probing(self) -> bool:
        return self._probed_at is not None

    def renew(self, now: float) -> None:
        if self._probed_at is not None:
            self._estimator.add_sample(now - self._probed_at)
            self._probed_at = None
            self.unanswered_s = 0.0
        self.renewed_at = self._estimator.heard_at = now

    def advance_tick(self, now: float, probe_after_s: float) -> bool:
        """Return True if a probe is due.

        Silence is counted in ticks, not on the clock: while this process is itself paused or starved of
        CPU, an answer may be waiting unread.
        """
        if self._probed_at is not None:
            self.unanswered_s += TICK_S
        elif now - self.renewed_at >= probe_after_s:
            self._probed_at = now
            return True
        return False
