"""Joins the lines of one row in psql's aligned and wrapped layouts."""

import unicodedata
from collections.abc import Sequence
from itertools import zip_longest

# By the marker in a cell's right margin: what the value has before its next line.
_SEPARATORS = {"+": "\n", ".": ""}


def _measure_width(text: str) -> int:
    return sum(
        1 + (unicodedata.east_asian_width(character) in "WF")
        for character in text
        if unicodedata.category(character) not in ("Mn", "Me", "Cf") or character == "\N{SOFT HYPHEN}"
    )


def _find_marker(cell: str, width: int) -> str:
    has_margins = cell.startswith((" ", ".")) and cell[-1] in _SEPARATORS
    return cell[-1] if has_margins and _measure_width(cell) == width else ""


def has_continuation_marker(line: str, delimiter: str, widths: Sequence[int]) -> bool:
    """`widths` are those of the rule's segments. Only a marker reaches a segment's last position."""
    return any(map(_find_marker, line.rstrip("\r\n").split(delimiter), widths))


def join_aligned_lines(lines: Sequence[str], delimiter: str, widths: Sequence[int]) -> list[str]:
    columns = list(zip_longest(*(line.rstrip("\r\n").split(delimiter) for line in lines), fillvalue=""))
    values = []
    for cells, width in zip(columns, widths, strict=False):
        parts, marker = [], ""
        for cell in cells:
            text = cell.removeprefix("." if marker == "." else " ")
            marker = _find_marker(cell, width)
            text = text.removesuffix(marker)
            parts.append((text if marker == "." else text.rstrip()) + _SEPARATORS.get(marker, "\n"))
        values.append("".join(parts).strip())
    # Further fields come from a delimiter in a value. They are never empty, so the row is refused.
    return values + [delimiter] * len(columns[len(widths) :])
