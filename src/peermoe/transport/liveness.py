"""Failure detection by probing silent connections, with a timeout that follows measured round trips."""

from collections import deque

TICK_S = 0.1

_BASE_TIMEOUT_S = 0.6
# A longer delay is a pause, not load, and must not raise the timeout.
_MAX_SAMPLE_S = 3.0


class RoundTripEstimator:
    """Shared by a node's connections, so that load on the node or its link raises all their timeouts."""

    def __init__(self, sample_count: int) -> None:
        self._samples: deque[float] = deque(maxlen=sample_count)
        self._timeout_s: float | None = None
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
        return self._timeout_s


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
