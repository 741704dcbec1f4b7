"""Fills the gaps behind snapshots, here and on witnesses and standbys, as the token bucket allows."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from weakref import WeakKeyDictionary

from peermoe.coordinator.archive import WRITE_PERIOD_S, Archive
from peermoe.coordinator.byte_bucket import ByteBucket
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.ledger.batch import Batch, count_batch_bytes
from peermoe.ledger.witness import PrependHistory, ReadBatches, WitnessReply
from peermoe.runtime.timeouts import limit_running_time
from peermoe.transport.connection import Connection

_PAGE_BYTES = 256 << 10
# A smaller page would be mostly headers.
_MIN_PAGE_BYTES = 1 << 10
_SOURCE = "history copies"
_MAX_RETRY_DELAY_S = 300.0


class HistoryCopier:
    def __init__(
        self,
        ledger: LedgerDriver,
        archive: Archive,
        get_bucket: Callable[[], ByteBucket],
        reserve_bytes: Callable[
            [int], contextlib.AbstractAsyncContextManager[object]
        ] = contextlib.nullcontext,
    ) -> None:
        self._reserve_bytes = reserve_bytes
        self._ledger = ledger
        self._archive = archive
        self._get_bucket = get_bucket

    def count_page_bytes(self, *, is_download: bool = False) -> int:
        """Return how much may be copied now, which may be nothing."""
        byte_count = min(_PAGE_BYTES, self._get_bucket().count_source_bytes(_SOURCE, leaves_restarts=True))
        if is_download:
            byte_count = self._get_bucket().limit_history_download(byte_count, _SOURCE)
        return byte_count if byte_count >= _MIN_PAGE_BYTES else 0

    def can_send_snapshot(self) -> bool:
        """The first tokens do not suffice, because a snapshot exceeds them and each epoch renews them."""
        return self.count_page_bytes() > 0 and self._get_bucket().count_optional_bytes() > 0

    def try_spend_bytes(self, byte_count: int) -> bool:
        if is_allowed := byte_count <= self._get_bucket().count_source_bytes(_SOURCE):
            self._get_bucket().spend_bytes(byte_count, _SOURCE)
        return is_allowed

    async def charge_batches(self, batches: Sequence[Batch]) -> None:
        """Call this before `batches` are sent."""
        async with self._reserve_bytes(byte_count := count_batch_bytes(batches)):
            self._get_bucket().spend_bytes(byte_count, _SOURCE)

    async def read_page(self, last_index: int) -> list[Batch]:
        """Return the batches up to `last_index` that the token bucket allows."""
        page_bytes = self.count_page_bytes()
        if not page_bytes or self._archive.first_index > last_index:
            return []
        await self.charge_batches(
            batches := await self._archive.read_batches(last_index, page_bytes, is_backward=True)
        )
        return batches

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
            async with limit_running_time(OPERATION_TIMEOUT_S):
                reply = await connection.call_peer(request, WitnessReply)
            if self._ledger.connections.get(name) is connection:
                replication.handle_history_reply(name, reply)
                self._ledger.changed.notify_waiters()
            return reply

        with contextlib.suppress(ConnectionError, RefusalError, TimeoutError):
            while batches := await self.read_page(replication.get_first_index(name) - 1):
                await call_witness(PrependHistory(batches))
                if replication.get_first_index(name) > batches[-1].index:
                    return False
            while (missing_index := archive.first_index - 1) and (
                page_bytes := self.count_page_bytes(is_download=True)
            ):
                async with self._reserve_bytes(page_bytes):
                    reply = await call_witness(ReadBatches(missing_index, page_bytes, is_backward=True))
                self._get_bucket().spend_bytes(count_batch_bytes(reply.batches), _SOURCE)
                await archive.prepend_history(reply.batches)
                if archive.first_index > missing_index:
                    return False
            return True
        return False
