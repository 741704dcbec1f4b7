"""Orders notes by visit date, because the model follows the latest. See journal/dated-exports.md."""

import itertools
import re
from array import array
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import get_text
from peermoe.data.dates import FIELD_ORDERS, parse_timestamp, search_date
from peermoe.data.note_store import NoteStore
from peermoe.data.row import Row
from peermoe.data.table import normalise_name
from peermoe.errors import InputError

# Each note's ordinal day, under each field order that fits its file. Empty for a file without dates.
Timestamps = dict[str, NDArray[np.float64]]

# The names of columns that date a visit, in order of preference.
_NAME_PATTERNS = (
    re.compile(r"^visitdate(time)?$"),
    re.compile(r"visit|arriv|triage|encounter|present|attend|checkin|service|seen|^(in|ed)time$|^dos$"),
    re.compile(r"admi[ts]|contact|consult|chart|^note|aufnahme|ingreso"),
    re.compile(r"^(date|date(and)?time|time(stamp)?|day|month|dt|ts|datum|fecha|data)$"),
    re.compile(r"discharge|depart|^outtime$|^(created|recorded|start)"),
)
_OTHER_DATE_PATTERN = re.compile(
    r"birth|dob|born|geburt|naissance|nacimiento|nasc|death|^dod$|last|prev|prior(?!ity)|next|follow|onset|lmp|due"
    r"|expir|export|extract|print|updat|modif"
)
_DATE_NAME_PATTERN = re.compile(r"dat[eau]|time|fecha")
# `05/01/26` to `28/01/26` are not the years 2005 to 2028.
_MAX_SPAN_DAYS = 15 * 365
# Columns such as arrival and triage date the same visit.
MAX_VISIT_DAYS = 2
_MIN_PARSED_FRACTION = 0.9
_PROGRESS_ROW_COUNT = 512
_DATE_LIKE_PATTERN = re.compile(r"\w[-/. ]+\w+[-/., ]+\d\d|(?<!\d)20\d\d[-/. ]")
_ADVICE = "the notes are read in the order of their rows and file names, which must be oldest first"


class AmbiguousOrderError(InputError):
    """The notes are usable, but their dates do not determine their order."""


class _DateColumn:
    """Each cell is parsed once, and only if no preferred column has dates."""

    def __init__(self, index: int, name: str) -> None:
        self.index = index
        self.name = name
        self.cells = NoteStore()
        # For each parsed cell, its day under each field order, or NaN.
        self._days = array("d")
        self._recorded_count = self._date_like_count = self._valid_count = 0

    def compute_timestamps(self, report_progress: Callable[[], None]) -> Timestamps:
        """A row without a valid date gets one between those of its neighbours."""
        self._parse_new_cells(report_progress)
        days = np.frombuffer(self._days).reshape(-1, len(FIELD_ORDERS)).T
        counts = [np.count_nonzero(np.isfinite(row)) for row in days]
        # A column that few rows fill, such as the date of an admission, cannot order the others.
        if max(counts) < max(_MIN_PARSED_FRACTION * self._recorded_count, len(self.cells) / 2):
            return {}
        timestamps = {
            order: _interpolate_days(row)
            for order, row, count in zip(FIELD_ORDERS, days, counts, strict=True)
            # With fewer, the column mixes day-first and month-first dates, or has the other order.
            if count == self._valid_count
        }
        return {order: row for order, row in timestamps.items() if np.ptp(row) < _MAX_SPAN_DAYS} or timestamps

    def resembles_dates(self) -> bool:
        has_evidence = self._valid_count or _DATE_NAME_PATTERN.search(self.name.lower())
        return bool(has_evidence) and 2 * self._date_like_count > len(self.cells)

    def _parse_new_cells(self, report_progress: Callable[[], None]) -> None:
        cells = self.cells.view_notes()
        for index in range(len(self._days) // len(FIELD_ORDERS), len(cells)):
            days = parse_timestamp(cell := get_text(cells[index]))
            self._days.extend([days.get(order, np.nan) for order in FIELD_ORDERS])
            self._valid_count += bool(days)
            self._recorded_count += any(map(str.isdigit, cell))
            self._date_like_count += bool(_DATE_LIKE_PATTERN.search(cell[:32]))
            if index % _PROGRESS_ROW_COUNT == 0:
                report_progress()


def _interpolate_days(days: NDArray[np.float64]) -> NDArray[np.float64]:
    days = days.copy()
    if (is_missing := np.isnan(days)).any():
        days[is_missing] = np.interp(
            np.flatnonzero(is_missing), np.flatnonzero(~is_missing), days[~is_missing]
        )
    return days


def _rank_name(name: str) -> int:
    matches = [bool(pattern.search(normalise_name(name))) for pattern in _NAME_PATTERNS]
    return [*matches, True].index(True)


def _is_candidate(name: str, first_cell: str) -> bool:
    if _OTHER_DATE_PATTERN.search(key := normalise_name(name)):
        return False
    if _DATE_NAME_PATTERN.search(key):
        return True
    # Under another name, such as `visit_id`, a plain number is an identifier.
    if first_cell.strip().replace(".", "", 1).isdigit():
        return key in ("dos", "dt", "ts", "day", "arrival", "createdat") or key.endswith(("dt", "dttm"))
    return _rank_name(name) < len(_NAME_PATTERNS) or bool(parse_timestamp(first_cell))


class DateColumns:
    """Collects the cells that may date the notes of one file."""

    def __init__(self, path: Path, note_columns: Sequence[str], first_row: Row) -> None:
        self._path, self._note_count, note_names = path, 0, set(map(normalise_name, note_columns))
        self._columns = [
            _DateColumn(index, name)
            for index, name in enumerate(first_row.header)
            if normalise_name(name) not in note_names and _is_candidate(name, first_row.cells[index])
        ]
        # Whether the last timestamps came from a column, and not from the file's name.
        self.has_visit_dates = False

    def add_row(self, cells: Sequence[str]) -> None:
        self._note_count += 1
        for column in self._columns:
            column.cells.append_note(cells[column.index])

    def compute_timestamps(self, report_progress: Callable[[], None]) -> Timestamps:
        """Without a date column, a date in the file's name applies. Raises AmbiguousOrderError."""
        columns = sorted(self._columns, key=lambda column: _rank_name(column.name))
        unreadable_names, self.has_visit_dates = [], False
        for rank, group in itertools.groupby(columns, key=lambda column: _rank_name(column.name)):
            dated = {}
            for column in group:
                if timestamps := column.compute_timestamps(report_progress):
                    dated[column.name] = timestamps
                elif column.resembles_dates():
                    unreadable_names.append(column.name)
            if dated:
                self.has_visit_dates = rank < len(_NAME_PATTERNS)
                return self._select_column(dated, is_visit_name=rank < len(_NAME_PATTERNS))
        if unreadable_names:
            raise AmbiguousOrderError(
                f"{self._path}: the dates in column {unreadable_names[0]!r} have an unknown format, or "
                f"several; write them as YYYY-MM-DD. Until then {_ADVICE}"
            )
        file_date = parse_timestamp(search_date(self._path.stem)) if self._note_count else {}
        return {order: np.full(self._note_count, day) for order, day in file_date.items()}

    def _select_column(self, columns: dict[str, Timestamps], *, is_visit_name: bool) -> Timestamps:
        first, *others = columns.values()
        do_agree = all(
            any(
                np.median(abs(left - right)) <= MAX_VISIT_DAYS
                for left in first.values()
                for right in other.values()
            )
            for other in others
        )
        # A column of unknown meaning dates the visit only if the export is sorted by it.
        is_sorted = any(min(_count_steps(days)) == 0 for days in first.values())
        if not (do_agree and (is_visit_name or is_sorted)):
            raise AmbiguousOrderError(
                f"{self._path}: cannot tell whether {' or '.join(map(repr, columns))} is the date of the "
                f"visit; name that date's column 'visit_date'. Until then {_ADVICE}"
            )
        return first


def find_latest_day(timestamps: Timestamps) -> float:
    """Return 0 unless all field orders give one day."""
    days = {float(item.max(initial=0)) for item in timestamps.values()}
    return days.pop() if len(days) == 1 else 0


def _count_steps(days: NDArray[np.float64]) -> tuple[int, int]:
    """Return how often the date rises and how often it falls from one row to the next."""
    steps = np.diff(days)
    return int((steps > 0).sum()), int((steps < 0).sum())


def sort_rows(days: NDArray[np.float64]) -> NDArray[np.intp]:
    """Return one file's row indices, oldest first. In a newest-first file, equal dates are reversed too."""
    increase_count, decrease_count = _count_steps(days)
    indices = np.arange(len(days))[:: -1 if decrease_count > increase_count else 1]
    return indices[np.argsort(days[indices], kind="stable")]


def resolve_field_order(files: Mapping[Path, Timestamps]) -> dict[Path, NDArray[np.float64]]:
    """Return the days of each dated file. Raises AmbiguousOrderError.

    A file that fits several field orders takes the one that the other files have. An ambiguity that leaves
    the order of the notes unchanged needs no answer.
    """
    dated = {path: timestamps for path, timestamps in files.items() if timestamps}
    if not dated:
        return {}
    orders = [order for order in FIELD_ORDERS if all(order in item for item in dated.values())]
    candidates = [
        {path: item.get(order, next(iter(item.values()))) for path, item in dated.items()}
        for order in orders or FIELD_ORDERS
    ]
    if all(np.array_equal(days[path], candidates[0][path]) for days in candidates[1:] for path in dated):
        return candidates[0]
    first, *others = (np.argsort(np.concatenate(list(days.values())), kind="stable") for days in candidates)
    if any((first != other).any() for other in others):
        path = next(p for p in dated if any((days[p] != candidates[0][p]).any() for days in candidates))
        raise AmbiguousOrderError(
            f"{path}: the dates are ambiguous, like 01/02/26, and their order depends on which field is the "
            f"day; write them as YYYY-MM-DD. Until then {_ADVICE}"
        )
    return candidates[0]
