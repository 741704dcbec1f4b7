import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from peermoe.clinic import export
from peermoe.errors import RefusalError
from tests.serving.chains import Chains
from tests.serving.test_local_model import open_model


async def test_empty_version_is_no_rollback(tmp_path):
    chains = Chains(4096)
    async with open_model(tmp_path, chains, 1e9) as (model, _):
        head = chains.commit_version(0)
        model.handle_heads([head, msgspec.structs.replace(head, version=2, step_digest=None)])
        assert (model.heads[0].version, model.is_rolling_back) == (2, False)


async def test_other_weights_under_the_installed_number_are_downloaded(tmp_path):
    """As after a recovery from stale witnesses, which numbers its versions again."""
    chains = Chains(4096)
    async with open_model(tmp_path, chains, 1e9) as (model, exchange):
        initial = chains.heads[0]
        for _ in range(2):
            head = msgspec.structs.replace(chains.commit_version(0, initial), version=1)
            model.handle_heads([head])
            await exchange.deliver_until(lambda: not model.has_stale_experts)
            assert model.load_version(0).digest == head.digest


async def test_export_that_spans_a_rollback_is_assembled_again(monkeypatch):
    monkeypatch.setattr(export, "_assemble_export", AsyncMock(side_effect=["mixed", "restored"]))
    node = Mock(model=Mock(get_rollback_count=Mock(side_effect=[0, 1, 1, 1])))
    assert await export.export_model(node, is_personal=False) == "restored"


async def test_failed_download_is_reported_until_the_head_arrives(tmp_path):
    chains = Chains(4096)
    async with open_model(tmp_path, chains, 1e9) as (model, exchange):
        model.handle_heads([chains.commit_version(0)])
        await exchange.deliver_until(lambda: exchange.transfers)
        assert not model.has_undelivered_experts
        exchange.transfers.pop().set_error(RefusalError("peers_unreachable", ""))
        await exchange.deliver_until(lambda: model.has_undelivered_experts)
        await exchange.deliver_until(lambda: not model.has_undelivered_experts)
        assert model.get_version(0) == 1


async def test_read_of_an_uncached_expert_does_not_wait_for_a_hung_write(tmp_path, monkeypatch):
    def block_write(*_):
        is_writing.set()
        has_ended.wait()

    chains, is_writing, has_ended = Chains(4096), threading.Event(), threading.Event()
    async with open_model(tmp_path, chains, 1e9) as (model, exchange):
        served = model.load_version(0)
        monkeypatch.setattr("peermoe.storage.cache.CacheDirectory.write_file", block_write)
        model.handle_heads([chains.commit_version(0)])
        with ThreadPoolExecutor() as executor:
            try:
                await exchange.deliver_until(is_writing.is_set)
                model._store.cache.discard_entry((0, served.digest))
                assert executor.submit(served.load_weights).result(30) == chains.blobs[served.digest]
            finally:
                has_ended.set()


async def test_damaged_newest_file_never_yields_the_previous_version(tmp_path):
    chains = Chains(4096)
    async with open_model(tmp_path, chains, 1e9) as (model, exchange):
        for _ in range(2):
            model.handle_heads([head := chains.commit_version(0)])
            await exchange.deliver_until(lambda: not model.has_stale_experts)
        for path in tmp_path.glob("**/v3.0.2.*"):
            path.write_bytes(b"damaged")
        model._store.cache.discard_entry((0, head.digest))
        for _ in range(2):
            with pytest.raises(RefusalError, match="expert 0"):
                model.load_version(0).load_weights()
        await exchange.deliver_until(lambda: model.get_version(0) >= 0)
        assert model.get_version(0) == 2
