"""Runs many rounds with pauses, crashes and wipes, and reports how the nodes' resources develop.

python -m benchmarks.faults.soak --output DIRECTORY
"""

import argparse
import json
import random
import statistics
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.faults.harness import create_cluster, find_tracebacks, generate_data, run_checker
from peermoe.testing.cluster.manifest import Node
from tests.support.cluster import COORDINATOR, LocalCluster

CLINIC_COUNT = 12
SAMPLE_INTERVAL_ROUNDS = 5
CRASH_INTERVAL_ROUNDS = 10
WIPE_INTERVAL_ROUNDS = 50
PAUSE_S = 1.0
ROUND_TIMEOUT_S = 120
WINDOW_COUNT = 5
# A resource has levelled off if its last window's median is at most this multiple of the middle window's.
GROWTH_LIMIT = 1.03
Sample = dict[str, float]


def measure_files(node: Node, pattern: str) -> float:
    byte_count = 0
    for path in Path(node.state_directory).glob(pattern):
        with suppress(FileNotFoundError):  # the node deletes blobs meanwhile
            byte_count += path.stat().st_size
    return byte_count / 1e6


def get_process(node: Node) -> psutil.Process:
    return psutil.Process(int(Path(node.pid_file).read_text()))


def sample_resources(coordinator: Node, clinics: list[Node], stable_clinics: list[Node]) -> Sample:
    """Processes are measured only if they are never restarted, because a restart would hide a leak."""
    processes = list(map(get_process, stable_clinics))
    witness = next(node for node in stable_clinics if node.witness)
    return {
        "coordinator RSS MB": get_process(coordinator).memory_info().rss / 1e6,
        "coordinator descriptors": get_process(coordinator).num_fds(),
        "largest clinic RSS MB": max(process.memory_info().rss for process in processes) / 1e6,
        "most clinic descriptors": max(process.num_fds() for process in processes),
        "all blobs MB": sum(
            measure_files(node, "blobs*") + measure_files(node, "blobs/*") for node in clinics
        ),
        "ledger on the coordinator MB": measure_files(coordinator, "*.sqlite*"),
        "ledger on a witness MB": measure_files(witness, "witness.sqlite*"),
    }


def run_rounds(cluster: LocalCluster, round_count: int) -> list[Sample]:
    clinics, generator = cluster.manifest.clinics, random.Random(1)
    churned_clinics, stable_clinics = clinics[::2], clinics[1::2]
    samples = []
    for round_number in range(SAMPLE_INTERVAL_ROUNDS, round_count + 1, SAMPLE_INTERVAL_ROUNDS):
        cluster.wait_for_json(
            COORDINATOR,
            "/v1/status?confirm=false",
            lambda status, number=round_number: status["round"] >= number,
            ROUND_TIMEOUT_S,
        )
        samples.append(sample_resources(cluster.manifest.coordinator, clinics, stable_clinics))
        if round_number % CRASH_INTERVAL_ROUNDS == 0:
            restart = cluster.wipe_node if round_number % WIPE_INTERVAL_ROUNDS == 0 else cluster.restart_node
            restart(generator.choice(churned_clinics).name, wait=False)
        else:
            cluster.pause_node(name := generator.choice(stable_clinics).name)
            time.sleep(PAUSE_S)
            cluster.resume_node(name)
    return samples


def report_growth(samples: list[Sample]) -> bool:
    """Print each resource's median by window of rounds. Return whether all but the ledger levelled off."""
    window_size, is_level = len(samples) // WINDOW_COUNT, True
    windows = [samples[index * window_size : (index + 1) * window_size] for index in range(WINDOW_COUNT)]
    for name in samples[0]:
        medians = [statistics.median(sample[name] for sample in window) for window in windows]
        if name.startswith("ledger"):
            round_count = (WINDOW_COUNT - 2) * window_size * SAMPLE_INTERVAL_ROUNDS
            verdict = f"{(medians[-1] - medians[1]) * 1000 / round_count:.1f} kB a round"
        else:
            verdict = "level" if medians[-1] <= GROWTH_LIMIT * medians[WINDOW_COUNT // 2] else "GROWING"
            is_level &= verdict == "level"
        print(f"{name:30}", *(f"{median:8.1f}" for median in medians), verdict)
    return is_level


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="a new directory for state and samples")
    parser.add_argument("--rounds", type=int, default=500)
    arguments = parser.parse_args()
    if arguments.rounds < (minimum := WINDOW_COUNT * SAMPLE_INTERVAL_ROUNDS):
        parser.error(f"--rounds must be at least {minimum}, got {arguments.rounds}")
    directory = arguments.output.resolve()
    directory.mkdir(parents=True)
    generate_data(directory, "skew", CLINIC_COUNT, seed=1)
    with create_cluster(directory, ["--model", "synthetic", "--expert-size", "64KB"]) as cluster:
        samples = run_rounds(cluster, arguments.rounds)
        # The checker reads the ledger from its first record, so its rules cover the whole soak.
        report = run_checker(cluster.manifest_file, directory, ["--duration", "5"])
    (directory / "samples.json").write_text(json.dumps(samples))
    print((directory / "check.txt").read_text())
    tracebacks = find_tracebacks(directory)
    print(*(f"Traceback in {path}" for path in tracebacks), sep="\n")
    sys.exit(0 if report_growth(samples) and not report["violations"] and not tracebacks else 1)


if __name__ == "__main__":
    main()
