"""The driver, against an exchange whose downloads the test completes one by one."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from peermoe.blobs.download import Transfer
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import TaskOwner
from peermoe.serving.local_model import LocalModel
from tests.serving.chains import Chains


class Exchange:
    endpoint = SimpleNamespace(identity=SimpleNamespace(name="reader"))
    raise_priority = Mock()

    def __init__(self, blobs):
        self.transfers, self._blobs = [], blobs

    def start_transfer(self, digest, size, sources, priority):
        self.transfers.append(Transfer(digest, size, priority))
        return self.transfers[-1]

    async def deliver_until(self, condition):
        """Return the number of blobs that were needed."""
        count = 0
        while not condition():
            if transfer := self.transfers and self.transfers.pop(0):
                transfer.set_result(self._blobs[transfer.digest])
                count += 1
            await asyncio.sleep(0.002)
        return count


@contextlib.asynccontextmanager
async def open_model(directory, chains, downlink_bytes_per_s=1000, resident_count=1):
    tasks, exchange = TaskOwner(), Exchange(chains.blobs)
    store = chains.open_store(directory, resident_count)
    model = LocalModel(store, exchange, Mock(), tasks, HOST_ENVIRONMENT, downlink_bytes_per_s)
    model.handle_welcome({expert: head.version for expert, head in chains.heads.items()})
    model.handle_heads(chains.heads.values())
    try:
        async with asyncio.timeout(60):
            await model.wait_for_versions({e: 0 for e, head in chains.heads.items() if not head.version})
            yield model, exchange
    finally:
        await tasks.cancel_tasks()


@pytest.mark.parametrize(
    ("missed_count", "used_version", "downlink_bytes_per_s", "expected_version"),
    [(5, None, 1000, 0), (5, 0, 1000, 5), (12, None, 1000, 12), (5, None, 1e9, 5)],
)
async def test_training_waits_for_a_valid_base_and_for_the_head_only_if_it_is_near(
    tmp_path, missed_count, used_version, downlink_bytes_per_s, expected_version
):
    chains = Chains(4096)
    async with open_model(tmp_path, chains, downlink_bytes_per_s) as (model, exchange):
        model.handle_heads([chains.commit_version(0) for _ in range(missed_count)])
        model.set_priorities([0])
        wait = asyncio.ensure_future(model.wait_for_bases([0], lambda _, version: version == used_version))
        while not (await asyncio.wait([wait], timeout=0.01))[0]:
            version = model.get_version(0)
            await exchange.deliver_until(lambda: wait.done() or model.get_version(0) > version)  # noqa: B023
        assert model.load_version(0).version == expected_version
        await exchange.deliver_until(lambda: model.get_version(0) == missed_count)
        assert model.load_version(0).weights == chains.blobs[chains.heads[0].digest]


async def test_refresh_that_cannot_keep_up_yields_to_uploads_except_for_the_next_bases(tmp_path):
    chains = Chains(4096)
    async with open_model(tmp_path, chains, downlink_bytes_per_s=10) as (model, exchange):
        model.is_uploading = lambda: True
        model.set_priorities([])
        model.handle_heads([chains.commit_version(expert) for expert in range(3)])
        model.set_priorities([0], upcoming=[2])
        await exchange.deliver_until(lambda: model.get_version(0) == model.get_version(2) == 1)
        await asyncio.sleep(0)
        assert (exchange.transfers, model.get_version(1)) == ([], 0)
        model.is_uploading = lambda: False
        model.handle_heads([])
        await exchange.deliver_until(lambda: model.get_version(1) == 1)


async def test_restarted_clinic_predicts_only_once_every_expert_has_reached_its_min_version(tmp_path):
    chains = Chains(4096)
    chains.commit_version(3)
    async with open_model(tmp_path, chains) as (model, exchange):
        with pytest.raises(RefusalError, match=r"still fetching the experts \[3\]"):
            await model.wait_until_readable({})
        with pytest.raises(RefusalError, match="still fetching expert 3"):
            model.load_version(3)
        await exchange.deliver_until(lambda: model.is_readable)
        await model.wait_until_readable({3: 1})


@pytest.mark.parametrize("is_requested", [False, True])
async def test_small_experts_that_are_not_trained_wait_for_the_closing_or_a_request(tmp_path, is_requested):
    chains = Chains(4096)
    async with open_model(tmp_path, chains, 1e6, resident_count=100) as (model, exchange):
        await exchange.deliver_until(lambda: model.is_readable)
        model.set_priorities([0])
        model.handle_heads([chains.commit_version(expert) for expert in range(3)])
        assert await exchange.deliver_until(lambda: model.get_version(0) == 1) == 1
        assert exchange.transfers == []
        if is_requested:
            request = asyncio.ensure_future(model.wait_until_readable({2: 1}))
            await exchange.deliver_until(request.done)
            await request
        else:
            model.report_when_current(1)
            await exchange.deliver_until(lambda: model.current_round == 1)
        assert model.get_version(2) == 1


async def test_retries_wait_even_if_the_experts_have_failed_different_numbers_of_times(tmp_path):
    chains = Chains(4096)
    async with open_model(tmp_path, chains, 1e9) as (model, exchange):
        model.handle_heads([chains.commit_version(expert) for expert in range(2)])
        model._core.failure_counts.update({0: 30, 1: 20})
        failure_count = 0
        for _ in range(200):
            await asyncio.sleep(0)
            if exchange.transfers:
                exchange.transfers.pop(0).set_error(RefusalError("peers_unreachable", ""))
                failure_count += 1
                for _ in range(8):
                    await asyncio.sleep(0)
        assert failure_count == 2


async def test_polling_for_many_missing_versions_asks_the_coordinator_once(tmp_path):
    chains, loop = Chains(4096), asyncio.get_running_loop()
    async with open_model(tmp_path, chains) as (model, _):
        min_versions = {expert: 99 for expert in chains.heads if expert >= 0}
        model._link.reset_mock()
        for elapsed_s in range(0, 2 * len(min_versions) ** 2, 3):
            model._loop = SimpleNamespace(time=lambda offset_s=elapsed_s: loop.time() + offset_s)
            model._request_versions(min_versions)
        model._loop = loop
        assert model._link.send_message.call_count == 1
