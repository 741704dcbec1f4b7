"""Fetches blobs from peers and serves them to peers, within a bounded number of upload slots."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from peermoe.blobs.access import PUBLIC, compute_access_key
from peermoe.blobs.download import MAX_CHUNK_BYTES, Source, Transfer, list_sources
from peermoe.blobs.messages import Fetch, Priority, Sources
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.transport.connection import BulkData, Connection
from peermoe.transport.endpoint import Endpoint

# Returns the verified blob with a digest from this node's memory or disk, or None.
LocalReader = Callable[[str], Awaitable[bytes | memoryview | None]]

_SLOT_IDLE_S = 5.0
# Bounds the wait if stale routes ever make two relays fetch from each other.
_NO_PROGRESS_S = 3.0
# A chunk that arrives more slowly is passed on in parts, so that a pause of this node loses little of it.
_PARTIAL_CHUNK_S = 0.2


@dataclass(slots=True)
class _Use:
    transfer: Transfer
    used_at: float


@dataclass(slots=True, eq=False)
class Offer:
    """A blob that this node has asked a peer to pull. Its `priority` may change during the upload."""

    transfer: Transfer
    priority: int
    served_bytes: int = 0
    # The holder that was asked last, and the last one that began to pull when it was asked.
    asked: Connection | None = None
    puller: Connection | None = None

    def admit_puller(self, connection: Connection) -> bool:
        """A holder that wakes after its hedge has begun to pull would cost the uplink a second upload."""
        if connection is self.asked:
            self.puller = connection
        return self.puller in (None, connection)


class BlobExchange:
    def __init__(
        self,
        endpoint: Endpoint,
        tasks: TaskOwner,
        worker: Worker,
        read_local: LocalReader,
        *,
        max_blob_bytes: int,
        cache_bytes: int,
        slot_count: int,
    ) -> None:
        self.endpoint = endpoint
        self.peak_slot_count = 0
        self._tasks = tasks
        self._worker = worker
        self.read_local = read_local
        # Whether the local blob with a digest is available only with its access key.
        self.is_restricted: Callable[[str], bool] = lambda _: False
        self._max_blob_bytes = max_blob_bytes
        self._cache_bytes = cache_bytes
        self._slot_count = slot_count
        self._loop = asyncio.get_running_loop()
        self._downloads: dict[tuple[str, int, bytes], Transfer] = {}
        self._cache: dict[tuple[str, int, bytes], _Use] = {}
        self._cached_bytes = 0
        self._offers: dict[str, list[Offer]] = {}
        self._slots: dict[tuple[Connection, str], _Use] = {}
        tasks.start_service(self._expire_periodically())

    def start_transfer(
        self,
        digest: str,
        size: int,
        sources: Sequence[Source],
        priority: int,
        retry_s: float = 0.0,
        access_key: bytes = PUBLIC,
    ) -> Transfer:
        """Return the blob's transfer, which concurrent callers share. A local copy is used first."""
        if size > self._max_blob_bytes:
            raise RefusalError("blob_too_large", f"{size} bytes exceed the limit of {self._max_blob_bytes}")
        key = (digest, size, access_key)
        if cached := self._cache.pop(key, None):
            self._cache[key], cached.used_at = cached, self._loop.time()
            return cached.transfer
        if key not in self._downloads:
            self._downloads[key] = Transfer(digest, size, priority, None, access_key)
            self._tasks.start_task(self._run_transfer(self._downloads[key], retry_s))
        self._downloads[key].add_sources(sources, priority)
        return self._downloads[key]

    async def fetch_blob(
        self,
        digest: str,
        size: int,
        sources: Sources,
        priority: int,
        retry_s: float = 0.0,
        access_key: bytes = PUBLIC,
    ) -> memoryview:
        """Raises RefusalError if no source delivers the blob."""
        listed = list_sources(sources, self.endpoint.identity.name)
        return await self.start_transfer(digest, size, listed, priority, retry_s, access_key).wait_for_data()

    def raise_priority(self, digest: str, size: int, priority: int) -> None:
        if transfer := self._downloads.get((digest, size, PUBLIC)):
            transfer.add_sources((), priority)

    def cache_transfer(self, transfer: Transfer) -> None:
        """Keep a complete blob in memory for the peers that are about to ask for it."""
        key = transfer.key
        self._cached_bytes += transfer.size * (self._cache.pop(key, None) is None)
        self._cache[key] = _Use(transfer, self._loop.time())
        self._trim_cache()

    @contextlib.contextmanager
    def offer_blob(self, offer: Offer) -> Iterator[None]:
        offers = self._offers.setdefault(offer.transfer.digest, [])
        offers.append(offer)
        try:
            yield
        finally:
            offers.remove(offer)
            if not offers:
                del self._offers[offer.transfer.digest]

    def serve_fetch(self, connection: Connection, request: Fetch) -> BulkData | Coroutine[Any, Any, BulkData]:
        stop = request.offset + request.length
        if request.length > MAX_CHUNK_BYTES or stop > request.size:
            raise RefusalError("bad_request", f"bytes {request.offset} to {stop} are not a valid chunk")
        if request.upstream is not None:
            transfer, priority = self._use_slot(connection, request, request.upstream), request.priority
        elif offers := [
            item
            for item in self._offers.get(request.digest, ())
            if item.transfer.access_key == request.access_key and item.admit_puller(connection)
        ]:
            transfer, priority = offers[0].transfer, min(offer.priority for offer in offers)
            offers[-1].served_bytes += request.length
        else:
            raise RefusalError("not_found", f"blob {request.digest} is not on offer")
        if transfer.received >= stop:
            return self._slice_chunk(connection, transfer, request, priority)
        return self._await_chunk(connection, transfer, request, priority)

    async def _await_chunk(
        self, connection: Connection, transfer: Transfer, request: Fetch, priority: int
    ) -> BulkData:
        started_at = progressed_at = self._loop.time()
        received = transfer.received
        while transfer.received < request.offset + request.length:
            # A download's slot ends with its last chunk, so no earlier one may need a second request.
            has_part = request.upstream is None and transfer.received > request.offset
            if has_part and self._loop.time() - started_at >= _PARTIAL_CHUNK_S:
                break
            if transfer.received != received:
                progressed_at, received = self._loop.time(), transfer.received
            if transfer.error or self._loop.time() - progressed_at >= _NO_PROGRESS_S:
                self._slots.pop((connection, request.digest), None)
                code = "not_found" if transfer.error else "no_progress"
                raise RefusalError(code, f"{self.endpoint.identity.name} does not have {request.digest}")
            await transfer.changed.wait_for_change(_NO_PROGRESS_S)
        return self._slice_chunk(connection, transfer, request, priority)

    def _slice_chunk(
        self, connection: Connection, transfer: Transfer, request: Fetch, priority: int
    ) -> BulkData:
        stop = min(request.offset + request.length, transfer.received)
        if stop == request.size:
            self._slots.pop((connection, request.digest), None)
        return BulkData(transfer.data[request.offset : stop], priority)

    def _use_slot(self, connection: Connection, request: Fetch, upstream: Sources) -> Transfer:
        key = (connection, request.digest)
        if slot := self._slots.get(key):
            slot.used_at = self._loop.time()
            slot.transfer.priority = min(slot.transfer.priority, request.priority)
            return slot.transfer
        # Background traffic leaves half of the slots to the round.
        limit = self._slot_count if request.priority < Priority.REPAIR else self._slot_count // 2
        if len(self._slots) >= limit:
            self._expire_slots()
        if len(self._slots) >= limit:
            raise RefusalError(
                "busy", f"all {limit} upload slots of {self.endpoint.identity.name} are in use"
            )
        sources = list_sources(upstream, self.endpoint.identity.name)
        # A whole group waits for a relay, so its own download goes ahead of the source's other members.
        priority = Priority.MERGE if request.priority < Priority.UPLOAD else request.priority - 1
        transfer = self.start_transfer(
            request.digest, request.size, sources, priority, 0.0, request.access_key
        )
        self._slots[key] = _Use(transfer, self._loop.time())
        self.peak_slot_count = max(self.peak_slot_count, len(self._slots))
        return transfer

    def _expire_slots(self) -> None:
        oldest = self._loop.time() - _SLOT_IDLE_S
        self._slots = {key: slot for key, slot in self._slots.items() if slot.used_at > oldest}

    async def _expire_periodically(self) -> None:
        while True:
            await asyncio.sleep(_SLOT_IDLE_S)
            self._expire_slots()
            self._trim_cache()

    def _trim_cache(self) -> None:
        oldest = self._loop.time() - _SLOT_IDLE_S
        while self._cache:
            key, cached = next(iter(self._cache.items()))
            if self._cached_bytes <= self._cache_bytes and cached.used_at > oldest:
                return
            del self._cache[key]
            self._cached_bytes -= cached.transfer.size

    async def _read_permitted(self, transfer: Transfer) -> bytes | memoryview | None:
        if not transfer.access_key and self.is_restricted(transfer.digest):
            return None
        data = await self.read_local(transfer.digest)
        if data is None or len(data) != transfer.size:
            return None
        if not transfer.access_key:
            return data
        access_key = await self._worker.run_sized(len(data) // 4, compute_access_key, data)
        return data if access_key == transfer.access_key else None

    async def _run_transfer(self, transfer: Transfer, retry_s: float) -> None:
        try:
            data = await self._read_permitted(transfer)
            if data is not None:
                transfer.complete(data)
            else:
                await transfer.download(self.endpoint, self._worker, retry_s)
        finally:
            del self._downloads[transfer.key]
            if not (transfer.is_verified or transfer.error):
                transfer.error = RefusalError("peers_unreachable", f"the fetch of {transfer.digest} ended")
                transfer.changed.notify_waiters()
        if transfer.is_verified:
            self.cache_transfer(transfer)
