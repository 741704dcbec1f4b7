"""Finds the rows that a newer row of the same visit replaces. See journal/visit-identifiers.md."""

import re
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import get_text
from peermoe.data.chronology import MAX_VISIT_DAYS
from peermoe.data.dates import FIELD_ORDERS, parse_timestamp, search_date
from peermoe.data.duplicates import Mask
from peermoe.data.notes import Notes
from peermoe.data.table import normalise_name
from peermoe.data.visits import NO_IDENTIFIER
from peermoe.errors import InputError

Indices = NDArray[np.intp]

_MAX_COMPARED_PAIR_COUNT = 200
# Without different dates, fewer unrelated notes may have been rewritten.
_MIN_UNRELATED_PAIR_COUNT = 3


class ReusedIdentifierError(InputError):
    """A column that was found by its name gives one value to unrelated notes."""


def _sort_series(paths: Sequence[Path]) -> list[Path]:
    """Sort names that differ only in a date or in numbers."""
    days = {path: parse_timestamp(search_date(path.stem)) for path in paths}
    order = next((order for order in FIELD_ORDERS if all(order in item for item in days.values())), "")
    return sorted(
        paths, key=lambda path: (days[path].get(order, 0), list(map(int, re.findall(r"\d+", path.stem))))
    )


def sort_exports(modified_times: Mapping[Path, int]) -> list[Path]:
    """Return the oldest first. Within a series the names decide, because copying changes the times."""
    paths = sorted(modified_times, key=lambda path: (modified_times[path], path.name))
    series_indices: dict[str, list[int]] = {}
    for index, path in enumerate(paths):
        stem = path.stem.lower()
        name = re.sub(r"\d+", "0", stem.replace(date, "0") if (date := search_date(stem)) else stem)
        series_indices.setdefault(name, []).append(index)
    for indices in series_indices.values():
        for index, path in zip(indices, _sort_series([paths[i] for i in indices]), strict=True):
            paths[index] = path
    return paths


def _are_unrelated(first: str, second: str) -> bool:
    first_words, second_words = (set(re.findall(r"\w+", text.lower())) for text in (first, second))
    return first != second and 2 * len(first_words & second_words) <= min(len(first_words), len(second_words))


class VisitIndex:
    """Pairs each row with the newest row of its visit."""

    def __init__(self, files: Mapping[Path, Notes], rows: Mapping[Path, Indices]) -> None:
        """`rows` has the selected rows of each file. Both the files and their rows are oldest first."""
        self._files, self._paths = files, [path for path in rows if files[path].id_column]
        self._lengths = [len(rows[path]) for path in self._paths]
        self._rows = np.concatenate([np.zeros(0, np.intp), *(rows[path] for path in self._paths)])
        self._file_indices = np.repeat(np.arange(len(self._paths), dtype=np.int32), self._lengths)
        keys = np.concatenate([np.zeros(0, np.int64), *(self._select_keys(p, rows[p]) for p in self._paths)])
        _, reversed_indices, inverse = np.unique(keys[::-1], return_index=True, return_inverse=True)
        newest = (len(keys) - 1 - reversed_indices)[inverse[::-1]]
        self._newest = np.where(keys == NO_IDENTIFIER, np.arange(len(keys)), newest)

    def _select_keys(self, path: Path, rows: Indices) -> NDArray[np.int64]:
        """Equal values in columns of different names are different visits."""
        return self._files[path].visit_ids[rows] * (hash(normalise_name(self._files[path].id_column)) | 1)

    def _get_text(self, index: int) -> str:
        return get_text(self._files[self._paths[self._file_indices[index]]].texts[self._rows[index]])

    def _have_distant_dates(self, first_index: int, second_index: int) -> bool:
        """Under every field order that fits both files."""
        first, second = (
            {
                order: days[self._rows[index]]
                for order, days in notes.timestamps.items()
                if notes.has_visit_dates
            }
            for index in (first_index, second_index)
            for notes in [self._files[self._paths[self._file_indices[index]]]]
        )
        distances = [abs(first[order] - second[order]) for order in first.keys() & second.keys()]
        return bool(min(distances, default=0) > MAX_VISIT_DAYS)

    def find_replaced_rows(self, is_declared: bool) -> dict[Path, Mask]:
        """Raises ReusedIdentifierError unless `is_declared`."""
        is_replaced = self._newest != np.arange(len(self._newest))
        if not is_declared:
            self._check_pairs(np.flatnonzero(is_replaced))
        return dict(zip(self._paths, np.split(is_replaced, np.cumsum(self._lengths)), strict=False))

    def _check_pairs(self, indices: Indices) -> None:
        """Some exports number their visits anew, and the visits of all but one would be lost."""
        indices = indices[:: len(indices) // _MAX_COMPARED_PAIR_COUNT + 1]
        texts = {index: (self._get_text(index), self._get_text(self._newest[index])) for index in indices}
        distant = {
            i for i in indices if len(set(texts[i])) > 1 and self._have_distant_dates(i, self._newest[i])
        }
        unrelated = [index for index in indices if index in distant or _are_unrelated(*texts[index])]
        if (distant or len(unrelated) >= _MIN_UNRELATED_PAIR_COUNT) and 2 * len(unrelated) > len(indices):
            path = self._paths[self._file_indices[unrelated[0]]]
            raise ReusedIdentifierError(
                f"{path}: column {self._files[path].id_column!r} has equal values for unrelated notes, so "
                "each row counts as a visit; set id_column or --id-column if it does identify a visit"
            )
