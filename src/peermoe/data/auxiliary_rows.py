"""Recognises the rows of an export that are not visits: totals, and units below the header."""

import re
from collections.abc import Iterator

from peermoe.data.table import Row
from peermoe.model.columns.cells import ANY_UNIT, DEGREES, is_missing

_TOTALS_PATTERN = re.compile(
    r"((grand |sub ?-?)?totals?( (rows|records|visits|count))?|sum|average|mean|(row |record )?count):?", re.I
)
_COUNT_PATTERN = re.compile(
    r"(?:n ?=|count:?)?[\W\d]*+(?:(?:row|record|visit|patient|note|case|encounter|attendance)s?\W*+\d*)?",
    re.I,
)
_UNIT_CELL_PATTERN = re.compile(
    rf"[(\[]?(?:(?:1(?=/))?(?P<unit>{DEGREES}? ?{ANY_UNIT})|-*|[01]-\d+|units?:?|(?:free.?)?text"
    r"|y(?:es)?/no?|true/false|0/1|m/f)[)\]]?",
    re.I,
)
_NUMBER_PATTERN = re.compile(r"-?\d[\d.,]*")


def is_totals_row(row: Row, text: str, label: str | None = None) -> bool:
    """A `label` such as `Average` is no caption, nor is a value such as `Total` beside a complaint."""
    if _TOTALS_PATTERN.fullmatch(text):
        return True
    if row.first_cell == label or not _TOTALS_PATTERN.fullmatch(row.first_cell):
        return False
    return is_missing(text) or bool(_COUNT_PATTERN.fullmatch(text))


def _parse_units(row: Row, text_index: int) -> list[str | None] | None:
    """Return the unit of each value, or None if `row` is a visit, which may have only an identifier."""
    matches = list(map(_UNIT_CELL_PATTERN.fullmatch, row.values))
    units = [match["unit"] if match else None for match in matches]
    unknown_cells = [value for value, match in zip(row.values, matches, strict=True) if not match]
    if not (matches and matches[text_index]) or any(
        re.match(r"(?!10[*^])\d", cell) for cell in unknown_cells
    ):
        return None
    # Beside a known unit, `ng/L` is one too. A single letter may be a flag or a sex.
    if unknown_cells and not any(unit and (len(unit) > 1 or unit == "%") for unit in units):
        return None
    has_identifier = row.first_cell not in row.values and any(map(str.isdigit, row.first_cell))
    is_visit = len(row.cells) < 2 or units[text_index] or has_identifier
    return None if is_visit else units


class UnitsRow:
    """If the row after a header has only units, drops it and appends them to the plain numbers below."""

    def __init__(self, text_index: int) -> None:
        self._text_index = text_index
        self._units: list[str | None] = []

    def apply_units(self, rows: Iterator[Row]) -> Iterator[Row]:
        """`rows` follow those of the previous call."""
        for row in rows:
            if row.is_after_header and (units := _parse_units(row, self._text_index)):
                self._units = units
                continue
            for index, unit in enumerate(self._units):
                if unit and row.values and _NUMBER_PATTERN.fullmatch(row.values[index]):
                    row.values[index] += f" {unit}"
            yield row


def apply_units_row(rows: Iterator[Row], text_index: int) -> Iterator[Row]:
    return UnitsRow(text_index).apply_units(rows)
