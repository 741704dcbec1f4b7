"""Releases the copies that third roots and repairs leave behind. See journal/repair.md."""

import itertools
from collections.abc import Collection

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.repair import Repairer
from peermoe.ledger.live_blobs import LiveBlob, list_public_blobs

# A holder that has returned may pause again, so its replacement stays on record for this long.
_STABLE_S = 30.0
# A version keeps a third copy, so that a pause needs no transfer.
_RETAINED_COPY_COUNT = 3
_EXPERTS_PER_CALL = 16


class SurplusCollector:
    def __init__(self, context: Context, repairer: Repairer) -> None:
        self._context = context
        self._repairer = repairer
        self._experts = itertools.cycle(sorted(context.state.versions))

    def release_surplus(self, busy_experts: Collection[int]) -> None:
        """Visit the next experts. A root of `busy_experts` may hold an uncommitted result."""
        state, holdings = self._context.state, self._context.holdings
        for expert in itertools.islice(self._experts, min(_EXPERTS_PER_CALL, len(state.versions))):
            for blob in list_public_blobs(state, expert):
                if expert in busy_experts:
                    # With back-to-back rounds, an expert can stay busy indefinitely.
                    if len(blob.holders) > 2:
                        self._trim_holders(blob)
                elif self._trim_holders(blob):
                    self._discard_copies(blob)
        if state.retention_limit is not None:
            holdings.free_space(busy_experts)

    def _discard_copies(self, blob: LiveBlob) -> None:
        replicas = self._repairer.replicas
        others = sorted(filter(replicas.is_eligible, set(replicas.find_reporters(blob)) - set(blob.holders)))
        kept_count = 0
        if blob.version and self._context.state.retention_limit is None:
            is_spare_needed = blob.is_merge_input or not blob.is_released
            kept_count = max(_RETAINED_COPY_COUNT - len(blob.holders), is_spare_needed)
        for name in others[kept_count:]:
            self._context.holdings.discard_copy(name, blob.expert, blob.digest)

    def _trim_holders(self, blob: LiveBlob) -> bool:
        """Return whether every holder of record is reachable and has its copy, and no other is needed."""
        replicas, fleet = self._repairer.replicas, self._context.fleet
        reporters, required_count = replicas.find_reporters(blob), replicas.count_required_copies(blob)
        confirmed_count = replicas.count_confirmed(blob)
        if confirmed_count < len(blob.holders):
            # Repair sees no deficit while enough holders are confirmed, so it leaves a lost one on record.
            intact = tuple(
                name for name in blob.holders if name in reporters or not replicas.has_reported(name)
            )
            if confirmed_count >= required_count and intact != blob.holders:
                self._repairer.record_holders(blob, intact)
            return False
        if not fleet.isolated_names.isdisjoint(blob.holders):
            # A rollback replaces an isolated holder, and records the new copy only in its commit.
            return False
        if len(blob.holders) > required_count and all(
            fleet.now - fleet.members[name].absent_since >= _STABLE_S for name in blob.holders
        ):
            self._repairer.record_holders(
                blob, tuple(fleet.domains.spread_names(blob.holders)[:required_count])
            )
        return confirmed_count >= required_count and replicas.is_spread(blob, blob.holders, required_count)
