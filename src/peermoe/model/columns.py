"""Structured columns travel inside a note's text, so that a trainer takes one string per note.

A note is its free text, followed by `SEPARATOR`, the name, a space and the value of each further column.
The separator is whitespace to `str.split`, so a model that ignores it reads `Chest pain heartrate 112`.
"""

import re
from collections.abc import Sequence
from typing import Final

SEPARATOR: Final = "\x1f"
# The value of a column that a note does not mention. An empty string is a value that was not recorded.
ABSENT: Final = None


def join_columns(columns: Sequence[str], values: Sequence[str | None]) -> str:
    """`columns[0]` names the free text. Without `columns`, `values` is the free text alone."""
    text, *cells = (value and value.replace(SEPARATOR, " ") for value in values)
    fields = (f"{name} {cell}" for name, cell in zip(columns[1:], cells, strict=True) if cell is not ABSENT)
    return SEPARATOR.join([text or "", *fields])


def split_columns(columns: Sequence[str], note: str) -> tuple[str, list[str | None]]:
    """Return the free text and the value of each of `columns[1:]`.

    In a plain text, a column's name followed by a number gives that column's value.
    """
    values: dict[str, str | None] = dict.fromkeys(columns[1:], ABSENT)
    text, *fields = note.split(SEPARATOR) if values else (note,)
    for field in fields:
        # The longest name wins, because one name can start with another.
        names = [name for name in values if field.startswith(f"{name} ")]
        if names:
            name = max(names, key=len)
            values[name] = field[len(name) + 1 :]
        else:
            text += f" {field}"
    for name in () if fields else reversed(values):
        for match in list(re.finditer(rf"(?i)\s{re.escape(name)} (-?\d+(?:\.\d+)?)(?!\S)", text))[-1:]:
            text, values[name] = text[: match.start()] + text[match.end() :], match[1]
    return text, list(values.values())
