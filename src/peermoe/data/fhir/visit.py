"""Selects one encounter's cells. Each value that matches a source is in a cell, or is listed as unused."""

from collections.abc import Callable, Sequence
from operator import attrgetter
from typing import Final, NamedTuple

import msgspec

from peermoe.columns import Column
from peermoe.columns.cells import DESTROYED_TEXT, count_abnormal_levels, is_missing, parse_cell
from peermoe.columns.record import UNREADABLE_VALUE
from peermoe.data.fhir.index import ResourceIndex
from peermoe.data.fhir.mapping import BIRTH_DATE, ColumnSources
from peermoe.data.fhir.resources import Resource
from peermoe.data.fhir.times import find_extreme_indices, format_age
from peermoe.data.fhir.values import ABSENT_VALUE, OTHER_SUBJECT, UNKNOWN_MODIFIER, Value, join_texts
from peermoe.text import normalise_text

# The column has the value of an earlier source, or of another time.
OTHER_VALUE: Final = "other_value"
# The times do not determine which value is the first, or which label the last.
AMBIGUOUS_ORDER: Final = "ambiguous_order"
NO_ENCOUNTER: Final = "no_encounter"

# LOINC's answers for the Emergency Severity Index.
_ESI_LEVELS: Final = {
    "LA21567-5": "1",
    "LA21752-3": "2",
    "LA21753-1": "3",
    "LA21754-9": "4",
    "LA21755-6": "5",
}


class UnusedValue(NamedTuple):
    column: str
    reason: str
    # The key of its resource.
    key: str
    # The cell that it would give, if it is readable.
    text: str = ""


class _Reading(msgspec.Struct, frozen=True, gc=False):
    resource: Resource
    text: str
    problem: str


class Visit:
    def __init__(
        self,
        index: ResourceIndex,
        encounter: Resource,
        children: Sequence[Resource],
        subjects: Sequence[str],
        unlinked: Sequence[Resource] = (),
    ) -> None:
        """`children` refer to `encounter`, and `unlinked` to no encounter. `subjects` name its patient."""
        self.unused: list[UnusedValue] = []
        problems = {item.key: NO_ENCOUNTER for item in unlinked}
        problems |= {item.key: OTHER_SUBJECT for item in children if index.has_other_subject(item, subjects)}
        starts = ((item.time, item.start) for item in children if item.start and item.key not in problems)
        # `Encounter.period` is optional.
        self.start = encounter.start or min(starts, default=(None, ""))[1]
        patients = [index.resources[key] for key in dict.fromkeys(subjects) if key in index.resources]
        self._values: dict[str, list[tuple[Resource, Value]]] = {}
        for resource in (encounter, *patients, *children, *unlinked):
            for source, value in resource.values:
                self._values.setdefault(source, []).append(
                    (resource, self._convert_value(source, value, problems.get(resource.key, "")))
                )

    def _convert_value(self, source: str, value: Value, problem: str) -> Value:
        if source != BIRTH_DATE or value.problem:
            return value if value.problem or not problem else Value(value.text, value.codes, problem)
        age = format_age(value.text, self.start)
        return Value(age, problem="" if age else UNREADABLE_VALUE)

    def select_cells(self, declarations: Sequence[Column], columns: Sequence[ColumnSources]) -> list[str]:
        """`columns[0]` is the free text. Adds to `unused`."""
        others = map(self._select_cell, declarations[1:], columns[1:])
        return [self._select_text(columns[0]), *others]

    def select_label(self, column: ColumnSources, parse_label: Callable[[str], int | None]) -> str:
        """Return the latest label, or an empty string if that is not determined. Adds to `unused`."""

        def format_label(value: Value) -> str:
            codes = (_ESI_LEVELS.get(code, code) for code in value.codes)
            label = next((code for code in codes if parse_label(code) not in (None, -1)), value.text)
            return "" if parse_label(label) is None else label

        readings, candidates = self._list_readings(column, format_label)
        # An earlier label must not take the place of one that cannot be read.
        candidates += [item for item in readings if item.problem in (UNREADABLE_VALUE, UNKNOWN_MODIFIER)]
        indices = find_extreme_indices([item.resource.time for item in candidates], is_latest=True)
        latest = [candidates[index] for index in indices]
        for get_time in map(attrgetter, ("resource.updated_at", "resource.issued_at") if latest[1:] else ()):
            times = list(map(get_time, latest))
            if len({item.resource.time for item in latest}) == 1 and None not in times:
                latest = [item for item in latest if get_time(item) == max(times)]
        is_ambiguous = len({parse_label(item.text) for item in latest}) > 1
        label = "" if is_ambiguous else min((item.text for item in latest), default="")
        used = [item for item in readings if label and parse_label(item.text) == parse_label(label)]
        self._add_unused(column, readings, used, latest)
        return label

    def _list_readings(
        self, column: ColumnSources, format_value: Callable[[Value], str]
    ) -> tuple[list[_Reading], list[_Reading]]:
        """Return all readings, and the usable ones of the first source that has any, oldest first."""
        readings, candidates = list[_Reading](), list[_Reading]()
        for source in column.sources:
            items = []
            for resource, value in self._values.get(source, ()):
                text = normalise_text(format_value(value))
                items.append(_Reading(resource, text, value.problem or ("" if text else ABSENT_VALUE)))
            if not items:
                continue
            if len(items) > 1:
                items.sort(key=_get_sort_key)
            readings += items
            candidates = candidates or [item for item in items if not item.problem]
        return readings, candidates

    def _select_text(self, column: ColumnSources) -> str:
        readings, candidates = self._list_readings(
            column, lambda value: "" if is_missing(value.text) else value.text
        )
        self._add_unused(column, readings, candidates)
        return join_texts(item.text for item in candidates)

    def _select_cell(self, declaration: Column, column: ColumnSources) -> str:
        """The value at triage is the earliest. Of several numbers that may be, the most abnormal applies."""
        has_codes = declaration.type == "code"

        def format_cell(value: Value) -> str:
            text = "; ".join(value.codes) if has_codes and value.codes else value.text
            return text if parse_cell(declaration, text).text else ""

        readings, candidates = self._list_readings(column, format_cell)
        indices = find_extreme_indices([item.resource.time for item in candidates])
        used = earliest = [candidates[index] for index in indices]
        if len(earliest) > 1 and declaration.type in ("number", "category"):
            used = [max(earliest, key=lambda item: _rank_reading(declaration, item))]
        self._add_unused(column, readings, used, earliest)
        if not used and any(item.problem == UNREADABLE_VALUE for item in readings):
            return DESTROYED_TEXT
        texts = dict.fromkeys(item.text for item in used)
        return "; ".join(texts) if has_codes else join_texts(texts)

    def _add_unused(
        self,
        column: ColumnSources,
        readings: Sequence[_Reading],
        used: Sequence[_Reading],
        unordered: Sequence[_Reading] = (),
    ) -> None:
        if used == readings and not any(map(attrgetter("problem"), used)):
            return
        used_texts, unordered_keys = (
            {item.text.casefold() for item in used},
            {r.resource.key for r in unordered},
        )
        for resource, text, problem in map(msgspec.structs.astuple, readings):
            if problem or text.casefold() not in used_texts:
                reason = problem or (AMBIGUOUS_ORDER if resource.key in unordered_keys else OTHER_VALUE)
                self.unused.append(UnusedValue(column.name, reason, resource.key, text))


def _get_sort_key(reading: _Reading) -> tuple[bool, float, str, str]:
    """An addendum follows the notes. Identifiers are arbitrary, so texts order equal times."""
    resource = reading.resource
    is_addendum = any(code == "appends" for code, _ in resource.relations)
    return is_addendum, resource.time.start, reading.text, reading.problem


def _rank_reading(declaration: Column, reading: _Reading) -> tuple[int, float]:
    time = reading.resource.time
    return count_abnormal_levels(parse_cell(declaration, reading.text)), time.start - time.end
