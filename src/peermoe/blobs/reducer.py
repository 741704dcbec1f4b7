"""Evaluates reduction nodes. Any holder can compute any node, and all get the same bits."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import takewhile
from typing import TypeVar

import numpy as np

from peermoe.blobs.codec import MAX_MAGNITUDE, Buffer
from peermoe.blobs.download import Transfer, create_transfer, list_sources
from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.float_environment import use_default_float_environment
from peermoe.blobs.mask_sums import MaskSums, select_buffer_terms
from peermoe.blobs.messages import PartialSum, Priority, Reduce, Sources
from peermoe.blobs.partial_sums import offer_sum, request_sum
from peermoe.blobs.plan import UNAVAILABLE_CODE, Batch, SumNode, Term, compute_plan_hash
from peermoe.blobs.update_codec import UpdateCodec, UpdateSum
from peermoe.durations import HTTP_TIMEOUT_S, POLL_S, STALL_S
from peermoe.errors import RefusalError
from peermoe.masking.batches import decode_sum, read_opened_sum
from peermoe.masking.contribution import MaskedBlob
from peermoe.masking.ring import RingVector
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.runtime.tasks import TaskOwner, Worker, discard_futures, wait_for_first_result
from peermoe.transport.connection import BulkData

T = TypeVar("T")
# The unit and the terms, which determine a batch's sum whoever holds and opens it.
_BatchKey = tuple[object, ...]

# Contributions are summed in chunks of this size, while the next chunk is read.
_CHUNK_BYTES = 6 << 20
# Sums of contributions are bound by the CPU, so running many at once would only multiply their memory.
_MAX_LEAF_BYTES, _MIN_LEAF_SLOT_COUNT = 48 << 20, 2
# Up to this size, a sum is cheaper to compute twice than to wait for a stall of its first reducer.
_MAX_REDUNDANT_SUM_BYTES = 1 << 20


@dataclass
class _EarlySum:
    """A root's sum of the batches that were sealed before their lineage, in the order of its plan."""

    total: UpdateSum
    added_keys: list[_BatchKey] = field(default_factory=list)
    requests: dict[_BatchKey, tuple[SumNode, asyncio.Task[Transfer | RefusalError]]] = field(
        default_factory=dict
    )


class Reducer:
    def __init__(
        self,
        exchange: BlobExchange,
        codec: UpdateCodec,
        tasks: TaskOwner,
        worker: Worker,
        mask_sums: MaskSums,
    ) -> None:
        self.worker = worker
        self._mask_sums = mask_sums
        self._exchange = exchange
        self._name = exchange.endpoint.identity.name
        self._codec = codec
        self._tasks = tasks
        self._vector_bytes = codec.layout.file_size
        self._results: dict[bytes, asyncio.Task[Transfer | RefusalError]] = {}
        self._early_sums: dict[bytes, _EarlySum] = {}
        self._leaf_slots = asyncio.Semaphore(max(_MIN_LEAF_SLOT_COUNT, _MAX_LEAF_BYTES // self._vector_bytes))

    async def serve_reduce(self, request: Reduce) -> PartialSum | BulkData:
        reach_crash_point("reducer.before_sum")
        transfer = _check_result(await asyncio.shield(self._start_computation(request.node)))
        reach_crash_point("reducer.after_sum")
        return offer_sum(self._exchange, self._tasks, transfer, request.is_redundant)

    def start_sum(self, node: SumNode, topic: bytes = b"") -> None:
        """Compute `node` for the roots or, as the root of the merge with `topic`, add it to the early sum."""
        if not topic:
            self._start_computation(node)
            return
        if (early := self._early_sums.get(topic)) is None:
            early = self._early_sums[topic] = _EarlySum(self._codec.create_sum())
            asyncio.get_running_loop().call_later(2 * HTTP_TIMEOUT_S, self._early_sums.pop, topic)
        request = self._tasks.start_task(self._obtain_sum(node))
        early.requests[_get_batch_key(node)] = node, request
        request.add_done_callback(lambda _: self._add_early_batches(early))

    async def sum_node(self, node: SumNode, topic: bytes = b"") -> UpdateSum:
        """Add the leading batches first, so that the early sum of `topic` can replace them bit for bit."""
        total, batches = self._codec.create_sum(), list(takewhile(lambda child: child.batch, node.children))
        early, added_count = self._early_sums.get(topic) or _EarlySum(total), 0
        if early.added_keys == list(map(_get_batch_key, batches[: len(early.added_keys)])):
            total.coordinates = {key: values.copy() for key, values in early.total.coordinates.items()}
            total.exact, added_count = early.total.exact.copy(), len(early.added_keys)
        requests = deque(
            asyncio.ensure_future(self._obtain_child(child, *early.requests.get(_get_batch_key(child), ())))
            for child in node.children[added_count:]
        )

        async def add_children(children: Sequence[SumNode]) -> None:
            for child in children:
                await self.run_pass(
                    1, self._add_sum, total, child, _check_result(await requests.popleft()).data
                )

        try:
            await add_children(batches[added_count:])
            if node.batch:
                await self.run_pass(1, self._add_sum, total, node, await self._open_batch(node, node.batch))
            else:
                await self._add_terms(node.terms, partial(self._add_contribution, total))
            await add_children(node.children[len(batches) :])
            return total
        finally:
            discard_futures(requests)

    async def run_pass(self, pass_count: int, function: Callable[..., T], *arguments: object) -> T:
        try:
            return await self.worker.run_sized(pass_count * self._vector_bytes, function, *arguments)
        except ValueError as error:
            raise RefusalError("bad_partial_sum", str(error)) from error

    async def fetch_term(self, term: Term) -> memoryview:
        return await _wait_for_term(term, self._start_term_transfer(term))

    def _start_term_transfer(self, term: Term) -> Transfer:
        try:
            sources = list_sources(Sources(holders=term.holders), self._name)
            return self._exchange.start_transfer(
                term.digest, term.size, sources, Priority.MERGE, access_key=term.access_key
            )
        except RefusalError as error:
            raise RefusalError(UNAVAILABLE_CODE, term.contribution_id) from error

    def _add_early_batches(self, early: _EarlySum) -> None:
        """One pass over an opened sum takes under a millisecond, so this runs on the event loop."""
        for key, (node, request) in list(early.requests.items()):
            if (
                not request.done()
                or request.cancelled()
                or not isinstance(result := request.result(), Transfer)
            ):
                return
            try:
                self._add_sum(early.total, node, result.data)
            except ValueError:
                return
            early.added_keys.append(key)
            del early.requests[key]

    def _add_contribution(self, total: UpdateSum, term: Term, blob: Buffer) -> None:
        self._codec.add_contributions(total, [(blob, term.coefficient)], term.omits_buffers)

    @use_default_float_environment()
    def _add_sum(self, total: UpdateSum, node: SumNode, blob: Buffer) -> None:
        if not node.batch:
            self._codec.add_sum(total, blob)
            return
        opened = read_opened_sum(blob, self._mask_sums.get_shape(node))
        total.add_coordinates(node.batch.generation, opened.values, opened.unit)
        # The sum has only the buffers of the newest base, which later merges may have made stale too.
        if not max(node.terms, key=lambda term: term.base_version).omits_buffers:
            total.exact += opened.buffers.clip(-MAX_MAGNITUDE, MAX_MAGNITUDE).astype(np.float32)

    async def _open_batch(self, node: SumNode, batch: Batch) -> bytes:
        """Return the sum as its integers, which take half the bytes of a partial sum."""
        shape = self._mask_sums.get_shape(node)
        masked, buffer_ids = RingVector.create_zeros(shape), select_buffer_terms(node)

        def add_masked_term(term: Term, blob: Buffer) -> None:
            vector = MaskedBlob(blob, shape).read_vector()
            masked.add_vector(vector, term.multiplier, has_buffers=term.contribution_id in buffer_ids)

        def remove_masks(mask_sum: RingVector) -> bytes:
            masked.add_vector(mask_sum, -1)
            return decode_sum(masked, sum(term.multiplier for term in node.terms), batch.unit).encode_sum()

        mask_sum = asyncio.ensure_future(self._mask_sums.obtain_mask_sum(node))
        try:
            await self._add_terms(node.terms, add_masked_term)
            return await self.run_pass(1, remove_masks, await mask_sum)
        finally:
            discard_futures([mask_sum])

    async def _add_terms(self, terms: Sequence[Term], add_term: Callable[[Term, Buffer], None]) -> None:
        length = _CHUNK_BYTES // max((term.size + 1 for term in terms), default=1) + 1
        transfers: list[Transfer] = []
        for start in range(0, len(terms), length):
            transfers += map(self._start_term_transfer, terms[start + len(transfers) : start + 2 * length])
            chunk = terms[start : start + length]
            blobs = [await _wait_for_term(*pair) for pair in zip(chunk, transfers, strict=False)]
            del transfers[:length]
            await self.run_pass(len(blobs), list, map(add_term, chunk, blobs))

    async def _obtain_child(
        self,
        child: SumNode,
        early_node: SumNode | None = None,
        request: asyncio.Task[Transfer | RefusalError] | None = None,
    ) -> Transfer | RefusalError:
        # A running request may be waiting for a holder that the plan no longer lists.
        is_usable = request and (request.done() or _list_keepers(early_node) <= _list_keepers(child))
        if request and is_usable and isinstance(result := await asyncio.shield(request), Transfer):
            return result
        return await self._obtain_sum(child)

    async def _obtain_sum(self, node: SumNode) -> Transfer | RefusalError:
        """Ask the node's reducers, and compute it here if this is one of them or none answers."""
        sum_size = self._mask_sums.get_shape(node).size if node.batch else self._codec.typical_sum_size
        reducers = () if any(peer.name == self._name for peer in node.reducers) else node.reducers
        for peers in [reducers] if sum_size <= _MAX_REDUNDANT_SUM_BYTES else zip(reducers):
            request = Reduce(node, len(peers) > 1)
            calls = [self._tasks.start_task(request_sum(self._exchange, peer, request)) for peer in peers]
            if result := await wait_for_first_result(calls):
                discard_futures(calls)
                return result
        return await asyncio.shield(self._start_computation(node))

    def _start_computation(self, node: SumNode) -> asyncio.Task[Transfer | RefusalError]:
        """Compute once for all concurrent requests, and keep a sum for those of the other roots."""

        def expire_result(task: asyncio.Task[Transfer | RefusalError]) -> None:
            if not (task.cancelled() or task.exception()) and isinstance(task.result(), Transfer):
                task.get_loop().call_later(STALL_S + POLL_S, self._results.pop, key)
            else:
                del self._results[key]

        if (key := compute_plan_hash(node)) not in self._results:
            self._results[key] = self._tasks.start_task(self._compute_sum(node))
            self._results[key].add_done_callback(expire_result)
        return self._results[key]

    async def _compute_sum(self, node: SumNode) -> Transfer | RefusalError:
        # A node that waits for a peer, which may be paused, must not occupy a slot.
        is_local = not node.children and all(
            any(peer.name == self._name for peer in term.holders) for term in node.terms
        )
        try:
            if node.batch:
                blob: Buffer = await self._open_batch(node, node.batch)
            else:
                async with self._leaf_slots if is_local else contextlib.nullcontext():
                    blob = await self.run_pass(1, self._codec.encode_sum, await self.sum_node(node))
            return await self.worker.run_sized(len(blob) // 4, create_transfer, blob, Priority.MERGE)
        except RefusalError as error:
            return error


async def _wait_for_term(term: Term, transfer: Transfer) -> memoryview:
    try:
        return await transfer.wait_for_data()
    except RefusalError as error:
        raise RefusalError(UNAVAILABLE_CODE, term.contribution_id) from error


def _check_result(result: Transfer | RefusalError) -> Transfer:
    if isinstance(result, RefusalError):
        raise RefusalError(result.code, str(result))
    return result


def _get_batch_key(node: SumNode) -> _BatchKey:
    terms = ((term.digest, term.multiplier, term.omits_buffers) for term in node.terms)
    return node.batch and node.batch.unit, *terms


def _list_keepers(node: SumNode | None) -> set[str]:
    return set(node.batch.keys if node and node.batch else ())
