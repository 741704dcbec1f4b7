"""Notices that a clinic's accuracy, abstentions or label mix have shifted. No I/O."""

import math
from collections import deque
from collections.abc import Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.evaluation import OutcomeCounts
from peermoe.protocol.reports import Shift

# The baseline has this many rounds. A round with a shift does not enter it, so the shift stays reported.
_WINDOW_LENGTH: Final = 24
# A shift must be both significant, in standard errors, and large.
_MIN_Z_SCORE: Final = 3.5
_MIN_RATE_CHANGE: Final = 0.1
# A reported shift ends below this fraction of its threshold. Otherwise noise would let it enter the baseline.
_HYSTERESIS: Final = 0.5


def _has_risen(count: int, total: int, earlier_count: int, earlier_total: int, is_reported: bool) -> bool:
    if not (total and earlier_total):
        return False
    change, pooled = (
        count / total - earlier_count / earlier_total,
        (count + earlier_count) / (total + earlier_total),
    )
    standard_error = math.sqrt(pooled * (1 - pooled) * (1 / total + 1 / earlier_total))
    threshold = max(_MIN_RATE_CHANGE, _MIN_Z_SCORE * standard_error)
    return change > threshold * (_HYSTERESIS if is_reported else 1)


class ShiftDetector:
    def __init__(self, label_count: int) -> None:
        self._label_count = label_count
        self._reported: tuple[Shift, ...] = ()
        # shift -> the count of its adverse outcome and the note count, in each round of the baseline
        self._outcomes: dict[Shift, deque[tuple[int, int]]] = {}
        self._label_counts: deque[NDArray[np.int_]] = deque(maxlen=_WINDOW_LENGTH)

    def list_shifts(self, outcomes: OutcomeCounts | None, label_indices: Sequence[int]) -> tuple[Shift, ...]:
        """Call once a round, with its score on the test notes, and the training notes' labels."""
        shifts = list[Shift]()
        if outcomes:
            total = outcomes.note_count
            shifts += self._compare_outcome("accuracy", total - outcomes.correct_count, total)
            shifts += self._compare_outcome("abstentions", outcomes.abstained_count, total)
        if len(label_indices):
            shifts += self._compare_labels(np.bincount(label_indices, minlength=self._label_count))
        self._reported = tuple(shifts)
        return self._reported

    def _compare_outcome(self, shift: Shift, count: int, total: int) -> list[Shift]:
        baseline = self._outcomes.setdefault(shift, deque(maxlen=_WINDOW_LENGTH))
        if any(_has_risen(count, total, *earlier, shift in self._reported) for earlier in baseline):
            return [shift]
        baseline.append((count, total))
        return []

    def _compare_labels(self, counts: NDArray[np.int_]) -> list[Shift]:
        earlier = self._label_counts[0] if self._label_counts else counts
        # Appended notes are compared by themselves, because the earlier ones would dilute them.
        recent = counts - earlier if (counts >= earlier).all() else counts
        total, earlier_total = int(recent.sum()), int(earlier.sum())
        pairs = zip(recent.tolist(), earlier.tolist(), strict=True)
        if any(
            _has_risen(new, total, old, earlier_total, "label_mix" in self._reported) for new, old in pairs
        ):
            return ["label_mix"]
        self._label_counts.append(counts)
        return []
