"""Times Flower's full-model FedAvg and peermoe alternately, on emulated links. Neither side trains.

    python3 -m venv build/flower && build/flower/bin/pip install flwr==1.42.0
    python -m benchmarks.flower --python build/flower/bin/python

A Flower round is one download, one upload and the aggregation. A peermoe round is its round time p99.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

import msgspec

from benchmarks.star_sites import create_parser, create_sites
from peermoe.cli.options import parse_size
from peermoe.testing.cluster.report import Report, RoundReport
from peermoe.testing.emulator.process import LinkEmulator

_MIN_INCLUSION_RATE = 0.99


def measure_flower(options: argparse.Namespace) -> list[float]:
    sites = create_sites(options)
    with closing(LinkEmulator(sites)) as emulator:
        server, *clients = (emulator.namespaces[site.name] for site in sites)
        arguments = (
            f"--server-address {sites[0].address} --array-bytes {parse_size(options.expert_size)} "
            f"--rounds {options.rounds} --max-workers {options.max_workers} "
            f"--client-namespaces {' '.join(client.network_path for client in clients)}"
        )
        command = [options.python, str(Path(__file__).with_name("flower_nodes.py")), *arguments.split()]
        return json.loads(subprocess.check_output(server.wrap_command(command)))


def measure_peermoe(options: argparse.Namespace) -> list[RoundReport]:
    arguments = (
        f"--clinics {options.clinics} --rounds {options.peermoe_rounds} --expert-size {options.expert_size} "
        f"--link-profile {options.link_profile} --seed {options.seed} --server-mbps {options.server_mbps} "
        "--emulate-links"
    )
    with tempfile.TemporaryDirectory() as directory:
        report_file = Path(directory, "report.json")
        command = [sys.executable, "-m", "peermoe", "benchmark", "round", "--report", report_file]
        subprocess.run([*command, *arguments.split()], check=True, stdout=subprocess.DEVNULL)
        return msgspec.json.decode(report_file.read_bytes(), type=Report).rounds


def print_run(label: str, times: list[float]) -> float:
    """Return the median."""
    median_s, rounds = statistics.median(times), " ".join(f"{seconds:.2f}" for seconds in times)
    print(f"{label}: median {median_s:.2f} s (rounds: {rounds})", flush=True)
    return median_s


def main() -> None:
    parser = create_parser(__doc__, clinic_count=200, expert_size="64KiB")
    parser.add_argument("--python", required=True, help="an interpreter that has flwr")
    parser.add_argument("--rounds", type=int, default=3, help="Flower's rounds per run")
    parser.add_argument("--peermoe-rounds", type=int, default=10)
    parser.add_argument("--max-workers", type=int, default=0, help="Flower's threads; 0 is one per client")
    options = parser.parse_args()
    flower_medians, peermoe_medians, inclusion_rates = [], [], []
    for run in range(1, options.runs + 1):
        flower_medians.append(print_run(f"run {run}, Flower", measure_flower(options)))
        rounds = measure_peermoe(options)
        worst = min(rounds, key=lambda item: item.inclusion_rate)
        inclusion_rates.append(worst.inclusion_rate)
        label = f"run {run}, peermoe, worst inclusion {worst.inclusion_rate:.1%} in round {worst.round}"
        peermoe_medians.append(print_run(label, [item.round_time_p99_s for item in rounds]))
    flower_s, peermoe_s = statistics.median(flower_medians), statistics.median(peermoe_medians)
    print(f"Flower {flower_s:.2f} s, peermoe {peermoe_s:.2f} s: ratio {flower_s / peermoe_s:.1f}")
    if min(inclusion_rates) < _MIN_INCLUSION_RATE:
        raise SystemExit(f"the ratio does not count: a peermoe round merged only {min(inclusion_rates):.1%}")


if __name__ == "__main__":
    main()
