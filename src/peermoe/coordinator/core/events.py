"""What enters the coordinator's core, and the effects that it asks its driver to perform."""

from collections.abc import Sequence

import msgspec

from peermoe.blobs.merge_rule import NormHistory
from peermoe.coordinator.core.outbox import Output as Output
from peermoe.ledger.records import ContributionSaved, ModelDescription, Record
from peermoe.ledger.saved_counts import SavedCounts
from peermoe.matching.protocol import Cohorts, MatchReport, Move, Split
from peermoe.protocol.control import ClinicMessage, Conversion, ConvertVersions, Hello, SharedOffer
from peermoe.protocol.reports import RoundResult
from peermoe.transport.endpoint import Peer


class _Item(msgspec.Struct, frozen=True):
    pass


# Events of sessions and of the driver's loop.


class SessionOpened(_Item, frozen=True):
    """The session replaces the clinic's earlier one, whose `Held` reports are discarded."""

    clinic: str
    key: str
    hello: Hello
    # Whether the ledger contradicts `hello.legacy_versions`.
    has_foreign_state: bool = False


class SessionClosed(_Item, frozen=True):
    clinic: str


class LivenessChanged(_Item, frozen=True):
    clinic: str
    is_live: bool


class MessagesReceived(_Item, frozen=True):
    """The messages of one or more frames."""

    clinic: str
    messages: Sequence[ClinicMessage]


class Tick(_Item, frozen=True):
    """Only time has passed. A gap between two events counts as a pause of the process."""


class ClockStepped(_Item, frozen=True):
    """The wall clock was set, or the machine was suspended."""

    wall_clock_offset: float


class Flush(_Item, frozen=True):
    """Advance the timers. Answered with `Commit`. The commits must complete in order."""


# Events that answer an effect, or report the shared reducer's progress.


class SavedCountsRead(_Item, frozen=True):
    """The trainers' saves in the rounds before this epoch."""

    counts: SavedCounts


class HistoryRead(_Item, frozen=True):
    request_id: int
    saved: tuple[int, ContributionSaved] | None
    # Set if that part of the history is not available, so that an absence proves nothing.
    error: str | None = None
    # The answer to a request with `lists_records`.
    records: Sequence[tuple[int, Record]] = ()


class CohortsDecided(_Item, frozen=True):
    changes: Sequence[Split | Move]


class FramesDelayed(_Item, frozen=True):
    """Commits or messages have waited for the byte limiter, which makes no clinic late."""

    delay_s: float


class TokenLevelChanged(_Item, frozen=True):
    # Whether the byte limiter has room for repair that can wait.
    allows_repair: bool


class SharedSampleSized(_Item, frozen=True):
    """With None, no training round opens until the size is known."""

    size: int | None


class SharedWeightsComputed(_Item, frozen=True):
    """The weights commit once two live peers hold them, while `round` is open on `parent_version`."""

    round: int
    parent_version: int
    digest: str


class SharedStepEnded(_Item, frozen=True):
    """The round no longer waits for the shared parts."""


class ProblemFound(_Item, frozen=True):
    code: str
    clinic: str | None = None
    message: str = ""


# The operator's events. Each is answered with `Recorded`, or raises RefusalError.


class RevocationRequested(_Item, frozen=True):
    """Without `Recorded` in the answer, the clinic is excluded from everything but the repair of its last
    copies. The core completes the revocation, and a repeat of the event returns its record."""

    name: str
    keeps_contributions: bool = False
    discards_copies: bool = False
    # They are excluded first, so that their copies do not count.
    other_names: frozenset[str] = frozenset()


class CopiesVerified(_Item, frozen=True):
    request: "VerifyCopies"
    is_intact: bool


class EnrolmentDecided(_Item, frozen=True):
    """The registrar's enrolments, revocations and withdrawals."""

    records: Sequence[Record]


class PauseRequested(_Item, frozen=True):
    is_paused: bool


class DomainRequested(_Item, frozen=True):
    clinics: Sequence[str]
    # None restores the clinics' own declarations.
    domain: str | None


class RoundRequested(_Item, frozen=True):
    """It does not outlive the epoch, so the driver repeats it until `round` has opened."""

    round: int


class ReleaseRequested(_Item, frozen=True):
    name: str


class ReleaseDeletionRequested(_Item, frozen=True):
    name: str


class PromotionRequested(_Item, frozen=True):
    name: str
    # Empty for all clinics.
    clinics: Sequence[str]
    is_forced: bool = False


class RollbackRequested(_Item, frozen=True):
    """`target` is a round's number or a release's name. Without `Recorded` in the answer, the rollback has to
    wait: no round opens for `delay_s`, within which the driver repeats the event."""

    target: int | str
    delay_s: float = 0.0
    # By the items of `list_legacy_targets`.
    norm_histories: dict[tuple[int, int], NormHistory] = {}
    # The clinics that have answered since the request began. With None, every lease is trusted.
    confirmed: frozenset[str] | None = None
    # The answers to `RequestConversions`.
    conversions: Sequence[Conversion] = ()


class ReplacementRequested(_Item, frozen=True):
    """It is repeated like `RollbackRequested`. Meanwhile, rounds open only to merge saved contributions."""

    model: ModelDescription
    delay_s: float = 0.0
    conversions: Sequence[Conversion] = ()


class Attributed(_Item, frozen=True):
    """The operator's records that `event` causes name `actor`, the time and `reason`."""

    event: "OperatorEvent | RevocationRequested"
    actor: str
    reason: str = ""


OperatorEvent = (
    EnrolmentDecided
    | PauseRequested
    | DomainRequested
    | RoundRequested
    | ReleaseRequested
    | ReleaseDeletionRequested
    | PromotionRequested
    | RollbackRequested
    | ReplacementRequested
)
Event = (
    SessionOpened
    | SessionClosed
    | LivenessChanged
    | MessagesReceived
    | Tick
    | ClockStepped
    | Flush
    | HistoryRead
    | SavedCountsRead
    | CohortsDecided
    | RevocationRequested
    | CopiesVerified
    | TokenLevelChanged
    | FramesDelayed
    | SharedSampleSized
    | SharedWeightsComputed
    | SharedStepEnded
    | ProblemFound
    | Attributed
    | OperatorEvent
)


# Effects.


class Commit(_Item, frozen=True):
    """Commit the output's records, and only then send its messages and publish `closed_round`."""

    output: Output
    closed_round: RoundResult | None
    # The next `Flush` is due at once.
    has_further_work: bool = False


class DecideCohorts(_Item, frozen=True):
    """Run the matcher, and answer with `CohortsDecided`, which closes the round."""

    round: int
    cohorts: Cohorts
    # None after a round without training, whose cohorts stay as they are.
    reports: dict[str, MatchReport] | None


class ReadHistory(_Item, frozen=True):
    """Look `key` up in the committed history up to `max_sequence`, and answer with `HistoryRead`."""

    request_id: int
    key: str
    max_sequence: int
    # Whether every record with the key is needed, rather than the save of one identity.
    lists_records: bool = False


class CollectSharedUpdate(_Item, frozen=True):
    """A sampled clinic has offered its update, or with None has declined."""

    clinic: str
    offer: SharedOffer | None


class PlaceSharedWeights(_Item, frozen=True):
    """The answer to `SharedWeightsComputed`: store them on two of these peers, in this order."""

    candidates: Sequence[Peer]


class ConfirmHolders(_Item, frozen=True):
    """A rollback waits only for these clinics to answer, because an idle lease outlasts a failure."""

    names: frozenset[str]
    # The holders of each version that one of `names` holds. Other clinics must reach one of each group.
    groups: frozenset[tuple[str, ...]] = frozenset()


class RequestConversions(_Item, frozen=True):
    """A change of the model waits until two of `clinics` have answered `call`, preferably the first ones."""

    call: ConvertVersions
    clinics: Sequence[str]


class VerifyCopies(_Item, frozen=True):
    """`holder` is to read and hash these blobs, which the departing `clinic` holds too."""

    clinic: str
    holder: str
    digests: tuple[str, ...]


class Recorded(_Item, frozen=True):
    """The records of an operator's event, with their sequences. The next `Commit` includes them."""

    records: Sequence[tuple[int, Record]]


Effect = (
    Commit
    | DecideCohorts
    | ReadHistory
    | CollectSharedUpdate
    | PlaceSharedWeights
    | ConfirmHolders
    | RequestConversions
    | VerifyCopies
    | Recorded
)
