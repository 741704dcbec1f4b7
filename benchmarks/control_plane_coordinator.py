"""`peermoe`, with a matcher that gives the simulated clinics the cohorts of a real network."""

import zlib
from collections.abc import Mapping
from unittest import mock

from peermoe.__main__ import main
from peermoe.matching.protocol import Cohorts, MatchReport, MatchRequest, Split

# 1,000 clinics with conflicting practices had about three lineages for each expert.
_COHORT_COUNT = 3


class ScriptedMatcher:
    def create_requests(
        self, round_number: int, cohorts: Cohorts, usage: Mapping[str, Mapping[int, int]]
    ) -> dict[str, MatchRequest]:
        self._usage = usage
        return {}

    def decide_changes(
        self, round_number: int, cohorts: Cohorts, _: Mapping[str, MatchReport]
    ) -> list[Split]:
        groups: dict[tuple[int, int], list[str]] = {}
        for clinic, experts in self._usage.items() if round_number == 1 else ():
            for expert in experts:
                groups.setdefault((expert, zlib.crc32(clinic.encode()) % _COHORT_COUNT), []).append(clinic)
        return [Split(expert, expert, clinics) for (expert, index), clinics in groups.items() if index]


if __name__ == "__main__":
    with mock.patch("peermoe.coordinator.main.create_matcher", return_value=ScriptedMatcher()):
        main()
