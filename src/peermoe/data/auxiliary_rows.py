"""Recognises the rows of an export that hold totals."""

import re

from peermoe.columns import is_missing
from peermoe.data.row import Row

_TOTALS_PATTERN = re.compile(
    r"((grand |sub ?-?)?totals?( (rows|records|visits|count))?|sum|average|mean|(row |record )?count):?", re.I
)
_COUNT_PATTERN = re.compile(
    r"(?:n ?=|count:?)?[\W\d]*+(?:(?:row|record|visit|patient|note|case|encounter|attendance)s?\W*+\d*)?",
    re.I,
)


def is_totals_row(row: Row, text: str, label: str | None = None) -> bool:
    """A `label` such as `Average` is no caption, nor is a value such as `Total` beside a complaint."""
    if _TOTALS_PATTERN.fullmatch(text):
        return True
    if row.first_cell == label or not _TOTALS_PATTERN.fullmatch(row.first_cell):
        return False
    return is_missing(text) or bool(_COUNT_PATTERN.fullmatch(text))
