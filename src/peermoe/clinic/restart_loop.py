"""Slows a clinic's restart loop in a long outage, during which no round refills the byte allowance."""

from peermoe.clinic.reconnect_record import ReconnectRecord
from peermoe.protocol.reconnects import ReconnectRateLimiter

RECORD_INTERVAL_S = 5.0
# A loop is this many uncovered processes in a row, each with an uptime under this limit.
_LOOP_LENGTH, _MAX_UPTIME_S = 8, 900.0
_UPTIME_RATIO = 1.5


class RestartLoop:
    def __init__(self, record: ReconnectRecord, started_at: float) -> None:
        """`started_at` is the Unix time at which this process started."""
        self._record, self._started_at = record, started_at
        self._previous_started_at, self._has_dialled = record.process_started_at, False
        is_loop = all(uptime_s < _MAX_UPTIME_S for uptime_s in record.loop_uptimes_s)
        self._uptimes_s = record.loop_uptimes_s if is_loop else ()

    def compute_delay(self, limiter: ReconnectRateLimiter, byte_count: int) -> float:
        """Return the uptime from which this process may dial. `byte_count` is the cost of its handshakes.

        It dials once the outage's budget admits that, or once it has outlived its predecessors.
        """
        if len(self._uptimes_s) < _LOOP_LENGTH:
            return 0.0
        loop_s = self._previous_started_at - self._record.loop_started_at
        admitted_at = self._previous_started_at + limiter.compute_outage_interval(loop_s, byte_count)
        return min(admitted_at - self._started_at, _UPTIME_RATIO * max(self._uptimes_s))

    def record_attempt(self) -> None:
        if not self._uptimes_s:
            self._record.loop_started_at = self._started_at
        self._record.process_started_at, self._has_dialled = self._started_at, True

    def record_uptime(self, uptime_s: float, was_covered: bool) -> None:
        """Call this before each write of the record."""
        if was_covered:
            self._record.loop_uptimes_s = ()
        elif self._has_dialled:
            self._record.loop_uptimes_s = (*self._uptimes_s, uptime_s + RECORD_INTERVAL_S)[-_LOOP_LENGTH:]
