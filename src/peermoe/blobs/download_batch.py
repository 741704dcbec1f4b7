"""Many small public blobs from one relay, in one request and one flow. See journal/default-round.md.

The relay sends each blob after its index, in the order in which it gets them, so a late one delays no other.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence
from typing import Annotated, Final

import msgspec

from peermoe.blobs.download import SMALL_BLOB_BYTES, Source, Transfer, get_relay_priority
from peermoe.blobs.messages import PriorityValue, Sources
from peermoe.blobs.store import Digest, compute_digest
from peermoe.durations import AdaptiveTimeout
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import Signal, discard_futures
from peermoe.transport.connection import BulkData
from peermoe.transport.endpoint import Endpoint, Peer
from peermoe.transport.inflows import Inflow

# An index takes one byte.
MAX_BATCH_LENGTH: Final = 256
# A batch has one priority, so a blob that becomes urgent may wait for this many bytes.
MAX_BATCH_BYTES: Final = 512 << 10


class BatchItem(msgspec.Struct, frozen=True, array_like=True, gc=False):
    digest: Digest
    size: Annotated[int, msgspec.Meta(ge=0, le=SMALL_BLOB_BYTES)]
    upstream: Sources


class FetchBatch(msgspec.Struct, frozen=True, array_like=True, tag=True):
    items: Annotated[list[BatchItem], msgspec.Meta(max_length=MAX_BATCH_LENGTH)]
    priority: PriorityValue


class _ItemReader:
    """Appends one blob to its flow. As a reader, it lets the relay's download bypass a slow upstream."""

    def __init__(self, flow: "BatchFlow", index: int, transfer: Transfer) -> None:
        self._flow, self._index, self._transfer = flow, index, transfer

    def wake_sender(self) -> None:
        if self._transfer.is_verified:
            self._flow.append_blob(self._index, self._transfer.data)

    def abort(self, error: RefusalError) -> None:
        del self._transfer.readers[self]
        self._flow.append_blob(self._index, memoryview(bytes(self._transfer.size)))


class BatchFlow(BulkData):
    """The relay's answer. A blob that it cannot get is sent as zeros, which fail the receiver's check."""

    def __init__(self, transfers: Sequence[Transfer], priority: int) -> None:
        super().__init__(memoryview(b""), priority, 0, sum(1 + transfer.size for transfer in transfers))
        self._pieces = deque[memoryview]()
        self._ready_bytes = 0
        self._readers: dict[_ItemReader, Transfer] = {}
        for index, transfer in enumerate(transfers):
            if transfer.is_verified:
                self.append_blob(index, transfer.data)
            else:
                self._readers[reader := _ItemReader(self, index, transfer)] = transfer
                transfer.readers[reader] = None

    def append_blob(self, index: int, content: memoryview) -> None:
        self._pieces += memoryview(bytes([index])), content
        self._ready_bytes += 1 + len(content)
        self.wake_sender()

    def count_available_bytes(self) -> int:
        return self._ready_bytes - self.offset

    def read_chunk(self, length: int) -> memoryview:
        self.offset += length
        pieces = []
        while length:
            piece = self._pieces.popleft()
            if len(piece) > length:
                self._pieces.appendleft(piece[length:])
            pieces.append(piece[:length])
            length -= len(pieces[-1])
        return memoryview(b"".join(pieces))

    def handle_priority_request(self, priority: int) -> None:
        super().handle_priority_request(priority)
        for transfer in self._readers.values():
            transfer.add_sources((), get_relay_priority(priority))

    def handle_end(self) -> None:
        while self._readers:
            reader, transfer = self._readers.popitem()
            transfer.readers.pop(reader, None)


class DownloadBatch:
    def __init__(self, priority: int, release_transfer: Callable[[Transfer], object]) -> None:
        """`release_transfer` takes over a blob that the batch does not deliver."""
        self.priority = priority
        # The missing blobs, each with its route through the home relay and then through the backup.
        self._routes: dict[Transfer, Sequence[Source]] = {}
        self._release_transfer = release_transfer
        self._byte_count = self._received_bytes = 0
        self._inflows: list[Inflow] = []
        self._changed = Signal()

    def has_space(self, size: int) -> bool:
        return len(self._routes) < MAX_BATCH_LENGTH and self._byte_count + size <= MAX_BATCH_BYTES

    def add_transfer(self, transfer: Transfer, routes: Sequence[Source]) -> None:
        """Call before `download` starts. All `routes` must name the same relays."""
        self._routes[transfer] = routes
        self._byte_count += transfer.size

    def raise_priority(self, priority: int) -> None:
        self.priority = min(self.priority, priority)
        for inflow in self._inflows:
            inflow.raise_priority(priority)

    def release_transfers(self) -> None:
        routes, self._routes = self._routes, {}
        for transfer in routes:
            self._release_transfer(transfer)
        self._changed.notify_waiters()

    async def download(self, endpoint: Endpoint, hedge_timeout: AdaptiveTimeout) -> None:
        """The backup relay is asked once the home relay has failed, or sent nothing for a hedge timeout."""
        tasks: list[asyncio.Task[None]] = []
        try:
            for route_index in range(max(map(len, self._routes.values()), default=0)):
                if self._routes:
                    tasks.append(asyncio.create_task(self._fetch_blobs(endpoint, route_index, hedge_timeout)))
                    tasks[-1].add_done_callback(lambda _: self._changed.notify_waiters())
                while self._routes and not all(task.done() for task in tasks):
                    received_bytes = self._received_bytes
                    await self._changed.wait_for_change(hedge_timeout.compute_timeout_s())
                    if self._received_bytes == received_bytes and not (
                        endpoint.link.downlink.is_bottleneck(self.priority)
                    ):
                        break
            self.release_transfers()
        finally:
            discard_futures(tasks)
            for inflow in self._inflows:
                inflow.cancel()
            self._inflows = []

    async def _fetch_blobs(
        self, endpoint: Endpoint, route_index: int, hedge_timeout: AdaptiveTimeout
    ) -> None:
        def receive_chunk(chunk: memoryview) -> None:
            self._received_bytes += len(chunk)
            buffer.extend(chunk)
            while buffer and buffer[0] in missing and len(buffer) > (size := missing[buffer[0]].size):
                if self._receive_blob(missing.pop(buffer[0]), bytes(buffer[1 : 1 + size])):
                    hedge_timeout.record_duration(get_time() - started_at)
                del buffer[: 1 + size]
            if buffer and buffer[0] not in missing:
                inflow.cancel()

        if not self._routes:
            return
        relay = next(iter(self._routes.values()))[route_index].node
        try:
            connection = await endpoint.connect_peer(relay) if isinstance(relay, Peer) else relay
            items = [
                BatchItem(transfer.digest, transfer.size, routes[route_index].upstream or Sources())
                for transfer, routes in self._routes.items()
            ]
            missing, buffer = dict(enumerate(self._routes)), bytearray()
            get_time = asyncio.get_running_loop().time
            started_at = get_time()
            self._inflows.append(inflow := Inflow(receive_chunk, self.priority))
            connection.start_download(FetchBatch(items, self.priority), inflow)
        except ConnectionError:
            return
        await inflow.ended

    def _receive_blob(self, transfer: Transfer, content: bytes) -> bool:
        """Return whether it has completed `transfer`."""
        if self._routes.pop(transfer, None) is None:
            return False
        if compute_digest(content) == transfer.digest:
            transfer.set_result(content)
        else:
            self._release_transfer(transfer)
        if not self._routes:
            self._changed.notify_waiters()
        return transfer.is_verified
