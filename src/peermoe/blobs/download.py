"""One blob's download. It resumes at the next source when one fails, and is hedged when one is slow."""

import asyncio
import logging
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Final, NamedTuple, Protocol

from peermoe.blobs.access import PUBLIC, is_expected_content
from peermoe.blobs.messages import Fetch, Priority, Sources
from peermoe.blobs.store import compute_digest
from peermoe.durations import OPERATION_TIMEOUT_S, AdaptiveTimeout
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import Signal, Worker, discard_futures
from peermoe.runtime.timeouts import Countdown
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Endpoint, Peer
from peermoe.transport.inflows import Inflow
from peermoe.transport.liveness import TICK_S

logger = logging.getLogger(__name__)

# Up to this size a blob costs about one round trip, and takes no upload slot.
SMALL_BLOB_BYTES: Final = 256 << 10

# Arriving bytes are passed on in units of this size, which a pause of this node can withhold at most.
_FORWARD_BYTES: Final = 32 << 10
_RETRY_TICKS: Final = 5
# A source that answers with one of these codes is alive, so it is asked again for this long.
_TEMPORARY_CODES: Final = ("busy", "no_progress")
_NO_UPSTREAM: Final = Sources()
# A relay's upstream hedges its own request after one timeout, so it is bypassed only after this many.
_BYPASS_TIMEOUT_COUNT: Final = 2


class Source(NamedTuple):
    node: Peer | Connection
    # None for a blob that the node has offered.
    upstream: Sources | None
    is_backup_relay: bool = False


@dataclass(eq=False, slots=True)
class _Request:
    source: Source
    # Of the next byte that `inflow` delivers.
    offset: int = 0
    inflow: Inflow | None = None
    # The hedge timeouts that have expired since the request's start.
    timeout_count: int = 0

    def allows_hedge(self, source: Source, is_relay: bool) -> bool:
        """Only a relay bypasses its upstream, because all clinics together would overload the holders."""
        if (upstream := self.source.upstream) is None or source.upstream is None:
            return False
        if not source.is_backup_relay and source.node in (*upstream.relays, *upstream.holders):
            return is_relay and self.timeout_count >= _BYPASS_TIMEOUT_COUNT
        return self.timeout_count > 0 and source.node != self.source.node

    async def wait_for_end(self) -> Exception | None:
        error = await self.inflow.ended if self.inflow else None
        self.cancel()
        return error

    def cancel(self) -> None:
        if self.inflow:
            self.inflow.cancel()
        # The flow refers back to this request and its transfer, whose blob would await a garbage collection.
        self.inflow = None


class Reader(Protocol):
    def wake_sender(self) -> None: ...

    def abort(self, error: RefusalError) -> None: ...


def list_sources(sources: Sources, own_name: str) -> list[Source]:
    """A relay on the path uses only the sources behind itself, so that no two relays wait for each other."""
    names = [relay.name for relay in sources.relays]
    relays = sources.relays[names.index(own_name) + 1 :] if own_name in names else sources.relays
    return [
        *(Source(relay, Sources(relays[index + 1 :], sources.holders)) for index, relay in enumerate(relays)),
        *(Source(holder, _NO_UPSTREAM) for holder in sources.holders if holder.name != own_name),
    ]


def get_relay_priority(priority: int) -> int:
    """All of a relay's clinics wait for its download, so that gets a higher priority than their requests."""
    return Priority.MERGE if priority < Priority.UPLOAD else priority - 1


class Transfer:
    """A blob. Its first `received` bytes can be passed on to `readers` while the rest arrives."""

    def __init__(
        self,
        digest: str,
        size: int,
        priority: int,
        data: bytes | memoryview | None = None,
        access_key: bytes = PUBLIC,
    ) -> None:
        self.digest = digest
        self.size = size
        self.priority = priority
        self.access_key = access_key
        self.data = memoryview(b"" if data is None else data).toreadonly()
        self.is_verified = data is not None
        self.received = size if self.is_verified else 0
        self.error: RefusalError | None = None
        self.changed = Signal()
        self.readers: dict[Reader, None] = {}
        self._sources: list[Source] = []
        self._requests: list[_Request] = []
        self._forwarded_bytes = 0
        self._callbacks: list[Callable[[Transfer], None]] = []

    @property
    def key(self) -> tuple[str, int, bytes]:
        return self.digest, self.size, self.access_key

    @property
    def is_relayed(self) -> bool:
        """Whether the transfer waits only for nodes that may themselves be waiting for the blob."""
        upstreams = (request.source.upstream for request in self._requests)
        return all(upstream is None or upstream.holders for upstream in upstreams)

    def add_done_callback(self, callback: Callable[["Transfer"], None]) -> None:
        """Call `callback` once `is_verified` or `error` is set, at once if that is so already."""
        if self.is_verified or self.error:
            callback(self)
        else:
            self._callbacks.append(callback)

    def set_result(self, data: bytes | memoryview) -> None:
        self.data, self.received, self.is_verified = memoryview(data).toreadonly(), self.size, True
        self._wake_readers()
        self._finish_transfer()

    def set_error(self, error: RefusalError) -> None:
        self.error = error
        self._abort_readers()
        self._finish_transfer()

    def add_sources(self, sources: Iterable[Source], priority: int) -> None:
        if new_sources := [source for source in sources if source not in self._sources]:
            self._sources[:0] = new_sources
            self.changed.notify_waiters()
        if priority < self.priority:
            self.priority = priority
            for request in self._requests:
                if request.inflow:
                    request.inflow.raise_priority(priority)

    def switch_sources(self, sources: Sequence[Source]) -> None:
        is_new = bool(sources) and sources[0] not in self._sources
        self.add_sources(sources, self.priority)
        for request in self._requests if is_new else ():
            if request.source.node != sources[0].node:
                request.cancel()

    def accept_push(
        self, connection: Connection, push_id: int, buffer: memoryview
    ) -> asyncio.Future[Exception | None]:
        """Call before `download` starts. Return the end of the flow."""
        self.data, self._requests = buffer, [_Request(Source(connection, None))]
        connection.accept_push(push_id, inflow := self._create_inflow(self._requests[0]))
        return inflow.ended

    async def wait_for_data(self) -> memoryview:
        while not (self.is_verified or self.error):
            await self.changed.wait_for_change()
        if self.error:
            raise RefusalError(self.error.code, str(self.error))
        return self.data

    async def download(
        self,
        endpoint: Endpoint,
        worker: Worker,
        retry_s: float,
        allocate_buffer: Callable[[int], memoryview],
        hedge_timeout: AdaptiveTimeout | None,
    ) -> None:
        """Complete the transfer, or fail it once all sources have failed for `retry_s`.

        The error's code is `not_found` if a holder lacks the blob, and otherwise `peers_unreachable`.
        """
        if self._requests:
            await self._wait_for_push(self._requests[0], hedge_timeout)
            self._cancel_requests()
            if self.received == self.size and await self._verify_data(worker):
                return
        countdowns: tuple[Countdown, Countdown] | None = None
        while True:
            received, is_temporary = self.received, False
            code, reason = "peers_unreachable", "there is no source"
            tried: list[Source] = []
            while any(source not in tried for source in self._sources):
                if self.data.readonly:
                    self.data = allocate_buffer(self.size)
                for source, error in await self._try_sources(endpoint, tried, hedge_timeout):
                    logger.debug("download of %s interrupted: %s", self.digest, reason := str(error))
                    if isinstance(error, RefusalError) and source.upstream is not None:
                        is_temporary |= error.code in _TEMPORARY_CODES
                        if error.code == "not_found" and not source.upstream.holders:
                            code = error.code
                if self.received == self.size:
                    if await self._verify_data(worker):
                        return
                    reason = "a source sent bytes with another digest"
                    # Any of the concurrent sources may be the corrupt one, so each is asked again alone.
                    if hedge_timeout and len(tried) > 1:
                        hedge_timeout, tried = None, []
            if countdowns is None or self.received > received:
                countdowns = Countdown(retry_s), Countdown(2 * OPERATION_TIMEOUT_S)
            if [countdown.has_expired() for countdown in countdowns][is_temporary]:
                self.set_error(RefusalError(code, f"cannot fetch blob {self.digest}: {reason}"))
                return
            if not is_temporary:
                # The author may have turned to another holder, from which they can receive the blob.
                self._abort_readers()
            await self.changed.wait_for_change(_RETRY_TICKS * TICK_S)

    async def _wait_for_push(self, request: _Request, hedge_timeout: AdaptiveTimeout | None) -> None:
        """A push that makes no progress is abandoned, once a head has named the blob's holders."""
        while request.inflow and not request.inflow.ended.done():
            received = self.received
            timeout_s = hedge_timeout.compute_timeout_s() if hedge_timeout else None
            await asyncio.wait([request.inflow.ended], timeout=timeout_s)
            if self.received == received and any(source.upstream is not None for source in self._sources):
                return

    async def _try_sources(
        self, endpoint: Endpoint, tried: list[Source], hedge_timeout: AdaptiveTimeout | None
    ) -> list[tuple[Source, Exception]]:
        """Ask sources until all bytes have arrived, append them to `tried`, and return the failures."""
        tasks: dict[asyncio.Task[Exception | None], _Request] = {}
        failures = []
        try:
            while (source := self._choose_source(tried)) or tasks:
                if source:
                    tried.append(source)
                    self._requests.append(request := _Request(source))
                    tasks[asyncio.create_task(self._fetch_data(endpoint, request, hedge_timeout))] = request
                timeout_s = hedge_timeout.compute_timeout_s() if hedge_timeout else None
                done, _ = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    self._requests.remove(request := tasks.pop(task))
                    if error := task.result():
                        failures.append((request.source, error))
                if self.received == self.size:
                    break
                if not (done or endpoint.link.downlink.is_bottleneck(self.priority)):
                    for request in self._requests:
                        request.timeout_count += 1
        finally:
            discard_futures(tasks)
            self._cancel_requests()
        return failures

    def _choose_source(self, tried: list[Source]) -> Source | None:
        for source in self._sources:
            if source not in tried and all(
                request.allows_hedge(source, bool(self.readers)) for request in self._requests
            ):
                return source
        return None

    async def _fetch_data(
        self, endpoint: Endpoint, request: _Request, hedge_timeout: AdaptiveTimeout | None
    ) -> Exception | None:
        (node, upstream, _), get_time = request.source, asyncio.get_running_loop().time
        try:
            connection = await endpoint.connect_peer(node) if isinstance(node, Peer) else node
            message = Fetch(self.digest, self.size, self.received, self.priority, upstream, self.access_key)
            connection.start_download(message, self._create_inflow(request))
        except ConnectionError as error:
            request.cancel()
            return error
        started_at = get_time()
        failure = await request.wait_for_end()
        if self.received < self.size:
            name = connection.identity.name
            return failure or ConnectionAbortedError(f"{name} ended after {request.offset} bytes")
        if hedge_timeout:
            hedge_timeout.record_duration(get_time() - started_at)
        return None

    def _create_inflow(self, request: _Request) -> Inflow:
        request.offset = self.received
        request.inflow = Inflow(partial(self._receive_chunk, request), self.priority)
        return request.inflow

    def _cancel_requests(self) -> None:
        while self._requests:
            self._requests.pop().cancel()

    def _receive_chunk(self, request: _Request, chunk: memoryview) -> None:
        """Concurrent flows deliver the same bytes, so only those beyond `received` are copied."""
        start = request.offset
        request.offset = stop = start + len(chunk)
        if stop > self.size:
            request.cancel()
        if not self.received < stop <= self.size:
            return
        self.data[self.received : stop] = chunk[self.received - start :]
        self.received = stop
        if self.readers and (stop - self._forwarded_bytes >= _FORWARD_BYTES or stop == self.size):
            self._wake_readers()

    async def _verify_data(self, worker: Worker) -> bool:
        if await worker.run_sized(
            self.size // 4, is_expected_content, self.data, self.digest, self.access_key
        ):
            self.set_result(self.data)
        else:
            logger.warning("download of %s: a source sent bytes with another digest", self.digest)
            self.received = self._forwarded_bytes = 0
            self._abort_readers()
        return self.is_verified

    def _wake_readers(self) -> None:
        self._forwarded_bytes = self.received
        for reader in self.readers:
            reader.wake_sender()

    def _abort_readers(self) -> None:
        for reader in list(self.readers):
            reader.abort(RefusalError("not_found", f"the source does not have blob {self.digest}"))

    def _finish_transfer(self) -> None:
        self._cancel_requests()
        # A cached transfer must not keep connections alive.
        self._sources = []
        self.changed.notify_waiters()
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            callback(self)


def create_transfer(data: bytes | memoryview, priority: int, digest: str | None = None) -> Transfer:
    """Return the complete transfer of a local blob. Without `digest`, this hashes `data`."""
    return Transfer(digest or compute_digest(data), len(data), priority, data)
