"""Recognises the rows of an export that are not visits: totals, and units below the header."""

import re
from collections.abc import Iterator

from peermoe.data.table import Row
from peermoe.model.columns.cells import ANY_UNIT, DEGREES

_TOTALS_PATTERN = re.compile(
    r"((grand |sub ?-?)?totals?( (rows|records|visits|count))?|sum|average|mean|(row |record )?count):?", re.I
)
_UNIT_CELL_PATTERN = re.compile(
    rf"[(\[]?(?:(?P<unit>{DEGREES}? ?{ANY_UNIT})|-*|[01]-\d+|units?:?|text)[)\]]?", re.I
)
_NUMBER_PATTERN = re.compile(r"-?\d[\d.,]*")


def is_totals_row(row: Row, text: str, label: str | None = None) -> bool:
    """A `label` such as `Average` is no caption, nor is a surname such as `Sum` beside a complaint."""
    if _TOTALS_PATTERN.fullmatch(text):
        return True
    if row.first_cell == label or not _TOTALS_PATTERN.fullmatch(row.first_cell):
        return False
    return "total" in row.first_cell.lower() or not text[:1].isalpha()


def _parse_units(row: Row, text_index: int) -> list[str | None] | None:
    """Return the unit of each value, or None if `row` is a visit, which may have only an identifier."""
    units = [match["unit"] for value in row.values if (match := _UNIT_CELL_PATTERN.fullmatch(value))]
    has_identifier = row.first_cell not in row.values and any(map(str.isdigit, row.first_cell))
    is_visit = len(row.cells) < 2 or len(units) < len(row.values) or units[text_index] or has_identifier
    return None if is_visit else units


class UnitsRow:
    """If a table's first row has only units, drops it and appends them to the plain numbers below."""

    def __init__(self, text_index: int) -> None:
        self._text_index = text_index
        # None before the first row.
        self._units: list[str | None] | None = None

    def apply_units(self, rows: Iterator[Row]) -> Iterator[Row]:
        """`rows` follow those of the previous call."""
        for row in rows:
            if self._units is None:
                self._units = _parse_units(row, self._text_index) or []
                if self._units:
                    continue
            for index, unit in enumerate(self._units):
                if unit and row.values and _NUMBER_PATTERN.fullmatch(row.values[index]):
                    row.values[index] += f" {unit}"
            yield row


def apply_units_row(rows: Iterator[Row], text_index: int) -> Iterator[Row]:
    return UnitsRow(text_index).apply_units(rows)
