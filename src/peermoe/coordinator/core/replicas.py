"""Tracks which contributions and versions lack two live holders of record that have reported them."""

from collections.abc import Collection, Iterator
from typing import NamedTuple

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.ledger import records
from peermoe.ledger.pending import Pending
from peermoe.ledger.releases import ReleasedVersion
from peermoe.ledger.remainders import HeldBlob
from peermoe.ledger.state import Version

PublicSubject = Version | ReleasedVersion | HeldBlob
Subject = Pending | PublicSubject

# Records after which a subject may have another lineage, or holders that no record has named for it.
_STRUCTURAL_RECORDS = (
    records.LineageSplit,
    records.LineageClosed,
    records.NodeRevoked,
    records.ReleaseCreated,
    records.ReleaseDeleted,
    records.RetentionChanged,
)


class Deficit(NamedTuple):
    # For a released version or an input of a deferred remainder, its expert's root lineage.
    lineage: int
    subject: Subject
    # No clinic holds or serves a copy, so nothing waits for it.
    is_lost: bool
    # Whether a holder's report can change it. Any other change needs a record or a change of liveness.
    depends_on_reports: bool


class ReplicaIndex:
    """A record names only holders that have reported, so saves and merges cause no deficit. The ledger's
    state is scanned only after a holder's state or the set of lineages and releases has changed."""

    def __init__(self, context: Context) -> None:
        # Rises whenever an inbound clinic has become live.
        self.return_count = 0
        self._context = context
        self._state = context.state
        self._fleet = context.fleet
        self._deficits: list[Deficit] = []
        # Every holder of record, and those that have ceased to be one since the last scan.
        self._holders: set[str] = set()
        self._scanned_sequence = 0
        # Those with a record, other than a save, since the deficits were last listed.
        self._changed_experts: set[int | None] = set()
        self._needs_scan = True
        # Whether any subject may have all its holders in one declared domain.
        self._has_shared_domain = False
        context.outbox.on_record = self._handle_record

    def list_deficits(self) -> list[Deficit]:
        """Return every subject with fewer than two live, confirmed holders, without any grace period."""
        holdings = self._context.holdings
        unchecked, holdings.unchecked_clinics = holdings.unchecked_clinics, set()
        self.return_count += any(map(self.is_eligible, unchecked))
        # The first clinic of another domain makes a deficit of holders that share one.
        self._needs_scan |= self._has_shared_domain and bool(unchecked)
        experts, self._changed_experts = self._changed_experts, set()
        changed = {lineage for lineage, chain in self._state.lineages.items() if chain.expert in experts}
        if (
            self._needs_scan
            or not unchecked.isdisjoint(self._holders)
            or any(self._has_changed_lineage(item) for item in self._deficits if item.lineage in changed)
        ):
            self._needs_scan, self._scanned_sequence = False, self._state.sequence
            self._deficits = list(self._scan_ledger(unchecked))
        else:
            if unchecked:
                # An author or a third holder may have lost the last copy.
                changed = set(self._state.lineages)
            updated = [
                self._update_deficit(item) if item.depends_on_reports or item.lineage in changed else item
                for item in self._deficits
            ]
            self._deficits = list(filter(None, updated))
        return self._deficits

    def list_under_replicated(self) -> list[str]:
        return list(map(self._describe_deficit, filter(self._is_counted, self.list_deficits())))

    def count_under_replicated(self) -> int:
        return sum(map(self._is_counted, self.list_deficits()))

    def list_lost(self) -> list[str]:
        return [self._describe_deficit(deficit) for deficit in self.list_deficits() if deficit.is_lost]

    def list_destroyed(self) -> list[str]:
        """Return the lost heads, unmerged contributions and versions of named releases."""
        lost = (deficit for deficit in self.list_deficits() if deficit.is_lost)
        return list(map(self._describe_deficit, filter(self._is_counted, lost)))

    def find_lost_versions(self) -> set[tuple[int, str]]:
        """Return the expert and the digest of each retained or released version without any copy."""
        return {
            (self._state.lineages[lineage].expert, subject.digest)
            for lineage, subject, is_lost, _ in self.list_deficits()
            if is_lost and isinstance(subject, Version | ReleasedVersion)
        }

    def list_other_copies(self, clinic: str) -> list[tuple[Subject, list[str], list[str]]]:
        """Return what `clinic` holds or may hold, each with its digests and its other eligible holders."""
        copies = []
        for lineage, subject in self._iterate_subjects():
            digests = list_digests(subject)
            if isinstance(subject, Pending):
                reporters = self.find_reporters(lineage, subject)
            else:
                expert, remainder = (
                    self._state.lineages[lineage].expert,
                    self.find_remainder(lineage, subject),
                )
                digests = digests if remainder else digests[:1]
                reporters = self._context.holdings.find_version_holders(expert, digests[0], remainder)
            if clinic in (reporters if self.has_reported(clinic) else subject.holders):
                others = [name for name in reporters if name != clinic and self.is_eligible(name)]
                copies.append((subject, digests, others))
        return copies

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
        is_head = subject is self._state.get_head(lineage)
        # A head's lost remainder stays a deficit until repair has recorded the loss.
        remainder_digest = subject.remainder_digest if is_head else self.find_remainder(lineage, subject)
        return holdings.find_version_holders(
            self._state.lineages[lineage].expert, subject.blob_digest, remainder_digest
        )

    def iterate_serving_clinics(self, expert: int, version: Version | ReleasedVersion) -> Iterator[str]:
        """Yield the clinics, live or not, that serve the version's package in either channel."""
        state, digest = self._state, version.blob_digest
        numbers = {number for number, item in state.versions[expert].items() if item.blob_digest == digest}
        numbers.add(version.number)
        released = state.releases.find_version(expert, version.digest)
        releases = state.releases.by_name if released and released.blob_digest == digest else {}
        for name, member in self._fleet.members.items():
            release = releases.get(member.served_promotion.release) if member.served_promotion else None
            if name in state.joined_sequences and (
                member.served_versions.get(expert) in numbers
                or (release and release.find_digest(expert, name) == version.digest)
            ):
                yield name

    def find_remainder(self, lineage: int, version: PublicSubject) -> str | None:
        """Return the digest of the version's remainder, unless every copy is known to be destroyed."""
        expert, digest = self._state.lineages[lineage].expert, version.remainder_digest
        is_lost = all(map(self.has_reported, version.holders)) and not (
            self._context.holdings.find_version_holders(expert, version.blob_digest, digest)
        )
        return None if is_lost else digest

    def iterate_public_subjects(self, experts: Collection[int]) -> Iterator[tuple[int, PublicSubject]]:
        state, is_seeded = self._state, self._state.genesis.model.seeded
        chains = {lineage: chain for lineage, chain in state.lineages.items() if chain.expert in experts}
        # Lineages share the versions from before their split. One that is a head must be repaired as a head.
        owners = {(chain.expert, chain.ancestry[-1]): lineage for lineage, chain in chains.items()}
        for lineage, chain in chains.items():
            for version in self._list_held_versions(lineage):
                if owners.setdefault((chain.expert, version.number), lineage) == lineage:
                    yield lineage, version
        for expert in experts:
            yield from (
                (expert, blob) for blob in state.get_remainders(expert).blobs.values() if blob.holders
            )
            released = state.releases.versions.get(expert, {}).values()
            yield from ((expert, version) for version in released if version.number or not is_seeded)

    def needs_other_domain(self, subject: Subject) -> bool:
        author = subject.record.clinic if isinstance(subject, Pending) else ""
        return self._fleet.domains.needs_other_domain(subject.holders, author)

    def _handle_record(self, record: records.Record) -> None:
        if self._fleet.domains.is_one_domain(holders := getattr(record, "holders", ())):
            self._has_shared_domain = True
            self._needs_scan |= self._fleet.domains.needs_other_domain(holders)
        if type(record) is records.ContributionSaved:
            # Its holders are live, but one may be leaving.
            for name in record.holders:
                self._holders.add(name)
                self._needs_scan = self._needs_scan or not self.is_eligible(name)
            return
        self._holders.update(holders)
        self._changed_experts.add(getattr(record, "expert", None))
        # A move may name a holder that is silent.
        is_deficient = holders and sum(map(self.is_eligible, holders)) < 2
        if isinstance(record, records.VersionCommitted) and self._deficits:
            # A deferred remainder takes over the parent's blobs, and with them their deficits.
            self._needs_scan |= record.defers_remainder or record.defers_parent_remainder
        self._needs_scan |= bool(is_deficient) or isinstance(record, _STRUCTURAL_RECORDS)

    def _scan_ledger(self, unchecked: set[str]) -> Iterator[Deficit]:
        trusted = set(filter(self.is_eligible, self._fleet.members.keys() - unchecked))
        # By digest, because a release or a deferred remainder copies the holders of a head.
        deficient_digests = {digest for item in self._deficits for digest in list_digests(item.subject)}
        self._holders, self._has_shared_domain = set(), False
        for lineage, subject in self._iterate_subjects():
            self._holders.update(subject.holders)
            is_trusted = subject.holders and trusted.issuperset(subject.holders)
            if self._fleet.domains.is_one_domain(subject.holders):
                self._has_shared_domain, is_trusted = True, False
            if is_trusted and (not deficient_digests or deficient_digests.isdisjoint(list_digests(subject))):
                continue
            if deficit := self._find_deficit(lineage, subject):
                yield deficit

    def _update_deficit(self, deficit: Deficit) -> Deficit | None:
        is_required = self._is_required(deficit.lineage, deficit.subject)
        return self._find_deficit(deficit.lineage, deficit.subject) if is_required else None

    def _find_deficit(self, lineage: int, subject: Subject) -> Deficit | None:
        eligible = set(filter(self.is_eligible, subject.holders))
        is_held = (
            len(eligible) >= 2 and len(eligible.intersection(self.find_reporters(lineage, subject))) >= 2
        )
        if is_held and not self.needs_other_domain(subject):
            return None
        is_lost = self.is_lost(lineage, subject)
        has_report = bool(self.find_reporters(lineage, subject))
        return Deficit(lineage, subject, is_lost, not has_report or len(eligible) >= 2)

    def _iterate_subjects(self) -> Iterator[tuple[int, Subject]]:
        for lineage, chain in self._state.lineages.items():
            yield from ((lineage, pending) for pending in chain.pending.values())
        for expert, remainders in self._state.remainders.items():
            for inputs in remainders.list_inputs():
                yield from ((expert, pending) for pending in inputs.contributions.values())
        yield from self.iterate_public_subjects(self._state.versions)

    def _list_held_versions(self, lineage: int) -> list[Version]:
        """Newest first. Every clinic can compute version 0 of a seeded model."""
        versions, is_seeded = self._state.list_retained_versions(lineage), self._state.genesis.model.seeded
        return [version for version in reversed(versions) if version.number or not is_seeded]

    def _is_required(self, lineage: int, subject: Subject) -> bool:
        """Whether a scanned subject must still be held."""
        remainders = self._state.get_remainders(self._state.lineages[lineage].expert)
        if isinstance(subject, Pending):
            merged = remainders.find_contribution(subject.record.contribution_id)
            return self._is_unmerged(lineage, subject) or merged is not None
        if isinstance(subject, HeldBlob):
            return remainders.blobs.get(subject.digest) is subject
        return isinstance(subject, ReleasedVersion) or subject is self._state.find_retained_version(
            lineage, subject.number
        )

    def _is_unmerged(self, lineage: int, subject: Subject) -> bool:
        pending = self._state.lineages[lineage].pending
        return isinstance(subject, Pending) and subject.record.contribution_id in pending

    def _has_changed_lineage(self, deficit: Deficit) -> bool:
        """Whether the version has left its lineage's retention window, but may be in another's."""
        state, subject = self._state, deficit.subject
        is_known = (
            isinstance(subject, Version)
            and subject.number in state.versions[state.lineages[deficit.lineage].expert]
        )
        return is_known and not self._is_required(deficit.lineage, subject)

    def is_lost(self, lineage: int, subject: Subject) -> bool:
        """Initial weights that have had no holder yet are not lost."""
        if not subject.holders or not all(map(self.has_reported, subject.holders)):
            return False
        if isinstance(subject, Pending):
            return self._context.holdings.is_contribution_lost(subject)
        expert = self._state.lineages[lineage].expert
        if self._context.holdings.find_digest_holders(expert, subject.blob_digest):
            return False
        return isinstance(subject, HeldBlob) or not any(self.iterate_serving_clinics(expert, subject))

    def _is_counted(self, deficit: Deficit) -> bool:
        """What is lost counts until it is replaced or retired, or the operator deletes its named release."""
        lineage, subject = deficit.lineage, deficit.subject
        if self._is_unmerged(lineage, subject) or subject is self._state.get_head(lineage):
            return True
        if not (deficit.is_lost and isinstance(deficit.subject, ReleasedVersion)):
            return not deficit.is_lost
        return any(
            item.digest == deficit.subject.digest and item.expert == deficit.lineage
            for release in self._state.releases.by_name.values()
            if not release.is_daily
            for item in release.lineages
        )

    def _describe_deficit(self, deficit: Deficit) -> str:
        lineage, subject = deficit.lineage, deficit.subject
        if isinstance(subject, Pending):
            return subject.record.contribution_id
        name = f"blob {subject.digest[:12]}" if isinstance(subject, HeldBlob) else f"version {subject.number}"
        return f"expert {records.format_expert(self._state.lineages[lineage].expert)}, {name}"


def list_digests(subject: Subject) -> list[str]:
    if isinstance(subject, Pending):
        return [subject.record.digest]
    return list(filter(None, (subject.blob_digest, subject.remainder_digest)))
