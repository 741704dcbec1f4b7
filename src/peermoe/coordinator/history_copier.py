"""Fills the gaps behind snapshots, here and on witnesses and standbys, with spare tokens."""

import asyncio
import contextlib
from weakref import WeakKeyDictionary

from peermoe.coordinator.archive import WRITE_PERIOD_S, Archive
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.ledger.batch import Batch, count_batch_bytes
from peermoe.ledger.witness import PrependHistory, ReadBatches, WitnessReply
from peermoe.transport.connection import Connection
from peermoe.transport.limiter import ByteLimiter

_PAGE_BYTES = 256 << 10
# A smaller page would be mostly headers.
_MIN_PAGE_BYTES = 1 << 10
_TURN_BYTES = 8 << 10
_MAX_RETRY_DELAY_S = 300.0


class HistoryCopier:
    def __init__(self, ledger: LedgerDriver, archive: Archive, limiter: ByteLimiter) -> None:
        self._ledger = ledger
        self._archive = archive
        self._limiter = limiter

    async def read_page(self, last_index: int) -> list[Batch]:
        """Return the batches up to `last_index` that the spare tokens cover."""
        if self._archive.first_index > last_index or not (page_bytes := self._count_page_bytes()):
            return []
        batches = await self._archive.read_batches(last_index, page_bytes, is_backward=True)
        self._limiter.take_spare_tokens(count_batch_bytes(batches))
        return batches

    def _count_page_bytes(self) -> int:
        byte_count = int(min(_PAGE_BYTES, self._limiter.count_spare_tokens()))
        if byte_count < _MIN_PAGE_BYTES:
            return 0
        if not self._limiter.has_low_clinic:
            return byte_count
        # A clinic's refill goes first, but may take minutes, in which a short history stays under-replicated.
        return min(byte_count, _TURN_BYTES) * self._limiter.take_turn("history", _MIN_PAGE_BYTES)

    async def copy_history(self) -> None:
        # connection -> the time of the next attempt and the delay before it, after one without progress
        retries: WeakKeyDictionary[Connection, tuple[float, float]] = WeakKeyDictionary()
        get_time = asyncio.get_running_loop().time
        while True:
            for name, connection in list(self._ledger.connections.items()):
                retry_at, delay_s = retries.get(connection, (0.0, WRITE_PERIOD_S))
                if get_time() < retry_at:
                    continue
                if await self._copy_pages(name, connection):
                    retries.pop(connection, None)
                else:
                    retries[connection] = get_time() + delay_s, min(2 * delay_s, _MAX_RETRY_DELAY_S)
            await asyncio.sleep(WRITE_PERIOD_S)

    async def _copy_pages(self, name: str, connection: Connection) -> bool:
        """Return False after a call without progress.

        One witness serves for as long as it can, because it decodes a whole segment for a page.
        """
        replication, archive = self._ledger.get_replication(), self._archive

        async def call_witness(request: ReadBatches | PrependHistory) -> WitnessReply:
            # A witness whose disk hangs still answers probes.
            body = await connection.call_within(request, OPERATION_TIMEOUT_S)
            reply = connection.decode_response(body, WitnessReply)
            if self._ledger.connections.get(name) is connection:
                replication.handle_history_reply(name, reply)
                self._ledger.changed.notify_waiters()
            return reply

        with contextlib.suppress(ConnectionError, RefusalError, TimeoutError):
            while batches := await self.read_page(replication.get_first_index(name) - 1):
                await call_witness(PrependHistory(batches))
                if replication.get_first_index(name) > batches[-1].index:
                    return False
            while (missing_index := archive.first_index - 1) and (page_bytes := self._count_page_bytes()):
                reply = await call_witness(ReadBatches(missing_index, page_bytes, is_backward=True))
                self._limiter.take_spare_tokens(count_batch_bytes(reply.batches))
                await archive.prepend_history(reply.batches)
                if archive.first_index > missing_index:
                    return False
            return True
        return False
