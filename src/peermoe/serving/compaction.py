"""Folds steps into checkpoints in the background, at a bounded rate."""

import asyncio
import contextlib
from collections.abc import Iterator

from peermoe.runtime.tasks import Signal, Worker
from peermoe.serving.weights import WeightStore

# One checkpoint is due in this time, however short the rounds are. See journal/local-model.md.
CHECKPOINT_PERIOD_S = 2.5


class Compactor:
    def __init__(self, store: WeightStore, worker: Worker) -> None:
        # To be notified when an expert may have exceeded one of the store's limits.
        self.changed = Signal()
        self._store = store
        self._worker = worker
        self._suspension_count = 0

    @contextlib.contextmanager
    def suspend_compaction(self) -> Iterator[None]:
        """Leave the CPU to the trainer."""
        self._suspension_count += 1
        try:
            yield
        finally:
            self._suspension_count -= 1
            self.changed.notify_waiters()

    async def compact_experts(self) -> None:
        store, loop = self._store, asyncio.get_running_loop()
        due_at = loop.time() + CHECKPOINT_PERIOD_S
        while True:
            await self.changed.wait_until(lambda: not self._suspension_count)
            if is_due := loop.time() >= due_at:
                due_at = loop.time() + CHECKPOINT_PERIOD_S
            if (expert := store.choose_compaction(is_due)) is None:
                await self.changed.wait_for_change(max(due_at - loop.time(), CHECKPOINT_PERIOD_S / 10))
            elif not await self._worker.run_function(store.compact_expert, expert):
                await asyncio.sleep(CHECKPOINT_PERIOD_S)
