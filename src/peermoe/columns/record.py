"""A row as it travels from a reader to a model."""

from typing import Final

import msgspec

# Precedes each column in the string that a custom model gets. It is whitespace to `str.split`.
SEPARATOR: Final = "\x1f"

# Why a model does not use a cell's value.
UNREADABLE_VALUE: Final = "unreadable_value"
IMPLAUSIBLE_VALUE: Final = "implausible_value"
INCOMPATIBLE_UNIT: Final = "incompatible_unit"
UNTRAINED_VALUE: Final = "untrained_value"
UNFITTED_COLUMN: Final = "unfitted_column"


class Cell(msgspec.Struct, frozen=True, gc=False, cache_hash=True):
    """Equal cells are usually one object, so a record costs one pointer per column."""

    column: str
    # The normalised spelling, which parses to this cell again. Empty if no value was recorded.
    text: str
    value: float | None = None
    # The unit of `value`: its quantity's base unit, or in a column of no known quantity the declared or
    # written one. Empty if nothing determines it.
    unit: str = ""
    # The suffix of `text` that is read as prose: a category, or a remark after the value.
    words: str = ""
    problem: str | None = None
    # Whether `words` are one of a set of values, in which capitals mark no name.
    is_category: bool = False
    # Whether the column has the type `text`, in which a new phrase is no new category.
    is_prose: bool = False
    # Whether `value` is right only if this site's numbers are on the network's scale.
    has_assumed_unit: bool = False
    # Identifiers that a model must compare exactly: those of a column of codes, or a category with a digit.
    codes: tuple[str, ...] = ()


class Record(msgspec.Struct, frozen=True, gc=False):
    text: str
    # A column that a plain text does not mention has no cell.
    cells: tuple[Cell, ...]
    # The free text's vital signs and codes that have no declared column. Only the shipped models get any.
    implicit_cells: tuple[Cell, ...] = ()


Note = str | Record


def get_text(note: Note) -> str:
    return note if isinstance(note, str) else note.text


def is_empty_text(note: Note) -> bool:
    if isinstance(note, str):
        # `format_note` writes a column without a value as its name and a space.
        text, *fields = note.split(SEPARATOR)
        return not any(map(str.isalnum, text)) and all(field.endswith(" ") for field in fields)
    return is_empty_text(note.text) and not any(cell.text for cell in note.cells + note.implicit_cells)


def count_characters(note: Note) -> int:
    if isinstance(note, str):
        return len(note)
    return len(note.text) + sum([len(cell.column) + len(cell.text) for cell in note.cells])


def join_words(note: Note) -> str:
    """Return the free text, followed by the prose of each cell after the name of its column."""
    if isinstance(note, str):
        return note
    return " | ".join([note.text, *[f"{cell.column} {cell.words}" for cell in note.cells if cell.words]])


def format_note(note: Note, has_columns: bool) -> str:
    """Return the string for a model that reads no records. `has_columns`: the network declares columns."""
    if isinstance(note, str):
        return note
    fields = [f"{cell.column} {cell.text}" for cell in note.cells if has_columns or cell.text]
    return SEPARATOR.join([note.text, *fields]) if has_columns else " ".join([note.text, *fields]).lstrip()
