"""Times operations at a usual size and at ten times it, to find any that grows faster than its input.

    python -m benchmarks.width [notes] [experts] [clinics] [rounds]

Only operators' commands include the interpreter's start-up, which hides growth. Exits with 1 if one
takes more than 20 times as long at the larger size.
"""

import argparse
import contextlib
import io
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial
from itertools import cycle, islice
from pathlib import Path

from benchmarks.faults.harness import PEERMOE, create_cluster, generate_data
from benchmarks.node_client import measure_prediction, wait_for_status
from peermoe.cli.audit import audit_ledger
from peermoe.cli.node_api import find_node
from peermoe.cli.prediction import export_model
from peermoe.config import NoteFormat
from peermoe.data.exports import check_exports
from peermoe.data.generate import generate_clinics, write_data_directory
from peermoe.model.export import load_offline_model
from peermoe.testing.cluster.manifest import load_manifest
from tests.support.cluster import COORDINATOR, LocalCluster

_MAX_RATIO = 20
_REPEAT_COUNT = 3
_SMALL_CLINIC_COUNT = 6
_COMMANDS = (
    *("status", "pause", "release first", "promote first", "evaluate --release first --fleet"),
    *("rollback --round 1", "rollback --release first", "token create reader --scope monitor", "resume"),
)

Timings = dict[str, float]


def measure_seconds(function: Callable[[], object], repeat_count: int = _REPEAT_COUNT) -> float:
    times = []
    for _ in range(repeat_count):
        started_at = time.perf_counter()
        with contextlib.redirect_stdout(io.StringIO()):
            function()
        times.append(time.perf_counter() - started_at)
    return statistics.median(times)


@contextlib.contextmanager
def run_rounds(directory: Path, round_count: int, *options: str) -> Iterator[tuple[LocalCluster, float]]:
    """Yield the cluster file and the seconds until every node answered, once the rounds have ended."""
    started_at = time.perf_counter()
    with create_cluster(directory, ["--rounds", str(round_count), "--keep-running", *options]) as cluster:
        startup_s = time.perf_counter() - started_at
        wait_for_status(find_node(None, cluster.manifest_file), lambda status: status["phase"] == "finished")
        yield cluster, startup_s


def measure_notes(directory: Path, note_count: int) -> Timings:
    clinics = generate_clinics("skew", _SMALL_CLINIC_COUNT, seed=0)
    write_data_directory(clinics, directory / "data")
    texts, labels = (
        list(islice(cycle(values), note_count))
        for values in (clinics[0].train_texts, clinics[0].train_labels)
    )
    write_data_directory([replace(clinics[0], train_texts=texts, train_labels=labels)], directory / "large")
    with run_rounds(directory, 5) as (cluster, _):
        clinic = find_node(None, cluster.manifest_file, clinics[0].name)
        measure_seconds(
            lambda: export_model(directory / "model.safetensors", cluster=cluster.manifest_file), 1
        )
        model = load_offline_model(directory / "model.safetensors", None)
        export_directory = directory / "large" / clinics[0].name
        return {
            "CSV loading": measure_seconds(
                lambda: check_exports(export_directory, model.spec.labels, NoteFormat())
            ),
            "one /v1/predict request": measure_seconds(lambda: measure_prediction(clinic, texts)),
            "offline prediction": measure_seconds(lambda: model.predict_probabilities(texts)),
        }


def measure_experts(directory: Path, expert_kilobytes: int) -> Timings:
    generate_data(directory, "skew", _SMALL_CLINIC_COUNT, seed=0)
    options = ["--model", "synthetic", "--expert-size", f"{expert_kilobytes}kB"]
    with run_rounds(directory, 2, *options) as (cluster, startup_s):
        export_s = measure_seconds(
            lambda: export_model(directory / "model.safetensors", cluster=cluster.manifest_file)
        )
    return {"start-up": startup_s, "export": export_s}


def measure_recovery(cluster: LocalCluster, *, is_wiped: bool) -> float:
    """Return the seconds from the coordinator's restart until every clinic is live again."""
    api = find_node(None, cluster.manifest_file)
    before = api.request_json("GET", "/v1/status")
    cluster.kill_nodes(COORDINATOR)
    if is_wiped:
        cluster.replace_state(COORDINATOR)
    started_at = time.perf_counter()
    cluster.start_node(COORDINATOR, wait=False)
    after = wait_for_status(api, lambda status: status["live_clinic_count"] == before["clinic_count"])
    if after["epoch"] <= before["epoch"] or after["sequence"] <= before["sequence"]:
        raise RuntimeError(f"the coordinator went from {before} to {after}")
    return time.perf_counter() - started_at


def measure_commands(cluster_file: Path) -> Timings:
    """Each runs once, in its own interpreter."""
    manifest, timings = load_manifest(cluster_file), {}
    for command in (*_COMMANDS, f"revoke {manifest.clinics[-1].name}"):
        node = ["--cluster", cluster_file]
        if command.startswith("token"):
            node = ["--config", manifest.coordinator.config_file]
        run_command = partial(subprocess.run, [*PEERMOE, *command.split(), *node], stdout=subprocess.DEVNULL)
        timings[command.replace(manifest.clinics[-1].name, "NAME")] = measure_seconds(
            partial(run_command, check=True), 1
        )
    return timings


def measure_ledger(directory: Path, clinic_count: int, round_count: int) -> Timings:
    generate_data(directory, "skew", clinic_count, seed=0)
    with run_rounds(directory, round_count, "--model", "synthetic") as (cluster, startup_s):
        coordinator = find_node(None, cluster.manifest_file)
        return {
            "start-up": startup_s,
            "dashboard data": measure_seconds(lambda: coordinator.send_request("GET", "/v1/overview")),
            "audit": measure_seconds(lambda: audit_ledger(cluster=cluster.manifest_file)),
            **measure_commands(cluster.manifest_file),
            "coordinator recovery": measure_recovery(cluster, is_wiped=False),
            "coordinator recovery, empty disk": measure_recovery(cluster, is_wiped=True),
        }


# dimension -> its usual size, its unit, and the measurement
_DIMENSIONS: dict[str, tuple[int, str, Callable[[Path, int], Timings]]] = {
    "notes": (10_000, "notes", measure_notes),
    "experts": (500, "kB per expert", measure_experts),
    "clinics": (120, "clinics", lambda directory, count: measure_ledger(directory, count, 2)),
    "rounds": (24, "rounds", lambda directory, count: measure_ledger(directory, 12, count)),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dimensions", nargs="*", default=list(_DIMENSIONS))
    parser.add_argument("--scale", type=float, default=1, help="multiplies both sizes")
    options = parser.parse_args()
    if unknown := set(options.dimensions) - _DIMENSIONS.keys():
        parser.error(f"unknown dimensions {sorted(unknown)}; expected some of: {', '.join(_DIMENSIONS)}")
    superlinear = []
    for dimension in options.dimensions:
        usual_size, unit, measure_size = _DIMENSIONS[dimension]
        size, timings = round(usual_size * options.scale), []
        for factor in (1, 10):
            with tempfile.TemporaryDirectory() as directory:
                timings.append(measure_size(Path(directory), factor * size))
        for operation, small_s in timings[0].items():
            large_s = timings[1][operation]
            label = f"{operation}, {size:,} and {10 * size:,} {unit}"
            print(f"{label}: {small_s:.3f} s and {large_s:.3f} s ({large_s / small_s:.1f} x)", flush=True)
            if large_s > _MAX_RATIO * small_s:
                superlinear.append(label)
    if superlinear:
        raise SystemExit(f"more than {_MAX_RATIO} x slower at ten times the size: {'; '.join(superlinear)}")


if __name__ == "__main__":
    main()
