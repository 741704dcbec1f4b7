"""Checks the row of units beside a header against the declarations, and applies it or a column of units."""

import functools
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final

from peermoe.columns import Column
from peermoe.columns.cells import (
    ANY_UNIT,
    QUALIFIER,
    insert_unit,
    is_missing,
    is_unrecorded,
    parse_cell,
)
from peermoe.columns.declaration import format_option
from peermoe.columns.quantities import TIME_UNITS
from peermoe.columns.units import CONCENTRATION, convert_number, get_related_units, normalise_unit
from peermoe.data.auxiliary_rows import is_totals_row
from peermoe.data.row import Row, Title
from peermoe.data.table import normalise_name
from peermoe.errors import InputError
from peermoe.text import normalise_text
from peermoe.text.vocabulary import find_word_kind

_UNIT_PATTERN: Final = re.compile(rf"{ANY_UNIT}|{CONCENTRATION}")
# What a row of units has in a column without one.
_PLACEHOLDER_PATTERN: Final = re.compile(
    r"-*|[01]-\d+|units?:?|(?:free.?)?text|y(?:es)?/no?|true/false|0/1|m/f"
)
# Words that neither name a unit nor restrict it to some rows, as `months for infants` does.
_NEUTRAL_PATTERN: Final = re.compile(
    r"num(?:ber|eric(?:al)?)?|u?int(?:eger)?\d*|(?:big|small|tiny)int|float\d*|decimals?|double|dbl|real|long"
    r"|n?(?:var)?char|chr|str(?:ing)?|object|continuous|optional|required|mandatory|not|null(?:able)?"
    r"|completed?|whole|full|rounded|down|nearest|approx(?:imate)?|estimated|measured|recorded|reported"
    r"|stated|calculated|if|when|known|available|done|taken|leave|blank|unknown|arrival|admission|triage|visit"
    r"|presentation|attendance|encounter|registration|time|ed|first|initial|last|birthday|since|birth|from|dob"
    r"|current|old|patient(?:'?s)?|pt|body|blood|serum|plasma|capillary|venous|random|fasting|bedside|poct?"
    r"|finger|(?:finger)?(?:stick|prick)|lab|value|level|result|reading|units?|in|at|on|of|to|the|as|e\.?g\.?"
    r"|[\d.#*-]+"
)
# Words of the vocabulary that are units without a conversion. The last three are days and months abroad.
_UNSUPPORTED_UNIT_PATTERN: Final = re.compile(
    r"(?:decade|quarter|fortnight|sec(?:ond)?|(?:per)?centile|tag)s?|mes|dni"
)
_PERIOD_CAPTION_PATTERN: Final = re.compile(r"(?:Year|Month|Week|Day|Hour|YEAR|MONTH|WEEK|DAY|HOUR|:)$")
_TIME_FORMAT_PATTERN: Final = re.compile(r"(?:(?:yy|mmm?|dd|hh|ss)[-:. ]?)++|date|time")
# `10^9/L` is a unit.
_NUMBER_START_PATTERN: Final = re.compile(r"[<>~]? ?(?!10[*^e]|1/\D)\d")
# What a visit has in place of a measurement.
_VERBAL_VALUE_PATTERN: Final = re.compile(
    r"\b(?:adult|child|infant|newborn|neonate|baby|toddler|teen(?:ager)?|adolescent|elderly|senior|pa?ediatric"
    r"|unknown|refused|declined|unable|ut[ao]|pending|error|redacted|not?|nil|tb[cd]|unavailable|unspecified)\b"
    rf"|^(?:{QUALIFIER}|x+|u|#.*|\W*)$|(?<![/\d])\d"
)
_MAX_DESCRIPTION_LENGTH: Final = 200


def _normalise_cell(cell: str) -> str:
    return normalise_unit(
        re.sub(r"^[(\[<](.*)[)\]>]$", r"\1", cell.strip()[:_MAX_DESCRIPTION_LENGTH])
    ).removeprefix("in ")


def _is_unit_cell(cell: str) -> bool:
    spelling = _normalise_cell(cell)
    return bool(_UNIT_PATTERN.fullmatch(spelling) or _PLACEHOLDER_PATTERN.fullmatch(spelling))


def _is_english(text: str) -> bool:
    words = re.findall(r"[^\W\d_]+", text.lower().replace("'s", ""))
    return all(len(w) > 1 and find_word_kind(w) and not _UNSUPPORTED_UNIT_PATTERN.fullmatch(w) for w in words)


def _requires_unit(column: Column) -> bool:
    """Whether a number in `column` does not reveal its unit."""
    return not column.quantity.has_known_scale if column.quantity else bool(column.unit)


def _parse_unit(column: Column, cell: str) -> str | None:
    """Return the unit in a cell such as `age in completed years`: empty if it names none, None if unclear."""
    spelling, quantity = _normalise_cell(cell), column.quantity
    if not column.has_numbers or is_missing(spelling) or _PLACEHOLDER_PATTERN.fullmatch(spelling):
        return ""
    if spelling == "mm" and quantity and "mmol/l" in quantity.units:
        return "mmol/l"
    if spelling == column.unit or _UNIT_PATTERN.fullmatch(spelling):
        return spelling
    known_units = quantity.units if quantity else get_related_units(column.unit).keys() | {column.unit}
    description = (
        re.sub(rf"\b(?:{quantity.names})\b", " ", spelling.replace("_", " ")) if quantity else spelling
    )
    words = re.findall(r"[^\s()\[\]<>,;:_]+", description)
    units = {normalise_unit(word) for word in words if not _NEUTRAL_PATTERN.fullmatch(word)}
    if len(units) < 2 and units.issubset(known_units):
        return "".join(units)
    return None if _requires_unit(column) else ""


def _has_unknown_unit(column: Column, cell: str) -> bool:
    spelling = _normalise_cell(cell)
    is_value = is_unrecorded(spelling) or _VERBAL_VALUE_PATTERN.search(spelling)
    return not is_value and _parse_unit(column, cell) is None


def _has_number(cells: Sequence[str]) -> bool:
    return any(_NUMBER_START_PATTERN.match(cell.strip()) and not _is_unit_cell(cell) for cell in cells)


def find_unit_columns(columns: Sequence[Column], header: Sequence[str]) -> dict[int, int]:
    """Map an index of `columns` to the index in `header` of its column of units, such as `troponin_unit`."""
    declared = {normalise_name(column.name) for column in columns}
    indices = {
        match[1]: index
        for index, name in enumerate(map(normalise_name, header))
        if name not in declared and (match := re.fullmatch(r"(.+?)(?:value)?(?:units?|uom)", name))
    }
    return {
        index: indices[name]
        for index, column in enumerate(columns)
        if column.has_numbers
        and (_requires_unit(column) or not column.is_migrated)
        and (name := normalise_name(column.name).removesuffix("value")) in indices
    }


@functools.lru_cache(maxsize=1 << 12)
def _select_unit(column: Column, cell: str) -> str:
    unit = _parse_unit(column, cell)
    # No unit starts with `?`, so the value reports `incompatible_unit`.
    return "?" if unit is None else unit


def apply_unit_cell(column: Column, value: str, cell: str) -> str:
    """Return `value` with the unit in `cell`, from the same row."""
    unit = _select_unit(column, cell[:_MAX_DESCRIPTION_LENGTH])
    return insert_unit(column.name, value, unit) if unit else value


class UnitsRow:
    """Applies the units in the row before or after a header to the numbers below, and drops the latter."""

    def __init__(self, path: Path, columns: Sequence[Column], text_index: int) -> None:
        """`columns[0]` is the free text, which a row's values have at `text_index`."""
        self._path, self._text_index = path, text_index
        self._columns = dict(enumerate(columns[1:], text_index + 1))
        self._declarations = columns
        self._unit_columns: dict[int, int] | None = None
        self._units: dict[int, str] = {}
        # Whether the last header had no row of units. It may start another page, or another export.
        self._are_units_inherited = False

    def apply_units(self, rows: Iterator[Row]) -> Iterator[Row]:
        """`rows` follow those of the previous call. Raises InputError."""
        for row in rows:
            if row.title:
                units, is_units_row = dict[int, str](), self._is_units_row(row)
                if has_title_units := self._has_title_units(row.title):
                    units |= self._read_units(row.title.number, row.title.values)
                # Beside a caption such as `string`, which may be a note, the row is kept.
                if has_row_units := is_units_row or self._has_captioned_units(row):
                    units |= self._read_units(row.number, row.values)
                self._are_units_inherited = not (has_title_units or has_row_units)
                self._units = self._units if self._are_units_inherited else units
                if is_units_row:
                    continue
            if row.values:
                self._apply_unit_columns(row)
                for index, unit in self._units.items():
                    row.values[index] = self._add_unit(row, index, unit)
            yield row

    def _apply_unit_columns(self, row: Row) -> None:
        if self._unit_columns is None:
            self._unit_columns = find_unit_columns(self._declarations, row.header)
        for index, unit_index in self._unit_columns.items():
            position = index + self._text_index
            row.values[position] = apply_unit_cell(
                self._declarations[index], row.values[position], row.cells[unit_index]
            )

    def _is_units_row(self, row: Row) -> bool:
        """A visit may have only an identifier, or only a word such as `adult`."""
        if not row.values or len(row.cells) < 2 or _has_number(row.values):
            return False
        has_identifier = row.first_cell not in row.values and any(map(str.isdigit, row.first_cell))
        if has_identifier or not _PLACEHOLDER_PATTERN.fullmatch(
            _normalise_cell(row.values[self._text_index])
        ):
            return False
        # A single letter may be a flag or a sex.
        units = [_parse_unit(column, row.values[index]) or "" for index, column in self._columns.items()]
        if all(map(_is_unit_cell, row.values)) or any(len(unit) > 1 or unit == "%" for unit in units):
            return True
        values = {column: row.values[index] for index, column in self._columns.items()}
        return not _has_number(row.cells) and any(map(_has_unknown_unit, values, values.values()))

    def _has_captioned_units(self, row: Row) -> bool:
        """Whether a column that requires a unit has one, or an unknown word in a row without any number."""
        if not row.values or _has_number(row.values):
            return False
        return any(
            len(_parse_unit(column, row.values[index]) or "") > 1
            or (
                _has_unknown_unit(column, row.values[index])
                and not (_is_english(row.values[index]) or _has_number(row.cells))
            )
            for index, column in self._columns.items()
            if _requires_unit(column)
        )

    def _has_title_units(self, title: Title) -> bool:
        """A title may have any word, so a cell must be its column's unit, or unknown and lack a caption."""
        values, cells = title.values, list(map(_normalise_cell, title.cells))
        if not any(values[self._text_index + 1 :]) or _has_number(values[self._text_index + 1 :]):
            return False
        has_other_words = any(
            not ("/" in cell or _is_unit_cell(cell) or _TIME_FORMAT_PATTERN.fullmatch(cell))
            for cell in cells[1:]
        )
        for index, column in self._columns.items():
            spelling = _normalise_cell(value := values[index])
            # A caption precedes its value, as in `Days,7`, and `C` may be a column's letter.
            is_caption = has_other_words and (value.lower() in TIME_UNITS or spelling in ("c", "f", "g", "k"))
            if is_caption or _PERIOD_CAPTION_PATTERN.search(value):
                continue
            if column.quantity and spelling in column.quantity.units:
                return True
            if column.unit and _UNIT_PATTERN.fullmatch(spelling):
                return True
            is_foreign_word = spelling.replace("/", "").isalpha() and not (
                _is_english(value) or re.fullmatch("[A-Z]", value)
            )
            if is_foreign_word and _has_unknown_unit(column, value) and not _has_number(cells):
                position = cells.index(spelling)
                caption = cells[position - 1] if position else ""
                if position and (
                    _is_unit_cell(caption) or not (caption.endswith(":") or _is_english(caption))
                ):
                    return True
        return False

    def _read_units(self, row_number: int, values: Sequence[str]) -> dict[int, str]:
        """Return the units that no declaration covers. An unknown cell may be a note, and is not quoted."""
        units = {}
        for index, column in self._columns.items():
            if (unit := _parse_unit(column, values[index])) == "":
                continue
            location, quantity = f"{self._path}, row {row_number}: column {column.name!r}", column.quantity
            if unit is None or (_requires_unit(column) and quantity and unit not in quantity.units):
                example = column.input_unit or (quantity.base_unit if quantity else "")
                raise InputError(
                    f"{location} has an unknown unit beside its name; write one such as {example!r}, "
                    "or delete the row if it has no units"
                )
            if not column.input_unit:
                # A custom model reads the unit as it is written.
                written = normalise_text(values[index]).replace(" / ", "/").strip("()[]")
                units[index] = (
                    written
                    if re.sub("\u00b0 ?", "", written.lower()).replace("\u03bc", "u") == unit
                    else unit
                )
            elif convert_number(1, unit, column.input_unit, quantity) != 1:
                raise InputError(
                    f"{location} is in {unit!r}, but is declared in {column.input_unit!r}; correct the row, "
                    f"or declare this site's unit with {format_option(column.name, 'number', unit)} "
                    "(`columns` under [notes] in a clinic's configuration)"
                )
        return units

    def _add_unit(self, row: Row, index: int, unit: str) -> str:
        column, value = self._columns[index], row.values[index]
        result = f"{value} {unit}" if value.isdecimal() else insert_unit(column.name, value, unit)
        if self._are_units_inherited and not is_totals_row(row, row.values[self._text_index]):
            plain, converted = parse_cell(column, value), parse_cell(column, result)
            if plain.value != converted.value or (_requires_unit(column) and plain.unit != converted.unit):
                raise InputError(
                    f"{self._path}, row {row.number}: column {column.name!r} may not be in {unit}, because "
                    "the repeated header has no row of units; add one, or delete that header"
                )
        return result
