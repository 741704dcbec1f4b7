"""Restores two holders of every unmerged contribution and every version that a rollback may restore."""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

from peermoe.blobs.store import Pin
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.replicas import ReplicaIndex
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.durations import POLL_S
from peermoe.ledger.records import HoldersChanged, ReleaseHoldersChanged
from peermoe.ledger.releases import ReleasedVersion
from peermoe.ledger.state import Pending, Version
from peermoe.protocol.control import Replicate

# How long a holder may be absent before repair replaces it. Most contributions are merged within this time,
# and then need no repair.
_GRACE_S = 8.0
# A request is repeated after half the grace period, and the delay doubles up to this many times.
_MAX_BACKOFF_COUNT = 7
_MAX_SILENT_HOLDERS = 2


class _Request(NamedTuple):
    next_at: float = -math.inf
    attempt_count: int = 0
    backoff_count: int = 0


class Repairer:
    def __init__(self, context: Context) -> None:
        self.replicas = ReplicaIndex(context)
        self._context = context
        self._state = context.state
        self._fleet = context.fleet
        self._return_count = 0
        # Keyed by the first pin of a repair.
        self._requests: dict[Pin, _Request] = {}

    def repair_holdings(self, merging_lineages: Collection[int]) -> None:
        deficits = self.replicas.list_deficits()
        if self._return_count != self.replicas.return_count:
            # A peer that has returned may be the missing source or target.
            self._return_count, next_at = self.replicas.return_count, self._fleet.now + _GRACE_S / 2
            self._requests = {
                pin: _Request(min(request.next_at, next_at), request.attempt_count)
                for pin, request in self._requests.items()
            }
        for lineage, subject, _, _ in deficits:
            if isinstance(subject, Pending):
                self._repair_contribution(subject)
            elif isinstance(subject, ReleasedVersion) or subject is not self._state.get_head(lineage):
                self._repair_earlier_version(lineage, subject)
            elif lineage not in merging_lineages:
                self._repair_head(lineage, subject)
        oldest = self._fleet.now - _GRACE_S
        self._requests = {pin: request for pin, request in self._requests.items() if request.next_at > oldest}

    def gather_holders(
        self, lineage: int, version: Version | ReleasedVersion, digests: Sequence[str]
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
                for member in self._fleet.list_live_members()
                if (is_initial and member.has_initial_weights)
                or member.served_versions.get(expert) == version.number
            ]
        head_number = self._state.get_head(lineage).number
        pins = [Pin(expert, head_number, digest, lineage=lineage) for digest in digests]
        return self._replicate_pins(pins, list(filter(self.replicas.is_eligible, ordered)), sources)

    def _may_return(self, holder: str, confirmed: Collection[str], grace_s: float) -> bool:
        """Whether repair should still wait for the holder, rather than replace it."""
        member, absence_s = self._fleet.members.get(holder), self._fleet.get_absence_s(holder)
        if member is None:
            # Clinics need seconds to reconnect to a restarted coordinator.
            return holder in self._state.joined_sequences and absence_s < max(grace_s, _GRACE_S)
        return absence_s < grace_s and holder in confirmed and bool(member.peer) and not member.is_leaving

    def _repair_head(self, lineage: int, head: Version) -> None:
        confirmed = self.replicas.find_reporters(lineage, head)
        # No merge can start while both holders of a head are away, so a head gets a shorter grace period.
        if head.holders and all(self._may_return(name, confirmed, POLL_S) for name in head.holders):
            return
        is_remainder_lost = (
            head.remainder_digest is not None
            and not confirmed
            and all(self.replicas.has_reported(holder) for holder in head.holders)
        )
        remainder = [head.remainder_digest] if head.remainder_digest and not is_remainder_lost else []
        if holders := self.gather_holders(lineage, head, [head.digest, *remainder]):
            self._record_holders(lineage, head, holders, is_remainder_lost)

    def _repair_earlier_version(self, lineage: int, version: Version | ReleasedVersion) -> None:
        # Where merges follow each other within the grace period, the version is about to leave the retention
        # window, and copying eight versions for every paused holder would compete with those merges.
        head_time = self.replicas.head_times.get(lineage, -math.inf)
        is_expiring = isinstance(version, Version) and self._fleet.now - head_time < _GRACE_S
        grace_s, confirmed = (
            math.inf if is_expiring else _GRACE_S,
            self.replicas.find_reporters(lineage, version),
        )
        if sum(self._may_return(name, confirmed, grace_s) for name in version.holders) >= 2:
            return
        if holders := self.gather_holders(lineage, version, [version.digest]):
            # A silent holder stays on record, so that the next pause needs neither a copy nor a record.
            silent = [
                name
                for name in version.holders
                if name not in holders and self._may_return(name, confirmed, math.inf)
            ]
            self._record_holders(lineage, version, (*holders, *silent[:_MAX_SILENT_HOLDERS]), False)

    def _record_holders(
        self,
        lineage: int,
        version: Version | ReleasedVersion,
        holders: tuple[str, ...],
        is_remainder_lost: bool,
    ) -> None:
        expert, outbox = self._state.lineages[lineage].expert, self._context.outbox
        if isinstance(version, ReleasedVersion):
            outbox.append_record(ReleaseHoldersChanged(expert=expert, digest=version.digest, holders=holders))
        else:
            outbox.append_record(
                HoldersChanged(
                    expert=expert,
                    lineage=lineage,
                    digest=version.digest,
                    holders=holders,
                    version=version.number,
                    remainder_lost=is_remainder_lost,
                )
            )

    def _repair_contribution(self, pending: Pending) -> None:
        record, pin = pending.record, get_pending_pin(pending)
        confirmed = self._context.holdings.get_reports(pin)
        if all(self._may_return(name, confirmed, _GRACE_S) for name in pending.holders):
            return
        eligible = [name for name in confirmed if name != record.clinic and self.replicas.is_eligible(name)]
        # The author's uplink is the last resort.
        sources = sorted(filter(self._fleet.is_live, confirmed), key=lambda name: name == record.clinic)
        if holders := self._replicate_pins([pin], eligible, sources):
            self._context.outbox.append_record(
                HoldersChanged(
                    expert=record.expert,
                    lineage=record.lineage,
                    digest=record.digest,
                    holders=holders,
                    contribution_id=record.contribution_id,
                )
            )

    def _replicate_pins(
        self, pins: list[Pin], holders: list[str], sources: list[str]
    ) -> tuple[str, ...] | None:
        if len(holders) >= 2:
            self._requests.pop(pins[0], None)
            return tuple(holders[:2])
        next_at, request_count, backoff_count = self._requests.get(pins[0], _Request())
        if sources and self._fleet.now >= next_at:
            source = sources[request_count % len(sources)]
            # A rotating choice spreads the repairs of one failure, and avoids a target that keeps failing.
            names = self._context.placement.choose_peers(8, {source, pins[0].clinic, *holders})
            best_mbps = max((self._fleet.members[name].bandwidth_mbps for name in names), default=0.0)
            fast_count = sum(self._fleet.members[name].bandwidth_mbps >= best_mbps for name in names)
            names.sort(key=lambda name: -self._fleet.members[name].bandwidth_mbps)
            offset = (len(self._requests) + request_count) % max(fast_count, 1)
            if candidates := self._fleet.list_peers(names[offset:] + names[:offset])[:4]:
                self._context.outbox.send_message(source, Replicate(pins, candidates, 2 - len(holders)))
                next_at = self._fleet.now + _GRACE_S / 2 * 2**backoff_count
                backoff_count = min(backoff_count + 1, _MAX_BACKOFF_COUNT)
                self._requests[pins[0]] = _Request(next_at, request_count + 1, backoff_count)
        return None
