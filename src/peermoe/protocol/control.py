"""Messages between a clinic and the coordinator. A notification frame carries a list of them.

None of them has a field for expert bytes. After a reconnection the clinic repeats whatever is unanswered.
"""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from peermoe.blobs.access import PUBLIC, AccessKey
from peermoe.blobs.merge_rule import MAX_EXAMPLE_COUNT
from peermoe.blobs.messages import Count
from peermoe.blobs.plan import MergePlan, SumNode, Term
from peermoe.blobs.store import Digest, Pin
from peermoe.config import Address
from peermoe.data.exports import ExportProblem
from peermoe.matching.protocol import MatchReport, SignatureRequest
from peermoe.model.aggregation import MAX_SCALAR_COUNT
from peermoe.model.masking import Envelope, PublicKey, SumTerms
from peermoe.model.protocol import ModelSpec
from peermoe.transport.endpoint import Peer

MAX_RECEIPT_DELAY_S = 2.5
# The most steps that a clinic applies in a row, rather than fetch the full weights.
MAX_STEP_COUNT = 16

ExampleCount = Annotated[int, Meta(ge=1, le=MAX_EXAMPLE_COUNT)]
Rate = Annotated[float, Meta(gt=0, le=1e7)]
ShortText = Annotated[str, Meta(max_length=500)]


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


# From a clinic to the coordinator.


class Held(_Message, frozen=True, gc=False):
    """The sender has verified and fsynced the blob. `norm` is a contribution's L2 norm."""

    pin: Pin
    norm: Annotated[float, Meta(ge=0, le=1e30)] = 0.0
    access_key: AccessKey = PUBLIC
    # Of a contribution, in bytes.
    size: Count = 0


class Hello(_Message, frozen=True):
    """The first message on a connection. `joined_sequence` is None until this process has joined."""

    joined_sequence: int | None
    address: Address | None
    uplink_mbps: Rate
    downlink_mbps: Rate
    model: ModelSpec
    has_initial_weights: bool
    held: list[Held]
    # expert -> the newest version that the clinic has on disk or has been told of
    versions: dict[int, int] = {}
    # The X25519 key, new in each process, to which clinics seal their mask seeds if this one is an unmasker.
    unmasking_key: PublicKey | None = None


class Lost(_Message, frozen=True):
    pins: list[Pin]


class Declaration(msgspec.Struct, frozen=True, array_like=True, gc=False):
    expert: int
    base_version: int
    base_digest: ShortText
    digest: Digest
    example_count: ExampleCount
    is_external: bool = False

    def get_pin(self, clinic: str) -> Pin:
        return Pin(self.expert, self.base_version, self.digest, clinic)


class Declare(_Message, frozen=True, gc=False):
    """Without `is_fsynced` this only checks the identity and the base, and cannot lead to a save."""

    declaration: Declaration
    is_fsynced: bool
    needs_holders: bool
    # The sequence of a recorded refusal of this delta that no longer applies, because a client's request for
    # the delta was still open after it.
    overridden_sequence: int = 0
    # The round for which the trainer made it. Its base may be older than the head.
    round: int | None = None


class Intent(_Message, frozen=True):
    round: int
    example_counts: dict[int, ExampleCount]
    # Experts whose merges the clinic wants at once, besides those in `example_counts`.
    followed: list[int]
    # None if unchanged since the last Intent on this connection.
    usage: dict[int, Count] | None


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


class Problem(_Message, frozen=True):
    code: Annotated[str, Meta(max_length=40)]
    message: ShortText


class RequestHeads(_Message, frozen=True):
    """Sent after failed downloads, and answered with these experts' heads and their current holders."""

    experts: list[int]


class Served(_Message, frozen=True):
    # expert -> version, for those that have changed since the last report on this connection
    versions: dict[int, int]
    # Set once the clinic serves every expert as it was when that round closed.
    current_round: int | None = None


class MergeResult(msgspec.Struct, frozen=True, array_like=True):
    digest: Digest
    step_digest: Digest
    remainder_digest: Digest | None
    step_size: Count = 0
    remainder_size: Count = 0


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


class Leave(_Message, frozen=True):
    pass


ClinicMessage = (
    Hello
    | Held
    | Lost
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
    | Leave
)


class ListSharedHeads(_Message, frozen=True):
    """A call, answered with `SharedHeads`."""


# From the coordinator to a clinic. Each is sent only after the records before it are committed.


class Welcome(_Message, frozen=True):
    joined_sequence: int
    # expert -> the head's number on the clinic's lineage
    min_versions: dict[int, int]
    revoked_keys: list[str]
    probe_interval_s: float
    # Experts that the clinic has contributed to through the API.
    followed: list[int] = []


class ConfirmSession(_Message, frozen=True):
    """A call with an empty answer, which proves that the process that reported its blobs still runs."""


class SumMasks(_Message, frozen=True):
    """A call to an unmasker, answered with `MaskSum`."""

    terms: SumTerms
    seed_indices: Annotated[list[Literal[0, 1]], Meta(min_length=1, max_length=2)]


class MaskSum(msgspec.Struct, frozen=True, array_like=True):
    """The blob stays on offer until the round closes."""

    digest: Digest


class KeysRevoked(_Message, frozen=True):
    keys: tuple[str, ...]


class Step(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The blob `step_digest` turns the weights `parent_digest` into the weights `digest`."""

    digest: Digest
    parent_digest: Digest
    step_digest: Digest
    size: Count
    # The number of a version with `digest`.
    version: int


class Head(msgspec.Struct, frozen=True, array_like=True, gc=False):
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
    # If all holders are slow: the relay that downloads from them, and serves the other relays.
    gateway: Peer | None = None

    def list_steps(self) -> tuple[Step, ...]:
        if not self.parent_digest or not self.step_digest:
            return self.missed_steps
        return *self.missed_steps, Step(
            self.digest, self.parent_digest, self.step_digest, self.step_size, self.version
        )


class Heads(_Message, frozen=True):
    """Every clinic receives every head of its lineages, in order."""

    heads: list[Head]


class Relays(_Message, frozen=True):
    """The clinic downloads versions from the first of `path`, which fetches them through the rest."""

    path: tuple[Peer, ...]
    # Whether other clinics download through this one.
    is_relay: bool


class SharedHeads(msgspec.Struct, frozen=True, array_like=True):
    """The shared model: the shared parts and each expert's largest lineage."""

    heads: list[Head]


class RoundOpen(_Message, frozen=True):
    round: int
    is_training: bool
    # All clinics upload their experts in this order.
    upload_order: list[int]
    # Empty unless the clinic is to send a shared update.
    unmasking_keys: list[PublicKey]
    # A trainer that works for longer than this without a break is reported as overdue.
    deadline_s: float


class Assignment(_Message, frozen=True):
    """Ranked holders of each expert to train. One whose contribution is already saved is absent."""

    round: int
    holders: dict[int, list[Peer]]


class Holders(_Message, frozen=True):
    declaration: Declaration
    candidates: list[Peer]


class Receipt(_Message, frozen=True, gc=False):
    pin: Pin
    holders: tuple[str, ...]
    sequence: int
    # False for a trainer's contribution, whose receipt may be held back for MAX_RECEIPT_DELAY_S.
    is_awaited: bool = True
    # Set if the same delta on the same base was saved under another identity.
    original_id: str | None = None


class Refusal(_Message, frozen=True):
    declaration: Declaration
    code: str
    message: str
    # Set if the only reason is this earlier refusal, which a client's open request overrides.
    sequence: int = 0


class Release(_Message, frozen=True):
    pins: list[Pin]


class Prepare(_Message, frozen=True):
    """Parts of a sum that a later merge plan will probably contain: batch `index`, or partial sums."""

    round: int
    # Of the first contribution of batch 0.
    first_digest: ShortText = ""
    index: Count = 0
    terms: tuple[Term, ...] = ()
    children: tuple[SumNode, ...] = ()


class Merge(_Message, frozen=True):
    plan: MergePlan
    # Two other roots are expected to finish first.
    is_spare: bool = False


class Replicate(_Message, frozen=True):
    pins: list[Pin]
    candidates: list[Peer]
    holder_count: int


class RoundClosing(_Message, frozen=True):
    round: int
    # True if no training round follows at once, so that every served expert can be refreshed.
    refreshes_all: bool
    signature_request: SignatureRequest | None = None
    candidates: list[Head] = []


CoordinatorMessage = (
    Welcome
    | KeysRevoked
    | Heads
    | Relays
    | RoundOpen
    | Assignment
    | Holders
    | Receipt
    | Refusal
    | Release
    | Prepare
    | Merge
    | Replicate
    | RoundClosing
)
