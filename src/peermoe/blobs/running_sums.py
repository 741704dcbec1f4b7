"""Sums that a peer starts before their merge plan exists. They only save time: the bits are the same."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field

from peermoe.blobs.plan import Term
from peermoe.blobs.update_codec import UpdateSum
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import Signal, discard_futures

Batch = Sequence[Term]


@dataclass(eq=False)
class _RunningSum:
    round_number: int
    total: UpdateSum
    batches: list[Batch] = field(default_factory=list)
    is_adding: bool = False
    is_stopped: bool = False
    changed: Signal = field(default_factory=Signal)


class RunningSums:
    def __init__(
        self,
        max_count: int,
        create_sum: Callable[[], UpdateSum],
        fetch_term: Callable[[Term], Awaitable[memoryview]],
        add_blobs: Callable[[UpdateSum, list[tuple[memoryview, float]]], Awaitable[None]],
    ) -> None:
        self._max_count = max_count
        self._create_sum = create_sum
        self._fetch_term = fetch_term
        self._add_blobs = add_blobs
        # By the digest of the first contribution.
        self._sums: dict[str, _RunningSum] = {}

    async def add_batch(
        self,
        round_number: int,
        first_digest: str,
        index: int,
        batch: Batch,
        wait_for_idle_cpu: Callable[[], Awaitable[object]],
    ) -> None:
        for digest in [digest for digest, item in self._sums.items() if item.round_number < round_number]:
            _stop_sum(self._sums.pop(digest))
        if index == 0 and len(self._sums) < self._max_count:
            self._sums.setdefault(first_digest, _RunningSum(round_number, self._create_sum()))
        if (running := self._sums.get(first_digest)) is None:
            return
        reads = [asyncio.ensure_future(self._fetch_term(term)) for term in batch]
        try:
            await running.changed.wait_until(lambda: running.is_stopped or len(running.batches) >= index)
            blobs = [(await read, term.coefficient) for read, term in zip(reads, batch, strict=True)]
            await wait_for_idle_cpu()
        except RefusalError:
            _stop_sum(running)
            return
        finally:
            discard_futures(reads)
        if running.is_stopped or running.is_adding or len(running.batches) != index:
            return
        running.is_adding = True
        try:
            await self._add_blobs(running.total, blobs)
            running.batches.append(batch)
        except RefusalError:
            # The sum may hold a part of the batch.
            running.batches, running.is_stopped = [], True
        finally:
            running.is_adding = False
            running.changed.notify_waiters()

    async def take_sum(self, batches: Sequence[Batch]) -> tuple[UpdateSum, int]:
        """Return the sum of as many leading `batches` as have been added, and their number."""
        if batches and (running := self._sums.pop(batches[0][0].digest, None)):
            _stop_sum(running)
            await running.changed.wait_until(lambda: not running.is_adding)
            count = len(running.batches)
            if count and _list_inputs(running.batches) == _list_inputs(batches[:count]):
                return running.total, count
        return self._create_sum(), 0


def _stop_sum(running: _RunningSum) -> None:
    running.is_stopped = True
    running.changed.notify_waiters()


def _list_inputs(batches: Sequence[Batch]) -> list[list[tuple[str, float]]]:
    return [[(term.digest, term.coefficient) for term in batch] for batch in batches]
