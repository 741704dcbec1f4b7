"""The back-off for reconnections that the coordinator's token bucket has not covered. No I/O.

Both ends of a connection apply it, so it holds whichever end restarts in a loop.
"""

import math
from collections.abc import Callable, Collection

from peermoe.ledger.records import NetworkCreated
from peermoe.model.layout import ModelLayout

# IP-level bytes of a SYN; of SYN and RST; of an attempt that ends within the handshake; of a whole handshake.
SYN_BYTES, REFUSED_BYTES, INTERRUPTED_BYTES, HANDSHAKE_BYTES = 60, 120, 800, 5000
# Before a handshake, if the stored counts appear current. They may still come from a filesystem snapshot.
MAX_ORDINARY_WAIT_S = 60.0
# A handshake that a coordinator without the ledger ends after the ClientHello.
POSTPONED_BYTES = 1100
# While a wait of a tenth of the outage grows from 0.1 s to its maximum.
EARLY_ATTEMPT_COUNT = 70

# Three handshakes, within these shares of one clinic's part of the allowance.
_BURST_BYTES = 16 << 10
_MIN_BURST_SHARE, _MAX_BURST_SHARE = 0.025, 0.08
# About the rate of a connected clinic's probes, within these shares.
_SYN_BYTES_PER_S = 100
_MIN_SYN_SHARE, _MAX_SYN_SHARE = 0.03, 0.2
# The part of `_MAX_SYN_SHARE` for early attempts. In a smaller network, `scale` leaves them more.
_MAX_EARLY_SHARE = 0.02
# An outage is long after this share of a period, and at least this time.
_LONG_OUTAGE_SHARE, _MIN_LONG_OUTAGE_S = 0.25, 900.0
# Of a clinic's part of the allowance, for each factor of e in a long outage's duration.
_OUTAGE_BYTES_SHARE = 0.02
# A clinic with this part of the allowance gets one restart for each factor of e in a loop's duration.
_LOOP_ALLOWANCE_BYTES, _MAX_LOOP_EXPONENT = 650e3, 1.6


def compute_clinic_allowance(genesis: NetworkCreated) -> float:
    return genesis.allowance_share * 2 * ModelLayout(genesis.model).model_bytes


def compute_burst_bytes(clinic_allowance: float) -> float:
    return min(max(_BURST_BYTES, _MIN_BURST_SHARE * clinic_allowance), _MAX_BURST_SHARE * clinic_allowance)


def compute_syn_bytes(clinic_allowance: float, period_s: float, scale: float) -> float:
    """Return the bytes of SYN packets that one clinic's new processes may send in `period_s`.

    The early attempts of an outage are additional, so the result leaves them a part of `_MAX_SYN_SHARE`.
    """
    max_bytes = _MAX_SYN_SHARE * clinic_allowance
    early_bytes = min(EARLY_ATTEMPT_COUNT * REFUSED_BYTES, _MAX_EARLY_SHARE * clinic_allowance)
    byte_count = max(_SYN_BYTES_PER_S * period_s, _MIN_SYN_SHARE * clinic_allowance)
    # They replace the clinic's probes, so they shrink less than the bursts.
    return min(min(2 * scale, 1) * min(byte_count, max_bytes), max_bytes - early_bytes)


class ReconnectRateLimiter:
    """Allows each key one burst, and as many bytes again in each `period_s`."""

    def __init__(
        self, clinic_allowance: float, round_interval_s: float, get_time: Callable[[], float]
    ) -> None:
        self._clinic_allowance = clinic_allowance
        # key -> the time at which its whole burst is available again
        self.refill_times: dict[str, float] = {}
        self._get_time = get_time
        # The interval and two long deadlines, until the active coordinator's value is known.
        self.period_s = 2 * round_interval_s + 60
        self.set_period(self.period_s)

    def set_period(self, period_s: float, scale: float = 1.0) -> None:
        """`scale` multiplies the burst and all rates; see `ByteLimits.backoff_scale`."""
        if period_s != self.period_s:
            used_bursts = self.get_used_bursts()
            self.period_s = period_s
            self.restore_used_bursts(used_bursts, elapsed_s=0)
        self.burst_bytes = scale * compute_burst_bytes(self._clinic_allowance)
        syn_bytes = compute_syn_bytes(self._clinic_allowance, period_s, scale)
        self.syn_interval_s = SYN_BYTES * period_s / syn_bytes

    def get_used_bursts(self) -> dict[str, float]:
        """Return each key's count in bursts, a unit that depends on neither the clock nor `period_s`."""
        return {key: self._get_refill_duration(key) / self.period_s for key in self.refill_times}

    def restore_used_bursts(self, used_bursts: dict[str, float], elapsed_s: float) -> None:
        start_time = self._get_time() - max(elapsed_s, 0)
        self.refill_times = {key: start_time + count * self.period_s for key, count in used_bursts.items()}

    def add_bytes(self, key: str, byte_count: int, pooled_count: int = 1) -> None:
        added_s = self.period_s * byte_count / self.burst_bytes
        # The cap limits `compute_delay` of `pooled_count` keys to about one period.
        refill_s = min(self._get_refill_duration(key) + added_s, 2 * pooled_count * self.period_s)
        self.refill_times[key] = self._get_time() + refill_s

    def compute_delay(self, keys: Collection[str]) -> float:
        """Return the seconds until the next connection of `keys`, which pool their bursts."""
        return max(sum(map(self._get_refill_duration, keys)) / len(keys) - self.period_s, 0)

    def compute_outage_interval(self, outage_s: float, byte_count: int) -> float:
        """Return the least interval at which one node may spend `byte_count`, `outage_s` into an outage.

        No round closes meanwhile, so the sum may grow only with the logarithm of `outage_s`.
        """
        excess_s = max(outage_s - max(_LONG_OUTAGE_SHARE * self.period_s, _MIN_LONG_OUTAGE_S), 0)
        return excess_s * byte_count / (_OUTAGE_BYTES_SHARE * self._clinic_allowance)

    def compute_loop_delay(self, downtime_s: float) -> float:
        """Return the delay that bounds a restart loop from one snapshot, which appears as `downtime_s`."""
        exponent = min(_LOOP_ALLOWANCE_BYTES / self._clinic_allowance, _MAX_LOOP_EXPONENT)
        # The reserves admit one restart in each period.
        return min(downtime_s * math.expm1(exponent), self.period_s)

    def count_bytes(self, omitted_keys: Collection[str] = ()) -> int:
        refill_s = sum(self._get_refill_duration(key) for key in self.refill_times if key not in omitted_keys)
        return int(self.burst_bytes * refill_s / self.period_s)

    def reset_keys(self, keys: Collection[str], period_s: float, scale: float = 1.0) -> None:
        self.set_period(period_s, scale)
        for key in keys:
            self.refill_times.pop(key, None)

    def remove_refilled_keys(self) -> None:
        now = self._get_time()
        self.refill_times = {key: time for key, time in self.refill_times.items() if time > now}

    def _get_refill_duration(self, key: str) -> float:
        return max(self.refill_times.get(key, -math.inf) - self._get_time(), 0)
