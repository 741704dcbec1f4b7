"""Messages about a clinic's connection to a coordinator, as opposed to its session.

Each is a notification of its own. It is a MessagePack map, and a frame of session messages is an array.
"""

import msgspec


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


class Active(_LinkMessage, frozen=True):
    """The clinic opens its session with the coordinator of the highest epoch."""

    epoch: int


class Credit(_LinkMessage, frozen=True):
    """Bytes for requests. 0 means that the allowance is used up, and that another `Credit` follows later."""

    byte_count: int


class Settlement(_LinkMessage, frozen=True):
    """If the allowance had no room for the reconnection, another `Settlement` follows later."""

    is_settled: bool
    # The clinic dials only while its unsettled bytes are within this limit. As many expire in a period.
    max_debt_bytes: int
    period_s: float


ClinicLinkMessage = Connected | Compressed | RequestCredit | RequestSettlement
CoordinatorLinkMessage = Active | Credit | Settlement


def is_link_message(body: bytes) -> bool:
    return body[:1] >= b"\x80" and body[:1] <= b"\x8f"
