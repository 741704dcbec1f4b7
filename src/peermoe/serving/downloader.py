"""Downloads one update through the clinic's relays, and installs it in the weight store."""

import asyncio
from collections.abc import Callable, Iterable, Sequence

from peermoe.blobs.codec import Buffer
from peermoe.blobs.download import Source, Transfer, list_sources
from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.messages import Priority
from peermoe.errors import RefusalError
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import Head, Relays
from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.serving.updates import Update, choose_sources
from peermoe.serving.versions import ServedVersion
from peermoe.serving.weights import WeightStore


class Downloader:
    def __init__(
        self,
        store: WeightStore,
        exchange: BlobExchange,
        choose_worker: Callable[[Update], Worker],
        tasks: TaskOwner,
        on_finished: Callable[[Update, ServedVersion | RefusalError], None],
    ) -> None:
        self.relays = Relays((), False)
        # A relay's recent steps of small experts, by digest and in order of arrival.
        self._cached_steps: dict[str, Buffer] = {}
        self._cached_bytes = 0
        # expert -> step digest -> the download that its next update uses
        self._held_steps: dict[int, dict[str, Transfer]] = {}
        self._loop = asyncio.get_running_loop()
        exchange.find_cached = self._cached_steps.get
        self.name = exchange.endpoint.identity.name
        self._store = store
        self._exchange = exchange
        self._choose_worker = choose_worker
        self._tasks = tasks
        self._on_finished = on_finished

    def hold_steps(self, update: Update) -> None:
        held = self._held_steps.setdefault(update.head.expert, {})
        held.update((transfer.digest, transfer) for transfer in self._start_transfers(update, held))

    def start_update(self, update: Update) -> None:
        held = {} if update.is_prefetch else self._held_steps.pop(update.head.expert, {})
        transfers = self._start_transfers(update, held)
        remaining_count = len(transfers) + 1

        def count_transfer(_: Transfer | None) -> None:
            nonlocal remaining_count
            remaining_count -= 1
            if not remaining_count:
                self._loop.call_soon(self._install_update, update, transfers)

        for transfer in transfers:
            transfer.add_done_callback(count_transfer)
        count_transfer(None)

    def set_relays(self, relays: Relays, updates: Iterable[Update]) -> None:
        """The coordinator has replaced an absent relay, so `updates` need not wait for it to time out."""
        previous, self.relays = self.relays, relays
        for update in updates if relays.path[:1] != previous.path[:1] else ():
            for digest, size in update.list_blobs():
                self._exchange.redirect_transfer(digest, size, self.list_head_sources(update.head))

    def raise_priority(self, update: Update) -> None:
        for digest, size in update.list_blobs():
            self._exchange.raise_priority(digest, size, Priority.FOREGROUND)

    def _start_transfers(self, update: Update, held: dict[str, Transfer]) -> list[Transfer]:
        sources = self.list_head_sources(update.head)
        # No expert trains without the shared parts, so they must not queue behind a package.
        priority = Priority.MERGE if update.head.expert == SHARED else update.priority
        # A relay passes each blob on while it arrives, and may bypass its upstream.
        is_batched = self.relays.path and not self.relays.is_relay and sources
        start = self._exchange.start_batched_transfer if is_batched else self._exchange.start_transfer
        return [
            held[digest]
            if digest in held and held[digest].is_verified
            else start(digest, size, sources, priority)
            for digest, size in update.list_blobs()
        ]

    def list_head_sources(self, head: Head) -> list[Source]:
        relays, name = self.relays, self.name
        sources = list_sources(choose_sources(head, relays.path, name), name)
        if relays.backup and (route := choose_sources(head, (relays.backup,), name)).relays:
            sources.insert(1, list_sources(route, name)[0]._replace(is_backup_relay=True))
        return sources

    def _install_update(self, update: Update, transfers: Sequence[Transfer]) -> None:
        if error := next(filter(None, (transfer.error for transfer in transfers)), None):
            if update.steps and any(peer.name == self.name for peer in update.head.holders):
                # No other holder may answer that the steps are gone, and the package is on this disk.
                error = RefusalError("not_found", str(error))
            self._on_finished(update, error)
            return
        blobs = [transfer.data for transfer in transfers]

        def install_blobs() -> ServedVersion | RefusalError:
            try:
                return self._store.install_update(update, blobs)
            except RefusalError as error:
                return error

        async def install_on_thread() -> None:
            self._on_finished(update, await self._choose_worker(update).run_function(install_blobs))

        if update.steps and self.relays.is_relay and self._store.has_small_experts:
            for step, blob in zip(update.steps, blobs, strict=True):
                self._cache_step(step.step_digest, blob)
        if self._store.is_in_memory(update):
            self._on_finished(update, install_blobs())
        else:
            self._tasks.start_task(install_on_thread())

    def _cache_step(self, digest: str, step: Buffer) -> None:
        """Steps that are larger than the model together would cost a peer more than the model."""
        self._cached_bytes += len(step) * (digest not in self._cached_steps)
        self._cached_steps[digest] = step
        while self._cached_bytes > self._store.layout.model_bytes:
            self._cached_bytes -= len(self._cached_steps.pop(next(iter(self._cached_steps))))
