"""Evaluates reduction nodes. Any holder can compute any node, and all get the same bits."""

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import Awaitable, Callable, Hashable, Sequence
from itertools import islice
from typing import Any, NamedTuple, TypeVar, cast

import numpy as np

from peermoe.blobs.codec import BLOCK_LENGTH, MAX_SUM_MAGNITUDE, Encoding
from peermoe.blobs.download import Source, Transfer
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import PartialSum, Priority, Reduce, Sources
from peermoe.blobs.plan import SumNode, Term, compute_plan_hash
from peermoe.blobs.store import compute_digest
from peermoe.errors import RefusalError
from peermoe.model.protocol import Vector
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.runtime.tasks import TaskOwner, Worker, discard_futures
from peermoe.transport.endpoint import Peer

logger = logging.getLogger(__name__)

T = TypeVar("T")

# The code of a refusal whose message is the id of a contribution that no holder delivers.
UNAVAILABLE_CODE = "contribution_unavailable"

# How long a result stays in memory for the second root, and for the download that follows a request.
_RESULT_RETENTION_S = 2.0
_READ_AHEAD_BYTES = 12 << 20
# Sums of contributions are bound by the CPU, so running many at once would only multiply their memory.
_MAX_LEAF_BYTES, _MIN_LEAF_SLOT_COUNT = 48 << 20, 2
_MAX_HEDGED_BYTES = 128 << 10
_HEDGE_AFTER_S = 0.3
_OFFER_IDLE_S, _SMALL_OFFER_IDLE_S = 3.0, 15.0


class Sum(NamedTuple):
    vector: Vector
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
        self, exchange: BlobExchange, encoding: Encoding, element_count: int, tasks: TaskOwner, worker: Worker
    ) -> None:
        self._exchange = exchange
        self._encoding = encoding
        self._element_count = element_count
        self._tasks = tasks
        self._worker = worker
        self._results: dict[Hashable, asyncio.Future[Any]] = {}
        self._leaf_slots = asyncio.Semaphore(
            max(_MIN_LEAF_SLOT_COUNT, _MAX_LEAF_BYTES // (4 * element_count))
        )

    async def serve_reduce(self, request: Reduce) -> PartialSum:
        if not request.start < request.stop <= self._element_count:
            raise RefusalError("bad_request", f"elements {request.start} to {request.stop} are out of range")
        reach_crash_point("reducer.before_sum")
        result = await self._encode_node(request.node, request.start, request.stop)
        reach_crash_point("reducer.after_sum")
        # The offer must stand before the reply leaves, which is before a new task first runs.
        offer, registration = Offer(result.transfer, Priority.MERGE), contextlib.ExitStack()
        registration.enter_context(self._exchange.offer_blob(offer))
        self._tasks.start_task(_withdraw_idle_offer(offer, registration))
        return PartialSum(result.transfer.digest, result.contribution_ids)

    async def sum_node(self, node: SumNode, start: int, stop: int) -> Sum:
        """Return a new vector with the elements `start` to `stop` of the node's sum."""
        if node.terms and stop - start < self._element_count:
            # Contributions decode only as a whole, so all stripes share one sum.
            whole = await self._share_result(
                compute_plan_hash(node), lambda: self.sum_node(node, 0, self._element_count)
            )
            return Sum(whole.vector[start:stop].copy(), whole.contribution_ids)
        parts = _list_parts(node, start, stop)
        sums = [asyncio.ensure_future(self._obtain_partial_sum(*part)) for part in parts]
        try:
            total = np.zeros(stop - start, np.float32)
            async with self._leaf_slots if self._is_local_leaf(node) else contextlib.nullcontext():
                await self._accumulate_terms(node.terms, total)
            contribution_ids = [term.contribution_id for term in node.terms]
            for _, part_start, part_stop in parts:
                result = await sums.pop(0)
                target = total[part_start - start : part_stop - start]
                await self._accumulate_blob(self._encoding.precise, result.transfer.data, target, 1.0)
                # Every stripe covers the same inputs.
                if part_start == start:
                    contribution_ids += result.contribution_ids
            return Sum(total, contribution_ids)
        finally:
            discard_futures(sums)

    async def _accumulate_terms(self, terms: Sequence[Term], total: Vector) -> None:
        """Reads run ahead of the sum by a bounded number of bytes."""
        read_count = max(2, _READ_AHEAD_BYTES // self._encoding.get_size(self._element_count))
        unread = iter(terms)
        reads: deque[asyncio.Future[memoryview]] = deque()
        try:
            for term in terms:
                reads.extend(
                    asyncio.ensure_future(self._fetch_term(later))
                    for later in islice(unread, read_count - len(reads))
                )
                await self._accumulate_blob(self._encoding, await reads.popleft(), total, term.coefficient)
        finally:
            discard_futures(reads)

    async def _accumulate_blob(
        self, encoding: Encoding, blob: memoryview, total: Vector, coefficient: float
    ) -> None:
        try:
            await self._worker.run_sized(total.nbytes, encoding.accumulate_blob, blob, total, coefficient)
        except ValueError as error:
            raise RefusalError("bad_partial_sum", str(error)) from error

    async def _fetch_term(self, term: Term) -> memoryview:
        size = self._encoding.get_size(self._element_count)
        try:
            return await self._exchange.fetch_blob(
                term.digest, size, Sources(holders=term.holders), Priority.MERGE, access_key=term.access_key
            )
        except RefusalError as error:
            raise RefusalError(UNAVAILABLE_CODE, term.contribution_id) from error

    async def _obtain_partial_sum(self, node: SumNode, start: int, stop: int) -> _EncodedSum:
        is_own = any(peer.name == self._exchange.endpoint.identity.name for peer in node.reducers)
        result = None if is_own else await self._ask_reducers(node, start, stop)
        return result or await self._encode_node(node, start, stop)

    async def _ask_reducers(self, node: SumNode, start: int, stop: int) -> _EncodedSum | None:
        # A small sum is cheaper to compute twice than to wait for a stall to be detected.
        is_small = self._encoding.precise.get_size(stop - start) <= _MAX_HEDGED_BYTES
        requests: list[asyncio.Future[_EncodedSum]] = []
        unasked = deque(node.reducers)
        try:
            while requests or unasked:
                if unasked:
                    requests.append(
                        asyncio.ensure_future(self._request_partial_sum(unasked.popleft(), node, start, stop))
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

    async def _request_partial_sum(self, peer: Peer, node: SumNode, start: int, stop: int) -> _EncodedSum:
        connection = await self._exchange.endpoint.connect_peer(peer)
        reply = await connection.call_peer(Reduce(node, start, stop), PartialSum)
        check_coverage(node, reply.contribution_ids)
        size = self._encoding.precise.get_size(stop - start)
        transfer = self._exchange.start_transfer(
            reply.digest, size, [Source(connection, None)], Priority.MERGE
        )
        await transfer.wait_for_data()
        return _EncodedSum(transfer, reply.contribution_ids)

    async def _encode_node(self, node: SumNode, start: int, stop: int) -> _EncodedSum:
        def encode_vector(vector: Vector) -> Transfer:
            blob = self._encoding.precise.encode_vector(vector, MAX_SUM_MAGNITUDE)
            return Transfer(compute_digest(blob), len(blob), Priority.MERGE, blob)

        async def compute_result() -> _EncodedSum:
            vector, contribution_ids = await self.sum_node(node, start, stop)
            try:
                transfer = await self._worker.run_sized(vector.nbytes, encode_vector, vector)
            except ValueError as error:
                raise RefusalError("bad_partial_sum", str(error)) from error
            return _EncodedSum(transfer, contribution_ids)

        return await self._share_result((compute_plan_hash(node), start, stop), compute_result)

    def _is_local_leaf(self, node: SumNode) -> bool:
        """Such a sum waits for no peer, so a pause cannot keep its slot occupied."""
        name = self._exchange.endpoint.identity.name
        return not node.children and all(
            any(peer.name == name for peer in term.holders) for term in node.terms
        )

    async def _share_result(self, key: Hashable, compute: Callable[[], Awaitable[T]]) -> T:
        """Compute once for all concurrent and closely following requests."""

        async def compute_and_retain(future: asyncio.Future[Any]) -> None:
            try:
                future.set_result(await compute())
                await asyncio.sleep(_RESULT_RETENTION_S)
            except RefusalError as error:
                future.set_result(error)
            finally:
                del self._results[key]
                if not future.done():
                    future.set_result(RefusalError("internal_error", "the reduction failed"))

        if key not in self._results:
            self._results[key] = asyncio.get_running_loop().create_future()
            self._tasks.start_task(compute_and_retain(self._results[key]))
        result = await asyncio.shield(self._results[key])
        if isinstance(result, RefusalError):
            raise RefusalError(result.code, str(result))
        return cast(T, result)


async def _withdraw_idle_offer(offer: Offer, registration: contextlib.ExitStack) -> None:
    with registration:
        served_bytes = -1
        while offer.served_bytes > served_bytes:
            served_bytes = offer.served_bytes
            await asyncio.sleep(
                _SMALL_OFFER_IDLE_S if offer.transfer.size <= _MAX_HEDGED_BYTES else _OFFER_IDLE_S
            )


def _list_parts(node: SumNode, start: int, stop: int) -> list[tuple[SumNode, int, int]]:
    """Return the partial sums that the node adds up, each with its range of elements."""
    if not node.stripes:
        return [(child, start, stop) for child in node.children]
    length = -((start - stop) // (len(node.stripes) * BLOCK_LENGTH)) * BLOCK_LENGTH
    return [
        (SumNode(children=node.children, reducers=reducers), offset, min(offset + length, stop))
        for reducers, offset in zip(node.stripes, range(start, stop, length), strict=False)
    ]
