"""Shortens the retention window once the disk limits stop all merges."""

import math
from collections.abc import Callable

from peermoe.coordinator.core.context import Context
from peermoe.ledger.records import RetentionChanged

# A step waits at most this long for running merges, whose refusals would count against the next step.
_MAX_STEP_DELAY_S = 5.0
# A clinic that has been absent for less may return with free space.
_MAX_ABSENCE_S = 60.0
# Covers the back-off of an author's first four upload attempts.
_UPLOAD_RETRY_S = 2.5


class RetentionLimiter:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._state = context.state
        self._changed_sequence, self._changed_round = context.state.sequence, context.state.round_number
        # That of all lineages together at the last step.
        self._merge_count = 0
        self._step_deadline = math.inf
        self._shortened_at = -math.inf

    def is_step_due(self) -> bool:
        """Whether no merge fits, and `adjust_limit` is about to free space."""
        state = self._state
        # A round whose merges are refused may close between two calls. Without rounds, no merge needs space.
        has_new_round = state.is_round_open or state.round_number > self._changed_round
        if not (has_new_round and self._lacks_space()):
            return False
        # With an empty window, each merge still frees its parent and its contributions.
        has_merged = self._count_merges() != self._merge_count
        # A clinic that refuses contributions may still have space for a merge's result.
        is_first_step = state.round_number > self._changed_round
        return state.retention_limit is None or has_merged or is_first_step or self._count_depth() > 0

    def is_freeing_space(self) -> bool:
        """Whether the window is about to shrink, or refused uploads have yet to be repeated since it did."""
        if self._context.fleet.now - self._shortened_at < _UPLOAD_RETRY_S:
            return True
        return self.is_step_due() and self._count_depth() > 0

    def is_exhausted(self) -> bool:
        """Whether this round has lacked space although no earlier version is retained."""
        return self._state.retention_limit == 0 and self._changed_round == self._state.round_number

    def adjust_limit(self, is_merging: bool, release_surplus: Callable[[], None]) -> None:
        state, fleet = self._state, self._context.fleet
        if state.retention_limit is not None and any(
            state.joined_sequences.get(name, 0) > self._changed_sequence for name in fleet.inbound_names
        ):
            # A clinic that has joined or restarted may have more space.
            self._record_limit(None)
        if not self.is_step_due():
            self._step_deadline = math.inf
            return
        self._step_deadline = min(self._step_deadline, fleet.now + _MAX_STEP_DELAY_S)
        if is_merging and fleet.now < self._step_deadline:
            return
        if state.retention_limit is None:
            # Any limit ends the third copies, so versions go too only if there are none and a round waits.
            pin_count = self._count_pins()
            self._record_limit(state.genesis.retained_versions)
            release_surplus()
            if self._count_pins() < pin_count or not state.is_round_open:
                return
        self._record_limit(max(self._count_depth() - 1, 0))
        release_surplus()

    def _lacks_space(self) -> bool:
        """Whether the clinics below their limits are too few for two holders and an author."""
        fleet = self._context.fleet
        names = list(filter(self._is_potential_root, fleet.inbound_names))
        free_count = sum(not fleet.is_at_limit(name) for name in names)
        if free_count == len(names) or free_count > 2:
            return False
        min_round = self._state.round_number - 1
        return free_count < 2 or all(
            member.name in names and member.saved_round < min_round for member in fleet.list_live_members()
        )

    def _is_potential_root(self, name: str) -> bool:
        """Whether at most its `disk_limit_mb` or a short absence keeps the clinic from holding a result."""
        fleet = self._context.fleet
        if name not in self._state.joined_sequences:
            return False
        if name in fleet.isolated_names or fleet.members[name].is_leaving:
            return False
        if not fleet.is_live(name):
            return fleet.get_absence_s(name) < _MAX_ABSENCE_S
        return fleet.can_store(name) or fleet.is_at_limit(name)

    def _count_depth(self) -> int:
        """Return the most merges that any lineage retains."""
        retained = map(self._state.list_retained_versions, self._state.lineages)
        return max(versions[-1].merge_count - versions[0].merge_count for versions in retained)

    def _count_merges(self) -> int:
        return sum(self._state.get_head(lineage).merge_count for lineage in self._state.lineages)

    def _count_pins(self) -> int:
        return sum(map(len, self._context.holdings.pins_by_clinic.values()))

    def _record_limit(self, limit: int | None) -> None:
        context = self._context
        if limit != self._state.retention_limit:
            context.outbox.append_record(RetentionChanged(retained_versions=limit))
            self._shortened_at = -math.inf if limit is None else context.fleet.now
        self._changed_sequence, self._changed_round = self._state.sequence, self._state.round_number
        self._merge_count, self._step_deadline = self._count_merges(), math.inf
        context.holdings.release_obsolete_pins(*self._state.versions)
        for member in context.fleet.members.values():
            member.plan_refused_until = -math.inf
            if member.is_at_limit:
                member.is_at_limit, member.disk_full_until = False, -math.inf
