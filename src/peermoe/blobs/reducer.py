"""Evaluates reduction nodes. Any holder can compute any node, and all get the same bits."""

import asyncio
import contextlib
import logging
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from itertools import accumulate, chain, islice, pairwise
from typing import NamedTuple, TypeVar

import msgspec

from peermoe.blobs.download import Source, Transfer, create_transfer
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import PartialSum, Priority, Reduce, Sources
from peermoe.blobs.plan import SumNode, Term, compute_plan_hash
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec, UpdateSum
from peermoe.durations import POLL_S, STALL_S
from peermoe.errors import RefusalError
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.runtime.tasks import TaskOwner, Worker, discard_futures, wait_for_first_result
from peermoe.transport.connection import BulkData
from peermoe.transport.endpoint import Peer

logger = logging.getLogger(__name__)

T = TypeVar("T")

# The code of a refusal whose message is the id of a contribution that no holder delivers.
UNAVAILABLE_CODE = "contribution_unavailable"

# Contributions are summed in batches of this size, while the next batch is read.
_BATCH_BYTES = 6 << 20
# Sums of contributions are bound by the CPU, so running many at once would only multiply their memory.
_MAX_LEAF_BYTES, _MIN_LEAF_SLOT_COUNT = 48 << 20, 2
# Up to this size a sum is cheaper to compute twice than to wait for a stall to be detected.
_MAX_REDUNDANT_SUM_BYTES = 1 << 20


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
    ) -> None:
        self.worker = worker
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
        if transfer.size <= _MAX_REDUNDANT_SUM_BYTES:
            reply = PartialSum(transfer.digest, transfer.size, contribution_ids, bytes(transfer.data))
            return BulkData(memoryview(msgspec.msgpack.encode(reply)), request.priority)
        # The offer must exist before the reply leaves, which is before a new task first runs.
        offer, registration = Offer(transfer, request.priority), contextlib.ExitStack()
        registration.enter_context(self._exchange.offer_blob(offer))
        self._tasks.start_task(_withdraw_idle_offer(offer, registration))
        return PartialSum(transfer.digest, transfer.size, contribution_ids)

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
            await self._add_batches(total, _split_batches(node.terms), priority)
            while sums:
                result = await sums.popleft()
                await self._run_pass(1, self._codec.add_sum, total, result.transfer.data)
                contribution_ids.extend(result.contribution_ids)
            return Sum(total, contribution_ids)
        finally:
            discard_futures(sums)

    async def _add_batches(self, total: UpdateSum, batches: Sequence[Sequence[Term]], priority: int) -> None:
        unread = chain.from_iterable(batches)
        reads: deque[asyncio.Future[memoryview]] = deque()
        try:
            for batch, next_batch in pairwise([*batches, ()]):
                reads.extend(
                    asyncio.ensure_future(self._fetch_term(term, priority))
                    for term in islice(unread, len(batch) + len(next_batch) - len(reads))
                )
                blobs = [(await reads.popleft(), term.coefficient) for term in batch]
                codec = self._codec
                add_terms = codec.add_without_buffers if batch[0].omits_buffers else codec.add_contributions
                await self._run_pass(len(blobs), add_terms, total, blobs)
        finally:
            discard_futures(reads)

    async def _run_pass(self, pass_count: int, function: Callable[..., T], *arguments: object) -> T:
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
        is_redundant = self._codec.typical_sum_size <= _MAX_REDUNDANT_SUM_BYTES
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
            if reply.data is not None and compute_digest(reply.data) == reply.digest:
                return _EncodedSum(
                    Transfer(reply.digest, reply.size, priority, reply.data), reply.contribution_ids
                )
            transfer = self._exchange.start_transfer(
                reply.digest, reply.size, [Source(connection, None)], priority
            )
            await transfer.wait_for_data()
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

        async with self._leaf_slots if self._is_local_leaf(node) else contextlib.nullcontext():
            total, contribution_ids = await self.sum_node(node, priority)
            return _EncodedSum(await self._run_pass(1, encode_sum, total), contribution_ids)

    def _is_local_leaf(self, node: SumNode) -> bool:
        """Whether this node holds all inputs of `node`, so that a paused peer cannot block its slot."""
        name = self._exchange.endpoint.identity.name
        return not node.children and all(
            any(peer.name == name for peer in term.holders) for term in node.list_terms()
        )


async def _withdraw_idle_offer(offer: Offer, registration: contextlib.ExitStack) -> None:
    with registration:
        served_bytes = -1
        while offer.served_bytes > served_bytes:
            served_bytes = offer.served_bytes
            await asyncio.sleep(STALL_S + POLL_S)


def _split_batches(terms: Sequence[Term]) -> list[list[Term]]:
    """The sum's bits depend on these boundaries, so they depend on nothing but the plan."""
    batches: dict[tuple[int, bool], list[Term]] = defaultdict(list)
    for term, offset in zip(terms, accumulate((term.size for term in terms), initial=0), strict=False):
        batches[offset // _BATCH_BYTES, term.omits_buffers].append(term)
    return list(batches.values())
