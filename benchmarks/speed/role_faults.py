"""The faults of `failure-at-peak`. Every machine derives the same ones from the coordinator's API."""

import statistics
from typing import Any, Final

from benchmarks.speed.presets import RoleFault
from peermoe.protocol.reports import RoundResult
from peermoe.testing.cluster.schedule import Fault

# A fault's own round, and two for its recovery.
FAULT_ROUND_INTERVAL: Final = 3


def select_faults(
    kind: RoleFault, fleet: dict[str, Any], ordinary: RoundResult, active_server: str
) -> list[Fault]:
    """Each fault starts when half of the clinics had saved in an `ordinary` round, and outlasts it."""
    at_s = statistics.median(clinic.saved_s for clinic in ordinary.clinics.values() if clinic.saved_s)
    busiest = max(
        (item for item in ordinary.lineages if item.expert != "shared"), key=lambda item: item.merged_count
    )
    # A merge's roots are the holders of its lineage's head.
    holders = next(item["holders"] for item in fleet["lineages"] if item["lineage"] == busiest.lineage)
    # A clinic that holds others' contributions, so that more than its own are affected.
    relay = max(
        ordinary.clinics.keys() - holders, key=lambda name: (ordinary.clinics[name].upload_bytes, name)
    )
    action, targets = {
        "kill root": ("kill", holders[:1]),
        "pause holders": ("pause", holders[:2]),
        "cut off clinic": ("partition", [relay]),
        "kill coordinator": ("kill", [active_server]),
        "pause coordinator": ("pause", [active_server]),
    }[kind]
    return [
        Fault(at_s=at_s, action=action, target=name, duration_s=ordinary.duration_s + 5) for name in targets
    ]
