"""Scores a round's model on the clinic's test notes, beside the approved one."""

import threading
from typing import Final

from peermoe.clinic.core.round import Report
from peermoe.data.notes import Notes
from peermoe.model.evaluation import OutcomeCounts, count_outcomes, sum_outcomes
from peermoe.protocol.reports import ChannelComparison
from peermoe.serving.bundle import Bundle

_BATCH_LENGTH: Final = 1024
# A rate of fewer notes would reveal single notes' labels.
_MIN_URGENT_COUNT: Final = 5


class Scorer:
    """`score_bundle` runs on the trainer's thread."""

    def __init__(self) -> None:
        self.approved: Bundle | None = None
        # The approved model's score changes only with the promotion or the notes.
        self._approved_score: tuple[object, Notes, OutcomeCounts] | None = None

    def score_bundle(self, bundle: Bundle, notes: Notes, is_superseded: threading.Event) -> Report:
        if not (latest := self._count_outcomes(bundle, notes, is_superseded)):
            return Report()
        accuracy, approved, cached = (
            latest.correct_count / latest.note_count,
            self.approved,
            self._approved_score,
        )
        if not (approved and approved.promotion):
            return Report(accuracy)
        is_cached = cached and cached[0] == approved.promotion and cached[1] is notes
        counts = cached[2] if cached and is_cached else self._count_outcomes(approved, notes, is_superseded)
        if not counts:
            return Report(accuracy)
        self._approved_score, urgent_count = (approved.promotion, notes, counts), counts.urgent_count
        comparison = ChannelComparison(
            approved.promotion.release,
            (counts.correct_count / counts.note_count, accuracy),
            (counts.under_triaged_count / urgent_count, latest.under_triaged_count / urgent_count)
            if urgent_count >= _MIN_URGENT_COUNT
            else None,
        )
        return Report(accuracy, comparison=comparison)

    def _count_outcomes(
        self, bundle: Bundle, notes: Notes, is_superseded: threading.Event
    ) -> OutcomeCounts | None:
        parts, urgent_indices = [], getattr(bundle.trainer, "urgent_indices", ())
        for start in range(0, len(notes.texts), _BATCH_LENGTH):
            if is_superseded.is_set():
                return None
            rows = slice(start, start + _BATCH_LENGTH)
            predictions = bundle.predict_notes(notes.texts[rows])[1]
            parts.append(count_outcomes(predictions, notes.label_indices[rows], urgent_indices))
        return sum_outcomes(parts) if parts else None
