"""The `--faults` file, and the choice of each fault's nodes."""

import heapq
import math
import random
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Final, Literal

import msgspec

from peermoe.enrolment.authority import COORDINATOR_NAME
from peermoe.errors import InputError
from peermoe.text_files import read_text

PAUSE_RANGE_S: Final = (5.0, 60.0)
# Whichever coordinator is active when the fault begins.
ACTIVE_SERVER: Final = "server"

Seconds = Annotated[float, msgspec.Meta(ge=0)]


class Fault(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    at_s: Seconds
    action: Literal["pause", "kill", "wipe", "rollback", "partition"]
    target: str
    # How long the node stays paused, down or cut off.
    duration_s: Seconds | None = None
    # With "peers", a partitioned clinic still reaches the coordinator.
    scope: Literal["all", "peers"] = "all"

    def __post_init__(self) -> None:
        if self.duration_s is None and self.action in ("pause", "partition"):
            raise ValueError(f"the action {self.action!r} needs a duration_s")


def load_faults(path: Path) -> list[Fault]:
    try:
        return msgspec.json.decode(read_text(path), type=list[Fault])
    except msgspec.MsgspecError as error:
        raise InputError(
            f"invalid fault file {path}: {error}; expected a JSON list of objects with at_s, target, "
            "duration_s and an action of pause, kill, wipe, rollback or partition"
        ) from error


def resolve_targets(
    faults: Sequence[Fault],
    clinic_names: Sequence[str],
    seed: int,
    standby_names: Sequence[str] = (),
    domains: Mapping[str, str | None] | None = None,
) -> list[Fault]:
    """Return one fault per affected node, with that node's name or ACTIVE_SERVER as its target."""

    def select_nodes(target: str) -> list[str]:
        if target == ACTIVE_SERVER:
            return [ACTIVE_SERVER if standby_names else COORDINATOR_NAME]
        if target in (COORDINATOR_NAME, *standby_names, *clinic_names):
            return [target]
        match target.split(":", 1):
            case ["domain", domain]:
                if names := [name for name, own in (domains or {}).items() if own == domain.casefold()]:
                    return names
                reason = "no clinic has that domain in links.csv"
            case ["random", text]:
                with suppress(ValueError):
                    if 0 < (fraction := float(text)) <= 1:
                        return generator.sample(clinic_names, max(1, round(fraction * len(clinic_names))))
                reason = "expected a fraction above 0 and at most 1"
            case _:
                reason = "expected a node's name, server, domain:NAME or random:0.05"
        raise InputError(f"invalid fault target {target!r}; {reason}")

    generator = random.Random(f"faults/{seed}")
    return [
        msgspec.structs.replace(fault, target=name) for fault in faults for name in select_nodes(fault.target)
    ]


def generate_pauses(clinic_names: Sequence[str], fraction: float, seed: int) -> Iterator[Fault]:
    """Yield, in order of time and without end, pauses that keep `fraction` of the clinics paused."""
    generator = random.Random(f"pauses/{seed}")
    paused_count = round(fraction * len(clinic_names), 9)
    # Each slot holds one pause at a time. The last is partly idle if the count is fractional.
    slots = [(0.0, min(1, paused_count - index)) for index in reversed(range(math.ceil(paused_count)))]
    paused_until_s = dict.fromkeys(clinic_names, 0.0)
    while slots:
        at_s, duty_cycle = slots[0]
        while paused_until_s[name := generator.choice(clinic_names)] > at_s:
            pass
        duration_s = generator.uniform(*PAUSE_RANGE_S)
        paused_until_s[name] = at_s + duration_s
        heapq.heapreplace(slots, (at_s + duration_s / duty_cycle, duty_cycle))
        yield Fault(at_s=at_s, action="pause", target=name, duration_s=duration_s)
