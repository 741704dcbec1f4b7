"""A clinic's note format together with the network's column declarations."""

from peermoe.columns import Column
from peermoe.columns.migration import resolve_column
from peermoe.config import NoteFormat


class BoundFormat(NoteFormat, frozen=True):
    # One for each of `text_columns`.
    declarations: tuple[Column, ...] = ()


def get_declarations(note_format: NoteFormat) -> tuple[Column, ...]:
    if isinstance(note_format, BoundFormat):
        return note_format.declarations
    return tuple(map(resolve_column, note_format.text_columns))
