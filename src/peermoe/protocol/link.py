"""Messages about a clinic's connection to a coordinator, as opposed to its session.

Each is a notification of its own. It is a MessagePack map, and a frame of session messages is an array.
"""

from typing import Annotated

import msgspec

from peermoe.ledger.records import NetworkCreated
from peermoe.model.layout import ModelLayout

# Three handshakes, within these shares of one clinic's part of the allowance.
DEBT_BYTES = 16 << 10
_MIN_DEBT_SHARE, _MAX_DEBT_SHARE = 0.025, 0.08


class _LinkMessage(msgspec.Struct, frozen=True, tag=True):
    pass


class Connected(_LinkMessage, frozen=True):
    """A clinic's first message. Answered with `Active` once this coordinator has an epoch."""


class Compressed(_LinkMessage, frozen=True):
    """A frame of session messages, compressed by Zstandard."""

    frame: bytes


class RequestCredit(_LinkMessage, frozen=True):
    pass


class RequestSettlement(_LinkMessage, frozen=True):
    """Asks the coordinator to charge the bytes of this reconnection to its allowance."""

    # The cost of earlier connections and attempts, which this coordinator's meter has not seen.
    unmetered_bytes: Annotated[int, msgspec.Meta(ge=0, le=1 << 40)]


class Active(_LinkMessage, frozen=True):
    """The clinic opens its session with the coordinator of the highest epoch."""

    epoch: int


class Credit(_LinkMessage, frozen=True):
    """Bytes for requests. 0 means that the allowance is used up, and that another `Credit` follows later."""

    byte_count: int


class Settlement(_LinkMessage, frozen=True):
    """If the allowance had no room for the reconnection, another `Settlement` follows later."""

    is_settled: bool
    period_s: float


ClinicLinkMessage = Connected | Compressed | RequestCredit | RequestSettlement
CoordinatorLinkMessage = Active | Credit | Settlement


def compute_max_debt_bytes(genesis: NetworkCreated) -> int:
    """A clinic dials only while its unsettled bytes are within this limit. As many expire in a period."""
    clinic_bytes = genesis.allowance_share * 2 * ModelLayout(genesis.model).model_bytes
    return max(int(min(max(DEBT_BYTES, _MIN_DEBT_SHARE * clinic_bytes), _MAX_DEBT_SHARE * clinic_bytes)), 1)


def is_link_message(body: bytes) -> bool:
    return body[:1] >= b"\x80" and body[:1] <= b"\x8f"
