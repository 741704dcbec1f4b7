"""Fills the gaps behind snapshots, here and on witnesses and standbys, within a byte quota."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

from peermoe.coordinator.archive import WRITE_PERIOD_S, Archive
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.errors import RefusalError
from peermoe.ledger.batch import BATCH_OVERHEAD_BYTES, Batch
from peermoe.ledger.witness import PrependHistory, ReadBatches, WitnessReply
from peermoe.transport.connection import Connection

_PAGE_BYTES = 256 << 10


class HistoryCopier:
    def __init__(
        self, ledger: LedgerDriver, archive: Archive, get_quota: Callable[[], tuple[object, int]]
    ) -> None:
        """`get_quota` returns (period, bytes)."""
        self._ledger = ledger
        self._archive = archive
        self._get_quota = get_quota
        self._period: object = None
        self._used_bytes = 0

    def count_page_bytes(self) -> int:
        """Return how much may be copied now, which may be nothing."""
        period, quota = self._get_quota()
        if period != self._period:
            self._period, self._used_bytes = period, 0
        return max(min(_PAGE_BYTES, quota - self._used_bytes), 0)

    def charge_batches(self, batches: Sequence[Batch]) -> None:
        self._used_bytes += sum(len(batch.payload) + BATCH_OVERHEAD_BYTES for batch in batches)

    async def read_page(self, last_index: int) -> list[Batch]:
        """Return the batches up to `last_index` that the quota allows."""
        page_bytes = self.count_page_bytes()
        if not page_bytes or self._archive.first_index > last_index:
            return []
        self.charge_batches(
            batches := await self._archive.read_batches(last_index, page_bytes, is_backward=True)
        )
        return batches

    async def copy_history(self) -> None:
        while True:
            has_progress = False
            for name, connection in list(self._ledger.connections.items()):
                # One witness serves for as long as it can, because it decodes a whole segment for a page.
                with contextlib.suppress(ConnectionError, RefusalError):
                    while await self._fetch_page(connection):
                        has_progress = True
                    has_progress |= await self._send_page(name, connection)
            if not has_progress:
                await asyncio.sleep(WRITE_PERIOD_S)

    async def _fetch_page(self, connection: Connection) -> bool:
        missing_index = self._archive.first_index - 1
        if not missing_index or not (page_bytes := self.count_page_bytes()):
            return False
        reply = await connection.call_peer(ReadBatches(missing_index, page_bytes, True), WitnessReply)
        self.charge_batches(reply.batches)
        self._used_bytes += 4 * BATCH_OVERHEAD_BYTES
        await self._archive.prepend_history(reply.batches)
        return self._archive.first_index <= missing_index

    async def _send_page(self, name: str, connection: Connection) -> bool:
        first_index = self._ledger.first_indices.get(name, 1)
        if first_index == 1 or not (batches := await self.read_page(first_index - 1)):
            return False
        reply = await connection.call_peer(PrependHistory(batches), WitnessReply)
        self._ledger.first_indices[name] = reply.position.first_index
        return reply.position.first_index < first_index
