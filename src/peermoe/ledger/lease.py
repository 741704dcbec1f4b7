"""The lease that tells standbys whether a coordinator is active. No I/O.

Each witness grants it to the last coordinator whose promise or batch it accepted, for as long as that one
answers probes. It only prevents needless takeovers: epochs keep the ledger safe whatever the leases say.
"""

import math
import statistics
from collections import Counter, deque

import msgspec

from peermoe.durations import STALL_S
from peermoe.ledger.recovery import count_majority
from peermoe.ledger.witness import RenewLease
from peermoe.transport.liveness import TICK_S

STALL_SAMPLE_S = 2 * TICK_S

_MIN_PROBE_S = 5 * TICK_S
_MIN_GRACE_S = 2 * _MIN_PROBE_S
# The coordinator's event loop can be busy for about this long for each clinic, when all of them send at once.
_BURST_S_PER_CLINIC = 0.0005
_STALL_SAMPLE_COUNT = 100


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
    def __init__(self, witness_count: int) -> None:
        self.views: dict[str, LeaseView] = {}
        # The highest reported, also after that witness has disconnected.
        self.standby_count = 0
        self._majority = count_majority(witness_count)

    def set_view(self, witness: str, view: LeaseView) -> None:
        self.views[witness] = view
        self.standby_count = max(self.standby_count, view.standby_count)

    @property
    def is_leaderless(self) -> bool:
        """If true, no other coordinator is heard by a majority, so none can commit."""
        return sum(view.other_leader_address is None for view in self.views.values()) >= self._majority

    @property
    def is_lost(self) -> bool:
        return sum(view.other_leader_address is not None for view in self.views.values()) >= self._majority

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


class LeaseTerms:
    """The active coordinator's choice of how soon the witnesses may expire its lease."""

    def __init__(self, clinic_count: int) -> None:
        # Every clinic sends its Hello at the start of an epoch.
        self._stalls = deque([_BURST_S_PER_CLINIC * clinic_count], maxlen=_STALL_SAMPLE_COUNT)

    def add_stall(self, delay_s: float) -> None:
        # A longer delay of the event loop is a pause, not load.
        self._stalls.append(min(delay_s, 2 * STALL_S))

    def create_renewal(self, clinic_count: int, round_age_s: float, probe_count: float) -> RenewLease:
        """The probe interval grows with `round_age_s`, so that a period has at most `probe_count` probes.

        Both values are rounded to coarse steps, so that a changed `RenewLease` is rarely sent.
        """
        probe_s = max(8 * round_age_s / max(probe_count, 1), _MIN_PROBE_S)
        grace_s = _MIN_GRACE_S + _BURST_S_PER_CLINIC * clinic_count + 2 * max(self._stalls)
        return RenewLease(2.0 ** math.ceil(math.log2(probe_s)), _MIN_GRACE_S * round(grace_s / _MIN_GRACE_S))
