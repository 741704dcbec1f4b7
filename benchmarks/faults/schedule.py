"""The seeded fault schedule. Every machine derives the same one, and applies it to its own nodes."""

import math
import random
from collections.abc import Collection, Iterator
from itertools import count
from typing import Final, NamedTuple

from benchmarks.faults.plan import SERVER_NAMES, Plan
from peermoe.protocol.reports import FleetView

TRANSIENT_INTERVAL_S: Final = 7.0
DISK_LOSS_INTERVAL_S: Final = 35.0
# (action, role, target count or share of the clinics). "server" is the active coordinator.
_TRANSIENT_FAULTS: Final = (
    ("kill", "holder", 2),
    ("kill", "head_holder", 2),
    ("kill", "witness", 5),
    ("kill", "author", 0.12),
    ("kill", "server", 1),
    ("author.after_upload", "author", 4),
    ("holder.after_report", "holder", 2),
    ("reducer.after_sum", "holder", 4),
    ("root.after_report", "head_holder", 2),
    ("coordinator.after_save_commit", "server", 1),
    ("coordinator.after_version_commit", "server", 1),
    ("pause", "head_holder", 2),
    ("pause", "witness", 3),
    ("pause", "server", 1),
    ("partition_peers", "holder", 2),
    ("partition_peers", "author", 8),
    ("partition_all", "head_holder", 1),
    ("partition_all", "author", 8),
    ("partition_all", "witness", 3),
    ("partition_all", "server", 1),
    ("roll_back_model", "server", 1),
)
# (action, the clinic's role, the action on both servers). The two witnesses are several intervals apart.
_DISK_LOSSES: Final = (
    ("wipe", "head_holder", ""),
    ("rollback", "witness", "wipe"),
    ("wipe", "holder", ""),
    ("rollback", "head_holder", ""),
    ("rollback", "author", ""),
    ("wipe", "witness", "rollback"),
    ("rollback", "holder", ""),
    ("wipe", "author", ""),
)


class RoleFault(NamedTuple):
    at_s: float
    action: str
    role: str
    target_count: int
    duration_s: float
    seed: float


class DiskLoss(NamedTuple):
    at_s: float
    action: str
    role: str
    # It alone selects the target, so that two machines with different views cannot lose two disks.
    host: str
    seed: float


def generate_transient_faults(plan: Plan) -> Iterator[RoleFault]:
    generator, at_s = random.Random(f"transient/{plan.seed}"), 0.0
    while True:
        for action, role, size in generator.sample(_TRANSIENT_FAULTS, len(_TRANSIENT_FAULTS)):
            at_s += TRANSIENT_INTERVAL_S * generator.uniform(0.5, 1.5)
            duration_s = generator.uniform(1, 4) if role == "witness" else generator.uniform(3, 10)
            if at_s + duration_s > plan.duration_s:
                return
            target_count = math.ceil(size * len(plan.links) if size < 1 else size)
            yield RoleFault(at_s, action, role, target_count, duration_s, generator.random())


def generate_disk_losses(plan: Plan) -> Iterator[DiskLoss]:
    generator = random.Random(f"disks/{plan.seed}")
    for index in count():
        if (at_s := index * DISK_LOSS_INTERVAL_S) + DISK_LOSS_INTERVAL_S > plan.duration_s:
            return
        action, role, server_action = _DISK_LOSSES[index % len(_DISK_LOSSES)]
        host = plan.hosts[generator.choice(sorted(plan.witnesses if role == "witness" else plan.links))]
        yield DiskLoss(at_s, action, role, host, generator.random())
        for name in SERVER_NAMES if server_action else ():
            yield DiskLoss(at_s, server_action, "server", plan.hosts[name], 0)


def rank_clinics(
    plan: Plan, role: str, fleet: FleetView | None, seed: float, names: Collection[str]
) -> list[str]:
    """Order `names` so that those in `role` come first, with the holders of one head adjacent."""
    generator = random.Random(seed)
    ranked = generator.sample(sorted(plan.links), len(plan.links))
    if role == "witness":
        ranked.sort(key=lambda name: name not in plan.witnesses)
    elif fleet and role == "holder":
        busiest = sorted(fleet.clinics, key=lambda clinic: -clinic.held_blob_count)[: len(ranked) // 25 + 2]
        busiest_names = {clinic.name for clinic in busiest}
        ranked.sort(key=lambda name: name not in busiest_names)
    elif fleet and role == "head_holder":
        # The order of one lineage does not depend on the others, which another machine may not have seen.
        lineages = sorted(fleet.lineages, key=lambda item: random.Random(f"{seed}/{item.lineage}").random())
        ranked = [*(name for item in lineages for name in item.holders), *ranked]
    return [name for name in dict.fromkeys(ranked) if name in names]
