"""The failure detector of every connection: peers, the coordinator's leases and a clinic's coordinator.

A connection that should be active and has been silent is probed. Silence after the probe counts against the
peer only while no byte moves: neither a segment from the peer, nor one of those queued ahead of the probe.
"""

import asyncio
import heapq
import itertools
import math
from collections import deque
from collections.abc import Callable
from typing import Final, NamedTuple

from peermoe.durations import OPERATION_TIMEOUT_S, STALL_S
from peermoe.transport.meter import TcpStatistics

TICK_S: Final = 0.05

# How long a call or download may be silent before its peer is probed.
_PROBE_AFTER_S: Final = 4 * TICK_S
# Answered probes lengthen that interval up to this factor, while the peer has nothing else to send.
_MAX_PROBE_BACKOFF: Final = 3
# A node that only uploads cannot switch to another peer. It probes less often, only to free its buffers.
_SENDER_PROBE_FACTOR: Final = 10
# Linux's least retransmission timeout, which a probe that was lost on the way needs in addition.
_RETRANSMISSION_S: Final = 0.2
# A rise of the smoothed round trip by this much during a probe shows a queue that may drop the answer.
_MIN_QUEUE_DELAY_S: Final = TICK_S / 4
# An answer that is later than this multiple of the margin ends a pause, and says nothing about load.
_MAX_SAMPLE_RATIO: Final = 6
_REPEAT_TICKS: Final = (1, 3)
_MIN_OVERLOAD_COUNT: Final = 3
# While many peers are silent, timeouts are longer by this factor if this share of them has answered late, as
# overloaded peers do. Peers in an outage do not answer at all.
_OVERLOAD_FACTOR: Final = 6
_MIN_LATE_SHARE: Final = 0.1
# Once many peers are silent, none is marked as stalled for this multiple of the margin, in which late answers
# can arrive. Peers that are probed later in the same outage need no such delay.
_OBSERVATION_RATIO: Final = 1.5
# A stalled connection is checked only this often.
_STALLED_TICK_COUNT: Final = 20
# A peer's longest delay decays with this time constant, in operation timeouts, so that a peer that was busy
# in one round gets a longer timeout in the next few.
_DELAY_MEMORY_RATIO: Final = 3
# A clinic whose own ticks are repeatedly this late waits for a core, and so probably do the peers on its
# machine. It then suspects none, and gives them a multiple of its own delay. A longer delay is a pause.
_MIN_OWN_DELAY_S, _MAX_OWN_DELAY_S = 2 * TICK_S, 2 * STALL_S
_OWN_DELAY_RATIO, _MAX_EXTENSION_S = 12, 1.5 * STALL_S


class Policy(NamedTuple):
    # What a healthy peer may take to answer, beyond the round trip and the delays seen recently.
    margin_s: float
    # Pauses are independent, so a larger share of silent peers means overload, which hedging would worsen.
    max_suspect_share: float
    sample_count: int
    # Whether no peer is marked as stalled while all are silent, which suggests a failure of this node's link.
    suspects_own_link: bool


# A false stall costs a clinic a second upload, so its margin is longer. The coordinator only stops awaiting
# the clinic until it answers.
CLINIC_POLICY: Final = Policy(9 * TICK_S, 0.3, 32, False)
COORDINATOR_POLICY: Final = Policy(6 * TICK_S, 0.08, 256, True)


class Target:
    """What a lease watches. The defaults are those of a handshake, which cannot be probed."""

    # True if nothing that is sent reaches the peer's machine, whatever the kernel's statistics say.
    is_partitioned = False

    def count_awaited(self) -> int:
        """Return the number of calls and downloads that wait for the peer."""
        return 1

    def count_uploads(self) -> int:
        return 0

    def compute_probe_delay(self) -> float:
        """Return how long the byte limiter postpones the next probe."""
        return 0.0

    def read_statistics(self) -> TcpStatistics | None:
        return None

    def send_probe(self) -> None: ...

    def handle_suspicion(self) -> None: ...

    def handle_stall(self) -> None: ...

    def abort(self) -> None: ...


class Lease:
    """One connection's liveness. Any received byte renews it."""

    def __init__(self, detector: "FailureDetector", target: Target, number: int) -> None:
        self.target = target
        self.number = number
        self.is_stalled = False
        self.has_expired = False
        self.last_received_at = detector.loop.time()
        # The standing watch; see `Connection.watch_liveness`.
        self.probe_after_s = math.inf
        self.close_after_s: float | None = None
        self.on_change: Callable[[bool], None] | None = None
        # Whether the outstanding probe is half overdue, and this node's link or overload cannot explain it.
        self.is_suspect = False
        # When the detector next looks at this lease, unless a probe is outstanding.
        self.due_at = math.inf
        self.probed_at: float | None = None
        self.silence_s = 0.0
        self.round_trip_s = 0.0
        self.min_round_trip_s = math.inf
        # The longest recent delay of an answer beyond the round trip, and when it occurred.
        self.longest_delay = (0.0, 0.0)
        # Until when the peer is known to have a backlog.
        self.busy_until = -math.inf
        # Whether the peer's kernel has acknowledged the outstanding probe.
        self.is_probe_delivered = False
        # Whether TCP ends at a proxy, so that the kernel knows nothing of the path to the peer.
        self.is_proxied = False
        # Whether this node's uplink has been congested at any tick since the outstanding probe.
        self.has_seen_congestion = False
        self._detector = detector
        self._progress_due_at = math.inf
        self._probe_backoff = 1
        self._probe_offset = self._suspect_ticks = 0
        self._statistics: TcpStatistics | None = None

    @property
    def is_idle(self) -> bool:
        in_use = self._detector._in_use
        if self in in_use and not (self.target.count_awaited() or self.target.count_uploads()):
            del in_use[self]
        return self not in in_use

    @property
    def has_statistics(self) -> bool:
        return self._statistics is not None

    @property
    def is_queue_growing(self) -> bool:
        statistics = self._statistics
        return (
            statistics is not None and statistics.round_trip_us / 1e6 > self.round_trip_s + _MIN_QUEUE_DELAY_S
        )

    def renew(self) -> None:
        self.last_received_at = self._detector.last_received_at = self._detector.loop.time()
        if self.probed_at is not None:
            self._detector.handle_answer(self)

    def record_activity(self) -> None:
        """Call when a frame other than a probe or its answer is sent or received."""
        if self._probe_backoff > 1:
            self._probe_backoff = 1
            self._detector.schedule_lease(self)

    def record_chunk(self, is_last: bool) -> bool:
        """Return whether to report progress: the sender's probe may wait in a proxy, behind its data."""
        self.record_activity()
        now = self.last_received_at
        is_due = now >= self._progress_due_at and not is_last
        if is_due or is_last or self._progress_due_at == math.inf:
            self._progress_due_at = math.inf if is_last else now + _PROBE_AFTER_S
        return is_due

    def record_backlog(self) -> None:
        """Call when the peer says that it is busy. It is then not suspected, and gets a longer timeout."""
        self.busy_until = self._detector.loop.time() + OPERATION_TIMEOUT_S

    def expect_answer(self) -> None:
        """Call after adding a call or a flow."""
        in_use, count = self._detector._in_use, self.target.count_awaited() + self.target.count_uploads()
        if self in self._detector.leases and (count == 1 or self not in in_use):
            in_use[self] = self._detector.loop.time()
        self._probe_backoff = 1
        self._detector.record_call()
        self._detector.schedule_lease(self)

    def compute_excess_delay(self, now: float) -> float:
        return _decay_delay(*self.longest_delay, now)

    def compute_probe_time(self) -> float:
        if self.is_idle:
            return self.last_received_at + self.probe_after_s
        factor = self._probe_backoff if self.target.count_awaited() else _SENDER_PROBE_FACTOR
        silent_since = max(self.last_received_at, self._detector._in_use[self])
        return min(self.last_received_at + self.probe_after_s, silent_since + factor * _PROBE_AFTER_S)

    def send_probe(self, now: float) -> None:
        self.probed_at, self.silence_s, self.is_probe_delivered = now, 0.0, False
        self._suspect_ticks, self.has_seen_congestion = 0, False
        self._probe_backoff = min(self._probe_backoff + 1, _MAX_PROBE_BACKOFF)
        if statistics := self.target.read_statistics():
            # The kernel counts the SYN as an acknowledged byte.
            self._probe_offset = statistics.written_bytes + 2
            self.round_trip_s = statistics.round_trip_us / 1e6
            self.min_round_trip_s = statistics.min_round_trip_us / 1e6
        self._statistics = statistics
        self.target.send_probe()

    def repeat_probe(self) -> None:
        """A later segment repairs a lost probe or answer sooner than TCP's retransmission timer."""
        self._suspect_ticks += 1
        if self._suspect_ticks in _REPEAT_TICKS:
            self.target.send_probe()

    def count_silence(self, duration_s: float) -> None:
        """Silence is counted in ticks: while this process is paused, an answer may be waiting unread."""
        self.silence_s += duration_s
        before = self._statistics
        self._statistics = after = self.target.read_statistics()
        if self.target.is_partitioned or not (before and after):
            self.is_probe_delivered = not self.target.is_partitioned
            return
        is_acknowledged = after.acked_bytes >= self._probe_offset
        # A peer whose kernel has closed the receive window is not reading either.
        is_window_closed = after.unsent_bytes > 0 and not after.unacked_segments
        self.is_probe_delivered = (is_acknowledged or is_window_closed) and not self.is_proxied
        is_draining = not is_acknowledged and after.delivered_bytes > before.delivered_bytes
        if not self.is_stalled and (is_draining or after.data_segments_in != before.data_segments_in):
            self.silence_s = 0.0
        if is_draining:
            self.round_trip_s = after.round_trip_us / 1e6


class FailureDetector:
    """Its work is proportional to the probes that it sends, not to the number of connections."""

    def __init__(self, policy: Policy, is_uplink_congested: Callable[[], bool]) -> None:
        self.loop = asyncio.get_running_loop()
        self.leases: dict[Lease, None] = {}
        # When any connection last received a byte.
        self.last_received_at = self.loop.time()
        self._policy = policy
        self._is_uplink_congested = is_uplink_congested
        self._probed: dict[Lease, None] = {}
        # The leases that may have a call or a flow, and since when. A holder has hundreds of idle ones.
        self._in_use: dict[Lease, float] = {}
        self._heap: list[tuple[float, int, Lease]] = []
        self._order = itertools.count()
        # The latest delay of each lease that answered recently. One sample for each lease keeps a single busy
        # peer from raising every timeout.
        self._samples: dict[int, float] = {}
        self._common_delay_s: float | None = None
        self._overloaded_until = self._outage_until = self._observed_until = -math.inf
        # The most peers that have been silent at once in the current outage.
        self._peak_suspect_count = 0
        self._late_answer_times: deque[float] = deque(maxlen=policy.sample_count)
        # A recent late answer shows busy peers, whose load a failover would raise.
        self._busy_until, self._called_at = -math.inf, self.loop.time()
        self._idle_queue_delay_s = math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._timer_due_at = math.inf
        self._ticked_at = -math.inf
        # The longest and the second longest recent delay of a tick, each with the time of its last update.
        self._peak_own_delay = self._own_delay = (0.0, 0.0)

    @property
    def suspects_outage(self) -> bool:
        """Whether many peers are silent at once, and do not seem merely overloaded."""
        return self._overloaded_until <= self.loop.time() < self._outage_until

    def create_lease(self, target: Target) -> Lease:
        self.leases[lease := Lease(self, target, next(self._order))] = None
        return lease

    def remove_lease(self, lease: Lease) -> None:
        self.leases.pop(lease, None)
        self._probed.pop(lease, None)
        self._in_use.pop(lease, None)
        lease.due_at, lease.probed_at, lease.on_change = math.inf, None, None

    def schedule_lease(self, lease: Lease) -> None:
        if lease.probed_at is None and lease in self.leases:
            self._push_lease(lease, lease.compute_probe_time())

    def record_call(self) -> None:
        """A long idle period counts as a short one: peers that were busy in a round will be in the next."""
        now = self.loop.time()
        self._busy_until += max(now - self._called_at - OPERATION_TIMEOUT_S, 0.0)
        self._called_at = now

    def probe_lease(self, lease: Lease) -> None:
        """Probe at once, unless a probe is outstanding."""
        if lease.probed_at is not None or lease not in self.leases:
            return
        if delay_s := lease.target.compute_probe_delay():
            self._push_lease(lease, self.loop.time() + min(delay_s + TICK_S, _STALLED_TICK_COUNT * TICK_S))
        else:
            lease.send_probe(self.loop.time())
            self._probed[lease] = None
            self._start_timer(self.loop.time() + TICK_S)

    def handle_answer(self, lease: Lease) -> None:
        assert lease.probed_at is not None
        queue_delay_s = lease.last_received_at - lease.probed_at - lease.min_round_trip_s
        # A byte that arrives sooner than a round trip is not the answer.
        if queue_delay_s > -lease.min_round_trip_s / 10 and lease.is_idle:
            self._idle_queue_delay_s = min(self._idle_queue_delay_s, queue_delay_s)
        # `silence_s` lacks the time since the last check, and a stalled lease is checked less often.
        max_silence_s = lease.silence_s + TICK_S * (_STALLED_TICK_COUNT if lease.is_stalled else 1)
        delay_s = max(min(lease.last_received_at - lease.probed_at, max_silence_s) - lease.round_trip_s, 0)
        if delay_s < _MAX_SAMPLE_RATIO * self._policy.margin_s:
            if delay_s >= self._policy.margin_s / 2:
                self._late_answer_times.append(lease.last_received_at)
                self._busy_until = lease.last_received_at + _DELAY_MEMORY_RATIO * OPERATION_TIMEOUT_S
                self._called_at = lease.last_received_at
            if delay_s > lease.compute_excess_delay(lease.last_received_at):
                lease.longest_delay = (delay_s, lease.last_received_at)
            if not lease.is_stalled:
                self._samples.pop(lease.number, None)
                self._samples[lease.number] = delay_s
                if len(self._samples) > self._policy.sample_count:
                    del self._samples[next(iter(self._samples))]
                self._common_delay_s = None
        self._probed.pop(lease, None)
        lease.probed_at, lease.silence_s, lease.is_suspect = None, 0.0, False
        self.schedule_lease(lease)
        if lease.is_stalled:
            lease.is_stalled = False
            if lease.on_change:
                lease.on_change(True)

    def sample_idle_path(self) -> float:
        """Probe an idle peer. Return the least queueing delay of such probes since the last call."""
        peers = (
            lease for lease in self.leases if lease.close_after_s is None and lease.probe_after_s < math.inf
        )
        idle = (lease for lease in peers if lease.probed_at is None and lease.is_idle)
        if lease := min(idle, key=lambda lease: lease.last_received_at, default=None):
            self.probe_lease(lease)
        delay_s, self._idle_queue_delay_s = self._idle_queue_delay_s, math.inf
        return delay_s

    def compute_timeout(self, lease: Lease | None = None) -> float:
        """Return how long the answer to a delivered probe may take; without `lease`, on a typical path."""
        if self._common_delay_s is None:
            samples = sorted([0.0, *self._samples.values()])
            self._common_delay_s = samples[(len(samples) - 1) * 9 // 10]
        if lease is None:
            return 2 * (self._policy.margin_s + self._common_delay_s)
        delay_s = max(2 * self._common_delay_s, lease.compute_excess_delay(self.loop.time()))
        return self._policy.margin_s + lease.round_trip_s + delay_s

    def _push_lease(self, lease: Lease, due_at: float) -> None:
        if due_at < lease.due_at:
            lease.due_at = due_at
            heapq.heappush(self._heap, (due_at, next(self._order), lease))
            self._start_timer(due_at)

    def _start_timer(self, due_at: float) -> None:
        due_at = max(due_at, self.loop.time() + TICK_S)
        if self._timer:
            if self._timer_due_at <= due_at + TICK_S / 2:
                return
            self._timer.cancel()
        self._timer, self._timer_due_at = self.loop.call_at(due_at, self._run_tick), due_at

    def _run_tick(self) -> None:
        now = self.loop.time()
        delay_s, self._timer_due_at = now - self._timer_due_at, -math.inf
        if _MIN_OWN_DELAY_S < delay_s < _MAX_OWN_DELAY_S and not self._policy.suspects_own_link:
            self._record_own_delay(delay_s, now)
        try:
            self._check_probed_leases(now)
            while self._heap and self._heap[0][0] <= now + TICK_S / 2:
                due_at, _, lease = heapq.heappop(self._heap)
                if due_at == lease.due_at:
                    lease.due_at = math.inf
                    self._check_lease(lease, now)
        finally:
            self._timer = None
            if self._probed or self._heap:
                self._start_timer(now if self._probed else self._heap[0][0])

    def _record_own_delay(self, delay_s: float, now: float) -> None:
        earlier_s = (_decay_delay(*delay, now) for delay in (self._own_delay, self._peak_own_delay))
        _, second_s, peak_s = sorted([delay_s, *earlier_s])
        self._own_delay, self._peak_own_delay = (second_s, now), (peak_s, now)
        if second_s > _MIN_OWN_DELAY_S / 2:
            self._busy_until = max(self._busy_until, now + OPERATION_TIMEOUT_S)

    def _check_lease(self, lease: Lease, now: float) -> None:
        if lease.is_stalled:
            self._check_stalled(lease, now)
        elif lease.compute_probe_time() <= now + TICK_S / 2:
            self.probe_lease(lease)
        else:
            self.schedule_lease(lease)

    def _check_stalled(self, lease: Lease, now: float) -> None:
        lease.count_silence(_STALLED_TICK_COUNT * TICK_S)
        # TCP backs off exponentially in a partition, so after this long a new connection recovers sooner.
        if lease.silence_s >= (lease.close_after_s or OPERATION_TIMEOUT_S):
            if lease.close_after_s or not lease.is_probe_delivered:
                self._expire_lease(lease)
                return
            # The process is paused. Its connection is worth keeping for as long as its machine answers.
            if not lease.target.compute_probe_delay():
                lease.send_probe(-math.inf)
            lease.silence_s = OPERATION_TIMEOUT_S / 2
        self._push_lease(lease, now + _STALLED_TICK_COUNT * TICK_S)

    def _expire_lease(self, lease: Lease) -> None:
        lease.has_expired = True
        lease.target.abort()

    def _check_probed_leases(self, now: float) -> None:
        policy = self._policy
        suspects, elapsed_s = [], now - self._ticked_at
        # A longer gap may be a pause of the whole machine.
        elapsed_s, self._ticked_at = elapsed_s if TICK_S < elapsed_s < STALL_S else TICK_S, now
        for lease in self._probed:
            # The kernel shows an answer that a busy event loop has not read, so a late tick counts in full.
            lease.count_silence(elapsed_s if lease.is_probe_delivered and lease.has_statistics else TICK_S)
            lease.has_seen_congestion |= self._is_uplink_congested()
            if lease.silence_s >= policy.margin_s / 2 + lease.round_trip_s:
                suspects.append(lease)
                lease.repeat_probe()
        self._detect_overload(now, sum(lease.is_probe_delivered for lease in suspects))
        for lease in () if now < self._busy_until else suspects:
            is_silent = lease.is_probe_delivered or not (lease.has_seen_congestion or lease.is_proxied)
            if is_silent and now >= lease.busy_until:
                lease.is_suspect = True
                lease.target.handle_suspicion()
        overdue = [lease for lease in suspects if lease.silence_s > self._compute_silence_limit(lease, now)]
        if policy.suspects_own_link:
            overdue = self._exclude_own_link_failures(now, suspects, overdue)
        for lease in overdue:
            if lease in self._probed:
                del self._probed[lease]
                lease.is_stalled, lease.due_at = True, math.inf
                self._push_lease(lease, now + _STALLED_TICK_COUNT * TICK_S)
                lease.target.handle_stall()
                if lease.on_change:
                    lease.on_change(False)

    def _exclude_own_link_failures(
        self, now: float, suspects: list[Lease], overdue: list[Lease]
    ) -> list[Lease]:
        """Keep a lease of `overdue` only if any peer has sent a byte since its probe: this link works."""
        proven_until = self.last_received_at - self._policy.margin_s / 2
        if any((lease.probed_at or 0.0) > proven_until for lease in suspects):
            # One answer is enough, so only a few more probes are sent in each tick.
            unprobed = (lease for lease in self.leases if lease.probed_at is None)
            for lease in list(itertools.islice(unprobed, _MIN_OVERLOAD_COUNT)):
                self.probe_lease(lease)
        proven = []
        for lease in overdue:
            if (probed_at := lease.probed_at or 0.0) <= proven_until:
                proven.append(lease)
            elif now - probed_at >= (lease.close_after_s or OPERATION_TIMEOUT_S):
                self._expire_lease(lease)
            else:
                # Restart the silence, so that the peer gets a full timeout once the link works again.
                lease.silence_s = self._policy.margin_s / 2 + lease.round_trip_s
        return proven

    def _detect_overload(self, now: float, suspect_count: int) -> None:
        policy = self._policy
        if suspect_count < _MIN_OVERLOAD_COUNT:
            return
        watched_count = len(self.leases)
        if not policy.suspects_own_link:
            watched_count = sum(lease.target.count_awaited() > 0 for lease in self._in_use)
        if suspect_count < policy.max_suspect_share * watched_count:
            return
        if now >= self._outage_until:
            self._observed_until, self._peak_suspect_count = now + _OBSERVATION_RATIO * policy.margin_s, 0
        self._peak_suspect_count = max(self._peak_suspect_count, suspect_count)
        duration_s = _OVERLOAD_FACTOR * policy.margin_s
        self._outage_until = now + duration_s
        late_count = sum(time > now - duration_s for time in self._late_answer_times)
        is_overloaded = late_count >= _MIN_LATE_SHARE * self._peak_suspect_count
        self._overloaded_until = self._outage_until if is_overloaded else -math.inf

    def _compute_silence_limit(self, lease: Lease, now: float) -> float:
        limit_s = self.compute_timeout(lease)
        if lease.is_probe_delivered:
            # Only a clinic's false stall costs an upload.
            is_queued = lease.is_queue_growing and not self._policy.suspects_own_link
            is_delay_expected = is_queued or now < max(self._overloaded_until, lease.busy_until)
        else:
            limit_s += _RETRANSMISSION_S + lease.round_trip_s
            is_delay_expected = lease.has_seen_congestion or lease.is_proxied
        if is_delay_expected:
            return limit_s * _OVERLOAD_FACTOR
        if lease.is_probe_delivered:
            limit_s += min(_OWN_DELAY_RATIO * _decay_delay(*self._own_delay, now), _MAX_EXTENSION_S)
        return math.inf if lease.is_probe_delivered and now < self._observed_until else limit_s


def _decay_delay(delay_s: float, measured_at: float, now: float) -> float:
    return delay_s and delay_s * math.exp((measured_at - now) / (_DELAY_MEMORY_RATIO * OPERATION_TIMEOUT_S))
