"""Finds the rows that a newer row of the same visit replaces. See journal/visit-identifiers.md."""

import re
from collections import Counter
from collections.abc import Mapping
from itertools import combinations
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import get_text
from peermoe.data.chronology import MAX_VISIT_DAYS
from peermoe.data.duplicates import Mask
from peermoe.data.file_order import FileOrder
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


def _are_unrelated(first: str, second: str) -> bool:
    first_words, second_words = (set(re.findall(r"\w+", text.lower())) for text in (first, second))
    return first != second and 2 * len(first_words & second_words) <= min(len(first_words), len(second_words))


class VisitIndex:
    """Pairs each row with the newest row of its visit."""

    def __init__(
        self, files: Mapping[Path, Notes], rows: Mapping[Path, Indices], order: FileOrder | None = None
    ) -> None:
        """`rows` has the selected rows of each file. Both the files and their rows are oldest first."""
        self._files, self._paths = files, [path for path in rows if files[path].id_column]
        self._lengths = [len(rows[path]) for path in self._paths]
        self._rows = np.concatenate([np.zeros(0, np.intp), *(rows[path] for path in self._paths)])
        self._file_indices = np.repeat(np.arange(len(self._paths), dtype=np.int32), self._lengths)
        identifiers = np.concatenate(
            [np.zeros(0, np.int64), *(files[p].visit_ids[rows[p]] for p in self._paths)]
        )
        keys = identifiers * (2 * self._group_columns(identifiers) + 1)
        self._file_ranks = np.zeros(len(keys), np.intp)
        if order:
            for path, ranks in self._split_rows(self._file_ranks).items():
                own_ranks = files[path].file_ranks
                ranks[:] = order.ranks[path] if own_ranks is None else own_ranks[rows[path]]
        newest_first = np.argsort(self._file_ranks, kind="stable")[::-1]
        _, first_indices, inverse = np.unique(keys[newest_first], return_index=True, return_inverse=True)
        newest = np.empty(len(keys), np.intp)
        newest[newest_first] = newest_first[first_indices][inverse]
        self._newest = np.where(keys == NO_IDENTIFIER, np.arange(len(keys)), newest)

    def _group_columns(self, identifiers: NDArray[np.int64]) -> NDArray[np.intp]:
        """Return each row's group. Columns of two names share one if equal values have related notes."""
        names = [normalise_name(self._files[path].id_column) for path in self._paths]
        distinct_names, file_columns = np.unique(np.array(names, str), return_inverse=True)
        columns, groups = file_columns[self._file_indices], np.arange(len(distinct_names))
        for pair in combinations(range(len(distinct_names)), 2):
            first, second = (np.flatnonzero((columns == i) & (identifiers != NO_IDENTIFIER)) for i in pair)
            _, left, right = np.intersect1d(identifiers[first], identifiers[second], return_indices=True)
            pair_count, unrelated, _ = self._compare_rows(first[left], second[right])
            if 2 * len(unrelated) < pair_count:
                groups[groups == groups[pair[1]]] = groups[pair[0]]
        result: NDArray[np.intp] = groups[columns]
        return result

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
        return self._split_rows(is_replaced)

    def count_corrections(self) -> Counter[tuple[int, int]]:
        """By the ranks of an older and a newer file, count the rows of the first that the second changes."""
        keys = np.concatenate(
            [
                np.zeros(0, np.int64),
                *(self._files[p].keys[rows] for p, rows in self._split_rows(self._rows).items()),
            ]
        )
        newer_files = self._file_indices[self._newest]
        indices = np.flatnonzero((keys != keys[self._newest]) & (self._file_indices != newer_files))
        return Counter((self._file_ranks.item(i), self._file_ranks.item(self._newest[i])) for i in indices)

    def _split_rows(self, values: NDArray[Any]) -> dict[Path, NDArray[Any]]:
        return dict(zip(self._paths, np.split(values, np.cumsum(self._lengths)), strict=False))

    def _compare_rows(self, first: Indices, second: Indices) -> tuple[int, list[int], bool]:
        """Return a sample's size, the first row of its unrelated pairs, and whether one has distant dates."""
        step = len(first) // _MAX_COMPARED_PAIR_COUNT + 1
        pairs = list(zip(first[::step].tolist(), second[::step].tolist(), strict=True))
        texts = {pair: tuple(map(self._get_text, pair)) for pair in pairs}
        distant = {pair for pair in pairs if len(set(texts[pair])) > 1 and self._have_distant_dates(*pair)}
        unrelated = [pair[0] for pair in pairs if pair in distant or _are_unrelated(*texts[pair])]
        return len(pairs), unrelated, bool(distant)

    def _check_pairs(self, indices: Indices) -> None:
        """Some exports number their visits anew, and the visits of all but one would be lost."""
        pair_count, unrelated, is_distant = self._compare_rows(indices, self._newest[indices])
        if (is_distant or len(unrelated) >= _MIN_UNRELATED_PAIR_COUNT) and 2 * len(unrelated) > pair_count:
            path = self._paths[self._file_indices[unrelated[0]]]
            raise ReusedIdentifierError(
                f"{path}: column {self._files[path].id_column!r} has equal values for unrelated notes, so "
                "each row counts as a visit; set id_column or --id-column if it does identify a visit"
            )
