"""What enters the coordinator's core, and the effects that it asks its driver to perform."""

from collections.abc import Sequence

import msgspec

from peermoe.coordinator.core.outbox import Output as Output
from peermoe.ledger.records import ModelDescription, Record
from peermoe.ledger.saved_counts import SavedCounts
from peermoe.matching.protocol import Cohorts, MatchReport, Move, Split
from peermoe.protocol.control import ClinicMessage, Conversion, ConvertVersions, Hello, SharedOffer
from peermoe.protocol.reports import RoundResult
from peermoe.transport.endpoint import Peer


class Event(msgspec.Struct, frozen=True):
    """An input of `CoordinatorMachine.step`."""


# Events of sessions and of the driver's loop.


class SessionOpened(Event, frozen=True):
    """The session replaces the clinic's earlier one, whose `Held` reports are discarded."""

    clinic: str
    key: str
    hello: Hello


class SessionClosed(Event, frozen=True):
    clinic: str


class LivenessChanged(Event, frozen=True):
    clinic: str
    is_live: bool


class MessagesReceived(Event, frozen=True):
    """The messages of one or more frames."""

    clinic: str
    messages: Sequence[ClinicMessage]


class Tick(Event, frozen=True):
    """Only time has passed. A gap between two events counts as a pause of the process."""


class ClockStepped(Event, frozen=True):
    """The wall clock was set, or the machine was suspended."""

    wall_clock_offset: float


class Flush(Event, frozen=True):
    """Advance the timers. Answered with `Commit`. The commits must complete in order."""


# Events that answer an effect, or report the shared reducer's progress.


class SavedCountsRead(Event, frozen=True):
    """The trainers' saves in the rounds before this epoch."""

    counts: SavedCounts


class CohortsDecided(Event, frozen=True):
    changes: Sequence[Split | Move]


class FramesDelayed(Event, frozen=True):
    """Commits or messages have waited for the byte limiter, which makes no clinic late."""

    delay_s: float


class TokenLevelChanged(Event, frozen=True):
    # Whether the byte limiter has room for repair that can wait.
    allows_repair: bool


class SharedSampleSized(Event, frozen=True):
    """With None, no training round opens until the size is known."""

    size: int | None


class SharedWeightsComputed(Event, frozen=True):
    """The weights commit once two live peers hold them, while `round` is open on `parent_version`."""

    round: int
    parent_version: int
    digest: str


class SharedStepEnded(Event, frozen=True):
    """The round no longer waits for the shared parts."""


class ProblemFound(Event, frozen=True):
    code: str
    clinic: str | None = None
    message: str = ""


class OperatorEvent(Event, frozen=True):
    """It is answered with `Recorded`, or raises RefusalError."""


class RevocationRequested(OperatorEvent, frozen=True):
    """Without `Recorded` in the answer, the clinic is excluded from everything but the repair of its last
    copies. The core completes the revocation, and a repeat of the event returns its record."""

    name: str
    keeps_contributions: bool = False
    discards_copies: bool = False
    # They are excluded first, so that their copies do not count.
    other_names: frozenset[str] = frozenset()


class CopiesVerified(Event, frozen=True):
    request: "VerifyCopies"
    is_intact: bool


class EnrolmentDecided(OperatorEvent, frozen=True):
    """The registrar's enrolments, revocations and withdrawals."""

    records: Sequence[Record]


class PauseRequested(OperatorEvent, frozen=True):
    is_paused: bool


class DomainRequested(OperatorEvent, frozen=True):
    clinics: Sequence[str]
    # None restores the clinics' own declarations.
    domain: str | None


class RoundRequested(OperatorEvent, frozen=True):
    """It does not outlive the epoch, so the driver repeats it until `round` has opened."""

    round: int


class ReleaseRequested(OperatorEvent, frozen=True):
    name: str


class ReleaseDeletionRequested(OperatorEvent, frozen=True):
    name: str


class PromotionRequested(OperatorEvent, frozen=True):
    name: str
    # Empty for all clinics.
    clinics: Sequence[str]
    is_forced: bool = False


class RollbackRequested(OperatorEvent, frozen=True):
    """`target` is a round's number or a release's name. Without `Recorded` in the answer, the rollback has to
    wait: no round opens for `delay_s`, within which the driver repeats the event."""

    target: int | str
    delay_s: float = 0.0
    # The clinics that have answered since the request began. With None, every lease is trusted.
    confirmed: frozenset[str] | None = None
    # The answers to `RequestConversions`.
    conversions: Sequence[Conversion] = ()


class ReplacementRequested(OperatorEvent, frozen=True):
    """It is repeated like `RollbackRequested`. Meanwhile, rounds open only to merge saved contributions."""

    model: ModelDescription
    delay_s: float = 0.0
    conversions: Sequence[Conversion] = ()


class Attributed(Event, frozen=True):
    """The operator's records that `event` causes name `actor`, the time and `reason`."""

    event: OperatorEvent
    actor: str
    reason: str = ""


class Effect(msgspec.Struct, frozen=True):
    """An output of `CoordinatorMachine.step`."""


class Commit(Effect, frozen=True):
    """Commit the output's records, and only then send its messages and publish `closed_round`."""

    output: Output
    closed_round: RoundResult | None
    # The next `Flush` is due at once.
    has_further_work: bool = False


class DecideCohorts(Effect, frozen=True):
    """Run the matcher, and answer with `CohortsDecided`, which closes the round."""

    round: int
    cohorts: Cohorts
    # None after a round without training, whose cohorts stay as they are.
    reports: dict[str, MatchReport] | None


class CollectSharedUpdate(Effect, frozen=True):
    """A sampled clinic has offered its update, or with None has declined."""

    clinic: str
    offer: SharedOffer | None


class PlaceSharedWeights(Effect, frozen=True):
    """The answer to `SharedWeightsComputed`: store them on two of these peers, in this order."""

    candidates: Sequence[Peer]


class ConfirmHolders(Effect, frozen=True):
    """A rollback waits only for these clinics to answer, because an idle lease outlasts a failure."""

    names: frozenset[str]
    # The holders of each version that one of `names` holds. Other clinics must reach one of each group.
    groups: frozenset[tuple[str, ...]] = frozenset()


class RequestConversions(Effect, frozen=True):
    """A change of the model waits until two of `clinics` have answered `call`, preferably the first ones."""

    call: ConvertVersions
    clinics: Sequence[str]


class VerifyCopies(Effect, frozen=True):
    """`holder` is to read and hash these blobs, which the departing `clinic` holds too."""

    clinic: str
    holder: str
    digests: tuple[str, ...]


class Recorded(Effect, frozen=True):
    """The records of an operator's event, with their sequences. The next `Commit` includes them."""

    records: Sequence[tuple[int, Record]]
