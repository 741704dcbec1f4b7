"""What goes into the refresh core, and what comes out."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from peermoe.errors import RefusalError
from peermoe.protocol.control import ClinicMessage, Head, Heads
from peermoe.serving.updates import Update


class Welcomed(NamedTuple):
    min_versions: dict[int, int]


class RoundStarted(NamedTuple):
    # In the order of their downloads.
    experts: Sequence[int]
    # Those that the next round trains.
    upcoming_experts: Collection[int]


class RoundClosed(NamedTuple):
    round_number: int


class ExpertFollowed(NamedTuple):
    expert: int


class ReaderWaiting(NamedTuple):
    # They stay urgent until the matching ReaderFinished.
    urgent_experts: Collection[int]


class ReaderFinished(NamedTuple):
    urgent_experts: Collection[int]


class PrefetchRequested(NamedTuple):
    head: Head
    priority: int


class UpdateFinished(NamedTuple):
    update: Update
    error: RefusalError | None


class PackageLost(NamedTuple):
    expert: int


class Flush(NamedTuple):
    """Follows each batch of other events, and the core's `wake_at`. Only it starts updates."""

    is_uploading: bool = False


Event = (
    Welcomed
    | Heads
    | RoundStarted
    | RoundClosed
    | ExpertFollowed
    | ReaderWaiting
    | ReaderFinished
    | PrefetchRequested
    | UpdateFinished
    | PackageLost
    | Flush
)


class RaisePriority(NamedTuple):
    update: Update


class HoldSteps(NamedTuple):
    """Download the steps of `update` now, and keep them for the expert's next update."""

    update: Update


class SendMessage(NamedTuple):
    message: ClinicMessage
    delay_s: float = 0.0


class ReportProblem(NamedTuple):
    code: str
    message: str


class ReportUnavailable(NamedTuple):
    expert: int


class LoadTensors(NamedTuple):
    experts: Sequence[int]


# An Update is to be started, and ends with UpdateFinished.
Effect = Update | RaisePriority | HoldSteps | SendMessage | ReportProblem | ReportUnavailable | LoadTensors
