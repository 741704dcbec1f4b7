"""The ledger's record types. A record's sequence is its position in the log, starting at 1."""

import zlib
from pathlib import Path
from typing import Any, Final, Literal, Protocol, Self

import msgspec

from peermoe.blobs.codec import LOW_RANK
from peermoe.blobs.merge_rule import NormHistory
from peermoe.config import Role
from peermoe.model.protocol import FROZEN, SHARED, ModelSpec
from peermoe.storage.json_files import read_json_file

# A contribution's base may be at most this many merges behind the head of its lineage.
MAX_STALENESS: Final = 8
# Starts a genesis record's entry for a witness whose key is made on site and enrolled later.
PLACEHOLDER_PREFIX: Final = "placeholder-"
# Starts the name of a daily checkpoint.
DAILY_PREFIX: Final = "daily-"


class _VersionDigests(Protocol):
    @property
    def digest(self) -> str: ...

    @property
    def package_digest(self) -> str | None: ...


class _VersionBlobs(_VersionDigests, Protocol):
    @property
    def package_size(self) -> int: ...

    @property
    def remainder_digest(self) -> str | None: ...

    @property
    def remainder_size(self) -> int: ...


class BlobDigestMixin:
    __slots__ = ()

    @property
    def blob_digest(self: _VersionDigests) -> str:
        """The digest under which peers hold and report the version: its package's, if it has one."""
        return self.package_digest or self.digest

    def list_blobs(self: _VersionBlobs) -> dict[str, int]:
        """Return the sizes of the package and of the rounding error, by digest. 0 is an implied size."""
        remainder = {self.remainder_digest: self.remainder_size} if self.remainder_digest else {}
        return {self.package_digest or self.digest: self.package_size} | remainder


class _Record(msgspec.Struct, frozen=True, kw_only=True, tag_field="type"):
    pass


class OperatorRecord(_Record, frozen=True, kw_only=True):
    """The fields are unset if the coordinator decided by itself, and in records of releases up to 0.2."""

    actor: str | msgspec.UnsetType = msgspec.UNSET
    # Unix time.
    time: float | msgspec.UnsetType = msgspec.UNSET
    reason: str | msgspec.UnsetType = msgspec.UNSET

    def add_attribution(self, actor: str, time: float, reason: str) -> Self:
        return msgspec.structs.replace(self, actor=actor, time=time, reason=reason)


class ModelDescription(msgspec.Struct, frozen=True):
    spec: ModelSpec
    # expert (or SHARED) -> digest of its untrained weights
    initial_digests: dict[int, str]


class NetworkCreated(_Record, frozen=True, kw_only=True, tag="network_created"):
    """The genesis record. Every node has a copy beside its configuration."""

    format_version: Literal[1] = 1
    network: str
    model: ModelSpec
    encoding: str
    # witness name -> key fingerprint or random placeholder; either tells networks of one name apart
    witnesses: dict[str, str]
    # expert (or SHARED) -> digest of version 0
    initial_digests: dict[int, str]
    # How many merges behind each head stay held for rollback, at most `max_staleness`.
    retained_versions: int = MAX_STALENESS
    max_staleness: int = MAX_STALENESS
    # The coordinator's bytes in a round, as a share of a full-model exchange.
    allowance_share: float = 0.1
    # Unset, it is not encoded, and leaves the hash of an earlier release's record unchanged.
    masking: bool | msgspec.UnsetType = msgspec.UNSET
    # Set once `ModelReplaced` has changed `model` and `initial_digests`, so never in the first batch: the
    # founding model, and then those of the releases. See `models.py`.
    earlier_models: tuple[ModelDescription, ...] | msgspec.UnsetType = msgspec.UNSET

    @property
    def is_masked(self) -> bool:
        """Whether trainers mask their contributions. Dense encodings have no integers to mask."""
        return self.masking is not False and self.encoding == LOW_RANK


class ModelReplaced(OperatorRecord, frozen=True, kw_only=True, tag="model_replaced"):
    """Each lineage whose weights change with it gets a `VersionRolledBack` in the same batch."""

    model: ModelDescription
    round: int
    # How it differs from the previous model, for the trail of actions.
    changes: tuple[str, ...]
    # Set by a rollback to a release of another model.
    release: str | None = None


class EpochStarted(_Record, frozen=True, kw_only=True, tag="epoch_started"):
    epoch: int
    # The coordinator's wire protocol. Release 0.1.0 did not record it.
    protocol_version: int | None = None
    # The Unix time, and whether the byte limiter has paid for the reconnections. Both are new in 0.3.0.
    started_at: float | None = None
    has_grant: bool = False


class RecordsLost(_Record, frozen=True, kw_only=True, tag="records_lost"):
    """This ledger lacks committed records, or may lack some, because its witnesses were stale."""

    kept_sequence: int
    # A lower bound of the lost ledger's end.
    seen_sequence: int
    # expert -> its last number in this ledger, and the highest that a clinic has seen
    versions: dict[int, tuple[int, int]]
    # Some of the nodes that have seen those records.
    clinics: tuple[str, ...]
    # The highest round that one of them has seen.
    seen_round: int = 0
    # Why the recovery could not prove that it has every committed record, if it could not.
    doubt: str = ""


class LossAccepted(OperatorRecord, frozen=True, kw_only=True, tag="loss_accepted"):
    """The operator has accepted every earlier `RecordsLost`."""

    # That of the consent. Releases up to 0.4.0 did not record it.
    epoch: int = 0


class NodeEnrolled(_Record, frozen=True, kw_only=True, tag="node_enrolled"):
    name: str
    role: str
    key: str
    invitation: str


class NodeRevoked(OperatorRecord, frozen=True, kw_only=True, tag="node_revoked"):
    name: str
    role: str
    keys: tuple[str, ...]
    # The cause, such as "revoked" or "left".
    reason: str
    retired_contributions: tuple[str, ...] = ()
    operator_reason: str | msgspec.UnsetType = msgspec.UNSET

    def add_attribution(self, actor: str, time: float, reason: str) -> Self:
        return msgspec.structs.replace(self, actor=actor, time=time, operator_reason=reason)


class WitnessesJoining(_Record, frozen=True, kw_only=True, tag="witnesses_joining"):
    """From this record's batch on, every quorum is needed both with and without these witnesses."""

    names: tuple[str, ...]


class WitnessesAdded(_Record, frozen=True, kw_only=True, tag="witnesses_added"):
    """Follows the commit of `WitnessesJoining`. From its batch on, only the larger quorums are needed."""

    names: tuple[str, ...]


class ClinicExcluded(OperatorRecord, frozen=True, kw_only=True, tag="clinic_excluded"):
    """Until its `NodeRevoked`, the clinic is only a source of repair."""

    clinic: str
    keeps_contributions: bool


class InvitationsChanged(OperatorRecord, frozen=True, kw_only=True, tag="invitations_changed"):
    # identifier -> the names of its clinic, and of its witness if it has one
    issued: dict[str, tuple[str, ...]] = {}
    # Identifiers.
    withdrawn: tuple[str, ...] = ()
    # The unused invitations of both are withdrawn too.
    withdrawn_names: tuple[str, ...] = ()
    revoked_names: tuple[str, ...] = ()


class InvitationsWithdrawn(_Record, frozen=True, kw_only=True, tag="invitations_withdrawn"):
    """Concerns only the invitations of releases up to 0.2, as does `ClaimsWithdrawn`."""

    # clinic or witness name -> the Unix time before which its invitations are void
    cutoffs_ms: dict[str, int]


class ClaimsWithdrawn(_Record, frozen=True, kw_only=True, tag="claims_withdrawn"):
    """A key that an invitation issued before `cutoff_ms` obtained without the ledger is never enrolled."""

    names: tuple[str, ...]
    cutoff_ms: int


class TokenCreated(OperatorRecord, frozen=True, kw_only=True, tag="token_created"):
    """A scoped API token. `digest` is the SHA-256 of its secret."""

    name: str
    digest: str
    scopes: tuple[str, ...]
    # A token of release 0.2 or older has only the time.
    identifier: str = ""
    created_at_ms: int = 0
    # None for a token of the coordinator's API.
    clinic: str | None = None


class TokenRevoked(OperatorRecord, frozen=True, kw_only=True, tag="token_revoked"):
    name: str
    identifiers: tuple[str, ...] = ()
    # From release 0.2 or older: the Unix time before which the name's tokens of those releases are revoked.
    cutoff_ms: int = 0
    clinic: str | None = None


class ClinicJoined(_Record, frozen=True, kw_only=True, tag="clinic_joined"):
    """A new process has started, with these declarations."""

    clinic: str
    key: str
    domain: str | None = None
    role: Role = "clinic"
    witness: str | None = None
    # An inbound node's `Hello.share_key`, so that a share can be encrypted to it while it is absent.
    # It is empty for other nodes, and None before release 0.5.0.
    share_key: bytes | None = None


class DomainAssigned(OperatorRecord, frozen=True, kw_only=True, tag="domain_assigned"):
    """The operator's choice replaces the clinics' own declaration. None restores that."""

    clinics: tuple[str, ...]
    domain: str | None


class DomainsAvailable(_Record, frozen=True, kw_only=True, tag="domains_available"):
    """From now on, these are the domains in which some member can hold a copy."""

    domains: tuple[str, ...]
    # One such member with a share key for each of them, which a later coordinator prefers for envelopes.
    key_owners: tuple[str, ...] = ()


class TrainersChanged(_Record, frozen=True, kw_only=True, tag="trainers_changed"):
    # clinic -> whether its notes may select an expert, or None if it has turned training off
    trainers: dict[str, bool | None]
    # Only release 0.2 wrote the other fields. These are removed clinics that still had training on.
    without_notes: tuple[str, ...] = ()
    with_too_few_notes: tuple[str, ...] = ()
    insufficient_note_counts: dict[str, int] | msgspec.UnsetType = msgspec.UNSET


class RoundRequested(OperatorRecord, frozen=True, kw_only=True, tag="round_requested"):
    round: int


class RoundOpened(_Record, frozen=True, kw_only=True, tag="round_opened"):
    round: int
    opened_at: float
    run: str
    training: bool


class RoundClosed(_Record, frozen=True, kw_only=True, tag="round_closed"):
    round: int


class Masking(msgspec.Struct, frozen=True, gc=False, cache_hash=True):
    """What is public about a masked contribution."""

    # The clinic at `position` can decrypt the share `position % 3`, and must never get another.
    key_holders: tuple[str, ...]
    # The value of one step of its integers, a power of two.
    unit: float
    # Of the basis.
    generation: int


class ContributionSaved(_Record, frozen=True, kw_only=True, gc=False, tag="contribution_saved"):
    contribution_id: str
    clinic: str
    expert: int
    lineage: int
    base_version: int
    base_digest: str
    digest: str
    holders: tuple[str, ...]
    example_count: int
    norm: float
    # Submitted through the API, which makes the clinic a lasting member of the expert's cohort.
    is_external: bool = False
    masking: Masking | None = None

    def list_lookup_keys(self) -> list[str]:
        """A retry finds the record by its identity, or from another clinic by its delta."""
        delta_keys = (
            [format_delta_key(self.digest, self.expert, self.base_digest)] if self.is_external else []
        )
        return [self.contribution_id, *delta_keys]


class ContributionRefused(_Record, frozen=True, kw_only=True, tag="contribution_refused"):
    """Ends every earlier submission of an API delta whose base is valid for some clinic."""

    clinic: str
    expert: int
    base_digest: str
    digest: str
    code: str


class BatchSealed(_Record, frozen=True, kw_only=True, tag="batch_sealed"):
    """Fixes the one sum in which these masked contributions are opened. Its sequence names the batch."""

    expert: int
    lineage: int
    contribution_ids: tuple[str, ...]
    multipliers: tuple[int, ...]
    # The value of 1 in the opened sum.
    unit: float


class KeyShareAssigned(_Record, frozen=True, kw_only=True, tag="key_share_assigned"):
    """Precedes the transfer of the share, so that no later coordinator sends the clinic a different one."""

    expert: int
    lineage: int
    contribution_id: str
    clinic: str
    share_index: int


class MergedContribution(msgspec.Struct, frozen=True, gc=False):
    contribution_id: str
    coefficient: float


class VersionCommitted(_Record, BlobDigestMixin, frozen=True, kw_only=True, tag="version_committed"):
    """A merge, a new shared version, a migration, or an empty version with its parent's digest."""

    expert: int
    lineage: int
    version: int
    parent_version: int
    digest: str
    round: int
    holders: tuple[str, ...]
    contributions: tuple[MergedContribution, ...] = ()
    step_digest: str | None = None
    # The rounding error that the next step adds back.
    remainder_digest: str | None = None
    # In bytes; 0 if the network's encoding implies them.
    step_size: int = 0
    remainder_size: int = 0
    # The lineage's history after a merge.
    norm_history: NormHistory | None = None
    # The blob from which the weights follow, unless that is the weights file itself.
    package_digest: str | None = None
    package_size: int = 0
    # Those of the parent's `remainder_ids` that this version has added.
    added_remainder_ids: tuple[str, ...] = ()
    # Only release 0.2 set it: `remainder_digest` lacks the large matrices, and a `RemainderSaved` follows.
    defers_remainder: bool = False
    # True if the parent's remainder had no live holder, so that a later merge adds it.
    defers_parent_remainder: bool = False
    # True if the merge has added the coordinates to the snapshot, and started the next generation of bases.
    folds: bool = False


class RemainderSaved(_Record, frozen=True, kw_only=True, tag="remainder_saved"):
    """Written only by release 0.2: what the merge that made `version` has left out."""

    expert: int
    version: int
    # The strongest directions, which the next merge adds, and the rest.
    lead_digest: str
    lead_size: int
    tail_digest: str
    tail_size: int
    holders: tuple[str, ...]


class RemainderHoldersChanged(_Record, frozen=True, kw_only=True, tag="remainder_holders_changed"):
    """Written only by release 0.2: new holders of a part or an input of a remainder."""

    expert: int
    digest: str
    holders: tuple[str, ...]


class RemainderLost(_Record, frozen=True, kw_only=True, tag="remainder_lost"):
    """Every copy of a blob of a remainder was destroyed, so no merge will add it."""

    expert: int
    # Empty if `digest` is the `remainder_digest` of versions.
    remainder_id: str
    digest: str


class ContributionLost(_Record, frozen=True, kw_only=True, tag="contribution_lost"):
    """Every copy of an unmerged contribution was destroyed, so it is retired."""

    expert: int
    lineage: int
    contribution_id: str


class VersionRolledBack(OperatorRecord, frozen=True, kw_only=True, tag="version_rolled_back"):
    expert: int
    lineage: int
    version: int
    parent_version: int
    restored_version: int
    digest: str
    round: int
    holders: tuple[str, ...]
    retired_contributions: tuple[str, ...]
    # Set if the restored version is that of a release, which need not be retained on this lineage.
    release: str | None = None
    # The restored version's remainder, whose contributions are part of the restored model.
    remainder_digest: str | None = None
    remainder_size: int = 0
    # True if `round` had closed, so that this version is not part of that round's model.
    is_after_round: bool = False
    package_digest: str | None = None
    package_size: int = 0
    remainder_ids: tuple[str, ...] = ()
    # True if the rollback also moves clinics or closes lineages, which a rollback to a round cannot undo.
    changes_cohorts: bool = False
    # True if the lineage keeps only the first and the last of consecutive equal versions.
    prunes_repeats: bool = False
    # Set if the state has none for the restored version, because release 0.1.0 committed it.
    norm_history: NormHistory | None = None
    # True if every copy of the parent was destroyed. Unlike a rollback, it withdraws no base or contribution.
    replaces_lost_head: bool = False
    # Set by a rollback to a round, since 0.3.0.
    target_round: int | None = None
    # True after a `ModelReplaced`. Without `release`, the weights are the parent's, converted to that model.
    replaces_model: bool = False


class RetentionChanged(_Record, frozen=True, kw_only=True, tag="retention_changed"):
    """How many merges behind each head stay held while the clinics' disk limits are reached."""

    # None restores the genesis record's value. Versions that have expired do not return.
    retained_versions: int | None


class HoldersChanged(_Record, frozen=True, kw_only=True, tag="holders_changed"):
    """New holders of a contribution or of `blob_digest`. Before 0.3.0: of all blobs of `version`."""

    expert: int
    lineage: int
    digest: str
    holders: tuple[str, ...]
    contribution_id: str | None = None
    # Set if the blob is that version's package. `digest` is then that of its weights.
    version: int | None = None
    # Set only before 0.3.0, if every copy of the head's remainder was destroyed.
    remainder_lost: bool = False
    blob_digest: str | None = None


class LineageSplit(_Record, frozen=True, kw_only=True, tag="lineage_split"):
    expert: int
    lineage: int
    source: int
    round: int


class ClinicsMoved(_Record, frozen=True, kw_only=True, tag="clinics_moved"):
    expert: int
    lineage: int
    clinics: tuple[str, ...]


class LineageClosed(_Record, frozen=True, kw_only=True, tag="lineage_closed"):
    expert: int
    lineage: int


class TrainingPaused(OperatorRecord, frozen=True, kw_only=True, tag="training_paused"):
    """No round opens after `round` until training is resumed."""

    round: int


class TrainingResumed(OperatorRecord, frozen=True, kw_only=True, tag="training_resumed"):
    round: int


class ReleaseCreated(OperatorRecord, frozen=True, kw_only=True, tag="release_created"):
    """Names the heads and cohorts at this point of the ledger."""

    name: str
    round: int
    created_at: float
    is_daily: bool = False
    # Heads whose weights an earlier release holds in other blobs, which stay the released ones.
    kept_digests: tuple[str, ...] = ()
    # Lineages whose head has another remainder than the released version with its weights.
    separate_lineages: tuple[int, ...] = ()


class ReleaseDeleted(OperatorRecord, frozen=True, kw_only=True, tag="release_deleted"):
    name: str


class ReleaseHoldersChanged(_Record, frozen=True, kw_only=True, tag="release_holders_changed"):
    """Written only before 0.3.0: new holders of weights that at least one release names."""

    expert: int
    digest: str
    holders: tuple[str, ...]


class ReleasePromoted(OperatorRecord, frozen=True, kw_only=True, tag="release_promoted"):
    """Its sequence is the version number of the channel `approved` at `clinics`, or if empty at all."""

    name: str
    clinics: tuple[str, ...]
    # Those of `clinics` that the operator did not name, and that keep their models.
    renumbered_clinics: tuple[str, ...] = ()
    # True if the operator skipped the comparison with the approved release.
    is_forced: bool = False


class PromotionAdopted(_Record, frozen=True, kw_only=True, tag="promotion_adopted"):
    """The clinic has stored the whole release. `model_digest` covers the weights and its personal parts."""

    clinic: str
    version: int
    model_digest: str


Record = (
    NetworkCreated
    | ModelReplaced
    | EpochStarted
    | RecordsLost
    | LossAccepted
    | NodeEnrolled
    | NodeRevoked
    | WitnessesJoining
    | WitnessesAdded
    | InvitationsChanged
    | InvitationsWithdrawn
    | ClinicJoined
    | DomainAssigned
    | DomainsAvailable
    | ClinicExcluded
    | RoundRequested
    | RoundOpened
    | RoundClosed
    | ContributionSaved
    | VersionCommitted
    | VersionRolledBack
    | RemainderSaved
    | RemainderHoldersChanged
    | RemainderLost
    | RetentionChanged
    | HoldersChanged
    | LineageSplit
    | ClinicsMoved
    | LineageClosed
    | TrainingPaused
    | TrainingResumed
    | ReleaseCreated
    | ReleaseDeleted
    | ReleaseHoldersChanged
    | ContributionRefused
    | ReleasePromoted
    | PromotionAdopted
    | ClaimsWithdrawn
    | TokenCreated
    | TokenRevoked
    | TrainersChanged
    | ContributionLost
    | BatchSealed
    | KeyShareAssigned
)


def format_contribution_id(clinic: str, expert: int, base_version: int) -> str:
    return f"{clinic}:{expert}:{base_version}"


def format_delta_key(digest: str, expert: int, base_digest: str) -> str:
    """No clinic's name has a slash. The index groups keys by their last field, so that is the base's hash."""
    return format_contribution_id(f"/{digest}/{base_digest}", expert, -1 - zlib.crc32(base_digest.encode()))


def format_expert(expert: int) -> int | str:
    return "shared" if expert == SHARED else "frozen" if expert == FROZEN else expert


def format_record(sequence: int, record: Record) -> dict[str, Any]:
    """Return the record as the HTTP API shows it."""
    fields: dict[str, Any] = {"sequence": sequence, **msgspec.to_builtins(record)}
    if "expert" in fields:
        fields["expert"] = format_expert(fields["expert"])
    return fields


def encode_record_json(sequence: int, record: Record) -> bytes:
    """Return `format_record` as JSON. Most records need no conversion, and a round has thousands."""
    if getattr(record, "expert", 0) < 0:
        return msgspec.json.encode(format_record(sequence, record))
    return b'{"sequence":%d,%s' % (sequence, msgspec.json.encode(record)[1:])


def load_genesis(path: Path) -> NetworkCreated:
    return read_json_file(path, NetworkCreated, "copy the genesis file of any other node")
