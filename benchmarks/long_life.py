"""Runs a cluster for many rounds, and prints what a round costs each node as the network ages.

    python -m benchmarks.long_life --rounds 1020 --model neural

Further arguments go to `peermoe cluster up`. The first line covers the rounds after the 20th.
"""

import argparse
import json
import signal
import statistics
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import psutil

from benchmarks.catch_up import run_rounds
from tests.support.cluster import COORDINATOR, LocalCluster

_WARM_UP_ROUND_COUNT = 20


def read_counters(cluster: Any, name: str) -> tuple[float, float, float]:
    """Return the CPU seconds, the bytes written to disk and the anonymous memory of a node's processes."""
    parent = psutil.Process(cluster.get_pid(name))
    processes = [parent, *parent.children(recursive=True)]
    return (
        sum(sum(process.cpu_times()[:2]) for process in processes),
        sum(process.io_counters().write_bytes for process in processes),
        sum(process.memory_info().rss - process.memory_info().shared for process in processes),
    )


def measure_state_mb(cluster: Any, name: str) -> float:
    """`du` counts allocated blocks. It exits with 1 if a file is deleted during its scan."""
    command = ["du", "-sB1", cluster.nodes[name].state_directory]
    return int(subprocess.run(command, capture_output=True, check=False).stdout.split()[0]) / 1e6


def measure_window(cluster: Any, round_count: int) -> dict[str, Any]:
    before = {name: read_counters(cluster, name) for name in cluster.nodes}
    sequence = cluster.get_json(COORDINATOR, "/v1/status")["sequence"]
    last_round = run_rounds(cluster, round_count)
    after = {name: read_counters(cluster, name) for name in cluster.nodes}
    rounds = cluster.get_json(COORDINATOR, f"/v1/rounds?after={last_round - round_count}")["rounds"]
    result = {
        "round": last_round,
        "round_s": round(statistics.median(item["duration_s"] for item in rounds), 3),
        "merges_per_round": len(cluster.read_ledger("version_committed", after=sequence)) / round_count,
    }
    witnesses = cluster.witness_host_names
    roles = {
        COORDINATOR: [COORDINATOR],
        "witness": witnesses,
        "other": {*cluster.clinic_names} - {*witnesses},
    }
    for role, names in roles.items():
        costs = {
            "cpu_ms": [1000 * (after[name][0] - before[name][0]) / round_count for name in names],
            "written_kb": [(after[name][1] - before[name][1]) / 1000 / round_count for name in names],
            "memory_mb": [after[name][2] / 1e6 for name in names],
            "state_mb": [measure_state_mb(cluster, name) for name in names],
        }
        result[role] = {key: round(statistics.mean(values), 1) for key, values in costs.items() if values}
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clinics", type=int, default=6)
    parser.add_argument("--rounds", type=int, default=1020)
    parser.add_argument("--window", type=int, default=50, help="rounds for each printed line")
    arguments, options = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(
            Path(directory),
            *options,
            "--round-interval",
            "3600",
            clinic_count=arguments.clinics,
            scenario="iid",
        ) as cluster,
    ):
        run_rounds(cluster, _WARM_UP_ROUND_COUNT)
        for _ in range(_WARM_UP_ROUND_COUNT, arguments.rounds, arguments.window):
            print(json.dumps(measure_window(cluster, arguments.window)), flush=True)


if __name__ == "__main__":
    main()
