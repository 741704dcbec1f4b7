"""Places blobs on holders: one upload, which the first holder streams on to the second."""

import contextlib
import logging
from collections.abc import Mapping, Sequence

from peermoe.blobs.access import compute_access_key
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import OfferedBlob, Store, Stored
from peermoe.blobs.store import Pin
from peermoe.errors import RefusalError
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Peer

logger = logging.getLogger(__name__)

MAX_INLINE_BYTES = 32 << 10
# An inline blob travels at control priority, so it must not occupy a capped uplink for longer than this.
_MAX_INLINE_S = 0.05


async def place_blobs(
    exchange: BlobExchange, offers: Mapping[Pin, Offer], candidates: Sequence[Peer], holder_count: int
) -> list[str]:
    """Return the names of the peers that now hold all of `offers`: `holder_count`, unless too many failed.

    A stalled candidate is hedged with the next, which resumes from whatever the first streamed to it.
    """
    holders: list[str] = []
    for index, peer in enumerate(candidates):
        if len(holders) >= holder_count:
            break
        if peer.name in holders:
            continue
        remaining = [other for other in candidates[index + 1 :] if other.name not in holders]
        try:
            connection = await exchange.endpoint.connect_peer(peer)
            stored = await request_store(
                exchange, connection, offers, remaining, holder_count - len(holders) - 1
            )
        except (ConnectionError, RefusalError) as error:
            logger.info("%s did not store a blob: %s", peer.name, error)
        else:
            holders += [name for name in stored if name not in holders]
    return holders


async def request_store(
    exchange: BlobExchange,
    connection: Connection,
    offers: Mapping[Pin, Offer],
    candidates: Sequence[Peer] = (),
    forward_count: int = 0,
) -> list[str]:
    uplink = exchange.endpoint.link.uplink
    inline_limit = min(MAX_INLINE_BYTES, uplink.bytes_per_s * _MAX_INLINE_S) if uplink else MAX_INLINE_BYTES
    blobs = []
    with contextlib.ExitStack() as stack:
        for pin, offer in offers.items():
            stack.enter_context(exchange.offer_blob(offer))
            transfer, offer.asked = offer.transfer, connection
            if pin.clinic and not transfer.access_key:
                transfer.access_key = compute_access_key(transfer.data)
            is_inline = transfer.is_verified and transfer.size <= inline_limit
            blobs.append(
                OfferedBlob(
                    pin, transfer.size, bytes(transfer.data) if is_inline else None, transfer.access_key
                )
            )
        priority = min(offer.priority for offer in offers.values())
        request = Store(blobs, list(candidates) if forward_count else [], forward_count, priority)
        return (await connection.call_peer(request, Stored)).holders
