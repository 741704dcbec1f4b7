"""Converts an Excel workbook to CSV text, so that one parser reads every export."""

import csv
import io
import warnings
import zipfile
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any

from peermoe.data.merged_cells import MergedRange, fill_sheet, read_merged_ranges
from peermoe.data.number_format import format_number
from peermoe.data.table import MissingHeaderError, parse_table
from peermoe.errors import InputError
from peermoe.text_files import check_file_size, read_text

WORKBOOK_SUFFIXES = (".xlsx", ".xlsm")
# Marks a formula whose result the writer did not store. XML cannot contain this character.
_UNCALCULATED = "\uffff"


def _iterate_sheets(path: Path, *, data_only: bool) -> Iterator[Any]:
    import openpyxl  # Imported on demand: it adds 10 MB to a process, and few clinics need it.

    with closing(
        openpyxl.load_workbook(path, read_only=True, data_only=data_only, rich_text=True)
    ) as workbook:
        for sheet in workbook.worksheets:
            # Some writers store wrong dimensions, to which the reader would truncate or pad every row.
            sheet.reset_dimensions()
            yield sheet


def _format_cell(cell: Any, inline_runs: Mapping[tuple[int, int], Any]) -> str:
    """Return what a spreadsheet saves as CSV, except that dates are in ISO 8601, which is unambiguous."""
    value = (
        inline_runs.get((cell.row, cell.column), cell.value) if isinstance(cell.value, str) else cell.value
    )
    if isinstance(value, bool):
        return str(value).upper()
    if isinstance(value, int | float):
        return format_number(value, cell.number_format)
    if isinstance(value, list):
        # Runs with fonts of their own. A struck-out `no` would otherwise negate a finding.
        value = "".join(str(run) for run in value if not getattr(run, "font", cell.font).strike)
    elif isinstance(value, str) and cell.font.strike:
        value = None
    text = "" if value is None else str(value)
    if "_x" in text:
        from openpyxl.utils.escape import unescape

        # An escape such as `_x000D_` is one UTF-16 code unit.
        text = unescape(text).encode("utf-16", "surrogatepass").decode("utf-16", "replace")
    # U+2028 keeps a cell's line breaks while each sheet row stays one line, so row numbers match.
    return "\u2028".join(text.splitlines())


def _read_inline_runs(sheet: Any) -> dict[tuple[int, int], Any]:
    """A read-only sheet keeps the fonts of shared strings only. Its parser can keep those of inline ones."""
    from openpyxl.worksheet._reader import WorkSheetParser

    with sheet._get_source() as source:
        if b"strike" not in source.read():
            return {}
    with sheet._get_source() as source:
        rows = WorkSheetParser(source, sheet._shared_strings, data_only=True, rich_text=True).parse()
        cells = (cell for _, row in rows for cell in row if isinstance(cell["value"], list))
        return {(cell["row"], cell["column"]): cell["value"] for cell in cells}


def _convert_sheet(path: Path, sheet: Any) -> str:
    # Found on demand, because that takes another pass over the file.
    formulas: set[str] | None = None
    content = io.StringIO(newline="")
    writer, inline_runs = csv.writer(content), _read_inline_runs(sheet)
    for row in sheet.rows:
        texts = [_format_cell(cell, inline_runs) for cell in row]
        for index, cell in enumerate(row):
            # A stored cell without a value or a type is either only styled or an uncalculated formula.
            if cell.value is None and cell.data_type == "n" and hasattr(cell, "coordinate"):
                formulas = _find_formulas(path, sheet.title) if formulas is None else formulas
                texts[index] = _UNCALCULATED * (cell.coordinate in formulas)
        writer.writerow(texts)
        check_file_size(path, content.tell())
    return content.getvalue()


def _find_formulas(path: Path, title: str) -> set[str]:
    sheets = (sheet for sheet in _iterate_sheets(path, data_only=False) if sheet.title == title)
    return {
        cell.coordinate for sheet in sheets for row in sheet.rows for cell in row if cell.data_type == "f"
    }


def _check_formulas(path: Path, content: str, columns: Sequence[str]) -> None:
    for row in parse_table(path, content, columns) if _UNCALCULATED in content else ():
        if _UNCALCULATED in row.values:
            raise InputError(
                f"{path}, row {row.number}: column {columns[row.values.index(_UNCALCULATED)]!r} has a "
                "formula without a stored result; open the workbook in a spreadsheet program and save it"
            )


def _convert_sheets(path: Path) -> dict[str, tuple[str, list[MergedRange]]]:
    try:
        with zipfile.ZipFile(path) as archive:
            check_file_size(path, sum(member.file_size for member in archive.infolist()))
        with warnings.catch_warnings(action="ignore"):
            return {
                sheet.title: (_convert_sheet(path, sheet), read_merged_ranges(sheet))
                for sheet in _iterate_sheets(path, data_only=True)
            }
    except InputError:
        raise
    except Exception as error:  # openpyxl has no common base class for the errors of a damaged file.
        raise InputError(
            f"cannot read {path} as a workbook ({type(error).__name__}); save it again without a password"
        ) from None


def read_table_text(path: Path, encoding: str, columns: Sequence[str]) -> str:
    """Return a text file's content, or as CSV the one sheet of a workbook that has `columns`."""
    if path.suffix.lower() not in WORKBOOK_SUFFIXES:
        return read_text(path, encoding)
    sheets, tables = _convert_sheets(path), {}
    for title, (content, ranges) in sheets.items():
        try:
            tables[title] = fill_sheet(path, content, ranges, columns)
        except MissingHeaderError:
            continue
        _check_formulas(path, tables[title], columns)
    if len(tables) > 1:
        raise InputError(
            f"{path} has {len(tables)} sheets with the columns {', '.join(map(repr, columns))}; "
            "save each sheet as its own file"
        )
    # Without a match, parsing the first sheet reports the missing columns.
    return next(iter(tables.values() or [content for content, _ in sheets.values()]), "")
