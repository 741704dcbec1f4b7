"""Measures each node's state directory in a 6-clinic pilot of the neural model, with 31 checkpoints.

python -m benchmarks.pilot_disk --rounds-per-day 24

A named release stands for each daily checkpoint. Every hour adds 1% of a clinic's initial notes, so fewer
rounds a day still end with all of the month's notes.
"""

import argparse
import csv
import json
import math
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.catch_up import TIMEOUT_S, run_rounds
from benchmarks.speed.notes import generate_rows
from peermoe.data import generate
from peermoe.data.complaints import COMPLAINTS
from peermoe.data.links import assign_links, write_links
from tests.support.cluster import COORDINATOR, LocalCluster

CLINIC_COUNT = 6
DAILY_ARRIVAL_FRACTION = 0.24
# For the release of surplus copies.
DRAIN_S = 45


class NoteSource:
    """Appends synthetic notes of the `conflict` scenario to the clinics' exports."""

    def __init__(self, data_directory: Path, seed: int) -> None:
        self._generator = generator = np.random.default_rng(seed)
        ranking = generator.permutation(len(COMPLAINTS))
        self._initial_counts = generate.draw_note_counts(generator, CLINIC_COUNT)
        self._mixes = generate.draw_complaint_mixes(generator, "conflict", CLINIC_COUNT, ranking)
        self._shifts = generate.draw_label_shifts(generator, ranking)
        names = [f"clinic-{index:04d}" for index in range(CLINIC_COUNT)]
        self._paths = [data_directory / name / "train.csv" for name in names]
        self.note_count = 0
        for path in self._paths:
            path.parent.mkdir(parents=True)
            path.write_text("text,label\n")
        links = dict(zip(names, assign_links("reference", CLINIC_COUNT, seed), strict=True))
        write_links(links, data_directory / "links.csv")
        self.append_notes(1.0)

    def append_notes(self, fraction: float) -> None:
        for index, path in enumerate(self._paths):
            row_count = math.ceil(fraction * self._initial_counts[index])
            shifts = self._shifts[index % len(self._shifts)]
            with path.open("a", encoding="utf-8", newline="") as export:
                csv.writer(export, lineterminator="\n").writerows(
                    generate_rows(self._generator, row_count, self._mixes[index], shifts, is_hot=False)
                )
            self.note_count += row_count


def measure_state_gb(cluster: Any) -> dict[str, float]:
    """`du` counts allocated blocks. It exits with 1 if a file is deleted during its scan."""
    directories = [node.state_directory for node in cluster.nodes.values()]
    output = subprocess.run(["du", "-sB1", *directories], capture_output=True, text=True, check=False).stdout
    sizes = [round(int(line.split()[0]) / 1e9, 2) for line in output.splitlines()]
    return dict(zip(cluster.nodes, sizes, strict=True))


def run_pilot(cluster: Any, notes: NoteSource, day_count: int, rounds_per_day: int) -> None:
    sequence = 0
    for day in range(1, day_count + 1):
        for _ in range(rounds_per_day):
            notes.append_notes(DAILY_ARRIVAL_FRACTION / rounds_per_day)
            run_rounds(cluster, 1)
        cluster.post_json(COORDINATOR, "/v1/releases", {"name": f"day-{day}"})
        saved = cluster.read_ledger("version_committed", after=sequence)
        sequence = max((row["sequence"] for row in saved), default=sequence)
        sizes = {row["expert"]: row["package_size"] + row["remainder_size"] for row in saved}.values()
        progress = {
            "day": day,
            "note_count": notes.note_count,
            "changed_expert_count": len(sizes),
            "changed_mb": round(sum(sizes) / 1e6),
            "state_gb": measure_state_gb(cluster),
        }
        print(json.dumps(progress), flush=True)
    time.sleep(DRAIN_S)
    cluster.wait_for_json(
        COORDINATOR, "/v1/status", lambda status: status["under_replicated_count"] == 0, TIMEOUT_S
    )
    print(json.dumps({"inbound": cluster.inbound_names, "state_gb": measure_state_gb(cluster)}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--days", type=int, default=31)
    parser.add_argument("--rounds-per-day", type=int, default=24)
    parser.add_argument("--expert-size", default="20MB")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = ["--model", "neural", "--expert-size", arguments.expert_size, "--round-interval", "3600"]
    with tempfile.TemporaryDirectory() as directory:
        notes = NoteSource(data_directory := Path(directory, "data"), arguments.seed)
        with LocalCluster(Path(directory), *options, data_directory=data_directory) as cluster:
            run_pilot(cluster, notes, arguments.days, arguments.rounds_per_day)


if __name__ == "__main__":
    main()
