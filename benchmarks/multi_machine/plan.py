"""The files that the three steps exchange: the plan of a run, and each host's record of it."""

from pathlib import Path
from typing import Final

import msgspec

from peermoe.storage.files import read_file
from peermoe.testing.cluster.report import FaultEvent, Workload

PLAN_NAME: Final = "plan.json"
ROUNDS_NAME: Final = "rounds.jsonl"


class Placement(msgspec.Struct, frozen=True):
    """A node's host and its three consecutive ports."""

    host: str
    peer_port: int

    @property
    def api_port(self) -> int:
        return self.peer_port + 1

    @property
    def forwarded_port(self) -> int:
        return self.peer_port + 2

    @property
    def peer_address(self) -> str:
        return f"{self.host}:{self.peer_port}"

    @property
    def forwarded_url(self) -> str:
        return f"http://{self.host}:{self.forwarded_port}"


class Plan(msgspec.Struct, kw_only=True):
    token: str
    placements: dict[str, Placement]
    paused_fraction: float
    seed: int
    workload: Workload
    full_model_exchange_bytes: int
    encoding: str


class NodeUsage(msgspec.Struct):
    peak_rss_bytes: int
    pss_bytes: int
    cpu_s: float


class HostRecord(msgspec.Struct, kw_only=True):
    """What one `host` process observed. A host that restarts writes a new record."""

    host: str
    processor: str
    core_count: int
    started_at: float
    updated_at: float = 0.0
    faults: list[FaultEvent] = []
    exit_codes: dict[str, int] = {}
    nodes: dict[str, NodeUsage] = {}
    # (Unix time, the percentage of all cores that was busy since the previous sample)
    cpu_samples: list[tuple[float, float]] = []


def load_plan(bundle_directory: Path) -> Plan:
    return msgspec.json.decode(read_file(bundle_directory / PLAN_NAME), type=Plan)
