"""Reads labelled notes from one export file. No error message quotes a note."""

import re
import unicodedata
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from pathlib import Path

from peermoe.config import NoteFormat
from peermoe.data.table import parse_table
from peermoe.data.workbook import read_table_text
from peermoe.errors import InputError
from peermoe.model.columns import join_columns
from peermoe.text import normalise_text

# Acuity levels.
DEFAULT_LABELS = ("1", "2", "3", "4", "5")

# How databases, spreadsheets and statistics packages write a missing value.
_MISSING_VALUES = frozenset(["", "-", "?", ".", "na", "n/a", "#n/a", "<na>", "nan", "none", "null", "\\n"])
_MISSING_VALUES |= {"(null)", "<null>", "[null]", "(blank)", "#name?", "#value!", "#ref!", "--"}
# How staff record that a visit has no label.
_MISSING_LABELS = _MISSING_VALUES | {"unknown", "unk", "missing", "pending", "unassigned", "tbd"}
_MISSING_LABELS |= {f"not {verb}" for verb in ("recorded", "assigned", "triaged", "documented", "available")}
_TOTALS_PATTERN = re.compile(
    r"((grand |sub ?-?)?totals?( (rows|records|visits|count))?|sum|average|mean|(row |record )?count):?", re.I
)
# A level with its scale or its name: `ESI 2`, `Level 2`, `2 - Emergent`, `ESI-2 (emergent)`.
_LEVEL_PATTERN = re.compile(
    r"(?:(?:esi|ctas|ats|mts|ktas|triage|acuity|level|lvl|category|cat|priority|class|p|l)[ _.:#-]*)*"
    r"(?P<level>\d{1,2})(?:(?P<separator>[ \u2013\u2014_.:=()-]+)(?P<name>[a-z][a-z /-]*)\)?)?"
)
# A file is refused when more rows than both of these are invalid, because the cause is then systematic.
_TOLERATED_INVALID_ROW_COUNT = 3
_TOLERATED_INVALID_ROW_FRACTION = 0.1
_NUMBER_PATTERN = re.compile(r"[+-]?\d{1,15}([.,]\d*)?(e[+-]?\d{1,2})?")
# A misplaced cell may hold a name or an identifier, so an error quotes only small numbers, short codes,
# spreadsheet errors and triage terms.
_QUOTABLE_PATTERN = re.compile(
    r"-?\d{1,3}([.,]\d{1,2})?|[A-Za-z]{1,3}[ -]?\d|[IVX]{1,4}|[A-Z]|#[A-Z/0]{3,6}[!?]"
)
_TRIAGE_TERMS = frozenset(
    [
        *("resuscitation", "immediate", "critical", "emergency", "emergent", "urgent", "very urgent"),
        *("less urgent", "semi-urgent", "non-urgent", "nonurgent", "standard", "routine", "delayed"),
        *("high", "medium", "moderate", "low", "minor", "major", "red", "orange", "yellow", "blue"),
        *("unknown", "other", "pending", "total", "true", "false", "yes", "no"),
    ]
)


@dataclass(frozen=True, repr=False)
class Notes:
    texts: list[str]
    label_indices: list[int]
    # Invalid rows, totals rows, and rows without a label or text. Empty rows are not counted.
    skipped_row_count: int = 0
    # A message for each file that has invalid rows.
    problems: list[str] = field(default_factory=list, compare=False)
    # Whether the file ends in a note, and not in a row that its writer may still be completing.
    ends_in_note: bool = field(default=True, compare=False)

    def __repr__(self) -> str:
        return f"Notes({len(self.texts)} notes, skipped_row_count={self.skipped_row_count})"


def _normalise_label(label: str) -> str:
    label = " ".join(unicodedata.normalize("NFKC", label).casefold().split())
    return f"{float(label.replace(',', '.')):.15g}" if _NUMBER_PATTERN.fullmatch(label) else label


def index_labels(labels: Sequence[str]) -> dict[str, int]:
    """Map each normalised label to its index. Raises InputError if `labels` is not a usable label set."""
    indices: dict[str, int] = {}
    for index, label in enumerate(labels):
        if not label.strip():
            raise InputError(f"the label set {list(labels)} has an empty label")
        if (first_index := indices.setdefault(_normalise_label(label), index)) != index:
            raise InputError(f"the label set has {labels[first_index]!r} and {label!r}, which are equivalent")
    if len(indices) < 2:
        raise InputError(f"the label set is {list(labels)}; expected at least 2 labels")
    return indices


def _create_label_parser(labels: Sequence[str]) -> Callable[[str], int | None]:
    """The parser returns a label's index, None for a missing label, and -1 for an unknown one."""
    indices = dict.fromkeys(_MISSING_LABELS) | index_labels(labels)

    @lru_cache(maxsize=4096)
    def parse_label(label: str) -> int | None:
        key = _normalise_label(label)
        match = None if key in indices else _LEVEL_PATTERN.fullmatch(key)
        # After only a space, the name must be a triage term: `2 days` is part of a note.
        if match and (match["separator"] != " " or match["name"] in _TRIAGE_TERMS):
            key = _normalise_label(match["level"])
        return indices.get(key, -1)

    return parse_label


def _describe_unknown_label(label: str, text: str, labels: Sequence[str]) -> str:
    if _normalise_label(text) in index_labels(labels):
        return "the text column holds a label and the label column does not; are they swapped?"
    value = repr(label)
    if not _QUOTABLE_PATTERN.fullmatch(label) and label.casefold() not in _TRIAGE_TERMS:
        value = f"of {len(label)} characters (not shown, because it may be note text)"
    return f"unknown label {value}; expected one of: {', '.join(labels[:20])}{', ...' * (len(labels) > 20)}"


class StructuredFormat(NoteFormat, frozen=True):
    """A format whose `text_columns` are those of the network, so that the model reads them separately."""


def join_cells(note_format: NoteFormat, values: Sequence[str]) -> str:
    """Return a row's note. A value such as a vital sign means nothing without the name of its column."""
    columns = note_format.text_columns
    values = ["" if len(value) < 8 and value.casefold() in _MISSING_VALUES else value for value in values]
    if isinstance(note_format, StructuredFormat):
        return join_columns(columns, list(map(normalise_text, values))) if any(values) else ""
    text = values[0]
    for name, value in zip(columns[1:], values[1:], strict=True):
        if value:
            text += f" {name} {value}"
    return normalise_text(text)


def _list_columns(note_format: NoteFormat) -> list[str]:
    if not note_format.text_columns or note_format.label_column in note_format.text_columns:
        raise InputError(
            f"text_columns is {list(note_format.text_columns)}; expected at least one column, "
            f"and not the label column {note_format.label_column!r}"
        )
    return [note_format.label_column, *note_format.text_columns]


def _report_invalid_rows(path: Path, problem: str, row_numbers: list[int], note_count: int) -> str:
    """Return the report of a few invalid rows, of which the first has `problem`. Raises if there are many."""
    invalid_count, row_count = len(row_numbers), len(row_numbers) + note_count
    message = f"{path}, row {row_numbers[0]}: {problem}"
    tolerated_count = max(_TOLERATED_INVALID_ROW_COUNT, _TOLERATED_INVALID_ROW_FRACTION * row_count)
    if invalid_count > min(tolerated_count, note_count):
        raise InputError(
            f"{message} ({invalid_count} of {row_count} rows are invalid, so the file is refused)"
        )
    listed_rows = ", ".join(map(str, row_numbers[:10])) + ", ..." * (invalid_count > 10)
    return f"{message} (skipped {invalid_count} of {row_count} rows: {listed_rows})"


def parse_notes(path: Path, content: str, labels: Sequence[str], note_format: NoteFormat) -> Notes:
    parse_label = _create_label_parser(labels)
    texts, label_indices, invalid_row_numbers = [], [], []
    row_count, first_problem, ends_in_note = 0, "", False
    rows = parse_table(
        path, content, _list_columns(note_format), lambda values: parse_label(values[0]) not in (None, -1)
    )
    for row in rows:
        row_count, ends_in_note, problem = row_count + 1, False, row.problem
        if not problem:
            label, *values = row.values
            text, label_index = join_cells(note_format, values), parse_label(label)
            is_total = _TOTALS_PATTERN.fullmatch(row.first_cell) and row.first_cell != label
            if not text or label_index is None or is_total or _TOTALS_PATTERN.fullmatch(values[0]):
                continue
            if label_index >= 0:
                texts.append(text)
                label_indices.append(label_index)
                ends_in_note = True
                continue
        first_problem = first_problem or problem or _describe_unknown_label(label, values[0], labels)
        invalid_row_numbers.append(row.number)
    problems = (
        [_report_invalid_rows(path, first_problem, invalid_row_numbers, len(texts))] if first_problem else []
    )
    return Notes(texts, label_indices, row_count - len(texts), problems, ends_in_note)


def read_export_text(path: Path, note_format: NoteFormat) -> str:
    return read_table_text(path, note_format.encoding, _list_columns(note_format))


def read_notes(path: Path, labels: Sequence[str], note_format: NoteFormat) -> Notes:
    return parse_notes(path, read_export_text(path, note_format), labels, note_format)
