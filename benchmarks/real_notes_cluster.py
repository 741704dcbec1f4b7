"""Like `benchmarks.real_notes`, on a real cluster with one process a clinic. It also times the rounds.

Further arguments go to `peermoe cluster up`. The transformer needs about 0.8 GB of memory a clinic.
"""

import argparse
import json
import statistics
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks.quality.cluster import predict_served_labels, train_cluster
from benchmarks.real_notes import prepare_dataset, score_notes
from peermoe.testing.cluster.manifest import load_manifest

# Routed experts train from this round on.
_FIRST_TIMED_ROUND = 5
_CLIENT_COUNT = 16


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.real_notes_cluster", description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("--rounds", type=int, default=40)
    parser.add_argument("--clinics", type=int, help="use only the first ones")
    parser.add_argument("--validation", action="store_true")
    parser.add_argument("--swap", nargs=2, metavar="LABEL")
    arguments, options = parser.parse_known_args()
    dataset = prepare_dataset(arguments)
    with train_cluster(dataset, arguments.rounds, "--model", "transformer", *options) as (path, report):
        manifest, rounds = load_manifest(path), report["rounds"]
        processes = [psutil.Process(int(Path(node.pid_file).read_text())) for node in manifest.clinics]
        durations = [entry["round_time_p99_s"] for entry in rounds]
        result = {
            "round_times_p99_s": [round(duration or 0, 1) for duration in durations],
            "median_p99_s": statistics.median(durations[_FIRST_TIMED_ROUND - 1 :]),
            "min_inclusion_rate": min(entry["inclusion_rate"] for entry in rounds),
            "mean_inclusion_rate": statistics.mean(entry["inclusion_rate"] for entry in rounds),
            "clinic_cpu_s": statistics.mean(sum(process.cpu_times()[:2]) for process in processes),
            "max_resident_mb": max(process.memory_info().rss for process in processes) >> 20,
        }
        print(json.dumps(result), flush=True)
        with ThreadPoolExecutor(_CLIENT_COUNT) as pool:
            clinics = dataset.scored_clinics
            futures = {c.name: pool.submit(predict_served_labels, dataset, manifest, c) for c in clinics}
        print(json.dumps(score_notes(clinics, lambda clinic: futures[clinic.name].result())))


if __name__ == "__main__":
    main()
