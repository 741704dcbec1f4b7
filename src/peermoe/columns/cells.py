"""Parses a structured column's cell as clinics write it: `62.0000`, `62/30`, `78% RA`, `37,5 C`, `2y 3m`."""

import functools
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Final

import msgspec

from peermoe.columns import quantities
from peermoe.columns.categories import is_identifying_column
from peermoe.columns.declaration import Column
from peermoe.columns.migration import resolve_column
from peermoe.columns.quantities import Quantity, Unit, identify_column
from peermoe.columns.record import IMPLAUSIBLE_VALUE, INCOMPATIBLE_UNIT, UNREADABLE_VALUE, Cell, Record
from peermoe.columns.units import CONCENTRATION, convert_number, get_related_units, normalise_unit
from peermoe.text import normalise_text

_CACHED_CELL_COUNT: Final = 1 << 15
# A longer cell is prose.
_MAX_MEASUREMENT_LENGTH: Final = 80
# In a column of no known quantity, a larger number is an identifier.
_MAX_UNKNOWN_VALUE: Final = 999_999
# In a column of numbers, more words are prose, and fewer a result such as `negative`.
_MAX_CATEGORY_WORD_COUNT: Final = 4
# The rounding of a value that is repeated in another unit.
_CONVERSION_TOLERANCE: Final = 0.015

# How databases, spreadsheets and statistics packages write a missing value.
MISSING_VALUES: Final = frozenset(
    [
        *("", "-", "?", ".", "na", "n/a", "#n/a", "<na>", "nan", "none", "null", "\\n"),
        *("(null)", "<null>", "[null]", "(blank)", "#name?", "#value!", "#ref!", "--"),
    ]
)
# A spreadsheet's error for `-chest pain`, a column that is too narrow, or letters that an encoding lacks.
_DESTROYED_TEXT_PATTERN: Final = re.compile(
    r"\s*+(?:#(?:name\?|value!|ref!|num!|null!|div/0!|error!)|err:5\d\d|[?#\ufffd]{2}[\W_]*+)\s*+", re.I
)
DESTROYED_TEXT: Final = "???"
_NOT_MEASURED_PATTERN: Final = re.compile(
    r"unk(nown)?|missing|n/?[dr]|deferred|not (recorded|taken|done|measured|documented|available)", re.I
)


def join_spellings(spellings: Iterable[str]) -> str:
    """Return a regular expression for the longest of `spellings` that ends at the end of a word."""
    # `re` tries every alternative in turn, but skips one at once by a case-sensitive initial.
    suffixes = defaultdict[str, list[str]](list)
    for spelling in sorted(set(spellings), key=len, reverse=True):
        suffixes[spelling[:1].lower()].append(re.escape(spelling[1:]))
    alternatives = "|".join(
        f"(?-i:[{re.escape(initial + initial.upper())}])(?:{'|'.join(group)})" if initial else ""
        for initial, group in suffixes.items()
    )
    return rf"(?:{alternatives})(?:(?<![a-z])|(?![a-z]|/\D))"


_GROUPED_NUMBER: Final = r"[1-9]\d{0,2}(?:,\d{3})+(?:\.\d+)?(?![\de])"
_NUMBER: Final = rf"(?:{_GROUPED_NUMBER}|(?:\d+(?:[.,]\d+|\.(?!\S))?|[.,]\d+)(?:e[+-]?0?\d\d?)?)"
DEGREES: Final = r"(?:\u00b0|deg(?:rees?)?\.?)"
ANY_UNIT: Final = join_spellings(
    [name for quantity in quantities.QUANTITIES for name in quantity.units]
    + ["mg", "mcg", "ml", "l/min", "lpm"]
)
# A spreadsheet's text marker, a comparison or a laboratory flag may precede the number.
_START_PATTERN: Final = re.compile(
    rf"(?:['\"<>=~\u2264\u2265\u2248\u2191\u2193*!( ]|approx\.?|about|low|high"
    rf"|[hl]{{1,2}}[ )])*(?P<number>[+-]?{_NUMBER})",
    re.I,
)
# In a column of no known quantity, these are no numbers: `007`, `+44 20`, `09E01`, `6C1`.
_CODE_PATTERN: Final = re.compile(r"0\d\d|\+\d+[ -]|\d+[a-z]+\d", re.I)
# A spreadsheet saves `3/15` as `15-Mar`, with the month in the language of its settings.
_DATE_PATTERN: Final = re.compile(
    r"""\d\d?(?:[-/ ]|\.[ ]?)(?:
        jan(?:v|uary)?|feb(?:ruary)?|mar(?:s|ch)?|apr(?:il)?|ma[yij]|ju[nl][eiy]?|aug(?:ust)?|sep(?:t|tember)?
        |o[ck]t(?:ober)?|nov(?:ember)?|d[e\u00e9i][cz](?:ember)?
        |ene|gen|f[e\u00e9]vr?|m\u00e4r|mr[tz]|a[bv]r|mag|mei|jui[nl]|giu|lug|ago|ao\u00fbt|set|o[tu]t
    )\.?(?:[-/ ]\d{2,4})?""",
    re.I | re.VERBOSE,
)
# Some months are English words, so a space alone separates only a non-ASCII one: `7 lip` is no Polish date.
_DAY_AND_WORD_PATTERN: Final = re.compile(
    r"(?:[0-2]?\d|3[01])(?:[-/]|\. ?| (?=\S*[^\x00-\x7f]))(?P<word>[^\d ]+?)\.?(?:[-/. ]\d{2,4})?"
)
_ROMAN_DATE_PATTERN: Final = re.compile(r"\d\d?\.(?:I[VX]|[VX]I{0,3}|I{1,3})\.?")
_RANGE_PATTERN: Final = re.compile(rf" ?(?:-|to) ?({_NUMBER})(?![\d-])", re.I)
_DIASTOLIC_PATTERN: Final = re.compile(
    rf" ?(?:[/\\]|over) ?(?:({_NUMBER})(?![\d/])(?: ?\(\d+\))?|p(?:alp\w*)?\b|dop\w*|-+|$)", re.I
)
_NEXT_NUMBER_PATTERN: Final = re.compile(rf"[ ,(/]{{0,3}}({_NUMBER})", re.I)
# `3/12` is three months.
_AGE_FRACTION_PATTERN: Final = re.compile(r"/(7|12|52|365)$")
_AGE_FRACTION_UNITS: Final = {"7": "days", "12": "months", "52": "weeks", "365": "days"}
# `45 M` is a sex, and `18 m` could be either.
_SEX_PATTERN: Final = re.compile(r" ?(m|f|male|female)", re.I)
_MAX_AGE_IN_MONTHS: Final = 36
# `12/8` is 120/80.
_MAX_PRESSURE_IN_CMHG: Final = 25
_ANY_UNIT_PATTERN: Final = re.compile(rf" ?{DEGREES}? ?(?P<unit>{CONCENTRATION}|{ANY_UNIT})", re.I)
# A code such as `R07.9`, `780.39`, `29857009` or `09E01`. A data frame appends `.0` to a long one.
CODE_PATTERN: Final = re.compile(
    r"(?<![^\s,;|(\['\"])(?:(\d{6,18})\.0+|(?=[\w.-]{2})([a-z]{0,3}\d(?:\.?[a-z\d]){0,17}(?:-\w{1,2})?))"
    r"[.*+\u2020]?(?![^\s,;|:)\]'\"])",
    re.I | re.A,
)
# The name of a code system, or a separator that could also be part of a date or a dose.
_CODE_SEPARATOR_PATTERN: Final = re.compile(
    r"\b(?:icd[ -]?(?:9|10|11)?(?:-?cm)?|snomed(?:[ -]?ct)?|sct(?:id)?)\b[ :=]*|(?<=\d)[/+](?=[a-z]\d)", re.I
)
_DECIMAL_COMMA_PATTERN: Final = re.compile(r"^([a-z\d]\d\d),(\d\d?)$", re.I)
_ROUNDED_CODE_PATTERN: Final = re.compile(r"\d[.,]\d+e\+\d+", re.I)
# Flags, sites and conditions of a measurement that leave its meaning unchanged.
QUALIFIER: Final = (
    r"(?:[hl]{1,2}|hi|lo|high|low|a|abn|abnormal|crit|critical|n|normal|wnl|(?:on )?(?:r/?a|room air|air)"
    r"|oral(?:ly)?|po|rectal(?:ly)?|ax|axillary|tymp|tympanic|temporal|ear|core|sitting|standing|lying|supine"
    r"|left|right|r|[lr]u?[ae]|arm|manual|auto|cuff|palp|doppler"
    r"|@? ?\d\d?:\d\d|radial|apical|reg|regular|est|estimated|stated|old)(?![\w/])"
)
_QUALIFIERS_PATTERN: Final = re.compile(rf"(?:[ ()\[\]*!+,;.\"\u2191\u2193-]|{DEGREES}|{QUALIFIER})*", re.I)
_PROSE_PATTERN: Final = re.compile(r"[^\W\d]\D*")
# A remark may start with an oxygen flow, but not with a second value.
_SECOND_VALUE_PATTERN: Final = re.compile(r"(?<![a-z])\d(?![\d.]* ?(?:l|% ?(?:fio|o|vent)))", re.I)
# `78% off O2` is no share of oxygen, and `78 L` is no flow.
_LOW_SATURATION_PATTERN: Final = re.compile(
    r"(?<![\w.])(?:(?:[5-8]\d(?:\.\d+)? ?%|6[1-9]|[78]\d)(?!\d| ?%? ?(?:fio|o2|ox|vent))"
    r"|[34]\d ?% ?(?:off|on (?:ra|(?:room )?air))\b)",
    re.I,
)
# High-flow oxygen reaches 80 L/min. A bare `L` may be the flag for "low", so it needs `on` or a device.
_HIGH_FLOW_DEVICE: Final = r"(?:hf(?:n[co]|o2?)?|high[ -]?flow|airvo|optiflow|flow)\b"
_HIGH_FLOW_PATTERN: Final = re.compile(
    rf"\d+ ?l(?: ?/ ?m(?:in)?\b|pm\b|it(?:re|er)s?\b| (?:via )?{_HIGH_FLOW_DEVICE})"
    rf"|\b(?:on|{_HIGH_FLOW_DEVICE}(?: at)?) \d+ ?l\b",
    re.I,
)
# The `l` of `160 later` or `70 left` is no litre.
_NON_FLOW_PATTERN: Final = re.compile(r"(?<![a-z])\d[\d.]* ?l(?:[aeoy][a-z]|o\b)", re.I)


@functools.cache
def _compile_unit_pattern(quantity: Quantity) -> re.Pattern[str]:
    return re.compile(rf"[ (\[-]{{0,2}}{DEGREES}? ?({join_spellings(quantity.units)})", re.I | re.A)


@functools.lru_cache(maxsize=1024)
def _compile_declared_unit_pattern(column: Column) -> re.Pattern[str]:
    spellings = join_spellings([column.unit, column.input_unit, *get_related_units(column.unit)])
    return re.compile(rf"[ (\[]{{0,2}}{DEGREES}? ?({CONCENTRATION}|{spellings})", re.I)


@functools.cache
def _compile_label_pattern(quantity: Quantity) -> re.Pattern[str]:
    return re.compile(rf"^(?:{quantity.names}|bp|ra)[ :=]*(?=\d)", re.I)


@functools.cache
def _read_month_names() -> frozenset[str]:
    _, names = Path(__file__).with_name("months.txt").read_text("utf-8").split("\n", 1)
    return frozenset(names.split())


def _is_date(text: str) -> bool:
    if _DATE_PATTERN.fullmatch(text) or _ROMAN_DATE_PATTERN.fullmatch(text):
        return True
    match = _DAY_AND_WORD_PATTERN.fullmatch(text)
    return bool(match and match["word"].casefold() in _read_month_names())


def is_missing(value: str) -> bool:
    return len(value) < 8 and value.casefold() in MISSING_VALUES


def is_unrecorded(value: str) -> bool:
    return bool(_NOT_MEASURED_PATTERN.fullmatch(value))


def create_record(columns: Sequence[Column | str], values: Sequence[str]) -> Record:
    """`columns[0]` is the free text."""
    text = "" if is_missing(values[0]) else normalise_text(values[0])
    if columns[1:] and _DESTROYED_TEXT_PATTERN.fullmatch(values[0]):
        text = DESTROYED_TEXT
    return Record(text, tuple(map(parse_cell, columns[1:], values[1:])))


def insert_unit(column: str, value: str, unit: str) -> str:
    """Return `value` with `unit` after its number or range, unless it has a unit or is no measurement."""
    quantity, text = identify_column(column).quantity, normalise_text(value)
    text = _compile_label_pattern(quantity).sub("", text) if quantity else text
    if len(text) > _MAX_MEASUREMENT_LENGTH or not (match := _START_PATTERN.match(text)):
        return value
    second_number = _RANGE_PATTERN.match(text, match.end())
    if quantity and "mmhg" in quantity.units:
        second_number = _DIASTOLIC_PATTERN.match(text, (second_number or match).end()) or second_number
    stop = (second_number or match).end()
    suffix = text[stop:]
    if quantity is quantities.AGE and (sex := _SEX_PATTERN.fullmatch(suffix)):
        is_months = sex[1] in "mM" and _parse_number(match["number"], quantity) <= _MAX_AGE_IN_MONTHS
        has_other_unit = is_months and quantity.units.get(unit.lower()) != quantity.units["months"]
        return value if has_other_unit else f"{text[:stop]} {unit}"
    # The flag `H` is a unit only in a column of times.
    has_unit = quantity and _compile_unit_pattern(quantity).match(suffix)
    if not quantity and unit.lower() in quantities.TIME_UNITS:
        has_unit = _ANY_UNIT_PATTERN.match(suffix)
    if has_unit or _find_remark(suffix):
        # A remark may be an unknown unit, which `parse_cell` reports.
        return value
    return f"{text[:stop]} {unit} {suffix}".rstrip()


def find_written_unit(cell: Cell, quantity: Quantity) -> str:
    """Return the one of `quantity.implicit_units` that follows the number in `cell`, or an empty string."""
    number = _START_PATTERN.search(cell.text)
    match = number and _compile_unit_pattern(quantity).match(cell.text, number.end())
    unit = quantity.units[match[1].lower()] if match else None
    return next((name for name in quantity.implicit_units if quantity.units[name] == unit), "")


def parse_cell(column: Column | str, value: str) -> Cell:
    if len(value) <= _MAX_MEASUREMENT_LENGTH:
        return _parse_short_cell(column, value)
    return _parse_words(resolve_column(column), normalise_text(value))


@functools.lru_cache(maxsize=_CACHED_CELL_COUNT)
def _parse_short_cell(column: Column | str, value: str) -> Cell:
    column, text = resolve_column(column), normalise_text(value)
    if _DESTROYED_TEXT_PATTERN.fullmatch(text):
        return Cell(column.name, DESTROYED_TEXT, problem=UNREADABLE_VALUE)
    quantity = column.quantity
    if is_missing(text) or ((quantity or column.type == "code") and is_unrecorded(text)):
        return Cell(column.name, "")
    if not column.has_numbers:
        return _parse_words(column, text)
    # `Cell.text` must mean the same at a site with another unit. A temperature's size shows its unit.
    if column.local_unit and not (quantity and quantity.implicit_units and not quantity.is_ambiguous):
        text = insert_unit(column.name, text, column.local_unit)
    return _parse_measurement(column, text)


def _parse_words(column: Column, text: str) -> Cell:
    codes, words = tuple[str, ...](), text
    if column.type == "code":
        if _ROUNDED_CODE_PATTERN.fullmatch(text) or _is_date(text):
            return Cell(column.name, text, problem=UNREADABLE_VALUE)
        content = _CODE_SEPARATOR_PATTERN.sub(" ", _DECIMAL_COMMA_PATTERN.sub(r"\1.\2", text))
        if spellings := ["".join(groups).upper() for groups in CODE_PATTERN.findall(content)]:
            # Exports write ICD codes with and without the dot.
            codes = tuple(dict.fromkeys(spelling.replace(".", "") for spelling in spellings))
            words = " ".join(CODE_PATTERN.sub(" ", content).split()).strip(" ,;:|()[]'\"-")
            return Cell(
                column.name, " ".join([*spellings, words]).rstrip(), words=words, is_prose=True, codes=codes
            )
    is_category = column.type in ("category", "code")
    if is_category:
        # A data frame writes the integers of a column that has empty cells as `2.0`.
        text = words = re.sub(r"^(-?\d+)[.,]0+$", r"\1", text)
        codes = (text.upper(),) if any(map(str.isdigit, text)) else ()
    elif column.has_numbers:
        is_category = words.count(" ") < _MAX_CATEGORY_WORD_COUNT
    is_category &= not is_identifying_column(column.name)
    return Cell(
        column.name, text, words=words, is_category=is_category, is_prose=column.type == "text", codes=codes
    )


def _parse_measurement(column: Column, text: str) -> Cell:
    name, quantity = column.name, column.quantity
    if _is_date(text):
        is_unreadable = quantity or column.unit
        return Cell(name, text, problem=UNREADABLE_VALUE) if is_unreadable else _parse_words(column, text)
    match = _START_PATTERN.match(_compile_label_pattern(quantity).sub("", text) if quantity else text)
    if not match:
        return _parse_words(column, text)
    spelling, suffix = match["number"], match.string[match.end() :]
    number = _parse_number(spelling, quantity)
    if not (quantity or column.unit) and (abs(number) > _MAX_UNKNOWN_VALUE or _CODE_PATTERN.match(text)):
        return _parse_words(column, text)
    # A custom model reads the spelling, so `82.0` must equal `82`. `12.10.2020` is no number.
    if re.search(r"[eE.,]", spelling) and not re.match(r"[.,]\d", suffix):
        text = f"{match.string[: match.start('number')]}{number:g}{suffix}"
    if quantity:
        # `<1` lies below a threshold of 1.
        number *= 1 - 1e-6 * bool(re.match("< ?[\\d.]", text))
        # A rate is an integer, so `>130` reaches a threshold of 131.
        if quantity in (quantities.HEART_RATE, quantities.RESPIRATORY_RATE) and re.match(r"> ?\d", text):
            number += number + 1 in quantity.high_thresholds
        named_unit = identify_column(name).unit
        column_unit = quantity.units.get(column.input_unit, named_unit)
        cell = _parse_range(Cell(name, text), number, suffix, quantity, column_unit)
        is_assumed = cell.has_assumed_unit and not (named_unit or column.local_unit)
        return msgspec.structs.replace(cell, has_assumed_unit=is_assumed)
    if column.unit:
        return _convert_to_declared_unit(column, text, number, suffix)
    unit_match = _ANY_UNIT_PATTERN.match(suffix)
    unit = unit_match["unit"].lower() if unit_match and _find_remark(suffix) else ""
    remark = _find_remark(suffix[unit_match.end() if unit_match else 0 :])
    # Durations come in any unit, which the terms of prose keep with the number.
    if unit in quantities.TIME_UNITS or (remark and not (unit or _PROSE_PATTERN.fullmatch(remark))):
        return _parse_words(column, text)
    return Cell(name, text, number, unit, remark, is_prose=column.type == "text", has_assumed_unit=True)


def _convert_to_declared_unit(column: Column, text: str, number: float, suffix: str) -> Cell:
    """For a column of no known quantity. A word directly after the number may be an unknown unit."""
    match = _compile_declared_unit_pattern(column).match(suffix)
    remark = _find_remark(suffix[match.end() if match else 0 :])
    value = convert_number(number, normalise_unit(match[1]) if match else column.input_unit, column.unit)
    if any(map(str.isdigit, remark)):
        return Cell(column.name, text, problem=UNREADABLE_VALUE)
    if value is None or (remark and not match):
        return Cell(column.name, text, problem=INCOMPATIBLE_UNIT)
    return Cell(column.name, text, value, column.unit, remark, has_assumed_unit=not match)


def format_in_declared_unit(cell: Cell, column: Column) -> Cell:
    """Return `cell` with the text that a site would write whose numbers are in the network's unit."""
    if cell.value is None or column.is_migrated or not (column.unit or column.local_unit):
        return cell
    if (quantity := column.quantity) is quantities.BLOOD_PRESSURE:
        return cell
    value = convert_number(cell.value, cell.unit, column.unit or cell.unit, quantity)
    return msgspec.structs.replace(cell, text=f"{value:g} {cell.words}".rstrip())


def _parse_number(spelling: str, quantity: Quantity | None) -> float:
    """Rounds to six digits, which removes the noise of binary floats. No vital sign has thousands."""
    is_grouped = (not quantity or quantity.is_ambiguous) and re.fullmatch(f"[+-]?{_GROUPED_NUMBER}", spelling)
    return float(f"{float(spelling.replace(',', '' if is_grouped else '.')):g}")


def _find_remark(suffix: str) -> str:
    return _QUALIFIERS_PATTERN.sub("", suffix, count=1)


def count_abnormal_levels(cell: Cell) -> int:
    """A value without a unit counts in the plausible unit in which it is least abnormal."""
    quantity = identify_column(cell.column).quantity
    if not quantity or cell.value is None:
        return 0
    units = [Unit()] if cell.unit else [quantity.units[name] for name in quantity.implicit_units]
    values = filter(quantity.is_plausible, [unit.convert_to_base(cell.value) for unit in units])
    return min(map(quantity.count_thresholds, values), default=0)


def is_critical_cell(cell: Cell) -> bool:
    quantity = identify_column(cell.column).quantity
    return bool(quantity and cell.value is not None and quantity.is_critical(cell.value))


def _parse_range(cell: Cell, number: float, suffix: str, quantity: Quantity, unit: Unit | None) -> Cell:
    """A range has the value of its midpoint, unless an end is more abnormal."""
    numbers = [number]
    if (match := _RANGE_PATTERN.match(suffix)) and (upper := _parse_number(match[1], quantity)) > number:
        numbers, suffix = [(number + upper) / 2, number, upper], suffix[match.end() :]
    cells = [_parse_quantity(cell, candidate, suffix, quantity, unit) for candidate in numbers]
    return max(cells, key=count_abnormal_levels)


def _parse_quantity(cell: Cell, number: float, suffix: str, quantity: Quantity, unit: Unit | None) -> Cell:
    """Return `cell` with the value of `number`, which `suffix` follows. `unit` is the column's."""
    column, text, is_pair = cell.column, cell.text, False
    if "mmhg" in quantity.units and (match := _DIASTOLIC_PATTERN.match(suffix)):
        is_pair, suffix = quantity is quantities.BLOOD_PRESSURE, suffix[match.end() :]
        unit = quantity.units["cmhg"] if not unit and number <= _MAX_PRESSURE_IN_CMHG else unit
        if quantity is quantities.DIASTOLIC:
            if not match[1]:
                return Cell(column, "")
            number = _parse_number(match[1], quantity)
    if quantity is quantities.AGE:
        suffix = _AGE_FRACTION_PATTERN.sub(lambda fraction: _AGE_FRACTION_UNITS[fraction[1]], suffix)
        if match := _SEX_PATTERN.fullmatch(suffix):
            if match[1] == "M" and number <= _MAX_AGE_IN_MONTHS:
                return Cell(column, text, problem=UNREADABLE_VALUE)
            suffix = suffix if match[1] == "m" and number <= _MAX_AGE_IN_MONTHS else ""
    value, suffix = _convert_parts(number, suffix, quantity)
    remark = _find_remark(suffix)
    # Where the number does not reveal its unit, an unknown word after it may be one.
    requires_known_unit = quantity.is_ambiguous or quantity.units is quantities.TIME_UNITS
    if value is None and remark and (requires_known_unit or _ANY_UNIT_PATTERN.match(suffix)):
        return Cell(column, text, problem=INCOMPATIBLE_UNIT)
    if _SECOND_VALUE_PATTERN.search(remark):
        return Cell(column, text, problem=UNREADABLE_VALUE)
    # A pair is also kept as words, in which the filter takes a separate `Hg` for a name.
    text = re.sub(r"(?i)mm(?:[ /]hg|\[hg\])", "mmHg", text) if is_pair else text
    words = text if is_pair else remark
    has_assumed_unit = value is None and quantity.is_ambiguous
    if value is None:
        units = [quantity.units[name] for name in quantity.implicit_units]
        units = [unit, *([] if quantity.is_ambiguous else units)] if unit else units or [Unit()]
        value = max((unit.convert_to_base(number) for unit in units), key=quantity.is_plausible)
        if quantity.is_ambiguous and not unit and quantity.is_plausible(value):
            return Cell(column, text, number, "", words, has_assumed_unit=True)
    if not quantity.is_plausible(value):
        return Cell(column, text, problem=IMPLAUSIBLE_VALUE)
    if not quantity.is_critical(value) and _has_later_reading(remark, quantity):
        return Cell(column, text, problem=UNREADABLE_VALUE)
    return Cell(column, text, value, quantity.base_unit, words, has_assumed_unit=has_assumed_unit)


def _has_later_reading(remark: str, quantity: Quantity) -> bool:
    """Whether a number in `remark` only resembles an oxygen flow or share."""
    is_saturation, remark = quantity is quantities.SATURATION, _HIGH_FLOW_PATTERN.sub(";", remark)
    return bool(
        _NON_FLOW_PATTERN.search(remark) or (is_saturation and _LOW_SATURATION_PATTERN.search(remark))
    )


def _convert_parts(number: float, suffix: str, quantity: Quantity) -> tuple[float | None, str]:
    """Return the sum of parts such as `7 lb 4 oz` (None without a unit), and the rest of `suffix`."""
    pattern = _compile_unit_pattern(quantity)
    if not (match := pattern.match(suffix)):
        return None, suffix
    unit = quantity.units[match[1].lower()]
    value, suffix = unit.convert_to_base(number), suffix[match.end() :]
    while (part := _NEXT_NUMBER_PATTERN.match(suffix)) and (match := pattern.match(suffix, part.end())):
        smaller_unit = quantity.units[match[1].lower()]
        part_value = smaller_unit.convert_to_base(_parse_number(part[1], quantity))
        # `37 C 98.6 F` and `70 kg 154 lb` repeat one value.
        is_repeated = smaller_unit != unit and math.isclose(part_value, value, rel_tol=_CONVERSION_TOLERANCE)
        is_worse = quantity.count_thresholds(part_value) > quantity.count_thresholds(value)
        if smaller_unit.factor < unit.factor / 4:
            value += part_value
        elif is_worse and not (is_repeated or quantity.is_critical(value)):
            break
        unit, suffix = smaller_unit, suffix[match.end() :]
    return value, suffix
