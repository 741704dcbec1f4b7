"""Moves a note's measurements to their columns, and passes its words through the closed vocabulary."""

import re
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Final, NamedTuple

import msgspec

from peermoe.columns.categories import is_capitalised_throughout, is_identifying_column
from peermoe.columns.cells import DESTROYED_TEXT, format_in_declared_unit
from peermoe.columns.declaration import Column
from peermoe.columns.mentions import MentionReader
from peermoe.columns.record import Cell, Note, Record, format_note, get_text
from peermoe.columns.vital_signs import CODE_COLUMN, has_unread_critical_value, list_implicit_columns
from peermoe.text import FilteredText, Readability, TextFilter, Vocabulary
from peermoe.text.emergency_list import search_emergency_terms

# The name of the free text in a network without columns.
TEXT_FIELD: Final = "text"
_NUMBER_PATTERN: Final = re.compile(r"(?<![\w./-])\d{3,18}(?:\.\d{1,3})?(?![\w/%-]|\.\d)")
# Without a vocabulary to list the codes: those of SNOMED CT, and the long ones of ICD-9.
_CODE_PATTERN: Final = re.compile(r"\d{6,}|\d{3}\.\d\d")
_REPEATED_PUNCTUATION_PATTERN: Final = re.compile(r"(?<=[.,;|])(?: ?[.,;|])+")


class ImplicitCells(Enum):
    """What becomes of the free text's vital signs and codes that have no declared column."""

    NONE = auto()
    # They stay in the text. A prediction also gets the vital signs as cells, to check them.
    COPIED = auto()
    MOVED = auto()


class Removal(NamedTuple):
    field: str
    is_cell: bool
    result: FilteredText
    may_hide_finding: bool


@dataclass
class NoteReport:
    removals: list[Removal] = field(default_factory=list)
    # The column and the problem of each cell without a usable measurement.
    unusable_cells: list[tuple[str, str]] = field(default_factory=list)
    # The columns for which the free text may have a critical value that was not read.
    unread_columns: list[str] = field(default_factory=list)


class NoteFilter:
    """Thread-safe. Without `reads_records`, a filtered note is a string."""

    def __init__(
        self,
        vocabulary: Vocabulary,
        columns: Sequence[Column],
        reads_records: bool,
        implicit_cells: ImplicitCells = ImplicitCells.NONE,
    ) -> None:
        self.text_field = columns[0].name if columns else TEXT_FIELD
        self._text_filter = TextFilter(vocabulary)
        self._columns = {column.name: column for column in columns[1:]}
        self._implicit_cells = implicit_cells
        implicit_columns = list_implicit_columns(columns[1:]) if implicit_cells != ImplicitCells.NONE else []
        moved_columns = implicit_columns if implicit_cells is ImplicitCells.MOVED else []
        self._mention_reader = (
            MentionReader(columns[1:], moved_columns) if columns[1:] or moved_columns else None
        )
        self._copying_reader = (
            MentionReader((), implicit_columns) if implicit_columns != moved_columns else None
        )
        self._codes = frozenset(filter(_NUMBER_PATTERN.fullmatch, vocabulary.additions))
        self._has_unlisted_codes = not vocabulary.is_closed
        self._reads_records = reads_records and bool(self._columns)

    def filter_note(self, note: Note) -> Note:
        return self._filter_fields(
            self._read_mentions(note), lambda text, _: self._text_filter.filter_text(text)
        )

    def _read_mentions(self, note: Note, unread_columns: list[str] | None = None) -> Note:
        if not self._mention_reader:
            return note
        # Without declared columns, a clinic's further columns are appended to the filtered text.
        record = self._mention_reader.read_note(note if self._columns else get_text(note), unread_columns)
        if self._implicit_cells is not ImplicitCells.MOVED:
            return record
        text, cells = record.text, list(record.implicit_cells)

        def move_code(match: re.Match[str]) -> str:
            if match[0] in self._codes or (self._has_unlisted_codes and _CODE_PATTERN.fullmatch(match[0])):
                cells.append(Cell(CODE_COLUMN, match[0], codes=(match[0],)))
                return ";"
            return match[0]

        if self._codes or self._has_unlisted_codes:
            text = _NUMBER_PATTERN.sub(move_code, text)
        if cells:
            # An encoder would read the layout of the removed values from their separators.
            text = _REPEATED_PUNCTUATION_PATTERN.sub("", text).strip(" .,;|")
        return Record(text, _get_cells(record if self._columns else note), tuple(cells))

    def read_notes(self, notes: Sequence[Note]) -> tuple[list[Note], dict[int, NoteReport]]:
        """Return each result of `filter_note`, and by row what those lack."""
        results, reports = [], defaultdict[int, NoteReport](NoteReport)

        def read_field(text: str, cell: Cell | None) -> str:
            result = self._text_filter.read_text(text)
            if text == DESTROYED_TEXT and cell is None:
                result = FilteredText(text, (text,), readability=Readability.UNREADABLE)
            if (result.unknown_words or result.has_removed_identifier) and not (cell and cell.problem):
                name = cell.column if cell else self.text_field
                reports[row].removals.append(
                    Removal(name, bool(cell), result, _may_hide_finding(text, result, cell))
                )
            return result.text

        for row, note in enumerate(notes):
            unread_columns: list[str] = []
            note = self._read_mentions(note, unread_columns)
            if self._copying_reader:
                copy = self._copying_reader.read_note(get_text(note), unread_columns)
                note = Record(get_text(note), _get_cells(note), copy.implicit_cells)
            if self._implicit_cells is not ImplicitCells.NONE and has_unread_critical_value(get_text(note)):
                unread_columns.append(self.text_field)
            if unread_columns:
                reports[row].unread_columns = [
                    name if name in self._columns else self.text_field for name in unread_columns
                ]
            if isinstance(note, Record) and (
                cells := [(c.column, c.problem) for c in note.cells if c.problem]
            ):
                reports[row].unusable_cells = cells
            results.append(self._filter_fields(note, read_field))
        return results, dict(reports)

    def _filter_fields(self, note: Note, filter_field: Callable[[str, Cell | None], str]) -> Note:
        """Column names are configuration and values are not prose, so only words are filtered."""
        if isinstance(note, str):
            return filter_field(note, None)
        cells = [
            self._filter_cell(cell, filter_field) if cell.words or cell.problem else cell
            for cell in note.cells
        ]
        if self._columns and not self._reads_records:
            cells = [format_in_declared_unit(cell, self._columns[cell.column]) for cell in cells]
        record = Record(filter_field(note.text, None), tuple(cells), note.implicit_cells)
        if self._reads_records:
            return record
        text = format_note(record, bool(self._columns))
        return Record(text, (), note.implicit_cells) if note.implicit_cells else text

    def _filter_cell(self, cell: Cell, filter_field: Callable[[str, Cell], str]) -> Cell:
        if cell.is_category and is_capitalised_throughout(cell.words):
            # `Orange` and `True` are also surnames.
            lower_case = cell.words.lower()
            if self._text_filter.filter_text(lower_case) == lower_case:
                return cell
        prose = cell.text if cell.problem else cell.words
        words = filter_field(prose, cell)
        text = (cell.text.removesuffix(prose) + words).rstrip()
        # A category's code is its text, and so must not outlast a removal.
        codes = cell.codes if cell.is_prose or words == prose else ()
        return msgspec.structs.replace(cell, text=text, words=cell.words and words, codes=codes)


def _get_cells(note: Note) -> tuple[Cell, ...]:
    return () if isinstance(note, str) else note.cells


def _may_hide_finding(text: str, result: FilteredText, cell: Cell | None) -> bool:
    is_ambiguous = result.unknown_words or result.readability is Readability.PARTIAL
    if cell and (cell.is_category or is_identifying_column(cell.column) or not is_ambiguous):
        return cell.is_category
    # `Mr Jones Found down` may be a name, and so is removed.
    return result.readability is not Readability.READABLE or bool(
        search_emergency_terms(text) - search_emergency_terms(result.text)
    )
