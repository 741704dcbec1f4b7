"""Lets a model read the clinic's notes, although those were read with the current labels and columns."""

from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from peermoe.columns import Note, Record, get_text
from peermoe.data.bound_format import BoundFormat
from peermoe.data.exports import ExportSnapshot, check_exports
from peermoe.data.notes import Notes
from peermoe.data.schema import select_sources
from peermoe.errors import InputError
from peermoe.model.prediction import Predictions
from peermoe.model.protocol import ModelSpec


class _SelectedNotes(Sequence[Note]):
    """A view, because a hospital has millions of notes."""

    def __init__(self, texts: Sequence[Note], rows: Sequence[int], columns: Sequence[str] | None) -> None:
        """With None for `columns`, every cell stays."""
        self._texts = texts
        self._rows = rows
        self._columns = columns

    def __len__(self) -> int:
        return len(self._rows)

    def __getitem__(self, index: Any) -> Any:
        if isinstance(index, slice):
            return list(map(self.__getitem__, range(len(self))[index]))
        note = self._texts[self._rows[index]]
        if isinstance(note, str) or self._columns is None:
            return note
        cells = {cell.column: cell for cell in note.cells}
        selected = tuple(cells[name] for name in self._columns if name in cells)
        return Record(note.text, selected) if self._columns else note.text


def _list_common_columns(current: BoundFormat, other: BoundFormat) -> list[str]:
    """Return the structured columns that both formats read alike, in the order of `other`."""
    return [
        column.name
        for column in other.declarations[1:]
        if column in current.declarations[1:]
        and len({select_sources(item.fhir_sources, [column.name]) for item in (current, other)}) == 1
    ]


def has_all_columns(current: BoundFormat, other: BoundFormat) -> bool:
    """Whether notes that were read with `current` have all that `other` reads."""
    has_text = current.text_columns[0] == other.text_columns[0]
    return has_text and len(_list_common_columns(current, other)) == len(other.declarations[1:])


def select_columns(notes: Notes, current: BoundFormat, other: BoundFormat) -> Notes:
    """Keep the cells that both formats read alike."""
    columns = _list_common_columns(current, other)
    if columns == [column.name for column in current.declarations[1:]]:
        return notes
    return Notes(_SelectedNotes(notes.texts, range(len(notes.texts)), columns), notes.label_indices)


def reread_exports(
    directory: Path, labels: Sequence[str], note_format: BoundFormat, current: ExportSnapshot
) -> ExportSnapshot:
    """Raises InputError if a file is refused, or if an error costs notes that `current` has."""
    snapshot = check_exports(directory, labels, note_format)
    counts = [
        len(item.train.texts) + len(item.test.texts if item.test else ()) for item in (snapshot, current)
    ]
    if counts[0] < counts[1] and (errors := [item for item in snapshot.errors if item not in current.errors]):
        raise InputError(". ".join(errors))
    return snapshot


def align_notes(notes: Notes, reread: Notes) -> Notes:
    """Return `notes`, each replaced by the one of `reread` with the same free text and label, if any."""
    matches = defaultdict[tuple[str, int], list[Note]](list)
    for note, label_index in reversed(list(zip(reread.texts, reread.label_indices, strict=True))):
        matches[get_text(note), label_index].append(note)
    texts = [
        found.pop() if (found := matches[get_text(note), label_index]) else note
        for note, label_index in zip(notes.texts, notes.label_indices, strict=True)
    ]
    return Notes(texts, notes.label_indices)


def convert_labels(notes: Notes, current: ModelSpec, earlier: ModelSpec) -> Notes:
    """Omit the notes whose label `earlier` lacks."""
    if current.labels == earlier.labels:
        return notes
    indices = _map_labels(current, earlier)[np.asarray(notes.label_indices, np.intp)]
    rows = np.flatnonzero(indices >= 0).tolist()
    texts = notes.texts if len(rows) == len(indices) else _SelectedNotes(notes.texts, rows, None)
    return Notes(texts, indices[indices >= 0].tolist())


def convert_predictions(predictions: Predictions, current: ModelSpec, earlier: ModelSpec) -> Predictions:
    """Return them with the current labels. The answer of a removed label counts as an abstention."""
    indices, is_removed = _map_labels(current, earlier), _map_labels(earlier, current) < 0
    answers = predictions.probabilities.argmax(axis=1)
    reasons = [
        "removed_label" if is_removed[answer] else reason
        for answer, reason in zip(answers, predictions.abstain_reasons, strict=True)
    ]
    return Predictions(predictions.probabilities[:, indices] * (indices >= 0), reasons)


def _map_labels(source: ModelSpec, target: ModelSpec) -> np.ndarray:
    """Return the index in `target` of each label of `source`, or -1."""
    return np.array([target.labels.index(label) if label in target.labels else -1 for label in source.labels])
