"""Transfers between real endpoints while the blob is incomplete, or offered to several holders."""

import asyncio
import random

import msgspec
import pytest

from peermoe.blobs.download import Source, Transfer
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import Fetch, Priority, Store
from peermoe.blobs.store import Pin, compute_digest
from peermoe.blobs.upload import request_store
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import Worker
from tests.transport.nodes import open_network

CONTENT = random.Random(0).randbytes(100_000)
DIGEST = compute_digest(CONTENT)


class ExchangeNode:
    """Serves fetches, and leaves each Store request unanswered."""

    max_frame_bytes = 1 << 20

    def __init__(self, network, name):
        self.endpoint, self.peer = network.start_endpoint(name, {"clinic": self})
        limits = {"max_blob_bytes": 1 << 20, "cache_bytes": 0, "slot_count": 8}
        self.exchange = BlobExchange(
            self.endpoint, network.tasks, Worker("test"), self._read_nothing, **limits
        )
        self.store_connections = asyncio.Queue()

    async def _read_nothing(self, digest):
        return None

    def handle_request(self, connection, body):
        request = msgspec.msgpack.decode(body, type=Fetch | Store)
        if isinstance(request, Fetch):
            return self.exchange.serve_fetch(connection, request)
        self.store_connections.put_nowait(connection)
        return asyncio.Event().wait()


async def pull_prefix(connection):
    return await connection.start_call(Fetch(DIGEST, len(CONTENT), 0, 10, Priority.UPLOAD, None))


async def test_second_holder_receives_the_part_of_a_chunk_that_the_first_has(tmp_path, monkeypatch):
    monkeypatch.setattr("peermoe.blobs.exchange._PARTIAL_CHUNK_S", 0)
    async with open_network(tmp_path) as network:
        first, second = ExchangeNode(network, "first"), ExchangeNode(network, "second")
        arriving = Transfer(DIGEST, len(CONTENT), Priority.UPLOAD)
        arriving.data, arriving.received = memoryview(CONTENT[:30_000] + bytes(70_000)), 30_000
        with first.exchange.offer_blob(Offer(arriving, Priority.UPLOAD)):
            sources = [Source(first.peer, None)]
            forwarded = second.exchange.start_transfer(DIGEST, len(CONTENT), sources, Priority.UPLOAD)
            await forwarded.changed.wait_until(lambda: forwarded.received or forwarded.error)
            assert forwarded.received == 30_000
            arriving.complete(CONTENT)
            assert await forwarded.wait_for_data() == CONTENT


async def test_slow_holder_is_served_only_until_its_hedge_pulls(tmp_path):
    async with open_network(tmp_path) as network:
        author = ExchangeNode(network, "author")
        transfer = Transfer(DIGEST, len(CONTENT), Priority.UPLOAD, CONTENT)
        offers = {Pin(0, 0, DIGEST): Offer(transfer, Priority.UPLOAD)}

        async def ask_holder(holder):
            connection = await author.endpoint.connect_peer(holder.peer)
            network.tasks.start_task(request_store(author.exchange, connection, offers))
            return await holder.store_connections.get()

        slow_holder = ExchangeNode(network, "slow")
        slow, hedge = await ask_holder(slow_holder), await ask_holder(ExchangeNode(network, "hedge"))
        assert await pull_prefix(slow) == await pull_prefix(hedge) == CONTENT[:10]
        with pytest.raises(RefusalError, match="not on offer"):
            await pull_prefix(slow)
        assert await pull_prefix(await ask_holder(slow_holder)) == CONTENT[:10]
