"""Downloads one update through the clinic's relays, and installs it in the weight store."""

from collections.abc import Callable, Sequence

from peermoe.blobs.codec import Buffer
from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.messages import Priority, Sources
from peermoe.errors import RefusalError
from peermoe.protocol.control import Head, Relays
from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.serving.refresh import Update
from peermoe.serving.versions import Label
from peermoe.serving.weights import WeightStore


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
        # A relay's recent steps of small experts, by digest and in order of arrival.
        self.cached_steps: dict[str, Buffer] = {}
        self._cached_bytes = 0
        self._store = store
        self._exchange = exchange
        self._worker = worker
        self._tasks = tasks
        self._is_urgent = is_urgent
        self._on_finished = on_finished

    def start_update(self, update: Update) -> None:
        self._tasks.start_task(self._run_update(update))

    def raise_priority(self, update: Update) -> None:
        for digest, size in _list_blobs(update):
            self._exchange.raise_priority(digest, size, Priority.FOREGROUND)

    async def fetch_weights(self, head: Head) -> Buffer:
        size = self._store.layout.get_layout(head.expert).file_size
        return await self._exchange.fetch_blob(
            head.digest, size, self._get_sources(head), Priority.FOREGROUND
        )

    def _get_sources(self, head: Head) -> Sources:
        return Sources(self.relays.path, head.holders)

    def _get_priority(self, update: Update) -> int:
        if update.is_urgent:
            return Priority.FOREGROUND
        return Priority.BACKLOG if update.head.expert in self._store.upcoming_experts else Priority.REFRESH

    async def _run_update(self, update: Update) -> None:
        sources, priority = self._get_sources(update.head), self._get_priority(update)
        try:
            blobs = [
                await self._exchange.fetch_blob(digest, size, sources, priority)
                for digest, size in _list_blobs(update)
            ]
        except RefusalError as error:
            self._on_finished(update, error)
        else:
            self._install_update(update, blobs)

    def _install_update(self, update: Update, blobs: Sequence[Buffer]) -> None:
        head, store = update.head, self._store
        expert, label = head.expert, Label(head.lineage, head.version, head.digest)
        is_urgent = self._is_urgent(expert)

        def install() -> RefusalError | None:
            try:
                if update.steps is None:
                    store.install_weights(expert, label, blobs[0])
                else:
                    store.install_steps(expert, label, update.steps, blobs, is_urgent)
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
        self._cached_bytes += len(step) * (digest not in self.cached_steps)
        self.cached_steps[digest] = step
        while self._cached_bytes > self._store.layout.model_bytes:
            self._cached_bytes -= len(self.cached_steps.pop(next(iter(self.cached_steps))))


def _list_blobs(update: Update) -> list[tuple[str, int]]:
    if update.steps is None:
        return [(update.head.digest, update.size)]
    return [(step.step_digest, step.size) for step in update.steps]
