"""Messages about a clinic's connection to a coordinator, as opposed to its session.

Each is a notification of its own. It is a MessagePack map, and a frame of session messages is an array.
"""

from typing import Annotated

import msgspec
import zstandard

from peermoe.http_api.tokens import TokenSet


class _LinkMessage(msgspec.Struct, frozen=True, tag=True):
    pass


class Connected(_LinkMessage, frozen=True):
    """A clinic's first message. Answered with `Active` once this coordinator has an epoch."""


class OpenSession(_LinkMessage, frozen=True):
    # The frame of session messages with the Hello, compressed by Zstandard.
    frame: bytes
    # The cost of earlier connections and attempts, which this coordinator's meter may not have seen.
    unmetered_bytes: Annotated[int, msgspec.Meta(ge=0, le=1 << 40)]


class Active(_LinkMessage, frozen=True):
    """The clinic opens its session with the coordinator of the highest epoch."""

    epoch: int


class CompressedFrame(_LinkMessage, frozen=True):
    """A frame of the session's messages, compressed by Zstandard."""

    frame: bytes


class RequestTokens(_LinkMessage, frozen=True):
    # The cost of the messages that wait for tokens.
    waiting_bytes: int = 0


class Tokens(_LinkMessage, frozen=True):
    """Bytes for requests. 0 means that the bucket has none, and that another `Tokens` follows later."""

    byte_count: int


class ReportReconnects(_LinkMessage, frozen=True):
    """Connections have opened since `OpenSession`. The witness of a revoked clinic sends this too."""

    unmetered_bytes: Annotated[int, msgspec.Meta(ge=0, le=1 << 40)]


class ResetReconnectLimit(_LinkMessage, frozen=True):
    """The token bucket has covered these nodes' reconnections. A clinic forwards this to the standbys."""

    names: list[str]
    period_s: Annotated[float, msgspec.Meta(gt=0)]
    scale: Annotated[float, msgspec.Meta(gt=0, le=1)]
    clinic_count: Annotated[int, msgspec.Meta(ge=1)]
    # Whether the bucket may not cover another restart.
    is_low: bool


class LedgerOutage(_LinkMessage, frozen=True):
    """This coordinator has known of no working ledger for long, so probes slow down. 0 ends that."""

    duration_s: Annotated[float, msgspec.Meta(ge=0)]


class ApiTokens(_LinkMessage, frozen=True):
    """The ledger's record of the clinic's API tokens. Unless it is empty, this precedes each Welcome."""

    token_set: TokenSet


class ImportApiTokens(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """A clinic's call with its file, answered with `ApiTokens` once that is committed."""

    token_set: TokenSet


WitnessLinkMessage = ReportReconnects | ResetReconnectLimit
ClinicLinkMessage = Connected | OpenSession | CompressedFrame | RequestTokens | WitnessLinkMessage
CoordinatorLinkMessage = Active | CompressedFrame | Tokens | ResetReconnectLimit | LedgerOutage | ApiTokens


def is_link_message(body: bytes) -> bool:
    return body[:1] >= b"\x80" and body[:1] <= b"\x8f"


def compress_frame(messages: object) -> bytes:
    """For frames that are mostly hexadecimal digests and repeated names."""
    return zstandard.compress(msgspec.msgpack.encode(messages), 1)


def decompress_frame(frame: bytes, max_bytes: int) -> bytes:
    try:
        # The reader stops at the limit, and a truncated frame fails to decode.
        return zstandard.ZstdDecompressor().stream_reader(frame).read(max_bytes)
    except zstandard.ZstdError as error:
        raise msgspec.DecodeError(str(error)) from error
