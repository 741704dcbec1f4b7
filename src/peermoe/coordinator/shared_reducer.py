"""Aggregates a sample of clinics' masked updates of the shared parts, and places the result on two peers."""

import asyncio
import contextlib
import copy
import logging
from collections.abc import Callable, Mapping
from contextlib import AbstractAsyncContextManager
from typing import NamedTuple

import numpy as np

from peermoe.blobs.download import Source, Transfer, create_transfer
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import Priority, Sources
from peermoe.blobs.store import Pin
from peermoe.blobs.upload import request_store
from peermoe.coordinator.core import events
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.coordinator.shared_cache import SharedWeightsCache
from peermoe.coordinator.unmasking import fetch_mask_sum
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.masking.shared_parts import SumTerms
from peermoe.model import aggregation
from peermoe.model.layout import Layout, ModelLayout
from peermoe.model.protocol import SHARED, ModelSpec, SharedAggregator, UpdateSummary
from peermoe.protocol.byte_limits import CONTROL_BYTES, MASK_SUM_COUNT, WIRE_RATIO
from peermoe.runtime.tasks import Signal, TaskOwner, Worker
from peermoe.runtime.timeouts import limit_running_time
from peermoe.transport.connection import Connection
from peermoe.transport.limiter import ByteLimiter
from peermoe.transport.limiter import Priority as TokenPriority

logger = logging.getLogger(__name__)

AggregatorFactory = Callable[[ModelSpec], SharedAggregator]

_LOAD_ATTEMPTS = 3
# A larger sample follows the experts' merges, from which its downloads would take the coordinator's core.
_MAX_CONCURRENT_SAMPLE_SIZE = 64


class _MaskedUpdate(NamedTuple):
    header: aggregation.UpdateHeader
    envelopes: tuple[bytes, ...]
    # None if the clinic is an unmasker, and includes the update in its mask sum.
    transfer: Transfer | None


class SharedReducer:
    def __init__(
        self,
        core: CoreDriver,
        limiter: ByteLimiter,
        sessions: Mapping[str, Connection],
        exchange: BlobExchange,
        tasks: TaskOwner,
        worker: Worker,
        changed: Signal,
        create_aggregator: AggregatorFactory,
        cache: SharedWeightsCache,
    ) -> None:
        self._cache = cache
        self._core = core
        self._view = view = core.view
        self._create_aggregator = create_aggregator
        self._limiter = limiter
        self._sessions = sessions
        self._exchange = exchange
        self._tasks = tasks
        self._worker = worker
        self._changed = changed
        self._spec = view.state.genesis.model
        self._layout = ModelLayout(self._spec).shared
        self._aggregator = create_aggregator(view.state.genesis.model)
        self._budget = view.state.genesis.model.privacy
        # The head on which the aggregator's state, such as momentum, is valid.
        self._aggregator_version = view.state.get_head(SHARED).number
        # The version on which the round's updates must be based, and their tensors.
        self._base_version = -1
        self._update_layout = Layout({})
        # None for a clinic that declined, or whose offer was refused.
        self._updates: dict[str, _MaskedUpdate | None] = {}
        # The tokens for this round's updates and mask sums, as of the first offer, and those of its load.
        self._available_bytes = self._load_bytes = 0.0
        # None once the round's offers are handled as they arrive.
        self._deferred_offers: list[events.CollectSharedUpdate] | None = []
        core.on_shared_update = self._collect_update
        # An open round gets no sample: an earlier coordinator may have unmasked a sum in it, and the
        # difference between two sums of the same updates could be a single one.
        self._set_sample_size(0 if view.state.is_round_open else None)

    async def run_rounds(self) -> None:
        view, state = self._view, self._view.state
        round_number = state.round_number
        await self._changed.wait_until(lambda: view.get_round() or not state.is_round_open)
        while True:
            round_number = await self._size_sample(round_number + 1)
            if view.shared_sample and (parent := await self._load_parent()):
                await self._merge_updates(round_number, parent)
                await self._move_isolated_head(round_number, parent)
            self._updates, self._deferred_offers = {}, []
            self._core.send_event(events.SharedStepEnded())

    def _has_current_model(self) -> bool:
        """The reducer runs until a replacement is committed, but cannot read the head of the new model."""
        return self._view.state.genesis.model is self._spec

    def _set_sample_size(self, size: int | None) -> None:
        """No round opens while it is None."""
        self._core.send_event(events.SharedSampleSized(size))

    async def _size_sample(self, round_number: int) -> int:
        """Keep the size current while clinics join, and return the number of the round that has opened."""
        digest = self._view.state.get_head(SHARED).digest
        weights = self._cache.find_weights(digest) if self._has_current_model() else None
        # The sample's size depends on no weight. Until they are loaded, assume the first update's tensors.
        zeros = {name: np.zeros(shape, np.float32) for name, shape in self._layout.shapes.items()}
        tensors = self._layout.view_tensors(weights.data) if weights else zeros
        if requested_size := self._aggregator.get_sample_size(round_number, tensors):
            self._update_layout = Layout(self._aggregator.get_update_shapes(tensors))
        size, prefetch = None, None
        if round_number == 1 and requested_size and not weights and self._limiter.is_refill_slow:
            # The grant of round 1 may not cover the download too, so it opens only after the download.
            await self._changed.wait_until(lambda: self._sessions)
            if self._count_tokens() >= 0:
                prefetch = self._tasks.start_task(self._download_weights())
                await asyncio.wait([prefetch], timeout=OPERATION_TIMEOUT_S)
        while (current := self._view.get_round()) is None or current.number < round_number:
            if size != (size := requested_size and self._limit_sample_size(requested_size)):
                self._set_sample_size(size)
            # A new network's set-up has tokens of its own, which expire when its first round opens.
            if not (weights or prefetch) and self._sessions and self._count_tokens() >= 0:
                prefetch = self._tasks.start_task(self._download_weights())
            await self._changed.wait_for_change()
        self._set_sample_size(None)
        return current.number

    async def _load_parent(self) -> Transfer | None:
        """Unless it is cached, download it while the clinics train, so that the round's grant pays."""
        head = self._view.state.get_head(SHARED)
        self._load_bytes = 0 if self._cache.find_weights(head.digest) else self._layout.file_size
        with contextlib.suppress(TimeoutError):
            async with self._limit_to_round():
                await self._download_weights()
        if (weights := self._cache.find_weights(head.digest)) and self._has_current_model():
            tensors, self._base_version = self._layout.view_tensors(weights.data), head.number
            self._update_layout = Layout(self._aggregator.get_update_shapes(tensors))
        return weights

    async def _download_weights(self) -> None:
        digest = self._view.state.get_head(SHARED).digest
        for _ in range(_LOAD_ATTEMPTS):
            if self._cache.find_weights(digest) or not self._has_current_model():
                return
            # If the head's holders are absent, any clinic that serves it is a source.
            names = self._view.list_shared_sources()[:4]
            sources = [Source(self._sessions[name], Sources()) for name in names if name in self._sessions]
            transfer = self._exchange.start_transfer(digest, self._layout.file_size, sources, Priority.MERGE)
            try:
                await transfer.wait_for_data()
                self._cache.store_weights(transfer)
            except RefusalError as error:
                logger.info("the shared parts are not available yet: %s", error)
                await asyncio.sleep(0.5)

    def _is_deferred(self) -> bool:
        """A round that waits for its deadline leaves the shared step as much time as it has taken."""
        view, now = self._view, asyncio.get_running_loop().time()
        if len(view.shared_sample) <= _MAX_CONCURRENT_SAMPLE_SIZE or not (current := view.get_round()):
            return False
        return self._core.is_merging() and now + current.elapsed_s < current.seal_deadline

    def _collect_update(self, effect: events.CollectSharedUpdate) -> None:
        clinic, offer = effect.clinic, effect.offer
        if self._deferred_offers is not None:
            self._deferred_offers.append(effect)
            return
        # An offer in a frame that was then refused is delivered after its session has closed.
        if clinic in self._updates or clinic not in self._sessions:
            return
        self._updates[clinic] = None
        if offer is None or offer.base_version != self._base_version:
            return
        layout = self._update_layout
        norms = dict(zip(layout.shapes, offer.norms, strict=False))
        header = aggregation.UpdateHeader(
            UpdateSummary(offer.example_count, norms, offer.scalars), offer.exponents
        )
        if not aggregation.is_header_valid(layout, header):
            message = "its norms, exponents or scalars are inconsistent with the model"
            self._core.send_event(events.ProblemFound("invalid_shared_update", clinic, message))
            return
        # The sum then fails with this unmasker, but the grant would not cover its substitute either.
        if clinic in self._view.list_unmaskers()[:MASK_SUM_COUNT] and (
            len(self._view.shared_sample) + 2 * MASK_SUM_COUNT > self._count_affordable_vectors()
        ):
            self._updates[clinic] = _MaskedUpdate(header, offer.envelopes, None)
            return
        size = 4 * layout.element_count
        download_count = sum(bool(update and update.transfer) for update in self._updates.values())
        if not download_count:
            self._available_bytes = self._count_tokens()
        # The smallest sum needs one download. The clinics' buckets make up for a load, so that it fits.
        credit_bytes = 0 if download_count else self._load_bytes
        if size * (download_count + 1 + MASK_SUM_COUNT) > self._available_bytes + credit_bytes:
            self._core.send_event(events.ProblemFound("shared_update_declined"))
            return
        sources = [Source(self._sessions[clinic], None)]
        transfer = self._exchange.start_transfer(offer.digest, size, sources, Priority.SHARED_UPDATE)
        self._updates[clinic] = _MaskedUpdate(header, offer.envelopes, transfer)

    def _count_tokens(self) -> float:
        """Return those that are left once the new weights have been uploaded."""
        return self._limiter.count_tokens(TokenPriority.BULK) - self._layout.file_size

    def _count_affordable_vectors(self) -> int:
        """Return how many updates and mask sums a round's grant covers."""
        byte_count = (self._limiter.grant_bytes - len(self._sessions) * CONTROL_BYTES) / WIRE_RATIO
        return int((byte_count - self._layout.file_size) / (4 * self._update_layout.element_count))

    def _limit_sample_size(self, size: int) -> int:
        """A sample of all clinics contains the unmaskers, whose mask sums then cost no further vectors."""
        max_size = self._count_affordable_vectors()
        if min(size, max_size) < len(self._sessions):
            max_size -= MASK_SUM_COUNT
        return max(min(size, max_size), aggregation.MIN_TERM_COUNT)

    async def _collect_updates(self) -> None:
        view, timer = self._view, self._view.create_straggler_timer()

        def is_pending(clinic: str) -> bool:
            if clinic not in self._updates:
                return True
            transfer = update.transfer if (update := self._updates[clinic]) else None
            return transfer is not None and not (transfer.is_verified or transfer.error)

        def is_collected() -> bool:
            now, current = asyncio.get_running_loop().time(), view.get_round()
            pending = list(filter(is_pending, view.shared_sample))
            # Only a saved contribution makes a late clinic awaited again, and a private network has none.
            awaited_count = sum(map(view.is_live if self._budget else view.is_awaited, pending))
            has_expired = timer.has_expired(now, len(view.shared_sample) - len(pending), awaited_count)
            if self._budget:
                # A round without a sum would spend its part of the budget too.
                count = sum(bool(update) and not is_pending(name) for name, update in self._updates.items())
                has_expired &= count >= self._budget.min_clinic_count
            return not (awaited_count and current) or has_expired or now >= current.seal_deadline

        await self._changed.wait_until(is_collected)

    async def _merge_updates(self, round_number: int, parent: Transfer) -> None:
        view, parent_version = self._view, self._base_version
        await self._changed.wait_until(lambda: not self._is_deferred())
        offers, self._deferred_offers = self._deferred_offers or [], None
        for offer in offers:
            self._collect_update(offer)
        await self._collect_updates()
        updates = {
            name: update
            for name, update in sorted(self._updates.items())
            if update and (update.transfer.is_verified if update.transfer else self._find_session(name))
        }
        current, unmaskers = view.get_round(), view.list_unmaskers()
        if not (updates and current) or view.state.get_head(SHARED).number != parent_version:
            return
        aggregator = self._copy_aggregator(parent_version)
        try:
            async with self._limit_to_round():
                result = await self._aggregate_updates(aggregator, round_number, parent, updates, unmaskers)
        except (RefusalError, TimeoutError) as error:
            code = error.code if isinstance(error, RefusalError) else "unmasking_failed"
            self._core.send_event(events.ProblemFound(code))
            logger.warning("the shared parts stay unchanged in round %d: %s: %s", round_number, code, error)
            return
        except Exception:
            logger.exception("the shared parts stay unchanged in round %d", round_number)
            return
        if result.digest != parent.digest and await self._commit_weights(
            round_number, parent_version, result
        ):
            self._cache.store_weights(result)
            self._aggregator = aggregator
            self._aggregator_version = view.state.get_head(SHARED).number
            logger.info(
                "round %d: %d shared updates were collected after %.2f s, and merged after %.2f s",
                round_number,
                len(updates),
                current.elapsed_s,
                (view.get_round() or current).elapsed_s,
            )

    def _limit_to_round(self) -> AbstractAsyncContextManager[object]:
        """The next round waits for this reducer, and only its grant could pay for a starved transfer."""
        now, current = asyncio.get_running_loop().time(), self._view.get_round()
        return limit_running_time(max(current.merge_deadline - now, 0.0) if current else 0.0)

    def _find_session(self, clinic: str) -> Connection | None:
        return self._sessions.get(clinic) if self._view.is_live(clinic) else None

    async def _move_isolated_head(self, round_number: int, parent: Transfer) -> None:
        """No clinic trains without the shared head, so it gets a new version on reachable holders."""
        head = self._view.state.get_head(SHARED)
        is_due = self._view.is_shared_head_isolated() and head.number == self._base_version
        if is_due and self._view.get_round():
            await self._commit_weights(round_number, head.number, parent)

    def _copy_aggregator(self, parent_version: int) -> SharedAggregator:
        """A step that is rolled back, or that never commits, must leave no state behind."""
        if parent_version == self._aggregator_version:
            return copy.deepcopy(self._aggregator)
        return self._create_aggregator(self._view.state.genesis.model)

    async def _aggregate_updates(
        self,
        aggregator: SharedAggregator,
        round_number: int,
        parent: Transfer,
        named_updates: Mapping[str, _MaskedUpdate],
        unmaskers: list[str],
    ) -> Transfer:
        if len(updates := list(named_updates.values())) < aggregation.MIN_TERM_COUNT:
            raise RefusalError(
                "too_few_shared_updates", f"a sum of {len(updates)} would conceal none of them"
            )
        layout, shared = self._update_layout, self._layout.view_tensors(parent.data)
        headers, sizes = [update.header for update in updates], aggregation.list_tensor_sizes(layout)
        summaries = [header.summary for header in headers]
        plan = aggregation.plan_sums(
            layout, headers, aggregator.weigh_updates(round_number, shared, summaries)
        )
        multipliers = plan.multipliers.tolist()
        mask_sum = await fetch_mask_sum(
            self._exchange,
            list(map(self._find_session, unmaskers)),
            [
                SumTerms(round_number, [update.envelopes[index] for update in updates], sizes, multipliers)
                for index in range(len(unmaskers))
            ],
            {
                unmaskers.index(name): index
                for index, (name, update) in enumerate(named_updates.items())
                if not update.transfer
            },
        )

        def compute_weights() -> Transfer:
            vectors = (np.frombuffer(update.transfer.data, "<u4") for update in updates if update.transfer)
            rows = plan.multipliers[[bool(update.transfer) for update in updates]]
            total = aggregation.add_terms(sizes, rows, vectors) - mask_sum
            sums = aggregation.decode_sums(layout, plan, total)
            file = self._layout.build_file(aggregator.apply_sums(round_number, shared, summaries, sums))
            vector = self._layout.view_vector(file)
            # A constant attention mask may be infinite from the start.
            if not (np.isfinite(vector) | (vector == self._layout.view_vector(parent.data))).all():
                raise RefusalError("invalid_shared_sum", "the aggregated shared parts are not finite")
            return create_transfer(file, Priority.MERGE)

        return await self._worker.run_function(compute_weights)

    async def _commit_weights(self, round_number: int, parent_version: int, weights: Transfer) -> bool:
        state, event = (
            self._view.state,
            events.SharedWeightsComputed(round_number, parent_version, weights.digest),
        )
        offers = {Pin(SHARED, parent_version, weights.digest, lineage=SHARED): Offer(weights, Priority.MERGE)}
        candidates = self._core.request_effect(event, events.PlaceSharedWeights).candidates
        for index, peer in enumerate(candidates):
            if index and self._count_tokens() < 0:
                break
            if connection := self._sessions.get(peer.name):
                try:
                    async with self._limit_to_round():
                        await request_store(self._exchange, connection, offers, candidates[index + 1 :], 1)
                except TimeoutError:
                    break
                except (ConnectionError, RefusalError) as error:
                    logger.info("%s did not store the shared parts: %s", peer.name, error)
                    continue
            timeout_s = self._exchange.endpoint.detector.compute_timeout()
            if await self._changed.wait_until(
                lambda: state.get_head(SHARED).number != parent_version, timeout_s
            ):
                break
        head = state.get_head(SHARED)
        return head.digest == weights.digest and head.parent_digest is not None
