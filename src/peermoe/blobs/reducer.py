"""Evaluates reduction nodes. Any holder can compute any node, and all get the same bits."""

import asyncio
import contextlib
import logging
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from itertools import accumulate, chain, islice, pairwise
from typing import NamedTuple, TypeVar

from peermoe.blobs.download import Source, Transfer
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import PartialSum, Priority, Reduce, Sources
from peermoe.blobs.plan import SumNode, Term, compute_plan_hash
from peermoe.blobs.running_sums import RunningSums
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec, UpdateSum
from peermoe.durations import POLL_S, STALL_S
from peermoe.errors import RefusalError
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.runtime.tasks import TaskOwner, Worker, discard_futures
from peermoe.transport.endpoint import Peer

logger = logging.getLogger(__name__)

T = TypeVar("T")

# The code of a refusal whose message is the id of a contribution that no holder delivers.
UNAVAILABLE_CODE = "contribution_unavailable"

# Contributions are summed in batches of this size, while the next batch is read.
_BATCH_BYTES = 6 << 20
# Sums of contributions are bound by the CPU, so running many at once would only multiply their memory.
_MAX_LEAF_BYTES, _MIN_LEAF_SLOT_COUNT = 48 << 20, 2
_MAX_RUNNING_BYTES, _MAX_PREFETCHED_BYTES = 64 << 20, 96 << 20
_MAX_HEDGED_BYTES = 128 << 10
_HEDGE_AFTER_S = 0.3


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
    def __init__(self, exchange: BlobExchange, codec: UpdateCodec, tasks: TaskOwner, worker: Worker) -> None:
        self._exchange = exchange
        self._codec = codec
        self._tasks = tasks
        self._worker = worker
        self._vector_bytes = codec.layout.file_size
        self._results: dict[bytes, asyncio.Future[_EncodedSum | RefusalError]] = {}
        # node hash -> the round and the download
        self._prefetched: dict[bytes, tuple[int, asyncio.Future[_EncodedSum]]] = {}
        self._leaf_slots = asyncio.Semaphore(max(_MIN_LEAF_SLOT_COUNT, _MAX_LEAF_BYTES // self._vector_bytes))
        self.running_sums = RunningSums(
            max(_MIN_LEAF_SLOT_COUNT, _MAX_RUNNING_BYTES // self._vector_bytes),
            codec.create_sum,
            lambda term: self._fetch_term(term, Priority.SPARE_MERGE),
            self._add_blobs,
        )

    async def serve_reduce(self, request: Reduce) -> PartialSum:
        reach_crash_point("reducer.before_sum")
        transfer, contribution_ids = await self._encode_node(request.node)
        reach_crash_point("reducer.after_sum")
        # The offer must stand before the reply leaves, which is before a new task first runs.
        offer, registration = Offer(transfer, Priority.MERGE), contextlib.ExitStack()
        registration.enter_context(self._exchange.offer_blob(offer))
        self._tasks.start_task(_withdraw_idle_offer(offer, registration))
        return PartialSum(transfer.digest, transfer.size, contribution_ids)

    def prefetch_sums(self, round_number: int, nodes: Sequence[SumNode]) -> None:
        """Start to download partial sums that a plan of this round will probably contain."""
        outdated = [key for key, (number, _) in self._prefetched.items() if number < round_number]
        discard_futures([self._prefetched.pop(key)[1] for key in outdated])
        for node in nodes:
            key = compute_plan_hash(node)
            if (
                key not in self._prefetched
                and (len(self._prefetched) + 1) * self._codec.typical_sum_size <= _MAX_PREFETCHED_BYTES
            ):
                self._prefetched[key] = (
                    round_number,
                    asyncio.ensure_future(self._obtain_partial_sum(node, Priority.SPARE_MERGE)),
                )

    async def sum_node(self, node: SumNode, priority: int = Priority.MERGE) -> Sum:
        prepared = node.prepared
        sums = deque(
            self._start_partial_sum(child, priority) for child in (*prepared.children, *node.children)
        )
        contribution_ids = [
            term.contribution_id for terms in (*prepared.batches, node.terms) for term in terms
        ]

        async def add_partial_sums(count: int) -> None:
            for _ in range(count):
                result = await sums.popleft()
                await self._run_pass(1, self._codec.add_sum, total, result.transfer.data)
                contribution_ids.extend(result.contribution_ids)

        try:
            total, added_count = await self.running_sums.take_sum(prepared.batches)
            await self._add_batches(total, prepared.batches[added_count:], priority)
            await add_partial_sums(len(prepared.children))
            if prepared.scale != 1:
                await self._run_pass(1, self._codec.scale_sum, total, prepared.scale)
            await self._add_batches(total, _split_batches(node.terms), priority)
            await add_partial_sums(len(node.children))
            return Sum(total, contribution_ids)
        finally:
            discard_futures(sums)

    def _start_partial_sum(self, node: SumNode, priority: int) -> asyncio.Future[_EncodedSum]:
        if self._prefetched and (entry := self._prefetched.pop(compute_plan_hash(node), None)):
            return entry[1]
        return asyncio.ensure_future(self._obtain_partial_sum(node, priority))

    async def _add_batches(self, total: UpdateSum, batches: Sequence[Sequence[Term]], priority: int) -> None:
        unread = chain.from_iterable(batches)
        reads: deque[asyncio.Future[memoryview]] = deque()
        try:
            for batch, next_batch in pairwise([*batches, ()]):
                reads.extend(
                    asyncio.ensure_future(self._fetch_term(term, priority))
                    for term in islice(unread, len(batch) + len(next_batch) - len(reads))
                )
                await self._add_blobs(total, [(await reads.popleft(), term.coefficient) for term in batch])
        finally:
            discard_futures(reads)

    async def _add_blobs(self, total: UpdateSum, blobs: list[tuple[memoryview, float]]) -> None:
        await self._run_pass(len(blobs), self._codec.add_contributions, total, blobs)

    async def _run_pass(self, pass_count: int, function: Callable[..., T], *arguments: object) -> T:
        try:
            return await self._worker.run_sized(pass_count * self._vector_bytes, function, *arguments)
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
        result = None if is_own else await self._ask_reducers(node, priority)
        return result or await self._encode_node(node)

    async def _ask_reducers(self, node: SumNode, priority: int) -> _EncodedSum | None:
        # A small sum is cheaper to compute twice than to wait for a stall to be detected.
        is_small = self._codec.typical_sum_size <= _MAX_HEDGED_BYTES
        requests: list[asyncio.Future[_EncodedSum]] = []
        unasked = deque(node.reducers)
        try:
            while requests or unasked:
                if unasked:
                    requests.append(
                        asyncio.ensure_future(self._request_partial_sum(unasked.popleft(), node, priority))
                    )
                timeout_s = _HEDGE_AFTER_S if unasked and is_small else None
                done, _ = await asyncio.wait(requests, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                for request in [request for request in requests if request in done]:
                    requests.remove(request)
                    try:
                        return request.result()
                    except (ConnectionError, RefusalError) as error:
                        logger.info("a reducer failed: %s", error)
        finally:
            discard_futures(requests)
        return None

    async def _request_partial_sum(self, peer: Peer, node: SumNode, priority: int) -> _EncodedSum:
        connection = await self._exchange.endpoint.connect_peer(peer)
        reply = await connection.call_peer(Reduce(node), PartialSum)
        check_coverage(node, reply.contribution_ids)
        transfer = self._exchange.start_transfer(
            reply.digest, reply.size, [Source(connection, None)], priority
        )
        await transfer.wait_for_data()
        return _EncodedSum(transfer, reply.contribution_ids)

    async def _encode_node(self, node: SumNode) -> _EncodedSum:
        """Compute once for all concurrent and closely following requests."""
        key = compute_plan_hash(node)
        if key not in self._results:
            self._results[key] = asyncio.get_running_loop().create_future()
            self._tasks.start_task(self._compute_and_retain(node, key))
        result = await asyncio.shield(self._results[key])
        if isinstance(result, RefusalError):
            raise RefusalError(result.code, str(result))
        return result

    async def _compute_and_retain(self, node: SumNode, key: bytes) -> None:
        future = self._results[key]
        try:
            future.set_result(await self._compute_encoded_sum(node))
            # The result stays cached for this long, so that the requests of the other roots do not recompute
            # it.
            await asyncio.sleep(STALL_S + POLL_S)
        except RefusalError as error:
            future.set_result(error)
        finally:
            del self._results[key]
            if not future.done():
                future.set_result(RefusalError("internal_error", "the reduction failed"))

    async def _compute_encoded_sum(self, node: SumNode) -> _EncodedSum:
        def encode_sum(total: UpdateSum) -> Transfer:
            blob = self._codec.encode_sum(total)
            return Transfer(compute_digest(blob), len(blob), Priority.MERGE, blob)

        async with self._leaf_slots if self._is_local_leaf(node) else contextlib.nullcontext():
            total, contribution_ids = await self.sum_node(node)
            return _EncodedSum(await self._run_pass(1, encode_sum, total), contribution_ids)

    def _is_local_leaf(self, node: SumNode) -> bool:
        """Whether this node holds all inputs of `node`, so that a paused peer cannot block its slot."""
        name = self._exchange.endpoint.identity.name
        return not (node.children or node.prepared.children) and all(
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
    batches: dict[int, list[Term]] = defaultdict(list)
    for term, offset in zip(terms, accumulate((term.size for term in terms), initial=0), strict=False):
        batches[offset // _BATCH_BYTES].append(term)
    return list(batches.values())
