"""Masks for shared updates, and the rules under which their weighted sum is disclosed. No I/O.

A clinic adds three AES-CTR streams, the shares, to its update modulo 2^32. Unmasker `i` receives the seeds of
shares `i` and `i + 1`. Any two unmaskers can therefore cancel the masks of a sum, but one alone knows nothing
about an update. Any two pairs have an unmasker in common, which answers for one set of terms in a round, so
no two sums of a round can be subtracted. See journal/secure-aggregation.md.

The sum of each share's masks also has a dither, so that the coordinator never obtains an exact sum.
"""

import hashlib
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Annotated, Final

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from peermoe.errors import RefusalError
from peermoe.model.aggregation import (
    SEED_BYTES,
    SHARE_COUNT,
    Residues,
    add_terms,
    create_dither,
    derive_dither_seeds,
    is_sum_concealing,
)

UNMASKER_COUNT: Final = SHARE_COUNT
KEY_BYTES: Final = 32

# The seed of a share's mask, then that of its dither.
_SHARE_BYTES: Final = 2 * SEED_BYTES
# The sender's ephemeral public key, two shares, and the authentication tag.
_ENVELOPE_BYTES: Final = KEY_BYTES + 2 * _SHARE_BYTES + 16
# Every AES-GCM key encrypts one message.
_NONCE: Final = bytes(12)

PublicKey = Annotated[bytes, msgspec.Meta(min_length=KEY_BYTES, max_length=KEY_BYTES)]
Envelope = Annotated[bytes, msgspec.Meta(min_length=_ENVELOPE_BYTES, max_length=_ENVELOPE_BYTES)]


class SumTerms(msgspec.Struct, frozen=True, array_like=True):
    """The sum for which one unmasker is asked: one envelope, and one row of `multipliers`, per update."""

    round: int
    envelopes: list[Envelope]
    # Per tensor, its element count.
    sizes: list[Annotated[int, msgspec.Meta(ge=0)]]
    multipliers: list[list[Annotated[int, msgspec.Meta(ge=0, lt=2**32)]]]


def list_shares(unmasker_index: int) -> tuple[int, int]:
    return unmasker_index, (unmasker_index + 1) % UNMASKER_COUNT


def assign_shares(missing_shares: Collection[int], unmasker_indices: Sequence[int]) -> dict[int, list[int]]:
    """Return the shares to request of each unmasker, or {} if they cannot cover all."""
    assignment: dict[int, list[int]] = {}
    for share in sorted(missing_shares):
        index = next((index for index in unmasker_indices if share in list_shares(index)), None)
        if index is None:
            return {}
        assignment.setdefault(index, []).append(share)
    return assignment


def mask_values(
    values: Residues,
    round_number: int,
    unmasking_keys: Sequence[bytes],
    get_random_bytes: Callable[[int], bytes],
) -> tuple[Residues, list[bytes]]:
    """Return the masked values, and each unmasker's envelope. Raises ValueError for unusable keys."""
    if not len(unmasking_keys) == len(set(unmasking_keys)) == UNMASKER_COUNT:
        raise ValueError(
            f"expected {UNMASKER_COUNT} distinct unmasking keys, found {len(set(unmasking_keys))}"
        )
    seeds = [get_random_bytes(SEED_BYTES) for _ in range(SHARE_COUNT)]
    dither_seeds = derive_dither_seeds(values, round_number)
    private_key = X25519PrivateKey.from_private_bytes(get_random_bytes(KEY_BYTES))
    public_key = private_key.public_key().public_bytes_raw()
    envelopes = []
    for index, unmasking_key in enumerate(unmasking_keys):
        cipher = _derive_cipher(private_key, unmasking_key, public_key + unmasking_key, round_number)
        content = b"".join(seeds[share] + dither_seeds[share] for share in list_shares(index))
        envelopes.append(public_key + cipher.encrypt(_NONCE, content, None))
    return values + _expand_seeds(seeds, bytes(values.nbytes)), envelopes


class Unmasker:
    """Its key exists only in memory, so after a restart it cannot answer for the same round again."""

    def __init__(self, private_bytes: bytes, max_element_count: int) -> None:
        self._private_key = X25519PrivateKey.from_private_bytes(private_bytes)
        self.public_key = self._private_key.public_key().public_bytes_raw()
        self._max_element_count = max_element_count
        self._answered_round = 0
        self._answered_hash = b""

    def sum_masks(self, terms: SumTerms, seed_indices: Collection[int]) -> Residues:
        """Return the dithered weighted sum of every envelope's shares at `seed_indices` (0, 1 or both).

        Not thread-safe. Raises RefusalError unless `terms` are the first, or the same, of the latest round.
        """
        terms_hash = hashlib.sha256(msgspec.msgpack.encode(terms)).digest()
        if terms.round <= self._answered_round and terms_hash != self._answered_hash:
            raise RefusalError("forbidden", f"another sum was disclosed in round {self._answered_round}")
        is_well_formed = (
            len(terms.multipliers) == len(terms.envelopes) == len(set(terms.envelopes))
            and all(len(row) == len(terms.sizes) for row in terms.multipliers)
            and 0 < sum(terms.sizes) <= self._max_element_count
        )
        if not (is_well_formed and is_sum_concealing(multipliers := np.array(terms.multipliers, np.uint32))):
            raise RefusalError("forbidden", "a sum needs three distinct updates of comparable weight")
        seed_pairs = [self._open_envelope(envelope, terms.round) for envelope in terms.envelopes]
        self._answered_round, self._answered_hash = terms.round, terms_hash
        zeros = bytes(4 * sum(terms.sizes))

        def iterate_masks() -> Iterator[Residues]:
            for seeds in seed_pairs:
                yield _expand_seeds([seeds[index][:SEED_BYTES] for index in seed_indices], zeros)

        total = add_terms(terms.sizes, multipliers, iterate_masks())
        for index in seed_indices:
            dither_seeds = (seeds[index][SEED_BYTES:] for seeds in seed_pairs)
            total += create_dither(terms.sizes, multipliers, dither_seeds)
        return total

    def _open_envelope(self, envelope: bytes, round_number: int) -> tuple[bytes, bytes]:
        sender_key = envelope[:KEY_BYTES]
        try:
            cipher = _derive_cipher(self._private_key, sender_key, sender_key + self.public_key, round_number)
            content = cipher.decrypt(_NONCE, envelope[KEY_BYTES:], None)
        except (InvalidTag, ValueError) as error:
            message = f"an envelope is not for this process and round {round_number}"
            raise RefusalError("invalid_envelope", message) from error
        return content[:_SHARE_BYTES], content[_SHARE_BYTES:]


def _derive_cipher(
    private_key: X25519PrivateKey, peer_key: bytes, both_keys: bytes, round_number: int
) -> AESGCM:
    secret = private_key.exchange(X25519PublicKey.from_public_bytes(peer_key))
    info = b"peermoe mask seeds 1" + both_keys + str(round_number).encode()
    return AESGCM(HKDF(SHA256(), KEY_BYTES, None, info).derive(secret))


def _expand_seeds(seeds: Sequence[bytes], zeros: bytes) -> Residues:
    total = np.zeros(len(zeros) // 4, np.uint32)
    for seed in seeds:
        encryptor = Cipher(algorithms.AES(seed), modes.CTR(bytes(16))).encryptor()
        total += np.frombuffer(encryptor.update(zeros), "<u4")
    return total
