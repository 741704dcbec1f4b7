"""One blob's download: a flow from one source at a time, which resumes at the next when one fails."""

import logging
from collections.abc import Callable, Iterable, Sequence
from typing import Final, NamedTuple, Protocol

from peermoe.blobs.access import PUBLIC, is_expected_content
from peermoe.blobs.messages import Fetch, Sources
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import Signal, Worker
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


class Source(NamedTuple):
    node: Peer | Connection
    # None for a blob that the node has offered.
    upstream: Sources | None


class Reader(Protocol):
    def wake(self) -> None: ...

    def abort(self, error: RefusalError) -> None: ...


def list_sources(sources: Sources, own_name: str) -> list[Source]:
    """A relay on the path uses only the sources behind itself, so that no two relays wait for each other."""
    names = [relay.name for relay in sources.relays]
    relays = sources.relays[names.index(own_name) + 1 :] if own_name in names else sources.relays
    return [
        *(Source(relay, Sources(relays[index + 1 :], sources.holders)) for index, relay in enumerate(relays)),
        *(Source(holder, _NO_UPSTREAM) for holder in sources.holders if holder.name != own_name),
    ]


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
        # The source that is being tried.
        self.source: Source | None = None
        self._sources: list[Source] = []
        self._inflow: Inflow | None = None
        self._forwarded_bytes = 0
        self._callbacks: list[Callable[[Transfer], None]] = []

    @property
    def key(self) -> tuple[str, int, bytes]:
        return self.digest, self.size, self.access_key

    def add_done_callback(self, callback: Callable[["Transfer"], None]) -> None:
        """Call `callback` once `is_verified` or `error` is set, at once if that is so already."""
        if self.is_verified or self.error:
            callback(self)
        else:
            self._callbacks.append(callback)

    def complete(self, data: bytes | memoryview) -> None:
        self.data, self.received, self.is_verified = memoryview(data).toreadonly(), self.size, True
        self._wake_readers()
        self._finish()

    def fail(self, error: RefusalError) -> None:
        self.error = error
        self._abort_readers()
        self._finish()

    def add_sources(self, sources: Iterable[Source], priority: int) -> None:
        if new_sources := [source for source in sources if source not in self._sources]:
            self._sources[:0] = new_sources
            self.changed.notify_waiters()
        if priority < self.priority:
            self.priority = priority
            if self._inflow:
                self._inflow.raise_priority(priority)

    def switch_sources(self, sources: Sequence[Source]) -> None:
        is_new = bool(sources) and sources[0] not in self._sources
        self.add_sources(sources, self.priority)
        if is_new and self._inflow:
            self._inflow.cancel()

    def accept_push(self, connection: Connection, push_id: int, buffer: memoryview) -> None:
        """Call before `download` starts."""
        self.data, self._inflow = buffer, Inflow(self._receive_piece, self.priority)
        connection.accept_push(push_id, self._inflow)

    async def wait_for_data(self) -> memoryview:
        while not (self.is_verified or self.error):
            await self.changed.wait_for_change()
        if self.error:
            raise RefusalError(self.error.code, str(self.error))
        return self.data

    async def download(
        self, endpoint: Endpoint, worker: Worker, retry_s: float, allocate_buffer: Callable[[int], memoryview]
    ) -> None:
        """Complete the transfer, or fail it once all sources have failed for `retry_s`.

        The error's code is `not_found` if a holder lacks the blob, and otherwise `peers_unreachable`.
        """
        if self._inflow:
            await self._inflow.ended
            if self.received == self.size and await self._verify_data(worker):
                return
        countdowns: tuple[Countdown, Countdown] | None = None
        while True:
            received, is_temporary = self.received, False
            code, reason = "peers_unreachable", "there is no source"
            tried: list[Source] = []
            while source := next((source for source in self._sources if source not in tried), None):
                tried.append(source)
                if self.data.readonly:
                    self.data = allocate_buffer(self.size)
                if (error := await self._pull_data(endpoint, source)) is None:
                    if await self._verify_data(worker):
                        return
                    reason = "a source sent bytes with another digest"
                    continue
                logger.debug("download of %s interrupted: %s", self.digest, reason := str(error))
                if isinstance(error, RefusalError) and source.upstream is not None:
                    is_temporary |= error.code in _TEMPORARY_CODES
                    if error.code == "not_found" and not source.upstream.holders:
                        code = error.code
            if countdowns is None or self.received > received:
                countdowns = Countdown(retry_s), Countdown(2 * OPERATION_TIMEOUT_S)
            if [countdown.has_expired() for countdown in countdowns][is_temporary]:
                self.fail(RefusalError(code, f"cannot fetch blob {self.digest}: {reason}"))
                return
            await self.changed.wait_for_change(_RETRY_TICKS * TICK_S)

    async def _pull_data(self, endpoint: Endpoint, source: Source) -> Exception | None:
        node, upstream = self.source = source
        try:
            connection = await endpoint.connect_peer(node) if isinstance(node, Peer) else node
            request = Fetch(self.digest, self.size, self.received, self.priority, upstream, self.access_key)
            connection.start_download(request, inflow := Inflow(self._receive_piece, self.priority))
        except ConnectionError as error:
            return error
        self._inflow = inflow
        if (failure := await inflow.ended) is None and self.received < self.size:
            return ConnectionAbortedError(f"{connection.identity.name} ended after {self.received} bytes")
        return None if self.received == self.size else failure

    def _receive_piece(self, piece: memoryview) -> None:
        stop = self.received + len(piece)
        if stop > self.size:
            assert self._inflow
            self._inflow.cancel()
            return
        self.data[self.received : stop] = piece
        self.received = stop
        if self.readers and (stop - self._forwarded_bytes >= _FORWARD_BYTES or stop == self.size):
            self._wake_readers()

    async def _verify_data(self, worker: Worker) -> bool:
        if await worker.run_sized(
            self.size // 4, is_expected_content, self.data, self.digest, self.access_key
        ):
            self.complete(self.data)
        else:
            logger.warning("download of %s: a source sent bytes with another digest", self.digest)
            self.received = self._forwarded_bytes = 0
            self._abort_readers()
        return self.is_verified

    def _wake_readers(self) -> None:
        self._forwarded_bytes = self.received
        for reader in self.readers:
            reader.wake()

    def _abort_readers(self) -> None:
        for reader in list(self.readers):
            reader.abort(RefusalError("not_found", f"the source does not have blob {self.digest}"))

    def _finish(self) -> None:
        if self._inflow:
            self._inflow.cancel()
        # Both refer to connections, and the flow back to this transfer, whose blob would await a collection.
        self._inflow, self.source, self._sources = None, None, []
        self.changed.notify_waiters()
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            callback(self)
