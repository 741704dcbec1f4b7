"""Tracks which live blobs lack holders of record that are live and have reported them."""

from collections.abc import Collection, Iterable, Iterator
from itertools import chain, islice
from typing import NamedTuple

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.keepers import survives_one_failure
from peermoe.coordinator.core.key_shares import find_staying_keepers, is_protected
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.coordinator.core.serving_index import ServingIndex
from peermoe.ledger import records
from peermoe.ledger.live_blobs import LiveBlob, describe_blob, describe_contribution, list_live_blobs
from peermoe.ledger.pending import Pending
from peermoe.ledger.state import Version
from peermoe.model.aggregation import SHARE_COUNT

_COPY_COUNT, _RELEASED_COPY_COUNT = 2, 3
# Records without an expert, after which other blobs are live or need other holders.
_STRUCTURAL_RECORDS = (
    records.NodeRevoked,
    records.ReleaseCreated,
    records.ReleaseDeleted,
    records.RetentionChanged,
)


class Deficit(NamedTuple):
    blob: LiveBlob
    # No clinic holds or serves a copy, so nothing waits for it.
    is_lost: bool
    # Whether a holder's report can change it. Any other change needs a record or a change of liveness.
    depends_on_reports: bool
    required_count: int
    # A masked contribution that survives the loss of any clinic, and lacks only a share in a further domain.
    awaits_domain: bool = False


class ReplicaIndex:
    """A record names only holders that have reported, so merges and most saves cause no deficit. The
    ledger's state is scanned only after a holder's state or the set of live blobs has changed."""

    def __init__(self, context: Context) -> None:
        # Rises whenever an inbound clinic has become live.
        self.return_count = 0
        self.serving = ServingIndex(context.state, context.fleet)
        self._context = context
        self._state = context.state
        self._fleet = context.fleet
        # Only for the experts that have any.
        self._deficits: dict[int, list[Deficit]] = {}
        # By expert: every holder of a version's blob, and those that have ceased to be one since its last
        # scan. The holders and keepers of contributions are found by their reports.
        self._holders = {expert: set[str]() for expert in context.state.versions}
        self._scanned_sequence = 0
        self._unscanned_experts = set(context.state.versions)
        # Those with a blob that the return of any inbound clinic may give a better set of holders.
        self._improvable_experts: set[int] = set()
        # Up to three clinics that could store a further copy at the last `list_deficits`.
        self._accepting_names: set[str] = set()
        self._had_domains = bool(context.fleet.domains.declared)
        context.outbox.on_record = self._handle_record

    def list_deficits(self) -> list[Deficit]:
        """Return every blob with too few live, confirmed holders, without any grace period."""
        holdings, accepting = (
            self._context.holdings,
            filter(self._fleet.can_accept, self._fleet.inbound_names),
        )
        self._accepting_names = set(islice(accepting, _RELEASED_COPY_COUNT))
        unchecked, holdings.unchecked_clinics = holdings.unchecked_clinics, set()
        if self._had_domains != bool(self._fleet.domains.declared):
            self._had_domains = not self._had_domains
            unchecked |= self._fleet.inbound_names
        experts = self._unscanned_experts | holdings.unchecked_experts
        self._unscanned_experts, holdings.unchecked_experts = set(), set()
        if unchecked:
            self.return_count += any(map(self.is_eligible, unchecked))
            # An author or a third holder may have lost the last copy of a blob with a deficit.
            experts.update(self._improvable_experts, self._deficits)
            experts.update(key for key, names in self._holders.items() if not names.isdisjoint(unchecked))
            experts.update(
                pin.expert for name in unchecked for pin in holdings.pins_by_clinic[name] if pin.clinic
            )
        trusted = set(filter(self.is_eligible, self._fleet.inbound_names - unchecked)) if experts else set()
        for expert in sorted(experts.union(self._deficits)):
            deficits = self._deficits.pop(expert, [])
            updated = (
                self._scan_expert(expert, trusted, unchecked, {item.blob.key for item in deficits})
                if expert in experts
                else map(self._update_deficit, deficits)
            )
            if deficits := list(filter(None, updated)):
                self._deficits[expert] = deficits
        self._add_exposed_saves()
        return list(chain.from_iterable(self._deficits.values()))

    def is_repairable(self, deficit: Deficit) -> bool:
        """With two domains, a third key share has no place. Those of a whole round can wait for one."""
        return not deficit.awaits_domain or self._fleet.domains.accepting_count >= SHARE_COUNT

    def mark_outdated_counts(self, deficits: Iterable[Deficit]) -> bool:
        """A clinic that finds its disk full or its peers unreachable may have been the only third one.

        Return whether the next `list_deficits` will differ for that reason.
        """
        self._unscanned_experts.update(
            item.blob.expert
            for item in deficits
            if item.required_count != self.count_required_copies(item.blob)
        )
        return bool(self._unscanned_experts)

    def list_under_replicated(self) -> list[str]:
        return _describe_deficits(self._list_counted_deficits())

    def list_lost(self) -> list[str]:
        return _describe_deficits(deficit for deficit in self.list_deficits() if deficit.is_lost)

    def list_destroyed(self) -> list[str]:
        """Return the lost heads, unmerged contributions and versions of named releases."""
        return _describe_deficits(deficit for deficit in self._list_counted_deficits() if deficit.is_lost)

    def find_lost_versions(self) -> set[tuple[int, str]]:
        """Return the expert and the digest of each retained or released version without any copy."""
        lost = (blob for blob, is_lost, *_ in self.list_deficits() if is_lost and blob.is_package)
        return {(blob.expert, blob.version.digest) for blob in lost if blob.version}

    def list_other_copies(self, clinic: str) -> list[tuple[LiveBlob, list[str]]]:
        """Return what `clinic` holds or may hold, each with its other eligible holders."""
        copies = []
        for blob in self.iterate_blobs():
            reporters = self.find_reporters(blob)
            if clinic in reporters or self._may_hold(clinic, blob):
                copies.append(
                    (blob, [name for name in reporters if name != clinic and self.is_eligible(name)])
                )
        return copies

    def _may_hold(self, clinic: str, blob: LiveBlob) -> bool:
        """Whether a clinic without a report may have a copy, or the key for an envelope that still counts."""
        if not self.has_reported(clinic):
            return clinic in (*blob.holders, blob.author, *blob.list_possible_keepers())
        pending = blob.masked_contribution
        return pending is not None and clinic in pending.masking.key_holders and not self.is_lost(blob)

    def iterate_blobs(self) -> Iterator[LiveBlob]:
        return chain.from_iterable(list_live_blobs(self._state, expert) for expert in self._state.versions)

    def list_holders(self) -> set[str]:
        """Return the live holders of record and keepers of seeds. An author may be outbound-only."""
        if self._scanned_sequence != self._state.sequence:
            self._scanned_sequence, self._unscanned_experts = self._state.sequence, set(self._holders)
        self.list_deficits()
        names = set[str]().union(*self._holders.values())
        for lineage in self._state.lineages.values():
            for pending in lineage.pending.values():
                names.update(pending.holders, pending.list_possible_keepers())
        return set(filter(self._fleet.is_live, names))

    def is_needed(self, holder: str) -> bool:
        """Whether a blob of `holder` has fewer than two eligible holders, or too few key shares."""
        return any(
            holder in blob.list_possible_keepers()
            or (holder in blob.holders and self.count_confirmed(blob) < _COPY_COUNT)
            for blob, is_lost, *_ in filter(self.is_repairable, self.list_deficits())
            if not is_lost
        )

    def count_confirmed(self, blob: LiveBlob) -> int:
        reporters = self.find_reporters(blob)
        return sum(name in reporters and self.is_eligible(name) for name in blob.holders)

    def is_eligible(self, name: str) -> bool:
        member = self._fleet.members.get(name)
        return member is not None and member.is_live and member.peer is not None and not member.is_leaving

    def has_reported(self, holder: str) -> bool:
        """Whether the holdings of `holder` are known: it has connected in this epoch, or is revoked."""
        return holder in self._fleet.members or holder not in self._state.joined_sequences

    def find_reporters(self, blob: LiveBlob) -> Collection[str]:
        if blob.contribution:
            return self._context.holdings.get_reports(get_pending_pin(blob.contribution))
        return self._context.holdings.find_digest_holders(blob.expert, blob.digest)

    def count_required_copies(self, blob: LiveBlob) -> int:
        """A release gets its third copy wherever a third clinic has one or can store one."""
        if not blob.is_released or self._state.retention_limit is not None:
            return _COPY_COUNT
        names = self._accepting_names.union(filter(self.is_eligible, self.find_reporters(blob)))
        return min(max(len(names), _COPY_COUNT), _RELEASED_COPY_COUNT)

    def is_spread(self, blob: LiveBlob, holders: Collection[str], count: int) -> bool:
        """Whether `holders` span two domains, and as many more of `count` as can accept a copy."""
        domains = self._fleet.domains
        return domains.count_domains(holders) >= 2 and not domains.needs_other_domain(
            holders, blob.author, count
        )

    def is_lost(self, blob: LiveBlob) -> bool:
        """Initial weights that have had no holder yet are not lost."""
        if not blob.holders or not all(map(self.has_reported, blob.holders)):
            return False
        if blob.contribution:
            return self._context.holdings.is_contribution_lost(blob.contribution)
        return not (self.find_reporters(blob) or self.serving.list_clinics(blob))

    def is_version_lost(self, lineage: int, version: Version) -> bool:
        if self._state.is_seeded(version):
            return False
        return self.is_lost(describe_blob(self._state, lineage, version.blob_digest, version))

    def _handle_record(self, record: records.Record) -> None:
        if type(record) is records.ContributionSaved:
            return
        if (expert := getattr(record, "expert", None)) is None:
            if isinstance(record, _STRUCTURAL_RECORDS):
                self._unscanned_experts.update(self._holders)
        elif type(record) is not records.BatchSealed:
            holders: tuple[str, ...] = getattr(record, "holders", ())
            self._holders[expert].update(holders)
            is_merge = isinstance(record, records.VersionCommitted) and record.step_digest is not None
            if not (is_merge and expert not in self._deficits and self._fleet.can_hold(*holders)):
                self._unscanned_experts.add(expert)

    def _scan_expert(
        self, expert: int, trusted: set[str], unchecked: set[str], deficient_keys: set[str]
    ) -> Iterator[Deficit | None]:
        """A blob whose holders are all in `trusted` has kept its reports since the last scan."""
        holders = self._holders[expert] = set()
        domains = self._fleet.domains
        self._improvable_experts.discard(expert)

        def needs_check(pending: Pending) -> bool:
            record, masking = pending.record, pending.record.masking
            return (
                not trusted.issuperset(pending.holders)
                or record.clinic in unchecked
                or bool(
                    masking and (pending.later_key_holders or not unchecked.isdisjoint(masking.key_holders))
                )
                or record.contribution_id in deficient_keys
                or domains.is_one_domain(pending.holders)
            )

        for blob in list_live_blobs(self._state, expert, needs_check):
            holders.update(blob.holders)
            is_improvable = domains.is_one_domain(blob.holders) or (
                blob.is_released and domains.count_domains(blob.holders) < _RELEASED_COPY_COUNT
            )
            if is_improvable:
                self._improvable_experts.add(expert)
            is_trusted = blob.holders and trusted.issuperset(blob.holders) and not blob.contribution
            if is_improvable or not is_trusted or blob.key in deficient_keys:
                yield self._find_deficit(blob)

    def _add_exposed_saves(self) -> None:
        holdings = self._context.holdings
        saves, holdings.exposed_saves = holdings.exposed_saves, []
        # A scan may have found some of them already.
        experts = {record.expert for record in saves}
        known_keys = {item.blob.key for expert in experts for item in self._deficits.get(expert, ())}
        for record in saves:
            pending = self._state.find_pending(record.clinic, record.expert, record.base_version)
            if (
                pending
                and record.contribution_id not in known_keys
                and (deficit := self._find_deficit(describe_contribution(record.lineage, pending)))
            ):
                self._deficits.setdefault(record.expert, []).append(deficit)

    def _update_deficit(self, deficit: Deficit) -> Deficit | None:
        may_change = deficit.depends_on_reports and self.is_repairable(deficit)
        return self._find_deficit(deficit.blob) if may_change else deficit

    def _find_deficit(self, blob: LiveBlob) -> Deficit | None:
        if pending := blob.masked_contribution:
            keepers = find_staying_keepers(self._context, pending)
            if is_protected(self._context, pending, keepers):
                return None
            awaits_domain = keepers.keys() >= set(pending.holders) and survives_one_failure(keepers)
            return Deficit(blob, not awaits_domain and self.is_lost(blob), True, _COPY_COUNT, awaits_domain)
        eligible, reporters = set(filter(self.is_eligible, blob.holders)), self.find_reporters(blob)
        count, confirmed = self.count_required_copies(blob), eligible.intersection(reporters)
        if len(confirmed) >= count and self.is_spread(blob, confirmed, count):
            return None
        return Deficit(blob, self.is_lost(blob), not reporters or len(eligible) >= count, count)

    def _list_counted_deficits(self) -> list[Deficit]:
        """What is lost counts until it is replaced or retired, or the operator deletes its named release."""
        deficits = self.list_deficits()
        releases = self._state.releases.by_name.values() if any(item.is_lost for item in deficits) else ()
        named = {
            (item.expert, item.digest)
            for release in releases
            if not release.is_daily
            for item in release.lineages
        }
        return [
            deficit
            for deficit in deficits
            if not deficit.is_lost
            or (blob := deficit.blob).is_merge_input
            or (blob.version and blob.is_released and (blob.expert, blob.version.digest) in named)
        ]


def _describe_deficits(deficits: Iterable[Deficit]) -> list[str]:
    """A version is listed once, whichever of its blobs lack holders. Its weights need no rounding error."""
    names: dict[str, None] = {}
    for blob, is_lost, *_ in deficits:
        subject = f"version {blob.version.number}" if blob.version else f"blob {blob.digest[:12]}"
        if not (is_lost and blob.version and not blob.is_package):
            names[
                blob.key if blob.contribution else f"expert {records.format_expert(blob.expert)}, {subject}"
            ] = None
    return list(names)
