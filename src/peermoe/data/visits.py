"""Collects each note's visit identifier, and the other identifiers that tell equal notes apart."""

import re
from array import array
from collections.abc import Sequence

import numpy as np

from peermoe.columns import is_missing
from peermoe.columns.cells import is_unrecorded
from peermoe.data.duplicates import Keys
from peermoe.data.table import normalise_name

_IDENTIFIER_NAME_PATTERN = re.compile(
    r"(?:(?:ed|er)?(?:visit|encounter|stay|attendance|episode|case|account|patient|subject|record)|mrn|csn)"
    r"(?:id|no|nr|num|number|key)?|(?:uu)?id"
)
# In order of preference. `id` may number the rows, and `visit_number` the visits of one patient.
_VISIT_ID_PATTERNS = [
    re.compile(pattern)
    for pattern in (
        *(
            rf"(?:ed|er)?{noun}(?:(?:uu)?id|identifier|key)"
            for noun in ("visit", "attendance", "stay", "encounter")
        ),
        r"(?:patenc|encounter)?csn(?:id)?",
    )
]
# A spreadsheet keeps 15 digits.
_ROUNDED_PATTERN = re.compile(r"\d(?:[.,]\d+)?[Ee]\+\d+|\d{15}000+")
# The hash of a cell that identifies nothing.
NO_IDENTIFIER = 0


def is_visit_identifier(column: str) -> bool:
    """A patient's identifier is none, because several visits may have it."""
    name = normalise_name(column)
    return bool(_IDENTIFIER_NAME_PATTERN.fullmatch(name)) and not name.startswith(
        ("patient", "subject", "mrn")
    )


def _normalise_identifier(cell: str) -> str:
    """A spreadsheet drops leading zeros, and rounds a long number to one such as `1.23E+15`."""
    cell = cell.strip()
    is_placeholder = not cell[-1:].isdigit() and (is_missing(cell) or is_unrecorded(cell))
    return "" if is_placeholder or _ROUNDED_PATTERN.fullmatch(cell) else cell.removesuffix(".0").lstrip("0")


class VisitIdColumn:
    def __init__(self, id_column: str | None) -> None:
        self._patterns = (
            [re.compile(re.escape(normalise_name(id_column)))] if id_column else _VISIT_ID_PATTERNS
        )
        self._index: int | None = None
        self._hashes = array("q")
        # As the header spells it. None until the first note, and empty if the file has no such column.
        self.name: str | None = None

    def add_row(self, header: Sequence[str], cells: Sequence[str]) -> None:
        if self.name is None:
            names = list(map(normalise_name, header))
            indices = (
                i for pattern in self._patterns for i, name in enumerate(names) if pattern.fullmatch(name)
            )
            self._index = next(indices, None)
            self.name = "" if self._index is None else header[self._index].strip()
        if self._index is not None:
            identifier = _normalise_identifier(cells[self._index])
            self._hashes.append(hash(identifier) if identifier else NO_IDENTIFIER)

    def build_keys(self) -> Keys:
        return np.array(self._hashes, np.int64)


class IdentifierColumns:
    def __init__(self) -> None:
        # column index -> its name, and the hash of each note's cell
        self._columns: dict[int, tuple[str, array[int]]] | None = None

    def add_row(self, header: Sequence[str], cells: Sequence[str]) -> None:
        if self._columns is None:
            # A column that starts at 0 or 1 may number the rows of each export anew.
            self._columns = {
                index: (name, array("q"))
                for index, name in enumerate(map(normalise_name, header))
                if _IDENTIFIER_NAME_PATTERN.fullmatch(name) and cells[index].strip() not in ("0", "1")
            }
        for index, (_, hashes) in list(self._columns.items()):
            hashes.append(hash(_normalise_identifier(cells[index])))
            if "E+" in cells[index]:
                del self._columns[index]

    def build_keys(self) -> dict[str, Keys]:
        return {name: np.array(hashes, np.int64) for name, hashes in (self._columns or {}).values()}
