"""The clinics' notes and later arrivals: real ones, or the `conflict` scenario with one hot complaint."""

import csv
import json
import math
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Final

import numpy as np

from benchmarks.speed.plan import Plan
from benchmarks.speed.real_notes import DividedNotes, load_rows
from peermoe.data import generate
from peermoe.data.complaints import COMPLAINTS
from peermoe.data.rendering import render_notes

BULK_ARRIVAL: Final = "bulk"
_BULK_NOTE_COUNT: Final = 50_000
_ARRIVAL_FRACTION: Final = 0.01
_TEST_NOTE_COUNT: Final = 50
_PROBE_TEXTS_NAME: Final = "probe-texts.json"
_PROBE_TEXTS_PER_COMPLAINT: Final = 3
_REAL_PROBE_TEXT_COUNT: Final = 300
# These clinics also have notes of one wording, which the gate routes to the same experts.
_HOT_CLINIC_FRACTION: Final = 0.7
_HOT_NOTE_FRACTION: Final = 0.3
_HOT_NOTE: Final = "{} y/o M c/o chest pain since this morning. HR {} RR {}"


def _write_rows(path: Path, rows: Iterable[Sequence[str]]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("w", encoding="utf-8", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(rows)


def _get_arrival_file(state_directory: Path, clinic: str, arrival: int | str) -> Path:
    return state_directory / "arrivals" / clinic / f"{arrival}.csv"


def generate_rows(
    generator: np.random.Generator, row_count: int, mix: np.ndarray, shifts: np.ndarray, is_hot: bool
) -> list[tuple[str, str]]:
    complaints = generator.choice(len(COMPLAINTS), row_count, p=mix)
    texts, acuities = render_notes(generator, complaints)
    rows = list(zip(texts, map(str, (acuities + shifts[complaints]).clip(1, 5)), strict=True))
    for index in np.flatnonzero(generator.random(row_count) < _HOT_NOTE_FRACTION * is_hot):
        rows[index] = _HOT_NOTE.format(*generator.integers((40, 70, 14), (80, 100, 20))), "2"
    return rows


def write_notes(plan: Plan, host: str, state_directory: Path, bundle: Path) -> None:
    """Write the exports and later arrivals of `host`'s clinics. They do not depend on the placement."""
    preset, placement, generator = plan.preset, plan.place_clinics(), np.random.default_rng(plan.seed)
    ranking = generator.permutation(len(COMPLAINTS))
    note_counts = generate.draw_note_counts(generator, preset.clinic_count)
    mixes = generate.draw_complaint_mixes(generator, "conflict", preset.clinic_count, ranking)
    shifts = generate.draw_label_shifts(generator, ranking)
    complaints = np.tile(np.arange(len(COMPLAINTS)), _PROBE_TEXTS_PER_COMPLAINT)
    probe_texts, real_notes = render_notes(generator, complaints)[0], None
    if preset.labels:
        real_rows = load_rows(bundle)
        real_notes = DividedNotes(real_rows, preset.clinic_count)
        note_counts = np.ceil(note_counts * real_notes.mean_row_count / note_counts.mean())
        probe_texts = [text for text, _ in real_rows[:: math.ceil(len(real_rows) / _REAL_PROBE_TEXT_COUNT)]]
    (state_directory / _PROBE_TEXTS_NAME).write_text(json.dumps(list(probe_texts)))
    hospital, bulk_clinic = plan.find_large_hospital(), plan.find_bulk_clinic()
    for index, name in enumerate(plan.list_links()):
        if placement[name] != host:
            continue
        note_count = (name == hospital and preset.hospital_note_count) or int(note_counts[index])
        arrivals: dict[int | str, int] = dict.fromkeys(
            range(2, preset.last_round + 1), math.ceil(_ARRIVAL_FRACTION * note_count)
        )
        if name == bulk_clinic and "bulk-notes" in preset.role_faults:
            arrivals[BULK_ARRIVAL] = _BULK_NOTE_COUNT
        total_count = note_count + _TEST_NOTE_COUNT + sum(arrivals.values())
        if real_notes:
            rows = real_notes.select_rows(index, total_count)
        else:
            rows = generate_rows(
                np.random.default_rng([plan.seed, 1 + index]),
                total_count,
                mixes[index],
                shifts[index % len(shifts)],
                index < _HOT_CLINIC_FRACTION * preset.clinic_count,
            )
        for file_name, row_count in (("train.csv", note_count), ("test.csv", _TEST_NOTE_COUNT)):
            export = [("text", "label"), *(rows.pop() for _ in range(row_count))]
            _write_rows(state_directory / "data" / name / file_name, export)
        for arrival, row_count in arrivals.items():
            path = _get_arrival_file(state_directory, name, arrival)
            _write_rows(path, (rows.pop() for _ in range(row_count)))


def append_notes(state_directory: Path, clinic: str, arrival: int | str) -> None:
    """`arrival` is the number of the round before which the notes arrive, or BULK_ARRIVAL."""
    with (state_directory / "data" / clinic / "train.csv").open("ab") as export:
        export.write(_get_arrival_file(state_directory, clinic, arrival).read_bytes())


def load_probe_texts(state_directory: Path) -> list[str]:
    return json.loads((state_directory / _PROBE_TEXTS_NAME).read_text())
