"""Turns a trainer's probabilities into answers, or abstentions. Every prediction path goes through here."""

import re
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import accumulate
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import Note
from peermoe.columns.record import SEPARATOR, UNREADABLE_VALUE
from peermoe.model.filtering import TEXT_FIELD, FilteredBatch, Removal
from peermoe.model.ignored import AMBIGUOUS_NEGATION, IgnoredInput, UntrainedWords, collect_ignored_input
from peermoe.model.protocol import SHARED, RoutedBatch, Tensors, Trainer, Vector

EMPTY_TEXT: Final = "empty_text"
UNTRAINED_MODEL: Final = "untrained_model"
UNFAMILIAR_TEXT: Final = "unfamiliar_text"
UNREADABLE_INPUT: Final = "unreadable_input"
INVALID_OUTPUT: Final = "invalid_output"
# The label index of an abstention. It equals no label, so an abstention counts as wrong.
ABSTAINED: Final = -1

_ALPHANUMERIC_PATTERN: Final = re.compile(r"[^\W_]")


@dataclass(frozen=True)
class Predictions:
    # (texts, labels)
    probabilities: Vector
    abstain_reasons: Sequence[str | None]
    # row -> the field and the reason of each part that the model did not use
    ignored: Mapping[int, Sequence[tuple[str, str]]] = field(default_factory=dict)

    @property
    def label_indices(self) -> NDArray[np.intp]:
        is_answered = np.array([reason is None for reason in self.abstain_reasons], bool)
        return np.where(is_answered, self.probabilities.argmax(axis=1), ABSTAINED)

    def format_rows(self, labels: Sequence[str]) -> list[dict[str, Any]]:
        """Return each prediction as the API and the command line print it."""
        rows: list[dict[str, Any]] = [
            {"label": labels[index], "probabilities": dict(zip(labels, row, strict=True)), "ignored": []}
            for index, row in zip(
                self.probabilities.argmax(axis=1).tolist(), self.probabilities.tolist(), strict=True
            )
        ]
        for row, reason in zip(rows, self.abstain_reasons, strict=True):
            if reason:
                row.update(label=None, abstain_reason=reason)
        for index, entries in self.ignored.items():
            rows[index]["ignored"] = [{"field": name, "reason": reason} for name, reason in entries]
        return rows


def parse_rows(rows: Sequence[Mapping[str, Any]], labels: Sequence[str]) -> Predictions:
    """The inverse of `Predictions.format_rows`, without `ignored`."""
    probabilities = np.array([[row["probabilities"][label] for label in labels] for row in rows], np.float32)
    return Predictions(probabilities.reshape(-1, len(labels)), [row.get("abstain_reason") for row in rows])


def is_empty_text(note: Note) -> bool:
    if isinstance(note, str):
        # `format_note` writes a column without a value as its name and a space.
        text, *fields = note.split(SEPARATOR)
        return _ALPHANUMERIC_PATTERN.search(text) is None and all(field.endswith(" ") for field in fields)
    return is_empty_text(note.text) and not any(cell.text for cell in note.cells)


def compute_predictions(
    trainer: Trainer,
    texts: Sequence[Note],
    batch: RoutedBatch,
    shared: Tensors,
    experts: Mapping[int, Tensors],
    initial_experts: Collection[int],
) -> Predictions:
    """`batch` is the routed `texts`. `initial_experts`, which may include `SHARED`, equal their version 0.

    A trainer can define `find_abstain_reasons(batch, shared, experts)`, which returns a reason or None for
    each text. Without it, a text is refused if it reads only initial weights, unless the
    network was restored from an export.
    """
    trainer_batch = batch
    removals: Sequence[Sequence[Removal]] = ()
    unusable_cells: Mapping[int, Sequence[tuple[str, str]]] = {}
    if isinstance(batch, FilteredBatch):
        texts, trainer_batch, removals = batch.texts, batch.trainer_batch, batch.removals
        unusable_cells = batch.unusable_cells
    reasons: Sequence[str | None]
    if find_reasons := getattr(trainer, "find_abstain_reasons", None):
        reasons = find_reasons(trainer_batch, shared, experts)
    elif SHARED in initial_experts and not getattr(trainer, "is_restored", False):
        is_untrained = set(initial_experts).issuperset
        reasons = [UNTRAINED_MODEL if is_untrained(route) else None for route in batch.experts]
    else:
        reasons = [None] * len(texts)
    probabilities = trainer.predict_batch(batch, shared, experts)
    reasons = [
        EMPTY_TEXT if is_empty_text(text) else reason for text, reason in zip(texts, reasons, strict=True)
    ]
    if not (is_finite := np.isfinite(probabilities).all(axis=1, keepdims=True)).all():
        # JSON has no NaN, and `argmax` would select the first label.
        probabilities = np.where(is_finite, probabilities, np.float32(1 / probabilities.shape[1]))
        for row in np.flatnonzero(~is_finite).tolist():
            reasons[row] = reasons[row] or INVALID_OUTPUT
    text_field = getattr(trainer, "text_field", TEXT_FIELD)
    find_untrained = getattr(trainer, "find_untrained_words", None)
    ignored_rows = collect_ignored_input(
        removals,
        getattr(trainer_batch, "ignored_cells", unusable_cells),
        find_untrained(trainer_batch, texts, shared) if find_untrained else UntrainedWords(),
        text_field,
    )
    for row, columns in batch.unread_columns.items() if isinstance(batch, FilteredBatch) else ():
        ignored = ignored_rows.setdefault(row, IgnoredInput())
        ignored.entries += [(column, UNREADABLE_VALUE) for column in dict.fromkeys(columns)]
        ignored.may_hide_finding = True
    urgent_indices = getattr(trainer, "urgent_indices", ())
    if isinstance(batch, FilteredBatch) and (
        score_readings := getattr(trainer, "score_other_readings", None)
    ):
        for reading in score_readings(trainer_batch, texts, batch.list_removal_neighbours(), shared, experts):
            row = reading.row
            if not reasons[row] and reading.contradicts_label(probabilities[row], urgent_indices):
                entry = text_field, f"{AMBIGUOUS_NEGATION}: {' '.join(dict.fromkeys(reading.words))}"
                ignored = ignored_rows.setdefault(row, IgnoredInput())
                ignored.entries.append(entry)
                ignored.may_hide_finding = True
                # An urgent label must not rest only on a finding that the author may have denied.
                if reading.is_denial and reading.probabilities.argmax() not in urgent_indices:
                    reasons[row] = UNREADABLE_INPUT
    for row, ignored in ignored_rows.items():
        # An urgent label stands on what was read. Any other could be wrong because of what was not.
        if ignored.is_text_unreadable or (
            ignored.may_hide_finding and probabilities[row].argmax() not in urgent_indices
        ):
            reasons[row] = reasons[row] or UNREADABLE_INPUT
    return Predictions(probabilities, reasons, {row: item.entries for row, item in ignored_rows.items()})


def concatenate_predictions(parts: Sequence[Predictions], label_count: int) -> Predictions:
    offsets = accumulate((len(part.probabilities) for part in parts), initial=0)
    return Predictions(
        np.concatenate([np.zeros((0, label_count), np.float32), *(part.probabilities for part in parts)]),
        [reason for part in parts for reason in part.abstain_reasons],
        {
            offset + row: entries
            for part, offset in zip(parts, offsets, strict=False)
            for row, entries in part.ignored.items()
        },
    )
