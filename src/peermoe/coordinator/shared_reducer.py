"""Aggregates a sample of clinics' updates of the shared parts, and places the result on two peers."""

import asyncio
import copy
import logging
from collections.abc import Mapping

import numpy as np
import safetensors
import safetensors.numpy

from peermoe.blobs.download import Source, Transfer
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import Priority, Sources
from peermoe.blobs.store import Pin, compute_digest
from peermoe.blobs.upload import request_store
from peermoe.coordinator.allowance import Allowance
from peermoe.coordinator.budget import get_max_shared_update_bytes
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.coordinator.core.round import Round
from peermoe.errors import RefusalError
from peermoe.model.layout import ModelLayout
from peermoe.model.protocol import SHARED, SharedAggregator, SharedUpdate
from peermoe.model.registry import create_aggregator
from peermoe.protocol.control import SharedOffer
from peermoe.runtime.tasks import Signal, Worker
from peermoe.transport.connection import Connection

logger = logging.getLogger(__name__)

_LOAD_ATTEMPTS = 3
_REPORT_TIMEOUT_S = 1.0


class SharedReducer:
    def __init__(
        self,
        machine: CoordinatorMachine,
        allowance: Allowance,
        sessions: Mapping[str, Connection],
        exchange: BlobExchange,
        worker: Worker,
        changed: Signal,
    ) -> None:
        self._machine = machine
        self._allowance = allowance
        self._scheduler = machine.scheduler
        self._sessions = sessions
        self._exchange = exchange
        self._worker = worker
        self._changed = changed
        layout = ModelLayout(machine.state.genesis.model)
        self._layout = layout.shared
        self._max_update_bytes = get_max_shared_update_bytes(layout)
        self._aggregator = create_aggregator(machine.state.genesis.model)
        # The head on which the aggregator's state, such as momentum, is valid.
        self._aggregator_version = machine.state.get_head(SHARED).number
        self._weights: Transfer | None = None
        # clinic -> its update's transfer and example count, or None if it declined
        self._offers: dict[str, tuple[Transfer, int] | None] = {}
        self._scheduler.shared_sample_size = None

    def handle_offer(self, clinic: str, offer: SharedOffer | None, round_number: int) -> None:
        state = self._machine.state
        if (
            round_number != state.round_number
            or clinic not in self._scheduler.shared_sample
            or clinic in self._offers
        ):
            return
        self._offers[clinic] = None
        # The meter's last reading may or may not include the accepted updates, so all of them count.
        accepted_bytes = sum(accepted[0].size for accepted in self._offers.values() if accepted)
        if (
            offer
            and offer.base_version == state.get_head(SHARED).number
            and offer.size
            <= min(self._max_update_bytes, self._allowance.count_optional_bytes() - accepted_bytes)
        ):
            sources = [Source(self._sessions[clinic], None)]
            transfer = self._exchange.start_transfer(
                offer.digest, offer.size, sources, Priority.SHARED_UPDATE
            )
            self._offers[clinic] = transfer, offer.example_count

    def count_expected_bytes(self) -> int:
        return sum(offer[0].size - offer[0].received for offer in self._offers.values() if offer)

    async def run_rounds(self) -> None:
        scheduler, state = self._scheduler, self._machine.state
        round_number = state.round_number + (not state.is_round_open)
        while True:
            await self._changed.wait_until(lambda: len(self._sessions) > 0)
            scheduler.shared_sample_size = await self._choose_sample_size(round_number)
            await self._changed.wait_until(lambda: scheduler.round and scheduler.round.number >= round_number)  # noqa: B023
            assert scheduler.round
            current, scheduler.shared_sample_size = scheduler.round, None
            if scheduler.shared_sample:
                await self._merge_updates(current)
            self._offers = {}
            scheduler.shared_sample = set()
            round_number = current.number + 1

    async def _choose_sample_size(self, round_number: int) -> int:
        weights = await self._load_head()
        if weights is None:
            return 0
        size = self._aggregator.get_sample_size(round_number, self._layout.view_tensors(weights.data))
        return min(size, self._machine.get_budget().max_shared_sample)

    async def _load_head(self) -> Transfer | None:
        head, fleet = self._machine.state.get_head(SHARED), self._machine.fleet
        for _ in range(_LOAD_ATTEMPTS):
            if self._weights and self._weights.digest == head.digest:
                break
            # Any clinic that serves the head will do, should its holders be away.
            names = sorted(
                (member.name for member in fleet.list_live()),
                key=lambda name: (name not in head.holders, not fleet.members[name].has_initial_weights),
            )
            sources = [
                Source(self._sessions[name], Sources()) for name in names[:4] if name in self._sessions
            ]
            transfer = self._exchange.start_transfer(
                head.digest, self._layout.file_size, sources, Priority.MERGE
            )
            try:
                await transfer.wait_for_data()
                self._weights = transfer
            except RefusalError as error:
                logger.info("the shared parts are not available yet: %s", error)
                await asyncio.sleep(0.5)
        return self._weights if self._weights and self._weights.digest == head.digest else None

    def _is_collected(self, current: Round) -> bool:
        def is_pending(clinic: str) -> bool:
            if clinic not in self._offers:
                return True
            offer = self._offers[clinic]
            return offer is not None and not (offer[0].is_verified or offer[0].error)

        is_waiting = any(
            current.is_awaited(clinic) and is_pending(clinic) for clinic in self._scheduler.shared_sample
        )
        return not is_waiting or self._machine.fleet.now >= current.seal_deadline

    async def _merge_updates(self, current: Round) -> None:
        parent_version = self._machine.state.get_head(SHARED).number
        await self._changed.wait_until(lambda: self._is_collected(current))
        parent = await self._load_head()
        received = [offer for _, offer in sorted(self._offers.items()) if offer and offer[0].is_verified]
        if parent is None or not received or self._machine.state.get_head(SHARED).number != parent_version:
            return
        aggregator = self._copy_aggregator(parent_version)
        try:
            result = await self._worker.run_function(
                self._aggregate_updates, aggregator, current.number, parent, received
            )
        except Exception:
            logger.exception("the shared parts stay unchanged in round %d", current.number)
            return
        if result.digest != parent.digest and await self._commit_weights(current, parent_version, result):
            self._weights, self._aggregator = result, aggregator
            self._aggregator_version = self._machine.state.get_head(SHARED).number

    def _copy_aggregator(self, parent_version: int) -> SharedAggregator:
        """A step that is rolled back, or that never commits, must leave no state behind."""
        if parent_version == self._aggregator_version:
            return copy.deepcopy(self._aggregator)
        return create_aggregator(self._machine.state.genesis.model)

    def _aggregate_updates(
        self,
        aggregator: SharedAggregator,
        round_number: int,
        parent: Transfer,
        received: list[tuple[Transfer, int]],
    ) -> Transfer:
        updates = []
        for transfer, example_count in received:
            try:
                tensors = safetensors.numpy.load(bytes(transfer.data))
            except (safetensors.SafetensorError, KeyError, ValueError) as error:
                logger.warning("a shared update is malformed: %s", error)
                continue
            if all(tensor.dtype == np.float32 and np.isfinite(tensor).all() for tensor in tensors.values()):
                updates.append(SharedUpdate(tensors, example_count))
        if not updates:
            return parent
        tensors_after = aggregator.aggregate_updates(
            round_number, self._layout.view_tensors(parent.data), updates
        )
        file = self._layout.build_file(tensors_after)
        if not np.isfinite(self._layout.view_vector(file)).all():
            raise ValueError("the aggregated shared parts are not finite")
        return Transfer(compute_digest(file), len(file), Priority.MERGE, file)

    async def _commit_weights(self, current: Round, parent_version: int, weights: Transfer) -> bool:
        machine, placement = self._machine, self._machine.context.placement
        offers = {Pin(SHARED, parent_version, weights.digest, lineage=SHARED): Offer(weights, Priority.MERGE)}
        names = placement.list_first_holders(SHARED)
        candidates = machine.fleet.list_peers(names + placement.choose_peers(3, names))
        for index, peer in enumerate(candidates):
            if connection := self._sessions.get(peer.name):
                try:
                    await request_store(self._exchange, connection, offers, candidates[index + 1 :], 1)
                except (ConnectionError, RefusalError) as error:
                    logger.info("%s did not store the shared parts: %s", peer.name, error)
                    continue
            if await self._changed.wait_until(
                lambda: (
                    self._scheduler.round is current and machine.commit_shared(parent_version, weights.digest)
                ),
                _REPORT_TIMEOUT_S,
            ):
                return True
        return False
