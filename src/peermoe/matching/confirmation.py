"""Checks on held-out notes that each split-off lineage serves its members better than the root."""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Final

from peermoe.matching.protocol import Cohorts, MatchReport, Move

_MIN_AGE: Final = 3
_RECHECK_INTERVAL: Final = 48
# Each scored head is a full download, so few clinics score few experts.
_SCORERS_PER_LINEAGE: Final = 12
_EXPERTS_PER_SCORER: Final = 3
_MIN_ROUTED_NOTE_COUNT: Final = 6
_MIN_HELD_OUT_NOTE_COUNT: Final = 20
# A clinic's mean gain per note is clipped to this, so that one report cannot decide alone.
_MAX_GAIN_PER_NOTE: Final = 2.0
_MAX_REPORTED_NOTE_COUNT: Final = 100
# Total log-likelihood gains that confirm and refute a split. One that stays between them is undone after
# `_MAX_CHECK_COUNT` checks.
_CONFIRMING_GAIN: Final = 3.0
_REFUTING_GAIN: Final = -2.0
_MAX_CHECK_COUNT: Final = 3


@dataclass
class _Evidence:
    gain: float = 0.0
    note_count: int = 0


class SplitConfirmation:
    def __init__(self) -> None:
        self._next_rounds: dict[tuple[int, int], int] = {}
        self._check_counts: Counter[tuple[int, int]] = Counter()
        self._excluded_until: dict[int, dict[str, int]] = defaultdict(dict)

    def get_excluded_clinics(self, expert: int, round_number: int) -> set[str]:
        """Return the clinics whose split of `expert` failed recently, and that stay on the root."""
        return {clinic for clinic, limit in self._excluded_until[expert].items() if round_number < limit}

    def list_pending_rejoins(self, round_number: int, cohorts: Cohorts) -> list[Move]:
        rejoins = []
        for expert in sorted(self._excluded_until):
            excluded = self.get_excluded_clinics(expert, round_number)
            if clinics := sorted(name for name in excluded if cohorts.get_lineage(name, expert) != expert):
                rejoins.append(Move(expert, expert, clinics))
        return rejoins

    def select_candidates(
        self, round_number: int, cohorts: Cohorts, usage: Mapping[str, Mapping[int, int]]
    ) -> dict[str, dict[int, list[int]]]:
        members = defaultdict(list)
        for clinic, assignments in cohorts.assignments.items():
            counts = usage.get(clinic, {})
            for expert, lineage in assignments.items():
                if counts.get(expert, 0) >= _MIN_ROUTED_NOTE_COUNT:
                    members[expert, lineage].append((counts[expert], clinic))
        candidates: dict[str, dict[int, list[int]]] = defaultdict(dict)
        for expert, lineage in sorted(members, key=lambda key: len(members[key])):
            first_round = cohorts.lineages[expert][lineage] + _MIN_AGE
            if round_number < self._next_rounds.get((expert, lineage), first_round):
                continue
            ranked = [clinic for _, clinic in sorted(members[expert, lineage], reverse=True)]
            available = [clinic for clinic in ranked if len(candidates.get(clinic, ())) < _EXPERTS_PER_SCORER]
            for clinic in available[:_SCORERS_PER_LINEAGE]:
                candidates[clinic][expert] = [lineage, expert]
        return candidates

    def decide_rejoins(
        self, round_number: int, cohorts: Cohorts, reports: Mapping[str, MatchReport]
    ) -> list[Move]:
        rejoins = []
        for key, evidence in _collect_evidence(cohorts, reports).items():
            self._check_counts[key] += 1
            is_undecided = _REFUTING_GAIN < evidence.gain < _CONFIRMING_GAIN
            if is_undecided and self._check_counts[key] < _MAX_CHECK_COUNT:
                continue
            self._next_rounds[key] = round_number + _RECHECK_INTERVAL
            del self._check_counts[key]
            if evidence.note_count >= _MIN_HELD_OUT_NOTE_COUNT and evidence.gain < _CONFIRMING_GAIN:
                expert, lineage = key
                clinics = sorted(
                    c for c, values in cohorts.assignments.items() if values.get(expert) == lineage
                )
                self._excluded_until[expert].update(dict.fromkeys(clinics, round_number + _RECHECK_INTERVAL))
                rejoins.append(Move(expert, expert, clinics))
        self._next_rounds = {key: due for key, due in self._next_rounds.items() if due > round_number}
        return rejoins


def _collect_evidence(
    cohorts: Cohorts, reports: Mapping[str, MatchReport]
) -> dict[tuple[int, int], _Evidence]:
    evidence: dict[tuple[int, int], _Evidence] = defaultdict(_Evidence)
    for clinic, report in sorted(reports.items()):
        for expert, scores in report.scores.items():
            lineage = cohorts.get_lineage(clinic, expert)
            own, root = scores.get(lineage), scores.get(expert)
            if lineage == expert or own is None or root is None or not 0 < own.note_count == root.note_count:
                continue
            gain = (root.loss_sum - own.loss_sum) / own.note_count
            if math.isfinite(gain):
                note_count = min(own.note_count, _MAX_REPORTED_NOTE_COUNT)
                entry = evidence[expert, lineage]
                entry.gain += note_count * min(max(gain, -_MAX_GAIN_PER_NOTE), _MAX_GAIN_PER_NOTE)
                entry.note_count += note_count
    return evidence
