"""Generates synthetic clinics for the five scenarios, and writes them as a data directory."""

import csv
import json
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from peermoe.data.complaints import COMPLAINTS
from peermoe.data.links import Link, assign_links, write_links
from peermoe.data.notes import DEFAULT_LABELS
from peermoe.data.rendering import Indices, render_notes
from peermoe.errors import InputError

SCENARIOS = ("skew", "conflict", "hot-rare", "iid", "garbage")
LABELS = DEFAULT_LABELS
MAXIMUM_CLINIC_COUNT = 100_000
PRACTICE_GROUP_COUNT = 4

_COMPLAINT_COUNT = len(COMPLAINTS)
_GARBAGE_FRACTION = 0.05
_ZIPF_EXPONENT = 0.7
_SKEWED_CONCENTRATION = 15
_IID_CONCENTRATION = 2000
_HOT_NOTE_SHARE = 0.45
_RARE_COMPLAINT_COUNT = 6
_RARE_NOTE_SHARE = 0.3
_SPECIALIST_FRACTION = 0.02


@dataclass(frozen=True)
class GeneratedClinic:
    name: str
    train_texts: list[str]
    train_labels: list[str]
    test_texts: list[str]
    test_labels: list[str]
    # Ground truth for benchmarks. No node reads it, and the notes do not reveal it.
    practice_group: int
    is_garbage: bool
    link: Link


def draw_note_counts(generator: np.random.Generator, clinic_count: int) -> Indices:
    return np.rint(generator.lognormal(np.log(150), 1.1, clinic_count)).clip(20, 5000).astype(np.int64)


def draw_complaint_mixes(
    generator: np.random.Generator, scenario: str, clinic_count: int, ranking: Indices
) -> NDArray[np.float64]:
    """Return each clinic's complaint probabilities. `ranking` lists the complaints, commonest first."""
    popularity = np.empty(_COMPLAINT_COUNT)
    popularity[ranking] = np.arange(1, _COMPLAINT_COUNT + 1) ** -_ZIPF_EXPONENT
    concentration = _IID_CONCENTRATION if scenario == "iid" else _SKEWED_CONCENTRATION
    mixes = generator.dirichlet(concentration * popularity / popularity.sum(), clinic_count)
    if scenario == "hot-rare":
        rare_complaints = ranking[-_RARE_COMPLAINT_COUNT:]
        mixes[:, rare_complaints] = 0
        mixes *= (1 - _HOT_NOTE_SHARE) / mixes.sum(axis=1, keepdims=True)
        mixes[:, ranking[0]] += _HOT_NOTE_SHARE
        specialist_count = min(clinic_count, max(2, round(_SPECIALIST_FRACTION * clinic_count)))
        for complaint in rare_complaints:
            specialists = generator.choice(clinic_count, specialist_count, replace=False)
            mixes[specialists] *= 1 - _RARE_NOTE_SHARE
            mixes[specialists, complaint] += _RARE_NOTE_SHARE
    return mixes


def draw_label_shifts(generator: np.random.Generator, ranking: Indices) -> Indices:
    """Return the acuity shift of each practice group (rows) and complaint (columns).

    Three of every eight complaints in `ranking` conflict, so that about 37.5% of the notes do too.
    """
    shifts = np.zeros((PRACTICE_GROUP_COUNT, _COMPLAINT_COUNT), np.int64)
    for complaint in generator.permuted(ranking.reshape(-1, 8), axis=1)[:, :3].flat:
        shifts[:, complaint] = generator.permutation([-1, 0, 1, generator.choice([-1, 1])])
    return shifts


def generate_clinics(
    scenario: str, clinic_count: int, seed: int, link_profile: str = "reference"
) -> list[GeneratedClinic]:
    if scenario not in SCENARIOS:
        raise InputError(f"unknown scenario {scenario!r}; expected one of: {', '.join(SCENARIOS)}")
    if not 1 <= clinic_count <= MAXIMUM_CLINIC_COUNT:
        raise InputError(f"the clinic count is {clinic_count}; expected 1 to {MAXIMUM_CLINIC_COUNT}")
    if seed < 0:
        raise InputError(f"the seed is {seed}; expected 0 or more")
    links = assign_links(link_profile, clinic_count, seed)
    # Separate streams give skew, conflict and garbage the same texts, so that only their labels differ.
    mix_generator, label_generator, note_generator = np.random.default_rng(seed).spawn(3)
    ranking = mix_generator.permutation(_COMPLAINT_COUNT)
    train_counts = draw_note_counts(mix_generator, clinic_count)
    mixes = draw_complaint_mixes(mix_generator, scenario, clinic_count, ranking)

    groups = np.zeros(clinic_count, np.int64)
    shifts = np.zeros((1, _COMPLAINT_COUNT), np.int64)
    if scenario == "conflict":
        groups = label_generator.permutation(clinic_count) % PRACTICE_GROUP_COUNT
        shifts = draw_label_shifts(label_generator, ranking)
    garbage_count = max(1, round(_GARBAGE_FRACTION * clinic_count)) if scenario == "garbage" else 0
    is_garbage = label_generator.permutation(clinic_count) < garbage_count

    clinics = []
    for index, train_count in enumerate(train_counts.tolist()):
        test_count = min(max(50, train_count // 4), 300)
        complaints = note_generator.choice(_COMPLAINT_COUNT, train_count + test_count, p=mixes[index])
        texts, acuities = render_notes(note_generator, complaints)
        acuities = (acuities + shifts[groups[index], complaints]).clip(1, len(LABELS))
        if is_garbage[index]:
            acuities[:train_count] = label_generator.integers(1, len(LABELS) + 1, train_count)
        labels = [LABELS[acuity - 1] for acuity in acuities.tolist()]
        clinics.append(
            GeneratedClinic(
                name=f"clinic-{index:04d}",
                train_texts=texts[:train_count],
                train_labels=labels[:train_count],
                test_texts=texts[train_count:],
                test_labels=labels[train_count:],
                practice_group=int(groups[index]),
                is_garbage=bool(is_garbage[index]),
                link=links[index],
            )
        )
    return clinics


def _write_notes(texts: Sequence[str], labels: Sequence[str], path: Path) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["text", "label"])
        writer.writerows(zip(texts, labels, strict=True))


def write_data_directory(clinics: Sequence[GeneratedClinic], output_directory: Path) -> None:
    """Write the clinics, `links.csv` and `truth.json`. Refuses a directory that may hold real notes."""
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
        if any(output_directory.iterdir()):
            raise InputError(f"output directory {output_directory} is not empty; name a new or empty one")
        for clinic in clinics:
            clinic_directory = output_directory / clinic.name
            clinic_directory.mkdir()
            _write_notes(clinic.train_texts, clinic.train_labels, clinic_directory / "train.csv")
            _write_notes(clinic.test_texts, clinic.test_labels, clinic_directory / "test.csv")
        write_links({clinic.name: clinic.link for clinic in clinics}, output_directory / "links.csv")
        truth = {
            clinic.name: {"practice_group": clinic.practice_group, "is_garbage": clinic.is_garbage}
            for clinic in clinics
        }
        (output_directory / "truth.json").write_text(json.dumps(truth, indent=1) + "\n", encoding="utf-8")
    except OSError as error:
        raise InputError(f"cannot write output directory {output_directory}: {error.strerror}") from error
