import asyncio
from unittest import mock

from peermoe.coordinator import history_copier


async def test_hung_witness_does_not_block_the_copy_of_the_history(monkeypatch):
    monkeypatch.setattr(history_copier, "OPERATION_TIMEOUT_S", 0.05, raising=False)
    archive, is_copied = mock.Mock(first_index=100), asyncio.Event()

    async def wait_forever(*_):
        await asyncio.Event().wait()

    async def prepend_history(_):
        archive.first_index = 1
        is_copied.set()

    archive.prepend_history = prepend_history
    healthy = mock.Mock(call_peer=mock.AsyncMock(return_value=mock.Mock(batches=[])))
    ledger = mock.Mock(connections={"hung": mock.Mock(call_peer=wait_forever), "healthy": healthy})
    ledger.get_replication().get_first_index.return_value = 1
    bucket = mock.Mock(count_source_bytes=lambda *_, **__: 1 << 20)
    bucket.limit_history_download = lambda page_bytes, _: page_bytes
    task = asyncio.create_task(history_copier.HistoryCopier(ledger, archive, lambda: bucket).copy_history())
    try:
        await asyncio.wait_for(is_copied.wait(), 10)
    finally:
        task.cancel()
    healthy.call_peer.assert_awaited_once()
