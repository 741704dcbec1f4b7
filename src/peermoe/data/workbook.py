"""Converts an Excel workbook to CSV text, so that one parser reads every export."""

import csv
import io
import warnings
import zipfile
from collections.abc import Iterable, Sequence
from contextlib import closing
from pathlib import Path

from peermoe.data.table import MissingHeaderError, find_header
from peermoe.errors import InputError
from peermoe.text_files import check_file_size, read_text

WORKBOOK_SUFFIXES = (".xlsx", ".xlsm")


def _convert_sheet(path: Path, rows: Iterable[Sequence[object]]) -> str:
    content = io.StringIO(newline="")
    writer = csv.writer(content)
    for row in rows:
        # U+2028 keeps a cell's line breaks while each sheet row stays one line, so row numbers match.
        writer.writerow("" if cell is None else "\u2028".join(str(cell).splitlines()) for cell in row)
        check_file_size(path, content.tell())
    return content.getvalue()


def _convert_sheets(path: Path) -> dict[str, str]:
    import openpyxl  # Imported on demand: it adds 10 MB to a process, and few clinics need it.

    try:
        with zipfile.ZipFile(path) as archive:
            check_file_size(path, sum(member.file_size for member in archive.infolist()))
        with (
            warnings.catch_warnings(action="ignore"),
            closing(openpyxl.load_workbook(path, read_only=True, data_only=True)) as workbook,
        ):
            for sheet in workbook.worksheets:
                # Some writers store wrong dimensions, to which the reader would truncate or pad every row.
                sheet.reset_dimensions()
            return {sheet.title: _convert_sheet(path, sheet.values) for sheet in workbook.worksheets}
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
    for title, content in sheets.items():
        try:
            find_header(path, io.StringIO(content, newline=""), columns)
        except MissingHeaderError:
            continue
        tables[title] = content
    if len(tables) > 1:
        raise InputError(
            f"{path} has {len(tables)} sheets with the columns {', '.join(map(repr, columns))}; "
            "save each sheet as its own file"
        )
    # Without a match, parsing the first sheet reports the missing columns.
    return next(iter((tables or sheets).values()), "")
