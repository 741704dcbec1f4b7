"""Turns a trainer's probabilities into answers, or abstentions. Every prediction path goes through here."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import accumulate
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import Note
from peermoe.columns.note_filter import TEXT_FIELD
from peermoe.columns.record import UNFITTED_COLUMN, UNREADABLE_VALUE, is_empty_text
from peermoe.model.filtering import FilteredBatch
from peermoe.model.ignored import AMBIGUOUS_NEGATION, UNTRAINED_WORDS, IgnoredInput
from peermoe.model.protocol import SHARED, RoutedBatch, Tensors, Trainer, Vector

EMPTY_TEXT: Final = "empty_text"
UNTRAINED_MODEL: Final = "untrained_model"
UNFAMILIAR_TEXT: Final = "unfamiliar_text"
UNREADABLE_INPUT: Final = "unreadable_input"
INVALID_OUTPUT: Final = "invalid_output"
# The label index of an abstention. It equals no label, so an abstention counts as wrong.
ABSTAINED: Final = -1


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
    filtered = batch if isinstance(batch, FilteredBatch) else FilteredBatch(texts, batch, {}, set())
    reasons: Sequence[str | None]
    if find_reasons := getattr(trainer, "find_abstain_reasons", None):
        reasons = find_reasons(filtered.trainer_batch, shared, experts)
    elif SHARED in initial_experts and not getattr(trainer, "is_restored", False):
        is_untrained = set(initial_experts).issuperset
        reasons = [UNTRAINED_MODEL if is_untrained(route) else None for route in batch.experts]
    else:
        reasons = [None] * len(texts)
    probabilities = trainer.predict_batch(batch, shared, experts)
    reasons = [
        EMPTY_TEXT if is_empty_text(text) else reason
        for text, reason in zip(filtered.texts, reasons, strict=True)
    ]
    if not (is_finite := np.isfinite(probabilities).all(axis=1, keepdims=True)).all():
        # JSON has no NaN, and `argmax` would select the first label.
        probabilities = np.where(is_finite, probabilities, np.float32(1 / probabilities.shape[1]))
        for row in np.flatnonzero(~is_finite).tolist():
            reasons[row] = reasons[row] or INVALID_OUTPUT
    urgent_indices, ignored = (
        getattr(trainer, "urgent_indices", ()),
        _collect_ignored_input(trainer, filtered, shared),
    )
    if filtered is batch and (score_readings := getattr(trainer, "score_other_readings", None)):
        neighbours = [""] * len(texts)
        for row, report in filtered.reports.items():
            neighbours[row] = " ".join(removal.result.removal_neighbours for removal in report.removals)
        for scored in score_readings(filtered.trainer_batch, filtered.texts, neighbours, shared, experts):
            row, words, is_denial, *_ = scored.reading
            if not reasons[row] and scored.contradicts_label(probabilities[row], urgent_indices):
                ignored[row].add_entry(_get_text_field(trainer), AMBIGUOUS_NEGATION, True, words)
                # An urgent label must not rest only on a finding that the author may have denied.
                ignored[row].is_unreadable |= (
                    is_denial and scored.probabilities.argmax() not in urgent_indices
                )
    for row, item in ignored.items():
        # An urgent label stands on what was read. Any other could be wrong because of what was not.
        if item.is_unreadable or (
            item.may_hide_finding and probabilities[row].argmax() not in urgent_indices
        ):
            reasons[row] = reasons[row] or UNREADABLE_INPUT
    return Predictions(probabilities, reasons, {row: item.entries for row, item in ignored.items()})


def _get_text_field(trainer: Trainer) -> str:
    return getattr(trainer, "text_field", TEXT_FIELD)


def _collect_ignored_input(
    trainer: Trainer, batch: FilteredBatch, shared: Tensors
) -> dict[int, IgnoredInput]:
    rows = defaultdict[int, IgnoredInput](IgnoredInput)
    for row, report in batch.reports.items():
        for removal in report.removals:
            rows[row].add_removal(removal, batch.trained_words)
    unusable_cells = {row: report.unusable_cells for row, report in batch.reports.items()}
    for row, cells in getattr(batch.trainer_batch, "ignored_cells", unusable_cells).items():
        for column, reason in cells:
            rows[row].add_entry(column, reason, reason != UNFITTED_COLUMN)
    if find_untrained := getattr(trainer, "find_untrained_words", None):
        untrained = find_untrained(batch.trainer_batch, batch.texts, shared)
        for row, words in untrained.rows.items():
            rows[row].add_entry(
                _get_text_field(trainer), UNTRAINED_WORDS, row in untrained.unsafe_rows, words
            )
    for row, report in batch.reports.items():
        for column in dict.fromkeys(report.unread_columns):
            rows[row].add_entry(column, UNREADABLE_VALUE, may_hide_finding=True)
    return rows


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
