"""A shared reducer runs until the replacement of its model is committed."""

import asyncio
from unittest import mock

from peermoe.coordinator.shared_reducer import SharedReducer
from peermoe.model.layout import ModelLayout
from peermoe.model.registry import create_aggregator, create_spec


async def test_reducer_does_not_read_the_cached_head_of_another_model():
    earlier, current = (create_spec("builtin", labels) for labels in ("12345", "123456"))
    core, cache = mock.Mock(), mock.Mock()
    core.view.state.genesis.model = current
    core.view.state.is_round_open, core.view.state.round_number = False, 1
    core.view.get_round.return_value = None
    changed = mock.AsyncMock(wait_for_change=asyncio.Event().wait)
    limiter = mock.Mock(grant_bytes=1e9)
    reducer = SharedReducer(core, limiter, {}, None, None, None, changed, create_aggregator, cache)
    # A rollback restores the earlier model, whose head is still cached.
    core.view.state.genesis.model = earlier
    cache.find_weights.return_value.data = bytes(ModelLayout(earlier).shared.file_size)
    task = asyncio.create_task(reducer.run_rounds())
    await asyncio.sleep(0)
    assert not task.done(), task.exception()
    task.cancel()
