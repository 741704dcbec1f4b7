"""Measures one large clinic's CPU time, latency and bytes with the transformer, on one core.

For a processor with only AVX2, set NPY_DISABLE_CPU_FEATURES="X86_V4 AVX512_ICL".
"""

import argparse
import copy
import itertools
import json
import os
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import numpy as np

from benchmarks.quality.federated import create_network
from benchmarks.real_notes import FactoredNetwork, read_dataset
from peermoe.blobs.codec import DEFAULT_ENCODING
from peermoe.blobs.mask_sums import get_masked_shape
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.masking.contribution import get_blob_size
from peermoe.model.hub import configure_hub_client
from peermoe.model.registry import create_spec, load_model
from peermoe.runtime.process import configure_allocator
from peermoe.simulation.network import Settings

# Enough for the gate to be fitted, and for the first routed experts to be merged.
_WARMUP_ROUND_COUNT = 6
_REPEAT_COUNT = 3
_BATCH_LENGTH = 512
_REQUEST_COUNT = 150
_REQUEST_GAP_S = 0.03
# The default encoder in float32.
_ONNX_REPOSITORY, _ONNX_BATCH_LENGTH = "Xenova/all-MiniLM-L6-v2", 16


def measure_cpu_seconds(function: Callable[[], object]) -> float:
    start_time = time.process_time()
    function()
    return time.process_time() - start_time


class Site:
    """A trainer whose general expert alternates between two consecutive versions."""

    def __init__(self, spec, clinic, shared: dict, experts: dict, generals: list[dict]) -> None:
        self.trainer, self.shared, self.experts = (
            load_model(spec).create_trainer(clinic.name),
            shared,
            experts,
        )
        self.notes = self.trainer.prepare_notes(clinic.train_texts, clinic.train_labels.tolist())
        self.notes.adopt_notes()
        self.generals = itertools.cycle(generals)

    def train_experts(self, round_number: int, selection: slice = slice(None)) -> list:
        selected = sorted(self.trainer.select_experts(round_number, self.shared))[selection]
        return list(self.trainer.train_experts(round_number, self.shared, selected, self.experts.get))

    def fit_next_version(self, round_number: int) -> None:
        self.experts[0] = copy.copy(next(self.generals))
        self.trainer.personalise_model(round_number, self.shared, self.experts.get)

    def predict_texts(self, texts: list[str]) -> None:
        self.trainer.predict_batch(self.trainer.route_texts(texts, self.shared), self.shared, self.experts)

    def measure_round(self, number: int) -> dict[str, float]:
        phases = {
            "precomputation_s": lambda: list(
                self.notes.precompute_round(number, self.shared, self.experts.get)
            ),
            "general_s": lambda: self.train_experts(number, slice(1)),
            "cohort_and_routed_s": lambda: self.train_experts(number, slice(1, None)),
            "personal_fit_s": lambda: self.fit_next_version(number),
        }
        return {name: measure_cpu_seconds(function) for name, function in phases.items()}

    def measure_latency(self, texts: list[str], is_training: bool) -> list[float]:
        """Return the median and the 99th percentile in milliseconds."""
        is_finished, latencies = threading.Event(), []

        def train_repeatedly() -> None:
            while is_training and not is_finished.is_set():
                self.train_experts(_WARMUP_ROUND_COUNT + 1, slice(1))

        (thread := threading.Thread(target=train_repeatedly)).start()
        for text in texts[:_REQUEST_COUNT]:
            requested_at = time.perf_counter() + _REQUEST_GAP_S
            time.sleep(_REQUEST_GAP_S)
            self.predict_texts([text])
            latencies.append(time.perf_counter() - requested_at)
        is_finished.set()
        thread.join()
        return (1000 * np.percentile(latencies, [50, 99])).round(1).tolist()


def measure_onnx_runtime(texts: list[str]) -> float:
    """Return the CPU seconds of the encoder alone, in batches of similar length."""
    import onnxruntime
    from huggingface_hub import hf_hub_download
    from tokenizers import Tokenizer

    (options := onnxruntime.SessionOptions()).intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(hf_hub_download(_ONNX_REPOSITORY, "onnx/model.onnx"), options)
    (tokenizer := Tokenizer.from_file(hf_hub_download(_ONNX_REPOSITORY, "tokenizer.json"))).enable_padding()

    def encode_texts() -> None:
        ordered = sorted(texts, key=lambda text: len(tokenizer.encode(text)))
        for start in range(0, len(ordered), _ONNX_BATCH_LENGTH):
            batch = tokenizer.encode_batch(ordered[start : start + _ONNX_BATCH_LENGTH])
            fields = {"input_ids": "ids", "attention_mask": "attention_mask", "token_type_ids": "type_ids"}
            session.run(None, {name: [getattr(row, key) for row in batch] for name, key in fields.items()})

    return min(measure_cpu_seconds(encode_texts) for _ in range(2))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.transformer_cost", description=__doc__)
    parser.add_argument("data", type=Path, help="a data directory, whose largest clinic is measured")
    parser.add_argument("--options", type=json.loads, default={}, help="the model's options, as JSON")
    arguments = parser.parse_args()
    configure_hub_client()
    dataset = read_dataset(arguments.data)
    clinics = sorted(dataset.clinics, key=lambda clinic: -len(clinic.train_texts))[:3]
    spec = create_spec("transformer", dataset.labels, options=arguments.options)
    network, generals = create_network(spec, clinics, "usage", Settings(thread_count=3), FactoredNetwork), []
    for _ in range(_WARMUP_ROUND_COUNT):
        network.run_round(fits_personal_parts=False)
        generals.append(network.export_experts()[0])
    experts = network.export_experts()

    # As in a clinic's process.
    configure_allocator()
    sys.setswitchinterval(0.0005)
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    site, durations = Site(spec, clinics[0], network.shared, experts, generals[-2:]), defaultdict(list)
    for index in range(1 + _REPEAT_COUNT):
        for name, duration in site.measure_round(_WARMUP_ROUND_COUNT + index).items():
            durations[name] += [duration] if index else []
    # A median would hide that either the fit or the precomputation encodes all notes.
    result: dict = {name: [round(value, 3) for value in values] for name, values in durations.items()}
    texts = clinics[0].train_texts[:_BATCH_LENGTH]
    batch_s = min(measure_cpu_seconds(lambda: site.predict_texts(texts)) for _ in range(2))
    updates, codec = site.train_experts(_WARMUP_ROUND_COUNT + 1), UpdateCodec(spec, DEFAULT_ENCODING)
    result |= {
        "idle_latency_ms": site.measure_latency(texts, False),
        "training_latency_ms": site.measure_latency(texts, True),
        "notes_per_s": round(len(texts) / batch_s),
        "onnx_runtime_notes_per_s": round(len(texts) / measure_onnx_runtime(texts)),
        "example_counts": [update.example_count for update in updates],
        "masked_bytes": sum(get_blob_size(get_masked_shape(codec, update.expert)) for update in updates),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
