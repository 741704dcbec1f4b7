"""Releases the copies that third roots and repairs leave behind. See journal/repair.md."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Collection

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.repair import Repairer
from peermoe.coordinator.core.replicas import PublicSubject, list_digests
from peermoe.ledger.state import Version

# A holder that has returned may pause again, so its replacement stays on record for this long.
_STABLE_S = 30.0
# A head or an unreleased retained version keeps a third copy, so that a pause needs no transfer.
_RETAINED_COPY_COUNT = 3
_EXPERTS_PER_CALL = 16


class SurplusCollector:
    def __init__(self, context: Context, repairer: Repairer) -> None:
        self._context = context
        self._repairer = repairer
        self._experts = itertools.cycle(sorted(context.state.versions))

    def release_surplus(self, busy_experts: Collection[int], count: int = _EXPERTS_PER_CALL) -> None:
        """Visit the next `count` experts. A root of `busy_experts` may hold an uncommitted result."""
        count = min(count, len(self._context.state.versions))
        for expert in itertools.islice(self._experts, count):
            if expert not in busy_experts:
                self._balance_released_tails(expert)
                self._release_copies(expert)
                # The shared weights are stored before their commit, outside any plan.
                if self._context.state.retention_limit is not None and expert >= 0:
                    self._context.holdings.discard_uncommitted(expert)
                    self._context.holdings.discard_contribution_copies(expert)
                continue
            # With back-to-back rounds, an expert can stay busy indefinitely.
            for lineage, subject in list(self._repairer.replicas.iterate_public_subjects([expert])):
                if len(subject.holders) > 2:
                    self._trim_holders(lineage, subject)

    def _balance_released_tails(self, expert: int) -> None:
        """Before a released tail loses its third copy, record the two holders that store the fewest bytes.

        Otherwise the fastest root, whose result always arrives first, would hold every checkpoint's tails.
        """
        state, index = self._context.state, self._context.state.get_remainders(expert)
        released = state.releases.versions.get(expert, {})
        remainder_ids = {key for version in released.values() for key in version.remainder_ids}
        for lineage in state.list_lineages(expert) if remainder_ids else ():
            for version in state.list_retained_versions(lineage):
                if self._keeps_third_copy(lineage, version):
                    remainder_ids.difference_update(version.remainder_ids)
        for digest in filter(None, (index.by_id[key].tail_digest for key in sorted(remainder_ids))):
            tail, reporters = index.blobs[digest], self._context.holdings.find_digest_holders(expert, digest)
            confirmed = set(filter(self._repairer.replicas.is_eligible, reporters))
            if len(tail.holders) > 2 or not confirmed > set(tail.holders):
                continue
            # An empty tail recurs, and keeps its third copy for another remainder.
            if sum(digest in remainder.list_digests() for remainder in index.by_id.values()) > 1:
                continue
            stored_bytes = self._count_remainder_bytes(excluded_digest=digest)
            ranked = sorted(sorted(confirmed), key=stored_bytes.__getitem__)
            holders = tuple(self._context.fleet.domains.spread_names(ranked)[:2])
            if set(holders) != set(tail.holders):
                self._repairer.record_holders(expert, tail, holders, False)

    def _count_remainder_bytes(self, excluded_digest: str) -> Counter[str]:
        """Return the bytes of deferred remainders by holder of record."""
        byte_counts = Counter[str]()
        for index in self._context.state.remainders.values():
            for blob in index.blobs.values():
                for name in blob.holders if blob.digest != excluded_digest else ():
                    byte_counts[name] += blob.size
        return byte_counts

    def _keeps_third_copy(self, lineage: int, version: Version) -> bool:
        state = self._context.state
        is_released = state.releases.find_version(state.lineages[lineage].expert, version.digest)
        return state.retention_limit is None and (version is state.get_head(lineage) or not is_released)

    def _release_copies(self, expert: int) -> None:
        replicas, holdings, state = self._repairer.replicas, self._context.holdings, self._context.state
        remainders = state.get_remainders(expert).by_id
        recorded: dict[str, set[str]] = defaultdict(set)
        retained, incomplete = set[str](), set[str]()
        for lineage, subject in list(replicas.iterate_public_subjects([expert])):
            digests = list_digests(subject)
            if not self._trim_holders(lineage, subject):
                incomplete.update(digests)
            for digest in digests:
                recorded[digest].update(subject.holders)
            if isinstance(subject, Version) and self._keeps_third_copy(lineage, subject):
                retained.update(digests, *(remainders[key].list_digests() for key in subject.remainder_ids))
        for digest, holders in recorded.items():
            if digest not in incomplete and (
                others := holdings.find_digest_holders(expert, digest) - holders
            ):
                kept_count = max(_RETAINED_COPY_COUNT - len(holders), 1) if digest in retained else 0
                for name in sorted(filter(replicas.is_eligible, others))[kept_count:]:
                    holdings.discard_copy(name, expert, digest)

    def _trim_holders(self, lineage: int, subject: PublicSubject) -> bool:
        """Return whether every holder of record is reachable and has its copy. Then two are enough."""
        replicas, fleet = self._repairer.replicas, self._context.fleet
        reporters = replicas.find_reporters(lineage, subject)
        confirmed_count = sum(name in reporters and replicas.is_eligible(name) for name in subject.holders)
        if confirmed_count < len(subject.holders):
            # Repair sees no deficit while two holders are confirmed, so it leaves a lost third one on record.
            intact = tuple(
                name for name in subject.holders if name in reporters or not replicas.has_reported(name)
            )
            if confirmed_count >= 2 and intact != subject.holders:
                self._repairer.record_holders(lineage, subject, intact, False)
            return False
        if not fleet.isolated_names.isdisjoint(subject.holders):
            # A rollback replaces an isolated holder, and records the new copy only in its commit.
            return False
        if len(subject.holders) > 2 and all(
            fleet.now - fleet.members[name].absent_since >= _STABLE_S for name in subject.holders
        ):
            holders = tuple(fleet.domains.spread_names(subject.holders)[:2])
            self._repairer.record_holders(lineage, subject, holders, False)
        return not replicas.needs_other_domain(subject)
