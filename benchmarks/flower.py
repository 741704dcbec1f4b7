"""Times peermoe's transformer, or Flower's FedAvg of the same layers, until a test accuracy on real notes.

    pip install '.[benchmarks,transformer]' flwr==1.42.0
    python -m benchmarks.flower flower DATA
    python -m benchmarks.flower peermoe DATA

Both have the same emulated links, and every clinic trains in its own process. The time is the sum of the
rounds, between which each clinic's personalised model is scored.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from benchmarks import star_sites
from benchmarks.catch_up import run_rounds
from benchmarks.quality.cluster import predict_test_notes, write_training_notes
from benchmarks.real_notes import read_dataset, score_notes
from peermoe.data.links import assign_links, write_links
from peermoe.testing.emulator.process import LinkEmulator
from tests.support.cluster import COORDINATOR, LocalCluster


def create_parser() -> argparse.ArgumentParser:
    parser = star_sites.create_parser(__doc__, clinic_count=75)
    parser.add_argument("system", choices=("flower", "peermoe"))
    parser.add_argument("data", type=Path, help="one subdirectory per clinic, with train.csv and test.csv")
    parser.add_argument("--accuracy", type=float, default=55, help="in percent")
    parser.add_argument("--rounds", type=int, default=40, help="at most")
    parser.add_argument(
        "--local-notes", type=int, default=1024, help="of a Flower client in a round, at most"
    )
    parser.add_argument("--rate", type=float, default=3e-4, help="of a Flower client's Adam")
    parser.add_argument("--momentum", type=float, default=0.6, help="of Flower's server")
    return parser


def print_round(options: argparse.Namespace, durations: list[float], accuracy: float) -> bool:
    """Return whether the run has ended."""
    result = {"round": len(durations), "s": durations[-1], "total_s": sum(durations), "accuracy": accuracy}
    print(json.dumps({name: round(value, 2) for name, value in result.items()}), flush=True)
    return accuracy >= options.accuracy or len(durations) == options.rounds


def run_flower(options: argparse.Namespace) -> None:
    sites = star_sites.create_sites(options)
    with closing(LinkEmulator(sites)) as emulator:
        server, *clients = (emulator.namespaces[site.name] for site in sites)
        command = [sys.executable, "-m", "benchmarks.flower_nodes", *sys.argv[1:]]
        command += ["--server-address", sites[0].address, "--client-namespaces"]
        subprocess.run(server.wrap_command(command + [item.network_path for item in clients]), check=True)


def run_peermoe(options: argparse.Namespace, directory: Path) -> None:
    dataset, data_directory, durations = read_dataset(options.data), directory / "data", []
    dataset = replace(dataset, clinics=dataset.clinics[: options.clinics])
    write_training_notes(dataset, data_directory)
    links = assign_links(options.link_profile, options.clinics, options.seed)
    names = [clinic.name for clinic in dataset.clinics]
    write_links(dict(zip(names, links, strict=True)), data_directory / "links.csv")
    arguments = ["--model", "transformer", "--labels", ",".join(dataset.labels), "--round-interval", 3600]
    arguments += ["--emulate-links", "--server-mbps", options.server_mbps, "--seed", options.seed]
    with LocalCluster(directory, *arguments, data_directory=data_directory) as cluster:
        # The first round opens by itself.
        cluster.wait_for_json(COORDINATOR, "/v1/rounds", lambda answer: answer["rounds"], 600)
        while True:
            (result,) = cluster.get_json(COORDINATOR, f"/v1/rounds?after={len(durations)}")["rounds"]
            durations.append(result["duration_s"])
            predictions = predict_test_notes(dataset, cluster.manifest)
            score = score_notes(dataset.scored_clinics, lambda clinic: predictions[clinic.name])  # noqa: B023
            if print_round(options, durations, score["accuracy"]):
                return
            run_rounds(cluster, 1)


def main() -> None:
    options = create_parser().parse_args()
    if options.system == "flower":
        return run_flower(options)
    with tempfile.TemporaryDirectory() as directory:
        run_peermoe(options, Path(directory))


if __name__ == "__main__":
    main()
