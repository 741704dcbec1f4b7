"""Measures one clinic's CPU time and bytes with the transformer, with and without bfloat16."""

import argparse
import json
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from benchmarks.quality.federated import create_network
from benchmarks.real_notes import read_dataset
from peermoe.blobs.codec import DEFAULT_ENCODING
from peermoe.blobs.mask_sums import get_masked_shape
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.masking.contribution import get_blob_size
from peermoe.model.deltas import find_bases
from peermoe.model.factors import FactoredMatrix, Factors
from peermoe.model.registry import create_spec, load_model
from peermoe.simulation import exact
from peermoe.simulation.network import Settings

# Enough for the gate to be fitted, and for the first routed experts to be merged.
_WARMUP_ROUND_COUNT = 5
_REPEAT_COUNT = 5


def measure_cpu_seconds(function: Callable[[int], object]) -> list[float]:
    """Return the median and the maximum. `function` gets a round number."""
    durations = []
    for index in range(_REPEAT_COUNT):
        start_time = time.process_time()
        function(_WARMUP_ROUND_COUNT + 1 + index)
        durations.append(time.process_time() - start_time)
    return [round(statistics.median(durations), 4), round(max(durations), 4)]


def factor_expert(network, expert: int, tensors: dict) -> dict:
    """Return the expert as a clinic reads it. The simulator's matrices are dense."""
    factored = dict(tensors)
    for name, basis in find_bases(network.model.spec, expert, tensors).items():
        factors = Factors(basis.project_matrix(tensors[name]), basis.build_matrix())
        factored[name] = FactoredMatrix(basis.shape, None, 1, lambda factors=factors: factors)
    return factored


def measure_clinic(network, clinic, labels, uses_bfloat16: bool) -> dict:
    spec = create_spec("transformer", labels, options={"bfloat16": uses_bfloat16})
    trainer, shared = load_model(spec).create_trainer(clinic.name), network.shared
    experts = {
        expert: factor_expert(network, expert, tensors)
        for expert, tensors in network.export_experts().items()
    }
    trainer.set_notes(clinic.train_texts, clinic.train_labels.tolist())

    def train_experts(round_number: int, selection: slice) -> list:
        selected = sorted(trainer.select_experts(round_number, shared))[selection]
        return list(trainer.train_experts(round_number, shared, selected, experts.get))

    def predict_text(index: int) -> None:
        trainer.predict_batch(trainer.route_texts([clinic.train_texts[index]], shared), shared, experts)

    # The first call of each function fills the cache of activations, and the second reads it.
    functions = {
        "uncached_general_s": lambda number: train_experts(number, slice(1)),
        "general_s": lambda number: train_experts(number, slice(1)),
        "uncached_routed_s": lambda number: train_experts(number, slice(1, None)),
        "routed_s": lambda number: train_experts(number, slice(1, None)),
        "personal_fit_s": lambda number: trainer.personalise_model(number, shared, experts.get),
        "prediction_s": predict_text,
    }
    result = {name: measure_cpu_seconds(function) for name, function in functions.items()}
    updates, codec = train_experts(_WARMUP_ROUND_COUNT + 1, slice(None)), UpdateCodec(spec, DEFAULT_ENCODING)
    return result | {
        "note_counts": [update.example_count for update in updates],
        "masked_bytes": [get_blob_size(get_masked_shape(codec, update.expert)) for update in updates],
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.transformer_cost", description=__doc__)
    parser.add_argument("data", type=Path, help="a data directory, whose largest clinic is measured")
    dataset = read_dataset(parser.parse_args().data)
    clinics = sorted(dataset.clinics, key=lambda clinic: -len(clinic.train_texts))[:3]
    network = create_network(
        create_spec("transformer", dataset.labels), clinics, "usage", Settings(exact.ENCODING)
    )
    for _ in range(_WARMUP_ROUND_COUNT):
        network.run_round(fits_personal_parts=False)
    for uses_bfloat16 in (True, False):
        result = measure_clinic(network, clinics[0], dataset.labels, uses_bfloat16)
        print(json.dumps({"bfloat16": uses_bfloat16, **result}), flush=True)


if __name__ == "__main__":
    main()
