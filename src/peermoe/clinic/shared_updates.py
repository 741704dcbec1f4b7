"""Offers this clinic's masked shared update, and the mask sums that it computes as an unmasker."""

import contextlib
from collections.abc import Sequence

import numpy as np

from peermoe.blobs.download import Transfer, create_transfer
from peermoe.blobs.exchange import Offer
from peermoe.blobs.merge_rule import MAX_EXAMPLE_COUNT
from peermoe.blobs.messages import Priority
from peermoe.clinic.context import ClinicContext
from peermoe.errors import RefusalError
from peermoe.masking.shared_parts import Unmasker, mask_values
from peermoe.model.aggregation import UpdateHeader, add_terms, quantise_update
from peermoe.model.layout import Layout
from peermoe.model.protocol import SHARED, SharedUpdate, Tensors
from peermoe.model.registry import create_aggregator
from peermoe.protocol.control import MaskSum, SharedOffer, SumMasks, Withdraw

_NICENESS = 7


class SharedUpdates:
    def __init__(self, context: ClinicContext, has_public_updates: bool) -> None:
        self._has_public_updates = has_public_updates
        self._context = context
        self._aggregator = create_aggregator(context.genesis.model)
        # An update has at most twice the bytes of the shared parts, plus 4 KiB.
        max_element_count = context.layout.shared.file_size // 2 + 1024
        self._unmasker = Unmasker(context.key_pair, max_element_count, context.genesis.model.privacy or None)
        self.unmasking_key = self._unmasker.public_key
        # One thread, so that the unmasker's check and its record of a round are atomic.
        self._worker = context.environment.create_worker("masks", niceness=_NICENESS)
        self._masked_round = 0
        self._masked_update: Transfer | None = None
        # The digests that the coordinator may pull.
        self.offered_digests: set[str] = set()
        self._offers = contextlib.ExitStack()

    def end_offers(self) -> None:
        """Call when a round closes or opens."""
        self._offers.close()
        self.offered_digests.clear()
        self._masked_update = None

    async def offer_update(
        self,
        round_number: int,
        unmasking_keys: Sequence[bytes],
        base_version: int,
        base: Tensors,
        update: SharedUpdate,
    ) -> None:
        """A round's update is masked only once, because a second set of masks would permit a second sum."""
        if round_number <= self._masked_round:
            self._context.link.send_message(Withdraw(round_number, SHARED))
            return
        self._masked_round = round_number

        def mask_update() -> tuple[UpdateHeader, Transfer, list[bytes]]:
            header, values = quantise_update(Layout(self._aggregator.get_update_shapes(base)), update)
            get_random_bytes = self._context.environment.get_random_bytes
            masked, envelopes = mask_values(
                values, round_number, unmasking_keys, get_random_bytes, self._has_public_updates
            )
            return header, create_transfer(masked.tobytes(), Priority.SHARED_UPDATE), envelopes

        try:
            (summary, exponents), transfer, envelopes = await self._worker.run_function(mask_update)
        except ValueError as error:
            raise RefusalError("invalid_shared_update", str(error)) from error
        self._offer_transfer(transfer)
        self._masked_update = transfer
        offer = SharedOffer(
            round_number,
            base_version,
            transfer.digest,
            min(int(summary.example_count), MAX_EXAMPLE_COUNT),
            list(summary.norms.values()),
            list(exponents),
            dict(summary.scalars),
            # With two unmaskers, the third is not read.
            (envelopes[0], envelopes[1], envelopes[-1]),
        )
        self._context.link.send_message(offer)

    async def serve_mask_sum(self, request: SumMasks) -> MaskSum:
        terms, index, update = request.terms, request.own_term_index, self._masked_update
        if index is not None and not (
            update and update.size == 4 * sum(terms.sizes) and index < len(terms.multipliers)
        ):
            raise RefusalError("not_found", f"this clinic has no shared update for the term {index}")

        def sum_masks() -> Transfer:
            total = self._unmasker.sum_masks(terms, request.seed_indices)
            if index is not None and update:
                multipliers = np.array([terms.multipliers[index]], np.uint32)
                total -= add_terms(terms.sizes, multipliers, [np.frombuffer(update.data, "<u4")])
            return create_transfer(total.tobytes(), Priority.MERGE)

        self._offer_transfer(transfer := await self._worker.run_function(sum_masks))
        return MaskSum(transfer.digest)

    def _offer_transfer(self, transfer: Transfer) -> None:
        self._offers.enter_context(self._context.exchange.offer_blob(Offer(transfer, transfer.priority)))
        self.offered_digests.add(transfer.digest)
