"""Passes a computed sum to the peer that has requested it."""

import asyncio
import contextlib
import logging

import msgspec

from peermoe.blobs.download import Source, Transfer, create_transfer
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import PartialSum, Priority, Reduce, SumSeeds
from peermoe.durations import POLL_S, STALL_S
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.connection import BulkData
from peermoe.transport.endpoint import Peer

logger = logging.getLogger(__name__)

# Up to this size a sum travels in the reply, which saves a round trip. A frame has at most 4 MiB.
_MAX_INLINE_BYTES = 3 << 20
# The same if the requester asks two peers at once. It downloads a larger sum only from the first.
_MAX_REDUNDANT_INLINE_BYTES = 256 << 10


def offer_sum(
    exchange: BlobExchange, tasks: TaskOwner, transfer: Transfer, is_redundant: bool = False
) -> PartialSum | BulkData:
    """Return the reply to the request."""
    if transfer.size <= (_MAX_REDUNDANT_INLINE_BYTES if is_redundant else _MAX_INLINE_BYTES):
        reply = PartialSum(transfer.digest, transfer.size, transfer.data)
        return BulkData(memoryview(msgspec.msgpack.encode(reply)), Priority.MERGE)
    # The offer must exist before the reply leaves, which is before a new task first runs.
    offer, registration = Offer(transfer, Priority.MERGE), contextlib.ExitStack()
    registration.enter_context(exchange.offer_blob(offer))
    tasks.start_task(_withdraw_idle_offer(offer, registration))
    return PartialSum(transfer.digest, transfer.size)


async def request_sum(exchange: BlobExchange, peer: Peer, request: Reduce | SumSeeds) -> Transfer | None:
    """Return the verified sum, or None if `peer` fails."""
    try:
        connection = await exchange.endpoint.connect_peer(peer)
        reply = await connection.call_peer(request, PartialSum)
        if reply.data and (inline := create_transfer(reply.data, Priority.MERGE)).digest == reply.digest:
            return inline
        sources = [Source(connection, None)]
        await (
            transfer := exchange.start_transfer(reply.digest, reply.size, sources, Priority.MERGE)
        ).wait_for_data()
    except (ConnectionError, RefusalError) as error:
        logger.info("%s did not deliver a sum: %s", peer.name, error)
        return None
    return transfer


async def _withdraw_idle_offer(offer: Offer, registration: contextlib.ExitStack) -> None:
    with registration:
        served_bytes = -1
        while offer.served_bytes > served_bytes:
            served_bytes = offer.served_bytes
            await asyncio.sleep(STALL_S + POLL_S)
