"""Detects a value that an unquoted line break or delimiter has split, from the rows around it."""

import re
from collections.abc import Iterator, Sequence

from peermoe.columns import is_missing
from peermoe.data.row import Row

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
_IDENTIFIER_PATTERN = re.compile(r"(?=\D*+\d)[\w./:#-]++")
_PHRASE_PATTERN = re.compile(r"[^\W\d]++(?:[ -][^\W\d]++)*")
_WORD_PATTERN = re.compile(r"[^\W\d_]{2}")


def have_equal_format(first: str, second: str) -> bool:
    """Whether both cells have digits, and could be identifiers, dates or numbers of one column."""
    if not (re.search(r"\d", first) and re.search(r"\d", second)):
        return False
    first_format, second_format = (re.sub(r"\w*\d\w*", "0", cell[:80]) for cell in (first, second))
    return re.sub(" ?[AP]M", "", first_format) == re.sub(" ?[AP]M", "", second_format)


def _have_equal_start(first: Row, second: Row) -> bool:
    """Whether the first cells have one format except for their words, as `Bed 3` and `Resus 1` do."""
    return have_equal_format(
        *(_PHRASE_PATTERN.sub("a", row.cells[0].strip()[:80]) for row in (first, second))
    )


def _is_quoted(row: Row, index: int) -> bool:
    return not row.line or '"{}"'.format(row.cells[index].replace('"', '""')) in row.line


class SplitValueDetector:
    """Buffers a row until the next lines show whether it is whole. If it is not, it gets a problem."""

    def __init__(
        self,
        delimiter: str,
        column_count: int,
        *,
        text_indices: Sequence[int],
        label_indices: Sequence[int],
        title_count: int,
        header_line: str,
    ) -> None:
        """`text_indices` are the columns of free text. `title_count` rows may precede a repeated header."""
        self._delimiter, self._column_count = delimiter, column_count
        self._text_indices, self._title_count = text_indices, title_count
        # Words that have shifted into the label's column are reported as an unknown label.
        self._label_indices = label_indices
        # In prose, a space follows the delimiter. Some writers put one after every delimiter.
        self._has_padding = f"{delimiter} " in header_line
        self._field_end_pattern = re.compile(rf"{re.escape(delimiter)}(?! )")
        # A row, and the lines that may continue it.
        self.pending_rows: list[Row] = []
        self._pending_field_count = 0
        self._min_field_count: int | None = None
        self._has_rows = self._has_rule = self._has_section_titles = False
        # Whether a rule or a row count follows the buffered lines, which are then no footer.
        self._is_inside_table = False

    def add_decoration(self, row: Row) -> None:
        """An SQL client writes a rule below the header, omits no cell, and ends with a rule or a count."""
        self._has_rule |= not self._has_rows
        self._is_inside_table |= (self._has_rule or "row" in row.line) and len(self.pending_rows) > 1

    def add_row(self, row: Row) -> Iterator[Row]:
        if self.pending_rows and self._is_continuation(row):
            self.pending_rows.append(row)
            self._pending_field_count += row.field_count - 1
            return
        if not self._has_rows:
            self._has_rows = True
            self._has_section_titles = row.field_count == 1 and 0 not in self._text_indices
        if row.field_count >= self._column_count and not (row.problem or self._has_prose_delimiter(row)):
            self._min_field_count = min(self._min_field_count or row.field_count, row.field_count)
        yield from self._release_rows(self.pending_rows[1:])
        if row.problem or not (row.field_count > self._column_count or self._may_continue(row)):
            yield row
        else:
            self.pending_rows, self._pending_field_count = [row], row.field_count

    def flush_rows(self, is_before_header: bool) -> Iterator[Row]:
        """At the end of a table, what follows an empty line is a footer."""
        lines = self.pending_rows[1 : max(1, len(self.pending_rows) - self._title_count * is_before_header)]
        if lines and not self._is_inside_table and lines[0].number > self.pending_rows[0].number + 1:
            lines = []
        yield from self._release_rows(lines)
        # The next export may have trailing delimiters.
        self._min_field_count = None

    def _may_continue(self, row: Row) -> bool:
        index = row.field_count - 1
        # A first column of free text has no format that would tell a new row from a continuation.
        has_evidence = self._has_rule or not (0 in self._text_indices or self._has_section_titles)
        return has_evidence and index in self._text_indices and not _is_quoted(row, index)

    def _is_continuation(self, row: Row) -> bool:
        first = self.pending_rows[0]
        if row.field_count >= first.field_count > 1 and _have_equal_start(first, row):
            return False
        if self._has_rule and self._pending_field_count < self._column_count and row.line:
            return True
        is_short = 0 < row.field_count < self._column_count
        if not is_short and (
            not row.line
            or self._field_end_pattern.search(row.line)
            or not self._field_end_pattern.search(first.line)
        ):
            return False
        start = row.cells[0].strip()
        starts_row = not start or bool(_IDENTIFIER_PATTERN.fullmatch(start))
        starts_row = starts_row or have_equal_format(start, first.cells[0].strip())
        # Without identifiers, any line that reaches the text's column may be a row.
        if not re.search(r"\d", first.cells[0]):
            starts_row = starts_row or row.field_count > min(self._text_indices)
        return self._may_continue(first) and ((is_short and self._has_rule) or not starts_row)

    def _list_split_indices(self, row: Row) -> list[int]:
        """Return the unquoted text cells that words follow, if `row` has more fields than the header."""
        indices = self._text_indices if row.field_count > self._column_count else ()
        return [
            index
            for index in indices
            if index + 1 not in self._label_indices
            and _WORD_PATTERN.search(row.cells[index + 1])
            and not is_missing(row.cells[index + 1].strip())
            and not _is_quoted(row, index)
        ]

    def _has_prose_delimiter(self, row: Row) -> bool:
        return not self._has_padding and any(
            f"{row.cells[index].strip()}{self._delimiter} {row.cells[index + 1]}" in row.line
            for index in self._list_split_indices(row)
        )

    def _release_rows(self, continuations: list[Row]) -> Iterator[Row]:
        rows, self.pending_rows, self._is_inside_table = self.pending_rows, [], False
        if not rows:
            return
        first = rows[0]
        parts = [first, *(row for row in continuations if not _FOOTER_PATTERN.match(row.line))]
        problems = {}
        if parts[1:] and 1 + sum(row.field_count - 1 for row in parts) >= self._column_count:
            problem = (
                f"row {parts[1].number} may continue a value of row {first.number}; put double quotes around "
                "a value that contains a line break, or give each row all of its fields"
            )
            problems = {row.number: problem for row in parts}
        elif self._list_split_indices(first) and first.field_count > (self._min_field_count or 0):
            problems[first.number] = describe_extra_fields(
                first.field_count, self._column_count, self._delimiter
            )
        for row in rows:
            yield row._replace(values=[], problem=problems[row.number]) if row.number in problems else row


def describe_extra_fields(field_count: int, column_count: int, delimiter: str) -> str:
    return (
        f"{field_count} fields, but the header has {column_count}; "
        f"put double quotes around a value that contains {delimiter!r}"
    )
