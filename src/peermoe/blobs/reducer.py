"""Evaluates reduction nodes. Any holder can compute any node, and all get the same bits."""

import asyncio
import contextlib
import logging
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate, chain, islice, pairwise
from typing import NamedTuple, TypeVar

import numpy as np

from peermoe.blobs.codec import MAX_MAGNITUDE, Buffer
from peermoe.blobs.download import Transfer, create_transfer
from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.mask_sums import MaskSums, select_buffer_terms
from peermoe.blobs.messages import PartialSum, Priority, Reduce, Sources
from peermoe.blobs.partial_sums import MAX_SMALL_SUM_BYTES, offer_sum, receive_sum
from peermoe.blobs.plan import UNAVAILABLE_CODE, Batch, SumNode, Term, compute_plan_hash
from peermoe.blobs.update_codec import UpdateCodec, UpdateSum
from peermoe.durations import POLL_S, STALL_S
from peermoe.errors import RefusalError
from peermoe.masking.batches import decode_sum, read_opened_sum
from peermoe.masking.contribution import MaskedBlob
from peermoe.masking.ring import RingVector
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.runtime.tasks import TaskOwner, Worker, discard_futures, wait_for_first_result
from peermoe.transport.connection import BulkData
from peermoe.transport.endpoint import Peer

logger = logging.getLogger(__name__)

T = TypeVar("T")

# Contributions are summed in chunks of this size, while the next chunk is read.
_CHUNK_BYTES = 6 << 20
# Sums of contributions are bound by the CPU, so running many at once would only multiply their memory.
_MAX_LEAF_BYTES, _MIN_LEAF_SLOT_COUNT = 48 << 20, 2
# Each root asks both reducers of a node. It downloads a larger sum only from the first that answers.
_MAX_INLINE_SUM_BYTES = 256 << 10


class Sum(NamedTuple):
    total: UpdateSum
    contribution_ids: list[str]


class _EncodedSum(NamedTuple):
    transfer: Transfer
    contribution_ids: list[str]


def check_coverage(node: SumNode, contribution_ids: list[str]) -> None:
    """Raise unless `contribution_ids` names each of the node's terms exactly once."""
    expected = {term.contribution_id for term in node.list_terms()}
    if sorted(contribution_ids) != sorted(expected):
        raise RefusalError(
            "bad_partial_sum", f"{len(contribution_ids)} inputs do not cover {len(expected)} terms"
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
        self._codec = codec
        self._tasks = tasks
        self._vector_bytes = codec.layout.file_size
        self._results: dict[bytes, asyncio.Future[_EncodedSum | RefusalError]] = {}
        self._leaf_slots = asyncio.Semaphore(max(_MIN_LEAF_SLOT_COUNT, _MAX_LEAF_BYTES // self._vector_bytes))

    async def serve_reduce(self, request: Reduce) -> PartialSum | BulkData:
        reach_crash_point("reducer.before_sum")
        transfer, contribution_ids = await self._encode_node(request.node, request.priority)
        reach_crash_point("reducer.after_sum")
        return offer_sum(self._exchange, self._tasks, transfer, contribution_ids, _MAX_INLINE_SUM_BYTES)

    def start_sum(
        self, node: SumNode, priority: int = Priority.MERGE
    ) -> asyncio.Future[_EncodedSum | RefusalError]:
        """Compute once for all concurrent and closely following requests."""
        key = compute_plan_hash(node)
        if key not in self._results:
            self._results[key] = asyncio.get_running_loop().create_future()
            self._tasks.start_task(self._compute_and_retain(node, key, priority))
        return self._results[key]

    async def sum_node(self, node: SumNode, priority: int = Priority.MERGE) -> Sum:
        sums = deque(
            asyncio.ensure_future(self._obtain_partial_sum(child, priority)) for child in node.children
        )
        total, contribution_ids = self._codec.create_sum(), [term.contribution_id for term in node.terms]
        try:
            if node.batch:
                await self.run_pass(
                    1, self._add_sum, total, node, await self._open_batch(node, node.batch, priority)
                )
            else:
                await self._add_terms(node.terms, partial(self._add_contributions, total), priority)
            for child in node.children:
                result = await sums.popleft()
                await self.run_pass(1, self._add_sum, total, child, result.transfer.data)
                contribution_ids.extend(result.contribution_ids)
            return Sum(total, contribution_ids)
        finally:
            discard_futures(sums)

    def _add_contributions(
        self, total: UpdateSum, terms: Sequence[Term], blobs: Sequence[memoryview]
    ) -> None:
        add_terms = (
            self._codec.add_without_buffers if terms[0].omits_buffers else self._codec.add_contributions
        )
        add_terms(total, [(blob, term.coefficient) for term, blob in zip(terms, blobs, strict=True)])

    def _add_sum(self, total: UpdateSum, node: SumNode, blob: Buffer) -> None:
        if not node.batch:
            self._codec.add_sum(total, blob)
            return
        opened = read_opened_sum(blob, self._mask_sums.get_shape(node))
        self._codec.add_integers(total, node.batch.generation, opened.values, opened.unit)
        # The sum has only the buffers of the newest base, which later merges may have made stale too.
        if not max(node.terms, key=lambda term: term.base_version).omits_buffers:
            buffers = opened.buffers.clip(-MAX_MAGNITUDE, MAX_MAGNITUDE).astype(np.float32)
            self._codec.add_buffers(total, buffers, 1.0)

    async def _open_batch(self, node: SumNode, batch: Batch, priority: int) -> bytes:
        """Return the sum as its integers, which take half the bytes of a partial sum."""
        shape = self._mask_sums.get_shape(node)
        masked, buffer_ids = RingVector.create_zeros(shape), select_buffer_terms(node)

        def add_masked_terms(terms: Sequence[Term], blobs: Sequence[memoryview]) -> None:
            for term, blob in zip(terms, blobs, strict=True):
                masked.add_vector(
                    MaskedBlob(blob, shape).read_vector(),
                    term.multiplier,
                    has_buffers=term.contribution_id in buffer_ids,
                )

        def remove_masks(mask_sum: RingVector) -> bytes:
            masked.add_vector(mask_sum, -1)
            return decode_sum(masked, sum(term.multiplier for term in node.terms), batch.unit).encode_sum()

        mask_sum = asyncio.ensure_future(self._mask_sums.obtain_mask_sum(node))
        try:
            await self._add_terms(node.terms, add_masked_terms, priority)
            return await self.run_pass(1, remove_masks, await mask_sum)
        finally:
            discard_futures([mask_sum])

    async def _add_terms(
        self,
        terms: Sequence[Term],
        add_chunk: Callable[[Sequence[Term], Sequence[memoryview]], None],
        priority: int,
    ) -> None:
        chunks = _split_chunks(terms)
        unread = chain.from_iterable(chunks)
        reads: deque[asyncio.Future[memoryview]] = deque()
        try:
            for chunk, next_chunk in pairwise([*chunks, ()]):
                reads.extend(
                    asyncio.ensure_future(self._fetch_term(term, priority))
                    for term in islice(unread, len(chunk) + len(next_chunk) - len(reads))
                )
                blobs = [await reads.popleft() for _ in chunk]
                await self.run_pass(len(blobs), add_chunk, chunk, blobs)
        finally:
            discard_futures(reads)

    async def run_pass(self, pass_count: int, function: Callable[..., T], *arguments: object) -> T:
        try:
            return await self.worker.run_sized(pass_count * self._vector_bytes, function, *arguments)
        except ValueError as error:
            raise RefusalError("bad_partial_sum", str(error)) from error

    async def _fetch_term(self, term: Term, priority: int) -> memoryview:
        try:
            return await self._exchange.fetch_blob(
                term.digest,
                term.size,
                Sources(holders=term.holders),
                priority,
                access_key=term.access_key,
            )
        except RefusalError as error:
            raise RefusalError(UNAVAILABLE_CODE, term.contribution_id) from error

    async def _obtain_partial_sum(self, node: SumNode, priority: int) -> _EncodedSum:
        is_own = any(peer.name == self._exchange.endpoint.identity.name for peer in node.reducers)
        result = None if is_own else await self._request_from_reducers(node, priority)
        return result or await self._encode_node(node, priority)

    async def _request_from_reducers(self, node: SumNode, priority: int) -> _EncodedSum | None:
        sum_size = self._mask_sums.get_shape(node).size if node.batch else self._codec.typical_sum_size
        is_redundant = sum_size <= MAX_SMALL_SUM_BYTES
        for peers in [node.reducers] if is_redundant else zip(node.reducers):
            requests = [
                self._tasks.start_task(self._request_partial_sum(peer, node, priority)) for peer in peers
            ]
            if result := await wait_for_first_result(requests):
                discard_futures(requests)
                return result
        return None

    async def _request_partial_sum(self, peer: Peer, node: SumNode, priority: int) -> _EncodedSum | None:
        try:
            connection = await self._exchange.endpoint.connect_peer(peer)
            reply = await connection.call_peer(Reduce(node, priority), PartialSum)
            check_coverage(node, reply.contribution_ids)
            transfer = await receive_sum(self._exchange, connection, reply, priority)
        except (ConnectionError, RefusalError) as error:
            logger.info("a reducer failed: %s", error)
            return None
        return _EncodedSum(transfer, reply.contribution_ids)

    async def _encode_node(self, node: SumNode, priority: int) -> _EncodedSum:
        result = await asyncio.shield(self.start_sum(node, priority))
        if isinstance(result, RefusalError):
            raise RefusalError(result.code, str(result))
        return result

    async def _compute_and_retain(self, node: SumNode, key: bytes, priority: int) -> None:
        future = self._results[key]
        try:
            future.set_result(await self._compute_encoded_sum(node, priority))
            # The result stays cached for this long, so that the requests of the other roots do not recompute
            # it.
            await asyncio.sleep(STALL_S + POLL_S)
        except RefusalError as error:
            future.set_result(error)
        finally:
            del self._results[key]
            if not future.done():
                future.set_result(RefusalError("internal_error", "the reduction failed"))

    async def _compute_encoded_sum(self, node: SumNode, priority: int) -> _EncodedSum:
        def encode_sum(total: UpdateSum) -> Transfer:
            blob = self._codec.encode_sum(total)
            return create_transfer(blob, priority)

        if node.batch:
            blob = await self._open_batch(node, node.batch, priority)
            transfer = await self.run_pass(1, create_transfer, blob, priority)
            return _EncodedSum(transfer, [term.contribution_id for term in node.terms])
        async with self._leaf_slots if self._is_local_leaf(node) else contextlib.nullcontext():
            total, contribution_ids = await self.sum_node(node, priority)
            return _EncodedSum(await self.run_pass(1, encode_sum, total), contribution_ids)

    def _is_local_leaf(self, node: SumNode) -> bool:
        """Whether this node holds all inputs of `node`, so that a paused peer cannot block its slot."""
        name = self._exchange.endpoint.identity.name
        return not node.children and all(
            any(peer.name == name for peer in term.holders) for term in node.list_terms()
        )


def _split_chunks(terms: Sequence[Term]) -> list[list[Term]]:
    """The sum's bits depend on these boundaries, so they depend on nothing but the plan."""
    chunks: dict[tuple[int, bool], list[Term]] = defaultdict(list)
    for term, offset in zip(terms, accumulate((term.size for term in terms), initial=0), strict=False):
        chunks[offset // _CHUNK_BYTES, term.omits_buffers].append(term)
    return list(chunks.values())
