"""Divides a data directory's hospitals into clinics, half of which have a conflicting practice."""

import csv
from collections import Counter
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
import zstandard

from peermoe.errors import InputError

Row = tuple[str, str]

_FILE_NAME: Final = "notes.msgpack.zst"
# A smaller run takes clinics of the same sizes.
_DIVIDED_CLINIC_COUNT: Final = 1000


def copy_rows(data_directory: Path, bundle: Path) -> None:
    rows: list[Row] = []
    for path in sorted(data_directory.glob("*/train.csv")):
        with path.open(encoding="utf-8", newline="") as file:
            rows += [(row["text"], row["label"]) for row in csv.DictReader(file)]
    if not rows:
        raise InputError(f"--notes {data_directory} has no rows in */train.csv")
    (bundle / _FILE_NAME).write_bytes(zstandard.compress(msgspec.msgpack.encode(rows)))


def load_rows(bundle: Path) -> list[Row]:
    return msgspec.msgpack.decode(zstandard.decompress((bundle / _FILE_NAME).read_bytes()), type=list[Row])


class DividedNotes:
    def __init__(self, rows: list[Row], clinic_count: int) -> None:
        self._rows, self._clinic_count = rows, clinic_count
        # The most frequent label is often a catch-all.
        first, second = (label for label, _ in Counter(label for _, label in rows).most_common(3)[-2:])
        self._swaps = {first: second, second: first}

    @property
    def mean_row_count(self) -> float:
        return len(self._rows) / max(self._clinic_count, _DIVIDED_CLINIC_COUNT)

    def select_rows(self, clinic_index: int, row_count: int) -> list[Row]:
        """Return consecutive rows, which mostly come from one hospital. A large clinic overlaps the next."""
        first = clinic_index * len(self._rows) // self._clinic_count
        indices = first + np.random.default_rng(clinic_index).permutation(row_count)
        swaps = self._swaps if clinic_index % 2 else {}
        rows = (self._rows[index] for index in indices % len(self._rows))
        return [(text, swaps.get(label, label)) for text, label in rows]
