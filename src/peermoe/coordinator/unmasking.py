"""Obtains the sum of a round's masks from any two of its three unmaskers."""

import asyncio
import logging
from collections.abc import Mapping, Sequence

import numpy as np

from peermoe.blobs.download import Source
from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.messages import Priority
from peermoe.errors import RefusalError
from peermoe.masking.shared_parts import UNMASKER_COUNT, SumTerms, assign_shares
from peermoe.masking.shares import list_seed_indices
from peermoe.model.aggregation import Residues
from peermoe.protocol.control import MaskSum, SumMasks
from peermoe.transport.connection import Connection

logger = logging.getLogger(__name__)


async def fetch_mask_sum(
    exchange: BlobExchange,
    connections: Sequence[Connection | None],
    terms: Sequence[SumTerms],
    own_term_indices: Mapping[int, int],
) -> Residues:
    """`connections` and `terms` are per unmasker. Raises RefusalError.

    The result is less the masked updates in `own_term_indices`, which maps an unmasker's index to its term.
    """
    total = np.zeros(sum(terms[0].sizes), np.uint32)
    available = {index: connection for index, connection in enumerate(connections) if connection}
    missing_shares = set(range(UNMASKER_COUNT))
    missing_terms = dict(own_term_indices)

    async def add_shares(index: int, shares: list[int]) -> None:
        connection = available[index]
        first_share = list_seed_indices(index)[0]
        request = SumMasks(
            terms[index], [0 if share == first_share else 1 for share in shares], missing_terms.get(index)
        )
        try:
            digest = (await connection.call_peer(request, MaskSum)).digest
            transfer = exchange.start_transfer(
                digest, total.nbytes, [Source(connection, None)], Priority.MERGE
            )
            np.add(total, np.frombuffer(await transfer.wait_for_data(), "<u4"), out=total)
            missing_shares.difference_update(shares)
            missing_terms.pop(index, None)
        except (ConnectionError, RefusalError) as error:
            logger.info("the unmasker %s failed: %s", connection.identity.name, error)
            del available[index]

    while assignment := assign_shares(missing_shares, list(available)):
        await asyncio.gather(*(add_shares(*item) for item in assignment.items()))
    if missing_shares:
        raise RefusalError("unmasking_failed", "two of the round's three unmaskers failed")
    if missing_terms:
        raise RefusalError("unmasking_failed", "an unmasker failed whose answer had to contain its update")
    return total
