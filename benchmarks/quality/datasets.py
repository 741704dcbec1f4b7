"""Clinics for the benchmark: those that train, and others that only score the shared model."""

import csv
import json
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from benchmarks import second_generator, short_rows
from peermoe.columns import create_record
from peermoe.config import NoteFormat
from peermoe.data.generate import LABELS, generate_clinics, write_data_directory
from peermoe.data.notes import read_notes

UNSEEN_CLINIC_COUNT = 50
SHORT_ROW_COUNT = 1000
_CORRUPTED_FRACTION = 0.05
# name -> a function of a clinic's label indices. The scenario `garbage` is the generators' own random labels.
CORRUPTIONS = {
    "random": lambda labels: np.random.default_rng(len(labels)).integers(len(LABELS), size=len(labels)),
    "reversed": lambda labels: len(LABELS) - 1 - labels,
    "constant": lambda labels: np.full_like(labels, len(LABELS) // 2),
}
# Each label's notes are divided among the clinics by a Dirichlet draw with this concentration.
_BANKING_CONCENTRATION = 0.1


@dataclass(frozen=True)
class Clinic:
    name: str
    train_texts: list[str]
    train_labels: np.ndarray
    test_texts: list[str]
    test_labels: np.ndarray
    practice_group: int = 0
    is_garbage: bool = False


@dataclass(frozen=True)
class Dataset:
    labels: list[str]
    clinics: list[Clinic]
    unseen_clinics: list[Clinic]
    generator: str = ""
    # The network's columns. The texts are then records.
    columns: tuple[str, ...] = ()

    @property
    def scored_clinics(self) -> list[Clinic]:
        return [clinic for clinic in self.clinics if clinic.test_texts and not clinic.is_garbage]


def _read_notes(path: Path) -> tuple[list[str], np.ndarray]:
    notes = read_notes(path, LABELS, NoteFormat())
    return notes.texts, np.array(notes.label_indices)


def generate_dataset(generator: str, scenario: str, clinic_count: int, seed: int) -> Dataset:
    total_count = clinic_count + UNSEEN_CLINIC_COUNT
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        if generator == "first":
            write_data_directory(generate_clinics(scenario, total_count, seed), directory)
        else:
            second_generator.write_data_directory(scenario, total_count, seed, directory)
        truths = json.loads((directory / "truth.json").read_text())
        truths, group_key = (
            (truths, "practice_group") if generator == "first" else (truths["clinics"], "practice")
        )
        clinics = [
            Clinic(
                name,
                *_read_notes(directory / name / "train.csv"),
                *_read_notes(directory / name / "test.csv"),
                truth[group_key],
                truth["is_garbage"],
            )
            for name, truth in truths.items()
        ]
    unseen_clinics = [clinic for clinic in clinics[clinic_count:] if not clinic.is_garbage]
    return Dataset(list(LABELS), clinics[:clinic_count], unseen_clinics, generator)


def corrupt_labels(dataset: Dataset, corruption: str) -> Dataset:
    """The generators draw clinics independently, so the first ones are a random sample."""
    count = max(1, round(_CORRUPTED_FRACTION * len(dataset.clinics)))
    corrupted = [
        replace(clinic, train_labels=CORRUPTIONS[corruption](clinic.train_labels), is_garbage=True)
        for clinic in dataset.clinics[:count]
    ]
    return replace(dataset, clinics=corrupted + dataset.clinics[count:])


def generate_short_dataset(
    clinic_count: int, seed: int, has_columns: bool, row_count: int = SHORT_ROW_COUNT
) -> Dataset:
    columns = short_rows.COLUMNS if has_columns else ()

    def split_rows(rows: list[short_rows.Row]) -> tuple[list[str], np.ndarray]:
        texts = [create_record(columns, values) if columns else values[0] for values, _ in rows]
        return texts, np.array([label - 1 for _, label in rows])

    clinics = [
        Clinic(f"site-{index:04d}", *split_rows(train), *split_rows(test))
        for index, (train, test) in enumerate(short_rows.generate_rows(clinic_count, row_count, seed))
    ]
    return Dataset(list(LABELS), clinics, [], "short", columns)


def partition_banking77(directory: Path, clinic_count: int, seed: int) -> Dataset:
    """A clinic's test notes follow its label mix. The one unseen clinic has the whole test set."""
    rows = {}
    for part in ("train", "test"):
        with (directory / f"{part}.csv").open(encoding="utf-8", newline="") as file:
            rows[part] = list(csv.DictReader(file))
    labels = sorted({row["category"] for row in rows["train"]})
    generator = np.random.default_rng(seed)
    shares = generator.dirichlet(np.full(clinic_count, _BANKING_CONCENTRATION), len(labels))
    texts = {part: np.array([row["text"] for row in rows[part]], object) for part in rows}
    indices = {part: np.array([labels.index(row["category"]) for row in rows[part]]) for part in rows}
    owners = {
        part: np.array([generator.choice(clinic_count, p=shares[label]) for label in indices[part]])
        for part in rows
    }

    def create_clinic(name: str, is_train: np.ndarray, is_test: np.ndarray) -> Clinic:
        train_texts, test_texts = texts["train"][is_train].tolist(), texts["test"][is_test].tolist()
        return Clinic(name, train_texts, indices["train"][is_train], test_texts, indices["test"][is_test])

    clinics = [
        create_clinic(f"clinic-{index:04d}", owners["train"] == index, owners["test"] == index)
        for index in range(clinic_count)
    ]
    return Dataset(labels, clinics, [create_clinic("unseen", owners["train"] < 0, owners["test"] >= 0)])
