"""What each clinic last chose to train, and so the examples that are expected while it cannot."""

from collections.abc import Set
from typing import NamedTuple

from peermoe.coordinator.core.fleet import Member
from peermoe.ledger.example_counts import EXPECTED_ROUND_COUNT
from peermoe.ledger.saved_counts import SavedCounts
from peermoe.ledger.state import LedgerState
from peermoe.protocol.control import Intent


class ReportedSelection(NamedTuple):
    round: int
    example_counts: dict[int, int]


class Selections:
    def __init__(self, state: LedgerState) -> None:
        self._state = state
        # By clinic, in this epoch.
        self.latest: dict[str, ReportedSelection] = {}
        self.saved_counts: SavedCounts = {}

    def add_intent(self, member: Member, intent: Intent) -> None:
        """A trainer's Intent with neither counts nor usage follows a failure, or repeats an empty one."""
        health = member.health
        has_stopped = member.is_leaving or (health and not health.is_training)
        if intent.example_counts or intent.usage is not None or has_stopped:
            self.latest[member.name] = ReportedSelection(intent.round, intent.example_counts)

    def estimate_counts(self, lineage: int, clinics: Set[str]) -> dict[str, int]:
        """Return the examples that the open round expects of those `clinics` that are on `lineage`."""
        state, expert = self._state, self._state.lineages[lineage].expert
        unreported = {clinic for clinic in clinics if clinic not in self.latest}
        entries = self._list_recorded_counts(expert, unreported) if unreported else {}
        for clinic in clinics - unreported:
            if count := (selection := self.latest[clinic]).example_counts.get(expert):
                entries[clinic] = selection.round, count
        return {
            clinic: count
            for clinic, (round_number, count) in entries.items()
            if round_number >= state.round_number - EXPECTED_ROUND_COUNT
            and clinic in state.joined_sequences
            and state.get_lineage(clinic, expert) == lineage
        }

    def _list_recorded_counts(self, expert: int, clinics: Set[str]) -> dict[str, tuple[int, int]]:
        """Without the history, every lineage of `expert` counts: a clinic may have moved since its merge."""
        chains = [chain for chain in self._state.lineages.values() if chain.expert == expert]
        entries: dict[str, tuple[int, int]] = {}
        for chain in chains:
            authors = chain.merged_authors & clinics
            trainers = [name for name in authors if expert not in self._state.followed.get(name, ())]
            for clinic, entry in chain.example_counts.list_entries(chain.merged_round, trainers).items():
                entries[clinic] = max(entry, entries.get(clinic, entry))
        entries |= self.saved_counts.get(expert, {})
        return {clinic: entry for clinic, entry in entries.items() if clinic in clinics}
