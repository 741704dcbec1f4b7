"""Each benchmark's workload and targets."""

from typing import Final, Literal

import msgspec
from msgspec.structs import replace

# Faults that choose their target by its role in the running cluster.
RoleFault = Literal["kill root", "pause holders", "cut off clinic", "kill coordinator", "pause coordinator"]


class Preset(msgspec.Struct, frozen=True, kw_only=True):
    clinic_count: int = 1000
    # The gate settles in round 8. Earlier rounds do less, so they are printed but not summarised.
    warm_up_round_count: int = 8
    round_count: int = 10
    model: str = "neural"
    model_options: list[str] = []
    expert_size: str | None = "20MB"
    encoding: str | None = None
    link_profile: str = "reference"
    # None leaves the links unshaped.
    link_scale: float | None = 1
    paused_fraction: float = 0.05
    # This many clinics also have notes of one fixed wording, which the gate routes to one expert.
    hot_clinic_count: int = 0
    # This many clinics have no notes, and only keep the model current.
    reader_count: int = 0
    # One fault in every third round.
    role_faults: list[RoleFault] = []
    # A git revision or a checkout whose nodes run instead of the working tree's.
    release: str | None = None
    # figure -> its upper limit
    targets: dict[str, float] = {}


_FULL_SIZE: Final = Preset(
    targets={"round_time_p99_s": 5, "all_current_p99_s": 12, "server_percent": 0.01, "peak_anonymous_mb": 600}
)

PRESETS: Final = {
    "full-size": _FULL_SIZE,
    "firewalled": Preset(clinic_count=200, link_profile="firewalled", targets={"round_time_p99_s": 8}),
    "hot-expert": Preset(hot_clinic_count=700),
    "hot-expert-readers": Preset(clinic_count=750, hot_clinic_count=50, reader_count=700),
    "failure-at-peak": Preset(
        clinic_count=200,
        round_count=17,
        paused_fraction=0,
        role_faults=["kill root", "pause holders", "cut off clinic", "kill coordinator", "pause coordinator"],
    ),
    "tiny": Preset(model="builtin", expert_size=None, link_scale=None, targets={"round_time_p99_s": 2.5}),
    "int4": replace(
        _FULL_SIZE, clinic_count=200, warm_up_round_count=3, encoding="int4", targets={"bound_ratio": 1.25}
    ),
}
