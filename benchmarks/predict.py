"""Latency and throughput of `/v1/predict` while rounds run back to back.

    python -m benchmarks.predict
    python -m benchmarks.predict --clinics 8 --batch-length 60 --one-core -- --model neural --expert-size 20MB

It measures the two clinics that train longest: an outbound-only one, and an inbound one, which also holds
and reduces. Among 12 clinics that one takes part in nearly every merge. The notes are those of 200
clinics, so they reach every expert and exceed the caches.
"""

import argparse
import contextlib
import csv
import multiprocessing
import operator
import os
import random
import re
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from itertools import cycle, islice
from pathlib import Path

import msgspec

from benchmarks.faults.harness import create_cluster
from benchmarks.node_client import measure_prediction, wait_for_status
from peermoe.cli.node_api import NodeApi, find_node
from peermoe.config import ClinicConfig, load_config
from peermoe.data.generate import GeneratedClinic, generate_clinics, write_data_directory
from peermoe.data.links import assign_links
from peermoe.enrolment.config_file import write_config
from peermoe.testing.cluster.processes import list_process_tree
from peermoe.testing.cluster.report import compute_percentile
from tests.support.cluster import LocalCluster

_WARM_UP_ROUND_COUNT = 8
_SENDER_COUNT = 200
_ROUND_TIMEOUT_S = 60


def measure_requests(
    clinic: NodeApi,
    rows: Iterator[tuple[str, str]],
    batch_length: int,
    duration_s: float,
    has_round_ended: Callable[[], object],
) -> tuple[list[float], float]:
    """Return the seconds of each request, and the accuracy of all answers. It lasts until a round ends."""
    times, correct_count = [], 0
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline or (
        time.monotonic() < deadline + _ROUND_TIMEOUT_S and not has_round_ended()
    ):
        texts, expected_labels = zip(*islice(rows, batch_length), strict=True)
        seconds, labels = measure_prediction(clinic, list(texts))
        times.append(seconds)
        correct_count += sum(map(operator.eq, labels, expected_labels))
    return times, correct_count / (len(times) * batch_length)


@contextlib.contextmanager
def send_large_requests(clinic: NodeApi, texts: list[str]) -> Iterator[None]:
    """Keep a request of the maximum size open, from another process."""
    note = " ".join(texts)[:320]
    body = {"texts": [note] * min(100_000, ((32 << 20) - 20) // (len(msgspec.json.encode(note)) + 1))}
    process = multiprocessing.Process(target=repeat_request, args=(clinic, body))
    process.start()
    try:
        yield
    finally:
        is_failed = not process.is_alive()
        process.terminate()
        process.join()
    if is_failed:
        raise SystemExit("the large request failed")


def repeat_request(clinic: NodeApi, body: object) -> None:
    while True:
        clinic.send_request("POST", "/v1/predict", body, timeout_s=600)


def prepare_clinic(cluster: LocalCluster, name: str, options: argparse.Namespace) -> int:
    """Restart the clinic as deployed, with the options. Return its pid."""
    node = cluster.nodes[name]
    config = load_config(Path(node.config_file), ClinicConfig)
    if options.prediction_process is not None:
        config = msgspec.structs.replace(config, prediction_process=options.prediction_process)
        write_config(Path(node.config_file), config)
    cluster.kill_nodes(name)
    core = sorted(os.sched_getaffinity(0))[-node.inbound]
    command = [*(["taskset", "--cpu-list", str(core)] * options.one_core), *node.command]
    pid = cluster.start_process(name, command, node.log_file).pid
    wait_for_status(
        find_node(None, cluster.manifest_file, name), lambda status: status["caught_up"] and status["round"]
    )
    return pid


def measure_private_bytes(pid: int) -> int:
    """Return the anonymous and shared memory of the process and its children, with each page counted once."""
    text = "".join(Path(f"/proc/{member}/smaps_rollup").read_text() for member in list_process_tree(pid))
    return 1024 * sum(map(int, re.findall(r"Pss_(?:Anon|Shmem): +(\d+)", text)))


def count_rounds(coordinator: NodeApi, first_round: int = 0) -> int:
    return int(coordinator.request_json("GET", "/v1/status")["round"]) - first_round


def read_counters(clinic: NodeApi) -> tuple[int, int]:
    """Return the peer bytes, and the notes that the prediction process did not answer."""
    status = clinic.request_json("GET", "/v1/status")
    note_count = status["predicted_notes_total"] - status["prediction_process_notes_total"]
    return status["peer_bytes_total"], note_count


def measure_clinic(
    cluster_file: Path,
    data: GeneratedClinic,
    pid: int,
    notes: list[tuple[str, str]],
    options: argparse.Namespace,
) -> None:
    coordinator, clinic = find_node(None, cluster_file), find_node(None, cluster_file, data.name)
    rows = cycle(notes)
    majority_accuracy = max(Counter(label for _, label in notes).values()) / len(notes)
    wait_for_status(clinic, lambda status: status["round"] > _WARM_UP_ROUND_COUNT)
    cases = options.runs * [(1, False), (options.batch_length, False)] + options.runs * [(1, True)]
    for batch_length, is_loaded in options.runs * [(1, False)] if options.single_notes else cases:
        first_bytes, first_delegated_count = read_counters(clinic)
        first_round = count_rounds(coordinator)
        with send_large_requests(clinic, data.test_texts) if is_loaded else contextlib.nullcontext():
            times, accuracy = measure_requests(
                clinic, rows, batch_length, options.duration, partial(count_rounds, coordinator, first_round)
            )
        round_count = count_rounds(coordinator, first_round)
        last_bytes, last_delegated_count = read_counters(clinic)
        peer_bytes = last_bytes - first_bytes
        print(
            f"{'inbound' if data.link.inbound else 'outbound-only'}, batch length {batch_length}"
            f"{' beside 32 MiB requests' * is_loaded}: "
            f"{len(times)} requests during {round_count} rounds and {peer_bytes / 1e6:.0f} MB of traffic, "
            f"{last_delegated_count - first_delegated_count} notes in the main process, "
            f"p50 {1000 * statistics.median(times):.2f} ms, "
            f"p99 {1000 * compute_percentile(times, 99):.2f} ms, "
            f"{batch_length * len(times) / sum(times):,.0f} notes/s, accuracy {accuracy:.1%}, "
            f"{measure_private_bytes(pid) / 1e6:.0f} MB of memory",
            flush=True,
        )
        if not round_count or accuracy <= majority_accuracy:
            raise SystemExit(f"expected a round to end and an accuracy above {majority_accuracy:.1%}")


def read_clinics(directory: Path, trainer_count: int) -> list[GeneratedClinic]:
    """The first `trainer_count` clinics get the reference profile's links."""
    clinics = []
    for path, link in zip(
        sorted(directory.glob("*/train.csv")), cycle(assign_links("reference", trainer_count, 0))
    ):
        columns = []
        for file in (path, path.with_name("test.csv")):
            rows = list(csv.DictReader(file.read_text("utf-8").splitlines(keepends=True)))
            columns += [[row["text"] for row in rows], [row["label"] for row in rows]]
        train_texts, train_labels, test_texts, test_labels = columns
        clinics.append(
            GeneratedClinic(
                path.parent.name, train_texts, train_labels, test_texts, test_labels, 0, False, link
            )
        )
    return clinics


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clinics", type=int, default=12)
    parser.add_argument("--data", type=Path, help="a data directory, in place of generated notes")
    parser.add_argument("--batch-length", type=int, default=1000)
    parser.add_argument("--duration", type=float, default=10, help="seconds of each measurement")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--single-notes", action="store_true", help="measure no batch or large request")
    parser.add_argument("--one-core", action="store_true", help="restrict each measured clinic to one core")
    parser.add_argument("--prediction-process", action=argparse.BooleanOptionalAction)
    parser.add_argument("cluster_options", nargs="*", help="for `peermoe cluster up`, after --")
    options = parser.parse_args()
    if options.data:
        senders = read_clinics(options.data, options.clinics)
        clinics, labels = (
            senders[: options.clinics],
            {label for item in senders for label in item.train_labels},
        )
        options.cluster_options += ["--labels", ",".join(sorted(labels))]
    else:
        senders, clinics = (
            generate_clinics("skew", count, seed=0) for count in (_SENDER_COUNT, options.clinics)
        )
    notes = [note for item in senders for note in zip(item.test_texts, item.test_labels, strict=True)]
    random.Random(0).shuffle(notes)
    with tempfile.TemporaryDirectory() as directory:
        write_data_directory(clinics, Path(directory, "data"))
        with create_cluster(Path(directory), options.cluster_options) as cluster:
            largest = {
                item.link.inbound: item for item in sorted(clinics, key=lambda item: len(item.train_texts))
            }
            pids = {item.name: prepare_clinic(cluster, item.name, options) for item in largest.values()}
            for item in (largest[False], largest[True]):
                measure_clinic(cluster.manifest_file, item, pids[item.name], notes, options)


if __name__ == "__main__":
    main()
