"""Durations that several parts of a node share, in seconds. See journal/durations.md.

Those below a second derive from the failure detector's tick, in `transport.liveness`.
"""

import statistics
from collections import deque
from typing import Final

# How often a condition that raises no event is checked, and the first delay of a back-off.
POLL_S: Final = 1.0
# A healthy exchange between nodes takes less, even under load. A longer one suggests a pause or an outage.
STALL_S: Final = 2.0
# Work that nobody waits for is held back this long, to share a frame, an fsync or a timer.
DEFERRAL_S: Final = 2.5
# One connection attempt, disk write or commit has failed after this long.
OPERATION_TIMEOUT_S: Final = 10.0
# The limit for a whole HTTP request, which may include a connection, a write and a commit.
HTTP_TIMEOUT_S: Final = 3 * OPERATION_TIMEOUT_S
# A clinic dials an unreachable peer at least this often.
MAX_PEER_REDIAL_S: Final = 30.0
# Timers do not follow a clock that is set or a machine that is suspended, so no sleep is longer.
MAX_SLEEP_S: Final = 3600.0

_TIMEOUT_RATIO, _MIN_TIMEOUT_S = 2.5, 0.35
_SAMPLE_COUNT = 24


class AdaptiveTimeout:
    """When a small transfer turns to another peer: after a multiple of the recent median duration."""

    def __init__(self) -> None:
        self._durations_s = deque([STALL_S / _TIMEOUT_RATIO], maxlen=_SAMPLE_COUNT)

    def record_duration(self, duration_s: float) -> None:
        self._durations_s.append(duration_s)

    def compute_timeout_s(self) -> float:
        return max(_TIMEOUT_RATIO * statistics.median(self._durations_s), _MIN_TIMEOUT_S)
