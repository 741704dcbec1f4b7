"""Refuses the lines that read both as rows and as parts of one note whose quotes are missing."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

from peermoe.columns import is_missing
from peermoe.columns.categories import is_prose_column
from peermoe.data.row import Row
from peermoe.errors import InputError
from peermoe.text.tokens import MAX_NAME_LENGTH
from peermoe.text.vocabulary import WORD_PATTERN, WordKind, find_word_kind, fold_word, is_listed_name

# What reports and SQL clients write below their rows.
_FOOTER_PATTERN = re.compile(
    r"\W*+(?:$|end$|end of (?:report|file|export|list|data)|page \d|confidential|\d+ (?:row|record|visit)"
    r"|(?:(?:grand |sub.?)?totals?\b[^:]*+|(?:number of )?(?:rows|records|visits)|trailer)[:,] ?\d+$|eof$"
    r"|(?:mon|tues|wednes|thurs|fri|satur|sun)day$"
    r"|(?:report )?(?:generated|printed|exported|created)(?::| on | by | at | from | \d)"
    r"|(?:source|completion time|elapsed):|(?:grand |sub.?|row |record )?(?:totals?|sum|average|mean|count)"
    r"(?: (?:row|record|visit|patient)s)?[\W\d]*+(?:rows|records|visits|patients)?$)",
    re.I,
)
_PHRASE_PATTERN = re.compile(r"[^\W\d]++(?:[ -][^\W\d]++)*")
_LETTERS_PATTERN = re.compile(r"[^\W\d_]{2}")
_IDENTIFIER_COLUMN_PATTERN = re.compile(r"(?:patient|visit|encounter)?[ _]?(?:name|id)|patient|mrn", re.I)
_NAME_KINDS = frozenset([None, WordKind.RARE, WordKind.CLINICAL_COMMON_NAME, WordKind.GENERAL_COMMON_NAME])
_PLACEHOLDER_WORDS = frozenset(
    ["adult", "female", "infant", "mr", "mrs", "ms", "patient", "resus", "test", "trauma", "unknown"]
)


def have_equal_format(first: str, second: str) -> bool:
    """Whether both cells have digits, and could be identifiers, dates or numbers of one column."""
    if not (re.search(r"\d", first) and re.search(r"\d", second)):
        return False
    first_format, second_format = (re.sub(r"\w*\d\w*", "0", cell[:80]) for cell in (first, second))
    return re.sub(" ?[AP]M", "", first_format) == re.sub(" ?[AP]M", "", second_format)


def _is_finding(cell: str, previous_cell: str) -> bool:
    """Whether `cell` is no name or placeholder. `previous_cell` is the name or identifier above it."""
    words = [] if re.search(r"\d", cell) else WORD_PATTERN.findall(fold_word(cell[:80]))
    # `Chin` and `Rash` are surnames too, so among names the letter case decides.
    if not re.search(r"\d", previous_cell) and all(len(word) <= MAX_NAME_LENGTH for word in words):
        has_equal_case = (cell.isupper(), cell.islower()) == (
            previous_cell.isupper(),
            previous_cell.islower(),
        )
        if cell.istitle() or (has_equal_case and sum(len(word) > 1 for word in words) == 1):
            return False
    kinds = [find_word_kind(word) for word in words if len(word) > 3 or is_listed_name(word)]
    return (
        WordKind.CLINICAL in kinds and _NAME_KINDS.isdisjoint(kinds) and _PLACEHOLDER_WORDS.isdisjoint(words)
    )


def _quote_cell(row: Row, index: int) -> str:
    return '"{}"'.format(row.cells[index].replace('"', '""'))


def describe_extra_fields(field_count: int, column_count: int, delimiter: str) -> str:
    return (
        f"{field_count} fields, but the header has {column_count}; "
        f"put double quotes around a value that contains {delimiter!r}"
    )


class RowBoundaryCheck:
    """Buffers a row until the next line shows that it is whole. An ambiguous row gets a problem."""

    def __init__(
        self,
        path: Path,
        delimiter: str,
        header: Sequence[str],
        header_line: str,
        indices: Sequence[int],
        text_index: int,
        title_count: int,
    ) -> None:
        """`indices` are the columns that are read: any label, and from `text_index` on the note's.

        `title_count` rows may precede a repeated header.
        """
        self._path, self._delimiter, self._column_count, self._title_count = (
            path,
            delimiter,
            len(header),
            title_count,
        )
        first, *others = indices[text_index:]
        self._text_indices = [first, *(index for index in others if is_prose_column(header[index]))]
        # Words that have shifted into the label's column are reported as an unknown label.
        self._label_indices = indices[:text_index]
        self._starts_with_identifier = 0 not in self._text_indices and bool(
            _IDENTIFIER_COLUMN_PATTERN.fullmatch(header[0].strip())
        )
        self._has_margins = not re.search(r"\S{0}|{0}\S".format(re.escape(delimiter)), header_line)
        self._has_padding = f"{delimiter} " in header_line
        self._field_end_pattern = re.compile(rf"{re.escape(delimiter)}(?! )")
        # A row and the lines that may continue it, and their number of fields if they are one row.
        self.pending_rows: list[Row] = []
        self._field_count = 0
        # By field count: how many lines have it. Trailing delimiters are those that all rows have.
        self._line_counts = Counter[int]()
        self._count_header(header_line)
        self._are_line_breaks_quoted = False
        # An SQL client writes a rule below the header, and omits no cell.
        self._has_rule = False
        # The length of psql's rule, or 0 in any other layout.
        self._psql_width = 0

    def add_rule(self, line: str) -> None:
        self._has_rule = True
        self._psql_width = len(line) if self._has_margins and re.fullmatch(r"\+?---[-+]*", line) else 0

    def add_row(self, row: Row) -> Iterator[Row]:
        # psql marks a value that continues on the next line in its cell's right margin.
        if self._psql_width and (
            re.search(r"[+.]\|", row.line)
            or (len(row.line.encode()) >= self._psql_width and row.line.endswith(("+", ".")))
        ):
            raise InputError(
                f"{self._path}, row {row.number}: a value continues on the next line of psql's aligned "
                "layout; export the table with `psql --csv`"
            )
        self._are_line_breaks_quoted |= not (row.line or row.problem)
        if self.pending_rows and self._may_continue(row):
            self.pending_rows.append(row)
            self._field_count += row.field_count - 1
            return
        is_complete = row.field_count >= self._column_count and not row.problem
        # A row that may be a split note confirms the field count of others, but establishes none.
        if is_complete and (row.field_count in self._line_counts or not self._has_prose_delimiter(row)):
            self._line_counts[row.field_count] += 1
        yield from self._release_rows(len(self.pending_rows))
        self.pending_rows, self._field_count = [row], row.field_count
        if row.problem or not (row.field_count > self._column_count or self._may_end_inside_note()):
            yield self.pending_rows.pop()

    def flush_rows(self, next_header_line: str | None = None) -> Iterator[Row]:
        yield from self._release_rows(
            len(self.pending_rows) - self._title_count * (next_header_line is not None)
        )
        # The next export may have another writer.
        self._line_counts, self._are_line_breaks_quoted = Counter(), False
        self._count_header(next_header_line or "")

    def _count_header(self, line: str) -> None:
        if line.rstrip("\r\n ").endswith(self._delimiter):
            self._line_counts[line.count(self._delimiter) + 1] += 1

    def _has_usual_field_count(self, row: Row) -> bool:
        return self._line_counts[row.field_count] > 1 and row.field_count == min(self._line_counts)

    def _may_end_inside_note(self) -> bool:
        row, index = self.pending_rows[-1], min(self._field_count, self._column_count) - 1
        if self._are_line_breaks_quoted or self._column_count == 1:
            return False
        if index not in self._text_indices:
            return self._has_rule
        return _quote_cell(row, row.field_count - 1) not in row.line

    def _may_continue(self, row: Row) -> bool:
        first = self.pending_rows[0]
        if not (row.line and self._may_end_inside_note()):
            return False
        is_short = 0 < row.field_count < self._column_count
        completes_row = self._field_count + row.field_count - 1 == self._column_count
        # Below an identifier, a line in which a space follows each delimiter may be prose.
        is_prose = (
            not (self._has_padding or self._field_end_pattern.search(row.line))
            and self._field_end_pattern.search(first.line)
            and re.search(r"\d", first.cells[0])
        )
        if self._starts_with_identifier and _is_finding(row.cells[0], first.cells[0]):
            return True
        if not (is_short or completes_row or is_prose):
            return False
        if 0 in self._text_indices:
            return not _FOOTER_PATTERN.match(first.line)
        # A line that starts as the last row does, such as `Bed 3` after `Resus 1`, is a row.
        starts = [_PHRASE_PATTERN.sub("a", item.cells[0].strip()[:80]) for item in (first, row)]
        return bool(starts[1]) and not have_equal_format(*starts)

    def _list_split_indices(self, row: Row) -> list[int]:
        """Return the unquoted text cells that words follow, if `row` has more fields than the header."""
        indices = self._text_indices if row.field_count > self._column_count and row.line else ()
        return [
            index
            for index in indices
            if index + 1 not in self._label_indices
            and _LETTERS_PATTERN.search(row.cells[index + 1])
            and not is_missing(row.cells[index + 1].strip())
            and _quote_cell(row, index) not in row.line
        ]

    def _has_prose_delimiter(self, row: Row) -> bool:
        return not self._has_padding and any(
            f"{row.cells[index].strip()}{self._delimiter} {row.cells[index + 1]}" in row.line
            for index in self._list_split_indices(row)
        )

    def _release_rows(self, line_count: int) -> Iterator[Row]:
        """Only the first `line_count` pending lines may be parts of one row."""
        rows, self.pending_rows = self.pending_rows, []
        if not rows:
            return
        first = rows[0]
        parts = [first, *(row for row in rows[1 : max(line_count, 1)] if not _FOOTER_PATTERN.match(row.line))]
        problems = {}
        if parts[1:] and 1 + sum(row.field_count - 1 for row in parts) >= self._column_count:
            problem = (
                f"row {parts[1].number} may continue a value of row {first.number}; put double quotes around "
                "a value that contains a line break, or give each row all of its fields"
            )
            problems = {row.number: problem for row in parts}
        elif self._list_split_indices(first) and not self._has_usual_field_count(first):
            problems[first.number] = describe_extra_fields(
                first.field_count, self._column_count, self._delimiter
            )
        for row in rows:
            yield row._replace(values=[], problem=problems[row.number]) if row.number in problems else row
