import asyncio
from unittest import mock

from peermoe.coordinator import history_copier


async def test_hung_witness_does_not_block_the_copy_of_the_history(monkeypatch):
    monkeypatch.setattr(history_copier, "OPERATION_TIMEOUT_S", 0.05, raising=False)
    archive, is_copied = mock.Mock(first_index=100), asyncio.Event()

    async def time_out(_, timeout_s):
        await asyncio.wait_for(asyncio.Event().wait(), timeout_s)

    async def prepend_history(_):
        archive.first_index = 1
        is_copied.set()

    archive.prepend_history = prepend_history
    healthy = mock.Mock(call_within=mock.AsyncMock(), decode_response=lambda *_: mock.Mock(batches=[]))
    ledger = mock.Mock(connections={"hung": mock.Mock(call_within=time_out), "healthy": healthy})
    ledger.get_replication().get_first_index.return_value = 1
    limiter = mock.Mock(count_spare_tokens=lambda: 1 << 20, has_low_clinic=False)
    task = asyncio.create_task(history_copier.HistoryCopier(ledger, archive, limiter).copy_history())
    try:
        await asyncio.wait_for(is_copied.wait(), 10)
    finally:
        task.cancel()
    healthy.call_within.assert_awaited_once()
