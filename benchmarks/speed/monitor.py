"""Samples this machine's nodes from outside: CPU time, memory, disk, link counters and served versions."""

import asyncio
import time
from contextlib import suppress
from pathlib import Path
from typing import Final

import aiohttp
import msgspec
import psutil  # type: ignore[import-untyped]

from benchmarks.speed.records import HostRecord, NodeRecord, UsageSample, VersionSample
from peermoe.testing.cluster.assembly import OpenCluster
from peermoe.testing.cluster.manifest import Node

# The resolution of "all current", and of the CPU and link rates.
_VERSION_INTERVAL_S: Final = 0.2
_USAGE_INTERVAL_S: Final = 0.5
# Keeps the sampling of a machine with hundreds of nodes to a few percent of one core.
_INTERVAL_S_PER_NODE: Final = 0.01


class _ServedExpert(msgspec.Struct):
    expert: int | str
    lineage: int
    version: int


class _ServedModel(msgspec.Struct):
    experts: list[_ServedExpert]


def _read_cpu_ms(pid: int) -> int:
    return round(1000 * sum(psutil.Process(pid).cpu_times()[:2]))


def _sample_node(pid: int, record: NodeRecord) -> None:
    status = Path(f"/proc/{pid}/status").read_text()
    kibibytes = sum(int(status.partition(f"\n{field}:")[2].split()[0]) for field in ("RssAnon", "RssShmem"))
    record.peak_anonymous_bytes = max(record.peak_anonymous_bytes, 1024 * kibibytes)
    counters = Path(f"/proc/{pid}/net/dev").read_text().partition(" eth0:")[2].split() or ["0"] * 9
    write_bytes = psutil.Process(pid).io_counters().write_bytes
    record.usage.append(
        UsageSample(time.time(), _read_cpu_ms(pid), int(counters[8]), int(counters[0]), write_bytes)
    )


def measure_directory(directory: Path) -> int:
    """Return the bytes on disk, of a directory that may be changing."""
    byte_count = 0
    for path in directory.rglob("*"):
        with suppress(OSError):
            byte_count += 512 * path.stat().st_blocks
    return byte_count


async def sample_usage(running: OpenCluster, record: HostRecord, state_directory: Path) -> None:
    psutil.cpu_percent()
    while True:
        await asyncio.sleep(max(_USAGE_INTERVAL_S, _INTERVAL_S_PER_NODE * len(record.nodes)))
        emulator_ms = sum(map(_read_cpu_ms, running.emulator.pids)) if running.emulator else 0
        record.load.append((time.time(), psutil.cpu_percent(), emulator_ms))
        free_bytes = psutil.disk_usage(str(state_directory)).free
        record.least_free_disk_bytes = min(record.least_free_disk_bytes, free_bytes)
        for name, exit_code in running.supervisor.collect_exit_codes().items():
            record.nodes[name].exit_code = exit_code
        for name, node_record in record.nodes.items():
            with suppress(OSError, IndexError, psutil.Error):  # The node is down.
                if pid := running.supervisor.find_pid(name):
                    _sample_node(pid, node_record)


async def sample_versions(session: aiohttp.ClientSession, node: Node, record: NodeRecord) -> None:
    seen: set[tuple[int, int, int]] = set()
    while True:
        with suppress(aiohttp.ClientError, TimeoutError):
            async with session.get(f"{node.api_url}/v1/experts") as response:
                if response.status == 404:
                    return  # An older release, which does not keep the whole model.
                body = await response.read()
            if response.ok:
                experts = msgspec.json.decode(body, type=_ServedModel).experts
                served = {
                    (item.expert, item.lineage, item.version)
                    for item in experts
                    if isinstance(item.expert, int)
                }
                if served - seen:
                    record.served.append(VersionSample(time.time(), sorted(served - seen)))
                seen = served
        await asyncio.sleep(_VERSION_INTERVAL_S)
