"""Requests between peers, and the transfer priorities that they carry."""

import enum
from typing import Annotated, Final

import msgspec

from peermoe.blobs.access import PUBLIC, AccessKey
from peermoe.blobs.plan import SumNode
from peermoe.blobs.store import Digest, Pin
from peermoe.masking.shares import ShareIndex
from peermoe.transport.endpoint import Peer
from peermoe.transport.frames import BACKGROUND_PRIORITY

Count = Annotated[int, msgspec.Meta(ge=0)]
PriorityValue = Annotated[int, msgspec.Meta(ge=1, le=255)]


class Priority(enum.IntEnum):
    """Lower goes first. A round's uploads take UPLOAD plus their rank in the common order."""

    MERGE = 1
    FOREGROUND = 2
    UPLOAD = 10
    SHARED_UPDATE = 100
    REPAIR = BACKGROUND_PRIORITY
    BACKLOG = 180
    REFRESH = 200


class Sources(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Where to get a blob. Each relay fetches it on demand from the sources behind it."""

    relays: tuple[Peer, ...] = ()
    holders: tuple[Peer, ...] = ()


class _Request(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Fetch(_Request, frozen=True, gc=False):
    """Answered with the bytes from `offset` on. Without `upstream`, only a blob on offer is served."""

    digest: Digest
    size: Count
    offset: Count
    priority: PriorityValue
    upstream: Sources | None
    access_key: AccessKey = PUBLIC


class OfferedBlob(msgspec.Struct, frozen=True, array_like=True):
    pin: Pin
    size: Count
    # The flow that follows the request. With 0 the holder pulls the blob over the same connection.
    push_id: Annotated[int, msgspec.Meta(ge=0, le=0xFFFFFFFF)] = 0
    access_key: AccessKey = PUBLIC
    # Of a masked contribution, for a holder that the ledger has assigned a share. They are not forwarded.
    seeds: dict[ShareIndex, bytes] = {}


class Store(_Request, frozen=True):
    """Hold `blobs`, and stream them on to `forward_count` of `candidates`. The answer awaits one of them."""

    blobs: Annotated[list[OfferedBlob], msgspec.Meta(max_length=3)]
    candidates: Annotated[list[Peer], msgspec.Meta(max_length=8)]
    forward_count: Annotated[int, msgspec.Meta(ge=0, le=2)]
    priority: PriorityValue
    # Of a masked contribution, by candidate. A substitute with the same share is preferred.
    share_indices: dict[str, ShareIndex] = {}


class Stored(msgspec.Struct, frozen=True, array_like=True):
    holders: list[str]


# A holder's notification to an author, whose upload it has queued. A second upload would only add load.
BUSY_NOTIFICATION: Final = "busy"


class Reduce(_Request, frozen=True):
    """Compute and offer the node's sum."""

    node: SumNode
    # Whether another reducer is asked at the same time, so that the reply should not have a large sum.
    is_redundant: bool = False


class SumSeeds(_Request, frozen=True):
    """Answered with a `PartialSum`: the responder's part of the batch's masks that the caller lacks."""

    node: SumNode
    responders: list[str]


class PartialSum(msgspec.Struct, frozen=True, array_like=True):
    digest: Digest
    size: Count
    # A small sum itself, which saves the round trip of a `Fetch`.
    data: memoryview | None = None
