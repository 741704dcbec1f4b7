"""Proposes a column's declaration from its name and its values. A running node uses no proposal."""

import re
import statistics
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Final, NamedTuple, get_args

from peermoe.columns import Cell, Column, Note, Record, is_missing, parse_cell
from peermoe.columns.categories import is_identifying_column, is_prose_column, parse_flag
from peermoe.columns.cells import CODE_PATTERN, is_unrecorded
from peermoe.columns.declaration import ColumnType, format_option, parse_declaration
from peermoe.columns.quantities import Quantity
from peermoe.columns.units import normalise_unit
from peermoe.config import NoteFormat
from peermoe.data.bound_format import get_declarations
from peermoe.data.schema import check_columns
from peermoe.data.table import normalise_name, parse_table
from peermoe.data.units_row import UnitsRow, find_unit_columns
from peermoe.data.workbook import read_table_text
from peermoe.errors import InputError

# column name -> its recorded values
Samples = Mapping[str, Sequence[str]]

_MAX_SAMPLED_FILE_COUNT: Final = 24
_MAX_SAMPLED_COLUMN_COUNT: Final = 256
_MAX_SAMPLED_ROW_COUNT: Final = 1000
# The share of a column's values that decides its type or unit. The others are typing errors and remarks.
_MIN_SHARE: Final = 0.8
_MAX_CATEGORY_WORD_COUNT: Final = 4
# These match a name in lower case, with one space between words.
_CODE_SYSTEM_PATTERN: Final = re.compile(
    r"\b(?:icd|snomed|sct|cpt|loinc|icpc|hcpcs|(?:diagnosis|dx) code)(?!.*(?:title|desc|term|name|version))"
)
_CODE_NAME_PATTERN: Final = re.compile(r"code|diagnos|\bdx|concept")
_CATEGORY_NAME_PATTERN: Final = re.compile(
    r"\b(?:sex|gender|race|ethnicity|language|insurance|mode|transport|priority|avpu|category|type|status)\b"
    r"|^arrival$"
)


class Proposal(NamedTuple):
    column: Column
    # False if an operator must confirm it.
    is_certain: bool


def sample_columns(paths: Sequence[Path], note_format: NoteFormat) -> dict[str, list[str]]:
    """Return values of every column but the free text and the label. A file's error only ends its sample."""
    samples: dict[str, list[str]] = {}
    names: dict[str, str] = {}
    required = [note_format.label_column, note_format.text_columns[0]]
    for path in paths[:: len(paths) // _MAX_SAMPLED_FILE_COUNT + 1]:
        with suppress(InputError):
            content = read_table_text(path, note_format.encoding, required)
            header = next((row.header for row in parse_table(path, content, required) if row.header), ())
            counts = Counter(map(normalise_name, [*header, *required]))
            others = [
                name.strip()
                for name in header[:_MAX_SAMPLED_COLUMN_COUNT]
                if name.strip() and counts[normalise_name(name)] == 1
            ]
            unit_indices = {
                i for name in others for i in find_unit_columns([Column(name, "number")], others).values()
            }
            others = [name for index, name in enumerate(others) if index not in unit_indices]
            units_row = UnitsRow(path, [Column(name, "number") for name in (required[1], *others)], 1)
            rows = units_row.apply_units(parse_table(path, content, [*required, *others]))
            for row in islice(rows, _MAX_SAMPLED_ROW_COUNT):
                for name, value in zip(others, row.values[2:], strict=False):
                    values = samples.setdefault(names.setdefault(normalise_name(name), name), [])
                    values += [] if is_missing(value) or is_unrecorded(value) else [value]
    return samples


def _is_usual(conditions: Iterable[object]) -> bool:
    counts = Counter(map(bool, conditions))
    return counts[True] >= max(1, _MIN_SHARE * counts.total())


def _find_typical_unit(quantity: Quantity, cells: Sequence[Cell]) -> str:
    """Return the likeliest unit of the numbers that lack one, or an empty string without such numbers."""
    values = [cell.value for cell in cells if cell.value and cell.has_assumed_unit]
    return quantity.get_unit_name(quantity.find_typical_unit(statistics.median(values))) if values else ""


def _propose_quantity(column: Column, quantity: Quantity, cells: Sequence[Cell]) -> Proposal:
    if column.unit or not quantity.is_ambiguous:
        return Proposal(column, True)
    if unit := _find_typical_unit(quantity, cells):
        return Proposal(Column(column.name, "number", unit), False)
    counts = Counter(
        unit
        for cell in cells
        for unit in quantity.units
        if cell.value and re.search(rf"\d ?{re.escape(unit)}(?![a-z/])", normalise_unit(cell.text))
    )
    unit = (
        quantity.get_unit_name(quantity.units[counts.most_common(1)[0][0]]) if counts else quantity.base_unit
    )
    return Proposal(Column(column.name, "number", unit), bool(counts))


def propose_column(name: str, values: Sequence[str] = ()) -> Proposal:
    column = parse_declaration(f"{name}:number")
    cells = [parse_cell(column, value) for value in values]
    words = " ".join(re.findall(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])", name)).lower()
    if quantity := column.quantity:
        return _propose_quantity(column, quantity, cells)
    if _CODE_SYSTEM_PATTERN.search(words):
        return Proposal(Column(name, "code"), True)
    if is_identifying_column(name):
        return Proposal(Column(name, "text"), True)
    is_repeated = len(set(values)) <= max(2, (1 - _MIN_SHARE) * len(values))
    is_flag = _is_usual(parse_flag(cell) is not None or cell.text == "1" for cell in cells)
    if not is_flag and _is_usual(map(CODE_PATTERN.match, values)):
        if _CODE_NAME_PATTERN.search(words) and not re.search("zip|post", words):
            return Proposal(Column(name, "code"), True)
        # ICD-10 has a letter and two digits, SNOMED at least six digits, and ICD-9 three before its dot.
        pattern = r"[A-Z]\d\d|\d{6}" + r"|\d{3}\.\d" * is_repeated
        if _is_usual(re.match(pattern, value) for value in values):
            return Proposal(Column(name, "code"), False)
    if _CATEGORY_NAME_PATTERN.search(words) or (is_flag and any(cell.value is None for cell in cells)):
        return Proposal(Column(name, "category"), True)
    if _is_usual(cell.value is not None for cell in cells):
        units = Counter(cell.unit for cell in cells if cell.unit)
        unit = normalise_unit(units.most_common(1)[0][0]) if units else ""
        return Proposal(Column(name, "number", unit), not _CODE_NAME_PATTERN.search(words) or is_flag)
    if is_prose_column(name) and "code" not in words and (values or not _CODE_NAME_PATTERN.search(words)):
        return Proposal(Column(name, "text"), True)
    word_counts = [len(value.split()) for value in values]
    if _is_usual(count > _MAX_CATEGORY_WORD_COUNT for count in word_counts):
        return Proposal(Column(name, "text"), True)
    is_certain = is_repeated and _is_usual(count == 1 for count in word_counts)
    return Proposal(Column(name, "category" if is_repeated else "text"), is_certain)


def is_usable_column(name: str, values: Sequence[str]) -> bool:
    """Whether a column has values, and these are neither identifiers nor dates."""
    is_date = _is_usual(re.match(r"\d{1,4}([-/.])\d\d?\1\d|\d\d?:\d\d", value) for value in values)
    return bool(values) and name.isprintable() and not (is_date or is_identifying_column(name))


def find_text_column(text_columns: Sequence[str], declarations: Sequence[str]) -> str:
    """The arguments are the options `--text-column` and `--column`."""
    declared = [column.name for column in map(parse_declaration, declarations) if column.type == "text"]
    return next(iter([*text_columns, *declared]), NoteFormat().text_columns[0])


def propose_columns(
    text_columns: Sequence[str], declarations: Sequence[str], samples: Samples
) -> list[Proposal]:
    """Return the columns that the options `--text-column` and `--column` name, the free text first."""
    columns, text_name = (
        list(map(parse_declaration, declarations)),
        find_text_column(text_columns, declarations),
    )
    check_columns([column.name for column in columns])
    check_columns(text_columns)
    declared = {normalise_name(column.name): column for column in columns}
    if declared.get(normalise_name(text_name), Column("", "text")).type != "text":
        raise InputError(f"column {text_name!r} is the free text, so its type must be text")
    values = {normalise_name(name): column_values for name, column_values in samples.items()}
    names = {normalise_name(name): name for name in [text_name, *text_columns, *(c.name for c in columns)]}
    proposals = [Proposal(Column(text_name, "text"), True)]
    for key, name in list(names.items())[1:]:
        column = declared.get(key)
        is_complete = column and (column.unit or not (column.quantity and column.quantity.is_ambiguous))
        proposals.append(
            Proposal(column, True) if column and is_complete else propose_column(name, values.get(key, ()))
        )
    return proposals


def declare_columns(
    text_columns: Sequence[str], declarations: Sequence[str], samples: Samples
) -> tuple[Column, ...]:
    """Return a new network's columns. Raises InputError if a type or a unit is ambiguous."""
    proposals = propose_columns(text_columns, declarations, samples)
    if problems := [
        _describe_ambiguity(column, bool(samples)) for column, is_certain in proposals if not is_certain
    ]:
        raise InputError("; ".join(problems))
    return tuple(proposal.column for proposal in proposals)


def describe_unit_conflicts(note_format: NoteFormat, notes: Sequence[Note]) -> Iterator[str]:
    """Name each column without a local unit whose numbers are typical of another unit than the network's."""
    for index, column in enumerate(get_declarations(note_format)[1:]):
        quantity = column.quantity
        if not (quantity and quantity.is_ambiguous and column.input_unit) or column.local_unit:
            continue
        records = notes[:: len(notes) // _MAX_SAMPLED_ROW_COUNT + 1]
        undeclared = Column(column.name, "number")
        cells = [
            parse_cell(undeclared, note.cells[index].text) for note in records if isinstance(note, Record)
        ]
        unit = _find_typical_unit(quantity, cells)
        if unit and quantity.units[unit] != quantity.units[column.unit]:
            options = (format_option(column.name, "number", name) for name in (unit, column.unit))
            yield (
                f"column {column.name!r} is declared in {column.unit}, but its numbers are typical of "
                f"{unit}; state this site's unit with {' or '.join(options)}"
            )


def _describe_ambiguity(column: Column, has_values: bool) -> str:
    if quantity := column.quantity:
        kind, choices = (
            "unit",
            [("number", unit) for unit in dict.fromkeys([column.unit, *quantity.implicit_units]) if unit],
        )
    else:
        first = [(column.type, column.unit)] if has_values else []
        kind, choices = "type", list(dict.fromkeys([*first, *((name, "") for name in get_args(ColumnType))]))
    options = " or ".join(format_option(column.name, *filter(None, choice)) for choice in choices)
    return f"the {kind} of column {column.name!r} is ambiguous: add {options}"
