"""Reads named columns of a delimited text file as spreadsheets and record systems save it."""

import csv
import io
import re
from collections.abc import Callable, Generator, Iterator, Sequence
from itertools import islice
from pathlib import Path

from peermoe.columns.quantities import QUANTITIES, identify_column
from peermoe.data.row import Row, Title
from peermoe.data.row_boundaries import RowBoundaryCheck, describe_extra_fields, have_equal_format
from peermoe.errors import InputError

# Tells a row's values from a fragment of a multi-line value.
RowTest = Callable[[list[str]], bool]

MAXIMUM_TITLE_LINE_COUNT = 100
_MAX_HEADER_LINE_COUNT = 500
_MAX_NAME_LENGTH = 40
_DELIMITERS = ",;\t|"
# The delimiter of a table with one column, in whose values commas are ordinary characters.
_UNIT_SEPARATOR = "\x1f"
# What SQL clients and chat programs put around a table: a rule, a code fence or a row count.
_DECORATION_PATTERN = re.compile(r"(?=.*[-=]{3})[-=+:, ]+|```,*|\(\d+ rows?( affected)?\),*")


class MissingHeaderError(InputError):
    """No row near the start names all the columns."""


def normalise_name(name: str) -> str:
    """Make `Chief Complaint`, `chief_complaint` and `CHIEFCOMPLAINT` equal."""
    return "".join(character for character in name.casefold() if character.isalnum()) or name.strip()


def _split_header(lines: list[str], delimiter: str, is_final: bool) -> tuple[list[str], int]:
    """Return the cells of the record that starts `lines`, and its line count: a wrapped cell adds lines."""
    reader = csv.reader([*lines, ""], delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        return next(reader), reader.line_num
    except csv.Error:
        if not is_final and len(lines) < min(reader.line_num, _MAX_HEADER_LINE_COUNT):
            raise MissingHeaderError("later lines may close a quoted cell of the header") from None
        return next(csv.reader(lines[:1], delimiter=delimiter, skipinitialspace=True)), 1


def _has_wider_header(lines: list[str], names: set[str]) -> bool:
    """Whether a table of several columns has one of `names`, so that a line with only that is its title."""
    for delimiter in _DELIMITERS:
        rows = [_split_header([line], delimiter, is_final=True)[0] for line in lines if line.strip()]
        for index, cells in enumerate(rows[:-1]):
            # A note of the one column may have its name too, as in `chief complaint, cough`.
            if len(cells) > 1 and not names.isdisjoint(map(normalise_name, cells)):
                following = rows[index + 1 : index + 9]
                if all(
                    len(row) == len(cells) and names.isdisjoint(map(normalise_name, row)) for row in following
                ):
                    return True
    return False


def find_header(
    path: Path, content: io.StringIO, columns: Sequence[str], is_final: bool = True
) -> tuple[int, str, list[str]]:
    """Consume `content` through the first record that names all `columns`.

    Return the number of its last line, its delimiter and its cells.
    """
    missing_columns = list(columns)
    location = f"{path}: no header in the first {MAXIMUM_TITLE_LINE_COUNT} rows"
    lines, ends = [], []
    for line in islice(iter(content.readline, ""), MAXIMUM_TITLE_LINE_COUNT + _MAX_HEADER_LINE_COUNT):
        lines.append(line[: csv.field_size_limit()])
        ends.append(content.tell())
    for index, line in enumerate(lines[:MAXIMUM_TITLE_LINE_COUNT]):
        records = [
            (delimiter, *_split_header(lines[index : index + _MAX_HEADER_LINE_COUNT], delimiter, is_final))
            for delimiter in _DELIMITERS
        ]
        # Names ignore punctuation, so `#;text` also matches as a single column.
        for delimiter, cells, line_count in sorted(records, key=lambda record: len(record[1]) == 1):
            names = set(map(normalise_name, cells))
            absent_columns = [column for column in columns if normalise_name(column) not in names]
            if not absent_columns and (
                len(cells) > 1
                or not (
                    line.rstrip("\r\n").endswith(tuple(_DELIMITERS))
                    or _has_wider_header(lines[index + 1 :], names)
                )
            ):
                content.seek(ends[index + line_count - 1])
                return index + line_count, delimiter if len(cells) > 1 else _UNIT_SEPARATOR, cells
            if 0 < len(absent_columns) < len(missing_columns):
                missing_columns, location = absent_columns, f"{path}, row {index + 1}: the header"
    # The cells that were found are not listed: without a header they are notes.
    verb = "has" if len(missing_columns) == len(columns) else "lacks"
    raise MissingHeaderError(
        f"{location} {verb} the column{'s' * (len(missing_columns) > 1)} "
        f"{', '.join(map(repr, missing_columns))}; check the configured column names and the encoding"
    )


class _RowParser:
    """Some writers quote values, and others copy a note's double quotes as they are. This reads both."""

    def __init__(
        self, delimiter: str, header: list[str], indices: list[int], is_valid: RowTest | None
    ) -> None:
        self.delimiter, self.column_indices, self.is_valid = delimiter, indices, is_valid
        # A delimiter at the end of the header opens no column; a value below it has been shifted there.
        self.column_count = max(index for index, name in enumerate(header) if normalise_name(name)) + 1
        self.header = header[: self.column_count]
        self.column_names = [normalise_name(header[index]) for index in indices]
        # Matches the spellings of the first name, much faster than `normalise_name` does.
        spellings = r"[\W_]*+".join(["", *map(re.escape, self.column_names[0]), ""])
        self.first_name_pattern = re.compile(rf"{spellings}|\ufeff?{re.escape(header[indices[0]])}", re.I)

    def create_reader(self, lines: Iterator[str]) -> Iterator[list[str]]:
        # Strict, because a lenient parser reads the rows after an unbalanced quote as one value.
        return csv.reader(lines, delimiter=self.delimiter, skipinitialspace=True, strict=True)

    def build_row(self, number: int, cells: list[str], line: str = "") -> Row:
        line, field_count = line.rstrip("\r\n"), len(cells)
        if len(cells) > self.column_count and "".join(cells[self.column_count :]).strip():
            problem = describe_extra_fields(field_count, self.column_count, self.delimiter)
            return Row(number, [], problem=problem, cells=cells, line=line, field_count=field_count)
        cells += [""] * (self.column_count - len(cells))
        first_cell = cells[0].strip() or next(filter(None, map(str.strip, cells)), "")
        values = [cells[index].strip() for index in self.column_indices]
        return Row(number, values, first_cell, None, self.header, cells, None, line, field_count)

    def split_line(self, line: str) -> list[str]:
        """Split one line by itself. Quotes that do not enclose a value are part of the text."""
        try:
            return next(self.create_reader(iter([line])))
        except csv.Error:
            return line.split(self.delimiter)

    def is_complete_row(self, line: str) -> bool:
        cells = self.split_line(line)
        if len(cells) < self.column_count or len(line) > csv.field_size_limit():
            return False
        row = self.build_row(0, cells)
        return not row.problem and (self.is_valid is None or self.is_valid(row.values))

    def has_merged_rows(self, lines: list[str], cells: list[str]) -> bool:
        """Whether the lines of one quoted record are also complete rows by themselves."""
        lines = [line for line in lines if line.strip()]
        if self.column_count == 1 or len(lines) == 1:
            return False
        if not (self.is_complete_row(lines[0]) and self.is_complete_row(lines[-1])):
            return False
        if self.is_valid or self.delimiter == "\t":
            return True
        # Prose has commas too, so without a validator the evidence is a column such as an identifier.
        first, last = self.split_line(lines[0]), self.split_line(lines[-1])
        indices = [
            index
            for index, cell in enumerate(cells[: self.column_count])
            if re.search(r"\d", cell) and not re.search(r"[\r\n]", cell)
        ]
        if indices:
            return any(have_equal_format(first[index].strip(), last[index].strip()) for index in indices)
        # In prose, a space follows the delimiter.
        return all(re.search(rf"{re.escape(self.delimiter)}(?! )", line) for line in lines)

    def parse_separately(self, first_number: int, lines: list[str], problem: str) -> Iterator[Row]:
        for number, line in enumerate(lines, first_number):
            if self.is_complete_row(line) or ('"' not in line and len(line) <= csv.field_size_limit()):
                yield self.build_row(number, self.split_line(line), line)
            else:
                yield Row(number, [], problem=problem)

    def is_content(self, row: Row) -> bool:
        is_decoration = not row.first_cell[:1].isalnum() and _DECORATION_PATTERN.fullmatch(
            ",".join(row.cells)
        )
        return bool(row.problem or (row.first_cell and not is_decoration))

    def is_header(self, row: Row) -> bool:
        """Concatenated exports have further headers, in any spelling and perhaps with other columns."""
        cells = row.cells
        for name, value in zip(self.column_names[1:], row.values[1:], strict=False):
            # A column of measurements holds the name of another quantity.
            quantity = (
                value[:1].isalpha() and len(value) <= _MAX_NAME_LENGTH and identify_column(name).quantity
            )
            if (
                quantity
                and value.lower() not in ("pain", "o2")
                and identify_column(value).quantity in set(QUANTITIES) - {quantity}
                and not any(cell.strip()[:1].isdigit() for cell in cells)
            ):
                return True
        if len(cells) > 1 and not any(cells[1:]):
            cells = re.split(f"[{_DELIMITERS}]", cells[0])
        if not any(map(self.first_name_pattern.fullmatch, cells)):
            return False
        names = set(map(normalise_name, cells)) - {""}
        match_count = len(names.intersection(map(normalise_name, self.header)))
        has_all_columns = len(self.column_names) > 1 and names.issuperset(self.column_names)
        return self.has_same_columns(row) or has_all_columns or match_count >= max(2, len(names) / 2)

    def has_same_columns(self, row: Row) -> bool:
        return list(map(normalise_name, row.values)) == self.column_names

    def parse_lines(
        self, lines: io.StringIO, number: int, is_final: bool
    ) -> Generator[Row, None, tuple[int, str]]:
        """Return the next line's number, and the start of a quoted record that later lines may complete."""
        record_lines: list[str] = []

        def read_line() -> str:
            record_lines.append(line := lines.readline())
            return line

        reader = self.create_reader(iter(read_line, ""))
        while True:
            try:
                cells = next(reader)
            except StopIteration:
                return number, ""
            except csv.Error as error:
                if not (is_final or record_lines[-1]):
                    return number, "".join(record_lines)
                # The quote that ended the record may open the next one, so that line is parsed again.
                if len(record_lines) > 1:
                    lines.seek(lines.tell() - len(record_lines.pop()))
                problem = (
                    f"invalid CSV ({error}); a value that starts with a double quote must end with one, "
                    "and a double quote inside it must be doubled"
                )
                yield from self.parse_separately(number, record_lines, problem)
                reader = self.create_reader(iter(read_line, ""))
            else:
                if len(record_lines) == 1:
                    yield self.build_row(number, cells, record_lines[0])
                elif not self.has_merged_rows(record_lines, cells):
                    yield self.build_row(number, cells)
                elif self.delimiter == "\t":
                    yield from self.parse_separately(number, record_lines, "an unbalanced double quote")
                else:
                    problem = (
                        f"this row and the next {len(record_lines) - 1} are either one quoted value or "
                        "separate rows with stray double quotes; remove the line breaks or the quotes"
                    )
                    yield from (
                        Row(number + offset, [], problem=problem) for offset in range(len(record_lines))
                    )
            number += len(record_lines)
            record_lines.clear()


class TableParser:
    """Parses consecutive parts of a table. The rows do not depend on where it was split."""

    def __init__(
        self, path: Path, columns: Sequence[str], is_valid: RowTest | None = None, text_index: int = 0
    ) -> None:
        self._path, self._columns, self._is_valid, self._text_index = path, columns, is_valid, text_index
        # Both follow from the header.
        self._row_parser: _RowParser | None = None
        self._boundaries: RowBoundaryCheck | None = None
        # The first is set while no row has followed the last header.
        self._title: Title | None = None
        self._last_row = Title()
        self._line_number = 1
        self._pending_parts: list[str] = []

    @property
    def has_pending_text(self) -> bool:
        return any(self._pending_parts) or bool(self._boundaries and self._boundaries.pending_rows)

    def parse_text(self, text: str, is_final: bool = False) -> Iterator[Row]:
        """Yield each non-empty row that `text` completes."""
        for row in self._parse_complete_lines(text, is_final):
            assert self._row_parser
            assert self._boundaries
            if self._row_parser.is_header(row):
                if not self._row_parser.has_same_columns(row):
                    raise InputError(
                        f"{self._path}, row {row.number}: a second header has other columns or another "
                        "order; save the rows from there on as a file of their own"
                    )
                yield from self._boundaries.flush_rows(row.line)
                self._title = self._last_row
            elif self._row_parser.is_content(row):
                self._last_row = Title(row.number, tuple(row.values), row.cells)
                yield from self._boundaries.add_row(row._replace(title=self._title) if self._title else row)
                self._title = None
            elif row.first_cell and self._title:
                self._boundaries.add_rule(row.line.rstrip())
        if is_final and self._boundaries:
            yield from self._boundaries.flush_rows()

    def _parse_complete_lines(self, text: str, is_final: bool) -> Iterator[Row]:
        # A final carriage return may be the first half of a line break.
        end = len(text) if is_final else max(text.rfind("\n"), text.rfind("\r", 0, -1)) + 1
        if not (end or is_final):
            self._pending_parts.append(text)
            return
        content = "".join([*self._pending_parts, text[:end]])
        lines = io.StringIO(content, newline="")
        try:
            self._row_parser = self._row_parser or self._parse_header(lines, is_final)
            self._line_number, content = yield from self._row_parser.parse_lines(
                lines, self._line_number, is_final
            )
        except MissingHeaderError:
            if is_final or lines.readline():
                raise
        self._pending_parts = [content, text[end:]]

    def _parse_header(self, lines: io.StringIO, is_final: bool) -> _RowParser:
        header_number, delimiter, header = find_header(self._path, lines, self._columns, is_final)
        names = list(map(normalise_name, header))
        for column in self._columns:
            if names.count(normalise_name(column)) > 1:
                raise InputError(
                    f"{self._path}, row {header_number}: the header has more than one column {column!r}"
                )
        indices = [names.index(normalise_name(column)) for column in self._columns]
        parser = _RowParser(delimiter, header, indices, self._is_valid)
        self._line_number = header_number + 1
        lines.seek(0)
        top_lines = [lines.readline()[: csv.field_size_limit()] for _ in range(header_number)]
        # A wrapped cell adds lines to the header.
        title_lines = top_lines[: -len(re.split(r"\r\n?|\n", ",".join(header)))]
        titles = [(n, line) for n, line in enumerate(title_lines, 1) if line.strip(f"{_DELIMITERS} \r\n")]
        number, line = max(titles, default=(0, ""))
        cells = _split_header([line], delimiter, is_final=True)[0] + [""] * len(header)
        self._title = Title(number, [cells[index].strip() for index in indices], cells)
        self._boundaries = RowBoundaryCheck(
            self._path, delimiter, parser.header, top_lines[-1], indices, self._text_index, len(titles)
        )
        return parser


def parse_table(path: Path, content: str, columns: Sequence[str]) -> Iterator[Row]:
    return TableParser(path, columns).parse_text(content, is_final=True)


def parse_valid_table(path: Path, content: str, columns: Sequence[str]) -> Iterator[Row]:
    """Like `parse_table`, but raises InputError at the first unreadable row."""
    for row in parse_table(path, content, columns):
        if row.problem:
            raise InputError(f"{path}, row {row.number}: {row.problem}")
        yield row


def iterate_rows(path: Path, content: str, columns: Sequence[str]) -> Iterator[tuple[int, list[str]]]:
    """Yield each row's number and values of `columns`. Raises InputError at the first unreadable row."""
    return ((row.number, row.values) for row in parse_valid_table(path, content, columns))
