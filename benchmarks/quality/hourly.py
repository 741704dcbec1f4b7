"""The hourly workload in the simulator: notes that arrive over time, a new complaint, a changed practice."""

import dataclasses
import re
from collections.abc import Sequence

import numpy as np

from benchmarks import second_generator
from benchmarks.quality import centralised, federated
from benchmarks.quality.datasets import Clinic, Dataset
from benchmarks.quality.federated import ROUND_COUNT, create_network, score_network
from peermoe.data import complaints
from peermoe.matching import DEFAULT_STRATEGY
from peermoe.model.builtin import create_spec
from peermoe.simulation.network import Settings, SimulatedNetwork

_LATER_ROUND_COUNT = 10
# Each clinic starts with this share of its notes, and has them all ten rounds before the end.
_INITIAL_SHARE = 0.1
# The new complaints, by their rank among the network's notes.
_NEW_COMPLAINT_RANKS = (5, 20)
_CHANGED_COMPLAINT_STRIDE = 3
_WORDINGS = {
    "first": [complaint.phrases for complaint in complaints.COMPLAINTS],
    "second": [complaint.phrasings for complaint in second_generator.COMPLAINTS],
}


def _find_complaints(texts: Sequence[str], generator: str) -> np.ndarray:
    """Return each note's complaint, by its first wording, or -1 if a typing error hides it."""
    indices = {word.lower(): index for index, words in enumerate(_WORDINGS[generator]) for word in words}
    pattern = re.compile(
        rf"(?<!\w)(?:{'|'.join(map(re.escape, sorted(indices, key=len, reverse=True)))})(?!\w)"
    )
    return np.array([indices[match[0]] if (match := pattern.search(text.lower())) else -1 for text in texts])


def _select_notes(clinic: Clinic, train_rows: np.ndarray, test_rows: np.ndarray | None = None) -> Clinic:
    test_rows = np.arange(len(clinic.test_texts)) if test_rows is None else test_rows
    return dataclasses.replace(
        clinic,
        train_texts=[clinic.train_texts[row] for row in train_rows],
        train_labels=clinic.train_labels[train_rows],
        test_texts=[clinic.test_texts[row] for row in test_rows],
        test_labels=clinic.test_labels[test_rows],
    )


def _start_network(dataset: Dataset, clinics: Sequence[Clinic], round_count: int) -> SimulatedNetwork:
    network = create_network(create_spec(dataset.labels), clinics, DEFAULT_STRATEGY, Settings())
    _continue_training(network, (), round_count)
    return network


def _continue_training(
    network: SimulatedNetwork, changed_clinics: Sequence[Clinic], round_count: int
) -> None:
    for clinic in changed_clinics:
        network.trainers[clinic.name].set_notes(clinic.train_texts, clinic.train_labels.tolist())
    for _ in range(round_count):
        network.run_round()


def run_arrivals(dataset: Dataset) -> dict:
    def take_share(share: float) -> list[Clinic]:
        return [_select_notes(c, np.arange(round(share * len(c.train_texts)))) for c in dataset.clinics]

    network = _start_network(dataset, take_share(_INITIAL_SHARE), 0)
    # Notes arrive in every second round, which halves the time spent on reading them.
    for share in np.linspace(_INITIAL_SHARE, 1, (ROUND_COUNT - _LATER_ROUND_COUNT) // 2):
        _continue_training(network, take_share(share), 2)
    _continue_training(network, (), _LATER_ROUND_COUNT)
    return score_network(network, dataset.scored_clinics)


def run_new_complaints(dataset: Dataset, round_count: int = ROUND_COUNT) -> dict:
    """Every score is on the new complaints' test notes of all clinics together."""
    train = [_find_complaints(clinic.train_texts, dataset.generator) for clinic in dataset.clinics]
    known = np.concatenate(train)
    new = np.argsort(-np.bincount(known[known >= 0]), kind="stable")[list(_NEW_COMPLAINT_RANKS)]
    before, after = [], []
    for clinic, indices in zip(dataset.clinics, train, strict=True):
        is_new = np.isin(indices, new)
        # A note whose complaint is hidden could be a new one, so it arrives with them.
        is_late = is_new | (indices < 0)
        test_rows = np.flatnonzero(np.isin(_find_complaints(clinic.test_texts, dataset.generator), new))
        before.append(_select_notes(clinic, np.flatnonzero(~is_late), test_rows))
        after.append(_select_notes(clinic, np.argsort(is_late, kind="stable"), test_rows))
    pooled = dataclasses.replace(dataset, clinics=after, unseen_clinics=[])
    note_counts = {clinic.name: len(clinic.test_texts) for clinic in pooled.scored_clinics}

    def weigh_clinics(score: dict) -> float:
        return float(
            np.average([score["clinics"][name] for name in note_counts], weights=list(note_counts.values()))
        )

    network = _start_network(dataset, before, round_count)
    result = {"before": weigh_clinics(score_network(network, pooled.scored_clinics))}
    _continue_training(network, after, _LATER_ROUND_COUNT)
    return result | {
        "accuracy": weigh_clinics(score_network(network, pooled.scored_clinics)),
        "pooled_moe": weigh_clinics(federated.run_pooled_moe(pooled)),
        "pooled_logistic": weigh_clinics(centralised.run_pooled_logistic(pooled)),
    }


def run_changed_practice(dataset: Dataset, round_count: int = ROUND_COUNT) -> dict:
    """One large clinic adds a third to its notes, and rates every third complaint one level more urgent."""
    by_size = sorted(dataset.clinics, key=lambda clinic: len(clinic.train_texts))
    clinic = by_size[len(by_size) * 9 // 10]
    others = [other for other in dataset.scored_clinics if other is not clinic]
    old_count = len(clinic.train_texts) * 3 // 4

    def shift_labels(texts: Sequence[str], labels: np.ndarray, start: int) -> np.ndarray:
        is_changed = _find_complaints(texts, dataset.generator) % _CHANGED_COMPLAINT_STRIDE == 0
        return np.maximum(labels - (is_changed & (np.arange(len(labels)) >= start)), 0)

    changed = dataclasses.replace(
        clinic,
        train_labels=shift_labels(clinic.train_texts, clinic.train_labels, old_count),
        test_labels=shift_labels(clinic.test_texts, clinic.test_labels, 0),
    )
    network = _start_network(dataset, [*others, _select_notes(clinic, np.arange(old_count))], round_count)
    result = {
        "old_practice": score_network(network, [clinic])["accuracy"],
        "before": score_network(network, [changed])["accuracy"],
        "others_before": score_network(network, others)["accuracy"],
    }
    _continue_training(network, [changed], _LATER_ROUND_COUNT)
    return result | {
        "accuracy": score_network(network, [changed])["accuracy"],
        "others": score_network(network, others)["accuracy"],
    }
