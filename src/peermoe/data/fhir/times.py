"""A FHIR date or time is an interval, because it may state only a year, a month or a day."""

import math
import re
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import Final

import msgspec

_MAX_ZONE_OFFSET_S: Final = 14 * 3600
_DATE_PATTERN: Final = re.compile(r"(\d{4})(?:-(\d\d))?(?:-(\d\d))?")
_LEAP_SECOND_PATTERN: Final = re.compile(r"(?<=T\d\d:\d\d:)60")
# Younger patients' ages are in days.
_MIN_AGE_YEARS: Final = 2


class Interval(msgspec.Struct, frozen=True, order=True, gc=False):
    """In Unix time. Without `has_zone`, the bounds are local times. The default is an unknown time."""

    start: float = -math.inf
    end: float = math.inf
    has_zone: bool = True


def _parse_bounds(text: str) -> tuple[datetime, datetime]:
    """Raises ValueError or OverflowError."""
    if not (match := _DATE_PATTERN.fullmatch(text)):
        time = datetime.fromisoformat(_LEAP_SECOND_PATTERN.sub("59", text) if ":60" in text else text)
        return time, time
    year, month, day = match.groups()
    start = datetime.fromisoformat(f"{year}-{month or '01'}-{day or '01'}")
    end = start + timedelta(1) if day else (start + timedelta(31 if month else 366)).replace(day=1)
    return start, end - timedelta(seconds=1)


def parse_interval(text: str) -> Interval:
    """Raises ValueError or OverflowError."""
    start, end = _parse_bounds(text)
    if start.tzinfo:
        return Interval(time := start.timestamp(), time)
    return Interval(start.replace(tzinfo=UTC).timestamp(), end.replace(tzinfo=UTC).timestamp(), False)


def find_extreme_indices(intervals: Sequence[Interval], is_latest: bool = False) -> list[int]:
    """Return the index of each interval that may be the earliest, or with `is_latest` the latest."""
    if len(intervals) < 2:
        return [0] * len(intervals)
    offset_s = _MAX_ZONE_OFFSET_S * any(item.has_zone for item in intervals)
    bounds = [
        (item.start, item.end) if item.has_zone else (item.start - offset_s, item.end + offset_s)
        for item in intervals
    ]
    bounds = [(-end, -start) for start, end in bounds] if is_latest else bounds
    limit = min((end for _, end in bounds), default=0)
    return [index for index, (start, _) in enumerate(bounds) if start <= limit]


def format_age(birth_date: str, visit_time: str) -> str:
    """Return an empty string if the two do not determine an age."""
    try:
        (birth, last_birth), (visit, last_visit) = (
            [time.date() for time in _parse_bounds(text)] for text in (birth_date, visit_time)
        )
    except (ValueError, OverflowError):
        return ""
    years = visit.year - birth.year - ((visit.month, visit.day) < (birth.month, birth.day))
    if years >= _MIN_AGE_YEARS:
        return f"{years} years"
    min_days, max_days = max((visit - last_birth).days, 0), (last_visit - birth).days
    return (
        "" if max_days < 0 else f"{min_days} days" if min_days == max_days else f"{min_days}-{max_days} days"
    )
