"""One parsed row of a table."""

from collections.abc import Sequence
from typing import NamedTuple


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
    is_after_header: bool = False
    # If `is_after_header`: the values and the cells of the last non-empty row above that header.
    title_values: Sequence[str] = ()
    title_cells: Sequence[str] = ()
    title_number: int = 0
    # The row's source if that is one line, and its number of cells before padding.
    line: str = ""
    field_count: int = 0
