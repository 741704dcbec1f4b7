"""Latency and throughput of `/v1/predict` on the default model, while rounds run back to back.

    python -m benchmarks.predict

It measures the two clinics that train longest: an outbound-only one, and an inbound one, which also holds
and reduces. Among 12 clinics that one takes part in nearly every merge.
"""

import argparse
import contextlib
import multiprocessing
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from itertools import cycle, islice
from pathlib import Path

import msgspec

from benchmarks.faults.harness import run_cluster
from benchmarks.node_client import measure_prediction, wait_for_status
from peermoe.cli.node_api import NodeApi, find_node
from peermoe.data.generate import GeneratedClinic, generate_clinics, write_data_directory
from peermoe.testing.cluster.report import compute_percentile

_WARM_UP_ROUND_COUNT = 8


def measure_requests(
    clinic: NodeApi, notes: list[tuple[str, str]], batch_length: int, duration_s: float
) -> tuple[list[float], float]:
    """Return the seconds of each request, and the accuracy of all answers."""
    rows, times, correct_count = cycle(notes), [], 0
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        texts, expected_labels = zip(*islice(rows, batch_length), strict=True)
        seconds, labels = measure_prediction(clinic, list(texts))
        times.append(seconds)
        correct_count += sum(map(str.__eq__, labels, expected_labels))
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


def measure_clinic(cluster_file: Path, data: GeneratedClinic, options: argparse.Namespace) -> None:
    coordinator, clinic = find_node(None, cluster_file), find_node(None, cluster_file, data.name)
    notes = list(zip(data.test_texts, data.test_labels, strict=True))
    majority_accuracy = max(Counter(data.test_labels).values()) / len(notes)
    wait_for_status(coordinator, lambda status: status["round"] > _WARM_UP_ROUND_COUNT)
    cases = options.runs * [(1, False), (options.batch_length, False)] + options.runs * [(1, True)]
    for batch_length, is_loaded in cases:
        first_round = coordinator.request_json("GET", "/v1/status")["round"]
        with send_large_requests(clinic, data.test_texts) if is_loaded else contextlib.nullcontext():
            times, accuracy = measure_requests(clinic, notes, batch_length, options.duration)
        round_count = coordinator.request_json("GET", "/v1/status")["round"] - first_round
        print(
            f"{'inbound' if data.link.inbound else 'outbound-only'}, batch length {batch_length}"
            f"{' beside 32 MiB requests' * is_loaded}: "
            f"{len(times)} requests during {round_count} rounds, "
            f"p50 {1000 * statistics.median(times):.2f} ms, "
            f"p99 {1000 * compute_percentile(times, 99):.2f} ms, "
            f"{batch_length * len(times) / sum(times):,.0f} notes/s, accuracy {accuracy:.1%}",
            flush=True,
        )
        if not round_count or accuracy <= majority_accuracy:
            raise SystemExit(f"expected a round to end and an accuracy above {majority_accuracy:.1%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clinics", type=int, default=12)
    parser.add_argument("--batch-length", type=int, default=1000)
    parser.add_argument("--duration", type=float, default=10, help="seconds of each measurement")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    clinics = generate_clinics("skew", options.clinics, seed=0)
    with tempfile.TemporaryDirectory() as directory:
        write_data_directory(clinics, Path(directory, "data"))
        with run_cluster(Path(directory), []) as cluster_file:
            for is_inbound in (False, True):
                candidates = (item for item in clinics if item.link.inbound == is_inbound)
                measure_clinic(cluster_file, max(candidates, key=lambda item: len(item.train_texts)), options)


if __name__ == "__main__":
    main()
