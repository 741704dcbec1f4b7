"""Passes a computed sum to the peer that has requested it."""

import asyncio
import contextlib

import msgspec

from peermoe.blobs.download import Source, Transfer
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import PartialSum
from peermoe.blobs.store import compute_digest
from peermoe.durations import POLL_S, STALL_S
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.connection import BulkData, Connection

# Up to this size a sum travels in the reply, and is cheaper to compute twice than to wait for a stall.
MAX_SMALL_SUM_BYTES = 1 << 20


def offer_sum(
    exchange: BlobExchange,
    tasks: TaskOwner,
    transfer: Transfer,
    contribution_ids: list[str],
    max_inline_bytes: int = MAX_SMALL_SUM_BYTES,
) -> PartialSum | BulkData:
    """Return the reply to the request."""
    if transfer.size <= max_inline_bytes:
        reply = PartialSum(transfer.digest, transfer.size, contribution_ids, bytes(transfer.data))
        return BulkData(memoryview(msgspec.msgpack.encode(reply)), transfer.priority)
    # The offer must exist before the reply leaves, which is before a new task first runs.
    offer, registration = Offer(transfer, transfer.priority), contextlib.ExitStack()
    registration.enter_context(exchange.offer_blob(offer))
    tasks.start_task(_withdraw_idle_offer(offer, registration))
    return PartialSum(transfer.digest, transfer.size, contribution_ids)


async def receive_sum(
    exchange: BlobExchange, connection: Connection, reply: PartialSum, priority: int
) -> Transfer:
    """Raises RefusalError."""
    if reply.data is not None and compute_digest(reply.data) == reply.digest:
        return Transfer(reply.digest, reply.size, priority, reply.data)
    transfer = exchange.start_transfer(reply.digest, reply.size, [Source(connection, None)], priority)
    await transfer.wait_for_data()
    return transfer


async def _withdraw_idle_offer(offer: Offer, registration: contextlib.ExitStack) -> None:
    with registration:
        served_bytes = -1
        while offer.served_bytes > served_bytes:
            served_bytes = offer.served_bytes
            await asyncio.sleep(STALL_S + POLL_S)
