"""Transfers between real endpoints while the blob is incomplete, or offered to several holders."""

import asyncio
import random
from unittest import mock

import msgspec
import pytest

from peermoe.blobs.download import Source, Transfer
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import Fetch, Priority, Sources, Store
from peermoe.blobs.store import Pin, compute_digest
from peermoe.blobs.upload import request_store
from peermoe.config import LinkConfig
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import Worker
from peermoe.transport.endpoint import Peer
from peermoe.transport.inflows import Downlink
from tests.transport.nodes import find_free_address, open_network

CONTENT = random.Random(0).randbytes(100_000)
DIGEST = compute_digest(CONTENT)


class ExchangeNode:
    """Serves fetches, receives offered blobs, and leaves each Store request unanswered."""

    max_frame_bytes = 1 << 20

    def __init__(self, network, name, link=None):
        self.endpoint, self.peer = network.start_endpoint(name, {"clinic": self}, link=link)
        limits = {"max_blob_bytes": 1 << 20, "cache_bytes": 0, "slot_count": 8}
        self.exchange = BlobExchange(self.endpoint, network.tasks, Worker("test"), self._read_blob, **limits)
        self.blobs = {}
        self.stores = asyncio.Queue()

    async def _read_blob(self, digest):
        return self.blobs.get(digest)

    def handle_request(self, connection, body):
        request = msgspec.msgpack.decode(body, type=Fetch | Store)
        if isinstance(request, Fetch):
            return self.exchange.serve_fetch(connection, request)
        transfer = self.exchange.receive_blob(connection, request.blobs[0], request.priority, 0)
        self.stores.put_nowait((request, transfer))
        return asyncio.Event().wait()


def start_fetch(node, source, priority=Priority.FOREGROUND, content=CONTENT):
    return node.exchange.start_transfer(compute_digest(content), len(content), [source], priority)


async def wait_until(predicate):
    async with asyncio.timeout(20):
        while not predicate():
            await asyncio.sleep(0.001)


def create_arriving_transfer():
    arriving = Transfer(DIGEST, len(CONTENT), Priority.UPLOAD)
    arriving.data, arriving.received = memoryview(CONTENT[:30_000] + bytes(70_000)), 30_000
    return arriving


async def test_second_holder_receives_the_part_that_the_first_has(tmp_path):
    async with open_network(tmp_path) as network:
        first, second = ExchangeNode(network, "first"), ExchangeNode(network, "second")
        with first.exchange.offer_blob(Offer(arriving := create_arriving_transfer(), Priority.UPLOAD)):
            forwarded = start_fetch(second, Source(first.peer, None))
            await wait_until(lambda: forwarded.received == 30_000)
            arriving.set_result(CONTENT)
            assert await forwarded.wait_for_data() == CONTENT


async def test_retry_pulls_only_the_missing_bytes_and_the_slow_holder_gets_no_more(tmp_path):
    async with open_network(tmp_path) as network:
        author, slow, hedge = (ExchangeNode(network, name) for name in ("author", "slow", "hedge"))
        offer = Offer(arriving := create_arriving_transfer(), Priority.UPLOAD)

        async def start_upload_to_holder(holder):
            connection = await author.endpoint.connect_peer(holder.peer)
            network.tasks.start_task(request_store(author.exchange, connection, {Pin(0, 0, DIGEST): offer}))
            return await holder.stores.get()

        request, pushed = await start_upload_to_holder(slow)
        assert request.blobs[0].push_id
        await wait_until(lambda: pushed.received == 30_000)
        with slow.exchange.offer_blob(Offer(pushed, Priority.UPLOAD)):
            forwarded = start_fetch(hedge, Source(slow.peer, None))
            await wait_until(lambda: forwarded.received == 30_000)
            request, resumed = await start_upload_to_holder(hedge)
        assert resumed is forwarded
        assert not request.blobs[0].push_id
        slow.endpoint.set_partition("all")
        await wait_until(lambda: offer.receiver.identity.name == "hedge")
        arriving.set_result(CONTENT)
        assert await resumed.wait_for_data() == CONTENT
        assert offer.served_bytes == len(CONTENT)
        assert not offer.is_open_to(await author.endpoint.connect_peer(slow.peer))


async def test_holder_that_has_lost_its_author_does_not_keep_the_next_one_waiting(tmp_path):
    async with open_network(tmp_path) as network:
        author, first, second = (ExchangeNode(network, name) for name in ("author", "first", "second"))
        sources = [Source(author.peer, None)]
        abandoned = first.exchange.start_transfer(DIGEST, len(CONTENT), sources, Priority.UPLOAD, 3600)
        author.blobs[DIGEST] = CONTENT
        with first.exchange.offer_blob(Offer(abandoned, Priority.UPLOAD)):
            sources = [Source(first.peer, None), Source(author.peer, Sources())]
            transfer = second.exchange.start_transfer(DIGEST, len(CONTENT), sources, Priority.UPLOAD)
            await wait_until(lambda: transfer.is_verified)


async def test_download_resumes_at_the_byte_at_which_its_source_failed(tmp_path):
    async with open_network(tmp_path) as network:
        reader, first, second = (ExchangeNode(network, name) for name in ("reader", "first", "second"))
        second.blobs[DIGEST] = CONTENT
        with first.exchange.offer_blob(Offer(create_arriving_transfer(), Priority.UPLOAD)):
            sources = [Source(first.peer, None), Source(second.peer, Sources())]
            transfer = reader.exchange.start_transfer(DIGEST, len(CONTENT), sources, Priority.FOREGROUND)
            await wait_until(lambda: transfer.received == 30_000)
            first.endpoint.close()
        assert await transfer.wait_for_data() == CONTENT
        assert 70_000 < second.endpoint.count_peer_bytes() < 70_200


async def test_corrupt_source_is_replaced_and_a_missing_blob_is_named(tmp_path):
    async with open_network(tmp_path) as network:
        reader, corrupt, holder = (ExchangeNode(network, name) for name in ("reader", "corrupt", "holder"))
        corrupt.blobs[DIGEST], holder.blobs[DIGEST] = bytes(len(CONTENT)), CONTENT
        sources = Sources(holders=(corrupt.peer, holder.peer))
        assert await reader.exchange.fetch_blob(DIGEST, len(CONTENT), sources, Priority.MERGE) == CONTENT
        absent = Peer("absent", find_free_address())
        for peer, code in ((holder.peer, "not_found"), (absent, "peers_unreachable")):
            with pytest.raises(RefusalError) as refusal:
                await reader.exchange.fetch_blob(
                    "0" * 64, 1, Sources((corrupt.peer,), (peer,)), Priority.MERGE
                )
            assert refusal.value.code == code


async def test_raised_download_overtakes_earlier_ones_through_a_relay(tmp_path):
    async with open_network(tmp_path) as network:
        holder = ExchangeNode(network, "holder", LinkConfig(uplink_mbps=40, enforce=True))
        relay, reader = ExchangeNode(network, "relay"), ExchangeNode(network, "reader")
        contents = [random.Random(index).randbytes(200_000) for index in range(40)]
        holder.blobs = {compute_digest(content): content for content in contents}
        source = Source(relay.peer, Sources(holders=(holder.peer,)))
        transfers = [start_fetch(reader, source, Priority.REFRESH, content) for content in contents]
        await transfers[0].wait_for_data()
        reader.exchange.raise_priority(transfers[-1].digest, 200_000, Priority.FOREGROUND)
        assert await transfers[-1].wait_for_data() == contents[-1]
        assert not transfers[-2].received


async def test_urgent_download_suspends_the_background_flow_of_another_peer(tmp_path):
    async with open_network(tmp_path) as network:
        reader, urgent, background = (ExchangeNode(network, name) for name in ("reader", "urgent", "other"))
        other_content = CONTENT[::-1]
        other = Transfer(compute_digest(other_content), len(CONTENT), Priority.REFRESH)
        arriving = create_arriving_transfer()
        with (
            background.exchange.offer_blob(Offer(other, Priority.REFRESH)),
            urgent.exchange.offer_blob(Offer(arriving, Priority.FOREGROUND)),
        ):
            later = start_fetch(reader, Source(background.peer, None), Priority.REFRESH, other_content)
            await wait_until(lambda: other.readers)
            outflows = next(iter(other.readers)).owner
            start_fetch(reader, Source(urgent.peer, None))
            await wait_until(lambda: outflows._priority_limit < Priority.REFRESH)
            # The urgent source sends nothing more, so the suspension must end by itself.
            other.set_result(other_content)
            assert await later.wait_for_data() == other_content


async def test_two_holders_that_lack_a_blob_do_not_wait_for_each_other(tmp_path):
    async with open_network(tmp_path) as network, asyncio.timeout(20):
        nodes = [ExchangeNode(network, name) for name in ("first", "second")]
        sources = Sources(holders=tuple(node.peer for node in nodes))
        fetches = [node.exchange.fetch_blob(DIGEST, len(CONTENT), sources, Priority.MERGE) for node in nodes]
        errors = await asyncio.gather(*fetches, return_exceptions=True)
        assert [error.code for error in errors] == ["not_found"] * 2


@pytest.mark.parametrize("has_second_copy", [True, False])
async def test_small_download_tries_the_next_holder_before_the_first_is_stalled(tmp_path, has_second_copy):
    async with open_network(tmp_path) as network:
        reader, first, second = (ExchangeNode(network, name) for name in ("reader", "first", "second"))
        is_first_readable = asyncio.Event()

        async def read_first_copy(digest):
            await is_first_readable.wait()
            return CONTENT

        async def read_second_copy(digest):
            return CONTENT if has_second_copy else is_first_readable.set()

        first.exchange.read_local, second.exchange.read_local = read_first_copy, read_second_copy
        sources = Sources(holders=(first.peer, second.peer))
        async with asyncio.timeout(20):
            assert await reader.exchange.fetch_blob(DIGEST, len(CONTENT), sources, Priority.MERGE) == CONTENT


async def test_relay_leaves_a_silent_gateway_before_it_is_stalled(tmp_path):
    async with open_network(tmp_path) as network:
        names = ("reader", "relay", "gateway", "holder")
        reader, relay, gateway, holder = (ExchangeNode(network, name) for name in names)
        holder.blobs[DIGEST] = CONTENT
        gateway.exchange.start_transfer = lambda *_, **__: create_arriving_transfer()
        relay.endpoint.detector._compute_silence_limit = lambda lease, now: 60
        transfer = start_fetch(reader, Source(relay.peer, Sources((gateway.peer,), (holder.peer,))))
        await wait_until(lambda: gateway.endpoint.count_peer_bytes() > 30_000)
        gateway.endpoint.set_partition("all")
        async with asyncio.timeout(8):
            assert await transfer.wait_for_data() == CONTENT


def serve_partial_blob(node):
    """The node answers probes, and sends only 30,000 bytes until the returned transfer completes."""
    arriving = create_arriving_transfer()
    node.exchange.start_transfer = lambda *_, **__: arriving
    return arriving


def shorten_hedge_timeouts(node):
    """Return the list to which each expired timeout appends its priority."""
    for timeout in node.exchange._hedge_timeouts:
        timeout.compute_timeout_s = lambda: 0.01
    expiries = []
    node.endpoint.link.downlink.is_bottleneck = expiries.append
    return expiries


@pytest.mark.parametrize("has_backup", [True, False])
async def test_slow_relay_is_hedged_at_the_backup_and_never_at_the_holder(tmp_path, has_backup):
    async with open_network(tmp_path) as network, asyncio.timeout(20):
        names = ("reader", "relay", "backup", "holder")
        reader, relay, backup, holder = (ExchangeNode(network, name) for name in names)
        holder.blobs[DIGEST] = backup.blobs[DIGEST] = CONTENT
        arriving, expiries = serve_partial_blob(relay), shorten_hedge_timeouts(reader)
        upstream = Sources(holders=(holder.peer,))
        backups = [Source(backup.peer, upstream, is_backup_relay=True)] * has_backup
        sources = [Source(relay.peer, upstream), *backups, Source(holder.peer, Sources())]
        transfer = reader.exchange.start_transfer(DIGEST, len(CONTENT), sources, Priority.FOREGROUND)
        if not has_backup:
            await wait_until(lambda: len(expiries) > 10)
            arriving.set_result(CONTENT)
        assert await transfer.wait_for_data() == CONTENT
        assert not holder.endpoint.connections
        await wait_until(lambda: not arriving.readers)


async def test_corrupt_bytes_of_a_slow_holder_do_not_disqualify_the_hedge(tmp_path):
    async with open_network(tmp_path) as network, asyncio.timeout(20):
        reader, corrupt, holder = (ExchangeNode(network, name) for name in ("reader", "corrupt", "holder"))
        holder.blobs[DIGEST], arriving = CONTENT, serve_partial_blob(corrupt)
        arriving.data = memoryview(bytes(len(CONTENT)))
        sources = Sources(holders=(corrupt.peer, holder.peer))
        fetch = asyncio.create_task(reader.exchange.fetch_blob(DIGEST, len(CONTENT), sources, Priority.MERGE))
        await wait_until(lambda: holder.endpoint.count_peer_bytes() > 70_000)
        arriving.set_result(arriving.data)
        assert await fetch == CONTENT


async def test_download_is_not_hedged_while_the_downlink_runs_near_its_peak():
    downlink = Downlink(None)
    downlink._loop = clock = mock.Mock()
    for time_s, byte_count, is_bottleneck in ((1, 300_000, True), (2, 30_000, False), (3, 200_000, True)):
        clock.time.return_value = time_s
        downlink.count_bytes(byte_count, is_urgent=True)
        assert downlink.is_bottleneck(Priority.FOREGROUND) == is_bottleneck
    clock.time.return_value = 4
    downlink.count_bytes(300_000, is_urgent=False)
    assert downlink.is_bottleneck(Priority.REFRESH)
    assert not downlink.is_bottleneck(Priority.FOREGROUND)


@pytest.mark.parametrize(("priority", "is_urgent"), [(Priority.MERGE, True), (Priority.REPAIR, False)])
async def test_inputs_of_a_remainder_suspend_no_refresh(tmp_path, priority, is_urgent):
    async with open_network(tmp_path) as network:
        holder = ExchangeNode(network, "holder", LinkConfig(uplink_mbps=0.2, enforce=True))
        content = bytes(1_000_000)
        holder.blobs[compute_digest(content)] = content
        transfer = start_fetch(
            ExchangeNode(network, "root"), Source(holder.peer, Sources()), priority, content
        )
        await wait_until(lambda: transfer.received)
        (request,) = transfer._requests
        assert request.inflow.is_urgent == is_urgent
