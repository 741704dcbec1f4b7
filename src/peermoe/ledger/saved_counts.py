"""Reads the example counts of the trainers' recent saves from the ledger's history."""

from collections.abc import Iterable

from peermoe.ledger.example_counts import EXPECTED_ROUND_COUNT
from peermoe.ledger.records import ContributionSaved, Record, RoundOpened
from peermoe.ledger.state import LedgerState

# expert -> clinic -> the round and the example count of its trainer's latest save
SavedCounts = dict[int, dict[str, tuple[int, int]]]
# Bounds the history read of a network in which nothing has merged for many rounds.
_MAX_RECORDS_PER_CONTRIBUTION = 16


class SavedCountReader:
    """Collects `counts` from the records after `sequence`, which begin before the oldest expected round."""

    def __init__(self, state: LedgerState) -> None:
        self.counts: SavedCounts = {}
        self._round_number = 0
        min_round = state.round_number - EXPECTED_ROUND_COUNT
        versions = (version for versions in state.versions.values() for version in versions.values())
        count = len(state.joined_sequences) * state.genesis.model.experts_per_round + len(state.lineages)
        self.sequence = max(
            state.sequence - _MAX_RECORDS_PER_CONTRIBUTION * count,
            max((version.sequence for version in versions if version.round < min_round), default=0),
        )

    def add_records(self, records: Iterable[tuple[int, Record]]) -> None:
        for sequence, record in records:
            self.sequence = sequence
            if isinstance(record, RoundOpened):
                self._round_number = record.round
            elif isinstance(record, ContributionSaved) and not record.is_external and self._round_number:
                entry = self._round_number, record.example_count
                self.counts.setdefault(record.expert, {})[record.clinic] = entry
