"""Notices that a clinic's accuracy, abstentions or label mix have shifted, also across restarts."""

import contextlib
import math
from collections.abc import Sequence
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermoe.model.evaluation import OutcomeCounts
from peermoe.protocol.reports import Shift
from peermoe.storage.cache import CacheDirectory
from peermoe.storage.cached_record import encode_record, read_record

_FILE_NAME: Final = "baseline.v1"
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
    return round(change, 9) > threshold * (_HYSTERESIS if is_reported else 1)


class _Baseline(msgspec.Struct):
    labels: tuple[str, ...]
    reported: tuple[Shift, ...] = ()
    # shift -> the count of its adverse outcome and the note count, in each round
    outcomes: dict[Shift, list[tuple[int, int]]] = {}
    label_counts: list[list[int]] = []


class ShiftDetector:
    """Keeps its baseline in `directory`. A baseline of other `labels` is not comparable, and is dropped."""

    def __init__(self, labels: Sequence[str], directory: CacheDirectory) -> None:
        self._directory = directory
        stored = read_record(directory, _FILE_NAME, _Baseline)
        self._baseline = stored if stored and stored.labels == tuple(labels) else _Baseline(tuple(labels))

    @property
    def reported(self) -> tuple[Shift, ...]:
        return self._baseline.reported

    def list_shifts(self, outcomes: OutcomeCounts | None, label_indices: Sequence[int]) -> tuple[Shift, ...]:
        """Call once a round, with its score on the test notes, and the training notes' labels."""
        baseline, shifts = self._baseline, list[Shift]()
        if outcomes:
            total = outcomes.note_count
            shifts += self._compare_outcome("accuracy", total - outcomes.correct_count, total)
            shifts += self._compare_outcome("abstentions", outcomes.abstained_count, total)
        if len(label_indices):
            shifts += self._compare_labels(np.bincount(label_indices, minlength=len(baseline.labels)))
        baseline.reported = tuple(shifts)
        # The next round repeats a write that a full disk has refused.
        with contextlib.suppress(OSError):
            self._directory.write_file(_FILE_NAME, encode_record(baseline))
        return self.reported

    def _compare_outcome(self, shift: Shift, count: int, total: int) -> list[Shift]:
        baseline = self._baseline.outcomes.setdefault(shift, [])
        if any(_has_risen(count, total, *earlier, shift in self.reported) for earlier in baseline):
            return [shift]
        baseline.append((count, total))
        del baseline[:-_WINDOW_LENGTH]
        return []

    def _compare_labels(self, counts: NDArray[np.int_]) -> list[Shift]:
        baseline = self._baseline.label_counts
        earlier = np.array(baseline[0]) if baseline else counts
        # Appended notes are compared by themselves, because the earlier ones would dilute them.
        recent = counts - earlier if (counts >= earlier).all() else counts
        total, earlier_total = int(recent.sum()), int(earlier.sum())
        pairs = zip(recent.tolist(), earlier.tolist(), strict=True)
        if any(
            _has_risen(new, total, old, earlier_total, "label_mix" in self.reported) for new, old in pairs
        ):
            return ["label_mix"]
        baseline.append(counts.tolist())
        del baseline[:-_WINDOW_LENGTH]
        return []
