"""A data set whose test notes word their complaint in a way that no training note does."""

import dataclasses
import re

import numpy as np

from benchmarks import second_generator
from benchmarks.quality.datasets import Clinic, Dataset
from peermoe.data.complaints import COMPLAINTS

_WORDINGS = {
    "first": [complaint.phrases for complaint in COMPLAINTS],
    "second": [complaint.phrasings for complaint in second_generator.COMPLAINTS],
}


def hold_out_wordings(dataset: Dataset, generator: str, seed: int) -> Dataset:
    """One random wording of each complaint occurs in all test notes, and in no training note."""
    random = np.random.default_rng(seed)
    held_out = {wordings[random.integers(len(wordings))].lower() for wordings in _WORDINGS[generator]}
    alternatives = sorted({w.lower() for wordings in _WORDINGS[generator] for w in wordings}, key=len)[::-1]
    # A note's complaint precedes its findings, and is in its first clause unless a typing error hides it.
    pattern = re.compile(rf"[^.,;|]*?(?<!\w)({'|'.join(map(re.escape, alternatives))})(?!\w)")

    def select_notes(texts: list[str], labels: np.ndarray, is_held_out: bool) -> tuple[list[str], np.ndarray]:
        matches = [pattern.match(text.lower()) for text in texts]
        rows = [row for row, match in enumerate(matches) if match and (match[1] in held_out) == is_held_out]
        return [texts[row] for row in rows], labels[rows]

    def split_clinic(clinic: Clinic) -> Clinic:
        train_texts, train_labels = select_notes(clinic.train_texts, clinic.train_labels, False)
        test_texts, test_labels = select_notes(clinic.test_texts, clinic.test_labels, True)
        return dataclasses.replace(
            clinic,
            train_texts=train_texts,
            train_labels=train_labels,
            test_texts=test_texts,
            test_labels=test_labels,
        )

    return Dataset(
        dataset.labels, *([*map(split_clinic, c)] for c in (dataset.clinics, dataset.unseen_clinics))
    )
