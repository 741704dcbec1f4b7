"""The history file: one JSON event a line. Times are seconds on the recorder's monotonic clock."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any, BinaryIO, TypeVar

import msgspec
from blake3 import blake3

from peermoe.errors import InputError

FORMAT_VERSION = 1
NO_RESPONSE = 0  # the status of a request that timed out or lost its connection
Record = dict[str, Any]


class Event(msgspec.Struct, tag=True, tag_field="event", kw_only=True, omit_defaults=True):
    pass


class Header(Event):
    format_version: int
    clinic_count: int
    seed: int


class Exchange(Event, kw_only=True):
    """One request to a clinic and its response."""

    clinic: str
    start_s: float
    end_s: float
    status: int
    error: str | None = None


class ExpertRead(Exchange, kw_only=True):
    expert: int
    min_version: int | None = None
    version: int | None = None
    digest: str | None = None
    body_digest: str | None = None  # set when the weights were read


class Prediction(Exchange, kw_only=True):
    min_versions: dict[int, int]
    versions: list[tuple[int, int]]  # (expert, version)
    promotion: int | None = None  # the version of an answer from the channel `approved`


class Tracer(msgspec.Struct, frozen=True):
    """A contribution whose delta is determined by `seed`, `slot` and `amplitude`."""

    clinic: str
    expert: int
    base_version: int
    base_digest: str
    example_count: int
    seed: int
    slot: int
    amplitude: float
    is_malformed: bool = False
    # With faint noise outside the slots, no encoding can make it smaller than a dense contribution.
    is_dense: bool = False

    @property
    def identity(self) -> tuple[str, int, int]:
        return self.clinic, self.expert, self.base_version


class Receipt(msgspec.Struct):
    contribution_id: str
    holders: list[str]
    sequence: int


class Submission(Exchange, kw_only=True):
    tracer: Tracer
    receipt: Receipt | None = None


class WeightSample(Event):
    """The tracer slots of one served version, as little-endian float32."""

    expert: int
    version: int
    element_count: int
    values: bytes


class TrainingSample(Event):
    """The traced rows of one served version of the traced model, as little-endian float32."""

    expert: int
    version: int
    values: bytes


class LedgerPage(Event):
    """A ledger page. Its first `repeated_count` records were shown before and are stored as a digest."""

    start_s: float
    end_s: float
    start_index: int
    repeated_count: int
    repeated_digest: str
    new_records: list[Record]


class HoldingProbe(Event):
    """One /v1/blobs response, reduced to the sequences of the records that name this clinic as a holder."""

    clinic: str
    end_s: float
    listed: list[int]
    missing: list[int]


class TrafficSample(Event):
    time_s: float
    round: int
    epoch: int
    record_count: int
    full_model_exchange_bytes: int
    metered_bytes: int
    # The outside counts just before and just after the meter was read.
    outside_bytes: int | None = None
    later_outside_bytes: int | None = None
    # The outside count of all coordinators, which continues across epochs.
    total_outside_bytes: int | None = None
    # The time that has one allowance while no round closes.
    period_s: float | None = None


class Delivery(Event):
    """The last version that an author served, unprompted, while the recorder waited for `merged_version`."""

    clinic: str
    expert: int
    merged_version: int
    served_version: int


class Footer(Event):
    """Recording is complete. Contributions saved up to `cutoff_sequence` were given time to merge."""

    cutoff_sequence: int
    is_ledger_reread: bool


AnyEvent = (
    Header
    | ExpertRead
    | Prediction
    | Submission
    | WeightSample
    | TrainingSample
    | LedgerPage
    | HoldingProbe
    | TrafficSample
    | Delivery
    | Footer
)
EventType = TypeVar("EventType", bound=Event)


def hash_records(records: list[Record]) -> str:
    return blake3(msgspec.json.encode(records, order="sorted")).hexdigest()


def select_events(events: Iterable[Event], event_type: type[EventType]) -> list[EventType]:
    return [event for event in events if isinstance(event, event_type)]


def write_event(file: BinaryIO, event: Event) -> None:
    file.write(msgspec.json.encode(event) + b"\n")


def read_history(path: Path) -> list[Event]:
    decoder: msgspec.json.Decoder[Event] = msgspec.json.Decoder(AnyEvent)
    events: list[Event] = []
    try:
        with path.open("rb") as file:
            for line in file:
                events.append(decoder.decode(line))
                if not isinstance(events[0], Header) or events[0].format_version != FORMAT_VERSION:
                    raise InputError(f"{path} does not start with a header of format {FORMAT_VERSION}")
    except OSError as error:
        raise InputError(f"Cannot read the history {path}: {error.strerror}") from error
    except msgspec.DecodeError as error:
        raise InputError(f"{path}, line {len(events) + 1}, is not a history event: {error}") from error
    if not events:
        raise InputError(f"The history {path} is empty")
    return events
