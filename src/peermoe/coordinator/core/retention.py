"""Shortens the retention window once the disk limits stop all merges."""

import math

from peermoe.coordinator.core.context import Context
from peermoe.ledger.records import RetentionChanged

# The holders need this long to release the blobs of one step.
_STEP_S = 5.0
# A clinic that has been absent for less may return with free space.
_MAX_ABSENCE_S = 60.0


class RetentionLimiter:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._state = context.state
        self._changed_at, self._changed_sequence = -math.inf, context.state.sequence
        self._changed_round = context.state.round_number

    def adjust_limit(self) -> None:
        state, fleet = self._state, self._context.fleet
        # A round whose merges are refused may close between two calls. Without rounds, no merge needs space.
        has_new_round = state.is_round_open or state.round_number > self._changed_round
        if state.retention_limit is not None and any(
            state.joined_sequences.get(name, 0) > self._changed_sequence for name in fleet.inbound_names
        ):
            # A clinic that has joined or restarted may have more space.
            self._record_limit(None)
        elif has_new_round and fleet.now - self._changed_at >= _STEP_S and self._lacks_space():
            # Any limit ends the third copies, so the first one gives up no version.
            limit = (
                state.genesis.retained_versions if state.retention_limit is None else self._count_depth() - 1
            )
            if limit >= 0:
                self._record_limit(limit)

    def _lacks_space(self) -> bool:
        """Whether fewer than the two clinics that a merge needs are below their limits."""
        fleet = self._context.fleet
        members = [
            fleet.members[name]
            for name in fleet.inbound_names
            if name in self._state.joined_sequences and fleet.get_absence_s(name) < _MAX_ABSENCE_S
        ]
        full_count = sum(member.is_at_limit and member.disk_full_until >= fleet.now for member in members)
        return full_count > 0 and len(members) - full_count < 2

    def _count_depth(self) -> int:
        """Return the most merges that any lineage retains."""
        retained = map(self._state.list_retained_versions, self._state.lineages)
        return max(versions[-1].merge_count - versions[0].merge_count for versions in retained)

    def _record_limit(self, limit: int | None) -> None:
        context = self._context
        context.outbox.append_record(RetentionChanged(retained_versions=limit))
        self._changed_at, self._changed_sequence = context.fleet.now, self._state.sequence
        self._changed_round = self._state.round_number
        context.holdings.release_obsolete_pins(*self._state.versions)
        for member in context.fleet.members.values():
            if member.is_at_limit:
                member.is_at_limit, member.disk_full_until = False, -math.inf
