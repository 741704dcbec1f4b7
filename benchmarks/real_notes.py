"""Trains a model on a data directory of real notes, and scores what each clinic serves on its test notes.

Figures are percent of all test notes, and an abstention counts as wrong. See docs/quality.md.
"""

import argparse
import csv
import json
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from sklearn.metrics import f1_score, roc_auc_score

from benchmarks.quality.datasets import Clinic, Dataset, partition_banking77
from benchmarks.quality.federated import ROUND_COUNT, create_network, predict_labels
from peermoe.blobs.codec import DEFAULT_ENCODING
from peermoe.cli.privacy import PrivacyOptions
from peermoe.config import NoteFormat
from peermoe.data.notes import read_notes
from peermoe.enrolment.genesis import ModelSettings
from peermoe.matching import DEFAULT_STRATEGY
from peermoe.model.prediction import ABSTAINED, Predictions, concatenate_predictions
from peermoe.model.protocol import ModelSpec
from peermoe.model.registry import create_spec
from peermoe.serving.factored import create_factored_reader
from peermoe.simulation.network import Settings, SimulatedNetwork

_VALIDATION_FRACTION = 0.2
_BANKING_CLINIC_COUNT, _BANKING_SEED = 100, 103


class FactoredNetwork(SimulatedNetwork):
    """Keeps merged experts factored, as a clinic does. The transformer's dense ones take a fifth longer."""

    def _merge_contributions(self, lineage: int, entries: Sequence) -> None:
        super()._merge_contributions(lineage, entries)
        read_factored, head = create_factored_reader(self.model, self._packages), self._heads[lineage]
        if read_factored and (tensors := read_factored(entries[0].expert, head.package)):
            self._heads[lineage] = replace(head, tensors=tensors)


def read_dataset(directory: Path) -> Dataset:
    if (directory / "train.csv").exists():
        return partition_banking77(directory, _BANKING_CLINIC_COUNT, _BANKING_SEED)
    paths, labels = sorted(directory.glob("*/train.csv")), set()
    for path in paths:
        with path.open(encoding="utf-8", newline="") as file:
            labels |= {row["label"] for row in csv.DictReader(file)}

    def read_part(path: Path) -> tuple[list[str], np.ndarray]:
        if not path.exists():
            return [], np.zeros(0, int)
        notes = read_notes(path, sorted(labels), NoteFormat())
        return list(notes.texts), np.array(notes.label_indices, int)

    clinics = [Clinic(p.parent.name, *read_part(p), *read_part(p.with_name("test.csv"))) for p in paths]
    return Dataset(sorted(labels), clinics, [])


def split_validation_notes(clinic: Clinic) -> Clinic:
    """Replace the test notes with the last of the training notes."""
    count = round((1 - _VALIDATION_FRACTION) * len(clinic.train_texts))
    texts, labels = clinic.train_texts, clinic.train_labels
    return Clinic(clinic.name, texts[:count], labels[:count], texts[count:], labels[count:])


def swap_labels(dataset: Dataset, first: str, second: str) -> Dataset:
    """Every second clinic gets the opposite practice, in its training and test notes."""
    mapping, indices = (
        np.arange(len(dataset.labels)),
        [dataset.labels.index(name) for name in (first, second)],
    )
    mapping[indices] = indices[::-1]
    clinics = list(dataset.clinics)
    clinics[1::2] = [
        replace(c, train_labels=mapping[c.train_labels], test_labels=mapping[c.test_labels], practice_group=1)
        for c in clinics[1::2]
    ]
    return replace(dataset, clinics=clinics)


def score_notes(
    clinics: Sequence[Clinic], predict: Callable[[Clinic], Predictions], thread_count: int = 1
) -> dict[str, float]:
    clinics = sorted(clinics, key=lambda clinic: len(clinic.train_texts))
    with ThreadPoolExecutor(thread_count) as pool:
        parts = list(pool.map(predict, clinics))
    predictions = concatenate_predictions(parts, parts[0].probabilities.shape[1])
    labels = np.concatenate([clinic.test_labels for clinic in clinics])
    probabilities, predicted = predictions.probabilities, predictions.label_indices
    small_count = sum(len(clinic.test_texts) for clinic in clinics[: max(1, round(len(clinics) / 4))])
    shares = {
        "accuracy": np.mean(predicted == labels),
        "smallest_quarter": np.mean((predicted == labels)[:small_count]),
        "abstentions": np.mean(predicted == ABSTAINED),
        "accuracy_without_abstention": np.mean(probabilities.argmax(axis=1) == labels),
        "macro_f1": f1_score(labels, predicted, labels=np.unique(labels), average="macro", zero_division=0),
    }
    if probabilities.shape[1] == 2:
        shares["auroc"] = roc_auc_score(labels, probabilities[:, 1])
    loss = -np.log(probabilities[np.arange(len(labels)), labels] + 1e-9).mean()
    return {name: round(100 * float(share), 2) for name, share in shares.items()} | {
        "loss": round(float(loss), 4)
    }


def create_private_spec(dataset: Dataset, arguments: argparse.Namespace) -> ModelSpec:
    """The noise is rounded from NumPy's Gaussian, because exact samples would take two hours of CPU time."""
    from peermoe.model.transformer import private_trainer

    generator = np.random.default_rng(arguments.seed)
    private_trainer.draw_noise = lambda budget, count: np.rint(
        generator.normal(0, budget.noise_scale, count)
    ).astype(np.int32)
    options = PrivacyOptions(privacy_epsilon=arguments.privacy_epsilon, privacy_rounds=arguments.rounds)
    overrides = options.create_overrides(len(dataset.clinics))
    return ModelSettings(
        model=arguments.model, labels=tuple(dataset.labels), options=arguments.options, **overrides
    ).create_spec()


def answer_notes(network: SimulatedNetwork, clinic: Clinic) -> Predictions:
    """The transformer first gets the exact personal fit, which a clinic serves between rounds."""
    if network.model.spec.name == "transformer":
        trainer, load_expert = network.trainers[clinic.name], network._create_loader(clinic.name)
        notes = trainer.prepare_notes(clinic.train_texts, clinic.train_labels.tolist())
        list(notes.precompute_round(network.round_number, network.shared, load_expert))
        trainer.personalise_model(network.round_number, network.shared, load_expert)
    return network.answer_texts(clinic.name, clinic.test_texts)


def train_network(dataset: Dataset, arguments: argparse.Namespace) -> SimulatedNetwork:
    spec = create_spec(arguments.model, dataset.labels, None, arguments.seed, arguments.options)
    if arguments.privacy_epsilon:
        spec = create_private_spec(dataset, arguments)
    settings = Settings(
        arguments.encoding,
        arguments.seed,
        paused_fraction=arguments.paused_fraction,
        thread_count=arguments.threads,
    )
    network = create_network(spec, dataset.clinics, arguments.matching, settings, FactoredNetwork)
    for round_number in range(1, arguments.rounds + 1):
        is_scored = round_number in (*arguments.scored_rounds, arguments.rounds)
        network.run_round(round_number == arguments.rounds, arguments.model != "transformer")
        result = {"round": round_number, "cpu_s": round(time.process_time())}
        result["lineages"] = sum(map(len, network.lineages.values()))
        if is_scored:
            result |= score_notes(dataset.scored_clinics, partial(answer_notes, network), arguments.threads)
        print(json.dumps(result), flush=True)
    return network


def score_general_expert(network: SimulatedNetwork, clinics: Sequence[Clinic]) -> dict[str, float]:
    """The transformer's general expert trains alone, so this is the same model without routed experts."""
    initial = network.model.view_initial_weights(1)
    experts = dict.fromkeys(network.lineages, initial) | {0: network.export_experts()[0]}

    def predict_notes(clinic: Clinic) -> Predictions:
        trainer = network.trainers[clinic.name].copy_trainer()
        trainer.personalise_model(network.round_number, network.shared, experts.get)
        return predict_labels(trainer, network.shared, experts, clinic)

    return score_notes(clinics, predict_notes, network.settings.thread_count)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.real_notes", description=__doc__)
    parser.add_argument("data", type=Path, help="a data directory, or one with BANKING77's files")
    parser.add_argument("--model", default="transformer")
    parser.add_argument("--options", type=json.loads, default={}, help="the model's options, as JSON")
    parser.add_argument("--encoding", default=DEFAULT_ENCODING)
    parser.add_argument("--matching", default=DEFAULT_STRATEGY)
    parser.add_argument("--rounds", type=int, default=ROUND_COUNT)
    parser.add_argument("--scored-rounds", type=int, nargs="+", default=[], help="besides the last")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--paused-fraction", type=float, default=0.0)
    parser.add_argument("--privacy-epsilon", type=float)
    parser.add_argument("--clinics", type=int, help="use only the first ones")
    parser.add_argument(
        "--validation", action="store_true", help="score a fifth of the training notes instead"
    )
    parser.add_argument("--swap", nargs=2, metavar="LABEL", help="two labels that half the clinics exchange")
    return parser


def prepare_dataset(arguments: argparse.Namespace) -> Dataset:
    dataset = read_dataset(arguments.data)
    clinics = dataset.clinics[: arguments.clinics]
    dataset = replace(
        dataset, clinics=list(map(split_validation_notes, clinics)) if arguments.validation else clinics
    )
    return swap_labels(dataset, *arguments.swap) if arguments.swap else dataset


def main() -> None:
    arguments = create_parser().parse_args()
    network = train_network(dataset := prepare_dataset(arguments), arguments)
    if arguments.model == "transformer" and not arguments.privacy_epsilon:
        print(json.dumps({"without_routed_experts": score_general_expert(network, dataset.scored_clinics)}))


if __name__ == "__main__":
    main()
