"""Runs one machine's part of a real cluster that does not fit on one machine. See docs/quality.md.

The coordinator's machine opens the rounds and writes the score. The others run until SIGINT or SIGTERM.
"""

import argparse
import shutil
import signal
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from benchmarks.quality.cluster import score_served_models, write_training_notes
from benchmarks.quality.datasets import Dataset, generate_dataset
from benchmarks.quality.federated import ROUND_COUNT
from benchmarks.speed.coordinator import POLL_INTERVAL_S
from benchmarks.speed.plan import load_plan
from peermoe.cli.node_api import NodeApi
from peermoe.config import RoundConfig
from peermoe.errors import RefusalError
from peermoe.testing.cluster.assembly import open_cluster
from peermoe.testing.cluster.manifest import Manifest

# Clinics that share a core need longer than the defaults to encode their notes and to train.
_ROUND_CONFIG = RoundConfig(deadline_s=60, start_timeout_s=400)
_ROUND_TIMEOUT_S = 600
_SCORING_ROUND_INTERVAL = 10


def _wait_for_result(coordinator: NodeApi, round_number: int) -> dict:
    deadline = time.monotonic() + _ROUND_TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(RefusalError):
            if results := coordinator.request_json("GET", f"/v1/rounds?after={round_number - 1}")["rounds"]:
                return results[0]
        time.sleep(POLL_INTERVAL_S)
    raise TimeoutError(f"round {round_number} did not close within {_ROUND_TIMEOUT_S} s")


def _run_rounds(dataset: Dataset, manifest: Manifest, round_count: int, gap_s: float, output: Path) -> None:
    coordinator, rounds, curve = NodeApi(manifest.coordinator.api_url, manifest.token, True), [], []
    for number in range(1, round_count + 1):
        if number > 1:
            coordinator.request_json("POST", f"/v1/rounds?round={number}")
        result = _wait_for_result(coordinator, number)
        summary = {"duration_s": result["duration_s"], "lineage_count": len(result["lineages"])}
        for name in ("contribution_count", "included_count"):
            summary[name] = sum(clinic[name] for clinic in result["clinics"].values())
        rounds.append(summary)
        print(f"round {number}: {summary}", flush=True)
        time.sleep(gap_s)
        if number % _SCORING_ROUND_INTERVAL == 0 or number == round_count:
            score = score_served_models(dataset, manifest)
            curve.append([number, score["accuracy"]])
            print(f"round {number}: accuracy {score['accuracy']:.2f}%", flush=True)
            output.write_bytes(msgspec.json.encode(score | {"curve": curve, "rounds": rounds}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("generator", choices=("first", "second"))
    parser.add_argument("scenario")
    parser.add_argument("seed", type=int)
    parser.add_argument("--bundle", type=Path, required=True, help="from `benchmarks.speed run --hosts`")
    parser.add_argument("--host", required=True, help="this machine, as named in the bundle")
    parser.add_argument("--state", type=Path, required=True, help="a new directory")
    parser.add_argument("--output", type=Path, default=Path("score.json"))
    parser.add_argument("--rounds", type=int, default=ROUND_COUNT)
    arguments = parser.parse_args()

    plan, directory = load_plan(arguments.bundle), arguments.state.resolve()
    clinic_count = plan.preset.clinic_count
    dataset = generate_dataset(arguments.generator, arguments.scenario, clinic_count, arguments.seed)
    clinics = [replace(c, name=name) for c, name in zip(dataset.clinics, plan.list_links(), strict=True)]
    dataset = replace(dataset, clinics=clinics)
    shutil.copytree(arguments.bundle / "network", directory / "network")
    write_training_notes(dataset, directory / "data")
    options = replace(plan.create_options(arguments.host, directory), rounds=_ROUND_CONFIG)
    with open_cluster(options) as running, suppress(KeyboardInterrupt):
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        manifest = running.cluster.manifest
        for node in manifest.nodes:
            if options.is_local(node.name):
                running.supervisor.start_node(node.name)
        if arguments.host == plan.server_host:
            _run_rounds(dataset, manifest, arguments.rounds, plan.preset.gap_s, arguments.output)
        else:
            signal.pause()


if __name__ == "__main__":
    main()
