"""A step travels from its root through a relay, over real connections, before any head names it."""

import contextlib

from peermoe.blobs.download import Source, Transfer, create_transfer, list_sources
from peermoe.blobs.messages import OfferedBlob, Priority, Sources
from peermoe.blobs.step_feed import PushStep, StepFeed, compute_topic
from peermoe.blobs.store import Pin
from peermoe.durations import AdaptiveTimeout
from tests.blobs.test_exchange import CONTENT, DIGEST, ExchangeNode, start_fetch, wait_until
from tests.transport.nodes import open_network

TOPIC, PIN = compute_topic(b"key", 7), Pin(0, 0, DIGEST)


class FeedNode(ExchangeNode):
    def __init__(self, network, name, sources):
        super().__init__(network, name)
        self.exchange._cache_bytes = 1 << 20
        self.feed = StepFeed(self.exchange, network.tasks, lambda _: (7, list_sources(sources, name)))
        self.handle_notification = self.feed.handle_notification


@contextlib.asynccontextmanager
async def open_nodes(directory):
    async with open_network(directory) as network:
        root, relay = (FeedNode(network, name, Sources()) for name in ("root", "relay"))
        clinic = FeedNode(network, "clinic", Sources((relay.peer,), (root.peer,)))
        clinic.feed.follow_experts(b"key", [0])
        await wait_until(lambda: TOPIC in root.feed._subscribers)
        yield root, relay, clinic


async def test_published_step_needs_no_download(tmp_path):
    async with open_nodes(tmp_path) as (root, _, clinic):
        root.feed.publish_step(compute_topic(b"other key", 7), PIN, create_transfer(b"other", Priority.MERGE))
        root.feed.publish_step(TOPIC, PIN, create_transfer(CONTENT, Priority.MERGE))
        await wait_until(lambda: clinic.exchange._cache)
        assert clinic.exchange.start_transfer(DIGEST, len(CONTENT), [], Priority.FOREGROUND).data == CONTENT


async def test_download_replaces_a_push_that_makes_no_progress(tmp_path, monkeypatch):
    monkeypatch.setattr(AdaptiveTimeout, "compute_timeout_s", lambda _: 0.01)
    async with open_nodes(tmp_path) as (root, _, clinic):
        root.feed.publish_step(TOPIC, PIN, Transfer(DIGEST, len(CONTENT), Priority.MERGE))
        await wait_until(lambda: clinic.exchange._downloads)
        root.blobs[DIGEST] = CONTENT
        transfer = start_fetch(clinic, Source(root.peer, Sources()))
        await wait_until(lambda: transfer.is_verified)


async def test_only_the_subscribed_peer_may_push(tmp_path):
    async with open_nodes(tmp_path) as (root, _, clinic):
        connection = await root.endpoint.connect_peer(clinic.peer)
        push_id, source = connection.allocate_push_id(), Source(clinic.peer, Sources())
        connection.send_notification(PushStep(TOPIC, OfferedBlob(PIN, len(CONTENT), push_id)))
        clinic.blobs[create_transfer(b"later", 1).digest] = b"later"
        await start_fetch(root, source, content=b"later").wait_for_data()
        assert not clinic.exchange._downloads


async def test_route_moves_the_subscription_to_a_new_root(tmp_path):
    async with open_network(tmp_path) as network:
        previous, root, relay = (FeedNode(network, name, Sources()) for name in ("previous", "root", "relay"))
        clinic = FeedNode(network, "clinic", Sources((relay.peer,), (previous.peer,)))
        clinic.feed.follow_experts(b"key", [0])
        await wait_until(lambda: TOPIC in previous.feed._subscribers)
        relay.feed.set_routes({7: Sources((), (root.peer,))})
        await wait_until(lambda: TOPIC in root.feed._subscribers)
        root.feed.publish_step(TOPIC, PIN, create_transfer(CONTENT, Priority.MERGE))
        await wait_until(lambda: clinic.exchange._cache)
