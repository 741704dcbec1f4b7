"""Accuracy of the neural model against the built-in one, in the simulator. See docs/neural.md.

Usage: python -m benchmarks.neural_quality DATA MODEL [options]. It prints one line.
DATA is `first/SCENARIO` or `second/SCENARIO`, `first/wordings`, `second/wordings`, or BANKING77's directory.
"""

import argparse
import time
from pathlib import Path

import numpy as np

from benchmarks.quality.datasets import Dataset, generate_dataset, partition_banking77
from benchmarks.quality.federated import create_shared_predictor
from benchmarks.quality.metrics import score_clinics
from benchmarks.wordings import hold_out_wordings
from peermoe.blobs.codec import DEFAULT_ENCODING
from peermoe.cli.options import parse_size
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.simulation.network import Settings, SimulatedNetwork


def load_dataset(name: str, clinic_count: int, seed: int) -> Dataset:
    generator, _, scenario = name.partition("/")
    if generator not in ("first", "second"):
        return partition_banking77(Path(name), clinic_count, seed)
    if scenario == "wordings":
        return hold_out_wordings(generate_dataset(generator, "skew", clinic_count, seed), generator, seed)
    return generate_dataset(generator, scenario, clinic_count, seed)


def format_accuracy(network: SimulatedNetwork, dataset: Dataset) -> str:
    """An abstention counts as wrong."""
    outcomes = [
        network.answer_texts(clinic.name, clinic.test_texts).label_indices == clinic.test_labels
        for clinic in dataset.scored_clinics
    ]
    clinic_mean, note_mean = np.mean([row.mean() for row in outcomes]), np.concatenate(outcomes).mean()
    exported = score_clinics(dataset.scored_clinics, create_shared_predictor(network))["accuracy"]
    return f"{100 * clinic_mean:.2f}% per clinic, {100 * note_mean:.2f}% per note, {exported:.2f}% exported"


def add_arrived_notes(
    network: SimulatedNetwork, dataset: Dataset, round_number: int, round_count: int
) -> None:
    """Each clinic's export grows in every tenth round."""
    for index, clinic in enumerate(dataset.clinics):
        if round_number == 1 or (round_number + index) % 10 == 0:
            count = int(len(clinic.train_texts) * (0.25 + 0.75 * round_number / round_count))
            network.trainers[clinic.name].set_notes(
                clinic.train_texts[:count], clinic.train_labels[:count].tolist()
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data")
    parser.add_argument("model", help="as in `--model`, or frozen: neural without dense training")
    parser.add_argument("--clinics", type=int, default=200)
    parser.add_argument("--rounds", type=int, default=40)
    parser.add_argument("--seed", type=int, default=103)
    parser.add_argument("--expert-size", type=parse_size)
    parser.add_argument("--encoding", default=DEFAULT_ENCODING)
    parser.add_argument("--no-masking", action="store_true", help="train an expert with any author count")
    parser.add_argument("--vocabulary", help="a file of further words, or none")
    parser.add_argument(
        "--arriving", action="store_true", help="three quarters of the notes arrive over time"
    )
    arguments = parser.parse_args()

    dataset = load_dataset(arguments.data, arguments.clinics, arguments.seed)
    model, options = (
        ("neural", {"train_dense": False}) if arguments.model == "frozen" else (arguments.model, {})
    )
    spec = registry.create_spec(model, dataset.labels, arguments.expert_size, options=options)
    network = SimulatedNetwork(
        registry.load_model(spec, arguments.model, vocabulary=arguments.vocabulary),
        registry.create_aggregator(spec),
        create_matcher(DEFAULT_STRATEGY, spec),
        Settings(arguments.encoding, is_masked=not arguments.no_masking),
    )
    for clinic in dataset.clinics:
        network.add_clinic(clinic.name, clinic.train_texts, clinic.train_labels.tolist())
    for round_number in range(1, arguments.rounds + 1):
        if arguments.arriving:
            add_arrived_notes(network, dataset, round_number, arguments.rounds)
        is_last = round_number == arguments.rounds
        network.run_round(is_last, fits_personal_parts=is_last)
    settings = " ".join(str(value) for value in vars(arguments).values())
    print(f"{settings}: {format_accuracy(network, dataset)}, {time.process_time():.0f} CPU-s")


if __name__ == "__main__":
    main()
