"""The lease that tells standbys whether a coordinator is active. No I/O.

Each witness grants it to the last coordinator whose promise or batch it accepted, for as long as that one
answers probes. It only prevents needless takeovers: epochs keep the ledger safe whatever the leases say.
"""

import math
import statistics
from collections import Counter, deque
from collections.abc import Callable

import msgspec

from peermoe.durations import STALL_S
from peermoe.ledger.membership import Membership
from peermoe.ledger.witness import RenewLease
from peermoe.transport.liveness import TICK_S

STALL_SAMPLE_S = 2 * TICK_S
# These apply while a coordinator recovers the ledger, until it states its own.
INITIAL_TERMS = RenewLease(probe_after_s=1.0, grace_s=3.0)

_MIN_PROBE_S = 5 * TICK_S
_MIN_GRACE_S = 2 * _MIN_PROBE_S
# A frame to every clinic takes the coordinator about this long for each, without a heartbeat.
_BURST_S_PER_CLINIC = 0.0001
_STALL_SAMPLE_COUNT = 100
# Other processes may take the rest of the CPU during a stall.
_MIN_CPU_SHARE = 0.1
_WORK_STALL_LIFETIME_S = 600.0


class LeaseView(msgspec.Struct, frozen=True):
    """A witness sends this to each coordinator when it connects, and whenever it changes."""

    # The address of the holder, if that is another coordinator.
    other_leader_address: str | None = None
    is_held: bool = False
    # How many connected coordinators precede this one in the witness's configuration.
    rank: int = 0
    # The other coordinators in that configuration. With none, the witness does not probe the holder.
    standby_count: int = 0


class LeaseVotes:
    def __init__(self, get_membership: Callable[[], Membership]) -> None:
        self.views: dict[str, LeaseView] = {}
        # The highest reported, also after that witness has disconnected.
        self.standby_count = 0
        self._get_membership = get_membership

    def set_view(self, witness: str, view: LeaseView) -> None:
        self.views[witness] = view
        self.standby_count = max(self.standby_count, view.standby_count)

    @property
    def is_leaderless(self) -> bool:
        """If true, no other coordinator is heard by a majority, so none can commit."""
        names = [name for name, view in self.views.items() if view.other_leader_address is None]
        members = self._get_membership().names
        # A stale coordinator does not know the witnesses that have been added.
        return any(
            Membership(group).has_majority(names) for group in (members, tuple({*members, *self.views}))
        )

    @property
    def is_lost(self) -> bool:
        names = (name for name, view in self.views.items() if view.other_leader_address is not None)
        return Membership(self._get_membership().names).has_majority(names)

    @property
    def rank(self) -> int:
        """Candidates start in this order, so that they do not compete. The holder goes first."""
        return statistics.median_low(
            [0 if view.is_held else view.rank for view in self.views.values()] or [0]
        )

    def find_leader(self) -> str | None:
        """Return the address that most witnesses name, unless this coordinator may take over."""
        counts = Counter(
            view.other_leader_address for view in self.views.values() if view.other_leader_address
        )
        return max(counts, key=counts.__getitem__) if counts and not self.is_leaderless else None


class WorkStall:
    """The longest recent delay of the event loop in which the process computed, in or between epochs.

    A takeover cures a pause, but the successor would repeat this work and be replaced in turn.
    """

    def __init__(self) -> None:
        self._delay_s, self._expires_at = 0.0, -math.inf

    def add_sample(self, delay_s: float, cpu_s: float, now: float) -> None:
        """`cpu_s` includes the `STALL_SAMPLE_S` before the delay."""
        if min(delay_s, cpu_s) > _MIN_GRACE_S:
            delay_s = min(delay_s, cpu_s / _MIN_CPU_SHARE)
            if delay_s >= self.get_delay(now):
                self._delay_s, self._expires_at = delay_s, now + _WORK_STALL_LIFETIME_S

    def get_delay(self, now: float) -> float:
        return self._delay_s if now < self._expires_at else 0.0

    def create_recovery_terms(self, now: float) -> RenewLease | None:
        """Return None if the witnesses' `INITIAL_TERMS` suffice."""
        if not (delay_s := self.get_delay(now)):
            return None
        return RenewLease(INITIAL_TERMS.probe_after_s, INITIAL_TERMS.grace_s + 2 * delay_s)


class LeaseTerms:
    """The active coordinator's choice of how soon the witnesses may expire its lease."""

    def __init__(self, clinic_count: int) -> None:
        # Every clinic gets its Welcome at the start of an epoch.
        self._stalls = deque([_BURST_S_PER_CLINIC * clinic_count], maxlen=_STALL_SAMPLE_COUNT)

    def add_stall(self, delay_s: float) -> None:
        # A longer delay of the event loop is a pause, not load.
        self._stalls.append(min(delay_s, 2 * STALL_S))

    def create_renewal(
        self, clinic_count: int, round_age_s: float, probe_count: float, work_stall_s: float
    ) -> RenewLease:
        """The probe interval grows with `round_age_s`, so that a period has at most `probe_count` probes.

        Both values are rounded to coarse steps, so that a changed `RenewLease` is rarely sent.
        """
        probe_s = max(8 * round_age_s / max(probe_count, 1), _MIN_PROBE_S)
        grace_s = _MIN_GRACE_S + _BURST_S_PER_CLINIC * clinic_count + 2 * max(*self._stalls, work_stall_s)
        return RenewLease(2.0 ** math.ceil(math.log2(probe_s)), _MIN_GRACE_S * round(grace_s / _MIN_GRACE_S))
