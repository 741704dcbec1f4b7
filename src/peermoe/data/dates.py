"""Parses the dates of exports. General parsers choose one meaning of `01/02/26`; this returns each."""

import re
from contextlib import suppress
from datetime import date
from functools import lru_cache

FIELD_ORDERS = ("dmy", "mdy", "ymd")

_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_MONTH_NAME = rf"(?:{'|'.join(_MONTHS)})(?:uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?(?![a-z])"
_SEPARATOR = r"(?:st|nd|rd|th)?[-/., _年月]{1,2}"
_MONTH = rf"{_SEPARATOR}\d\d?{_SEPARATOR}|(?:{_SEPARATOR})?{_MONTH_NAME}(?:{_SEPARATOR})?"
# De-identified exports such as MIMIC shift their dates by a century or two.
_YEAR = r"(?:19|2[012])\d\d"
_DATE_PATTERN = re.compile(
    rf"{_YEAR}(?:{_MONTH})\d\d?(?!\d)"
    rf"|(?:\d\d?(?:{_MONTH})|{_MONTH_NAME}{_SEPARATOR}\d\d?{_SEPARATOR})(?:{_YEAR}|\d\d)(?!\d)"
    rf"|{_YEAR}[01]\d[0-3]\d"
    rf"|{_YEAR}{_SEPARATOR}(?:\d\d?(?!\d)|{_MONTH_NAME})"
    rf"|(?:\d\d?{_SEPARATOR}|{_MONTH_NAME}(?:{_SEPARATOR})?){_YEAR}"
)
_CELL_PATTERN = re.compile(
    rf"(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\W+)?(?P<date>{_DATE_PATTERN.pattern})[.日]?"
    r"(?:(?:[t\s,:_-]*|\sat\s)(?P<hour>\d\d?)[:.h]?(?P<minute>\d\d)(?:[:.]?(?P<second>\d\d)(?:[.,:]\d+)?)?"
    r"\s?(?:(?P<meridiem>[ap])\.?\s?m\.?)?\s?[a-z]{0,4}\s?(?:[+-]\d\d(?::?\d\d)?)?)?"
)
# Days since 1899-12-30, as in spreadsheets, and Unix time in seconds or milliseconds.
_NUMBER_PATTERN = re.compile(r"(?P<serial>[3-5]\d{4}(?:[.,]\d+)?)|(?P<unix>1\d{9})(?:\d{3}|\.\d+)?")
_DAY_S = 86_400
_MAX_LENGTH = 64


def _compute_day(fields: dict[str, str]) -> int:
    year = int(fields["y"])
    year += 0 if year >= 100 else 1900 if year >= 69 else 2000
    return date(year, int(fields["m"]), int(fields.get("d", 1))).toordinal()


@lru_cache(maxsize=4096)
def _parse_date(text: str) -> dict[str, int]:
    numbers = [text[:4], text[4:6], text[6:]] if text.isdigit() else re.findall(r"\d+|" + _MONTH_NAME, text)
    has_leading_year = len(numbers[0]) == 4 and numbers[0].isdigit()
    fixed_order = "ymd" if has_leading_year else "my" if len(numbers) == 2 else None
    for index, name in enumerate(numbers):
        if name.isalpha():
            numbers[index] = str(_MONTHS.index(name[:3]) + 1)
            fixed_order = fixed_order or ("dmy" if index else "mdy")
    days = {}
    for order in FIELD_ORDERS:
        with suppress(ValueError):
            days[order] = _compute_day(dict(zip(fixed_order or order, numbers, strict=False)))
    return days


def parse_timestamp(text: str) -> dict[str, float]:
    """Return the ordinal day, with its fraction, under each field order that makes `text` a valid date.

    Time zones are ignored: a clinic has one.
    """
    text = text[:_MAX_LENGTH].strip().lower()
    if number := _NUMBER_PATTERN.fullmatch(text):
        if number["serial"]:
            day = date(1899, 12, 30).toordinal() + float(text.replace(",", "."))
        else:
            day = date(1970, 1, 1).toordinal() + int(number["unix"]) / _DAY_S
        return dict.fromkeys(FIELD_ORDERS, day)
    if not (match := _CELL_PATTERN.fullmatch(text)):
        return {}
    hour, minute, second = (int(part or 0) for part in match.group("hour", "minute", "second"))
    if match["meridiem"]:
        hour = hour % 12 + 12 * (match["meridiem"] == "p")
    fraction = (3600 * hour + 60 * minute + second) / _DAY_S
    return {order: day + fraction for order, day in _parse_date(match["date"]).items()}


def search_date(text: str) -> str:
    """Return the first date within `text`, or an empty string."""
    match = re.search(rf"(?<!\d)(?:{_DATE_PATTERN.pattern})", text.lower())
    return match[0] if match else ""
