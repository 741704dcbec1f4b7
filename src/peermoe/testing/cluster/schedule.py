"""The `--faults` file, and the choice of each fault's nodes."""

import random
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Final, Literal

import msgspec

from peermoe.enrolment.authority import COORDINATOR_NAME
from peermoe.errors import InputError
from peermoe.storage.files import read_file

_RANDOM_PREFIX: Final = "random:"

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
        return msgspec.json.decode(read_file(path).decode("utf-8-sig"), type=list[Fault])
    except (msgspec.MsgspecError, UnicodeDecodeError) as error:
        raise InputError(
            f"invalid fault file {path}: {error}; expected a JSON list of objects with at_s, target, "
            "duration_s and an action of pause, kill, wipe, rollback or partition"
        ) from error


def _select_nodes(target: str, clinic_names: Sequence[str], generator: random.Random) -> list[str]:
    if target in ("server", COORDINATOR_NAME):
        return [COORDINATOR_NAME]
    if target in clinic_names:
        return [target]
    if not target.startswith(_RANDOM_PREFIX):
        raise InputError(f"unknown fault target {target!r}; expected a clinic's name, server or random:0.05")
    try:
        fraction = float(target.removeprefix(_RANDOM_PREFIX))
    except ValueError:
        fraction = 0
    if not 0 < fraction <= 1:
        raise InputError(f"invalid fault target {target!r}; expected a fraction above 0 and at most 1")
    return generator.sample(clinic_names, max(1, round(fraction * len(clinic_names))))


def resolve_targets(faults: Sequence[Fault], clinic_names: Sequence[str], seed: int) -> list[Fault]:
    """Return one fault per affected node, with that node's name as its target."""
    generator = random.Random(f"faults/{seed}")
    return [
        msgspec.structs.replace(fault, target=name)
        for fault in faults
        for name in _select_nodes(fault.target, clinic_names, generator)
    ]
