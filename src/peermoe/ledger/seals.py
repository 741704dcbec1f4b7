"""The rules under which masked contributions are sealed into a batch, whose sum alone is ever opened.

A contribution enters one batch for good, so no two opened sums overlap. See journal/sealed-batches.md.
"""

import math
from collections.abc import Mapping
from functools import lru_cache
from operator import attrgetter
from typing import Final

from peermoe.ledger.pending import Pending
from peermoe.ledger.records import BatchSealed, KeyShareAssigned, Masking, VersionCommitted
from peermoe.masking.batches import is_batch_concealing
from peermoe.model.aggregation import MIN_TERM_COUNT, SHARE_COUNT

# From this many trainers on, a batch is planned with spare authors, so that a pause rarely stalls it.
_LARGE_NETWORK_TRAINER_COUNT: Final = 40
_SPARE_AUTHOR_COUNT: Final = 2
# Every merged contribution has a positive coefficient.
MIN_COEFFICIENT: Final = 1e-30
_MAX_UNIT_EXPONENT: Final = 200
_get_unit = attrgetter("record.masking.unit")


def get_min_author_count(trainer_count: int) -> int:
    """Return how many clinics must train a lineage in a round before any of them is assigned to it."""
    return MIN_TERM_COUNT + _SPARE_AUTHOR_COUNT * (trainer_count >= _LARGE_NETWORK_TRAINER_COUNT)


def compute_batch_coefficients(batch: BatchSealed, pending: Mapping[str, Pending]) -> dict[str, float]:
    """Units are powers of two, so each coefficient is exact."""
    identities, sum_unit = batch.contribution_ids, batch.unit
    units = map(_get_unit, map(pending.__getitem__, identities))
    return {
        identity: multiplier * sum_unit / unit if multiplier else MIN_COEFFICIENT
        for identity, multiplier, unit in zip(identities, batch.multipliers, units, strict=True)
    }


def blocks_fold(pending: Mapping[str, Pending], generation: int) -> bool:
    """Whether an unsealed contribution needs further authors on the bases of `generation`."""
    return any(
        item.record.masking and not item.batch and item.masking.generation == generation
        for item in pending.values()
    )


def describe_masking_violation(masking: Masking | None, author: str, is_external: bool) -> str:
    """Return the rule that a new contribution's `masking` breaks, or an empty string."""
    if masking is None:
        return ""
    if is_external or author in masking.key_holders:
        return f"key_holders is {masking.key_holders}; expected peers of a trainer"
    return _describe_malformed_masking(masking)


@lru_cache(maxsize=1 << 13)
def _describe_malformed_masking(masking: Masking) -> str:
    """A group's contributions share a few values."""
    if len(set(masking.key_holders)) < len(masking.key_holders):
        return f"key_holders is {masking.key_holders}; expected distinct peers"
    mantissa, exponent = math.frexp(masking.unit)
    if mantissa != 0.5 or abs(exponent) > _MAX_UNIT_EXPONENT:
        return f"unit is {masking.unit}; expected a power of two within 2^+-{_MAX_UNIT_EXPONENT}"
    return ""


def describe_seal_violation(record: BatchSealed, pending: Mapping[str, Pending]) -> str:
    """Return the rule that `record` breaks, or an empty string."""
    identities = record.contribution_ids
    if not len(set(identities)) == len(identities) == len(record.multipliers):
        return "each contribution must be listed once, with one multiplier"
    if not pending.keys() >= set(identities):
        return "a contribution is not saved and unmerged"
    terms = [pending[identity] for identity in identities]
    generations = {masking.generation if (masking := term.record.masking) else None for term in terms}
    if None in generations or any(map(attrgetter("batch"), terms)):
        return "a contribution is unmasked or already sealed"
    if len(generations) > 1:
        return "the contributions have different bases"
    if not all(0 < value <= 1 for value in compute_batch_coefficients(record, pending).values()):
        return "bad coefficient"
    is_concealing = is_batch_concealing([term.record.clinic for term in terms], record.multipliers)
    return "" if is_concealing else "a batch needs three clinics of comparable weight"


def describe_merge_violation(
    record: VersionCommitted, pending: Mapping[str, Pending], batches: Mapping[int, BatchSealed]
) -> str:
    """Return the rule that the coefficients of a merge of saved contributions break, or an empty string."""
    coefficients = {entry.contribution_id: entry.coefficient for entry in record.contributions}
    for sequence in {term.batch for term in map(pending.__getitem__, coefficients) if term.record.masking}:
        if sequence not in batches:
            return "a masked contribution is merged without a batch"
        for identity, coefficient in compute_batch_coefficients(batches[sequence], pending).items():
            if coefficients.pop(identity, None) != coefficient:
                return f"batch {sequence} is merged in part, or with other multipliers"
    return "" if all(0 < value <= 1 for value in coefficients.values()) else "bad coefficient"


def describe_share_violation(record: KeyShareAssigned, pending: Mapping[str, Pending]) -> str:
    """Two different key shares contain all three seeds."""
    term = pending.get(record.contribution_id)
    if term is None or not term.record.masking:
        return "the contribution is not masked and unmerged"
    if record.clinic == term.record.clinic or record.clinic in term.list_share_indices():
        return "the clinic is the author, or already has a key share"
    return "" if 0 <= record.share_index < SHARE_COUNT else "bad share index"
