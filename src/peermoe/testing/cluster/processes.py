"""Inspects and signals node processes through /proc."""

import os
import signal
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

_POLL_INTERVAL_S = 0.005


class MemoryUsage(NamedTuple):
    pss_bytes: int
    peak_rss_bytes: int


def _read_thread_files(pid: int, file_name: str) -> Iterator[bytes]:
    """The process, or any of its threads, may end meanwhile."""
    with suppress(OSError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                yield Path(f"/proc/{pid}/task/{thread_id}/{file_name}").read_bytes()


def _iterate_thread_states(pid: int) -> Iterator[bytes]:
    # The state follows the command name, which may itself contain parentheses.
    states = (stat.rpartition(b") ")[2][:1] for stat in _read_thread_files(pid, "stat"))
    return (state for state in states if state not in (b"Z", b"X", b""))


def is_running(pid: int) -> bool:
    """A zombie has released its files and ports, so it does not count. A paused process does."""
    return any(_iterate_thread_states(pid))


def send_signal(pid: int, signal_number: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, signal_number)


def list_process_tree(pid: int) -> list[int]:
    """Return `pid` and its descendants, each parent before its children."""
    pids = [pid]
    for parent in pids:
        pids += map(int, b" ".join(_read_thread_files(parent, "children")).split())
    return pids


def wait_for_exit(pids: Iterable[int], timeout_s: float) -> list[int]:
    """Return the processes that still run after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    remaining = list(pids)
    while remaining and time.monotonic() < deadline:
        if is_running(remaining[-1]):
            time.sleep(_POLL_INTERVAL_S)
        else:
            remaining.pop()
    return list(filter(is_running, remaining))


def kill_processes(pids: Iterable[int]) -> None:
    """Return once they are gone, so that their state directories and ports can be reused."""
    pids = list(pids)
    members = [member for pid in pids for member in list_process_tree(pid)]
    for pid in pids:
        send_signal(pid, signal.SIGKILL)
    wait_for_exit(members, timeout_s=60)


def wait_for_pause(pid: int, timeout_s: float = 10) -> None:
    """SIGSTOP is asynchronous: a thread inside a system call finishes it first."""
    deadline = time.monotonic() + timeout_s
    while set(_iterate_thread_states(pid)) - {b"T"} and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_S)


def find_restarted_pid(pid_file: Path, config_file: Path) -> int | None:
    """Return the pid in `pid_file` if that process runs `config_file`; a stale pid may have been reused."""
    try:
        pid = int(pid_file.read_text())
        arguments = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
    except (OSError, ValueError):
        return None
    return pid if b"--config" in arguments and os.fsencode(config_file) in arguments else None


def _read_kibibytes(path: str, field: str) -> int:
    return 1024 * int(Path(path).read_text(errors="replace").partition(f"\n{field}:")[2].split()[0])


def measure_memory(pid: int) -> MemoryUsage | None:
    try:
        pss_bytes = _read_kibibytes(f"/proc/{pid}/smaps_rollup", "Pss")
        return MemoryUsage(pss_bytes, _read_kibibytes(f"/proc/{pid}/status", "VmHWM"))
    except (OSError, IndexError):
        return None
