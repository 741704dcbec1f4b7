"""The wire format of a connection: a header, then a body."""

import struct
from typing import Annotated, Final

import msgspec

PROTOCOL_VERSION: Final = 7

# Body length, kind, priority, and the id of a call or flow.
HEADER: Final = struct.Struct("<IBBI")
# Set in the id of a flow that its sender started. Any other id was chosen by the node that made the request.
PUSH_BIT: Final = 1 << 31

CONTROL_PRIORITY: Final = 0
# From this priority on, a flow is not urgent: no round waits for it, so it suspends no other flow.
NON_URGENT_PRIORITY: Final = 110
# From this priority on, a flow yields the receiver's downlink to the receiver's more urgent downloads.
BACKGROUND_PRIORITY: Final = 150
LOWEST_PRIORITY: Final = 255


class Kind:
    """Plain integers, because reading an enumeration's member costs as much as parsing a header."""

    GREETING = 0
    REJECTION = 1
    PING = 2
    PONG = 3
    # The limiter's. The id is a byte count, and the priority a `limiter.Priority`.
    TOKEN_REQUEST = 4
    TOKENS = 5
    # The frames from here on keep their order, and wait for the limiter. The body of the next one that is not
    # a fragment starts with those of the fragments.
    FRAGMENT = 6
    NOTIFICATION = 7
    REQUEST = 8
    RESPONSE = 9
    # Ends a call, or a flow before its last byte.
    REFUSAL = 10
    # From a flow's receiver: stop the flow; raise its priority; suspend all flows above a priority value.
    CANCEL = 11
    PRIORITY = 12
    LIMIT = 13
    DATA = 14
    LAST_DATA = 15


class Greeting(msgspec.Struct, frozen=True, array_like=True):
    protocol_version: int
    network: str
    # The sender's bandwidth cap, which its peers observe.
    downlink_bytes_per_s: Annotated[float, msgspec.Meta(gt=0)] | None
    # Its declared downlink, which is only a first estimate. 0 if it is unknown.
    downlink_kbps: Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)] = 0
