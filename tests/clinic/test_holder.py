import asyncio
from unittest import mock

import pytest

from peermoe.blobs.store import Pin
from peermoe.clinic import holder as holder_module
from peermoe.clinic.holder import Holder
from peermoe.protocol.control import Replicate
from tests.blobs.test_store import create_entry, open_store


async def test_a_repair_backlog_is_read_gradually_and_once_and_delays_no_head(monkeypatch):
    context, is_stored, placed = mock.Mock(), asyncio.Event(), []
    context.store.pins, context.codec.typical_size, context.codec.typical_sum_size = {}, 0, 0
    context.layout.max_file_size = context.layout.expert.file_size = 20_000_000
    context.exchange.read_local = mock.AsyncMock(return_value=b"blob")

    async def place_blobs(_, offers, *__):
        placed.extend(offers)
        await is_stored.wait()

    monkeypatch.setattr(holder_module, "place_blobs", place_blobs)
    holder, head = Holder(context, [bytes(32)]), Pin(0, 2, "f" * 64)
    backlog = [Pin(0, head_number, f"{index:064x}") for head_number in (1, 2) for index in range(50)]
    requests = [*(Replicate([pin], [], 1, is_background=True) for pin in backlog), Replicate([head], [], 1)]
    tasks = asyncio.gather(*map(holder.replicate_blobs, requests))
    await asyncio.sleep(0)
    read_count, first_pins = context.exchange.read_local.await_count, list(placed)
    is_stored.set()
    await tasks
    assert (read_count, first_pins) == (4, [*backlog[:3], head])
    assert placed[4:] == backlog[53:]


@pytest.mark.parametrize(("is_inbound", "expected_count"), [(False, 4), (True, 1)])
async def test_only_an_inbound_clinic_reserves_space_for_a_merge(tmp_path, is_inbound, expected_count):
    context = mock.Mock()
    context.layout.max_file_size, context.codec.merge_size = 500, 700
    async with open_store(tmp_path, 850) as context.store:
        holder = Holder(context, [bytes(32)], is_inbound)
        puts = (holder.hold_blobs([create_entry(100, index)]) for index in range(4))
        await asyncio.gather(*puts, return_exceptions=True)
        assert len(context.store.pins) == expected_count
