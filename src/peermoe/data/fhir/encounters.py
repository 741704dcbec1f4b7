"""Joins the current resources of several files into one row for each encounter."""

import csv
import io
import re
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from operator import attrgetter
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.columns.record import UNREADABLE_VALUE
from peermoe.config import NoteFormat
from peermoe.data.bound_format import get_declarations
from peermoe.data.duplicates import Keys
from peermoe.data.fhir import values, visit
from peermoe.data.fhir.index import MISSING_DOCUMENT, ResourceIndex, has_known_order
from peermoe.data.fhir.mapping import map_columns
from peermoe.data.fhir.reader import ResourceFile
from peermoe.data.fhir.resources import Resource
from peermoe.data.file_order import FileOrder, describe_unknown_order
from peermoe.data.notes import Notes, create_label_parser, parse_notes
from peermoe.data.visits import NO_IDENTIFIER, hash_identifier
from peermoe.errors import InputError
from peermoe.progress import ProgressCallback
from peermoe.text import normalise_text

# Why a value is not used. The errors need a correction of the export.
_NOTICES: Final = {
    visit.OTHER_VALUE: "the visit has the value of an earlier source, or of another time",
    visit.AMBIGUOUS_ORDER: "the times do not show which value is the first, so the most abnormal applies",
    values.ABSENT_VALUE: "the resource has no value",
    values.OTHER_SUBJECT: "its subject or focus is not the encounter's patient",
}
_ERRORS: Final = {
    UNREADABLE_VALUE: "its type is not supported, or an age lacks the date of the visit",
    values.UNREADABLE_ATTACHMENT: "the document has no attachment with `data` in plain text, HTML or RTF",
    values.UNKNOWN_MODIFIER: "the resource has a modifierExtension or implicitRules",
    MISSING_DOCUMENT: "no file has the document to which it appends",
}
_AMBIGUOUS_LABEL: Final = "the times do not show which label is the latest, so the visit is not trained on"


class EncounterTable:
    """Holds the last valid notes of one set of files."""

    def __init__(self, path: Path, labels: Sequence[str], note_format: NoteFormat) -> None:
        """`path` names the table in messages."""
        self.path, self._labels, self._note_format = path, labels, note_format
        self._files: Mapping[Path, ResourceFile] = {}
        self.notes = Notes([], [])
        self._aliases = _hash_aliases([])
        # Of each note, the newest file that has its encounter or one of that encounter's values.
        self._newest_paths: list[Path] = []
        self.errors: list[str] = []
        self.notices: list[str] = []

    def update_notes(
        self, files: Mapping[Path, ResourceFile], order: FileOrder, on_progress: ProgressCallback
    ) -> None:
        """`files` are oldest first."""
        report_progress = partial(on_progress, "joining FHIR resources", 0, 1)
        if [(path, id(file)) for path, file in files.items()] == [(p, id(f)) for p, f in self._files.items()]:
            return
        self.errors = [problem for file in files.values() for problem in file.problems]
        self.errors += _describe_unordered_files(files, order)
        locations: dict[str, tuple[Path, int]] = {}
        for path, file in files.items():
            locations |= {resource.key: (path, resource.line_number) for resource in file.resources}
            report_progress()
        index = ResourceIndex(
            (rank, item) for rank, file in enumerate(files.values()) for item in file.resources
        )
        encounters = sorted(
            (item for key, item in index.resources.items() if _is_current_encounter(index, key, item)),
            key=lambda item: (item.time.start, item.key),
        )

        def locate_resource(key: str) -> str:
            return "{}, row {}".format(*locations[key])

        children: dict[str, list[Resource]] = {}
        orphan_counts = Counter[Path]()
        for resource in filter(attrgetter("values"), index.resources.values()):
            for key in (encounter_keys := index.list_encounters(resource) if resource.encounters else set()):
                children.setdefault(key, []).append(resource)
            if index.resources.keys().isdisjoint(encounter_keys) and not resource.key.startswith(
                ("Encounter/", "Patient/")
            ):
                orphan_counts[locations[resource.key][0]] += 1
        self.notices = _describe_unused_resources(files, orphan_counts)
        content, unused = self._format_table(index, encounters, children, report_progress)
        try:
            self.notes = parse_notes(self.path, content, self._labels, self._note_format, on_progress)
            problems, self.notes = self.notes.problems, replace(self.notes, problems=[])
            self._aliases = _hash_aliases(encounters)
            newest_paths = {
                hash_identifier(encounter.key.partition("/")[2]): max(
                    (locations[item.key][0] for item in (encounter, *children.get(encounter.key, ()))),
                    key=order.ranks.__getitem__,
                )
                for encounter in encounters
            }
            last_path = max(files, key=order.ranks.__getitem__, default=self.path)
            self._newest_paths = [newest_paths.get(key, last_path) for key in self.notes.visit_ids.tolist()]
        except InputError as error:
            problems = [str(error)]
        # The table's row numbers mean nothing to a user.
        pattern = re.compile(rf"{re.escape(str(self.path))}, row (?!1\b)(\d+)")
        located = (pattern.sub(lambda m: locate_resource(encounters[int(m[1]) - 2].key), p) for p in problems)
        self.errors += [re.sub(r" rows: [\d, .]+\)$", " rows)", problem) for problem in located]
        for (column, reason), keys in sorted(unused.items()):
            is_label = (column, reason) == (self._note_format.label_column, visit.AMBIGUOUS_ORDER)
            description = _AMBIGUOUS_LABEL if is_label else (_NOTICES | _ERRORS)[reason]
            (self.errors if is_label or reason in _ERRORS else self.notices).append(
                f"{locate_resource(min(keys, key=locations.__getitem__))}: a value of column {column!r} is "
                f"not used, because {description} ({len(keys)} in all)"
            )
        self._files = files

    def match_visits(self, other_ids: Sequence[Keys]) -> Notes:
        """Return `notes`. A visit that other files name by an `Encounter.identifier` gets that identifier."""
        known = np.concatenate([np.zeros(0, np.int64), *other_ids])
        is_matched = np.isin(self._aliases[:, 1], known) & ~np.isin(self._aliases[:, 0], known)
        if not (aliases := dict(self._aliases[is_matched].tolist())):
            return self.notes
        visit_ids = [aliases.get(key, key) for key in self.notes.visit_ids.tolist()]
        return replace(self.notes, visit_ids=np.array(visit_ids, np.int64))

    def rank_notes(self, order: FileOrder) -> NDArray[np.intp]:
        """Return the rank of each note's newest file. The last valid notes may outlast that file."""
        return np.array([order.ranks.get(path, 0) for path in self._newest_paths], np.intp)

    def _format_table(
        self,
        index: ResourceIndex,
        encounters: Sequence[Resource],
        children: Mapping[str, Sequence[Resource]],
        report_progress: Callable[[], None],
    ) -> tuple[str, dict[tuple[str, str], list[str]]]:
        """Also return, by column and reason, the key of each unused value's resource."""
        columns, parse_label = map_columns(self._note_format), create_label_parser(self._labels)
        declarations = get_declarations(self._note_format)
        content, unused = io.StringIO(newline=""), dict[tuple[str, str], list[str]]()
        writer = csv.writer(content, quoting=csv.QUOTE_ALL)
        writer.writerow(
            [self._note_format.id_column or "encounter_id", "visit_date", *(c.name for c in columns)]
        )
        for encounter in encounters:
            item = visit.Visit(
                index, encounter, children.get(encounter.key, ()), index.list_subjects(encounter)
            )
            cells = [
                item.select_label(columns[0], parse_label),
                *item.select_cells(declarations, columns[1:]),
            ]
            # Normalised text has one line, so each row has one too.
            writer.writerow([*map(normalise_text, [encounter.key.partition("/")[2], item.start]), *cells])
            for value in item.unused:
                unused.setdefault((value.column, value.reason), []).append(value.key)
            report_progress()
        return content.getvalue(), unused


def _hash_aliases(encounters: Sequence[Resource]) -> Keys:
    """Return the hashes of an encounter's id and of an identifier that no other encounter has, by row."""
    pairs = {
        (hash_identifier(item.key.partition("/")[2]), hash_identifier(alias.rpartition("|")[2]))
        for item in encounters
        for alias in item.aliases
    }
    counts = Counter(alias for _, alias in pairs)
    return np.array([p for p in pairs if counts[p[1]] == 1 and NO_IDENTIFIER not in p], np.int64).reshape(
        -1, 2
    )


def _describe_unordered_files(files: Mapping[Path, ResourceFile], order: FileOrder) -> list[str]:
    versions, counts = dict[str, tuple[Path, Resource]](), Counter[tuple[Path, Path]]()
    for path, file in files.items():
        for resource in file.resources:
            older_path, older = versions.get(resource.key, (path, resource))
            if (
                older is not resource
                and older_path != path
                and older.values != resource.values
                and not has_known_order(older, resource)
            ):
                counts[older_path, path] += 1
            versions[resource.key] = path, resource
    return [
        describe_unknown_order(*paths, f"{count} resources")
        for paths, count in counts.items()
        if not order.is_known(*paths)
    ]


def _is_current_encounter(index: ResourceIndex, key: str, resource: Resource) -> bool:
    if not key.startswith("Encounter/") or resource.is_withdrawn or resource.is_removed:
        return False
    return not any(index.resources.get(item, resource).is_removed for item in index.list_subjects(resource))


def _describe_unused_resources(
    files: Mapping[Path, ResourceFile], orphan_counts: Mapping[Path, int]
) -> list[str]:
    notices = [
        f"{path} is not used, because none of its resources is a source of a column"
        for path, file in files.items()
        if not any(
            item.values or item.is_removed or item.is_withdrawn or item.key.startswith("Encounter/")
            for item in file.resources
        )
    ]
    return notices + [
        f"{path}: {count} resources are not used, because no file has their Encounter"
        for path, count in orphan_counts.items()
    ]
