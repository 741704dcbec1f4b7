"""Runs each directed schedule on its own cluster, in its own network namespace. Needs `nft` and `unshare`."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.faults.directed import (  # noqa: F401
    SCHEDULES,
    approval,
    compaction,
    deltas,
    disks,
    failover,
    merges,
    operations,
    serving,
    traffic,
)
from benchmarks.faults.directed.network import TIMEOUT_S, Network
from benchmarks.faults.directed.rules import check_promises
from benchmarks.faults.harness import find_tracebacks

SCHEDULE_TIMEOUT_S = 170
# Each schedule with short rounds also runs with hourly ones.
VARIANTS = {
    name + suffix: (function, options | ({"is_hourly": True} if suffix else {}))
    for name, (function, options) in SCHEDULES.items()
    for suffix in (("", ".hourly") if options.get("interval_s", 0) < TIMEOUT_S else ("",))
    if suffix or not options.get("is_hourly")
}


def run_schedule(name, directory):
    """Print the result, and return whether the schedule passed."""
    function, options = VARIANTS[name]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    network, counts = Network(directory, **options), {}
    try:
        with network:
            network.start_load()
            counts |= function(network) or {}
            network.log_event("schedule_finished")
            counts |= check_promises(network)
    except Exception:
        network.check_condition(False, traceback.format_exc(limit=4)[-1800:])
    for path in find_tracebacks(directory):
        network.check_condition(False, f"a traceback in {path}")
    print(" ".join(f"{key}={value}" for key, value in counts.items()))
    for message in network.violations[:5]:
        print(f"    {message[:1800]}")
    return not network.violations


def start_schedule(name, output_directory):
    directory, started_at = output_directory / name, time.monotonic()
    directory.mkdir(parents=True)
    # The PID namespace ends every node with its first process, also after a timeout.
    isolation = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
    command = [sys.executable, "-m", __package__, name, "--output", directory, "--isolated"]
    result = subprocess.run(
        ["timeout", "--signal=KILL", str(SCHEDULE_TIMEOUT_S), *isolation, *command],
        capture_output=True,
        text=True,
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
    )
    verdict = "FAILED" if result.returncode else "passed"
    output = (result.stdout + result.stderr).rstrip() or f"timeout after {SCHEDULE_TIMEOUT_S} s"
    print(f"{verdict} {name} {time.monotonic() - started_at:.0f} s: {output}", flush=True)
    if not result.returncode:
        shutil.rmtree(directory)
    return not result.returncode


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"by default all: {', '.join(VARIANTS)}")
    parser.add_argument("--jobs", type=int, default=6, help="clusters at once")
    parser.add_argument("--output", type=Path, help="keeps the history, logs and state of failed schedules")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - VARIANTS.keys():
        parser.error(f"unknown schedules: {', '.join(sorted(unknown))}")
    if arguments.isolated:
        return not run_schedule(arguments.names[0], arguments.output)
    output_directory = (arguments.output or Path(tempfile.mkdtemp(prefix="directed-"))).resolve()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(
            pool.map(lambda name: start_schedule(name, output_directory), arguments.names or VARIANTS)
        )
    print(f"{sum(results)} of {len(results)} schedules passed. Failed ones are kept in {output_directory}.")
    return not all(results)


sys.exit(main())
