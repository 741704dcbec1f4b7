"""Joins the current resources of several files into one row for each encounter."""

import csv
import io
import re
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Final

from peermoe.columns import Column
from peermoe.config import NoteFormat
from peermoe.data.bound_format import get_declarations
from peermoe.data.fhir.mapping import BIRTH_DATE, ColumnSources, map_columns
from peermoe.data.fhir.reader import ResourceFile
from peermoe.data.fhir.resources import Resource, Value, parse_time
from peermoe.data.notes import Notes, create_label_parser, parse_notes
from peermoe.errors import InputError
from peermoe.progress import ProgressCallback
from peermoe.text import normalise_text

# LOINC's answers for the Emergency Severity Index.
_ESI_LEVELS: Final = {
    "LA21567-5": "1",
    "LA21752-3": "2",
    "LA21753-1": "3",
    "LA21754-9": "4",
    "LA21755-6": "5",
}
# Younger patients' ages are in days.
_MIN_AGE_YEARS: Final = 2


def _supersedes(resource: Resource, earlier: Resource) -> bool:
    """`earlier` is from an older file. A deletion stands unless both state that it was undone later."""
    if resource.updated_at is None or earlier.updated_at is None:
        return not earlier.is_removed
    return resource.updated_at > earlier.updated_at or (
        resource.updated_at == earlier.updated_at and not earlier.is_removed
    )


def _format_age(birth_date: str, encounter: Resource) -> str:
    with suppress(ValueError):
        start, birth = parse_time(encounter.start).date(), parse_time(birth_date).date()
        years = start.year - birth.year - ((start.month, start.day) < (birth.month, birth.day))
        # A year or a month of birth gives no age in days.
        has_day = len(birth_date) >= len("YYYY-MM-DD")
        return f"{(start - birth).days} days" if years < _MIN_AGE_YEARS and has_day else f"{years} years"
    return ""


class EncounterTable:
    """Holds the last valid notes of one set of files."""

    def __init__(self, path: Path, labels: Sequence[str], note_format: NoteFormat) -> None:
        """`path` names the table in messages."""
        self.path, self._labels, self._note_format = path, labels, note_format
        self._files: Mapping[Path, ResourceFile] = {}
        self.notes = Notes([], [])
        self.errors: list[str] = []
        self.notices: list[str] = []

    def update_notes(self, files: Mapping[Path, ResourceFile], on_progress: ProgressCallback) -> None:
        """`files` are oldest first."""
        report_progress = partial(on_progress, "joining FHIR resources", 0, 1)
        if [(path, id(file)) for path, file in files.items()] == [(p, id(f)) for p, f in self._files.items()]:
            return
        self._files, self.errors = files, [problem for file in files.values() for problem in file.problems]
        current: dict[str, tuple[Path, Resource]] = {}
        for path, file in files.items():
            for resource in file.resources:
                if resource.key not in current or _supersedes(resource, current[resource.key][1]):
                    current[resource.key] = path, resource
            report_progress()
        resources = {key: resource for key, (_, resource) in current.items()}
        encounters = [
            resource
            for key, resource in resources.items()
            if key.startswith("Encounter/")
            and resource.values
            and not resources.get(resource.parent, resource).is_removed
        ]
        self.notices = self._describe_unused_resources(current)

        def locate_row(match: re.Match[str]) -> str:
            path, encounter = current[encounters[int(match[1]) - 2].key]
            return f"{path}, row {encounter.line_number}"

        content = self._format_table(encounters, resources, report_progress)
        try:
            self.notes = parse_notes(self.path, content, self._labels, self._note_format, on_progress)
            problems, self.notes = self.notes.problems, replace(self.notes, problems=[])
        except InputError as error:
            problems = [str(error)]
        # The table's row numbers mean nothing to a user.
        located = (
            re.sub(rf"{re.escape(str(self.path))}, row (?!1\b)(\d+)", locate_row, item) for item in problems
        )
        self.errors += [re.sub(r" rows: [\d, .]+\)$", " rows)", problem) for problem in located]

    def _describe_unused_resources(self, current: Mapping[str, tuple[Path, Resource]]) -> list[str]:
        notices = [
            f"{path} is not used, because none of its resources is a source of a column"
            for path, file in self._files.items()
            if not any(resource.values or resource.is_removed for resource in file.resources)
        ]
        orphan_counts = Counter(
            path
            for key, (path, resource) in current.items()
            if resource.values
            and not key.startswith(("Encounter/", "Patient/"))
            and resource.parent not in current
        )
        return notices + [
            f"{path}: {count} resources are not used, because no file has their Encounter"
            for path, count in orphan_counts.items()
        ]

    def _format_table(
        self,
        encounters: Sequence[Resource],
        resources: Mapping[str, Resource],
        report_progress: Callable[[], None],
    ) -> str:
        children: dict[str, list[Resource]] = {}
        for resource in resources.values():
            if resource.values:
                children.setdefault(resource.parent, []).append(resource)
        columns, parse_label = map_columns(self._note_format), create_label_parser(self._labels)
        declarations = get_declarations(self._note_format)
        content = io.StringIO(newline="")
        writer = csv.writer(content, quoting=csv.QUOTE_ALL)
        writer.writerow(
            [self._note_format.id_column or "encounter_id", "visit_date", *(c.name for c in columns)]
        )
        for encounter in encounters:
            related = list_related_resources(encounter, resources, children.get(encounter.key, ()))
            label = _format_label(_select_value(columns[0], related[::-1], encounter), parse_label)
            cells = [label, *select_cells(declarations, columns[1:], related, encounter)]
            # Normalised text has one line, so each row has one too.
            writer.writerow(map(normalise_text, [encounter.key.partition("/")[2], encounter.start, *cells]))
            report_progress()
        return content.getvalue()


def list_related_resources(
    encounter: Resource, resources: Mapping[str, Resource], children: Sequence[Resource]
) -> list[Resource]:
    """Return the encounter, its patient and `children`, oldest first."""
    patient = [resources[encounter.parent]] if encounter.parent in resources else []
    return sorted(
        [encounter, *patient, *children], key=lambda item: (item.effective_at or 0, item.updated_at or 0)
    )


def select_cells(
    declarations: Sequence[Column],
    columns: Sequence[ColumnSources],
    related: list[Resource],
    encounter: Resource,
) -> list[str]:
    """A corrected note is the latest value. A measurement at triage is the earliest."""
    cells = [_select_value(columns[0], related[::-1], encounter).text]
    for column, declaration in zip(columns[1:], declarations[1:], strict=True):
        value = _select_value(column, related, encounter)
        cells.append("; ".join(value.codes) if declaration.type == "code" and value.codes else value.text)
    return cells


def _format_label(value: Value, parse_label: Callable[[str], int | None]) -> str:
    codes = (_ESI_LEVELS.get(code, code) for code in value.codes)
    return next((code for code in codes if parse_label(code) not in (None, -1)), value.text)


def _select_value(column: ColumnSources, resources: Sequence[Resource], encounter: Resource) -> Value:
    for source in column.sources:
        for name, value in (item for resource in resources for item in resource.values):
            if name == source:
                return Value(_format_age(value.text, encounter)) if source == BIRTH_DATE else value
    return Value("")
