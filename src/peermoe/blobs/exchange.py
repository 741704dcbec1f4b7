"""Fetches blobs from peers and serves them to peers, within a bounded number of upload slots."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from peermoe.blobs.access import PUBLIC, compute_access_key, is_expected_content
from peermoe.blobs.download import SMALL_BLOB_BYTES, Source, Transfer, get_relay_priority, list_sources
from peermoe.blobs.download_batch import MAX_BATCH_BYTES, BatchFlow, DownloadBatch, FetchBatch
from peermoe.blobs.messages import Fetch, OfferedBlob, Priority, Sources
from peermoe.blobs.offer import Offer as Offer
from peermoe.blobs.offer import TransferFlow
from peermoe.durations import DEFERRAL_S, AdaptiveTimeout
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.transport.connection import BulkData, Connection
from peermoe.transport.endpoint import Endpoint

# Returns the verified blob with a digest from this node's memory or disk, or None.
LocalReader = Callable[[str], Awaitable[bytes | memoryview | None]]
_Key = tuple[str, int, bytes]


@dataclass(slots=True)
class _CacheEntry:
    transfer: Transfer
    used_at: float


class _ServedFlow(TransferFlow):
    def __init__(self, transfer: Transfer, request: Fetch) -> None:
        super().__init__(transfer, request.offset, request.priority)
        # A node that is asked as a holder must not pass on its own download: that may wait for the requester.
        self.is_local_only = request.upstream == Sources()
        self.release_slot: Callable[[], None] = lambda: None

    def handle_priority_request(self, priority: int) -> None:
        super().handle_priority_request(priority)
        self.transfer.add_sources((), get_relay_priority(priority))

    def handle_end(self) -> None:
        super().handle_end()
        self.release_slot()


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
        self.read_local = read_local
        # Returns a public blob that is in memory. It is asked before `read_local`, and costs no task.
        self.find_cached: Callable[[str], bytes | memoryview | None] = lambda _: None
        # Whether this node holds the blob with a digest for the network.
        self.is_held: Callable[[str], bool] = lambda _: False
        # Whether the local blob with a digest is available only with its access key.
        self.is_restricted: Callable[[str], bool] = lambda _: False
        # Reads only copies that every member may fetch, which can have the digest of a restricted blob.
        self.read_public: Callable[[str], Awaitable[bytes | memoryview | None]] | None = None
        # Returns the writable buffer of a download. Its pages take memory only once they are written.
        self.allocate_buffer: Callable[[int], memoryview] = lambda size: np.empty(size, np.uint8).data
        self._tasks = tasks
        self._worker = worker
        self.max_blob_bytes = max_blob_bytes
        self._cache_bytes = cache_bytes
        self._slot_count = slot_count
        self._loop = asyncio.get_running_loop()
        self._downloads: dict[_Key, Transfer] = {}
        # The downloads that have no local copy.
        self._remote_keys: set[_Key] = set()
        # The downloads that are part of a batch, and the batches that have not started, by their route.
        self._batches: dict[_Key, DownloadBatch] = {}
        self._open_batches: dict[tuple[object, ...], DownloadBatch] = {}
        # Small contributions that need no task until their push fails or they get another source -> `retry_s`
        self._pushes: dict[Transfer, float] = {}
        self._cache: dict[_Key, _CacheEntry] = {}
        self._cached_bytes = 0
        self._offers: dict[str, list[Offer]] = {}
        # A slot is one peer's connection, with the number of large blobs that it is being sent.
        self._slots: Counter[Connection] = Counter()
        # Of urgent and of background downloads, which queue behind the urgent ones.
        self._hedge_timeouts = AdaptiveTimeout(), AdaptiveTimeout()
        tasks.start_service(self._sweep_periodically())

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
        key = (digest, size, access_key)
        if transfer := self._find_complete(key, priority):
            return transfer
        if (transfer := self._downloads.get(key)) is None:
            if not 0 <= size <= self.max_blob_bytes:
                message = f"the size {size} is not between 0 and {self.max_blob_bytes} bytes"
                raise RefusalError("blob_too_large", message)
            transfer = self._create_transfer(key, priority)
            self._tasks.start_task(self._run_transfer(transfer, retry_s))
        elif batch := self._batches.get(key):
            batch.raise_priority(priority)
        else:
            self._release_push(transfer)
        transfer.add_sources(sources, priority)
        return transfer

    def start_batched_transfer(
        self, digest: str, size: int, sources: Sequence[Source], priority: int
    ) -> Transfer:
        """Like `start_transfer`, but the small blobs of one iteration of the loop share a request.

        `sources` starts with this node's relay. What a batch does not deliver is downloaded alone.
        """
        key = (digest, size, PUBLIC)
        is_known = key in self._downloads or key in self._cache or self.is_held(digest)
        if is_known or size > min(SMALL_BLOB_BYTES, self.max_blob_bytes):
            return self.start_transfer(digest, size, sources, priority)
        routes = [sources[0], *(source for source in sources[1:2] if source.is_backup_relay)]
        group = (priority, *(route.node for route in routes))
        if (batch := self._open_batches.get(group)) is None or not batch.has_space(size):
            batch = self._open_batches[group] = DownloadBatch(priority, self._release_transfer)
            self._tasks.start_task(self._run_batch(batch))
        transfer = self._create_transfer(key, priority)
        transfer.add_sources(sources, priority)
        batch.add_transfer(transfer, routes)
        self._batches[key] = batch
        self._remote_keys.add(key)
        return transfer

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

    def receive_blob(
        self, connection: Connection, blob: OfferedBlob, priority: int, retry_s: float
    ) -> Transfer:
        """Call while the Store request is handled, because pushed bytes follow it at once."""
        sources = [Source(connection, None)]
        running = self._downloads.get(key := (blob.pin.digest, blob.size, blob.access_key))
        is_small = blob.size <= min(SMALL_BLOB_BYTES, self.max_blob_bytes)
        if blob.push_id and blob.access_key and is_small and not (running or key in self._cache):
            transfer = self._create_transfer(key, priority)
            transfer.add_sources(sources, priority)
            self._pushes[transfer] = retry_s
            ended = transfer.accept_push(connection, blob.push_id, self.allocate_buffer(blob.size))
            ended.add_done_callback(lambda _: self._finish_push(transfer))
            return transfer
        if running and connection.identity.name == blob.pin.clinic:
            # The author has stopped sending to the holder from which this transfer is streamed.
            running.switch_sources(sources)
        transfer = self.start_transfer(
            blob.pin.digest, blob.size, sources, priority, retry_s, blob.access_key
        )
        if blob.push_id and not (running or transfer.is_verified):
            transfer.accept_push(connection, blob.push_id, self.allocate_buffer(blob.size))
        elif blob.push_id:
            connection.decline_push(blob.push_id)
        return transfer

    def raise_priority(self, digest: str, size: int, priority: int) -> None:
        if transfer := self._downloads.get((digest, size, PUBLIC)):
            transfer.add_sources((), priority)
            if batch := self._batches.get(transfer.key):
                batch.raise_priority(priority)

    def redirect_transfer(self, digest: str, size: int, sources: Sequence[Source]) -> None:
        """Continue an incomplete download from the first of `sources`."""
        if transfer := self._downloads.get((digest, size, PUBLIC)):
            transfer.switch_sources(sources)
            if batch := self._batches.get(transfer.key):
                batch.release_transfers()

    def cache_transfer(self, transfer: Transfer) -> None:
        """Keep a complete blob in memory for the peers that are about to ask for it."""
        self._cached_bytes += transfer.size * (self._cache.pop(transfer.key, None) is None)
        self._cache[transfer.key] = _CacheEntry(transfer, self._loop.time())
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

    def serve_fetch(self, connection: Connection, request: Fetch) -> BulkData:
        if request.offset > request.size:
            raise RefusalError("bad_request", f"offset {request.offset} exceeds the size {request.size}")
        key = (request.digest, request.size, request.access_key)
        if request.upstream is None:
            for offer in reversed(self._offers.get(request.digest, ())):
                if offer.transfer.key == key and not offer.transfer.error and offer.is_open_to(connection):
                    return offer.start_flow(connection, request.offset)
            raise RefusalError("not_found", f"blob {request.digest} is not on offer")
        # Background traffic leaves half of the slots to the round.
        limit = self._slot_count if request.priority < Priority.REPAIR else self._slot_count // 2
        needs_slot = request.size > SMALL_BLOB_BYTES
        if needs_slot and connection not in self._slots and len(self._slots) >= limit:
            raise RefusalError(
                "busy", f"all {limit} upload slots of {self.endpoint.identity.name} are in use"
            )
        priority = get_relay_priority(request.priority)
        transfer = self._find_complete(key, priority) or self.start_transfer(
            request.digest,
            request.size,
            list_sources(request.upstream, self.endpoint.identity.name),
            priority,
            access_key=request.access_key,
        )
        if not transfer.is_verified and key in self._remote_keys and request.upstream == Sources():
            raise RefusalError("not_found", f"{self.endpoint.identity.name} does not have {request.digest}")
        flow = _ServedFlow(transfer, request)
        if needs_slot:
            self._slots[connection] += 1
            flow.release_slot = partial(self._release_slot, connection)
            self.peak_slot_count = max(self.peak_slot_count, len(self._slots))
        return flow

    def serve_batch(self, request: FetchBatch) -> BulkData:
        if (size := sum(item.size for item in request.items)) > MAX_BATCH_BYTES:
            raise RefusalError("bad_request", f"the batch has {size} bytes, over {MAX_BATCH_BYTES}")
        priority, name = get_relay_priority(request.priority), self.endpoint.identity.name
        transfers = [
            self._find_complete((item.digest, item.size, PUBLIC), priority)
            or self.start_transfer(item.digest, item.size, list_sources(item.upstream, name), priority)
            for item in request.items
        ]
        return BatchFlow(transfers, request.priority)

    def _create_transfer(self, key: _Key, priority: int) -> Transfer:
        digest, size, access_key = key
        transfer = self._downloads[key] = Transfer(digest, size, priority, None, access_key)
        # The first callback, so that any other may start the same transfer again.
        transfer.add_done_callback(self._finish_transfer)
        return transfer

    def _finish_push(self, transfer: Transfer) -> None:
        is_complete = transfer in self._pushes and transfer.received == transfer.size
        if is_complete and is_expected_content(transfer.data, transfer.digest, transfer.access_key):
            del self._pushes[transfer]
            transfer.set_result(transfer.data)
        else:
            self._release_push(transfer)

    def _release_push(self, transfer: Transfer) -> None:
        if (retry_s := self._pushes.pop(transfer, None)) is not None:
            self._tasks.start_task(self._run_transfer(transfer, retry_s))

    async def _run_batch(self, batch: DownloadBatch) -> None:
        self._open_batches.clear()
        await batch.download(self.endpoint, self._hedge_timeouts[batch.priority >= Priority.REPAIR])

    def _release_transfer(self, transfer: Transfer) -> None:
        del self._batches[transfer.key]
        self._remote_keys.discard(transfer.key)
        self._tasks.start_task(self._run_transfer(transfer, 0.0))

    def _release_slot(self, connection: Connection) -> None:
        self._slots[connection] -= 1
        if not self._slots[connection]:
            del self._slots[connection]

    def _find_complete(self, key: _Key, priority: int) -> Transfer | None:
        if cached := self._cache.pop(key, None):
            self._cache[key], cached.used_at = cached, self._loop.time()
            return cached.transfer
        digest, size, access_key = key
        data = None if access_key else self.find_cached(digest)
        return Transfer(digest, size, priority, data) if data is not None and len(data) == size else None

    async def _sweep_periodically(self) -> None:
        progress: dict[_Key, int] = {}
        while True:
            # An unused blob leaves the cache after two sweep periods. A relayed download that has received
            # nothing between two sweeps aborts its readers.
            await asyncio.sleep(DEFERRAL_S)
            self._trim_cache()
            # Stale routes can make two relays fetch from each other, and a repeated upload two holders. Their
            # requesters then go on.
            relayed = {
                key: transfer
                for key, transfer in self._downloads.items()
                if key in self._remote_keys and transfer.is_relayed
            }
            for key, transfer in relayed.items():
                if progress.get(key) == transfer.received:
                    for reader in list(transfer.readers):
                        reader.abort(
                            RefusalError("no_progress", f"the relay does not receive {transfer.digest}")
                        )
            progress = {key: transfer.received for key, transfer in relayed.items()}

    def _trim_cache(self) -> None:
        oldest = self._loop.time() - 2 * DEFERRAL_S
        while self._cache:
            key, cached = next(iter(self._cache.items()))
            if self._cached_bytes <= self._cache_bytes and cached.used_at > oldest:
                return
            del self._cache[key]
            self._cached_bytes -= cached.transfer.size

    async def _read_permitted(self, transfer: Transfer) -> bytes | memoryview | None:
        if transfer.access_key or not self.is_restricted(transfer.digest):
            data = await self.read_local(transfer.digest)
        else:
            data = await self.read_public(transfer.digest) if self.read_public else None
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
                transfer.set_result(data)
            else:
                self._remote_keys.add(transfer.key)
                for reader in list(transfer.readers):
                    if isinstance(reader, _ServedFlow) and reader.is_local_only:
                        reader.abort(RefusalError("not_found", f"the holder does not have {transfer.digest}"))
                is_small = transfer.size <= SMALL_BLOB_BYTES
                timeout = self._hedge_timeouts[transfer.priority >= Priority.REPAIR] if is_small else None
                await transfer.download(self.endpoint, self._worker, retry_s, self.allocate_buffer, timeout)
        finally:
            if not (transfer.is_verified or transfer.error):
                transfer.set_error(RefusalError("peers_unreachable", f"the fetch of {transfer.digest} ended"))

    def _finish_transfer(self, transfer: Transfer) -> None:
        del self._downloads[transfer.key]
        self._batches.pop(transfer.key, None)
        self._remote_keys.discard(transfer.key)
        if transfer.is_verified:
            self.cache_transfer(transfer)
