"""Messages between a clinic and the coordinator. A notification frame carries a list of them.

None of them has a field for expert bytes. After a reconnection the clinic repeats whatever is unanswered.
"""

import struct
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from peermoe.blobs.access import PUBLIC, AccessKey
from peermoe.blobs.merge_rule import MAX_EXAMPLE_COUNT
from peermoe.blobs.messages import Count
from peermoe.blobs.plan import MergePlan, SumNode
from peermoe.blobs.store import Digest, Pin
from peermoe.config import Address, DomainName, Role
from peermoe.data.exports import ExportProblem
from peermoe.ledger.losses import Evidence, ReportedNumber
from peermoe.ledger.promotions import Adoption, Promotion
from peermoe.ledger.records import BlobDigestMixin, Masking, ModelDescription, NetworkCreated
from peermoe.masking.norms import SKETCH_BYTES, Sketch
from peermoe.masking.primitives import PublicKey
from peermoe.masking.shared_parts import Envelope, SumTerms
from peermoe.masking.shares import ALL_SEEDS, SeedSet, ShareIndex
from peermoe.matching.protocol import MatchReport, SignatureRequest
from peermoe.model.aggregation import MAX_SCALAR_COUNT
from peermoe.model.protocol import ModelSpec
from peermoe.protocol.reports import ChannelComparison, Quality, Shift
from peermoe.transport.endpoint import Peer

MAX_RECEIPT_DELAY_S = 2.5
# The most steps that a clinic applies in a row, rather than fetch the full weights.
MAX_STEP_COUNT = 16

ExampleCount = Annotated[int, Meta(ge=1, le=MAX_EXAMPLE_COUNT)]
Rate = Annotated[float, Meta(gt=0, le=1e7)]
ShortText = Annotated[str, Meta(max_length=500)]

MAX_REPORTED_COLUMN_COUNT = 16
MAX_UNREACHABLE_COUNT = 16
MAX_LEGACY_VERSION_COUNT = 8
# `known_seeds`, the digest, `sketch`, `access_key` and `size`.
HELD_ROW = struct.Struct(f"<B32s{SKETCH_BYTES}s8sQ")


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


# From a clinic to the coordinator.


class Held(_Message, frozen=True, gc=False):
    """The sender has verified and fsynced the blob. `norm` is a contribution's L2 norm."""

    pin: Pin
    norm: Annotated[float, Meta(ge=0, le=1e30)] = 0.0
    access_key: AccessKey = PUBLIC
    # In bytes.
    size: Count = 0
    # Of a masked contribution, which has no `norm`. A restored share has no sketch.
    known_seeds: SeedSet = 0
    sketch: Sketch = b""


class HeldGroup(_Message, frozen=True, gc=False):
    """The `Held` reports of masked contributions on one base."""

    expert: int
    base_version: int
    clinics: Annotated[tuple[Annotated[str, Meta(min_length=1, max_length=64)], ...], Meta(min_length=1)]
    # One `HELD_ROW` for each of `clinics`.
    rows: bytes

    def __post_init__(self) -> None:
        size = HELD_ROW.size
        if len(self.rows) != size * len(self.clinics) or max(self.rows[::size]) > ALL_SEEDS:
            raise ValueError(f"rows must have {size} bytes for each clinic, starting with a set of seeds")


class Hello(_Message, frozen=True):
    """Opens a session, as a `ShortHello`. `joined_sequence` is None until this process has joined."""

    joined_sequence: int | None
    address: Address | None
    uplink_mbps: Rate
    downlink_mbps: Rate
    model: ModelSpec
    has_initial_weights: bool
    held: list[Held]
    # expert -> the newest version that the clinic has on disk or has been told of
    versions: dict[int, ReportedNumber] = {}
    # The X25519 key, new in each process, for the seeds of shared updates and for the pads of mask sums.
    unmasking_key: PublicKey | None = None
    # How much later a clinic that has had the same outage may connect.
    redial_s: Annotated[int, Meta(ge=0, le=1 << 20)] = 0
    # Until a state directory of release 0.1.0 is adopted, some of its merged versions: the expert, the number
    # (0 if unknown) and the digest.
    legacy_versions: (
        Annotated[list[tuple[int, Count, Digest]], Meta(max_length=MAX_LEGACY_VERSION_COUNT)] | None
    ) = None
    # `Health` states it too, but follows the Welcome, which the clinic may never receive.
    has_training_notes: bool = False
    domain: DomainName | None = None
    # Without the numbers that `versions` has.
    evidence: Evidence = Evidence()
    # Its `disk_limit_mb`.
    capacity_bytes: Annotated[float, Meta(gt=0)] | None = None
    role: Role = "clinic"
    witness: ShortText | None = None
    # The fingerprint of its witness's key at the process's start.
    witness_key: ShortText = ""
    # See `compute_models_digest`. If the ledger's differs, the answer is `AdoptModel`.
    models_digest: ShortText = ""
    # An inbound node's X25519 key, to which authors encrypt its key shares. It outlives the process.
    share_key: PublicKey | None = None


class Lost(_Message, frozen=True):
    pins: list[Pin]


class Discarded(_Message, frozen=True):
    pins: list[Pin]


class Declaration(msgspec.Struct, frozen=True, array_like=True, gc=False):
    expert: int
    base_version: int
    base_digest: ShortText
    digest: Digest
    example_count: ExampleCount
    is_external: bool = False
    # The version of the shared parts with which a trainer has computed the delta.
    shared_version: int | None = None
    masking: Masking | None = None
    # Of a masked contribution. The holders' sketches verify it.
    norm: Annotated[float, Meta(ge=0, le=1e30)] = 0.0

    def get_pin(self, clinic: str) -> Pin:
        return Pin(self.expert, self.base_version, self.digest, clinic)


class Declare(_Message, frozen=True, gc=False, omit_defaults=True):
    """Without `is_fsynced` this only checks the identity and the base, and cannot lead to a save."""

    declaration: Declaration
    is_fsynced: bool
    needs_holders: bool
    # The sequence of a recorded refusal of this delta that no longer applies, because a client's request
    # has named it.
    overridden_sequence: int = 0
    # The round for which the trainer made it. Its base may be older than the head.
    round: int | None = None
    # For an API delta, its position among this process's declarations. The answer returns it.
    number: int = 0
    # Repeats a declaration that got `unknown_base`, because a client awaits that 409.
    needs_record: bool = False
    # With failure domains, the `get_key_hint` of the key of each of the blob's envelopes.
    key_hints: tuple[int, ...] = ()


class Intent(_Message, frozen=True):
    round: int
    example_counts: dict[int, ExampleCount]
    # Experts whose merges the clinic wants at once, besides those in `example_counts`.
    followed: list[int]
    # None if unchanged since the last Intent on this connection, except in the first of a series of
    # selections without experts. Always None if the selection has failed.
    usage: dict[int, Count] | None
    # The experts that the clinic expects to select in the next round. None if it has made no selection.
    next_experts: list[int] | None = None


class Withdraw(_Message, frozen=True):
    """The round must not wait for the clinic's contribution, or with `is_serving` for it to serve a merge."""

    round: int
    expert: int
    is_serving: bool = False


class Health(_Message, frozen=True):
    """Sent in every session, and again when it changes."""

    software_version: ShortText
    # The name of the witness that this process hosts.
    witness: ShortText | None = None
    note_count: Count | None = None
    # The Unix time of the newest export's last change.
    exported_at: Count | None = None
    export_problem: ExportProblem | None = None
    # Whether the clinic's own trainer is on and has a data directory.
    is_training: bool = False
    # The columns that it does not use, because their values are on another scale than the network's.
    incompatible_columns: Annotated[tuple[ShortText, ...], Meta(max_length=MAX_REPORTED_COLUMN_COUNT)] = ()
    # Short digests of its vocabulary and of its structured columns' names. Empty for the network's own.
    input_digests: tuple[ShortText, ShortText] = ("", "")
    # A little-endian bit mask of the experts in its usage, once it knows them. `Intent` reports changes.
    used_experts: Annotated[bytes, Meta(max_length=1 << 16)] | None = None
    # None until the exports are read.
    has_test_notes: bool | None = None


class Problem(_Message, frozen=True):
    code: Annotated[str, Meta(max_length=40)]
    # That of the last occurrence.
    message: ShortText
    # Of the occurrences since the previous message with this code.
    count: Count = 1


class Unreachable(_Message, frozen=True):
    """The peers that the clinic keeps failing to reach. It replaces the session's previous list."""

    names: Annotated[tuple[ShortText, ...], Meta(max_length=MAX_UNREACHABLE_COUNT)]


class RequestHeads(_Message, frozen=True):
    """Sent after failed downloads, and answered with these experts' heads and their current holders."""

    experts: list[int]
    # The versions that a client requires. It may have seen them in another cohort.
    min_versions: dict[int, int] = {}


class Served(_Message, frozen=True):
    # expert -> version, for those that have changed since the last report on this connection
    versions: dict[int, int]
    # Set once the clinic serves every expert as it was when that round closed.
    current_round: int | None = None


class MergeResult(_Message, BlobDigestMixin, frozen=True):
    digest: Digest
    step_digest: Digest
    remainder_digest: Digest | None
    step_size: Count = 0
    remainder_size: Count = 0
    package_digest: Digest | None = None
    package_size: Count = 0


class Merged(_Message, frozen=True):
    plan_hash: bytes
    result: MergeResult


class MergeFailed(_Message, frozen=True):
    plan_hash: bytes
    reason: ShortText
    unavailable_contribution: ShortText | None


class SharedOffer(_Message, frozen=True):
    """A masked update of the shared parts, which the coordinator pulls."""

    round: int
    base_version: int
    digest: Digest
    example_count: ExampleCount
    # Both per tensor, in name order.
    norms: list[Annotated[float, Meta(ge=0, le=1e50)]]
    exponents: list[Annotated[int, Meta(ge=-200, le=200)]]
    scalars: Annotated[dict[ShortText, float], Meta(max_length=MAX_SCALAR_COUNT)]
    # One for each unmasker.
    envelopes: tuple[Envelope, Envelope, Envelope]


class Finished(_Message, frozen=True):
    round: int
    accuracy: float | None
    upload_bytes: Count
    refresh_bytes: Count
    max_staleness: Count
    peak_upload_slots: Count
    match_report: MatchReport
    comparison: ChannelComparison | None = None
    quality: Quality | None = None
    shifts: Annotated[tuple[Shift, ...], Meta(max_length=3)] = ()


class Prefetched(_Message, frozen=True):
    """The clinic has stored this version of a lineage that is not its own."""

    expert: int
    lineage: int
    digest: Digest


class Leave(_Message, frozen=True):
    pass


class AdoptPromotion(_Message, frozen=True):
    """The clinic has stored the whole model. It switches when `Approval` shows the adoption."""

    version: int
    model_digest: Digest


class ApprovedServed(_Message, frozen=True):
    """Sent in every session, and again after each switch."""

    promotion: Promotion


ClinicMessage = (
    Held
    | HeldGroup
    | Lost
    | Discarded
    | Declare
    | Intent
    | Withdraw
    | Problem
    | Health
    | RequestHeads
    | Served
    | Merged
    | MergeFailed
    | SharedOffer
    | Finished
    | Prefetched
    | Leave
    | AdoptPromotion
    | ApprovedServed
    | Unreachable
)


class ListSharedHeads(_Message, frozen=True):
    """A call, answered with `SharedHeads`."""


class FindSave(_Message, frozen=True):
    """A call about an API delta that does not fit the model. It is answered with a `SavedContribution`."""

    declaration: Declaration


class DescribeRelease(_Message, frozen=True):
    """A call, answered with a `CompressedFrame` of `ReleaseContents`."""

    release: ShortText
    # Of the caller's promotion, if that names `release`.
    promotion_version: Count | None = None


# From the coordinator to a clinic. Each is sent only after the records before it are committed.


class Approval(_Message, frozen=True):
    promotion: Promotion
    # It is that of an earlier promotion until the clinic has the whole release.
    adoption: Adoption | None
    # Of the model with which the clinic has served this release before. It may adopt no other.
    approved_digest: str | None = None


class ReleaseBlob(msgspec.Struct, BlobDigestMixin, frozen=True, array_like=True, gc=False):
    """Clinics also store it, in a release's manifest."""

    version: int
    digest: Digest
    package_digest: Digest | None
    package_size: Count


class ReleaseContents(msgspec.Struct, frozen=True, array_like=True):
    """By expert, for the caller's cohorts."""

    blobs: dict[int, ReleaseBlob]
    holders: dict[int, tuple[Peer, ...]]
    # Of all releases, so that the caller keeps its personal parts for them.
    release_names: list[str]
    # Their `created_at`, which distinguishes a release from a deleted one of its name. 0.2.0 sends none.
    creation_times: list[float] = []
    model_id: str = ""


class EvaluateRelease(_Message, frozen=True):
    """A call, answered with `OutcomeCounts`."""

    release: ShortText
    urgent_indices: list[Count]


class CompareRelease(EvaluateRelease, frozen=True):
    """A call, answered with the `PairedCounts` against the approved model that the clinic serves."""


class AdoptModel(_Message, frozen=True):
    """Instead of a `Welcome`. The clinic rebuilds its parts for this model, and sends a new `Hello`."""

    genesis: NetworkCreated
    approval: Approval | None


class CheckModel(_Message, frozen=True):
    """A call that is refused if the clinic lacks the model's code or a column."""

    model: ModelDescription


class ConvertVersions(_Message, frozen=True):
    """A call, answered with `Conversions` once the clinic holds the weights for `model`."""

    model: ModelDescription
    heads: list["Head"]
    # If false, each result is the model's initial weights.
    keeps_weights: bool


class Conversion(msgspec.Struct, frozen=True, array_like=True):
    lineage: int
    # Its `version` is that of the converted head.
    blob: ReleaseBlob


class Conversions(msgspec.Struct, frozen=True, array_like=True):
    items: list[Conversion]


class Welcome(_Message, frozen=True):
    joined_sequence: int
    # expert -> the head's number on the clinic's lineage
    min_versions: dict[int, int]
    revoked_keys: list[str]
    # The time in which the clinic's byte limiter gains its part of one allowance.
    period_s: float
    # Experts that the clinic has contributed to through the API.
    followed: list[int] = []
    approval: Approval | None = None
    # A holder's reports within this time share one frame, which costs the coordinator far more than a report.
    report_delay_s: float = 0.015
    # How long a busy coordinator may take to answer a probe, which waits behind other clinics' frames.
    max_answer_delay_s: float = 0.0
    clinic_count: int = 1
    # Whether `Hello.legacy_versions` are from another network.
    has_foreign_state: bool = False


class ConfirmSession(_Message, frozen=True):
    """A call whose answer proves that the process that reported its blobs still runs."""

    # If any, the answer is `PeersReached`. Otherwise it is empty.
    peers: tuple[Peer, ...] = ()
    # Instead of `peers`: the call is refused unless these blobs are intact.
    digests: tuple[str, ...] = ()


class PeersReached(_Message, frozen=True):
    """Those of `ConfirmSession.peers` that have answered a request."""

    names: tuple[str, ...]


class SumMasks(_Message, frozen=True):
    """A call to an unmasker, answered with `MaskSum`."""

    terms: SumTerms
    seed_indices: Annotated[list[Literal[0, 1]], Meta(min_length=1, max_length=2)]
    # The term of the unmasker's own masked update, which it subtracts instead of uploading it.
    own_term_index: Count | None = None


class MaskSum(msgspec.Struct, frozen=True, array_like=True):
    """The blob stays on offer until the round closes."""

    digest: Digest


class KeysExcluded(_Message, frozen=True):
    """Until their revocation, these keys may only deliver copies. It is repeated in a `Welcome`'s frame."""

    keys: tuple[str, ...]


class KeysRevoked(_Message, frozen=True):
    keys: tuple[str, ...]


class Step(msgspec.Struct, BlobDigestMixin, frozen=True, array_like=True, gc=False):
    """The blob `step_digest` turns the weights `parent_digest` into the weights `digest`."""

    digest: Digest
    parent_digest: Digest
    step_digest: Digest
    size: Count
    # The number of a version with `digest`.
    version: int
    package_digest: Digest | None = None


class Head(msgspec.Struct, BlobDigestMixin, frozen=True, array_like=True, gc=False, cache_hash=True):
    expert: int
    lineage: int
    version: int
    digest: Digest
    holders: tuple[Peer, ...]
    parent_digest: Digest | None
    step_digest: Digest | None
    step_size: Count
    # Earlier merges that the clinic has missed, oldest first.
    missed_steps: tuple[Step, ...] = ()
    # This many of the first holders have similar uplinks, and share the downloads.
    fast_holder_count: int = 1
    # If the holders alone would be slow: the relays that download from them, and serve the other relays.
    gateways: tuple[Peer, ...] = ()
    # None if the version is held as its weights file.
    package_digest: Digest | None = None
    package_size: Count = 0
    # The last rollback has withdrawn the expert's lower numbers, on every lineage.
    rollback_version: int = 0

    def list_steps(self) -> tuple[Step, ...]:
        if not self.parent_digest or not self.step_digest:
            return self.missed_steps
        return *self.missed_steps, Step(
            self.digest,
            self.parent_digest,
            self.step_digest,
            self.step_size,
            self.version,
            self.package_digest,
        )


class Heads(_Message, frozen=True):
    """Every clinic receives every head of its lineages, in order."""

    heads: list[Head]


class MergesPending(_Message, frozen=True):
    """True precedes the heads of a clinic that awaits further merges, and False follows the last of them."""

    is_pending: bool


class Relays(_Message, frozen=True):
    """The clinic downloads versions from the first of `path`, which fetches them through the rest."""

    path: tuple[Peer, ...]
    # Whether other clinics download through this one.
    is_relay: bool
    # A top relay, which is asked in addition when the first of `path` is slow.
    backup: Peer | None = None


class StepRoute(msgspec.Struct, frozen=True, array_like=True):
    lineage: int
    # The live roots with the fastest uplinks.
    roots: tuple[Peer, ...]
    gateways: tuple[Peer, ...]


class StepRoutes(_Message, frozen=True):
    """Where a top relay subscribes to these lineages' next steps. Its other routes stay valid."""

    routes: list[StepRoute]


class Connect(_Message, frozen=True):
    """Later rounds will probably need connections to these peers."""

    peers: list[Peer]


class SharedHeads(msgspec.Struct, frozen=True, array_like=True):
    """The shared model: the shared parts and each expert's largest lineage."""

    heads: list[Head]
    # expert -> the head's number on the caller's lineage
    own_versions: dict[int, int]
    # False if clinics that have not reported their usage could make another lineage the largest.
    are_sizes_known: bool = True


class RoundOpen(_Message, frozen=True):
    round: int
    is_training: bool
    # The experts that this round trains. All clinics upload theirs in this order.
    upload_order: list[int]
    # Empty unless the clinic is to send a shared update.
    unmasking_keys: list[PublicKey]
    # A trainer that works for longer than this without a break is reported as overdue.
    deadline_s: float
    # Set if the clinic has already contributed some of the round's experts.
    max_expert_count: int | None = None
    # Trained even if not selected, because saved contributions to them lack the authors for a batch.
    required_experts: list[int] = []
    # The median clinic's in the last round, or 0. A slower clinic may shorten its training.
    typical_training_s: float = 0.0


class CollectReports(_Message, frozen=True):
    """The holder reports the masked contributions on a base once it has that many, and later ones promptly.

    A further message of the same round lowers counts.
    """

    round: int
    # The expert, the base version and the count.
    counts: tuple[tuple[int, int, int], ...]


class Assignment(_Message, frozen=True):
    """Ranked holders of each expert to train. One that is already saved or has too few authors is absent.

    Before its round, it has the experts that the clinic expects to select, also the undecided ones.
    """

    round: int
    holders: dict[int, list[Peer]]
    # In a masked network, their `Hello.share_key`, unless this session has had it.
    keys: dict[str, PublicKey] = {}
    # Experts that still await further authors. A later assignment decides them.
    undecided_experts: list[int] = []
    # Like `keys`: their failure domains, or an empty string.
    domains: dict[str, str] = {}
    # It differs in each round, and names the topics under which roots push their steps.
    step_key: bytes = b""
    # If an expert has only two holders, the third key share is encrypted to one of these, live or not.
    reserve_holders: list[str] = []


class Holders(_Message, frozen=True, omit_defaults=True):
    declaration: Declaration
    candidates: list[Peer]
    # That of the `Declare` which this answers.
    number: int = 0
    # As in `Assignment`.
    keys: dict[str, PublicKey] = {}
    # The live clinics for which the contribution is masked cannot save it, so its upload need not end.
    lacks_shares: bool = False
    domains: dict[str, str] = {}
    reserve_holders: list[str] = []


class Receipt(_Message, frozen=True, gc=False, omit_defaults=True):
    pin: Pin
    holders: tuple[str, ...]
    sequence: int
    # False for a trainer's contribution, whose receipt may be held back for MAX_RECEIPT_DELAY_S.
    is_awaited: bool = True
    # Set if the same delta on the same base was saved under another identity.
    original_id: str | None = None
    # Set for an API delta, because a request with another base digest has the same pin.
    base_digest: str | None = None


class Refusal(_Message, frozen=True, omit_defaults=True):
    declaration: Declaration
    code: str
    message: str
    # Set if the only reason is this earlier refusal, which a client's request can override.
    sequence: int = 0
    # That of the `Declare` which this answers.
    number: int = 0
    # Whether a `contribution_refused` record has ended the delta's other submissions.
    is_recorded: bool = False


class Release(_Message, frozen=True):
    pins: list[Pin]


class Discard(_Message, frozen=True):
    """Release surplus copies, which may be needed again. It is answered with `Discarded`."""

    pins: list[Pin]


class Merge(_Message, frozen=True):
    plan: MergePlan
    # That of the round's assignments.
    step_key: bytes = b""


class StartSum(_Message, frozen=True):
    """The roots are about to request this partial sum."""

    node: SumNode
    # Set for a root, which adds this batch to the early sum of the merge with that step topic.
    topic: bytes = b""


class Replicate(_Message, frozen=True):
    pins: list[Pin]
    candidates: list[Peer]
    holder_count: int
    # No merge or rollback waits for the copy.
    is_background: bool = False


class SendShare(_Message, frozen=True):
    """Give `recipient` the masked contribution, and those of the share's seeds that this clinic has."""

    pin: Pin
    recipient: Peer
    share_index: ShareIndex


class AuthoriseBatch(_Message, frozen=True):
    """The ledger has sealed the terms and multipliers of the `SumNode` with this hash."""

    node_hash: bytes


class Prefetch(_Message, frozen=True):
    """The heads of the lineages to which the clinic is to move. Each is answered with `Prefetched`."""

    heads: list[Head]


class FindHeads(_Message, frozen=True):
    """These heads have no known copy. A clinic that has installed one answers with `Served`."""

    # expert -> the heads' version numbers
    versions: dict[int, list[int]]


class RoundClosing(_Message, frozen=True):
    round: int
    # True if no training round follows at once, so that every served expert can be refreshed.
    refreshes_all: bool
    signature_request: SignatureRequest | None = None
    # Scored after this round's `Finished`, and reported in a later one.
    candidates: list[Head] = []


CoordinatorMessage = (
    Welcome
    | KeysRevoked
    | KeysExcluded
    | Heads
    | MergesPending
    | Relays
    | StepRoutes
    | Connect
    | RoundOpen
    | CollectReports
    | Assignment
    | Holders
    | Receipt
    | Refusal
    | Release
    | Discard
    | Merge
    | StartSum
    | Replicate
    | SendShare
    | AuthoriseBatch
    | RoundClosing
    | Prefetch
    | Approval
    | AdoptModel
    | FindHeads
)
