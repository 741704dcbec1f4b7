"""What each machine observes of a run, from outside its nodes. Times are Unix times."""

import math
import zlib
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from peermoe.protocol.reports import RoundResult
from peermoe.storage.files import replace_file
from peermoe.testing.cluster.report import FaultEvent
from peermoe.testing.emulator.forwarder import Statistics


class UsageSample(NamedTuple):
    time: float
    cpu_ms: int
    # On the node's link, if it is emulated.
    sent_bytes: int
    received_bytes: int
    disk_write_bytes: int


class VersionSample(NamedTuple):
    """The versions that a clinic was first seen to list at `time`, as (expert, lineage, version)."""

    time: float
    versions: list[tuple[int, int, int]]


class Probe(msgspec.Struct, array_like=True):
    """Predictions from a newly listed version, repeated until one is within the latency limit."""

    expert: int
    version: int
    first_latency_s: float | None = None
    # When that prediction was requested, and how long after the first.
    confirmed_at: float = math.inf
    retry_s: float = math.inf


class NodeRecord(msgspec.Struct):
    process_count: int = 0
    # The cores on which any of its processes may run.
    core_count: int = 0
    peak_anonymous_bytes: int = 0
    usage: list[UsageSample] = []
    # For each of its machine's `activity_times`: the CPU ms, kB sent and kB received since the previous one,
    # and whether a thread waits for the disk.
    activity: list[tuple[int, int, int, int]] = []
    served: list[VersionSample] = []
    probes: list[Probe] = []
    state_bytes: int = 0
    exit_code: int | None = None


class Merge(msgspec.Struct, array_like=True):
    round: int
    expert: int
    lineage: int
    version: int
    holders: list[str]
    # The authors of the contributions with a positive coefficient, except those that have left the lineage.
    clinics: list[str]


class HostRecord(msgspec.Struct, kw_only=True):
    host: str
    processor: str
    core_count: int
    congestion_control: str
    started_at: float
    updated_at: float = 0.0
    least_free_disk_bytes: int = 1 << 62
    faults: list[FaultEvent] = []
    nodes: dict[str, NodeRecord] = {}
    # (time, the busy percentage of all cores since the previous sample, the emulator's CPU time in ms)
    load: list[tuple[float, float, int]] = []
    # Of the time in which its cores had work: the share that the hypervisor gave to other machines.
    steal_percent: float = 0.0
    activity_times: list[float] = []
    # At the end of the run, and before its first counted round.
    emulator: Statistics | None = None
    warm_up_emulator: Statistics | None = None
    # When each round was first seen to be closed.
    round_closings: dict[int, float] = {}
    # These come from the coordinator's machine.
    round_results: list[RoundResult] = []
    round_openings: dict[int, float] = {}
    # When `peermoe round open` was started.
    round_requests: dict[int, float] = {}
    merges: list[Merge] = []
    # By round: new lineages, and moves of one clinic's expert to another lineage.
    split_counts: dict[int, int] = {}
    move_counts: dict[int, int] = {}
    checker_report: dict[str, Any] | None = None


def write_record(record: HostRecord, output_directory: Path) -> None:
    content = zlib.compress(msgspec.msgpack.encode(record))
    replace_file(output_directory / f"{record.host}.record", content, 0o644)


def read_records(output_directory: Path) -> list[HostRecord]:
    paths = sorted(output_directory.rglob("*.record"))
    return [msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=HostRecord) for path in paths]
