"""Lets a release of an earlier model read the clinic's notes, which have the current labels and columns."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from peermoe.columns import Note, Record
from peermoe.data.notes import Notes
from peermoe.model.prediction import Predictions
from peermoe.model.protocol import ModelSpec


class _SelectedNotes(Sequence[Note]):
    """A view, because a hospital has millions of notes."""

    def __init__(self, texts: Sequence[Note], rows: Sequence[int], columns: set[str]) -> None:
        self._texts = texts
        self._rows = rows
        self._columns = columns

    def __len__(self) -> int:
        return len(self._rows)

    def __getitem__(self, index: Any) -> Any:
        if isinstance(index, slice):
            return list(map(self.__getitem__, range(len(self))[index]))
        note = self._texts[self._rows[index]]
        if isinstance(note, str):
            return note
        cells = tuple(cell for cell in note.cells if cell.column in self._columns)
        return Record(note.text, cells) if self._columns else note.text


def select_columns(
    texts: Sequence[Note], current: ModelSpec, earlier: ModelSpec, rows: Sequence[int] | None = None
) -> Sequence[Note]:
    """Keep the cells that both models declare alike."""
    if rows is None and current.get_columns() == earlier.get_columns():
        return texts
    columns = {column.name for column in current.get_columns()[1:] if column in earlier.get_columns()}
    return _SelectedNotes(texts, range(len(texts)) if rows is None else rows, columns)


def convert_notes(notes: Notes, current: ModelSpec, earlier: ModelSpec) -> Notes:
    """Omit the notes whose label `earlier` lacks."""
    if current.labels == earlier.labels:
        return Notes(select_columns(notes.texts, current, earlier), notes.label_indices)
    indices = _map_labels(current, earlier)[np.asarray(notes.label_indices, np.intp)]
    rows = None if (indices >= 0).all() else np.flatnonzero(indices >= 0).tolist()
    return Notes(select_columns(notes.texts, current, earlier, rows), indices[indices >= 0].tolist())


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
