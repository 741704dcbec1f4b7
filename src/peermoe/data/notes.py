"""Reads labelled notes from one export file. No error message quotes a note."""

import codecs
import copy
import io
import os
import re
import unicodedata
from array import array
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import lru_cache
from pathlib import Path
from typing import BinaryIO

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermoe.columns import Cell, Note, Record, create_record, is_missing
from peermoe.columns.cells import DESTROYED_TEXT, MISSING_VALUES
from peermoe.config import NoteFormat
from peermoe.data.auxiliary_rows import is_totals_row
from peermoe.data.bound_format import get_declarations
from peermoe.data.chronology import AmbiguousOrderError, DateColumns, Timestamps
from peermoe.data.duplicates import Keys
from peermoe.data.note_store import LazySequence, NoteStore
from peermoe.data.row import Row
from peermoe.data.table import TableParser
from peermoe.data.units_row import UnitsRow
from peermoe.data.visits import IdentifierColumns
from peermoe.data.workbook import WORKBOOK_SUFFIXES, read_table_text
from peermoe.errors import InputError
from peermoe.progress import ProgressCallback, ignore_progress
from peermoe.text import normalise_text
from peermoe.text_files import TextDecoder, open_checked_file

# Acuity levels.
DEFAULT_LABELS = ("1", "2", "3", "4", "5")

# Each takes about 2 ms.
_PARSE_CHUNK_BYTES, _HASH_CHUNK_BYTES = 32 << 10, 2 << 20
# How staff record that a visit has no label.
_MISSING_LABELS = MISSING_VALUES | {"unknown", "unk", "missing", "pending", "unassigned", "tbd"}
_MISSING_LABELS |= {f"not {verb}" for verb in ("recorded", "assigned", "triaged", "documented", "available")}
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
    texts: Sequence[Note]
    label_indices: Sequence[int]
    # Invalid rows, totals rows, and rows without a label or text. Empty rows are not counted.
    skipped_row_count: int = 0
    # A message for each file that has invalid rows or dates.
    problems: list[str] = field(default_factory=list, compare=False)
    # Whether the file ends in a note, and not in a row that its writer may still be completing.
    ends_in_note: bool = field(default=True, compare=False)
    timestamps: Timestamps = field(default_factory=dict, compare=False)
    keys: Keys = field(default_factory=lambda: np.zeros(0, np.int64), compare=False)
    # By column: the hash of each note's visit or patient identifier.
    identifiers: Mapping[str, Keys] = field(default_factory=dict, compare=False)
    has_visit_dates: bool = field(default=False, compare=False)
    # The column that identifies a visit, if the file has one, and the hash of each note's cell in it.
    id_column: str = field(default="", compare=False)
    visit_ids: Keys = field(default_factory=lambda: np.zeros(0, np.int64), compare=False)
    # Each note's revision number or time of change, if the file has such a column.
    revisions: NDArray[np.float64] = field(default_factory=lambda: np.zeros(0), compare=False)
    # False for the result of a query that does not ask for ascending rows.
    has_row_order: bool = field(default=True, compare=False)
    # In a table that joins several files, the `FileOrder.ranks` entry of each note's newest file.
    file_ranks: NDArray[np.intp] | None = field(default=None, compare=False)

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


def create_label_parser(labels: Sequence[str]) -> Callable[[str], int | None]:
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


def join_cells(note_format: NoteFormat, values: Sequence[str]) -> Note:
    """Return a row's note: a record if it has further columns, and an empty string if it has no value."""
    if len(values) == 1:
        return "" if is_missing(values[0]) else normalise_text(values[0])
    record = create_record(get_declarations(note_format), values)
    has_value = any(cell.text not in ("", DESTROYED_TEXT) for cell in record.cells)
    return record if has_value or record.text not in ("", DESTROYED_TEXT) else ""


def _list_columns(note_format: NoteFormat) -> list[str]:
    if not note_format.text_columns or note_format.label_column in note_format.text_columns:
        raise InputError(
            f"text_columns is {list(note_format.text_columns)}; expected at least one column, "
            f"and not the label column {note_format.label_column!r}"
        )
    return [note_format.label_column, *note_format.text_columns]


def report_invalid_rows(path: Path, problem: str, row_numbers: Sequence[int], note_count: int) -> str:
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


class _NoteParser:
    """Accumulates the notes of consecutive parts of one file."""

    def __init__(self, path: Path, labels: Sequence[str], note_format: NoteFormat) -> None:
        self._path, self._labels, self._note_format = path, labels, note_format
        self._parse_label = parse_label = create_label_parser(labels)
        columns = _list_columns(note_format)
        self._table = TableParser(
            path, columns, lambda values: parse_label(values[0]) not in (None, -1), text_index=1
        )
        self._units_row = UnitsRow(path, get_declarations(note_format), text_index=1)
        self._select_other_columns(Row(0, []))
        self._notes = NoteStore()
        self._label_indices, self._keys, self._invalid_row_numbers = array("i"), array("q"), array("i")
        self._row_count, self._first_problem, self._ends_in_note = 0, "", False
        self._value_counts, self._problem_counts = Counter[str](), Counter[tuple[str, str]]()

    def _select_other_columns(self, first_row: Row) -> None:
        self._date_columns = DateColumns(self._path, _list_columns(self._note_format)[:2], first_row)
        self._identifiers = IdentifierColumns(self._note_format.id_column, first_row.header, first_row.cells)

    def add_text(self, text: str, is_final: bool = False) -> None:
        cells: list[Cell] = []
        for row in self._units_row.apply_units(self._table.parse_text(text, is_final)):
            note = self._add_row(row)
            self._row_count, self._ends_in_note = self._row_count + 1, note is not None
            if isinstance(note, Record):
                cells += note.cells
        for cell, count in Counter(cells).items():
            self._value_counts[cell.column] += count * bool(cell.text)
            if cell.problem:
                self._problem_counts[cell.column, cell.problem] += count

    def build_notes(self, report_progress: Callable[[], None]) -> Notes:
        """Return the notes as if the file ended here. More text can be added afterwards."""
        if not self._table.has_pending_text:
            return self._finish_file(report_progress)
        # Later text may change the last row, so a copy reads it. The copy inherits the parsed dates.
        with suppress(AmbiguousOrderError):
            self._date_columns.compute_timestamps(report_progress)
        return copy.deepcopy(self)._finish_file(report_progress)

    def _add_row(self, row: Row) -> Note | None:
        if not row.problem:
            label, *values = row.values
            note, label_index = join_cells(self._note_format, values), self._parse_label(label)
            if not note or label_index is None or is_totals_row(row, values[0], label):
                return None
            if label_index >= 0:
                if not self._keys:
                    self._select_other_columns(row)
                self._notes.append_note(note)
                self._label_indices.append(label_index)
                self._keys.append(hash((note, label_index)))
                self._date_columns.add_row(row.cells)
                self._identifiers.add_row(row.cells)
                return note
        if not self._first_problem:
            self._first_problem = row.problem or _describe_unknown_label(label, values[0], self._labels)
        self._invalid_row_numbers.append(row.number)
        return None

    def _finish_file(self, report_progress: Callable[[], None]) -> Notes:
        self.add_text("", is_final=True)
        note_count, problems = len(self._notes), []
        if self._first_problem:
            problems.append(
                report_invalid_rows(self._path, self._first_problem, self._invalid_row_numbers, note_count)
            )
        problems += self._report_unusable_columns()
        if self._note_format.id_column and note_count and not self._identifiers.id_column:
            problems.append(
                f"{self._path}: the header lacks id_column {self._note_format.id_column!r}, so its rows "
                "neither replace other rows of their visits nor are replaced"
            )
        if self._note_format.id_column and 2 * self._identifiers.rounded_count > note_count:
            problems.append(
                f"{self._path}: the values of id_column look rounded by a spreadsheet, so its rows neither "
                "replace other rows of their visits nor are replaced; start each value with a letter"
            )
        try:
            timestamps = self._date_columns.compute_timestamps(report_progress)
        except AmbiguousOrderError as error:
            timestamps, problems = {}, [*problems, str(error)]
        visit_ids, identifiers = self._identifiers.build_keys()
        revisions, unordered_count = self._identifiers.build_revisions(timestamps.keys())
        if unordered_count:
            problems.append(
                f"{self._path}: cannot tell which row is the newest for {unordered_count} visits, because a "
                "revision is unreadable or ambiguous; write integers, or times as YYYY-MM-DD HH:MM"
            )
        return Notes(
            self._notes.view_notes(),
            LazySequence(note_count, self._label_indices.__getitem__),
            self._row_count - note_count,
            problems,
            self._ends_in_note,
            timestamps,
            np.array(self._keys, np.int64),
            identifiers,
            self._date_columns.has_visit_dates,
            self._identifiers.id_column,
            visit_ids,
            revisions,
        )

    def _report_unusable_columns(self) -> list[str]:
        """Name each column with too many unusable values for typing errors."""
        totals = self._value_counts
        return [
            f"{self._path}, column {column!r}: {count} of {totals[column]} values are not used ({problem}); "
            "check the column's unit and format"
            for (column, problem), count in self._problem_counts.items()
            if count > max(_TOLERATED_INVALID_ROW_COUNT, _TOLERATED_INVALID_ROW_FRACTION * totals[column])
        ]


@dataclass
class _ParsedPrefix:
    parser: _NoteParser
    decoder: TextDecoder
    hasher: blake3 = field(default_factory=blake3)
    byte_count: int = 0
    ends_in_line_break: bool = False
    # Raised only once the whole file is decoded, because a wrong encoding is the more specific cause.
    header_error: InputError | None = None

    def matches_file(self, file: BinaryIO, report_progress: Callable[[], None]) -> bool:
        """Read `byte_count` bytes, and return whether they are the parsed ones."""
        hasher = blake3()
        while chunk := file.read(min(_HASH_CHUNK_BYTES, self.byte_count - file.tell())):
            hasher.update(chunk)
            report_progress()
        return hasher.digest() == self.hasher.digest()

    def add_bytes(self, chunk: bytes, is_final: bool = False) -> None:
        self.hasher.update(chunk)
        self.byte_count += len(chunk)
        if text := self.decoder.decode_bytes(chunk, is_final):
            self.ends_in_line_break = text.endswith(("\n", "\r"))
        try:
            if not self.header_error:
                self.parser.add_text(text)
        except InputError as error:
            self.header_error = error


class NoteReader:
    """Reads one file repeatedly. While the earlier content is a prefix of the file, parses only the rest."""

    def __init__(self, path: Path, labels: Sequence[str], note_format: NoteFormat) -> None:
        # As of the last read, even if that failed.
        self.ends_in_line_break = False
        self._path, self._labels, self._note_format = path, labels, note_format
        self._prefix: _ParsedPrefix | None = None

    def read_notes(self, on_progress: ProgressCallback = ignore_progress) -> Notes:
        path, encoding = self._path, self._note_format.encoding
        self.ends_in_line_break = False
        if path.suffix.lower() in WORKBOOK_SUFFIXES:
            content = read_table_text(path, encoding, _list_columns(self._note_format)).encode()
            return self.read_content(content, on_progress)
        with open_checked_file(path) as file:
            return self._parse_file(file, os.fstat(file.fileno()).st_size, encoding, on_progress)

    def read_content(self, content: bytes, on_progress: ProgressCallback = ignore_progress) -> Notes:
        """Read UTF-8 `content` as if the file had it."""
        return self._parse_file(io.BytesIO(content), len(content), "utf-8", on_progress)

    def _parse_file(self, file: BinaryIO, size: int, encoding: str, on_progress: ProgressCallback) -> Notes:
        def report_progress() -> None:
            on_progress(f"reading {self._path.name}", prefix.byte_count if prefix else 0, size)

        # A prefix is not resumable after an error in the middle of a chunk.
        prefix, self._prefix = self._prefix, None
        if prefix and not prefix.matches_file(file, report_progress):
            prefix = None
            file.seek(0)
        prefix = prefix or _ParsedPrefix(
            _NoteParser(self._path, self._labels, self._note_format), TextDecoder(encoding, str(self._path))
        )
        while chunk := file.read(_PARSE_CHUNK_BYTES):
            prefix.add_bytes(chunk)
            report_progress()
        prefix.add_bytes(b"", is_final=True)
        # A shorter prefix may be the start of a byte-order mark.
        self._prefix = prefix if prefix.byte_count >= len(codecs.BOM_UTF8) else None
        self.ends_in_line_break = prefix.ends_in_line_break
        if prefix.header_error:
            raise prefix.header_error.with_traceback(None)
        return prefix.parser.build_notes(report_progress)


def parse_notes(
    path: Path,
    content: str,
    labels: Sequence[str],
    note_format: NoteFormat,
    on_progress: ProgressCallback = ignore_progress,
) -> Notes:
    return NoteReader(path, labels, note_format).read_content(content.encode(), on_progress)


def read_notes(path: Path, labels: Sequence[str], note_format: NoteFormat) -> Notes:
    """Return the notes as lists."""
    notes = NoteReader(path, labels, note_format).read_notes()
    return replace(notes, texts=list(notes.texts), label_indices=list(notes.label_indices))
