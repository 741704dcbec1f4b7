"""Downloads one update through the clinic's relays, and installs it in the weight store."""

import asyncio
from collections import deque
from collections.abc import Callable, Collection, Iterable, Sequence

from peermoe.blobs.codec import Buffer
from peermoe.blobs.download import Transfer, list_sources
from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.messages import Priority, Sources
from peermoe.errors import RefusalError
from peermoe.protocol.control import Head, Relays
from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.serving.refresh import Update, choose_sources
from peermoe.serving.weights import WeightStore

# Small experts are installed on the event loop, which must get back to requests within a millisecond.
_INSTALLS_PER_ITERATION = 8


class Downloader:
    def __init__(
        self,
        store: WeightStore,
        exchange: BlobExchange,
        worker: Worker,
        tasks: TaskOwner,
        is_urgent: Callable[[int], bool],
        on_finished: Callable[[Update, RefusalError | None], None],
    ) -> None:
        self.relays = Relays((), False)
        # The next round trains these, so they go ahead of the other background downloads.
        self.upcoming_experts: Collection[int] = ()
        # The blobs that are being downloaded, which the store need not be searched for.
        self.missing_digests: set[str] = set()
        # A relay's recent steps of small experts, by digest and in order of arrival.
        self._cached_steps: dict[str, Buffer] = {}
        self._cached_bytes = 0
        self._downloaded: deque[tuple[Update, list[Transfer]]] = deque()
        self._loop = asyncio.get_running_loop()
        exchange.find_cached = self._cached_steps.get
        self._name = exchange.endpoint.identity.name
        self._store = store
        self._exchange = exchange
        self._worker = worker
        self._tasks = tasks
        self._is_urgent = is_urgent
        self._on_finished = on_finished

    def start_update(self, update: Update) -> None:
        sources = list_sources(self._get_sources(update.head), self._name)
        priority = self._get_priority(update)
        transfers = [self._exchange.start_transfer(*blob, sources, priority) for blob in _list_blobs(update)]
        self.missing_digests.update(transfer.digest for transfer in transfers)
        remaining_count = len(transfers) + 1

        def count_transfer(_: Transfer | None) -> None:
            nonlocal remaining_count
            remaining_count -= 1
            if not remaining_count:
                if not self._downloaded:
                    self._loop.call_soon(self._install_downloaded)
                self._downloaded.append((update, transfers))

        for transfer in transfers:
            transfer.add_done_callback(count_transfer)
        count_transfer(None)

    def set_relays(self, relays: Relays, updates: Iterable[Update]) -> None:
        """The coordinator has replaced an absent relay, so `updates` need not wait for it to time out."""
        previous, self.relays = self.relays, relays
        for update in updates if relays.path[:1] != previous.path[:1] else ():
            sources = list_sources(self._get_sources(update.head), self._name)
            for digest, size in _list_blobs(update):
                self._exchange.redirect_transfer(digest, size, sources)

    def raise_priority(self, update: Update) -> None:
        for digest, size in _list_blobs(update):
            self._exchange.raise_priority(digest, size, Priority.FOREGROUND)

    async def fetch_weights(self, head: Head) -> Buffer:
        size = self._store.layout.get_layout(head.expert).file_size
        return await self._exchange.fetch_blob(
            head.digest, size, self._get_sources(head), Priority.FOREGROUND
        )

    def _get_sources(self, head: Head) -> Sources:
        return choose_sources(head, self.relays.path, self._name)

    def _get_priority(self, update: Update) -> int:
        if update.is_urgent:
            return Priority.FOREGROUND
        return Priority.BACKLOG if update.head.expert in self.upcoming_experts else Priority.REFRESH

    def _install_downloaded(self) -> None:
        for _ in range(min(len(self._downloaded), _INSTALLS_PER_ITERATION)):
            update, transfers = self._downloaded.popleft()
            self.missing_digests.difference_update(transfer.digest for transfer in transfers)
            if error := next(filter(None, (transfer.error for transfer in transfers)), None):
                self._on_finished(update, error)
            else:
                self._install_update(update, [transfer.data for transfer in transfers])
        if self._downloaded:
            self._loop.call_soon(self._install_downloaded)

    def _install_update(self, update: Update, blobs: Sequence[Buffer]) -> None:
        head, store = update.head, self._store
        expert, version_id = head.expert, update.version_id
        is_urgent = self._is_urgent(expert) and version_id.version == head.version

        def install() -> RefusalError | None:
            try:
                if update.steps is None:
                    store.install_weights(expert, version_id, blobs[0])
                else:
                    store.install_steps(expert, version_id, update.steps, blobs, is_urgent)
            except RefusalError as error:
                return error
            return None

        async def install_on_thread() -> None:
            self._on_finished(update, await self._worker.run_function(install))

        if update.steps and self.relays.is_relay and store.has_small_experts:
            for step, blob in zip(update.steps, blobs, strict=True):
                self._cache_step(step.step_digest, blob)
        if store.is_in_memory(expert):
            self._on_finished(update, install())
        else:
            self._tasks.start_task(install_on_thread())

    def _cache_step(self, digest: str, step: Buffer) -> None:
        """Steps that are larger than the model together would cost a peer more than the model."""
        self._cached_bytes += len(step) * (digest not in self._cached_steps)
        self._cached_steps[digest] = step
        while self._cached_bytes > self._store.layout.model_bytes:
            self._cached_bytes -= len(self._cached_steps.pop(next(iter(self._cached_steps))))


def _list_blobs(update: Update) -> list[tuple[str, int]]:
    if update.steps is None:
        return [(update.head.digest, update.size)]
    return [(step.step_digest, step.size) for step in update.steps]
