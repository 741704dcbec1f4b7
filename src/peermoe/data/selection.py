"""Selects the distinct visits of several exports, oldest first."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from peermoe.data.chronology import AmbiguousOrderError, resolve_field_order, sort_rows
from peermoe.data.duplicates import DATE_COLUMN, Keys, VisitKeys, find_duplicates, find_test_notes
from peermoe.data.file_order import FileOrder, describe_unknown_order
from peermoe.data.note_store import LazySequence
from peermoe.data.notes import Notes
from peermoe.data.replacements import ReusedIdentifierError, VisitIndex
from peermoe.data.revisions import rank_rows

T = TypeVar("T")

_VISIT_ID_KEY = "visit identifier"


class NoteSelection:
    def __init__(
        self,
        files: dict[Path, Notes],
        is_id_declared: bool,
        errors: list[str],
        notices: list[str],
        order: FileOrder | None = None,
    ) -> None:
        """`files` are oldest first."""
        try:
            days = resolve_field_order({path: notes.timestamps for path, notes in files.items()})
        except AmbiguousOrderError as error:
            days = {}
            errors.append(str(error))
        self._files, self._days, self._is_id_declared, self._notices = files, days, is_id_declared, notices
        # The selected rows of each file, oldest first.
        self._rows: dict[Path, NDArray[np.intp]] = {}
        for path, notes in files.items():
            self._rows[path] = sort_rows(days[path]) if path in days else np.arange(len(notes.texts))
            if days and path not in days and notes.texts:
                notices.append(f"{path} has no visit dates, so its notes count as older than the dated ones")
        self._identified_paths: list[Path] = []
        try:
            errors += self._remove_replaced_rows(order)
        except ReusedIdentifierError as error:
            notices.append(str(error))
        if len(files) > 1:
            duplicates = find_duplicates(self._select_keys(), self._select_visit_keys())
            self._remove_notes(duplicates, "repeat another file, and are counted once")

    def _remove_replaced_rows(self, order: FileOrder | None) -> list[str]:
        """Return a message for each order that is not known. Raises ReusedIdentifierError."""
        ranked_rows, messages = dict(self._rows), []
        for path, notes in self._files.items():
            if len(np.unique(notes.visit_ids)) < len(notes.visit_ids):
                ranked_rows[path], count = rank_rows(notes, self._days.get(path))
                if count:
                    messages.append(
                        f"{path}: cannot tell which row is the newest for {count} visits, because the rows "
                        "are not oldest first; sort them so, or add a column `revision` or `updated_at`"
                    )
        index = VisitIndex(self._files, ranked_rows, order)
        masks = index.find_replaced_rows(self._is_id_declared)
        self._identified_paths = list(masks)
        self._remove_notes(
            {path: np.isin(self._rows[path], ranked_rows[path][mask]) for path, mask in masks.items()},
            "are replaced by a newer row of the same visit",
        )
        return messages + [
            describe_unknown_order(order.paths[older], order.paths[newer], f"{count} visits")
            for (older, newer), count in index.count_corrections().items()
            if order and not order.is_known(order.paths[older], order.paths[newer])
        ]

    def _select_keys(self) -> dict[Path, Keys]:
        return {path: self._files[path].keys[rows] for path, rows in self._rows.items()}

    def _select_visit_keys(self) -> dict[Path, VisitKeys]:
        visits: dict[Path, VisitKeys] = {}
        for path, notes in self._files.items():
            columns, readings = dict(notes.identifiers), list(notes.timestamps.values())
            # A date such as 01/02/26 may be read in another field order than that of its copy.
            if notes.has_visit_dates and readings and all(np.array_equal(readings[0], r) for r in readings):
                columns[DATE_COLUMN] = np.floor(readings[0]).astype(np.int64)
            if notes.id_column and self._identified_paths:
                columns[_VISIT_ID_KEY] = notes.visit_ids
            visits[path] = {name: keys[self._rows[path]] for name, keys in columns.items()}
        return visits

    def _remove_notes(self, masks: Mapping[Path, NDArray[np.bool_]], reason: str) -> None:
        for path, mask in masks.items():
            if mask.any():
                self._notices.append(f"{path}: {mask.sum()} of {len(mask)} notes {reason}")
                self._rows[path] = self._rows[path][~mask]

    def remove_test_notes(self, test: "NoteSelection") -> None:
        reason, files = "repeat a test file, and are not trained on", self._files | test._files
        # Each of the two may number its visits from 1.
        with suppress(ReusedIdentifierError):
            rows = {path: item._rows[path] for item in (self, test) for path in item._identified_paths}
            self._remove_notes(VisitIndex(files, rows).find_replaced_rows(self._is_id_declared), reason)
        visits = self._select_visit_keys() | test._select_visit_keys()
        self._remove_notes(find_test_notes(self._select_keys(), test._select_keys(), visits), reason)

    def concatenate_notes(self) -> Notes:
        """Return the notes oldest first. Files without dates come first, in the order of their names."""
        files, days = dict(sorted(self._files.items(), key=lambda item: item[0].name)), self._days
        kept = {path: self._rows[path] for path in files}
        rows = np.concatenate([np.zeros(0, np.int32), *kept.values()], dtype=np.int32)
        file_indices = np.repeat(np.arange(len(kept), dtype=np.int32), list(map(len, kept.values())))
        if days:
            kept_days = [
                days[path][part] if path in days else np.zeros(len(part)) for path, part in kept.items()
            ]
            order = np.argsort(np.concatenate(kept_days), kind="stable")
            rows, file_indices = rows[order], file_indices[order]

        def merge_sequences(parts: list[Sequence[T]]) -> Sequence[T]:
            return LazySequence(len(rows), lambda index: parts[file_indices.item(index)][rows.item(index)])

        return Notes(
            merge_sequences([notes.texts for notes in files.values()]),
            merge_sequences([notes.label_indices for notes in files.values()]),
            sum(notes.skipped_row_count for notes in files.values()),
        )
