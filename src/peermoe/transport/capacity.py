"""Estimates the rate of a node's uplink from the kernel's statistics of its connections. No I/O.

The uplink is congested only if nearly all busy connections see a queue or a loss: a bottleneck at one peer
affects that peer's connection alone. See journal/transport.md.
"""

import math
import statistics
from collections import deque
from collections.abc import Sequence
from typing import Final, NamedTuple

# The queueing delay that counts as congestion. Below a third of it the queue counts as empty.
_TARGET_DELAY_S: Final = 0.03
_MIN_CONGESTED_SHARE: Final = 0.75
_DRAIN_RATIO: Final = 0.91
_STEADY_RATE_RATIO: Final = 0.99
# Jitter, or a queue in the other direction, also delays acknowledgements. This share of the recent peak
# bounds what that mistake can cost.
_MIN_SATURATED_RATIO: Final = 0.95
# The pacer, and not TCP or a lack of data, sets the rate if this share of it is used.
_MIN_LIMITING_SHARE: Final = 0.75
_FIRST_INCREASE: Final = 0.03
_BURST_INCREASE: Final = 0.25
_MAX_LAG_SHARE: Final = 0.1
_INCREASE_GROWTH: Final = 1.4
# In samples. A queue that drains in the other direction delivers acknowledgements faster than the link.
_AVERAGE_LENGTH, _HISTORY_LENGTH = 5, 100
# With this many busy connections the node is a relay or holder, whose bursts are too short to verify a rate.
_MIN_BURST_FLOW_COUNT: Final = 4
_MIN_BYTES_PER_S: Final = 8_000.0
_MAX_BYTES_PER_S: Final = 1e10


class FlowSample(NamedTuple):
    """One connection that has several segments in flight."""

    queue_delay_s: float
    has_loss: bool
    # Whether enough segments were acknowledged in this sample for the kernel's average to be current.
    is_fresh: bool = True

    @property
    def is_uncongested(self) -> bool:
        return self.is_fresh and not self.has_loss and self.queue_delay_s < _TARGET_DELAY_S / 3


class CapacityEstimator:
    def __init__(self, initial_bytes_per_s: float) -> None:
        # The rate at which to send.
        self.bytes_per_s = max(initial_bytes_per_s, _MIN_BYTES_PER_S)
        self.is_congested = False
        self._delivered_rates: deque[float] = deque(maxlen=_HISTORY_LENGTH)
        self._recent_rates: deque[float] = deque(maxlen=_AVERAGE_LENGTH)
        self._last_delay_s = 0.0
        # The delivery rate at the last congestion, until the queue has drained.
        self._saturated_rate: float | None = None
        # It grows until the first congestion, since the configured rate may be far too low.
        self._increase = _BURST_INCREASE
        self._has_saturated = False

    def end_burst(self) -> None:
        self.is_congested, self._last_delay_s = False, 0.0
        self._recent_rates.clear()
        self._resume_rate()

    def add_sample(
        self,
        sent_rate: float,
        delivered_rate: float,
        flows: Sequence[FlowSample],
        idle_delay_s: float = math.inf,
    ) -> None:
        """The rates are those of all connections together, in bytes per second since the last sample.

        `idle_delay_s` is the queueing delay that a probe met on a connection without bulk data.
        """
        recent = self._recent_rates
        recent.append(delivered_rate)
        rate = sum(recent) / len(recent)
        self._delivered_rates.append(sum(recent) / _AVERAGE_LENGTH)
        peak = max(self._delivered_rates)
        delay_s = sorted(flow.queue_delay_s for flow in flows)[len(flows) // 4] if flows else 0.0
        trend_s, self._last_delay_s = delay_s - self._last_delay_s, delay_s
        is_limiting = sent_rate >= _MIN_LIMITING_SHARE * self.bytes_per_s
        # Every connection passes this node's queue, so one that sees none proves that it is empty.
        is_uncongested = idle_delay_s < _TARGET_DELAY_S / 3 or any(flow.is_uncongested for flow in flows)
        congested_count = sum(flow.has_loss or flow.queue_delay_s > _TARGET_DELAY_S for flow in flows)
        # A single connection cannot show where its bottleneck is, and needs no ordering.
        is_attributable = (len(flows) > 1 or is_limiting) and rate >= peak / 2 and not is_uncongested
        was_congested = self.is_congested
        self.is_congested = is_attributable and congested_count >= max(_MIN_CONGESTED_SHARE * len(flows), 1)
        if self.is_congested:
            has_loss = 2 * sum(flow.has_loss for flow in flows) >= len(flows)
            # The probe of an idle peer takes one sample, and a short burst's queue drains by itself.
            if not ((was_congested or is_limiting) and (has_loss or len(recent) == _AVERAGE_LENGTH)):
                return
            if trend_s > _TARGET_DELAY_S / 6 or not is_limiting or has_loss:
                # A burst's first and last samples lack data, and lower a mean.
                measured_rate = max(rate, statistics.median_high(recent))
                self._saturated_rate = max(measured_rate, 0 if has_loss else _MIN_SATURATED_RATIO * peak)
                self._set_rate(min(self.bytes_per_s, _DRAIN_RATIO * self._saturated_rate))
                self._increase, self._has_saturated = _FIRST_INCREASE, True
            elif trend_s > -_TARGET_DELAY_S / 6:
                # A queue that a lower rate does not drain is not this uplink's.
                self._increase_rate(delivered_rate)
        elif self._saturated_rate:
            self._resume_rate()
        elif is_limiting and is_uncongested and len(flows) >= _MIN_BURST_FLOW_COUNT:
            self._increase = _BURST_INCREASE
            self._increase_rate(self.bytes_per_s)
        elif is_limiting and (delay_s < _TARGET_DELAY_S / 3 or trend_s <= 0):
            self._increase_rate(delivered_rate)

    def _resume_rate(self) -> None:
        if self._saturated_rate:
            self._set_rate(max(self.bytes_per_s, _STEADY_RATE_RATIO * self._saturated_rate))
            self._saturated_rate = None

    def _increase_rate(self, delivered_rate: float) -> None:
        """Short flows end before their round trips show a queue, so only delivered bytes justify more."""
        if delivered_rate >= self.bytes_per_s * (1 - min(self._increase, _MAX_LAG_SHARE)):
            self._set_rate(
                max(self.bytes_per_s, min(self.bytes_per_s, delivered_rate) * (1 + self._increase))
            )
            self._increase = min(self._increase * _INCREASE_GROWTH, 1.0)
        elif self._has_saturated:
            self._increase = max(self._increase / _INCREASE_GROWTH, _FIRST_INCREASE)

    def _set_rate(self, bytes_per_s: float) -> None:
        self.bytes_per_s = min(max(bytes_per_s, _MIN_BYTES_PER_S), _MAX_BYTES_PER_S)
