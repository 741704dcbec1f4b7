"""Notices that a clinic's accuracy, abstentions or label mix have shifted in recent rounds. No I/O."""

import math
from collections import deque
from collections.abc import Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.evaluation import OutcomeCounts
from peermoe.protocol.reports import Shift

# A shift is reported for this many rounds, after which it is the new baseline.
_WINDOW_LENGTH: Final = 24
# A shift must be both significant, in standard errors, and large.
_MIN_Z_SCORE: Final = 3.5
_MIN_RATE_CHANGE: Final = 0.1


def _has_risen(count: int, total: int, earlier_count: int, earlier_total: int) -> bool:
    if not (total and earlier_total):
        return False
    change, pooled = (
        count / total - earlier_count / earlier_total,
        (count + earlier_count) / (total + earlier_total),
    )
    standard_error = math.sqrt(pooled * (1 - pooled) * (1 / total + 1 / earlier_total))
    return change > max(_MIN_RATE_CHANGE, _MIN_Z_SCORE * standard_error)


class ShiftDetector:
    def __init__(self, label_count: int) -> None:
        self._label_count = label_count
        self._outcomes: deque[OutcomeCounts] = deque(maxlen=_WINDOW_LENGTH)
        self._label_counts: deque[NDArray[np.int_]] = deque(maxlen=_WINDOW_LENGTH)

    def list_shifts(self, outcomes: OutcomeCounts | None, label_indices: Sequence[int]) -> tuple[Shift, ...]:
        """Call once a round, with its score on the test notes, and the training notes' labels."""
        shifts = self._compare_outcomes(outcomes) if outcomes else []
        if len(label_indices) and self._has_other_labels(
            np.bincount(label_indices, minlength=self._label_count)
        ):
            shifts.append("label_mix")
        return tuple(shifts)

    def _compare_outcomes(self, now: OutcomeCounts) -> list[Shift]:
        self._outcomes.append(now)
        earlier, shifts = self._outcomes, list[Shift]()
        if any(
            _has_risen(old.correct_count, old.note_count, now.correct_count, now.note_count)
            for old in earlier
        ):
            shifts.append("accuracy")
        if any(
            _has_risen(now.abstained_count, now.note_count, old.abstained_count, old.note_count)
            for old in earlier
        ):
            shifts.append("abstentions")
        return shifts

    def _has_other_labels(self, counts: NDArray[np.int_]) -> bool:
        self._label_counts.append(counts)
        earlier = self._label_counts[0]
        # Appended notes are compared by themselves, because the earlier ones would dilute them.
        recent = counts - earlier if (counts >= earlier).all() else counts
        total, earlier_total = int(recent.sum()), int(earlier.sum())
        return any(
            _has_risen(count, total, earlier_count, earlier_total)
            for count, earlier_count in zip(recent.tolist(), earlier.tolist(), strict=True)
        )
