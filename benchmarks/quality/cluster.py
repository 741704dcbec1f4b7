"""The product on a real cluster, scored through `/v1/predict` and `peermoe export`."""

import contextlib
import csv
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.quality.datasets import Clinic, Dataset
from benchmarks.quality.federated import ROUND_COUNT
from benchmarks.quality.metrics import score_clinics
from peermoe.cli.node_api import NodeApi
from peermoe.columns import get_text
from peermoe.model.export import load_offline_model
from peermoe.model.prediction import Predictions, parse_rows
from peermoe.testing.cluster.manifest import Manifest, load_manifest

_COMMAND = (sys.executable, "-m", "peermoe")
_TIMEOUT_S = 3600
_CLIENT_COUNT = 16


def write_training_notes(dataset: Dataset, directory: Path) -> None:
    """The test notes are not written, so no node can have seen them."""
    for clinic in dataset.clinics:
        (directory / clinic.name).mkdir(parents=True)
        with (directory / clinic.name / "train.csv").open("w", encoding="utf-8", newline="") as file:
            labels = [dataset.labels[index] for index in clinic.train_labels]
            rows = (
                [get_text(note), *(cell.text for cell in (note.cells if dataset.columns else ())), label]
                for note, label in zip(clinic.train_texts, labels, strict=True)
            )
            csv.writer(file).writerows([[*(dataset.columns or ["text"]), "label"], *rows])


def _wait_for_report(process: subprocess.Popen, path: Path, round_count: int, log_path: Path) -> None:
    deadline = time.monotonic() + _TIMEOUT_S
    while not (path.exists() and len(json.loads(path.read_text())["rounds"]) >= round_count):
        if process.poll() is not None or time.monotonic() > deadline:
            raise RuntimeError(
                f"the cluster did not finish {round_count} rounds: {log_path.read_text()[-2000:]}"
            )
        time.sleep(0.2)


def predict_served_labels(dataset: Dataset, manifest: Manifest, clinic: Clinic) -> Predictions:
    url = next(node.api_url for node in manifest.clinics if node.name == clinic.name)
    api = NodeApi(url, manifest.token, False)
    answer = api.request_json("POST", "/v1/predict", {"texts": clinic.test_texts})
    return parse_rows(answer["predictions"], dataset.labels)


def predict_test_notes(dataset: Dataset, manifest: Manifest) -> dict[str, Predictions]:
    with ThreadPoolExecutor(_CLIENT_COUNT) as pool:
        futures = {
            c.name: pool.submit(predict_served_labels, dataset, manifest, c) for c in dataset.scored_clinics
        }
    return {name: future.result() for name, future in futures.items()}


def score_served_models(dataset: Dataset, manifest: Manifest) -> dict:
    predictions = predict_test_notes(dataset, manifest)
    return score_clinics(dataset.scored_clinics, lambda clinic: predictions[clinic.name])


def score_cluster(dataset: Dataset, manifest_path: Path) -> dict:
    score = score_served_models(dataset, load_manifest(manifest_path))
    if not dataset.unseen_clinics:
        return score
    model_path = manifest_path.with_name("shared.safetensors")
    arguments = [
        "export",
        "--cluster",
        manifest_path,
        "--clinic",
        dataset.clinics[0].name,
        "--output",
        model_path,
    ]
    subprocess.run([*_COMMAND, *arguments], check=True, stdout=subprocess.DEVNULL)
    model = load_offline_model(model_path)
    shared = score_clinics(dataset.unseen_clinics, lambda c: model.predict_texts(c.test_texts))
    return score | {"shared": shared}


@contextlib.contextmanager
def train_cluster(dataset: Dataset, round_count: int, *options: str) -> Iterator[tuple[Path, dict]]:
    """Yield the manifest's path and the report, while the trained cluster serves."""
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        write_training_notes(dataset, directory / "data")
        report_path, log_path = directory / "report.json", directory / "cluster.log"
        arguments = ["cluster", "up", "--data", directory / "data", "--state", directory / "state"]
        arguments += ["--rounds", str(round_count), "--keep-running", "--report", report_path]
        arguments += ["--labels", ",".join(dataset.labels), *options]
        arguments += [f"--text-column={column}" for column in dataset.columns]
        with (
            log_path.open("w") as log,
            subprocess.Popen([*_COMMAND, *arguments], stdout=log, stderr=log) as process,
        ):
            try:
                _wait_for_report(process, report_path, round_count, log_path)
                yield directory / "state" / "cluster.json", json.loads(report_path.read_text())
            finally:
                process.terminate()


def run_cluster(dataset: Dataset, round_count: int = ROUND_COUNT, paused_fraction: float = 0.0) -> dict:
    with train_cluster(dataset, round_count, "--masking", "--paused-fraction", str(paused_fraction)) as (
        path,
        report,
    ):
        return score_cluster(dataset, path) | {"report": report}
