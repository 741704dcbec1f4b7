"""Reads labelled notes from one export file. No error message quotes a note."""

import re
import unicodedata
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from peermoe.config import NoteFormat
from peermoe.data.table import iterate_rows, read_text
from peermoe.errors import InputError

# Acuity levels.
DEFAULT_LABELS = ("1", "2", "3", "4", "5")

# How databases, spreadsheets and statistics packages write a missing value.
_MISSING_VALUES = frozenset(["", "-", "?", ".", "na", "n/a", "#n/a", "<na>", "nan", "none", "null", "\\n"])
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
    # Rows without a label or without text. Empty rows are not counted.
    skipped_row_count: int = 0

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


def _describe_unknown_label(label: str, text: str, labels: Sequence[str]) -> str:
    if _normalise_label(text) in index_labels(labels):
        return "the text column holds a label and the label column does not; are they swapped?"
    value = repr(label)
    if not _QUOTABLE_PATTERN.fullmatch(label) and label.casefold() not in _TRIAGE_TERMS:
        value = f"of {len(label)} characters (not shown, because it may be note text)"
    return f"unknown label {value}; expected one of: {', '.join(labels[:20])}{', ...' * (len(labels) > 20)}"


def join_text_columns(columns: Sequence[str], values: Sequence[str]) -> str:
    """Return a row's note. A value such as a vital sign means nothing without the name of its column."""
    text = values[0]
    for name, value in zip(columns[1:], values[1:], strict=True):
        if value:
            text += f" {name} {value}"
    return unicodedata.normalize("NFC", " ".join(text.split()))


def parse_rows(
    path: Path, content: str, labels: Sequence[str], note_format: NoteFormat
) -> Iterator[tuple[str, int] | None]:
    """Yield each row's text and label index, or None for a row that lacks either."""
    if not note_format.text_columns or note_format.label_column in note_format.text_columns:
        raise InputError(
            f"text_columns is {list(note_format.text_columns)}; expected at least one column, "
            f"and not the label column {note_format.label_column!r}"
        )
    indices = dict.fromkeys(_MISSING_VALUES) | index_labels(labels)
    columns = [note_format.label_column, *note_format.text_columns]
    for row_number, (label, *values) in iterate_rows(path, content, columns):
        if (key := label if label in indices else _normalise_label(label)) not in indices:
            raise InputError(f"{path}, row {row_number}: {_describe_unknown_label(label, values[0], labels)}")
        text, label_index = join_text_columns(note_format.text_columns, values), indices[key]
        yield (text, label_index) if text and label_index is not None else None


def collect_notes(rows: Sequence[tuple[str, int] | None]) -> Notes:
    texts = [row[0] for row in rows if row]
    return Notes(texts, [row[1] for row in rows if row], len(rows) - len(texts))


def read_notes(path: Path, labels: Sequence[str], note_format: NoteFormat) -> Notes:
    return collect_notes(list(parse_rows(path, read_text(path, note_format.encoding), labels, note_format)))
