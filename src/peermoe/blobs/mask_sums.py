"""Obtains the sum of a sealed batch's masks from the keepers of their seeds, and answers as one of them.

A keeper remembers no earlier sum. It releases one only for a node that its coordinator has authorised, and
the ledger puts a contribution in one batch for good, so no restart or old disk permits a second sum.
"""

import asyncio
from collections.abc import Callable, Collection, Mapping, Sequence

import msgspec

from peermoe.blobs.download import create_transfer
from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.messages import PartialSum, Priority, SumSeeds
from peermoe.blobs.partial_sums import offer_sum, request_sum
from peermoe.blobs.plan import MAX_SMALL_CONTRIBUTION_BYTES, UNAVAILABLE_CODE, SumNode, compute_plan_hash
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.durations import OPERATION_TIMEOUT_S, AdaptiveTimeout
from peermoe.errors import RefusalError
from peermoe.masking.batches import assign_seeds, choose_responders, create_pad, is_batch_concealing
from peermoe.masking.contribution import sum_masks
from peermoe.masking.primitives import KeyPair
from peermoe.masking.ring import RingVector, Shape
from peermoe.masking.shares import Seeds, create_seed_set, select_seeds
from peermoe.runtime.tasks import Signal, TaskOwner, Worker, discard_futures
from peermoe.transport.connection import BulkData, Connection

_MAX_AUTHORISED_COUNT = 4096
# From this size of a batch, asking two responders at once adds under a tenth to its holders' uploads.
_MIN_REDUNDANT_TERM_COUNT = 16


def get_masked_shape(codec: UpdateCodec, expert: int) -> Shape:
    return Shape(codec.get_layout(expert).length, codec.exact_layout.element_count)


def select_buffer_terms(node: SumNode) -> set[str]:
    """Return the terms on the batch's newest base, whose buffers are summed, unless they are too few.

    The result depends only on the seal, so no later plan opens a second sum of the buffers.
    """
    newest = max(term.base_version for term in node.terms)
    terms = [term for term in node.terms if term.base_version == newest]
    is_concealing = is_batch_concealing([term.clinic for term in terms], [term.multiplier for term in terms])
    return {term.contribution_id for term in terms if is_concealing}


class MaskSums:
    def __init__(
        self,
        exchange: BlobExchange,
        codec: UpdateCodec,
        tasks: TaskOwner,
        worker: Worker,
        key_pair: KeyPair,
        find_seeds: Callable[[Collection[str]], Mapping[str, Seeds]],
    ) -> None:
        """`find_seeds` returns this clinic's seeds of the contributions with some digests."""
        self._exchange = exchange
        self._codec = codec
        self._tasks = tasks
        self._worker = worker
        self._key_pair = key_pair
        self._find_seeds = find_seeds
        self._name = exchange.endpoint.identity.name
        self._authorised_hashes: dict[bytes, None] = {}
        self._authorised = Signal()
        self._hedge_timeout = AdaptiveTimeout()

    def authorise_batch(self, node_hash: bytes) -> None:
        self._authorised_hashes.pop(node_hash, None)
        self._authorised_hashes[node_hash] = None
        if len(self._authorised_hashes) > _MAX_AUTHORISED_COUNT:
            del self._authorised_hashes[next(iter(self._authorised_hashes))]
        self._authorised.notify_waiters()

    def get_shape(self, node: SumNode) -> Shape:
        return get_masked_shape(self._codec, node.terms[0].expert)

    async def serve_seed_sum(self, connection: Connection, request: SumSeeds) -> PartialSum | BulkData:
        node, participants = request.node, [connection.identity.name, *request.responders]
        if not (node.batch and node.terms):
            raise RefusalError("bad_request", "the node is not a batch")
        keys, shape = node.batch.keys, self.get_shape(node)
        responder_keys = [keys.get(name, b"") for name in request.responders]
        seeds = self._select_seeds(node, participants)

        def compute_answer() -> RingVector:
            context = compute_plan_hash(node) + msgspec.msgpack.encode(participants)
            answer = create_pad(self._key_pair, responder_keys, context, shape)
            answer.add_vector(_sum_masks(node, seeds, shape))
            return answer

        try:
            answer = await self._worker.run_sized(len(seeds) * shape.size, compute_answer)
        except ValueError as error:
            raise RefusalError("forbidden", f"the batch lacks a responder's current key: {error}") from error
        await self._check_authorisation(node, seeds)
        transfer = await self._worker.run_sized(
            shape.size // 4, create_transfer, answer.encode_vector(), Priority.MERGE
        )
        return offer_sum(self._exchange, self._tasks, transfer)

    async def obtain_mask_sum(self, node: SumNode) -> RingVector:
        """Return the weighted sum of all masks of the batch. Raises RefusalError."""
        shape = self.get_shape(node)
        foreign = asyncio.ensure_future(self._request_foreign_masks(node, shape))
        try:
            seeds = self._select_seeds(node, None)
            total = await self._worker.run_sized(2 * len(seeds) * shape.size, _sum_masks, node, seeds, shape)
            # Any peer may ask for an opener's result, so an opener needs the authorisation too.
            await self._check_authorisation(node, seeds)
            for answer in await foreign:
                total.add_vector(answer)
            return total
        finally:
            discard_futures([foreign])

    def _select_seeds(self, node: SumNode, participants: Sequence[str] | None) -> list[Seeds]:
        """Return the seeds whose masks this clinic adds, by term. Without `participants` it is the opener."""
        keepers = [term.get_keepers() for term in node.terms]
        try:
            seed_sets = (
                assign_seeds(keepers, participants, self._name)
                if participants
                else [term.get(self._name, 0) for term in keepers]
            )
        except ValueError as error:
            raise RefusalError("forbidden", str(error)) from error
        stored, selected = self._find_seeds({term.digest for term in node.terms}), []
        for term, seed_set in zip(node.terms, seed_sets, strict=True):
            selected.append(select_seeds(stored.get(term.digest, {}), seed_set))
            if create_seed_set(selected[-1]) != seed_set:
                raise RefusalError(UNAVAILABLE_CODE, term.contribution_id)
        return selected

    async def _check_authorisation(self, node: SumNode, seeds: Sequence[Seeds]) -> None:
        """A sum of `seeds` is computed while the seal commits, and must not be used before this returns."""
        if not any(seeds):
            return
        node_hash = compute_plan_hash(node)
        if not await self._authorised.wait_until(
            lambda: node_hash in self._authorised_hashes, OPERATION_TIMEOUT_S
        ):
            raise RefusalError("forbidden", "the coordinator has not authorised this batch")
        if not is_batch_concealing(
            [term.clinic for term in node.terms], [term.multiplier for term in node.terms]
        ):
            raise RefusalError("forbidden", "a batch needs three clinics of comparable weight")

    async def _request_foreign_masks(self, node: SumNode, shape: Shape) -> list[RingVector]:
        """Other responders are asked as well if the first ones are slow, and instead if one fails."""
        keepers, get_time = [term.get_keepers() for term in node.terms], asyncio.get_running_loop().time
        peers = {peer.name: peer for term in node.terms for peer in term.holders if peer.name != self._name}
        # The reducers have the fastest uplinks, and each of them asks another one first.
        candidates = sorted(
            peers, key=lambda name: (peers[name] not in node.reducers, name < self._name, name)
        )
        is_redundant = (
            shape.size <= MAX_SMALL_CONTRIBUTION_BYTES and len(keepers) >= _MIN_REDUNDANT_TERM_COUNT
        )
        started_at = get_time()
        attempts: dict[asyncio.Task[dict[str, RingVector]], list[str]] = {}

        async def request_answers(names: list[str]) -> dict[str, RingVector]:
            calls = (request_sum(self._exchange, peers[name], SumSeeds(node, names)) for name in names)
            answers = zip(names, await asyncio.gather(*calls), strict=True)
            return {
                name: RingVector.decode_vector(answer.data, shape)
                for name, answer in answers
                if answer and answer.size == shape.size
            }

        try:
            while True:
                busy = {name for responders in attempts.values() for name in responders}
                responders = choose_responders(keepers, self._name, [n for n in candidates if n not in busy])
                if responders is not None:
                    attempts[self._tasks.start_task(request_answers(responders))] = responders
                    if is_redundant and len(attempts) == 1:
                        continue
                if not attempts:
                    raise RefusalError(UNAVAILABLE_CODE, node.terms[0].contribution_id)
                is_hedging = responders is not None and len(attempts) == 1
                timeout_s = self._hedge_timeout.compute_timeout_s() if is_hedging else None
                await asyncio.wait(attempts, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                for attempt in [attempt for attempt in attempts if attempt.done()]:
                    if not (failed := attempts.pop(attempt) - attempt.result().keys()):
                        self._hedge_timeout.record_duration(get_time() - started_at)
                        return list(attempt.result().values())
                    candidates = [name for name in candidates if name not in failed]
        finally:
            discard_futures(attempts)


def _sum_masks(node: SumNode, seeds: Sequence[Seeds], shape: Shape) -> RingVector:
    total, buffer_ids = RingVector.create_zeros(shape), select_buffer_terms(node)
    for term, term_seeds in zip(node.terms, seeds, strict=True):
        if term_seeds:
            total.add_vector(
                sum_masks(term_seeds, shape), term.multiplier, has_buffers=term.contribution_id in buffer_ids
            )
    return total
