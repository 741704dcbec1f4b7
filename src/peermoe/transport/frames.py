"""The wire format of a connection: a header, then a body."""

import enum
import struct
from typing import Annotated, Final

import msgspec

PROTOCOL_VERSION: Final = 4

# Body length, kind, priority, and the id of a call or flow.
HEADER: Final = struct.Struct("<IBBI")
# Set in the id of a flow that its sender started. Any other id was chosen by the node that made the request.
PUSH_BIT: Final = 1 << 31

CONTROL_PRIORITY: Final = 0
# From this priority on, a flow is not urgent: no round waits for it, so it suspends no other flow.
NON_URGENT_PRIORITY: Final = 110
# From this priority on, a flow yields the receiver's downlink to the receiver's more urgent downloads.
BACKGROUND_PRIORITY: Final = 150
# From this priority on, its acknowledgements also yield the receiver's uplink to a long, urgent upload.
DEFERRABLE_PRIORITY: Final = 200
LOWEST_PRIORITY: Final = 255


class Kind(enum.IntEnum):
    GREETING = 0
    REJECTION = 1
    PING = 2
    PONG = 3
    NOTIFICATION = 4
    REQUEST = 5
    RESPONSE = 6
    # Ends a call, or a flow before its last byte.
    REFUSAL = 7
    # From a flow's receiver: stop the flow; raise its priority; suspend all flows above a priority value.
    CANCEL = 8
    PRIORITY = 9
    LIMIT = 10
    DATA = 11
    LAST_DATA = 12


class Greeting(msgspec.Struct, frozen=True, array_like=True):
    protocol_version: int
    network: str
    # The sender's bandwidth cap, which its peers observe.
    downlink_bytes_per_s: Annotated[float, msgspec.Meta(gt=0)] | None
