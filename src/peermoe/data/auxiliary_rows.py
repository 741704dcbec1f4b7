"""Recognises the rows of an export that are not visits: totals, and units beside the header."""

import re
from collections.abc import Iterator, Sequence
from itertools import zip_longest
from pathlib import Path

from peermoe.data.row import Row
from peermoe.data.unit_descriptions import parse_unit_description
from peermoe.errors import InputError
from peermoe.model.columns.cells import (
    ANY_UNIT,
    DEGREES,
    QUALIFIER,
    insert_unit,
    is_missing,
    is_unrecorded,
    parse_cell,
)
from peermoe.model.columns.quantities import TIME_UNITS, identify_column
from peermoe.text import normalise_text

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
# Matches what `in day(s)` and `mg / dL` have beyond `day` and `mg/dL`.
_UNIT_DECORATION_PATTERN = re.compile(r"\(s\)|\bin (?=\w)| (?=/)|(?<=/) |(?<=[a-z])\.(?=\W?$)", re.I)
_PERIOD_CAPTION_PATTERN = re.compile(r"(?:Year|Month|Week|Day|Hour|YEAR|MONTH|WEEK|DAY|HOUR|:)$")
_TIME_FORMAT_PATTERN = re.compile(r"(?i:(?:yy|mmm?|dd|hh|ss)[-:. ]?)++|date|time")
_NUMBER_PATTERN = re.compile(r"-?\d[\d.,]*")
# `10^9/L` is a unit.
_NUMBER_START_PATTERN = re.compile(r"(?!10[*^])\d")
# What a visit has in place of a measurement.
_VERBAL_VALUE_PATTERN = re.compile(
    r"\b(?:adult|child|infant|newborn|neonate|baby|toddler|teen(?:ager)?|adolescent|elderly|senior|pa?ediatric"
    r"|unknown|refused|declined|unable|ut[ao]|pending|error|redacted|not?|nil|tb[cd]|unavailable|unspecified)\b"
    rf"|^(?:{QUALIFIER}|x+|u)$",
    re.I,
)
_MAX_UNIT_LENGTH = 20


def is_totals_row(row: Row, text: str, label: str | None = None) -> bool:
    """A `label` such as `Average` is no caption, nor is a value such as `Total` beside a complaint."""
    if _TOTALS_PATTERN.fullmatch(text):
        return True
    if row.first_cell == label or not _TOTALS_PATTERN.fullmatch(row.first_cell):
        return False
    return is_missing(text) or bool(_COUNT_PATTERN.fullmatch(text))


def _requires_unit(column: str) -> bool:
    """Whether a number in `column` does not reveal its unit."""
    quantity = identify_column(column).quantity
    return quantity is not None and not quantity.has_known_scale


def _has_unknown_unit(row: Row, spellings: Sequence[str]) -> bool:
    """Whether one of `spellings` may be a unit. A row without a note or a number is hardly a visit."""
    return not any(
        _NUMBER_START_PATTERN.match(cell.strip()) and not _is_unit_cell(cell) for cell in row.cells
    ) and any(
        any(map(str.isalpha, spelling))
        and not re.search(r"(?<![/\d])\d", spelling)
        and not (is_unrecorded(spelling) or _VERBAL_VALUE_PATTERN.search(spelling) or spelling[0] == "#")
        for spelling in spellings
    )


def _parse_units(row: Row, columns: Sequence[str], text_index: int) -> list[str | None] | None:
    """Return the unit of each value, or None if `row` is a visit, which may have only an identifier."""
    spellings = [_UNIT_DECORATION_PATTERN.sub("", normalise_text(value)) for value in row.values]
    matches = list(map(_UNIT_CELL_PATTERN.fullmatch, spellings))
    units = [match["unit"] if match else None for match in matches]
    unknown_cells = [value for value, match in zip(row.values, matches, strict=True) if not match]
    if not (matches and matches[text_index]) or any(map(_NUMBER_START_PATTERN.match, unknown_cells)):
        return None
    unclear_indices = []
    for index, spelling in enumerate(spellings):
        quantity = identify_column(columns[index]).quantity
        if quantity and not (matches[index] or is_missing(spelling)):
            units[index] = parse_unit_description(spelling, quantity)
            if units[index] is None and not quantity.has_known_scale:
                unclear_indices.append(index)
    # Beside a known unit, `ng/L` is one too. A single letter may be a flag or a sex.
    has_known_unit = any(unit and (len(unit) > 1 or unit == "%") for unit in units)
    unclear_spellings = [spellings[index] for index in unclear_indices]
    if unknown_cells and not (has_known_unit or _has_unknown_unit(row, unclear_spellings)):
        return None
    has_identifier = row.first_cell not in row.values and any(map(str.isdigit, row.first_cell))
    is_visit = len(row.cells) < 2 or units[text_index] or has_identifier
    for index in unclear_indices:
        # No unit starts with `?`, so each cell reports `incompatible_unit`, also under `months or years`.
        units[index] = f"? {spellings[index][:_MAX_UNIT_LENGTH]}"
    return None if is_visit else units


def _is_unit_cell(cell: str) -> bool:
    return bool(_UNIT_CELL_PATTERN.fullmatch(_UNIT_DECORATION_PATTERN.sub("", normalise_text(cell))))


def _parse_title_units(row: Row, columns: Sequence[str], text_index: int) -> list[str | None]:
    """Return the units above the header. One must be its column's, because a title may have any word."""
    # A title or a caption may share the row.
    values = [value if index > text_index else "" for index, value in enumerate(row.title_values)]
    units = _parse_units(Row(0, values, cells=values), columns, text_index) or []
    # In a title, `Week 1-4` or `Day triage` is no description of a unit.
    units = [unit if _is_unit_cell(value) else None for unit, value in zip(units, values, strict=False)]
    has_other_words = any(
        not ("/" in cell or _is_unit_cell(cell) or _TIME_FORMAT_PATTERN.fullmatch(cell))
        for cell in map(normalise_text, row.title_cells[1:])
    )
    for column, unit, value in zip(columns, units, values, strict=False):
        # A caption precedes its value, as in `Days,7`, and `C` may be a column's letter.
        is_caption = has_other_words and (
            value.lower() in TIME_UNITS or value.lower() in ("c", "f", "g", "k")
        )
        if (
            unit
            and not (is_caption or _PERIOD_CAPTION_PATTERN.search(value))
            and identify_column(column).quantity
            and _UNIT_CELL_PATTERN.fullmatch(unit)
            and parse_cell(column, f"1 {unit}").problem != "incompatible_unit"
        ):
            return units
    return []


def _parse_captioned_units(row: Row, columns: Sequence[str], text_index: int) -> list[str | None]:
    """Return the units beside a caption such as `string`. It may be a note, so the caller keeps `row`."""
    values = ["" if index == text_index else value for index, value in enumerate(row.values)]
    units = _parse_units(row._replace(values=values), columns, text_index) or []
    for column, unit in zip(columns, units, strict=False):
        quantity = identify_column(column).quantity
        if unit and len(unit) > 1 and quantity and _requires_unit(column) and unit.lower() in quantity.units:
            return units
    return []


class UnitsRow:
    """Adds the units in the row before or after a header to the numbers below, and drops the latter row."""

    def __init__(self, path: Path, columns: Sequence[str], text_index: int) -> None:
        self._path, self._columns, self._text_index = path, columns, text_index
        self._units: list[str | None] = []
        # Whether the last header had no row of units. It may start another page, or another export.
        self._are_units_inherited = False

    def apply_units(self, rows: Iterator[Row]) -> Iterator[Row]:
        """`rows` follow those of the previous call. Raises InputError."""
        for row in rows:
            if row.is_after_header:
                units = _parse_units(row, self._columns, self._text_index)
                title_units = _parse_title_units(row, self._columns, self._text_index)
                row_units = units or _parse_captioned_units(row, self._columns, self._text_index)
                declared = [below or above for below, above in zip_longest(row_units, title_units)]
                self._units, self._are_units_inherited = declared or self._units, not declared
                if units:
                    continue
            for index, unit in enumerate(self._units if row.values else ()):
                if unit and index > self._text_index:
                    row.values[index] = self._add_unit(row, index, unit)
            yield row

    def _add_unit(self, row: Row, index: int, unit: str) -> str:
        column, value = self._columns[index], row.values[index]
        result = f"{value} {unit}" if _NUMBER_PATTERN.fullmatch(value) else insert_unit(column, value, unit)
        if self._are_units_inherited and not is_totals_row(row, row.values[self._text_index]):
            plain, converted = parse_cell(column, value), parse_cell(column, result)
            if plain.value != converted.value or (_requires_unit(column) and plain.unit != converted.unit):
                raise InputError(
                    f"{self._path}, row {row.number}: column {column!r} may not be in {unit}, because the "
                    "repeated header has no row of units; add one, or delete that header"
                )
        return result


def apply_units_row(path: Path, columns: Sequence[str], rows: Iterator[Row]) -> Iterator[Row]:
    return UnitsRow(path, columns, text_index=0).apply_units(rows)
