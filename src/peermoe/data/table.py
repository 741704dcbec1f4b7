"""Reads named columns of a delimited text file as spreadsheets and record systems save it."""

import csv
import io
from collections.abc import Iterator, Sequence
from pathlib import Path

from peermoe.errors import InputError

MAXIMUM_FILE_BYTES = 512 * 1024 * 1024
MAXIMUM_TITLE_LINE_COUNT = 100
_DELIMITERS = ",;\t|"


def read_text(path: Path, encoding: str) -> str:
    try:
        if (file_size := path.stat().st_size) > MAXIMUM_FILE_BYTES:
            raise InputError(
                f"{path} has {file_size} bytes, over the limit of {MAXIMUM_FILE_BYTES}; split it"
            )
        return decode_text(path.read_bytes(), encoding, str(path))
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from None


def decode_text(content: bytes, encoding: str, source_name: str) -> str:
    try:
        return content.decode(encoding).removeprefix("\ufeff")
    except LookupError:
        raise InputError(f"cannot read {source_name}: unknown encoding {encoding!r}") from None
    except UnicodeDecodeError as error:
        row_number = error.object.count(b"\n", 0, error.start) + 1
        # `from None`, because the original exception holds the file's content.
        raise InputError(
            f"{source_name}, row {row_number}: the file is not valid {encoding}; save it as UTF-8 or set the "
            "encoding option, for example to cp1252 or utf-16"
        ) from None


def _normalise_name(name: str) -> str:
    """Make `Chief Complaint`, `chief_complaint` and `CHIEFCOMPLAINT` equal."""
    return "".join(character for character in name.casefold() if character.isalnum()) or name.strip()


def _find_header(path: Path, lines: Iterator[str], columns: Sequence[str]) -> tuple[int, str, list[str]]:
    """Consume `lines` up to the first that names all `columns`. Return its number, delimiter and cells."""
    missing_columns = list(columns)
    location = f"{path}: no header in the first {MAXIMUM_TITLE_LINE_COUNT} rows"
    for row_number, line in zip(range(1, MAXIMUM_TITLE_LINE_COUNT + 1), lines, strict=False):
        for delimiter in _DELIMITERS:
            cells = next(
                csv.reader([line[: csv.field_size_limit()]], delimiter=delimiter, skipinitialspace=True)
            )
            names = set(map(_normalise_name, cells))
            absent_columns = [column for column in columns if _normalise_name(column) not in names]
            if not absent_columns:
                return row_number, delimiter, cells
            if len(absent_columns) < len(missing_columns):
                missing_columns, location = absent_columns, f"{path}, row {row_number}: the header"
    # The cells that were found are not listed: without a header they are notes.
    verb = "has" if len(missing_columns) == len(columns) else "lacks"
    raise InputError(
        f"{location} {verb} the column{'s' * (len(missing_columns) > 1)} "
        f"{', '.join(map(repr, missing_columns))}; check the configured column names and the encoding"
    )


def iterate_rows(path: Path, content: str, columns: Sequence[str]) -> Iterator[tuple[int, list[str]]]:
    """Yield the first line number and the stripped values of `columns` for each non-empty row."""
    lines = io.StringIO(content, newline="")
    header_number, delimiter, header = _find_header(path, lines, columns)
    names = list(map(_normalise_name, header))
    for column in columns:
        if names.count(_normalise_name(column)) > 1:
            raise InputError(f"{path}, row {header_number}: the header has more than one column {column!r}")
    indices = [names.index(_normalise_name(column)) for column in columns]
    header_values = [header[index].strip() for index in indices]
    # A delimiter at the end of the header opens no column; a value below it has been shifted there.
    column_count = max(index for index, name in enumerate(names) if name) + 1

    # Strict, because a lenient parser reads the rows after an unbalanced quote as one value.
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    row_number = header_number + 1
    try:
        for cells in reader:
            if "".join(cells[column_count:]).strip():
                raise InputError(
                    f"{path}, row {row_number}: {len(cells)} fields, but the header has {column_count}; "
                    f"put double quotes around a value that contains {delimiter!r}"
                )
            cells += [""] * (column_count - len(cells))
            values = [cells[index].strip() for index in indices]
            # Concatenated exports repeat the header, with its byte-order mark if it had one.
            is_header = [value.lstrip("\ufeff") for value in values] == header_values
            if not is_header and "".join(cells).strip():
                yield row_number, values
            row_number = header_number + reader.line_num + 1
    except csv.Error as error:
        raise InputError(
            f"{path}, row {row_number}: invalid CSV ({error}); a value that starts with a double quote "
            "must end with one, and a double quote inside it must be doubled"
        ) from None
