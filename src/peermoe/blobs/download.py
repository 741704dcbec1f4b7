"""One blob's download: ranged requests that resume at the next source when one fails."""

import asyncio
import logging
from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from peermoe.blobs.access import PUBLIC, is_expected_content
from peermoe.blobs.messages import Fetch, Sources
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import Signal, Worker, discard_futures
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Endpoint, Peer

logger = logging.getLogger(__name__)

MAX_CHUNK_BYTES = 256 << 10

_MIN_CHUNK_BYTES = 8 << 10
# Each chunk wakes both processes several times. A longer one would be silence enough to cause probes.
_CHUNK_S = 0.25
# Requests in flight cover this much transfer time, which exceeds the round trip.
_WINDOW_S = 0.15
_MAX_BACKLOG_S = 0.3
_MAX_WINDOW = 24
# For all transfers on one connection. The source buffers every chunk that is requested of it.
_SHARED_WINDOW = 64
_RETRY_INTERVAL_S = 0.25
# A source that answers with one of these codes is alive, so it is asked again.
_TEMPORARY_CODES = ("busy", "no_progress")
_TEMPORARY_TIMEOUT_S = 20.0
_NO_UPSTREAM = Sources()


class Source(NamedTuple):
    node: Peer | Connection
    # None for a blob that the node has offered.
    upstream: Sources | None


def list_sources(sources: Sources, own_name: str) -> list[Source]:
    """A relay on the path uses only the sources behind itself, so that no two relays wait for each other."""
    names = [relay.name for relay in sources.relays]
    relays = sources.relays[names.index(own_name) + 1 :] if own_name in names else sources.relays
    return [
        *(Source(relay, Sources(relays[index + 1 :], sources.holders)) for index, relay in enumerate(relays)),
        *(Source(holder, _NO_UPSTREAM) for holder in sources.holders if holder.name != own_name),
    ]


class Transfer:
    """A blob in memory. Its first `received` bytes can be served while the rest arrives."""

    def __init__(
        self,
        digest: str,
        size: int,
        priority: int,
        data: bytes | memoryview | None = None,
        access_key: bytes = PUBLIC,
    ) -> None:
        self.access_key = access_key
        self.digest = digest
        self.size = size
        self.priority = priority
        self.data = memoryview(b"")
        self.received = 0
        self.is_verified = False
        self.error: RefusalError | None = None
        self.changed = Signal()
        self._sources: list[Source] = []
        if data is not None:
            self.complete(data)

    @property
    def key(self) -> tuple[str, int, bytes]:
        return self.digest, self.size, self.access_key

    def complete(self, data: bytes | memoryview) -> None:
        self.data, self.received, self.is_verified = memoryview(data).toreadonly(), self.size, True
        self.changed.notify_waiters()

    def add_sources(self, sources: Iterable[Source], priority: int) -> None:
        self._sources[:0] = [source for source in sources if source not in self._sources]
        self.priority = min(self.priority, priority)
        self.changed.notify_waiters()

    async def wait_for_data(self) -> memoryview:
        await self.changed.wait_until(lambda: self.is_verified or self.error)
        if self.error:
            raise RefusalError(self.error.code, str(self.error))
        return self.data

    async def download(self, endpoint: Endpoint, worker: Worker, retry_s: float) -> None:
        """Complete the transfer, or set `error` once all sources have failed for `retry_s`."""
        self.data = np.empty(self.size, np.uint8).data
        loop = asyncio.get_running_loop()
        progressed_at = loop.time()
        while True:
            received, timeout_s, reason = self.received, retry_s, "there is no source"
            tried: list[Source] = []
            while source := next((source for source in self._sources if source not in tried), None):
                tried.append(source)
                try:
                    await self._pull_chunks(endpoint, source)
                except (ConnectionError, RefusalError) as error:
                    reason = str(error)
                    logger.debug("download of %s interrupted: %s", self.digest, reason)
                    if isinstance(error, RefusalError) and error.code in _TEMPORARY_CODES:
                        timeout_s = _TEMPORARY_TIMEOUT_S
                    continue
                if await worker.run_sized(
                    self.size // 4, is_expected_content, self.data, self.digest, self.access_key
                ):
                    self.complete(self.data)
                    return
                reason, self.received = "a source sent bytes with another digest", 0
                logger.warning("download of %s: %s", self.digest, reason)
            if self.received > received:
                progressed_at = loop.time()
            if loop.time() - progressed_at >= timeout_s:
                self.error = RefusalError("peers_unreachable", f"cannot fetch blob {self.digest}: {reason}")
                self.changed.notify_waiters()
                return
            await self.changed.wait_for_change(_RETRY_INTERVAL_S)

    async def _pull_chunks(self, endpoint: Endpoint, source: Source) -> None:
        node, upstream = source
        connection = await endpoint.connect_peer(node) if isinstance(node, Peer) else node
        requested = self.received
        # Each request's end offset, and its answer.
        in_flight: deque[tuple[int, asyncio.Future[bytes]]] = deque()

        def request_range(start: int, stop: int) -> tuple[int, asyncio.Future[bytes]]:
            request = Fetch(
                self.digest, self.size, start, stop - start, self.priority, upstream, self.access_key
            )
            return stop, connection.start_call(request)

        endpoint.link.download_count += 1
        try:
            while self.received < self.size:
                chunk_bytes, window = _choose_window(endpoint, connection)
                while requested < self.size and len(in_flight) < window:
                    if in_flight and _is_congested(endpoint, connection, self.priority):
                        break
                    start, requested = requested, min(requested + chunk_bytes, self.size)
                    in_flight.append(request_range(start, requested))
                    # The first request has told the relay where the blob is.
                    upstream = upstream and _NO_UPSTREAM
                stop, answer = in_flight.popleft()
                chunk = await answer
                if not 0 < len(chunk) <= stop - self.received:
                    raise ConnectionAbortedError(f"{connection.identity.name} sent {len(chunk)} bytes")
                self.data[self.received : self.received + len(chunk)] = chunk
                self.received += len(chunk)
                self.changed.notify_waiters()
                if self.received < stop:
                    in_flight.appendleft(request_range(self.received, stop))
        finally:
            endpoint.link.download_count -= 1
            discard_futures(answer for _, answer in in_flight)


def _is_congested(endpoint: Endpoint, connection: Connection, priority: int) -> bool:
    """The cap acts behind the socket, so only asking for less keeps the wire itself at the rate."""
    downlink = endpoint.link.downlink
    is_downlink_full = downlink is not None and downlink.compute_backlog_s(priority) > _MAX_BACKLOG_S
    return is_downlink_full or connection.call_count >= _SHARED_WINDOW


def _choose_window(endpoint: Endpoint, connection: Connection) -> tuple[int, int]:
    """Return the chunk size and the number of requests in flight."""
    downlink = endpoint.link.downlink
    # Each download keeps a chunk in flight, so the chunks of many must shrink to keep the wire at the cap.
    share = downlink.bytes_per_s / endpoint.link.download_count if downlink else None
    caps = [connection.peer_greeting.uplink_bytes_per_s, share]
    rate = min(filter(None, caps), default=float(1 << 30))
    chunk_bytes = int(min(max(rate * _CHUNK_S, _MIN_CHUNK_BYTES), MAX_CHUNK_BYTES))
    return chunk_bytes, int(min(rate * _WINDOW_S / chunk_bytes + 2, _MAX_WINDOW))
