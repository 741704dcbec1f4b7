"""Times Flower's full-model FedAvg and peermoe alternately, on the same links. Neither side trains.

    python3 -m venv /tmp/flower && /tmp/flower/bin/pip install flwr==1.42.0
    python -m benchmarks.flower --python /tmp/flower/bin/python [--shape-links --link-scale 0.05]

A Flower round is one download, one upload and the aggregation. A peermoe round is its round time p99.
"""

import argparse
import asyncio
import json
import socket
import statistics
import subprocess
import sys
import tempfile
from contextlib import nullcontext
from pathlib import Path

import msgspec
import uvloop

from benchmarks import shaped_nodes
from benchmarks.paced_relay import open_relay
from peermoe.data.links import Link
from peermoe.testing.cluster.report import Report, RoundReport

_MIN_INCLUSION_RATE = 0.99


async def measure_flower(options: argparse.Namespace) -> list[float]:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        server_port = probe.getsockname()[1]
    links = shaped_nodes.create_clinic_links(
        options.link_profile, options.clinics, options.seed, options.link_scale
    )
    server_mbps = options.server_mbps * options.link_scale
    relay = (
        open_relay(server_port, Link(server_mbps, server_mbps, True), list(links.values()))
        if options.shape_links
        else nullcontext([server_port] * options.clinics)
    )
    async with relay as client_ports:
        arguments = (
            f"--server-port {server_port} --array-bytes {options.expert_size} --rounds {options.rounds} "
            f"--max-workers {options.max_workers} --client-ports {' '.join(map(str, client_ports))}"
        )
        command = [options.python, Path(__file__).with_name("flower_nodes.py"), *arguments.split()]
        output = await asyncio.to_thread(subprocess.check_output, command)
    return json.loads(output)


def measure_peermoe(options: argparse.Namespace) -> list[RoundReport]:
    arguments = (
        f"--clinics {options.clinics} --rounds {options.peermoe_rounds} --expert-size {options.expert_size} "
        f"--link-profile {options.link_profile} --seed {options.seed} --server-mbps {options.server_mbps} "
        + (f"--shape-links --link-scale {options.link_scale}" if options.shape_links else "")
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
    parser = shaped_nodes.create_parser(__doc__, clinic_count=200, expert_size="64KiB")
    parser.add_argument("--python", required=True, help="an interpreter that has flwr")
    parser.add_argument("--shape-links", action="store_true")
    parser.add_argument("--server-mbps", type=float, default=2000)
    parser.add_argument("--rounds", type=int, default=3, help="Flower's rounds per run")
    parser.add_argument("--peermoe-rounds", type=int, default=10)
    parser.add_argument("--max-workers", type=int, default=0, help="Flower's threads; 0 is one per client")
    options = parser.parse_args()
    flower_medians, peermoe_medians, inclusion_rates = [], [], []
    for run in range(1, options.runs + 1):
        flower_medians.append(print_run(f"run {run}, Flower", uvloop.run(measure_flower(options))))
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
