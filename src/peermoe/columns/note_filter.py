"""Moves a note's measurements to their columns, and passes its words through the closed vocabulary."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import msgspec

from peermoe.columns.categories import is_capitalised_throughout, is_identifying_column
from peermoe.columns.cells import DESTROYED_TEXT, format_in_declared_unit
from peermoe.columns.declaration import Column
from peermoe.columns.mentions import MentionReader
from peermoe.columns.record import Cell, Note, Record, format_note
from peermoe.text import FilteredText, Readability, TextFilter, Vocabulary
from peermoe.text.emergency_list import search_emergency_terms

# The name of the free text in a network without columns.
TEXT_FIELD: Final = "text"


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

    def __init__(self, vocabulary: Vocabulary, columns: Sequence[Column], reads_records: bool) -> None:
        self.text_field = columns[0].name if columns else TEXT_FIELD
        self._text_filter = TextFilter(vocabulary)
        self._columns = {column.name: column for column in columns[1:]}
        self._mention_reader = MentionReader(columns[1:]) if self._columns else None
        self._reads_records = reads_records and bool(self._columns)

    def filter_note(self, note: Note) -> Note:
        note = self._mention_reader.read_note(note) if self._mention_reader else note
        return self._filter_fields(note, lambda text, _: self._text_filter.filter_text(text))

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
            if self._mention_reader:
                unread_columns: list[str] = []
                note = self._mention_reader.read_note(note, unread_columns)
                if unread_columns:
                    reports[row].unread_columns = unread_columns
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
        record = Record(filter_field(note.text, None), tuple(cells))
        return record if self._reads_records else format_note(record, bool(self._columns))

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


def _may_hide_finding(text: str, result: FilteredText, cell: Cell | None) -> bool:
    is_ambiguous = result.unknown_words or result.readability is Readability.PARTIAL
    if cell and (cell.is_category or is_identifying_column(cell.column) or not is_ambiguous):
        return cell.is_category
    # `Mr Jones Found down` may be a name, and so is removed.
    return result.readability is not Readability.READABLE or bool(
        search_emergency_terms(text) - search_emergency_terms(result.text)
    )
