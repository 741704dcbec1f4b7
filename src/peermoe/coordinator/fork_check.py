"""Finds the hash of a batch that precedes the ledger's tail. See journal/forked-ledgers.md.

A snapshot does not show which batches it descends from, so a copy is compared before one replaces it.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterable

from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.ledger.log import LogPosition
from peermoe.ledger.witness import IdentifyBatch, WitnessReply
from peermoe.runtime.tasks import discard_futures
from peermoe.transport.connection import Connection


async def fetch_batch_hash(
    index: int, witnesses: Iterable[Connection], contains_position: Callable[[LogPosition], bool]
) -> bytes | None:
    """Return None unless a witness has batch `index` in a log whose end `contains_position` accepts."""

    async def call_witness(connection: Connection) -> WitnessReply:
        # A witness whose disk hangs still answers probes.
        body = await connection.call_within(IdentifyBatch(index), OPERATION_TIMEOUT_S)
        return connection.decode_response(body, WitnessReply)

    calls = [asyncio.create_task(call_witness(connection)) for connection in witnesses]
    try:
        pending = list(calls)
        while pending:
            await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            for call in [call for call in pending if call.done()]:
                pending.remove(call)
                with contextlib.suppress(ConnectionError, RefusalError, TimeoutError):
                    if (reply := call.result()).identity and contains_position(reply.position):
                        return reply.identity.hash
        return None
    finally:
        discard_futures(calls)
