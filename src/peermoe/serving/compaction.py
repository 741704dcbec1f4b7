"""Folds steps into checkpoints in the background, at a bounded rate."""

import asyncio
import contextlib
from collections.abc import Iterator

from peermoe.runtime.tasks import Signal, Worker
from peermoe.serving.weights import WeightStore

# Unless a limit has forced one, a checkpoint is written this often. See journal/local-model.md.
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
            if evictions := store.list_evictions():
                await self._worker.run_function(store.evict_experts)
                has_failed = store.list_evictions() == evictions
            elif (
                expert := store.choose_compaction(loop.time() >= due_at, self._suspension_count > 0)
            ) is not None:
                has_failed = not await self._worker.run_function(store.compact_expert, expert)
                due_at = loop.time() + CHECKPOINT_PERIOD_S
            else:
                delay_s, has_failed = due_at - loop.time(), False
                await self.changed.wait_for_change(
                    max(delay_s, 0.001) if delay_s > 0 else CHECKPOINT_PERIOD_S
                )
            if has_failed:
                await asyncio.sleep(CHECKPOINT_PERIOD_S)
