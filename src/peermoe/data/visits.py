"""Collects each note's visit identifier, and the other identifiers that tell equal notes apart."""

import math
import re
from array import array
from collections.abc import Sequence, Set

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import is_missing
from peermoe.columns.cells import is_unrecorded
from peermoe.data.dates import FIELD_ORDERS, parse_timestamp
from peermoe.data.duplicates import Keys
from peermoe.data.table import normalise_name

_IDENTIFIER_NAME_PATTERN = re.compile(
    r"(?:(?:ed|er)?(?:visit|encounter|stay|attendance|episode|case|account|patient|subject|record)|mrn|csn)"
    r"(?:id|no|nr|num|number|key)?|(?:uu)?id"
)
# In order of preference. `id` may number the rows, and `visit_number` the visits of one patient.
_VISIT_ID_PATTERNS = [
    *(
        rf"(?:ed|er)?{noun}(?:(?:uu)?id|identifier|key)"
        for noun in ("visit", "attendance", "stay", "encounter")
    ),
    r"(?:patenc|encounter)?csn(?:id)?",
]
_REVISION_NAME_PATTERN = re.compile(
    r"(?:row|record)?(?:revision|version)(?:id|no|nr|num|number)?"
    r"|(?:date)?(?:last)?(?:updated?|modified|changed|amended|corrected|revised)(?:at|on|date|time|datetime)?"
)
# An integer, or a serial time with a fraction. The order of `1.9` and `1.10` is ambiguous.
_REVISION_NUMBER_PATTERN = re.compile(r"[vV]?(\d+(?:\.0+)?|\d{5,}\.\d+)")
# A spreadsheet keeps 15 digits.
_ROUNDED_PATTERN = re.compile(r"\d(?:[.,]\d+)?[Ee]\+\d+|\d{15}000+")
# The hash of a cell that identifies nothing.
NO_IDENTIFIER = hash("")


def is_visit_identifier(column: str) -> bool:
    """A patient's identifier is none, because several visits may have it."""
    name = normalise_name(column)
    return bool(_IDENTIFIER_NAME_PATTERN.fullmatch(name)) and not name.startswith(
        ("patient", "subject", "mrn")
    )


def hash_identifier(cell: str) -> int:
    """A spreadsheet drops leading zeros, and rounds a long number to one such as `1.23E+15`."""
    cell = cell.strip()
    is_placeholder = not cell[-1:].isdigit() and (is_missing(cell) or is_unrecorded(cell))
    return hash(
        "" if is_placeholder or _ROUNDED_PATTERN.fullmatch(cell) else cell.removesuffix(".0").lstrip("0")
    )


def _parse_revision(cell: str) -> list[float]:
    """Return a value for each of `FIELD_ORDERS`: NaN for an empty cell, infinity for an unreadable one."""
    # MySQL and pandas write these for a row that was never updated.
    if is_missing(cell := cell.strip()) or cell.startswith("0000-00-00") or cell == "NaT":
        return [math.nan] * len(FIELD_ORDERS)
    if number := _REVISION_NUMBER_PATTERN.fullmatch(cell):
        return [float(number[1])] * len(FIELD_ORDERS)
    days = parse_timestamp(cell)
    return [days.get(order, math.inf) for order in FIELD_ORDERS]


def _count_unordered_visits(visit_ids: Keys, readings: Sequence[NDArray[np.float64]]) -> int:
    """Count the visits of several rows with an unreadable revision, or whose newest row varies by reading."""
    first, *others = (np.lexsort((np.nan_to_num(item, nan=-np.inf), visit_ids)) for item in readings)
    sorted_ids = visit_ids[first]
    is_last = np.append(sorted_ids[1:] != sorted_ids[:-1], True)
    is_unordered = np.isinf(readings[0][first])
    for rows in others:
        is_unordered |= rows != first
    return int((is_last & ~np.roll(is_last, 1) & is_unordered & (sorted_ids != NO_IDENTIFIER)).sum())


class IdentifierColumns:
    def __init__(self, id_column: str | None, header: Sequence[str], first_cells: Sequence[str]) -> None:
        names = list(map(normalise_name, header))
        patterns = [re.escape(normalise_name(id_column))] if id_column else _VISIT_ID_PATTERNS
        matches = (i for pattern in patterns for i, name in enumerate(names) if re.fullmatch(pattern, name))
        self._visit_index = next(matches, -1)
        # As the header spells it, or empty if the file has no such column.
        self.id_column = header[self._visit_index].strip() if self._visit_index >= 0 else ""
        # A column that starts at 0 or 1 may number the rows of each export anew.
        self._names = {
            index: name
            for index, name in enumerate(names)
            if _IDENTIFIER_NAME_PATTERN.fullmatch(name) and first_cells[index].strip() not in ("0", "1")
        }
        self._hashes = {index: array("q") for index in {*self._names, self._visit_index} - {-1}}
        indices = (index for index, name in enumerate(names) if _REVISION_NAME_PATTERN.fullmatch(name))
        self._revisions = {index: array("d") for index in indices if self.id_column}
        self.rounded_count = 0

    def add_row(self, cells: Sequence[str]) -> None:
        self.rounded_count += bool(
            self.id_column and _ROUNDED_PATTERN.fullmatch(cells[self._visit_index].strip())
        )
        for index, hashes in self._hashes.items():
            hashes.append(hash_identifier(cells[index]))
            if "E+" in cells[index]:
                self._names.pop(index, None)
        for index, revisions in self._revisions.items():
            revisions.extend(_parse_revision(cells[index]))

    def build_revisions(self, date_orders: Set[str]) -> tuple[NDArray[np.float64], int]:
        """Return each row's revision, if a column has those, and the count of visits that it cannot order.

        `date_orders` are the field orders that fit the visit dates. They apply if the column fits several.
        """
        for values in self._revisions.values():
            readings = np.array(values, np.float64).reshape(-1, len(FIELD_ORDERS)).T
            if np.isfinite(readings).any():
                costs = 2 * np.isinf(readings).sum(axis=1) - [order in date_orders for order in FIELD_ORDERS]
                candidates = list(readings[costs == costs.min()])
                visit_ids = np.array(self._hashes[self._visit_index], np.int64)
                return candidates[0].copy(), _count_unordered_visits(visit_ids, candidates)
        return np.zeros(0), 0

    def build_keys(self) -> tuple[Keys, dict[str, Keys]]:
        """Return the hashes of the visit's identifier, and by name those of all usable identifiers."""
        keys = {index: np.array(hashes, np.int64) for index, hashes in self._hashes.items()}
        return keys.get(self._visit_index, np.zeros(0, np.int64)), {
            name: keys[i] for i, name in self._names.items()
        }
