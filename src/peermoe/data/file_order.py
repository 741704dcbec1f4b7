"""Orders export files by age, and says which pairs have no known order. See journal/visit-identifiers.md."""

import re
from collections.abc import Mapping, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Final

from peermoe.data.dates import FIELD_ORDERS, parse_timestamp, search_date

# Files that were modified within less were probably copied together.
_MIN_TIME_DIFFERENCE_NS: Final = 1_000_000_000


def _get_series(path: Path) -> str:
    """Names that differ only in a date or in numbers are one series."""
    stem = path.stem.lower()
    return re.sub(r"\d+", "0", stem.replace(date, "0") if (date := search_date(stem)) else stem)


def _compute_name_keys(paths: Sequence[Path]) -> dict[Path, tuple[float, list[int]]]:
    days = {path: parse_timestamp(search_date(path.stem)) for path in paths}
    order = next((order for order in FIELD_ORDERS if all(order in item for item in days.values())), "")
    return {path: (days[path].get(order, 0), list(map(int, re.findall(r"\d+", path.stem)))) for path in paths}


class FileOrder:
    def __init__(self, modified_times: Mapping[Path, int], latest_days: Mapping[Path, float] = {}) -> None:
        """`modified_times` are in nanoseconds. `latest_days` has the date of a file's latest visit."""
        self._times, self._series = modified_times, {path: _get_series(path) for path in modified_times}
        self._name_keys: dict[Path, tuple[float, list[int]]] = {}
        series, ranks = dict[str, list[Path]](), dict[Path, tuple[int, str, int]]()
        for path in sorted(modified_times, key=lambda path: (modified_times[path], path.name)):
            series.setdefault(self._series[path], []).append(path)
        for name, paths in series.items():
            # Within a series the names decide, because copying changes the times.
            keys = _compute_name_keys(paths)
            self._name_keys |= keys
            # A number may start again, as from `hour_23` to `hour_00`. Times and visits together outweigh it.
            days = [latest_days.get(path, 0) for path in paths]
            is_chronological = all(days) and days[0] < days[-1] and all(a <= b for a, b in pairwise(days))
            is_copied = any(
                keys[a] > keys[b] and modified_times[b] - modified_times[a] < _MIN_TIME_DIFFERENCE_NS
                for a, b in pairwise(paths)
            )
            if is_chronological and not is_copied and not any(day for day, _ in keys.values()):
                keys = {path: (day, [modified_times[path]]) for path, day in zip(paths, days, strict=True)}
            # A file that is exported again stays before its successors, and does not make them newer.
            time_ns = modified_times[paths[-1]]
            for index, path in reversed(list(enumerate(sorted(paths, key=keys.__getitem__)))):
                time_ns = min(time_ns, modified_times[path])
                ranks[path] = time_ns, name, index
        # Oldest first.
        self.paths = sorted(ranks, key=ranks.__getitem__)
        self.ranks = {path: rank for rank, path in enumerate(self.paths)}

    def is_known(self, older: Path, newer: Path) -> bool:
        """Whether their order in `paths` follows from dates, or from times that nothing contradicts."""
        difference_ns = self._times[newer] - self._times[older]
        first, second = self._name_keys[older], self._name_keys[newer]
        if self._series[older] != self._series[newer] or first == second:
            return difference_ns >= _MIN_TIME_DIFFERENCE_NS
        return bool(first[0]) or (first < second and difference_ns >= 0)


def describe_unknown_order(older: Path, newer: Path, subject: str) -> str:
    return (
        f"{older} and {newer.name} differ in {subject}, and neither names nor times show which is "
        f"newer; {newer.name} applies. Give both one name with different dates, or touch the newer one"
    )
