"""The ledger's deterministic state machine. `apply_record` rejects a record before changing anything."""

import bisect
import math
from collections.abc import Collection, Iterator, Sequence
from functools import cached_property
from typing import ClassVar, NoReturn

import msgspec

from peermoe.blobs import merge_rule
from peermoe.blobs.codec import LOW_RANK
from peermoe.errors import RefusalError
from peermoe.ledger import models, records, seals
from peermoe.ledger.api_tokens import TokenIndex
from peermoe.ledger.blobs import BlobTable, Remainder
from peermoe.ledger.deltas import DeltaIndex
from peermoe.ledger.domains import DomainIndex
from peermoe.ledger.epoch_grants import EpochGrants
from peermoe.ledger.example_counts import ExampleCountIndex
from peermoe.ledger.invitations import InvitationIndex
from peermoe.ledger.legacy import LegacyIndex, replay_merge, replay_remainder
from peermoe.ledger.losses import LossIndex
from peermoe.ledger.membership import Membership
from peermoe.ledger.pending import Pending
from peermoe.ledger.promotions import Adoption, Promotion, PromotionIndex
from peermoe.ledger.records import BlobDigestMixin, Record, format_contribution_id
from peermoe.ledger.releases import Release, ReleasedLineage, ReleasedVersion, ReleaseIndex
from peermoe.model.protocol import SHARED

_EMPTY_TABLE = BlobTable()
# The first wire protocol whose coordinators keep every blob in `blob_tables`.
_BLOB_TABLE_PROTOCOL = 4
# The first one whose snapshots have `DomainIndex.unannounced_holders`.
_AWAITED_HOLDER_PROTOCOL = 7


class RuleViolationError(Exception):
    """A record breaks a ledger rule."""


class Version(msgspec.Struct, BlobDigestMixin, kw_only=True):
    number: int
    digest: str
    sequence: int
    # The first round at whose end the version existed.
    round: int = 0
    # Merges since version 0 along this ancestry. Empty versions do not count.
    merge_count: int = 0
    # Those of its package, as in the table of blobs.
    holders: tuple[str, ...] = ()
    parent_digest: str | None = None
    step_digest: str | None = None
    remainder_digest: str | None = None
    step_size: int = 0
    remainder_size: int = 0
    # Clinics with a saved contribution on this base.
    authors: set[str] = set()
    package_digest: str | None = None
    package_size: int = 0
    # The remainders of its ancestry that its weights lack, besides `remainder_digest`.
    remainder_ids: tuple[str, ...] = ()
    # Its lineage's history, which a rollback restores. None for version 0 and the versions of 0.1.0.
    norm_history: merge_rule.NormHistory | None = None
    # The folds that precede its weights.
    generation: int = 0


class Lineage(msgspec.Struct, kw_only=True):
    expert: int
    # Version numbers, oldest first, back to `max_staleness` merges behind the head.
    ancestry: list[int]
    created_round: int = 0
    # No lower version is a valid base. Raised by a rollback.
    min_base_version: int = 0
    # No version with a lower merge count is retained, whatever the current retention.
    min_merge_count: int = 0
    merged_round: int = 0
    # Clinics whose contribution on the parent entered the latest merge.
    merged_authors: set[str] = set()
    example_counts: ExampleCountIndex = msgspec.field(default_factory=ExampleCountIndex)
    pending: dict[str, Pending] = {}
    # By sequence, while all their contributions are unmerged.
    batches: dict[int, records.BatchSealed] = {}
    norm_history: merge_rule.NormHistory = merge_rule.NO_HISTORY


class LedgerState(msgspec.Struct, kw_only=True, dict=True):
    """Lineages 0 to expert_count - 1, and SHARED, are the roots of the experts with the same index."""

    CREDENTIAL_FIELDS: ClassVar = (
        "keys",
        "revoked_keys",
        "used_invitations",
        "invitations",
        "invitation_cutoffs_ms",
        "claim_cutoffs_ms",
    )

    # With the current model. `ModelReplaced` assigns a new object.
    genesis: records.NetworkCreated
    sequence: int = 1
    epoch: int = 0
    epoch_grants: EpochGrants = msgspec.field(default_factory=EpochGrants)
    round: records.RoundOpened | None = None
    is_round_open: bool = False
    run_round_count: int = 0
    # role -> name -> unrevoked key fingerprints
    keys: dict[str, dict[str, set[str]]] = {}
    revoked_keys: set[str] = set()
    # The witnesses besides the genesis record's.
    added_witnesses: tuple[str, ...] = ()
    joining_witnesses: tuple[str, ...] = ()
    used_invitations: set[str] = set()
    invitations: InvitationIndex = msgspec.field(default_factory=InvitationIndex)
    # name -> the issue time before which an invitation of release 0.2 or older is void, unused or used
    invitation_cutoffs_ms: dict[str, int] = {}
    claim_cutoffs_ms: dict[str, int] = {}
    api_tokens: TokenIndex = msgspec.field(default_factory=TokenIndex)
    joined_sequences: dict[str, int] = {}
    domains: DomainIndex = msgspec.field(default_factory=DomainIndex)
    # clinic that awaits its revocation -> whether that keeps its contributions
    excluded_clinics: dict[str, bool] = {}
    # clinic with training on that has had notes -> False if those last used or selected no expert
    trainers: dict[str, bool] = {}
    # Further trainers, whose notes went missing under release 0.2.
    trainers_without_notes: set[str] = set()
    lineages: dict[int, Lineage] = {}
    next_lineage: int = 0
    # expert -> number -> version, for every version in an open lineage's ancestry
    versions: dict[int, dict[int, Version]] = {}
    last_numbers: dict[int, int] = {}
    # expert -> the sequence at which a version last left `versions`
    pruned_sequences: dict[int, int] = {}
    # clinic -> expert -> lineage, for non-root lineages only
    assignments: dict[str, dict[int, int]] = {}
    # clinic -> experts that it has contributed to through the API
    followed: dict[str, set[int]] = {}
    deltas: DeltaIndex = msgspec.field(default_factory=DeltaIndex)
    is_paused: bool = False
    # The model of an earlier round had cohorts that a rollback to a release has changed.
    min_rollback_round: int = 0
    # Replaces `genesis.retained_versions` while the clinics' disk limits are reached.
    retention_limit: int | None = None
    # By expert. Until `has_blob_tables`, they have only the blobs of remainders.
    blob_tables: dict[int, BlobTable] = msgspec.field(default={}, name="remainders")
    has_blob_tables: bool = False
    releases: ReleaseIndex = msgspec.field(default_factory=ReleaseIndex)
    losses: LossIndex = msgspec.field(default_factory=LossIndex)
    promotions: PromotionIndex = msgspec.field(default_factory=PromotionIndex)
    legacy: LegacyIndex = msgspec.field(default_factory=LegacyIndex)

    def __post_init__(self) -> None:
        if self.legacy.is_derived:
            return
        chains = self.lineages.values()
        self.legacy.add_ambiguous_rounds(
            [[self.versions[chain.expert][number] for number in chain.ancestry] for chain in chains],
            self.round_number if self.is_round_open else None,
        )
        # The snapshot does not tell whether its last rollback was one to a release, which moved clinics.
        for chain in chains if self.assignments and self.releases.by_name else ():
            if chain.min_base_version and (
                version := self.versions[chain.expert].get(chain.min_base_version)
            ):
                self.min_rollback_round = max(self.min_rollback_round, version.round + 1)
        self.legacy.is_derived = True

    @property
    def round_number(self) -> int:
        return self.round.round if self.round else 0

    @property
    def next_round_number(self) -> int:
        """Clinics ignore a round whose number they have seen, also in records that were lost."""
        return max(self.round_number, self.losses.seen_round) + 1

    @property
    def membership(self) -> Membership:
        names = (*self.genesis.witnesses, *self.added_witnesses)
        return Membership(names + self.joining_witnesses, names if self.joining_witnesses else ())

    def get_keys(self, role: str, name: str) -> set[str]:
        return self.keys.get(role, {}).get(name, set())

    def list_clinics(self) -> set[str]:
        """Return the members that are no storage peers."""
        return self.joined_sequences.keys() - self.domains.storage_peers

    def list_enrolled_clinics(self) -> set[str]:
        """Like `list_clinics`, but with those that have never connected."""
        return self.keys.get("clinic", {}).keys() - self.domains.storage_peers

    def has_had_host(self, witness: str) -> bool:
        """A key in the genesis record shows no host until it is revoked. A later witness is no founder."""
        if (genesis_key := self.genesis.witnesses.get(witness)) is None:
            return True
        initial_keys = set() if genesis_key.startswith(records.PLACEHOLDER_PREFIX) else {genesis_key}
        was_revoked = witness in self.invitations.revoked_witnesses or witness in self.claim_cutoffs_ms
        return was_revoked or self.get_keys("witness", witness) != initial_keys

    def is_unclaimed_witness(self, name: str) -> bool:
        """Whether the ledger knows of neither a key nor an invitation for it."""
        return not (
            self.get_keys("witness", name) or self.has_had_host(name) or name in self.invitations.sequences
        )

    def check_key(self, role: str, name: str, key: str) -> None:
        """Raise RefusalError for a key that was certified without the ledger, which may have withdrawn it."""
        # A local cluster has no invitations, and neither has a founding whose coordinator lost its state.
        has_invitations = self.invitations.sequences or self.invitation_cutoffs_ms
        accepts_any_key = not has_invitations
        if role == "witness":
            accepts_any_key = self.is_unclaimed_witness(name) or not (
                has_invitations or self.has_had_host(name)
            )
        if not (accepts_any_key or key in self.get_keys(role, name)):
            remedy = "start the coordinator that accepted its `join`, or `invite` and `join` again"
            raise RefusalError("forbidden", f"the ledger has not enrolled this key of {name}; {remedy}")

    def get_lineage(self, clinic: str, expert: int) -> int:
        assigned = self.assignments.get(clinic)
        return assigned.get(expert, expert) if assigned else expert

    def iterate_lineages(self, clinic: str, experts: Collection[int]) -> Iterator[int]:
        """`get_lineage` for each of `experts`, without a Python call for each."""
        return map(self.assignments.get(clinic, {}).get, experts, experts)

    def get_head(self, lineage: int) -> Version:
        chain = self.lineages[lineage]
        return self.versions[chain.expert][chain.ancestry[-1]]

    def get_blob_table(self, expert: int) -> BlobTable:
        return self.blob_tables.get(expert, _EMPTY_TABLE)

    def list_versions(self, expert: int) -> list[Version | ReleasedVersion]:
        """Return every version that is a valid base, a rollback target or released."""
        return [*self.versions[expert].values(), *self.releases.versions.get(expert, {}).values()]

    def list_held_versions(self, expert: int) -> list[Version | ReleasedVersion]:
        retained = [item for key in self.list_lineages(expert) for item in self.list_retained_versions(key)]
        return [*retained, *self.releases.versions.get(expert, {}).values()]

    def list_head_numbers(self, clinic: str) -> dict[int, int]:
        return {expert: self.get_head(self.get_lineage(clinic, expert)).number for expert in self.versions}

    def list_retained_versions(self, lineage: int) -> list[Version]:
        """Return the versions of `lineage` that a rollback may restore, oldest first."""
        chain = self.lineages[lineage]
        oldest = self._get_min_retained_count(lineage)
        versions = (self.versions[chain.expert][number] for number in chain.ancestry)
        return [version for version in versions if version.merge_count >= oldest]

    def find_round_version(self, lineage: int, round_number: int) -> Version | None:
        retained = reversed(self.list_retained_versions(lineage))
        return next((item for item in retained if self.legacy.is_in_round(item, round_number)), None)

    def find_retained_version(self, lineage: int, number: int) -> Version | None:
        """A search, because earlier releases let rollbacks to unchanged weights grow the ancestry."""
        chain = self.lineages[lineage]
        index = bisect.bisect_left(chain.ancestry, number)
        if chain.ancestry[index : index + 1] != [number]:
            return None
        version = self.versions[chain.expert][number]
        return version if version.merge_count >= self._get_min_retained_count(lineage) else None

    def _get_min_retained_count(self, lineage: int) -> int:
        limit = self.genesis.retained_versions if self.retention_limit is None else self.retention_limit
        return max(self.get_head(lineage).merge_count - limit, self.lineages[lineage].min_merge_count)

    def are_heads_available(self) -> bool:
        """False while initial weights that no clinic can compute from the seed have no holders."""
        return self.genesis.model.seeded or all(self.get_head(lineage).holders for lineage in self.lineages)

    def is_seeded(self, version: Version | ReleasedVersion) -> bool:
        """Whether it needs no holder. That is the founding model's version 0, or a rollback to it."""
        return (
            not (version.number and version.holders) and models.get_founding_model(self.genesis).spec.seeded
        )

    def is_promoted(self, release: str) -> bool:
        return self.promotions.is_promoted(release, self.list_enrolled_clinics())

    def list_lineages(self, expert: int) -> list[int]:
        return list(self._lineages_by_expert.get(expert, ()))

    @cached_property
    def _lineages_by_expert(self) -> dict[int, list[int]]:
        """It is in no snapshot. A record that opens or closes a lineage deletes it."""
        lineages: dict[int, list[int]] = {}
        for lineage, chain in self.lineages.items():
            lineages.setdefault(chain.expert, []).append(lineage)
        return lineages

    def get_norm_context(self, lineage: int) -> merge_rule.NormContext:
        return merge_rule.NormContext(
            self.lineages[lineage].norm_history,
            merge_rule.summarise_histories(chain.norm_history for chain in self.lineages.values()),
            sum(map(math.prod, self.genesis.model.expert_shapes.values())),
            any(self.trainers.values()) or bool(self.trainers_without_notes),
            sum(self.trainers.values()),
        )

    def find_pending(self, clinic: str, expert: int, base_version: int) -> Pending | None:
        contribution_id = format_contribution_id(clinic, expert, base_version)
        # It is on another lineage only if the clinic moved after the save.
        if pending := self.lineages[self.get_lineage(clinic, expert)].pending.get(contribution_id):
            return pending
        if clinic not in self.assignments:
            return None
        found = (self.lineages[other].pending.get(contribution_id) for other in self.list_lineages(expert))
        return next(filter(None, found), None)

    def is_identity_used(self, clinic: str, expert: int, base_version: int) -> bool | None:
        """Return None if the base has left the state, so that only the history can tell."""
        if base := self.versions[expert].get(base_version):
            return clinic in base.authors
        return None if 0 <= base_version <= self.last_numbers[expert] else False

    def check_base(self, lineage: int, base_version: int, base_digest: str) -> Version:
        """Return the base of a new contribution, or raise the RefusalError that its author receives."""
        chain = self.lineages[lineage]
        base = self.versions[chain.expert].get(base_version)
        oldest = max(chain.ancestry[0], chain.min_base_version)
        if base and base.digest == base_digest and base_version >= oldest and base_version in chain.ancestry:
            return base
        subject = f"version {base_version} of expert {chain.expert}"
        if not 0 <= base_version <= self.last_numbers[chain.expert]:
            raise RefusalError("unknown_base", f"{subject} is not in the ledger")
        if base and base.digest != base_digest:
            raise RefusalError("forked_base", f"{subject} has digest {base.digest}, not {base_digest}")
        if base_version < oldest:
            raise RefusalError("stale_base", f"{subject} is older than the oldest valid base, {oldest}")
        raise RefusalError("forked_base", f"{subject} is not an ancestor of lineage {lineage}")

    def check_generation(self, lineage: int, masking: records.Masking | None) -> None:
        """Raise RefusalError for a masked contribution whose bases no further author will use."""
        if masking and masking.generation != (expected := self.get_head(lineage).generation):
            message = f"the bases have generation {masking.generation}, but a fold has started {expected}"
            raise RefusalError("stale_base", message)

    def apply_record(self, record: Record) -> int:
        """Apply `record` and return its sequence. Raises RuleViolationError."""
        match record:
            case records.ContributionSaved():
                return self.apply_saves([record])
            case records.ContributionRefused():
                self.deltas.add_record(self.sequence + 1, record)
            case records.ContributionLost():
                chain = self._get_chain(record.expert, record.lineage)
                _check_rule(record.contribution_id in chain.pending, "not pending", record)
                self.deltas.forget_save((lost := chain.pending.pop(record.contribution_id)).record)
                chain.batches.pop(lost.batch, None)
            case records.BatchSealed():
                chain = self._get_chain(record.expert, record.lineage)
                _check_violation(seals.describe_seal_violation(record, chain.pending), record)
                chain.batches[self.sequence + 1] = record
                for identity in record.contribution_ids:
                    chain.pending[identity].batch = self.sequence + 1
            case records.KeyShareAssigned():
                chain = self._get_chain(record.expert, record.lineage)
                _check_violation(seals.describe_share_violation(record, chain.pending), record)
                pending = chain.pending[record.contribution_id]
                pending.later_key_holders += ((record.clinic, record.share_index),)
            case records.VersionCommitted():
                self._commit_version(record)
            case records.VersionRolledBack():
                self._roll_back_version(record)
            case records.RemainderLost():
                self._drop_remainder(record)
            case records.RemainderSaved() | records.RemainderHoldersChanged():
                self._check_holders(record.holders, None, record)
                table = self.get_blob_table(record.expert)
                _check_rule(
                    not self.has_blob_tables and replay_remainder(table, record),
                    "the remainder is not awaited",
                    record,
                )
                self._prune_blobs(record.expert)
            case records.RetentionChanged():
                limit = record.retained_versions
                _check_rule(0 <= (limit or 0) <= self.genesis.retained_versions, "bad retention", record)
                for lineage, chain in self.lineages.items():
                    chain.min_merge_count = self._get_min_retained_count(lineage)
                self.retention_limit = limit
                for expert in self.blob_tables:
                    self._prune_blobs(expert)
            case records.HoldersChanged():
                self._change_holders(record)
            case records.LineageSplit():
                self._split_lineage(record)
            case records.ClinicsMoved():
                self._move_clinics(record)
            case records.LineageClosed():
                self._close_lineage(record)
            case records.TrainingPaused() | records.TrainingResumed():
                self.is_paused = isinstance(record, records.TrainingPaused)
            case records.ReleaseCreated():
                self._create_release(record)
            case records.ReleaseDeleted():
                _check_rule(record.name in self.releases.by_name, "the release does not exist", record)
                _check_rule(not self.is_promoted(record.name), "the release is promoted", record)
                self.releases.delete_release(record.name)
                self.promotions.forget_release(record.name)
                for expert in self.blob_tables:
                    self._prune_blobs(expert)
            case records.ReleasePromoted():
                _check_rule(record.name in self.releases.by_name, "the release does not exist", record)
                version = self.sequence + 1 + self.losses.promotion_offset
                self.promotions.add_promotion(
                    Promotion(record.name, version),
                    record.clinics,
                    record.actor,
                    record.renumbered_clinics,
                    record.is_forced,
                )
            case records.PromotionAdopted():
                self._adopt_promotion(record)
            case records.ReleaseHoldersChanged():
                _check_rule(
                    bool(self.releases.find_version(record.expert, record.digest)), "not released", record
                )
                self._check_holders(record.holders, None, record)
                self.releases.versions[record.expert][record.digest].holders = record.holders
            case records.ClinicJoined():
                self._add_key("clinic", record.clinic, record.key)
                self.joined_sequences[record.clinic] = self.sequence + 1
                self._record_former_domains(self.domains.add_join(record))
            case records.DomainAssigned():
                _check_rule(self.keys.get("clinic", {}).keys() >= set(record.clinics), "not enrolled", record)
                self._record_former_domains(self.domains.add_assignment(record))
            case records.DomainsAvailable():
                self.domains.set_availability(record)
            case records.ClinicExcluded():
                _check_rule(record.clinic in self.joined_sequences, "not a member", record)
                self.excluded_clinics[record.clinic] = record.keeps_contributions
            case records.TrainersChanged():
                _check_rule(record.trainers.keys() <= self.joined_sequences.keys(), "not a member", record)
                trainers = {**self.trainers, **record.trainers}
                self.trainers = {name: value for name, value in trainers.items() if value is not None}
                self.trainers_without_notes.difference_update(record.trainers)
                self.trainers_without_notes.update(record.without_notes)
            case records.NodeEnrolled():
                _check_rule(record.invitation not in self.used_invitations, "the invitation is used", record)
                self._add_key(record.role, record.name, record.key)
                self.used_invitations.add(record.invitation)
                self.invitations.unused.pop(record.invitation.partition("/")[0], None)
            case records.WitnessesJoining():
                _check_rule(all(self.get_keys("witness", name) for name in record.names), "no key", record)
                is_allowed = self.membership.allows_addition(record.names, self.domains.get_host_domain)
                _check_rule(is_allowed, "the witnesses are not new, or not spread over the domains", record)
                self.joining_witnesses = record.names
            case records.WitnessesAdded():
                _check_rule(record.names == self.joining_witnesses, "the witnesses are not joining", record)
                self.added_witnesses, self.joining_witnesses = self.added_witnesses + record.names, ()
            case records.InvitationsChanged():
                is_new = self.invitations.withdrawn.isdisjoint(record.issued)
                _check_rule(is_new, "an invitation was withdrawn", record)
                self.invitations.add_record(self.sequence + 1, record)
            case records.ClaimsWithdrawn():
                for name in record.names:
                    self.claim_cutoffs_ms[name] = max(record.cutoff_ms, self.claim_cutoffs_ms.get(name, 0))
            case records.TokenCreated() | records.TokenRevoked():
                self.api_tokens.add_record(record)
            case records.NodeRevoked():
                self._revoke_node(record)
            case records.InvitationsWithdrawn():
                known_ms = self.invitation_cutoffs_ms
                is_later = all(value > known_ms.get(name, 0) for name, value in record.cutoffs_ms.items())
                _check_rule(is_later, "an invitation cutoff does not rise", record)
                known_ms.update(record.cutoffs_ms)
            case records.RoundOpened():
                is_next = not self.is_round_open and record.round == self.next_round_number
                _check_rule(is_next, "the round is out of order", record)
                _check_rule(not self.is_paused, "training is paused", record)
                is_same_run = self.round is not None and self.round.run == record.run
                self.run_round_count = self.run_round_count + 1 if is_same_run else 1
                self.round, self.is_round_open = record, True
            case records.RoundClosed():
                _check_rule(self.is_round_open and record.round == self.round_number, "not open", record)
                self.is_round_open = False
            case records.EpochStarted():
                _check_rule(record.epoch > self.epoch, f"the epoch is not above {self.epoch}", record)
                self.epoch_grants.add_epoch(record, self.epoch)
                self.epoch = record.epoch
                if record.protocol_version and not self.legacy.is_upgraded:
                    self._record_upgrade()
                has_tables = (record.protocol_version or 0) >= _BLOB_TABLE_PROTOCOL
                if has_tables and not self.has_blob_tables:
                    self._create_blob_tables()
                self.has_blob_tables = has_tables
                if (record.protocol_version or 0) >= _AWAITED_HOLDER_PROTOCOL:
                    blobs = (blob for table in self.blob_tables.values() for blob in table.blobs.values())
                    holders = (name for blob in blobs for name in blob.holders)
                    self.domains.await_holders(filter(self.joined_sequences.__contains__, holders))
            case records.RecordsLost():
                self._record_loss(record)
            case records.LossAccepted():
                self.losses.unaccepted, self.losses.accepted_epoch = None, record.epoch
            case records.ModelReplaced():
                is_same = record.model.initial_digests.keys() == self.genesis.initial_digests.keys()
                _check_rule(is_same and not self.is_round_open, "other experts, or an open round", record)
                model_ids = {release.model_id for release in self.releases.by_name.values()}
                self.genesis = models.prune_models(models.set_model(self.genesis, record.model), model_ids)
            case records.NetworkCreated():
                _check_rule(False, "the network already exists", record)
        self.sequence += 1
        return self.sequence

    def _record_upgrade(self) -> None:
        """Under release 0.1.0, only the holders of a head held its remainder, and only for its expert."""
        self.legacy.clinics = set(self.joined_sequences)
        held_copies = {
            (chain.expert, self.get_head(lineage).remainder_digest, holder)
            for lineage, chain in self.lineages.items()
            for holder in self.get_head(lineage).holders
        }
        for expert in self.versions:
            for version in self.list_versions(expert):
                copies = {(expert, version.remainder_digest, holder) for holder in version.holders}
                if not copies <= held_copies:
                    version.remainder_digest, version.remainder_size = None, 0

    def _create_blob_tables(self) -> None:
        """Earlier releases recorded holders by version. A shared blob gets those of the newest."""
        for expert in self.versions:
            for version in sorted(self.list_held_versions(expert), key=lambda item: item.number):
                for digest, size in version.list_blobs().items() if version.holders else ():
                    self._set_holders(expert, digest, version.holders, size, is_copied=False)
                # Under `lowrank`, one with a recorded size may have most of its merges' large matrices.
                if (
                    self.genesis.encoding == LOW_RANK
                    and version.remainder_size
                    and (key := version.remainder_digest)
                ):
                    self.blob_tables.setdefault(expert, BlobTable()).remainders[key] = Remainder(
                        lead_digest=key
                    )
                    version.remainder_digest, version.remainder_ids = None, (*version.remainder_ids, key)

    def _set_holders(
        self, expert: int, digest: str, holders: tuple[str, ...], size: int = 0, is_copied: bool = True
    ) -> None:
        """With `is_copied`, the versions whose package it is get the same holders."""
        table = self.blob_tables.setdefault(expert, BlobTable())
        table.set_blob(digest, table.blobs[digest].size if digest in table.blobs else size, holders)
        for version in self.list_versions(expert) if is_copied else ():
            if version.blob_digest == digest:
                version.holders = holders

    def _record_loss(self, record: records.RecordsLost) -> None:
        """Every later version, of both channels, gets a number that no clinic has seen."""
        losses = self.losses
        _check_rule(record.versions.keys() <= self.versions.keys(), "an expert does not exist", record)
        for expert, (_, number) in record.versions.items():
            losses.served_numbers[expert] = max(number, losses.served_numbers.get(expert, 0))
            self.last_numbers[expert] = max(number, self.last_numbers[expert])
            self.pruned_sequences[expert] = self.sequence
        losses.seen_sequence, losses.unaccepted = max(record.seen_sequence, losses.seen_sequence), record
        losses.seen_round = max(record.seen_round, losses.seen_round)
        used = max(self.sequence + losses.promotion_offset, losses.seen_sequence, *self.last_numbers.values())
        losses.promotion_offset = self.promotions.renumber_promotions(used + 1) - self.sequence

    def _add_key(self, role: str, name: str, key: str) -> None:
        _check_rule(key not in self.revoked_keys, "the key is revoked", name)
        self.keys.setdefault(role, {}).setdefault(name, set()).add(key)

    def choose_witness_additions(self, ready: Collection[str]) -> list[str]:
        """The record's own rule does not count the witnesses of revoked hosts, so both rules apply."""
        names = self.membership.choose_additions(ready, self.domains.get_witness_domain)
        return self.membership.choose_additions(names, self.domains.get_host_domain)

    def _record_former_domains(self, domains: dict[str, str]) -> None:
        """A domain may keep the key shares of a member that has left it."""
        for chain in self.lineages.values() if domains else ():
            for pending in chain.pending.values():
                pending.record_former_domains(domains)

    def _revoke_node(self, record: records.NodeRevoked) -> None:
        batches = (batch for chain in self.lineages.values() for batch in chain.batches.values())
        sealed_ids = {identity for batch in batches for identity in batch.contribution_ids}
        _check_rule(sealed_ids.isdisjoint(record.retired_contributions), "a contribution is sealed", record)
        self.keys.get(record.role, {}).pop(record.name, None)
        if record.role == "rotation":
            for keys_by_name in self.keys.values():
                keys_by_name.get(record.name, set()).difference_update(record.keys)
        self.revoked_keys.update(record.keys)
        self.invitations.add_revocation(self.sequence + 1, record)
        if record.role == "clinic":
            self.joined_sequences.pop(record.name, None)
            self._record_former_domains(self.domains.remove_member(record.name))
            self.excluded_clinics.pop(record.name, None)
            self.trainers.pop(record.name, None)
            self.trainers_without_notes.discard(record.name)
        for chain in self.lineages.values():
            for contribution_id in record.retired_contributions:
                if pending := chain.pending.pop(contribution_id, None):
                    self.deltas.forget_save(pending.record)

    def _get_chain(self, expert: int, lineage: int) -> Lineage:
        chain = self.lineages.get(lineage)
        if chain is None or chain.expert != expert:
            raise RuleViolationError(f"lineage {lineage} is not an open lineage of expert {expert}")
        return chain

    def _check_holders(self, holders: Sequence[str], author: str | None, record: Record) -> None:
        names = set(holders)
        if not len(names) == len(holders) >= 2 or author in names:
            _reject_record("two distinct holders other than the author are required", record)
        if not self.joined_sequences.keys() >= names:
            _reject_record("a holder is not a member", record)

    def apply_saves(self, saves: Sequence[records.ContributionSaved]) -> int:
        """Apply all or none of `saves`, which have one `get_group_key`, and return the first sequence."""
        first = saves[0]
        expert, lineage, base_version, holders = (
            first.expert,
            first.lineage,
            first.base_version,
            first.holders,
        )
        chain, clinics = self._get_chain(expert, lineage), {save.clinic for save in saves}
        suffix = format_contribution_id("", expert, base_version)
        is_named = all(save.contribution_id == save.clinic + suffix for save in saves)
        _check_rule(is_named and expert != SHARED, "bad identity", first)
        _check_rule(self.joined_sequences.keys() >= clinics, "the author is not a member", first)
        _check_rule({self.get_lineage(name, expert) for name in clinics} == {lineage}, "wrong lineage", first)
        self._check_holders(holders, next(iter(clinics.intersection(holders)), None), first)
        is_spread = self.domains.is_spread
        if not (is_spread(holders) or all(is_spread(holders, name) for name in clinics)):
            _reject_record("the holders share a domain", first)
        maskings = {save.masking: save for save in saves}
        key_holders = {name for masking in maskings if masking for name in masking.key_holders}
        # Saves with equal maskings differ only if their authors are among the key holders.
        for save in [*maskings.values(), *(save for save in saves if save.clinic in key_holders)]:
            _check_violation(
                seals.describe_masking_violation(save.masking, save.clinic, save.is_external), save
            )
        try:
            base = self.check_base(lineage, base_version, first.base_digest)
            for masking in maskings:
                self.check_generation(lineage, masking)
        except RefusalError as error:
            raise RuleViolationError(f"{error}: {first}") from error
        is_unused = len(clinics) == len(saves) and clinics.isdisjoint(base.authors)
        _check_rule(is_unused, "the identity is already used", first)
        base.authors |= clinics
        for sequence, save in enumerate(saves, first_sequence := self.sequence + 1):
            chain.pending[save.contribution_id] = Pending(save, sequence, holders, base.merge_count)
            if save.is_external:
                self.followed.setdefault(save.clinic, set()).add(expert)
                self.deltas.add_record(sequence, save)
        self.sequence += len(saves)
        return first_sequence

    def _check_successor(self, record: records.VersionCommitted | records.VersionRolledBack) -> Version:
        """The compare-and-swap: return the parent if it is still the head."""
        self._get_chain(record.expert, record.lineage)
        head = self.get_head(record.lineage)
        _check_rule(record.parent_version == head.number, f"the head is version {head.number}", record)
        _check_rule(record.version == self.last_numbers[record.expert] + 1, "bad version number", record)
        return head

    def _commit_version(self, record: records.VersionCommitted) -> None:
        parent = self._check_successor(record)
        self._check_holders(record.holders, None, record)
        chain = self.lineages[record.lineage]
        merged_ids = {entry.contribution_id for entry in record.contributions}
        _check_rule(len(merged_ids) == len(record.contributions), "a contribution is listed twice", record)
        _check_rule(merged_ids <= chain.pending.keys(), "a contribution is not saved and unmerged", record)
        _check_rule(
            not merged_ids or self.domains.is_spread(record.holders), "the roots share a domain", record
        )
        is_stranding = record.folds and seals.blocks_fold(chain.pending, parent.generation)
        _check_rule(not is_stranding, "a fold would strand an unsealed contribution", record)
        _check_violation(seals.describe_merge_violation(record, chain.pending, chain.batches), record)
        is_merge = bool(merged_ids or record.added_remainder_ids) or record.expert == SHARED
        _check_rule(is_merge or record.digest == parent.digest, "an empty version changes the digest", record)
        added_ids = set(parent.remainder_ids).intersection(record.added_remainder_ids)
        is_lacked = len(added_ids) == len(record.added_remainder_ids)
        _check_rule(is_lacked, "an added remainder is not missing from the parent", record)
        merged = [chain.pending.pop(entry.contribution_id) for entry in record.contributions]
        for sequence in {entry.batch for entry in merged} - {0}:
            del chain.batches[sequence]
        remainder_ids = tuple(key for key in parent.remainder_ids if key not in added_ids)
        if record.defers_parent_remainder and parent.remainder_digest:
            table = self.blob_tables.setdefault(record.expert, BlobTable())
            table.remainders[key := f"{record.version}-parent"] = Remainder(None, parent.remainder_digest)
            remainder_ids += (key,)
        if not self.has_blob_tables:
            remainder_ids += replay_merge(self.blob_tables, record, parent, merged)
        if is_merge:
            chain.norm_history = record.norm_history or chain.norm_history
        version = self._append_version(record, parent.merge_count + is_merge, remainder_ids)
        version.generation = parent.generation + record.folds
        if is_merge:
            version.parent_digest, version.step_digest = parent.digest, record.step_digest
            version.step_size = record.step_size
            if record.added_remainder_ids and not merged:
                # A migration is not the lineage's merge of any round.
                return
            chain.merged_round = record.round
            if self.legacy.is_upgraded:
                # An audit compares earlier states with snapshots that lack `example_counts`.
                saves = (entry.record for entry in merged if not entry.record.is_external)
                counts = {save.clinic: save.example_count for save in saves}
                chain.example_counts.add_merge(record.round, counts)
            chain.merged_authors = {
                entry.record.clinic for entry in merged if entry.base_merge_count == parent.merge_count
            }
        else:
            version.parent_digest, version.step_digest = parent.parent_digest, parent.step_digest
            version.step_size, version.remainder_size = parent.step_size, parent.remainder_size
            # After a rollback between rounds, these are not the weights with which the round closed.
            version.round = max(version.round, parent.round)

    def _drop_remainder(self, record: records.RemainderLost) -> None:
        lost_id, table = record.remainder_id, self.get_blob_table(record.expert)
        _check_rule(not lost_id or lost_id in table.remainders, "the remainder is not retained", record)
        for version in self.list_versions(record.expert):
            version.remainder_ids = tuple(key for key in version.remainder_ids if key != lost_id)
            if not lost_id and version.remainder_digest == record.digest:
                version.remainder_digest = None
        self._prune_blobs(record.expert)

    def _prune_blobs(self, expert: int) -> None:
        if (table := self.blob_tables.get(expert)) is None:
            return
        held = self.list_held_versions(expert)
        if self.retention_limit is not None:
            # A version that is only a valid base, and no rollback target, needs no remainder.
            for number in self.versions[expert].keys() - {v.number for v in held if isinstance(v, Version)}:
                self.versions[expert][number].remainder_ids = ()
        remainder_ids = {key for version in self.list_versions(expert) for key in version.remainder_ids}
        digests = (digest for version in held if self.has_blob_tables for digest in version.list_blobs())
        table.prune_entries(remainder_ids, digests)

    def _roll_back_version(self, record: records.VersionRolledBack) -> None:
        parent = self._check_successor(record)
        chain = self.lineages[record.lineage]
        target = (
            self.releases.find_version(record.expert, record.digest, record.restored_version)
            if record.release in self.releases.by_name
            else self.find_retained_version(record.lineage, record.restored_version)
        )
        if record.replaces_model and record.release is None:
            _check_rule(not chain.pending, "a conversion would strand a saved contribution", record)
            target = ReleasedVersion(parent.number, record.digest, (), norm_history=merge_rule.NO_HISTORY)
        if target is None or (target.number, target.digest) != (record.restored_version, record.digest):
            _reject_record("the version is not retained", record)
        if record.holders or record.replaces_model or not self.is_seeded(target):
            self._check_holders(record.holders, None, record)
        retired = set() if record.replaces_lost_head else chain.pending.keys()
        _check_rule(set(record.retired_contributions) == retired, "unlisted retirement", record)
        is_known = self.get_blob_table(record.expert).remainders.keys() >= set(record.remainder_ids)
        _check_rule(is_known, "a remainder is not retained", record)
        if not record.replaces_lost_head:
            chain.pending.clear()
            chain.batches.clear()
            chain.min_base_version = record.version
            if self.promotions.default:
                self.promotions.rollback_round = record.round
        if record.replaces_model:
            # Neither a rollback to a round nor a lost head may restore weights of the previous model.
            chain.ancestry = []
        if norm_history := target.norm_history or record.norm_history:
            chain.norm_history = norm_history
        elif target.number == 0 and self.legacy.is_upgraded:
            chain.norm_history = merge_rule.NO_HISTORY
        version = self._append_version(
            record, parent.merge_count + (record.digest != parent.digest), record.remainder_ids
        )
        version.generation = target.generation
        version.round += record.is_after_round
        if not (record.is_after_round or self.is_round_open):
            self.legacy.rollback_sequences.setdefault(record.round, version.sequence)
        if record.changes_cohorts:
            self.min_rollback_round = version.round
        if record.prunes_repeats:
            self._prune_repeats(chain)

    def _prune_repeats(self, chain: Lineage) -> None:
        """After a rollback none but the head is a base, and the first of equal versions restores them all."""
        versions = [self.versions[chain.expert][number] for number in chain.ancestry]
        contents = [
            (item.merge_count, item.digest, item.remainder_digest, item.remainder_ids) for item in versions
        ]
        chain.ancestry = [
            number
            for index, number in enumerate(chain.ancestry)
            if index in (0, len(contents) - 1) or contents[index] != contents[index - 1]
        ]
        self._prune_versions(chain.expert)

    def _append_version(
        self,
        record: records.VersionCommitted | records.VersionRolledBack,
        merge_count: int,
        remainder_ids: tuple[str, ...],
    ) -> Version:
        versions = self.versions[record.expert]
        version = versions[record.version] = Version(
            number=record.version,
            digest=record.digest,
            sequence=self.sequence + 1,
            round=record.round,
            merge_count=merge_count,
            holders=record.holders,
            package_digest=record.package_digest,
            package_size=record.package_size,
            remainder_digest=record.remainder_digest,
            remainder_size=record.remainder_size,
            remainder_ids=remainder_ids,
        )
        self.last_numbers[record.expert] = record.version
        for digest, size in version.list_blobs().items() if self.has_blob_tables and record.holders else ():
            # Only a merge's holders have the remainder too.
            is_merge = isinstance(record, records.VersionCommitted) and record.step_digest
            if is_merge or digest == version.blob_digest:
                self._set_holders(record.expert, digest, record.holders, size)
        chain = self.lineages[record.lineage]
        if self.legacy.is_upgraded:
            # An audit compares earlier states with snapshots that lack this field.
            version.norm_history = chain.norm_history
        chain.ancestry = [
            number
            for number in (*chain.ancestry, record.version)
            if versions[number].merge_count >= merge_count - self.genesis.max_staleness
        ]
        self._prune_versions(record.expert)
        return version

    def _prune_versions(self, expert: int) -> None:
        in_use = {
            number for lineage in self.list_lineages(expert) for number in self.lineages[lineage].ancestry
        }
        for number in self.versions[expert].keys() - in_use:
            del self.versions[expert][number]
            self.pruned_sequences[expert] = self.sequence
        self._prune_blobs(expert)
        self.deltas.prune_bases(expert, {version.digest for version in self.versions[expert].values()})

    def _change_holders(self, record: records.HoldersChanged) -> None:
        chain = self._get_chain(record.expert, record.lineage)
        if record.contribution_id is not None:
            merged = self.get_blob_table(record.expert).find_contribution(record.contribution_id)
            if (pending := chain.pending.get(record.contribution_id, merged)) is None:
                raise RuleViolationError(f"the contribution is not pending: {record}")
            self._check_holders(record.holders, pending.record.clinic, record)
            pending.holders = record.holders
            return
        if digest := record.blob_digest:
            is_live = digest in self.get_blob_table(record.expert).blobs or any(
                digest in version.list_blobs() for version in self.list_held_versions(record.expert)
            )
            _check_rule(is_live, "the blob is not retained", record)
            self._check_holders(record.holders, None, record)
            self._set_holders(record.expert, digest, record.holders)
            return
        version = self.find_retained_version(record.lineage, record.version or 0)
        if version is None or version.digest != record.digest:
            raise RuleViolationError(f"the version is not retained: {record}")
        self._check_holders(record.holders, None, record)
        version.holders = record.holders
        if record.remainder_lost:
            version.remainder_digest = None

    def _create_release(self, record: records.ReleaseCreated) -> None:
        _check_rule(record.name not in self.releases.by_name, "the name is in use", record)
        members: dict[int, list[str]] = {lineage: [] for lineage in self.lineages}
        for clinic, assigned in self.assignments.items():
            for lineage in assigned.values():
                members[lineage].append(clinic)
        lineages = []
        for lineage, chain in self.lineages.items():
            head = self.get_head(lineage)
            number = head.number if lineage in record.separate_lineages else None
            item = ReleasedLineage(
                chain.expert, lineage, head.digest, tuple(sorted(members[lineage])), number
            )
            lineages.append(item)
            versions = self.releases.versions.setdefault(chain.expert, {})
            if item.version_key in record.kept_digests and head.digest in versions:
                continue
            versions[item.version_key] = ReleasedVersion(
                head.number,
                head.digest,
                head.holders,
                head.remainder_digest,
                head.remainder_size,
                head.package_digest,
                head.package_size,
                head.remainder_ids,
                head.norm_history,
                head.generation,
            )
        self.releases.by_name[record.name] = Release(
            record.round, record.created_at, record.is_daily, lineages, models.compute_model_id(self.genesis)
        )

    def _adopt_promotion(self, record: records.PromotionAdopted) -> None:
        if not (promotion := self.promotions.find_unadopted_promotion(record.clinic, record.version)):
            raise RuleViolationError(f"the version is not the clinic's open promotion: {record}")
        self.promotions.adoptions[record.clinic] = Adoption(promotion, record.model_digest)

    def _split_lineage(self, record: records.LineageSplit) -> None:
        source = self._get_chain(record.expert, record.source)
        _check_rule(record.lineage == self.next_lineage and record.expert != SHARED, "bad lineage", record)
        self.next_lineage += 1
        vars(self).pop("_lineages_by_expert", None)
        self.lineages[record.lineage] = Lineage(
            expert=record.expert,
            ancestry=list(source.ancestry),
            created_round=record.round,
            min_base_version=source.min_base_version,
            min_merge_count=source.min_merge_count,
            norm_history=source.norm_history,
        )

    def _move_clinics(self, record: records.ClinicsMoved) -> None:
        self._get_chain(record.expert, record.lineage)
        head = self.get_head(record.lineage)
        # This keeps the version numbers that a moved clinic serves rising.
        _check_rule(head.sequence == self.sequence, "a move must follow a version on its destination", record)
        if head.number and head.number == self.lineages[record.lineage].min_base_version:
            # The rollbacks of 0.1.0 have no `changes_cohorts`.
            self.min_rollback_round = self.round_number + 1
        for clinic in record.clinics:
            # An emptied entry stays, which tells find_pending that the clinic has moved.
            assigned = self.assignments.setdefault(clinic, {})
            assigned[record.expert] = record.lineage
            if record.lineage == record.expert:
                del assigned[record.expert]

    def _close_lineage(self, record: records.LineageClosed) -> None:
        chain = self._get_chain(record.expert, record.lineage)
        has_member = record.lineage == record.expert or any(
            assigned.get(record.expert) == record.lineage for assigned in self.assignments.values()
        )
        _check_rule(not has_member and not chain.pending, "the lineage is not empty and drained", record)
        del self.lineages[record.lineage]
        vars(self).pop("_lineages_by_expert", None)
        self._prune_versions(record.expert)


def create_state(genesis: records.NetworkCreated) -> LedgerState:
    digests = genesis.initial_digests
    witness_keys = {
        name: {key}
        for name, key in genesis.witnesses.items()
        if not key.startswith(records.PLACEHOLDER_PREFIX)
    }
    return LedgerState(
        genesis=genesis,
        keys={"witness": witness_keys},
        lineages={expert: Lineage(expert=expert, ancestry=[0]) for expert in digests},
        next_lineage=genesis.model.expert_count,
        versions={expert: {0: Version(number=0, digest=digests[expert], sequence=1)} for expert in digests},
        last_numbers=dict.fromkeys(digests, 0),
        has_blob_tables=True,
    )


def _check_rule(condition: bool, rule: str, subject: object) -> None:
    if not condition:
        _reject_record(rule, subject)


def _check_violation(violation: str, record: Record) -> None:
    _check_rule(not violation, violation, record)


def _reject_record(rule: str, subject: object) -> NoReturn:
    raise RuleViolationError(f"{rule}: {str(subject)[:500]}")
