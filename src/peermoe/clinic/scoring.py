"""Scores a round's model on the clinic's test notes, beside the approved one."""

from collections.abc import Generator, Sequence
from typing import Final, NamedTuple

import numpy as np

from peermoe.clinic.core.round import Report
from peermoe.clinic.shifts import ShiftDetector
from peermoe.columns import Note
from peermoe.data.notes import Notes
from peermoe.model.evaluation import OutcomeCounts, count_outcomes
from peermoe.model.prediction import ABSTAINED, Predictions, concatenate_predictions
from peermoe.model.protocol import Trainer
from peermoe.model.repeated_notes import RepeatedNotes
from peermoe.protocol.reports import ChannelComparison, Quality
from peermoe.serving.bundle import Bundle

# Unless the trainer has a `scoring_step_length`.
_STEP_LENGTH: Final = 512
# A figure of fewer notes would reveal single notes' labels.
_MIN_NOTE_COUNT: Final = 5
_MIN_PROBABILITY: Final = 1e-9


class _Score(NamedTuple):
    counts: OutcomeCounts
    accuracy: float
    quality: Quality


class Scorer:
    """The steps of `score_bundle` run on the trainer's thread, and other jobs between them."""

    def __init__(self, label_count: int, detector: ShiftDetector) -> None:
        self.approved: Bundle | None = None
        self._label_count = label_count
        self._detector = detector
        # The approved model's score changes only with the promotion or the notes.
        self._approved_score: tuple[object, Notes, _Score] | None = None
        self._texts: Sequence[Note] = ()
        self._batches: list[RepeatedNotes] = []

    def score_bundle(
        self, bundle: Bundle, test: Notes | None, train: Notes | None
    ) -> Generator[None, None, Report]:
        latest = (yield from self._score_notes(bundle, test)) if test and test.texts else None
        self._detector.list_shifts(latest.counts if latest else None, train.label_indices if train else ())
        if not (test and latest):
            return Report()
        comparison = yield from self._compare_channels(latest, test)
        return Report(latest.accuracy, comparison=comparison, quality=latest.quality)

    def _compare_channels(
        self, latest: _Score, notes: Notes
    ) -> Generator[None, None, ChannelComparison | None]:
        approved, cached = self.approved, self._approved_score
        if not (approved and approved.promotion):
            return None
        is_cached = cached and cached[0] == approved.promotion and cached[1] == notes
        score = cached[2] if cached and is_cached else (yield from self._score_notes(approved, notes))
        self._approved_score = approved.promotion, notes, score
        old_rate, new_rate = score.quality.under_triage_rate, latest.quality.under_triage_rate
        rates = None if old_rate is None or new_rate is None else (old_rate, new_rate)
        promotion, accuracies = approved.promotion, (score.accuracy, latest.accuracy)
        return ChannelComparison(promotion.release, accuracies, rates, promotion.version)

    def _split_notes(self, texts: Sequence[Note], trainer: Trainer) -> list[RepeatedNotes]:
        """Return the same batches until the notes change."""
        if texts != self._texts:
            length = getattr(trainer, "scoring_step_length", _STEP_LENGTH)
            self._batches = [RepeatedNotes(texts[i : i + length]) for i in range(0, len(texts), length)]
            self._texts = texts
        return self._batches

    def _score_notes(self, bundle: Bundle, notes: Notes) -> Generator[None, None, _Score]:
        parts: list[Predictions] = []
        for batch in self._split_notes(notes.texts, bundle.trainer):
            if parts:
                yield
            parts.append(bundle.predict_notes(batch)[1])
        predictions = concatenate_predictions(parts, self._label_count)
        counts = count_outcomes(
            predictions, notes.label_indices, getattr(bundle.trainer, "urgent_indices", ())
        )
        rows = np.flatnonzero(predictions.label_indices != ABSTAINED)
        probabilities = predictions.probabilities[rows, np.asarray(notes.label_indices)[rows]]
        losses = -np.log(np.clip(probabilities, _MIN_PROBABILITY, 1))
        quality = Quality(
            float(losses.mean()) if len(rows) >= _MIN_NOTE_COUNT else None,
            counts.under_triaged_count / counts.urgent_count
            if counts.urgent_count >= _MIN_NOTE_COUNT
            else None,
            counts.abstained_count / counts.note_count,
        )
        return _Score(counts, counts.correct_count / counts.note_count, quality)
