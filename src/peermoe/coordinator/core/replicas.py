"""Tracks which contributions and versions lack two live holders of record that have reported them."""

from collections.abc import Collection, Iterator
from typing import NamedTuple

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.ledger import records
from peermoe.ledger.releases import ReleasedVersion
from peermoe.ledger.state import Pending, Version

Subject = Pending | Version | ReleasedVersion

# Records after which a subject may have another lineage, or holders that no record has named for it.
_STRUCTURAL_RECORDS = (
    records.LineageSplit,
    records.LineageClosed,
    records.NodeRevoked,
    records.ReleaseCreated,
    records.ReleaseDeleted,
)


class Deficit(NamedTuple):
    # For a released version, its expert's root lineage.
    lineage: int
    subject: Subject
    name: str
    # An earlier version without any copy. It is no longer a rollback target, and nothing waits for it.
    is_lost: bool


class ReplicaIndex:
    """A record names only holders that have reported, so saves and merges cause no deficit. The ledger's
    state is scanned only after a holder's state or the set of lineages and releases has changed."""

    def __init__(self, context: Context) -> None:
        # lineage -> when its head last changed in this epoch
        self.head_times: dict[int, float] = {}
        # Rises whenever an inbound clinic has become live.
        self.return_count = 0
        self._context = context
        self._state = context.state
        self._fleet = context.fleet
        self._deficits: list[Deficit] = []
        # Every holder of record, and those that have ceased to be one since the last scan.
        self._holders: set[str] = set()
        self._scanned_sequence = 0
        self._needs_scan = True
        context.outbox.on_record = self._handle_record

    def list_deficits(self) -> list[Deficit]:
        """Return every subject with fewer than two live, confirmed holders, without any grace period."""
        holdings = self._context.holdings
        unchecked, holdings.unchecked_clinics = holdings.unchecked_clinics, set()
        self.return_count += any(map(self.is_eligible, unchecked))
        if (
            self._needs_scan
            or not unchecked.isdisjoint(self._holders)
            or any(map(self._has_changed_lineage, self._deficits))
        ):
            self._needs_scan, self._scanned_sequence = False, self._state.sequence
            self._deficits = list(self._scan_ledger(unchecked))
        else:
            self._deficits = [
                item._replace(is_lost=self._is_lost(item.lineage, item.subject)) if item.is_lost else item
                for item in self._deficits
                if self._is_required(item.lineage, item.subject)
                and not self._is_replicated(item.lineage, item.subject)
            ]
        return self._deficits

    def list_under_replicated(self) -> list[str]:
        return [deficit.name for deficit in self.list_deficits() if not deficit.is_lost]

    def list_holders(self) -> set[str]:
        """Return every holder of record that counts as live."""
        self._needs_scan |= self._scanned_sequence != self._state.sequence
        self.list_deficits()
        return set(filter(self.is_eligible, self._holders))

    def is_needed(self, holder: str) -> bool:
        """Whether something that `holder` holds of record has fewer than two eligible holders."""
        return any(holder in item.subject.holders and not item.is_lost for item in self.list_deficits())

    def is_eligible(self, name: str) -> bool:
        member = self._fleet.members.get(name)
        return member is not None and member.is_live and member.peer is not None and not member.is_leaving

    def has_reported(self, holder: str) -> bool:
        """Whether the holdings of `holder` are known: it has connected in this epoch, or is revoked."""
        return holder in self._fleet.members or holder not in self._state.joined_sequences

    def find_reporters(self, lineage: int, subject: Subject) -> Collection[str]:
        holdings = self._context.holdings
        if isinstance(subject, Pending):
            return holdings.get_reports(get_pending_pin(subject))
        head = self._state.get_head(lineage)
        remainder_digest = head.remainder_digest if subject is head else None
        return holdings.find_version_holders(
            self._state.lineages[lineage].expert, subject.digest, remainder_digest
        )

    def _handle_record(self, record: records.Record) -> None:
        holders = getattr(record, "holders", ())
        self._holders.update(holders)
        if isinstance(record, records.VersionCommitted | records.VersionRolledBack):
            self.head_times[record.lineage] = self._fleet.now
        elif isinstance(record, records.LineageClosed):
            self.head_times.pop(record.lineage, None)
        # A save may name a holder that is leaving, and a move one that is silent.
        is_deficient = holders and sum(map(self.is_eligible, holders)) < 2
        self._needs_scan |= bool(is_deficient) or isinstance(record, _STRUCTURAL_RECORDS)

    def _scan_ledger(self, unchecked: set[str]) -> Iterator[Deficit]:
        trusted = set(filter(self.is_eligible, self._fleet.members.keys() - unchecked))
        # By digest, because a release copies the holders of a head.
        deficient_digests = {_get_digest(deficit.subject) for deficit in self._deficits}
        self._holders = set()
        for lineage, subject in self._iterate_subjects():
            self._holders.update(subject.holders)
            is_trusted = subject.holders and trusted.issuperset(subject.holders)
            if is_trusted and _get_digest(subject) not in deficient_digests:
                continue
            if not self._is_replicated(lineage, subject):
                yield Deficit(
                    lineage,
                    subject,
                    self._describe_subject(lineage, subject),
                    self._is_lost(lineage, subject),
                )

    def _iterate_subjects(self) -> Iterator[tuple[int, Subject]]:
        state = self._state
        # Lineages share the versions from before their split. One that is a head must be repaired as a head.
        owners = {(chain.expert, chain.ancestry[-1]): lineage for lineage, chain in state.lineages.items()}
        for lineage, chain in state.lineages.items():
            for pending in chain.pending.values():
                yield lineage, pending
            for version in self._list_held_versions(lineage):
                if owners.setdefault((chain.expert, version.number), lineage) == lineage:
                    yield lineage, version
        is_seeded = state.genesis.model.seeded
        for expert, versions in state.releases.versions.items():
            yield from ((expert, version) for version in versions.values() if version.number or not is_seeded)

    def _list_held_versions(self, lineage: int) -> list[Version]:
        """Newest first. Every clinic can compute version 0 of a seeded model."""
        versions, is_seeded = self._state.list_retained_versions(lineage), self._state.genesis.model.seeded
        return [version for version in reversed(versions) if version.number or not is_seeded]

    def _is_required(self, lineage: int, subject: Subject) -> bool:
        """Whether a scanned subject is still unmerged, or retained on `lineage`."""
        if isinstance(subject, Pending):
            return subject.record.contribution_id in self._state.lineages[lineage].pending
        return isinstance(subject, ReleasedVersion) or subject is self._state.find_retained_version(
            lineage, subject.number
        )

    def _has_changed_lineage(self, deficit: Deficit) -> bool:
        """Whether the version has left its lineage's retention window, but may be in another's."""
        state, subject = self._state, deficit.subject
        is_known = (
            isinstance(subject, Version)
            and subject.number in state.versions[state.lineages[deficit.lineage].expert]
        )
        return is_known and not self._is_required(deficit.lineage, subject)

    def _is_replicated(self, lineage: int, subject: Subject) -> bool:
        eligible = set(filter(self.is_eligible, subject.holders))
        return len(eligible) >= 2 and len(eligible.intersection(self.find_reporters(lineage, subject))) >= 2

    def _is_lost(self, lineage: int, subject: Subject) -> bool:
        if isinstance(subject, Pending) or subject is self._state.get_head(lineage):
            return False
        return all(map(self.has_reported, subject.holders)) and not self.find_reporters(lineage, subject)

    def _describe_subject(self, lineage: int, subject: Subject) -> str:
        if isinstance(subject, Pending):
            return subject.record.contribution_id
        return (
            f"expert {records.format_expert(self._state.lineages[lineage].expert)}, version {subject.number}"
        )


def _get_digest(subject: Subject) -> str:
    return subject.record.digest if isinstance(subject, Pending) else subject.digest
