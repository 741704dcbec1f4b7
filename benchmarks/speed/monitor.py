"""Samples this machine's nodes from outside: the CPU time, memory and I/O of all their processes."""

import asyncio
import operator
import os
import time
from contextlib import suppress
from pathlib import Path
from typing import Final

import psutil  # type: ignore[import-untyped]

from benchmarks.speed.records import HostRecord, NodeRecord, UsageSample
from peermoe.testing.cluster.assembly import OpenCluster
from peermoe.testing.cluster.processes import list_process_tree

_USAGE_INTERVAL_S: Final = 1.0
_ACTIVITY_INTERVAL_S: Final = 0.15
# Keeps the sampling of a machine with hundreds of nodes to a few percent of one core.
_INTERVAL_S_PER_NODE: Final = 0.01


def _read_cpu_ms(pid: int) -> int:
    return round(1000 * sum(psutil.Process(pid).cpu_times()[:2]))


def _read_status_bytes(pid: int, field: str, file_name: str = "status") -> int:
    """A zombie has no memory fields."""
    text = Path(f"/proc/{pid}/{file_name}").read_text()
    return 1024 * int((text.partition(f"\n{field}:")[2] or "0").split()[0])


def _read_link_bytes(pid: int) -> tuple[int, int]:
    counters = Path(f"/proc/{pid}/net/dev").read_text().partition(" eth0:")[2].split() or ["0"] * 9
    return int(counters[8]), int(counters[0])


def _read_activity(main_pid: int) -> tuple[int, int, int, bool]:
    """Return cumulative CPU ms, kB sent and kB received, and whether a thread waits for the disk."""
    pids = list_process_tree(main_pid)
    # The ID that clock_getcpuclockid(3) returns. /proc has a resolution of only 10 ms.
    cpu_s = sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)
    paths = (path for pid in pids for path in Path(f"/proc/{pid}/task").iterdir())
    is_blocked = any(b") D " in (path / "stat").read_bytes() for path in paths)
    sent_bytes, received_bytes = _read_link_bytes(main_pid)
    return round(1000 * cpu_s), sent_bytes // 1000, received_bytes // 1000, is_blocked


def sample_node(main_pid: int, record: NodeRecord) -> None:
    pids = list_process_tree(main_pid)
    # Shared memory is mapped by several of the processes, and counts once.
    anonymous_bytes = max(_read_status_bytes(pid, "RssShmem") for pid in pids)
    anonymous_bytes += _read_status_bytes(main_pid, "RssAnon")
    # So do the pages that a forked child still shares with the main process.
    anonymous_bytes += sum(_read_status_bytes(pid, "Private_Dirty", "smaps_rollup") for pid in pids[1:])
    record.peak_anonymous_bytes = max(record.peak_anonymous_bytes, anonymous_bytes)
    record.process_count = max(record.process_count, len(pids))
    record.core_count = len(set().union(*map(os.sched_getaffinity, pids)))
    write_bytes = sum(psutil.Process(pid).io_counters().write_bytes for pid in pids)
    cpu_ms = sum(map(_read_cpu_ms, pids))
    record.usage.append(UsageSample(time.time(), cpu_ms, *_read_link_bytes(main_pid), write_bytes))


def measure_directory(directory: Path) -> int:
    """Return the bytes on disk, of a directory that may be changing."""
    byte_count = 0
    for path in directory.rglob("*"):
        with suppress(OSError):
            byte_count += 512 * path.stat().st_blocks
    return byte_count


async def sample_activity(running: OpenCluster, record: HostRecord) -> None:
    totals: dict[str, list[int]] = {}
    while True:
        await asyncio.sleep(max(_ACTIVITY_INTERVAL_S, _INTERVAL_S_PER_NODE * len(record.nodes)))
        record.activity_times.append(time.time())
        for name, node_record in record.nodes.items():
            cpu_ms = sent_kb = received_kb = is_blocked = 0
            with suppress(OSError):  # The node is down.
                if pid := running.supervisor.find_pid(name):
                    *counters, is_blocked = _read_activity(pid)
                    cpu_ms, sent_kb, received_kb = (
                        max(0, new - old)
                        for new, old in zip(counters, totals.get(name, counters), strict=True)
                    )
                    totals[name] = counters
            node_record.activity.append((cpu_ms, sent_kb, received_kb, int(is_blocked)))
            await asyncio.sleep(0)


async def sample_usage(running: OpenCluster, record: HostRecord, state_directory: Path) -> None:
    psutil.cpu_percent()
    initial_times = psutil.cpu_times()
    while True:
        await asyncio.sleep(max(_USAGE_INTERVAL_S, _INTERVAL_S_PER_NODE * len(record.nodes)))
        emulator_ms = sum(map(_read_cpu_ms, running.emulator.pids)) if running.emulator else 0
        record.load.append((time.time(), psutil.cpu_percent(), emulator_ms))
        times = initial_times._make(map(operator.sub, psutil.cpu_times(), initial_times))
        record.steal_percent = 100 * times.steal / (times.user + times.nice + times.system + times.steal or 1)
        free_bytes = psutil.disk_usage(str(state_directory)).free
        record.least_free_disk_bytes = min(record.least_free_disk_bytes, free_bytes)
        for name, exit_code in running.supervisor.collect_exit_codes().items():
            record.nodes[name].exit_code = exit_code
        for name, node_record in record.nodes.items():
            with suppress(OSError, IndexError, psutil.Error):  # The node is down.
                if pid := running.supervisor.find_pid(name):
                    sample_node(pid, node_record)
            await asyncio.sleep(0)  # Requests are being timed on this loop.
