"""Tells holders how many copies of a group to collect for their first report. See journal/group-saves.md.

A count follows from the forecasts. It is lowered if the round awaits too few authors to reach it, so no seal
depends on a holder's timer.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.round import Round
from peermoe.protocol.control import CollectReports

# A smaller fleet's frames cost too little to justify any delay.
_MIN_CLINIC_COUNT = 100
# The other authors may be paused or slow. A count is lowered once fewer than half of them are to spare.
_COLLECTED_SHARE, _MIN_SPARE_COUNT = 0.8, 4
_CHECK_PERIOD_S_PER_CLINIC, _MIN_CHECK_PERIOD_S = 0.0002, 0.05


@dataclass(slots=True)
class _Collection:
    lineage: int
    # The expert and the base version.
    base: tuple[int, int]
    authors: set[str]
    holders: list[str]
    count: int = 0


def _choose_count(author_count: int) -> int:
    return max(min(int(_COLLECTED_SHARE * author_count), author_count - _MIN_SPARE_COUNT), 0)


class ReportCounts:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._round_number = 0
        self._check_at = 0.0
        # Those whose holders may still be collecting.
        self._collections: list[_Collection] = []
        # By holder and base, the sum over its groups.
        self._counts: dict[str, Counter[tuple[int, int]]] = defaultdict(Counter)

    def update_counts(self, current: Round) -> None:
        now, clinic_count = self._context.fleet.now, len(self._context.fleet.members)
        if current.number != self._round_number:
            self._round_number = current.number
            changed_names = self._start_collections()
        elif (
            self._collections
            and current.has_most_intents()
            and (now >= self._check_at or current.has_few_open_saves())
        ):
            self._check_at = now + max(_CHECK_PERIOD_S_PER_CLINIC * clinic_count, _MIN_CHECK_PERIOD_S)
            changed_names = self._lower_counts(current)
        else:
            return
        for name in sorted(changed_names):
            counts = tuple((*base, count) for base, count in self._counts[name].items())
            self._context.outbox.send_message(name, CollectReports(current.number, counts))

    def _start_collections(self) -> set[str]:
        state, fleet = self._context.state, self._context.fleet
        self._collections.clear()
        self._counts.clear()
        if state.genesis.is_masked and len(fleet.members) >= _MIN_CLINIC_COUNT:
            for lineage, authors, holders in self._context.placement.iterate_assigned_groups():
                if (count := _choose_count(len(authors - fleet.absent_names))) > 1:
                    base = state.lineages[lineage].expert, state.get_head(lineage).number
                    self._collections.append(collection := _Collection(lineage, base, authors, holders))
                    self._set_count(collection, count)
        return set(self._counts)

    def _lower_counts(self, current: Round) -> set[str]:
        is_ending, changed_names = current.has_few_open_saves(), set[str]()
        state = self._context.state
        # A rollback may have closed a lineage.
        self._collections = [item for item in self._collections if item.lineage in state.lineages]
        for item in self._collections:
            saved_count = len(item.authors & state.get_head(item.lineage).authors)
            author_count = saved_count + len(current.list_awaited_authors(item.lineage, item.authors))
            if saved_count >= item.count:
                item.count = 0
            elif is_ending or 2 * item.count > author_count + _choose_count(author_count):
                self._set_count(item, 0 if is_ending else _choose_count(author_count))
                changed_names.update(item.holders)
        self._collections = [item for item in self._collections if item.count]
        return changed_names

    def _set_count(self, collection: _Collection, count: int) -> None:
        for name in collection.holders:
            self._counts[name][collection.base] += count - collection.count
        collection.count = count
