"""Typed records: a note's free text with its parsed structured columns. See docs/columns.md."""

from peermoe.columns.cells import create_record, is_missing, parse_cell
from peermoe.columns.declaration import Column
from peermoe.columns.record import (
    Cell,
    Note,
    Record,
    count_characters,
    format_note,
    get_text,
    join_words,
)

__all__ = [
    "Cell",
    "Column",
    "Note",
    "Record",
    "count_characters",
    "create_record",
    "format_note",
    "get_text",
    "is_missing",
    "join_words",
    "parse_cell",
]
