"""Places blobs on holders: one upload, which the first holder streams on to the others."""

import asyncio
import contextlib
import logging
import weakref
from collections.abc import Mapping, Sequence

from peermoe.blobs.access import compute_access_key
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import OfferedBlob, Priority, Store, Stored
from peermoe.blobs.plan import MAX_SMALL_CONTRIBUTION_BYTES
from peermoe.blobs.store import Pin
from peermoe.data.links import spread_domains
from peermoe.errors import RefusalError
from peermoe.masking.contribution import is_masked
from peermoe.masking.shares import Seeds
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Peer

logger = logging.getLogger(__name__)

# Sending this much again takes about as long on a 10 Mbps uplink as the round trip of a pull.
_MAX_REPEATED_PUSH_BYTES = 64 << 10
# A peer refuses requests once it has 1,024 requests and flows of one connection.
_MAX_REQUEST_COUNT = 256

_request_slots: weakref.WeakKeyDictionary[Connection, asyncio.Semaphore] = weakref.WeakKeyDictionary()


async def place_blobs(
    exchange: BlobExchange,
    offers: Mapping[Pin, Offer],
    candidates: Sequence[Peer],
    holder_count: int,
    share_indices: dict[str, int] | None = None,
) -> list[str]:
    """Return the names of the peers that now hold all of `offers`: `holder_count`, unless too many failed.

    The candidate after a stalled one resumes from whatever that one streamed to it. `share_indices` has the
    candidates' key shares, if the blob is masked.
    """
    holders: list[str] = []
    shares = {name: str(index) for name, index in (share_indices or {}).items()}
    is_small = all(offer.transfer.size <= MAX_SMALL_CONTRIBUTION_BYTES for offer in offers.values())
    # With a third share, a batch opens although one holder is paused.
    has_third_copy = holder_count > 1 and all(
        pin.clinic and (is_small or is_masked(offer.transfer.data)) for pin, offer in offers.items()
    )
    # A second late candidate suggests overload, so only a stall ends the call to it.
    has_failed_over = False
    for index, peer in enumerate(candidates):
        if len(holders) >= holder_count:
            break
        if peer.name in holders:
            continue
        remaining = [other for other in candidates[index + 1 :] if other.name not in holders]
        # The copies go to the other shares, whichever candidate is first.
        remaining = spread_domains([peer, *remaining], lambda other: shares.get(other.name))[1:]
        forward_count = 1 + has_third_copy if holder_count - len(holders) > 1 else 0
        has_substitute = shares.get(peer.name, "") in (shares.get(other.name) for other in remaining)
        # A further copy costs a holder little, but an author only if it is small.
        is_replaceable = has_substitute and (holder_count == 1 or is_small) and not has_failed_over
        try:
            connection = await exchange.endpoint.connect_peer(peer)
            async with _get_request_slots(connection):
                stored = await request_store(
                    exchange,
                    connection,
                    offers,
                    remaining,
                    forward_count,
                    share_indices,
                    is_replaceable=is_replaceable,
                )
        except (ConnectionError, RefusalError) as error:
            logger.info("%s did not store a blob: %s", peer.name, error)
            has_failed_over = True
        else:
            holders += [name for name in stored if name not in holders]
    return holders


async def request_store(
    exchange: BlobExchange,
    connection: Connection,
    offers: Mapping[Pin, Offer],
    candidates: Sequence[Peer] = (),
    forward_count: int = 0,
    share_indices: dict[str, int] | None = None,
    seeds: Seeds | None = None,
    is_replaceable: bool = False,
) -> list[str]:
    blobs, pushes = [], []
    with contextlib.ExitStack() as stack:
        for pin, offer in offers.items():
            stack.enter_context(exchange.offer_blob(offer))
            stack.callback(offer.abort_flows, lambda other: other is connection)
            transfer, offer.requested_holder, push_id = offer.transfer, connection, 0
            if pin.clinic and not transfer.access_key:
                transfer.access_key = compute_access_key(transfer.data)
            # The target of a retry or a repair may have part or all of the blob, so it pulls what it lacks.
            is_resumable = offer.served_bytes and transfer.size > _MAX_REPEATED_PUSH_BYTES
            if not (is_resumable or transfer.error) and offer.priority < Priority.REPAIR:
                pushes.append((offer, push_id := connection.allocate_push_id()))
            blobs.append(OfferedBlob(pin, transfer.size, push_id, transfer.access_key, seeds or {}))
        priority = min(offer.priority for offer in offers.values())
        request = Store(blobs, [], 0, priority)
        if forward_count:
            request = Store(blobs, list(candidates), forward_count, priority, share_indices or {})
        response = connection.start_call(request, is_replaceable=is_replaceable)
        for offer, push_id in pushes:
            connection.push_data(push_id, offer.start_flow(connection, 0))
        return connection.decode_response(await response, Stored).holders


def _get_request_slots(connection: Connection) -> asyncio.Semaphore:
    if (slots := _request_slots.get(connection)) is None:
        slots = _request_slots[connection] = asyncio.Semaphore(_MAX_REQUEST_COUNT)
    return slots
