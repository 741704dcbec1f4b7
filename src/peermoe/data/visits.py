"""Collects what tells two visits with equal notes apart: their identifiers."""

import re
from array import array
from collections.abc import Sequence

import numpy as np

from peermoe.data.duplicates import Keys
from peermoe.data.table import normalise_name

_IDENTIFIER_NAME_PATTERN = re.compile(
    r"(?:(?:ed|er)?(?:visit|encounter|stay|attendance|episode|case|account|patient|subject|record)|mrn|csn)"
    r"(?:id|no|nr|num|number|key)?|(?:uu)?id"
)


def is_visit_identifier(column: str) -> bool:
    """A patient's identifier is none, because several visits may have it."""
    name = normalise_name(column)
    return bool(_IDENTIFIER_NAME_PATTERN.fullmatch(name)) and not name.startswith(
        ("patient", "subject", "mrn")
    )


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
            # A spreadsheet drops leading zeros, and rounds a long number to one such as `1.23E+15`.
            hashes.append(hash(cells[index].strip().lstrip("0").removesuffix(".0")))
            if "E+" in cells[index]:
                del self._columns[index]

    def build_keys(self) -> dict[str, Keys]:
        return {name: np.array(hashes, np.int64) for name, hashes in (self._columns or {}).values()}
