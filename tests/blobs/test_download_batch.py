"""Batches of small downloads through a relay, between real endpoints."""

import asyncio
import random

import msgspec
import pytest

from peermoe.blobs.download import SMALL_BLOB_BYTES, Source, list_sources
from peermoe.blobs.download_batch import MAX_BATCH_BYTES, BatchItem, FetchBatch
from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.messages import Fetch, Priority, Sources
from peermoe.blobs.store import compute_digest
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import Worker
from tests.transport.nodes import open_network

CONTENTS = [random.Random(index).randbytes(500 * index) for index in range(40)]
DIGESTS = list(map(compute_digest, CONTENTS))


class Node:
    max_frame_bytes = 1 << 20

    def __init__(self, network, name, contents=()):
        self.endpoint, self.peer = network.start_endpoint(name, {"clinic": self})
        limits = {"max_blob_bytes": 1 << 20, "cache_bytes": 0, "slot_count": 8}
        self.exchange = BlobExchange(self.endpoint, network.tasks, Worker("test"), self._read_blob, **limits)
        self.blobs = {compute_digest(content): content for content in contents}
        self.blocked_digests, self.is_released = set(), asyncio.Event()
        self.requests = []

    async def _read_blob(self, digest):
        if digest in self.blocked_digests:
            await self.is_released.wait()
        return self.blobs.get(digest)

    def handle_request(self, connection, body):
        self.requests.append(request := msgspec.msgpack.decode(body, type=Fetch | FetchBatch))
        if isinstance(request, Fetch):
            return self.exchange.serve_fetch(connection, request)
        return self.exchange.serve_batch(request)


class Nodes:
    def __init__(self, network, contents=CONTENTS):
        self.clinic, self.relay, self.backup = (Node(network, name) for name in ("clinic", "relay", "backup"))
        self.holder, self._contents = Node(network, "holder", contents), contents

    def start_transfers(self):
        sources = list_sources(Sources((self.relay.peer,), (self.holder.peer,)), "clinic")
        sources.insert(1, Source(self.backup.peer, Sources((), (self.holder.peer,)), True))
        start = self.clinic.exchange.start_batched_transfer
        return [start(compute_digest(item), len(item), sources, Priority.REFRESH) for item in self._contents]


async def read_contents(transfers):
    async with asyncio.timeout(30):
        return [bytes(await transfer.wait_for_data()) for transfer in transfers]


async def test_small_blobs_share_one_request(tmp_path):
    async with open_network(tmp_path) as network:
        nodes = Nodes(network)
        assert await read_contents(nodes.start_transfers()) == CONTENTS
        assert [len(request.items) for request in nodes.relay.requests] == [len(CONTENTS)]


async def test_batches_are_bounded_and_a_large_blob_is_fetched_alone(tmp_path):
    sizes = [*[MAX_BATCH_BYTES // 3] * 4, SMALL_BLOB_BYTES + 1]
    contents = [random.Random(index).randbytes(size) for index, size in enumerate(sizes)]
    async with open_network(tmp_path) as network:
        nodes = Nodes(network, contents)
        assert await read_contents(nodes.start_transfers()) == contents
        assert sorted(len(getattr(request, "items", ())) for request in nodes.relay.requests) == [0, 1, 3]
        oversized = FetchBatch([BatchItem(DIGESTS[0], SMALL_BLOB_BYTES, Sources())] * 3, Priority.REFRESH)
        with pytest.raises(RefusalError, match="over"):
            nodes.relay.exchange.serve_batch(oversized)


async def test_late_blob_delays_no_other_and_only_it_is_hedged(tmp_path):
    async with open_network(tmp_path) as network:
        nodes = Nodes(network)
        nodes.relay.blocked_digests.add(DIGESTS[3])
        assert await read_contents(nodes.start_transfers()) == CONTENTS
        assert [item.digest for item in nodes.backup.requests[0].items] == [DIGESTS[3]]


async def test_backup_relay_delivers_the_batch_of_an_unreachable_relay(tmp_path):
    async with open_network(tmp_path) as network:
        nodes = Nodes(network)
        nodes.relay.endpoint.set_partition("all")
        assert await read_contents(nodes.start_transfers()) == CONTENTS
        assert [len(request.items) for request in nodes.backup.requests] == [len(CONTENTS)]


async def test_corrupt_and_missing_blobs_are_fetched_alone(tmp_path):
    async with open_network(tmp_path) as network:
        nodes = Nodes(network)
        nodes.relay.blobs[DIGESTS[5]] = bytes(len(CONTENTS[5]))
        del nodes.holder.blobs[DIGESTS[-1]]
        *transfers, missing = nodes.start_transfers()
        assert await read_contents(transfers) == CONTENTS[:-1]
        with pytest.raises(RefusalError) as caught:
            await read_contents([missing])
        assert caught.value.code == "not_found"
        assert {request.digest for request in nodes.relay.requests[1:]} == {DIGESTS[5], DIGESTS[-1]}


async def test_batch_does_not_serve_a_restricted_blob(tmp_path):
    async with open_network(tmp_path) as network:
        nodes = Nodes(network, CONTENTS[1:2])
        nodes.relay.blobs = nodes.holder.blobs
        nodes.relay.exchange.is_restricted = nodes.holder.exchange.is_restricted = lambda _: True
        with pytest.raises(RefusalError):
            await read_contents(nodes.start_transfers())


async def test_held_blob_is_read_locally(tmp_path):
    async with open_network(tmp_path) as network:
        nodes = Nodes(network)
        nodes.clinic.blobs = {DIGESTS[7]: CONTENTS[7]}
        nodes.clinic.exchange.is_held = nodes.clinic.blobs.__contains__
        assert await read_contents(nodes.start_transfers()) == CONTENTS
        assert {item.digest for item in nodes.relay.requests[0].items} == set(DIGESTS) - {DIGESTS[7]}
