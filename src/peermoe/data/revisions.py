"""Decides which of a visit's rows in one file is the newest. See journal/visit-identifiers.md."""

from bisect import bisect_right, insort
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import count_characters
from peermoe.data.notes import Notes
from peermoe.data.visits import NO_IDENTIFIER

# The share of the visits that may follow a later one in a file that is oldest first.
_MAX_LATE_FRACTION: Final = 0.05
# A log in the order of triage has arrival times that are out of order by minutes.
_TOLERANCE_DAYS: Final = 1 / 24


def _is_ascending(days: NDArray[np.float64]) -> bool:
    return bool(np.mean(days < np.maximum.accumulate(days)) <= _MAX_LATE_FRACTION)


def _is_ascending_without_outliers(days: NDArray[np.float64]) -> bool:
    """Measure the longest subsequence that never falls by more than `_TOLERANCE_DAYS` below its maximum."""
    maxima: list[float] = []
    for day in days.tolist():
        insort(maxima, day)
        if (index := bisect_right(maxima, day + _TOLERANCE_DAYS)) < len(maxima):
            del maxima[index]
    return len(days) - len(maxima) <= _MAX_LATE_FRACTION * len(days)


def _is_oldest_first(days: NDArray[np.float64]) -> bool:
    """Outliers are excluded only if the other rows show the direction."""
    return _is_ascending(days) or (
        _is_ascending_without_outliers(days) and not _is_ascending_without_outliers(days[::-1])
    )


def _find_inserted_rows(days: NDArray[np.float64], is_single: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Mark the rows that break a newest-first order, as that of the visits with one row shows it."""
    if not _is_ascending(days[is_single][::-1] if is_single.any() else np.zeros(1)):
        return np.zeros(len(days), bool)
    earliest_before = np.minimum.accumulate(np.where(is_single, days, np.inf))
    latest_after = np.maximum.accumulate(np.where(is_single, days, -np.inf)[::-1])[::-1]
    return (days > earliest_before) | (days < latest_after)


def rank_rows(notes: Notes, days: NDArray[np.float64] | None) -> tuple[NDArray[np.intp], int]:
    """Return the rows, with each visit's newest after its others, and how many visits have no known newest.

    Revisions decide, then visit dates, and then the order of a file that is oldest first.
    """
    row_count = len(notes.texts)
    days = np.zeros(row_count) if days is None else days
    _, first_rows, visits, counts = np.unique(
        notes.visit_ids, return_index=True, return_inverse=True, return_counts=True
    )
    has_revisions = len(notes.revisions) > 0
    # An empty revision is that of a row that was never changed.
    revisions = np.nan_to_num(notes.revisions, nan=-np.inf) if has_revisions else np.zeros(row_count)
    if notes.has_row_order and _is_oldest_first(days[np.sort(first_rows)]):
        return np.lexsort((days, revisions)), 0
    is_single = (counts[visits] == 1) | (notes.visit_ids == NO_IDENTIFIER)
    labels = np.fromiter(notes.label_indices, np.int64, row_count)
    # Without other evidence, the first label is the most urgent, and the longer note has more findings.
    lengths = np.zeros(row_count)
    lengths[~is_single] = [count_characters(notes.texts[row]) for row in np.flatnonzero(~is_single).tolist()]
    rows = np.lexsort((lengths, -labels, _find_inserted_rows(days, is_single), days, revisions))
    newest = np.zeros(len(counts), np.intp)
    np.maximum.at(newest, visits[rows], np.arange(row_count))
    others = rows[newest[visits]]
    is_tied = (days == days[others]) & (revisions == revisions[others]) & (notes.keys != notes.keys[others])
    return rows, len(np.unique(visits[is_tied & ~is_single]))
