"""Messages about a clinic's connection to a coordinator, as opposed to its session.

Each is a notification of its own. It is a MessagePack map, and a frame of session messages is an array.
"""

import msgspec
import zstandard

from peermoe.http_api.tokens import TokenSet
from peermoe.ledger.losses import Evidence

# Only the event loop's thread uses them. Creating one costs more than a frame does.
_COMPRESSOR, _DECOMPRESSOR = zstandard.ZstdCompressor(1), zstandard.ZstdDecompressor()


class _LinkMessage(msgspec.Struct, frozen=True, tag=True):
    pass


class Connected(_LinkMessage, frozen=True):
    """A clinic's first message. Answered with `Active` once this coordinator has an epoch."""

    evidence: Evidence = Evidence()


class Active(_LinkMessage, frozen=True):
    """The clinic opens its session with the coordinator of the highest epoch."""

    epoch: int
    # How many more epochs would get a grant of tokens now.
    grant_count: int = 0


class Standby(_LinkMessage, frozen=True):
    """The answer to `Connected` while another coordinator is active."""


class CompressedFrame(_LinkMessage, frozen=True):
    """A frame of the session's messages, compressed by Zstandard."""

    frame: bytes


class HeldPage(_LinkMessage, frozen=True):
    """A compressed list of reports that belong to the Hello of the next `OpenSession`."""

    frame: bytes


class OpenSession(_LinkMessage, frozen=True):
    """The clinic's answer to `Active`: a compressed `ShortHello`."""

    frame: bytes


class RequestDigests(_LinkMessage, frozen=True):
    """The indices of the `ShortHello`'s prefixes that the ledger lacks. Answered with `Digests`."""

    indices: list[int]


class Digests(_LinkMessage, frozen=True):
    """A compressed list."""

    frame: bytes


class ApiTokens(_LinkMessage, frozen=True):
    """The ledger's record of the clinic's API tokens. Unless it is empty, this precedes each Welcome."""

    token_set: TokenSet


class ImportApiTokens(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """A clinic's call with its file, answered with `ApiTokens` once that is committed."""

    token_set: TokenSet


ClinicLinkMessage = Connected | HeldPage | OpenSession | Digests | CompressedFrame
CoordinatorLinkMessage = Active | Standby | RequestDigests | CompressedFrame | ApiTokens


def is_link_message(body: bytes) -> bool:
    return b"\x80" <= body[:1] <= b"\x8f"


def compress_frame(messages: object) -> bytes:
    """For frames that are mostly hexadecimal digests and repeated names."""
    return _COMPRESSOR.compress(msgspec.msgpack.encode(messages))


def decompress_frame(frame: bytes, max_bytes: int) -> bytes:
    try:
        if not 0 <= (size := zstandard.frame_content_size(frame)) <= max_bytes:
            raise msgspec.DecodeError(f"the frame's content size is {size}; expected 0 to {max_bytes} bytes")
        return _DECOMPRESSOR.decompress(frame)
    except zstandard.ZstdError as error:
        raise msgspec.DecodeError(str(error)) from error
