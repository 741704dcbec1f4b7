"""Restores two holders of every head and every unmerged contribution."""

from collections.abc import Collection, Sequence

from peermoe.blobs.store import Pin
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.ledger.records import HoldersChanged, format_expert
from peermoe.ledger.state import Pending, Version
from peermoe.protocol.control import Replicate

# How long a holder may be silent before it is replaced. No merge can start while both holders of a head are
# away, so heads are repaired early; a contribution usually merges before its repair would finish.
_HEAD_GRACE_S = 1.0
_CONTRIBUTION_GRACE_S = 8.0
# Clinics need this long to reconnect to a restarted coordinator.
_START_GRACE_S = 5.0
_RETRY_S = 4.0


class Repairer:
    def __init__(self, context: Context) -> None:
        self.under_replicated: list[str] = []
        self._context = context
        self._state = context.state
        self._fleet = context.fleet
        # first pin of a repair -> when it was last requested, and how often
        self._requests: dict[Pin, tuple[float, int]] = {}

    def repair_holdings(self, merging_lineages: Collection[int]) -> None:
        self.under_replicated = []
        holdings = self._context.holdings
        trusted = set(filter(self._is_eligible, self._fleet.members.keys() - holdings.unchecked_clinics))
        holdings.unchecked_clinics = set()
        for lineage, chain in self._state.lineages.items():
            head = self._state.get_head(lineage)
            is_computable = head.number == 0 and self._state.genesis.model.seeded
            if not is_computable and lineage not in merging_lineages and not self._repair_head(lineage, head):
                self.under_replicated.append(f"expert {format_expert(chain.expert)}, version {head.number}")
            for contribution_id, pending in chain.pending.items():
                if not trusted.issuperset(pending.holders) and not self._repair_contribution(pending):
                    self.under_replicated.append(contribution_id)
                    holdings.unchecked_clinics.update(pending.holders)
        oldest = self._fleet.now - 30 * _RETRY_S
        self._requests = {pin: request for pin, request in self._requests.items() if request[0] > oldest}

    def gather_holders(
        self, lineage: int, version: Version, digests: Sequence[str]
    ) -> tuple[str, ...] | None:
        """Return two live holders of a version's blobs, or request copies and return None."""
        expert, holdings = self._state.lineages[lineage].expert, self._context.holdings
        confirmed = set.intersection(*(holdings.find_digest_holders(expert, digest) for digest in digests))
        ordered = sorted(confirmed, key=lambda name: (name not in version.holders, name))
        sources = list(filter(self._fleet.is_live, ordered))
        if not sources and len(digests) == 1:
            is_initial = version.digest == self._state.genesis.initial_digests[expert]
            sources = [
                member.name
                for member in self._fleet.list_live()
                if (is_initial and member.has_initial_weights)
                or member.served_versions.get(expert) == version.number
            ]
        head_number = self._state.get_head(lineage).number
        pins = [Pin(expert, head_number, digest, lineage=lineage) for digest in digests]
        return self._replicate_pins(pins, list(filter(self._is_eligible, ordered)), sources)

    def _is_eligible(self, name: str) -> bool:
        member = self._fleet.members[name]
        return member.is_live and member.peer is not None and not member.is_leaving

    def _is_intact(self, holder: str, confirmed: Collection[str], grace_s: float) -> bool:
        member = self._fleet.members.get(holder)
        if member is None:
            return (
                holder in self._state.joined_sequences and self._fleet.get_absence_s(holder) < _START_GRACE_S
            )
        is_present = member.is_live or self._fleet.now - member.absent_since < grace_s
        return is_present and holder in confirmed and member.peer is not None and not member.is_leaving

    def _is_destroyed(self, holder: str, confirmed: Collection[str]) -> bool:
        is_revoked = holder not in self._state.joined_sequences
        return is_revoked or (holder in self._fleet.members and holder not in confirmed)

    def _repair_head(self, lineage: int, head: Version) -> bool:
        expert, holdings = self._state.lineages[lineage].expert, self._context.holdings
        confirmed = holdings.find_version_holders(expert, head.digest, head.remainder_digest)
        if head.holders and all(self._is_intact(holder, confirmed, _HEAD_GRACE_S) for holder in head.holders):
            return True
        is_remainder_lost = (
            head.remainder_digest is not None
            and not confirmed
            and all(self._is_destroyed(holder, confirmed) for holder in head.holders)
        )
        has_remainder = head.remainder_digest and not is_remainder_lost
        digests = (
            [head.digest, head.remainder_digest] if head.remainder_digest and has_remainder else [head.digest]
        )
        holders = self.gather_holders(lineage, head, digests)
        if holders:
            self._context.outbox.append_record(
                HoldersChanged(
                    expert=expert,
                    lineage=lineage,
                    digest=head.digest,
                    holders=holders,
                    version=head.number,
                    remainder_lost=is_remainder_lost,
                )
            )
        return holders is not None

    def _repair_contribution(self, pending: Pending) -> bool:
        record, pin = pending.record, get_pending_pin(pending)
        confirmed = self._context.holdings.get_reports(pin)
        first, second = pending.holders
        if self._is_intact(first, confirmed, _CONTRIBUTION_GRACE_S) and self._is_intact(
            second, confirmed, _CONTRIBUTION_GRACE_S
        ):
            return True
        eligible = [name for name in confirmed if name != record.clinic and self._is_eligible(name)]
        # The author's uplink is the last resort.
        sources = sorted(filter(self._fleet.is_live, confirmed), key=lambda name: name == record.clinic)
        holders = self._replicate_pins([pin], eligible, sources)
        if holders:
            self._context.outbox.append_record(
                HoldersChanged(
                    expert=record.expert,
                    lineage=record.lineage,
                    digest=record.digest,
                    holders=holders,
                    contribution_id=record.contribution_id,
                )
            )
        return holders is not None

    def _replicate_pins(
        self, pins: list[Pin], holders: list[str], sources: list[str]
    ) -> tuple[str, ...] | None:
        if len(holders) >= 2:
            self._requests.pop(pins[0], None)
            return tuple(holders[:2])
        requested_at, request_count = self._requests.get(pins[0], (self._fleet.now - _RETRY_S, 0))
        if sources and self._fleet.now - requested_at >= _RETRY_S:
            source = sources[request_count % len(sources)]
            # A rotating choice spreads the repairs of one failure, and avoids a target that keeps failing.
            names = self._context.placement.choose_peers(8, {source, pins[0].clinic, *holders})
            best_mbps = max((self._fleet.members[name].bandwidth_mbps for name in names), default=0.0)
            fast_count = sum(self._fleet.members[name].bandwidth_mbps >= best_mbps for name in names)
            names.sort(key=lambda name: -self._fleet.members[name].bandwidth_mbps)
            offset = (len(self._requests) + request_count) % max(fast_count, 1)
            if candidates := self._fleet.list_peers(names[offset:] + names[:offset])[:4]:
                self._context.outbox.send_message(source, Replicate(pins, candidates, 2 - len(holders)))
                self._requests[pins[0]] = (self._fleet.now, request_count + 1)
        return None
