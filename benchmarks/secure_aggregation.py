"""The CPU time of masking, and the accuracy of its fixed-point sums against exact ones.

python -m benchmarks.secure_aggregation
"""

import argparse
import os
import time
from collections.abc import Callable, Sequence
from unittest import mock

import numpy as np

from peermoe.data.generate import LABELS, generate_clinics
from peermoe.masking.primitives import KEY_BYTES, KeyPair
from peermoe.masking.shared_parts import SumTerms, Unmasker, mask_values
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import aggregation
from peermoe.model.layout import Layout
from peermoe.model.protocol import SharedAggregator, SharedUpdate, Tensors
from peermoe.model.registry import create_aggregator, create_spec, load_model
from peermoe.simulation.network import SimulatedNetwork


def _measure_ms(function: Callable[[], object]) -> float:
    durations = []
    for _ in range(7):
        started_at = time.process_time()
        function()
        durations.append(time.process_time() - started_at)
    return 1000 * float(np.median(durations))


def measure_cpu(update_count: int, update_bytes: int) -> None:
    layout = Layout({f"tensor_{index}": (update_bytes // 4 // 6,) for index in range(6)})
    generator, sizes = np.random.default_rng(0), aggregation.list_tensor_sizes(layout)
    update = SharedUpdate(
        layout.split_vector(generator.standard_normal(layout.element_count, np.float32)), 10
    )
    unmaskers = [Unmasker(KeyPair(os.urandom(KEY_BYTES)), layout.element_count) for _ in range(3)]
    keys = [unmasker.public_key for unmasker in unmaskers]

    def mask_update() -> tuple[aggregation.Residues, list[bytes]]:
        return mask_values(aggregation.quantise_update(layout, update)[1], 1, keys, os.urandom)

    vectors, envelopes = zip(*(mask_update() for _ in range(update_count)), strict=True)
    headers = [aggregation.quantise_update(layout, update)[0]] * update_count
    weights = dict.fromkeys(layout.shapes, generator.random(update_count))
    multipliers = aggregation.plan_sums(layout, headers, weights).multipliers
    terms = SumTerms(1, [row[0] for row in envelopes], sizes, multipliers.tolist())

    def add_updates() -> None:
        aggregation.add_terms(sizes, aggregation.plan_sums(layout, headers, weights).multipliers, vectors)

    print(
        f"{update_count} updates of {update_bytes} bytes: clinic {_measure_ms(mask_update):.1f} ms, "
        f"unmasker {_measure_ms(lambda: unmaskers[0].sum_masks(terms, [0, 1])):.1f} ms, "
        f"coordinator {_measure_ms(add_updates):.1f} ms"
    )


def _aggregate_exactly(
    aggregator: SharedAggregator, round_number: int, shared: Tensors, updates: Sequence[SharedUpdate]
) -> Tensors:
    layout = Layout(aggregator.get_update_shapes(shared))
    summaries = [aggregation.quantise_update(layout, update)[0].summary for update in updates]
    weights = aggregator.weigh_updates(round_number, shared, summaries)
    sums = {
        name: np.tensordot(weights[name], [update.tensors[name] for update in updates], 1).astype(np.float32)
        for name in layout.shapes
    }
    return aggregator.apply_sums(round_number, shared, summaries, sums)


def measure_accuracy(scenario: str, clinic_count: int, round_count: int, seed: int) -> float:
    spec, clinics = create_spec("builtin", LABELS), list(generate_clinics(scenario, clinic_count, seed=seed))
    network = SimulatedNetwork(
        load_model(spec), create_aggregator(spec), create_matcher(DEFAULT_STRATEGY, spec)
    )
    for clinic in clinics:
        network.add_clinic(clinic.name, clinic.train_texts, list(map(LABELS.index, clinic.train_labels)))
    for index in range(round_count):
        network.run_round(is_last=index + 1 == round_count)
    accuracies = [
        np.mean(
            network.predict_texts(clinic.name, clinic.test_texts).argmax(axis=1)
            == list(map(LABELS.index, clinic.test_labels))
        )
        for clinic in clinics
    ]
    return 100 * float(np.mean(accuracies))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clinics", type=int, default=48)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--seeds", type=int, default=3)
    arguments = parser.parse_args()
    measure_cpu(128, 265_000)
    for scenario in ("skew", "conflict"):
        for seed in range(arguments.seeds):
            masked = measure_accuracy(scenario, arguments.clinics, arguments.rounds, seed)
            with mock.patch("peermoe.simulation.network.aggregate_updates", _aggregate_exactly):
                exact = measure_accuracy(scenario, arguments.clinics, arguments.rounds, seed)
            print(
                f"{scenario}, seed {seed}: {masked:.2f}% with fixed-point sums, {exact:.2f}% exact",
                flush=True,
            )


if __name__ == "__main__":
    main()
