"""Masks for shared updates, and the rules under which their weighted sum is disclosed. No I/O.

A clinic adds three masks to its update modulo 2^32, and each of three unmaskers receives one share. Any two
pairs of them have an unmasker in common, which answers for one set of terms in a round, so no two sums of a
round can be subtracted. See journal/secure-aggregation.md.

The sum of each seed's masks also has a dither, so that the coordinator never obtains an exact sum.
"""

from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Annotated, Final

import msgspec
import numpy as np

from peermoe.errors import RefusalError
from peermoe.masking.primitives import KEY_BYTES, TAG_BYTES, KeyPair, compute_hash, expand_seed
from peermoe.masking.shares import list_seed_indices
from peermoe.model.aggregation import (
    SEED_BYTES,
    SHARE_COUNT,
    Residues,
    add_terms,
    create_dither,
    derive_dither_seeds,
    is_sum_concealing,
)
from peermoe.model.privacy import PrivacyBudget

UNMASKER_COUNT: Final = SHARE_COUNT

# The seed of a share's mask, then that of its dither.
_SHARE_BYTES: Final = 2 * SEED_BYTES
# The sender's ephemeral public key, two shares, and the authentication tag.
_ENVELOPE_BYTES: Final = KEY_BYTES + 2 * _SHARE_BYTES + TAG_BYTES

Envelope = Annotated[bytes, msgspec.Meta(min_length=_ENVELOPE_BYTES, max_length=_ENVELOPE_BYTES)]


class SumTerms(msgspec.Struct, frozen=True, array_like=True):
    """The sum for which one unmasker is asked: one envelope, and one row of `multipliers`, per update."""

    round: int
    envelopes: list[Envelope]
    # Per tensor, its element count.
    sizes: list[Annotated[int, msgspec.Meta(ge=0)]]
    multipliers: list[list[Annotated[int, msgspec.Meta(ge=0, lt=2**32)]]]


def assign_shares(missing_shares: Collection[int], unmasker_indices: Sequence[int]) -> dict[int, list[int]]:
    """Return the shares to request of each unmasker, or {} if they cannot cover all."""
    assignment: dict[int, list[int]] = {}
    for share in sorted(missing_shares):
        index = next((index for index in unmasker_indices if share in list_seed_indices(index)), None)
        if index is None:
            return {}
        assignment.setdefault(index, []).append(share)
    return assignment


def mask_values(
    values: Residues,
    round_number: int,
    unmasking_keys: Sequence[bytes],
    get_random_bytes: Callable[[int], bytes],
    is_public: bool = False,
) -> tuple[Residues, list[bytes]]:
    """Return the masked values, and each unmasker's envelope. Raises ValueError for unusable keys.

    With `is_public`, no note determines `values`, so their dither has no secret and can be recomputed.
    """
    if not 2 <= len(unmasking_keys) == len(set(unmasking_keys)) <= UNMASKER_COUNT:
        raise ValueError(
            f"expected 2 or {UNMASKER_COUNT} distinct unmasking keys, found {len(set(unmasking_keys))}"
        )
    seeds = [get_random_bytes(SEED_BYTES) for _ in range(SHARE_COUNT)]
    private_key = get_random_bytes(KEY_BYTES)
    dither_seeds = derive_dither_seeds(values, round_number, b"" if is_public else private_key)
    key_pair, context = KeyPair(private_key), _get_context(round_number)
    envelopes = []
    for index, unmasking_key in enumerate(unmasking_keys):
        content = b"".join(seeds[share] + dither_seeds[share] for share in list_seed_indices(index))
        envelopes.append(key_pair.public_key + key_pair.encrypt_content(unmasking_key, context, content))
    return values + _sum_masks(seeds, len(values)), envelopes


class Unmasker:
    """Its key exists only in memory, so after a restart it cannot answer for the same round again."""

    def __init__(
        self, key_pair: KeyPair, max_element_count: int, budget: PrivacyBudget | None = None
    ) -> None:
        self._budget = budget
        self._key_pair = key_pair
        self.public_key = key_pair.public_key
        self._max_element_count = max_element_count
        self._answered_round = 0
        self._answered_hash = b""

    def sum_masks(self, terms: SumTerms, seed_indices: Collection[int]) -> Residues:
        """Return the dithered weighted sum of every envelope's shares at `seed_indices` (0, 1 or both).

        Not thread-safe. Raises RefusalError unless `terms` are the first, or the same, of the latest round.
        """
        terms_hash = compute_hash(b"", msgspec.msgpack.encode(terms))
        if terms.round <= self._answered_round and terms_hash != self._answered_hash:
            raise RefusalError("forbidden", f"another sum was disclosed in round {self._answered_round}")
        is_well_formed = (
            len(terms.multipliers) == len(terms.envelopes) == len(set(terms.envelopes))
            and all(len(row) == len(terms.sizes) for row in terms.multipliers)
            and 0 < sum(terms.sizes) <= self._max_element_count
        )
        if not (is_well_formed and is_sum_concealing(multipliers := np.array(terms.multipliers, np.uint32))):
            raise RefusalError("forbidden", "a sum needs three distinct updates of comparable weight")
        if (budget := self._budget) and (
            len(multipliers) < budget.min_clinic_count
            or (multipliers != 1).any()
            or terms.round > budget.round_count
        ):
            message = (
                f"a private sum needs {budget.min_clinic_count} updates with multipliers of 1, "
                f"in rounds 1 to {budget.round_count}"
            )
            raise RefusalError("forbidden", message)
        seed_pairs = [self._open_envelope(envelope, terms.round) for envelope in terms.envelopes]
        self._answered_round, self._answered_hash = terms.round, terms_hash

        def iterate_masks() -> Iterator[Residues]:
            for seeds in seed_pairs:
                yield _sum_masks([seeds[index][:SEED_BYTES] for index in seed_indices], sum(terms.sizes))

        total = add_terms(terms.sizes, multipliers, iterate_masks())
        for index in seed_indices:
            dither_seeds = (seeds[index][SEED_BYTES:] for seeds in seed_pairs)
            total += create_dither(terms.sizes, multipliers, dither_seeds)
        return total

    def _open_envelope(self, envelope: bytes, round_number: int) -> tuple[bytes, bytes]:
        sender_key, ciphertext = envelope[:KEY_BYTES], envelope[KEY_BYTES:]
        try:
            content = self._key_pair.decrypt_content(sender_key, _get_context(round_number), ciphertext)
        except ValueError as error:
            message = f"an envelope is not for this process and round {round_number}"
            raise RefusalError("invalid_envelope", message) from error
        return content[:_SHARE_BYTES], content[_SHARE_BYTES:]


def _get_context(round_number: int) -> bytes:
    return b"peermoe mask seeds 2 %d" % round_number


def _sum_masks(seeds: Sequence[bytes], length: int) -> Residues:
    total = np.zeros(length, np.uint32)
    for seed in seeds:
        total += np.frombuffer(expand_seed(seed, total.nbytes), "<u4")
    return total
