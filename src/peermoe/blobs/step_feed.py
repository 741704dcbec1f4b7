"""Pushes a merge's step from a root through the relays to its authors, while the version is being committed.

A pushed step only enters the cache. It is installed once a head names its digest, and downloaded as usual if
it has not arrived by then, so nothing here is retried.
"""

import contextlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Annotated, Any

import msgspec
from blake3 import blake3

from peermoe.blobs.download import Source, Transfer, list_sources
from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.messages import OfferedBlob, Priority, Sources
from peermoe.blobs.offer import TransferFlow
from peermoe.blobs.store import Pin
from peermoe.runtime.tasks import TaskOwner
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Peer

# A larger step gains little, and needs an upload slot.
_MAX_STEP_BYTES = 1 << 20
_MAX_TOPIC_COUNT = 1024

Topic = Annotated[bytes, msgspec.Meta(max_length=16)]


class Subscribe(msgspec.Struct, frozen=True, array_like=True, tag=True):
    topic: Topic
    lineage: int
    # Without a route for `lineage`, the receiver subscribes at the first of these, unless it is a holder.
    upstream: Sources


class PushStep(msgspec.Struct, frozen=True, array_like=True, tag=True):
    topic: Topic
    blob: OfferedBlob


_DECODER = msgspec.msgpack.Decoder(Subscribe | PushStep)


def compute_topic(step_key: bytes, lineage: int) -> bytes:
    """A clinic that gets no assignment, such as an excluded one, lacks the round's `step_key`."""
    return blake3(step_key + str(lineage).encode()).digest(16)


class StepFeed:
    def __init__(
        self, exchange: BlobExchange, tasks: TaskOwner, find_route: Callable[[int], tuple[int, list[Source]]]
    ) -> None:
        """`find_route` returns an expert's lineage, and the sources of its next step."""
        self._exchange = exchange
        self._tasks = tasks
        self._find_route = find_route
        self._name = exchange.endpoint.identity.name
        self._followed: tuple[bytes, list[int]] = b"", []
        self._subscribers: dict[bytes, dict[Connection, None]] = {}
        # topic -> the peer from which its step is expected
        self._publishers: dict[bytes, str] = {}
        # By lineage: a top relay's next hop, which is absent for a root, and the latest topic.
        self._routes: dict[int, list[Source]] = {}
        self._topics: dict[int, bytes] = {}

    def set_routes(self, routes: Mapping[int, Sources]) -> None:
        """Each route has the gateways as `relays` and the roots as `holders`. It overrides any upstream."""
        for lineage, route in routes.items():
            self._routes[lineage] = self._choose_next_hop(lineage, route)
            if topic := self._topics.get(lineage):
                self._subscribe_at(topic, lineage, [])

    def clear_routes(self) -> None:
        self._routes.clear()

    def _choose_next_hop(self, lineage: int, route: Sources) -> list[Source]:
        """Rendezvous hashing, so that a change of one peer moves few subscriptions."""

        def choose_peer(peers: Sequence[Peer]) -> Peer:
            return min(
                peers, key=lambda peer: blake3(f"{self._name}/{lineage}/{peer.name}".encode()).digest()
            )

        if not route.holders or any(peer.name == self._name for peer in route.holders):
            return []
        if route.relays and all(peer.name != self._name for peer in route.relays):
            return [Source(choose_peer(route.relays), Sources((), route.holders))]
        return [Source(choose_peer(route.holders), Sources())]

    def follow_experts(self, step_key: bytes, experts: Iterable[int]) -> None:
        self._followed = step_key, list(experts)
        self.renew_subscriptions(is_new_route=False)

    def renew_subscriptions(self, *, is_new_route: bool = True) -> None:
        step_key, experts = self._followed
        for lineage, sources in map(self._find_route, experts):
            topic = compute_topic(step_key, lineage)
            if is_new_route or topic not in self._publishers:
                self._subscribe_at(topic, lineage, sources)

    def publish_step(self, topic: bytes, pin: Pin, transfer: Transfer) -> None:
        subscribers = self._subscribers.pop(topic, {})
        for connection in subscribers if transfer.size <= _MAX_STEP_BYTES else ():
            if not (connection.is_stalled or connection.closed.done()):
                push_id = connection.allocate_push_id()
                connection.send_notification(PushStep(topic, OfferedBlob(pin, transfer.size, push_id)))
                connection.push_data(push_id, TransferFlow(transfer, 0, Priority.FOREGROUND))

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        message = _DECODER.decode(body)
        topic = message.topic
        if isinstance(message, Subscribe):
            self._subscribers.setdefault(topic, {})[connection] = None
            _trim_topics(self._subscribers)
            is_holder = any(peer.name == self._name for peer in message.upstream.holders)
            if topic not in self._publishers:
                sources = [] if is_holder else list_sources(message.upstream, self._name)
                self._subscribe_at(topic, message.lineage, sources)
        elif self._publishers.get(topic) == connection.identity.name and self._is_acceptable(message.blob):
            # An empty name accepts no second step, and a later subscriber repeats no subscription.
            self._publishers[topic] = ""
            transfer = self._exchange.receive_blob(connection, message.blob, Priority.FOREGROUND, 0.0)
            self.publish_step(topic, message.blob.pin, transfer)
        else:
            connection.decline_push(message.blob.push_id)

    def _is_acceptable(self, blob: OfferedBlob) -> bool:
        return blob.size <= min(_MAX_STEP_BYTES, self._exchange.max_blob_bytes) and not blob.access_key

    def _subscribe_at(self, topic: bytes, lineage: int, sources: list[Source]) -> None:
        async def send_subscription(peer: Peer, upstream: Sources) -> None:
            with contextlib.suppress(ConnectionError):
                connection = await self._exchange.endpoint.connect_peer(peer)
                connection.send_notification(Subscribe(topic, lineage, upstream))

        self._topics[lineage] = topic
        _trim_topics(self._topics)
        for peer, upstream, _ in self._routes.get(lineage, sources)[:1]:
            if isinstance(peer, Peer) and self._publishers.get(topic) not in (peer.name, ""):
                self._publishers[topic] = peer.name
                _trim_topics(self._publishers)
                self._tasks.start_task(send_subscription(peer, upstream or Sources()))


def _trim_topics(table: dict[Any, Any]) -> None:
    if len(table) > _MAX_TOPIC_COUNT:
        del table[next(iter(table))]
