"""Restores two holders of every unmerged contribution and every version that a rollback may restore."""

import math
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

from peermoe.blobs.store import Pin
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.ledger.records import HoldersChanged, ReleaseHoldersChanged, format_expert
from peermoe.ledger.releases import ReleasedVersion
from peermoe.ledger.state import Pending, Version
from peermoe.protocol.control import Replicate

# How long a holder may be silent before it is replaced. No merge can start while both holders of a head are
# away, so heads are repaired early; a contribution usually merges before its repair would finish.
_HEAD_GRACE_S = 1.0
_GRACE_S = 8.0
# A request is repeated after half the grace period, and the delay doubles up to this many times.
_MAX_BACKOFF_COUNT = 7
_MAX_SILENT_HOLDERS = 2

_Subject = Pending | Version | ReleasedVersion


class _Deficit(NamedTuple):
    """Something without two holders of record that are live and have reported it in their current session."""

    # For a released version, its expert's root lineage.
    lineage: int
    subject: _Subject


class _Request(NamedTuple):
    next_at: float = -math.inf
    attempt_count: int = 0
    backoff_count: int = 0


class Repairer:
    """The ledger is scanned only after it has grown or a holder's state has changed."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._state = context.state
        self._fleet = context.fleet
        self._deficits: list[_Deficit] = []
        self._holders: set[str] = set()
        self._scanned_sequence = 0
        # (lineage, its head's number) -> when a scan first saw that head
        self._head_times: dict[tuple[int, int], float] = {}
        # Keyed by the first pin of a repair.
        self._requests: dict[Pin, _Request] = {}

    def list_under_replicated(self) -> list[str]:
        """Name what lacks two live holders of record that have reported it. No grace period applies."""
        self._update_deficits()
        return [self._describe_deficit(deficit) for deficit in self._deficits if not self._is_lost(*deficit)]

    def list_holders(self) -> set[str]:
        """Return every holder of record that counts as live."""
        self._update_deficits()
        return set(filter(self._is_eligible, self._holders))

    def is_needed(self, holder: str) -> bool:
        """Whether something that `holder` holds of record has fewer than two eligible holders."""
        self._update_deficits()
        return any(holder in item.subject.holders and not self._is_lost(*item) for item in self._deficits)

    def repair_holdings(self, merging_lineages: Collection[int]) -> None:
        self._update_deficits()
        for lineage, subject in self._deficits:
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
                for member in self._fleet.list_live()
                if (is_initial and member.has_initial_weights)
                or member.served_versions.get(expert) == version.number
            ]
        head_number = self._state.get_head(lineage).number
        pins = [Pin(expert, head_number, digest, lineage=lineage) for digest in digests]
        return self._replicate_pins(pins, list(filter(self._is_eligible, ordered)), sources)

    def _update_deficits(self) -> None:
        holdings = self._context.holdings
        unchecked, holdings.unchecked_clinics = holdings.unchecked_clinics, set()
        if any(map(self._is_eligible, unchecked)):
            # A peer that has returned may be the missing source or target.
            next_at = self._fleet.now + _GRACE_S / 2
            self._requests = {
                pin: _Request(min(request.next_at, next_at), request.attempt_count)
                for pin, request in self._requests.items()
            }
        if self._scanned_sequence != self._state.sequence or not unchecked.isdisjoint(self._holders):
            self._scanned_sequence = self._state.sequence
            unchecked.update(*(deficit.subject.holders for deficit in self._deficits))
            self._deficits = list(self._scan_ledger(unchecked))
        self._deficits = [deficit for deficit in self._deficits if not self._is_replicated(*deficit)]

    def _scan_ledger(self, unchecked: set[str]) -> Iterator[_Deficit]:
        """A record names only holders that have reported, so only a later change can invalidate one."""
        state, trusted = self._state, set(filter(self._is_eligible, self._fleet.members.keys() - unchecked))
        self._holders = set()
        for lineage, subject in self._iterate_subjects():
            self._holders.update(subject.holders)
            if not (subject.holders and trusted.issuperset(subject.holders)):
                yield _Deficit(lineage, subject)
        heads = {lineage: chain.ancestry[-1] for lineage, chain in state.lineages.items()}
        self._head_times = {head: self._head_times.get(head, self._fleet.now) for head in heads.items()}

    def _iterate_subjects(self) -> Iterator[tuple[int, _Subject]]:
        state = self._state
        # Lineages share the versions from before their split. One that is a head must be repaired as a head.
        owners = {(chain.expert, chain.ancestry[-1]): lineage for lineage, chain in state.lineages.items()}
        for lineage, chain in state.lineages.items():
            yield from ((lineage, pending) for pending in chain.pending.values())
            for version in self._list_held_versions(lineage):
                if owners.setdefault((chain.expert, version.number), lineage) == lineage:
                    yield lineage, version
        for expert, versions in state.releases.versions.items():
            is_seeded = state.genesis.model.seeded
            yield from ((expert, version) for version in versions.values() if version.number or not is_seeded)

    def _list_held_versions(self, lineage: int) -> list[Version]:
        """Newest first. Every clinic can compute version 0 of a seeded model."""
        versions, is_seeded = self._state.list_retained(lineage), self._state.genesis.model.seeded
        return [version for version in reversed(versions) if version.number or not is_seeded]

    def _find_reporters(self, lineage: int, subject: _Subject) -> Collection[str]:
        holdings = self._context.holdings
        if isinstance(subject, Pending):
            return holdings.get_reports(get_pending_pin(subject))
        head = self._state.get_head(lineage)
        remainder_digest = head.remainder_digest if subject is head else None
        return holdings.find_version_holders(
            self._state.lineages[lineage].expert, subject.digest, remainder_digest
        )

    def _is_replicated(self, lineage: int, subject: _Subject) -> bool:
        eligible = set(filter(self._is_eligible, subject.holders))
        return len(eligible) >= 2 and len(eligible.intersection(self._find_reporters(lineage, subject))) >= 2

    def _is_lost(self, lineage: int, subject: _Subject) -> bool:
        """An earlier version without any copy is no longer a rollback target, and no repair awaits it."""
        if isinstance(subject, Pending) or subject is self._state.get_head(lineage):
            return False
        is_destroyed = all(self._is_destroyed(holder, ()) for holder in subject.holders)
        return is_destroyed and not self._find_reporters(lineage, subject)

    def _describe_deficit(self, deficit: _Deficit) -> str:
        if isinstance(deficit.subject, Pending):
            return deficit.subject.record.contribution_id
        expert = format_expert(self._state.lineages[deficit.lineage].expert)
        return f"expert {expert}, version {deficit.subject.number}"

    def _is_eligible(self, name: str) -> bool:
        member = self._fleet.members.get(name)
        return member is not None and member.is_live and member.peer is not None and not member.is_leaving

    def _may_return(self, holder: str, confirmed: Collection[str], grace_s: float) -> bool:
        """Whether repair should still wait for the holder, rather than replace it."""
        member, absence_s = self._fleet.members.get(holder), self._fleet.get_absence_s(holder)
        if member is None:
            # Clinics need seconds to reconnect to a restarted coordinator.
            return holder in self._state.joined_sequences and absence_s < max(grace_s, _GRACE_S)
        return absence_s < grace_s and holder in confirmed and bool(member.peer) and not member.is_leaving

    def _is_destroyed(self, holder: str, confirmed: Collection[str]) -> bool:
        is_revoked = holder not in self._state.joined_sequences
        return is_revoked or (holder in self._fleet.members and holder not in confirmed)

    def _repair_head(self, lineage: int, head: Version) -> None:
        confirmed = self._find_reporters(lineage, head)
        if head.holders and all(self._may_return(name, confirmed, _HEAD_GRACE_S) for name in head.holders):
            return
        is_remainder_lost = (
            head.remainder_digest is not None
            and not confirmed
            and all(self._is_destroyed(holder, confirmed) for holder in head.holders)
        )
        remainder = [head.remainder_digest] if head.remainder_digest and not is_remainder_lost else []
        if holders := self.gather_holders(lineage, head, [head.digest, *remainder]):
            self._record_holders(lineage, head, holders, is_remainder_lost)

    def _repair_earlier_version(self, lineage: int, version: Version | ReleasedVersion) -> None:
        # Where merges follow each other within the grace period, the version is about to leave the retention
        # window, and copying eight versions for every paused holder would compete with those merges.
        head_time = self._head_times[lineage, self._state.get_head(lineage).number]
        is_expiring = isinstance(version, Version) and self._fleet.now - head_time < _GRACE_S
        grace_s, confirmed = math.inf if is_expiring else _GRACE_S, self._find_reporters(lineage, version)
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
        eligible = [name for name in confirmed if name != record.clinic and self._is_eligible(name)]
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
