"""Runs a local cluster and the history checker as separate processes, through the command line only."""

import json
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from tests.support.cluster import LocalCluster
from tests.support.commands import PEERMOE


def generate_data(directory: Path, scenario: str, clinic_count: int, seed: int) -> None:
    options = f"--scenario {scenario} --clinics {clinic_count} --seed {seed}".split()
    command = [*PEERMOE, "data", "generate", *options, "--output", str(directory / "data")]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def create_cluster(
    directory: Path, options: Sequence[str], environment: Mapping[str, str] | None = None
) -> LocalCluster:
    """Return a context manager that runs a cluster on `directory`/data."""
    cluster = LocalCluster(directory, *options, data_directory=directory / "data", environment=environment)
    cluster.start_timeout_s = 180
    return cluster


@contextmanager
def start_checker(
    cluster_path: Path, directory: Path, options: Sequence[str]
) -> Iterator[subprocess.Popen[bytes]]:
    """Wait for the checker on leaving, or kill it after an exception. Its files stay in `directory`."""
    paths = [
        "--cluster",
        cluster_path,
        "--history",
        directory / "history.jsonl",
        "--report",
        directory / "check.json",
    ]
    command = [*PEERMOE, "check", *map(str, paths), *options]
    with (
        (directory / "check.txt").open("w") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as checker,
    ):
        try:
            yield checker
            checker.wait()
        finally:
            checker.kill()


def run_checker(cluster_path: Path, directory: Path, options: Sequence[str]) -> dict[str, Any]:
    """Run the checker with tracers."""
    with start_checker(cluster_path, directory, ["--disposable", *options]):
        pass
    return read_report(directory)


def read_report(directory: Path) -> dict[str, Any]:
    report_path, log_path = directory / "check.json", directory / "check.txt"
    if not report_path.exists():
        raise RuntimeError(f"The checker failed: {log_path.read_text()[-4000:]}")
    report: dict[str, Any] = json.loads(report_path.read_text())
    return report


def find_tracebacks(directory: Path) -> list[Path]:
    return [path for path in sorted(directory.rglob("*.log")) if b"Traceback (most" in path.read_bytes()]
