"""`large-site`: one clinic with a long history or long notes, among small ones. See docs/data.md.

Usage: python -m benchmarks.large_site [--model neural] [--notes 2000000 | --notes 5000 --words 2000]
"""

import argparse
import csv
import os
import re
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks.faults.harness import create_cluster
from benchmarks.node_client import wait_for_status
from peermoe.cli.node_api import NodeApi, find_node
from peermoe.data.complaints import COMPLAINTS
from peermoe.data.generate import generate_clinics, write_data_directory
from peermoe.data.rendering import render_notes
from peermoe.testing.cluster.processes import list_process_tree

_SITE, _CLINIC_COUNT = "clinic-0000", 4
_MAX_READY_S, _MAX_RESIDENT_MB = 60, 1500
_ARRIVAL_FRACTION = 0.01
_GENERATED_NOTE_COUNT, _WORDS_PER_GENERATED_NOTE = 20_000, 20


def append_notes(path: Path, generator: np.random.Generator, note_count: int, word_count: int) -> None:
    """A long note is several generated ones, with the first one's label."""
    part_count = max(word_count // _WORDS_PER_GENERATED_NOTE, 1)
    batch_length = _GENERATED_NOTE_COUNT // part_count
    with path.open("a", encoding="utf-8", newline="") as file:
        for start in range(0, note_count, batch_length):
            count = part_count * min(batch_length, note_count - start)
            texts, labels = render_notes(generator, generator.integers(len(COMPLAINTS), size=count))
            csv.writer(file, lineterminator="\n").writerows(
                (". ".join(texts[row : row + part_count]), labels[row]) for row in range(0, count, part_count)
            )


def measure_peak_mb(pid: int) -> float:
    """The sum of the peak resident sizes of the process and its children, shared libraries included."""
    text = "".join(Path(f"/proc/{member}/status").read_text() for member in list_process_tree(pid))
    return sum(map(int, re.findall(r"VmHWM:\s+(\d+)", text))) * 1024 / 1e6


def measure_cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def run_round(coordinator: NodeApi, round_number: int) -> dict:
    coordinator.request_json("POST", f"/v1/rounds?round={round_number}")
    wait_for_status(coordinator, lambda status: status["run_round_count"] >= round_number)
    return coordinator.request_json("GET", f"/v1/rounds?after={round_number - 1}")["rounds"][0]


def measure_site(directory: Path, options: argparse.Namespace) -> bool:
    """Return whether every target is met."""
    write_data_directory(generate_clinics("skew", _CLINIC_COUNT, seed=0), directory / "data")
    export_path, generator = directory / "data" / _SITE / "train.csv", np.random.default_rng(0)
    append_notes(export_path, generator, options.notes, options.words)
    started_at = time.monotonic()
    with create_cluster(directory, ["--model", options.model, "--round-interval", "3600"]) as cluster:
        ready_s, coordinator = time.monotonic() - started_at, find_node(None, cluster.manifest_file)
        pid = cluster.get_pid(cluster.clinic_names[0])
        # The launcher reads every export before it starts the clinic, which reads its own again.
        clinic_ready_s = time.time() - psutil.Process(pid).create_time()
        print(f"{export_path.stat().st_size / 1e6:.0f} MB; start-up took {measure_cpu_s(pid):.1f} CPU-s")
        wait_for_status(coordinator, lambda status: status["run_round_count"] >= 1)
        missed_count, gap_cpu_times_s = 0, []
        for round_number in range(2, 2 + options.rounds):
            previous_cpu_s = measure_cpu_s(pid)
            append_notes(export_path, generator, round(_ARRIVAL_FRACTION * options.notes), options.words)
            time.sleep(options.gap)
            gap_cpu_times_s.append(measure_cpu_s(pid) - previous_cpu_s)
            result = run_round(coordinator, round_number)
            site = result["clinics"].get(_SITE, {})
            missed_count += not 0 < site.get("included_count", 0) == site.get("contribution_count")
            print(
                f"round {round_number}: trained {site.get('trained_s') or np.nan:.2f} s, "
                f"closed {result['duration_s']:.2f} s, {site.get('included_count')} contributions merged"
            )
        peak_mb = measure_peak_mb(pid)
    print(f"median CPU between rounds: {statistics.median(gap_cpu_times_s):.1f} s")
    print(
        f"ready after {clinic_ready_s:.0f} s (target: at most {_MAX_READY_S}); the launcher {ready_s:.0f} s"
    )
    print(f"peak resident memory {peak_mb:.0f} MB (target: at most {_MAX_RESIDENT_MB})")
    print(f"missed {missed_count} of {options.rounds} rounds (target: 0)")
    return clinic_ready_s <= _MAX_READY_S and peak_mb <= _MAX_RESIDENT_MB and not missed_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", choices=("builtin", "neural", "transformer"), default="builtin")
    parser.add_argument("--notes", type=int, default=2_000_000)
    parser.add_argument("--words", type=int, default=_WORDS_PER_GENERATED_NOTE, help="Per note.")
    parser.add_argument("--rounds", type=int, default=6)
    parser.add_argument("--gap", type=float, default=10, help="Seconds from new notes to the next round.")
    with tempfile.TemporaryDirectory() as directory:
        raise SystemExit(not measure_site(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
