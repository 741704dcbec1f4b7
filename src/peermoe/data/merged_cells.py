"""Applies a worksheet's merged ranges, of which a workbook stores only the first cell's value."""

import csv
import io
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple
from xml.parsers import expat

from peermoe.columns.quantities import identify_column
from peermoe.data.table import find_header, normalise_name
from peermoe.data.visits import is_visit_identifier
from peermoe.errors import InputError
from peermoe.text_files import check_file_size


class MergedRange(NamedTuple):
    reference: str
    row_numbers: range
    column_indices: range


def read_merged_ranges(sheet: Any) -> list[MergedRange]:
    """openpyxl omits them in read-only mode, and otherwise keeps every cell in memory."""
    from openpyxl.worksheet.cell_range import CellRange

    ranges = []

    def add_element(name: str, attributes: dict[str, str]) -> None:
        if name.endswith("mergeCell"):
            left, top, right, bottom = CellRange(attributes["ref"]).bounds
            ranges.append(MergedRange(attributes["ref"], range(top, bottom + 1), range(left - 1, right)))

    parser = expat.ParserCreate()
    parser.StartElementHandler = add_element
    with sheet._get_source() as source:
        parser.ParseFile(source)
    return ranges


def _have_equal_units(first_column: str, second_column: str) -> bool:
    first, second = identify_column(first_column).quantity, identify_column(second_column).quantity
    return bool(first and second and first.units == second.units)


class _RangeFiller:
    def __init__(self, path: Path, header: list[str], header_number: int, columns: Sequence[str]) -> None:
        self._path, self._header, self._header_number = path, header, header_number
        names = set(map(normalise_name, columns))
        self._read_indices = {index for index, name in enumerate(header) if normalise_name(name) in names}
        # column index -> the last range in that column, and its value
        self._ranges: dict[int, tuple[MergedRange, str]] = {}
        self._header_ranges: list[MergedRange] = []

    def add_range(self, merged: MergedRange, cells: list[str]) -> None:
        start, stop = merged.column_indices.start, merged.column_indices.stop
        if merged.row_numbers.start > self._header_number:
            value = cells[start] if start < len(cells) else ""
            self._ranges |= dict.fromkeys(range(start, min(stop, len(self._header))), (merged, value))
        elif start in self._read_indices:
            self._header_ranges.append(merged)

    def fill_row(self, number: int, cells: list[str]) -> None:
        covered = {
            index: (merged, value)
            for index, (merged, value) in self._ranges.items()
            if number in merged.row_numbers
            and (number, index) != (merged.row_numbers.start, merged.column_indices.start)
        }
        # Some programs keep a covered cell's earlier value, which is not displayed.
        for index in covered:
            cells[index] = ""
        for merged in self._header_ranges:
            if "".join(cells[merged.column_indices.start + 1 : merged.column_indices.stop]).strip():
                raise self._create_error(number, merged, "give one name to several columns with values")
        # Without a value of its own, the row only adds height to the one above.
        if not any(cells[index].strip() for index in self._read_indices):
            return
        for index, (merged, value) in covered.items():
            start = merged.column_indices.start
            if index == start and value and is_visit_identifier(self._header[index]):
                raise self._create_error(number, merged, "spread one visit over several rows")
            if index == start or self._is_shared_value(merged, index, cells):
                cells[index] = value

    def _is_shared_value(self, merged: MergedRange, index: int, cells: list[str]) -> bool:
        """`62/30` may span two pressures. A section's title spans columns too, but is alone in its row."""
        if (start := merged.column_indices.start) in self._read_indices:
            return _have_equal_units(self._header[start], self._header[index])
        others = [
            other for other, cell in enumerate(cells) if cell.strip() and other not in merged.column_indices
        ]
        if self._read_indices.isdisjoint(others):
            return False
        # A summary's caption starts its row, and has one count beside it.
        is_count = cells[others[0]].isdigit() and not identify_column(self._header[others[0]]).quantity
        return not (start == 0 and len(others) == 1 and is_count)

    def _create_error(self, number: int, merged: MergedRange, effect: str) -> InputError:
        return InputError(
            f"{self._path}, row {number}: the merged cells {merged.reference} {effect}; "
            "unmerge them, so that each visit has one row and each column has one name"
        )


def fill_sheet(path: Path, content: str, ranges: Sequence[MergedRange], columns: Sequence[str]) -> str:
    """Return the CSV `content` with `ranges` applied. Raises MissingHeaderError or InputError.

    Rows get the header's width, because another width suggests a value that was split for lack of quotes.
    """
    header_number, delimiter, header = find_header(path, io.StringIO(content, newline=""), columns)
    filler, ranges_by_row = _RangeFiller(path, header, header_number, columns), defaultdict(list)
    for merged in ranges:
        ranges_by_row[merged.row_numbers.start].append(merged)
    # The sheet has a delimited file's lines in its first column.
    if delimiter != "," and len(header) > 1:
        return content
    output = io.StringIO(newline="")
    writer = csv.writer(output)
    for number, line in enumerate(io.StringIO(content, newline=""), 1):
        if number < header_number or len(line) > csv.field_size_limit():
            output.write(line)
            continue
        cells = next(csv.reader([line]))
        cells += [""] * (len(header) - len(cells))
        for merged in ranges_by_row.get(number, ()):
            filler.add_range(merged, cells)
        if ranges and number > header_number:
            filler.fill_row(number, cells)
        writer.writerow(cells if "".join(cells[len(header) :]).strip() else cells[: len(header)])
        check_file_size(path, output.tell())
    return output.getvalue()
