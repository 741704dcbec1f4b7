"""One parsed row of a table."""

from collections.abc import Sequence
from typing import NamedTuple


class Title(NamedTuple):
    """The last non-empty row above a header."""

    number: int = 0
    values: Sequence[str] = ()
    cells: Sequence[str] = ()


class Row(NamedTuple):
    # The row's first line, counted as an editor does.
    number: int
    values: list[str]
    # The first non-empty cell of any column, where a totals row has its caption.
    first_cell: str = ""
    # Why the row cannot be read, in which case `values` is empty.
    problem: str | None = None
    # All of the table's columns, and the row's cell in each.
    header: Sequence[str] = ()
    cells: Sequence[str] = ()
    # Set only in the first row after a header.
    title: Title | None = None
    # The row's source if that is one line, and its number of cells before padding.
    line: str = ""
    field_count: int = 0
