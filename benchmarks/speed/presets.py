"""Each benchmark's workload and targets."""

from typing import Final, Literal, get_args

import msgspec

# Faults that choose their target by its role in the running cluster.
RoleFault = Literal[
    "kill-root",
    "pause-holders",
    "cut-off-clinic",
    "slow-holder",
    "pause-third",
    "kill-domain",
    "kill-coordinator-domain",
    "kill-coordinator",
    "pause-coordinator",
    "kill-idle-coordinator",
    "pause-idle-coordinator",
    # Last, because the notes stay.
    "bulk-notes",
]
FIRST_COUNTED_ROUND: Final = 3
MINIMUM_ROUND_COUNT: Final = 25
MINIMUM_GAP_S: Final = 10.0
HOSPITAL_NOTE_COUNT: Final = 200_000
# A fault's own round, and two for its recovery.
FAULT_ROUND_INTERVAL: Final = 3
# The gate settles in round 8. Earlier rounds do less, so they are no baseline for a fault.
FIRST_FAULT_ROUND: Final = 11
# An idle round is compared with this many that follow it, because a machine's speed varies during a long gap.
WARM_ROUND_COUNT: Final = 3


class Preset(msgspec.Struct, frozen=True, kw_only=True):
    clinic_count: int = 1000
    # Counted rounds. A run with faults has as many as they need.
    round_count: int = MINIMUM_ROUND_COUNT
    # From a round's close to the next `peermoe round open`.
    gap_s: float = MINIMUM_GAP_S
    # Replaces `gap_s` before each fault's round, or without faults before `idle_round_count` late rounds.
    idle_gap_s: float | None = None
    idle_round_count: int = 2
    model: str = "neural"
    model_options: list[str] = []
    # Those of the bundle's real notes, comma-separated. None for synthetic notes.
    labels: str | None = None
    expert_size: str | None = "20MB"
    encoding: str | None = None
    link_profile: str = "reference"
    # With any, no clinic is inbound.
    storage_peer_count: int = 0
    # None leaves the links unshaped.
    link_scale: float | None = 1
    paused_fraction: float = 0.05
    # The initial notes of one hospital. With 0 it has as many as any clinic.
    hospital_note_count: int = HOSPITAL_NOTE_COUNT
    role_faults: list[RoleFault] = []
    # A git revision or a checkout whose nodes run instead of the working tree's.
    release: str | None = None
    # For a release without `peermoe round open`: the seconds between openings.
    release_interval_s: float = 25.0
    # The latency within which a prediction must be answered for its experts to count as served.
    prediction_limit_ms: float = 20.0
    # figure -> its upper limit
    targets: dict[str, float] = {}

    @property
    def faults_by_round(self) -> dict[int, RoleFault]:
        return {
            FIRST_FAULT_ROUND + FAULT_ROUND_INTERVAL * index: kind
            for index, kind in enumerate(self.role_faults)
        }

    @property
    def last_round(self) -> int:
        if self.role_faults:
            return max(self.faults_by_round) + FAULT_ROUND_INTERVAL - 1
        return FIRST_COUNTED_ROUND + self.round_count - 1

    def is_counted(self, round_number: int) -> bool:
        return FIRST_COUNTED_ROUND <= round_number <= self.last_round

    def get_gap_s(self, round_number: int) -> float:
        """Return the seconds between the previous round's close and the request to open this one."""
        candidates = range(self.last_round - WARM_ROUND_COUNT, 0, -1 - WARM_ROUND_COUNT)
        idle_rounds = self.faults_by_round or candidates[: self.idle_round_count]
        return self.idle_gap_s if self.idle_gap_s and round_number in idle_rounds else self.gap_s


PRESETS: Final = {
    "full-size": Preset(
        targets={
            "round_time_p99_s": 2.2,
            "worst_round_time_p99_s": 4,
            "all_current_p99_s": 3,
            "peak_anonymous_mb": 500,
            "highest_disk_write_mb": 30,
        }
    ),
    "transformer": Preset(
        model="transformer",
        prediction_limit_ms=40,
        targets={
            "round_time_p99_s": 4,
            "worst_round_time_p99_s": 6,
            "all_current_p99_s": 6,
            "peak_anonymous_mb": 1000,
            "highest_disk_write_mb": 30,
        },
    ),
    "firewalled": Preset(clinic_count=200, link_profile="firewalled", targets={"round_time_p99_s": 4}),
    "storage-peers": Preset(
        clinic_count=200, link_profile="firewalled", storage_peer_count=6, targets={"round_time_p99_s": 5}
    ),
    "failure-at-peak": Preset(clinic_count=200, paused_fraction=0, role_faults=list(get_args(RoleFault))),
    "tiny": Preset(
        model="builtin",
        expert_size=None,
        link_scale=None,
        prediction_limit_ms=10,
        targets={"round_time_p99_s": 2.5},
    ),
}
