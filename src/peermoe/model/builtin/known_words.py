"""A Bloom filter of the network's frequent words. See journal/abstention.md.

Stems, bigrams and numbers fill the tables of term frequencies, so collisions make one unknown word in 15 look
frequent there. Clinics therefore confirm those of their words that the tables call frequent. These are few,
whatever the network's size, and the filter shows no word that the tables hide.

Each shared update rewrites one part of the filter, with hash functions of its own. A part keeps its previous
generation too, so that a clinic's absence removes none of its words.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import Hashes, combine_hashes
from peermoe.model.builtin.spec import KNOWN_WORDS, KNOWN_WORDS_SHAPE
from peermoe.model.protocol import Tensors, Vector

_GENERATION_COUNT, _PART_COUNT, _ELEMENT_COUNT = KNOWN_WORDS_SHAPE
PART_LENGTH: Final = 16 * _ELEMENT_COUNT
_HASH_COUNT: Final = 3


def _compute_buckets(words: Hashes, part: int) -> Hashes:
    """Return an array of shape (hash functions, words)."""
    salts = np.arange(part * _HASH_COUNT, (part + 1) * _HASH_COUNT, dtype=np.uint32)
    return combine_hashes(words, salts[:, None]) % np.uint32(PART_LENGTH)


def mark_words(words: Hashes, shared: Tensors) -> Vector:
    """Return a clinic's term of the sum for this round's part."""
    marks = np.zeros(PART_LENGTH, np.float32)
    marks[_compute_buckets(words, int(shared["update_count"][0]) % _PART_COUNT)] = 1
    return marks


def update_filter(shared: Tensors, sums: Tensors) -> Tensors:
    if KNOWN_WORDS not in shared:
        return {}
    # A restart of the schedule follows the network's growth, after which the earlier words are too few.
    bits, update_count = shared[KNOWN_WORDS].copy(), int(shared["update_count"][0])
    if not update_count:
        bits[:] = 0
    elif KNOWN_WORDS in sums:
        generation, part = divmod(update_count, _PART_COUNT)
        bits[generation % _GENERATION_COUNT, part] = np.packbits(sums[KNOWN_WORDS] > 0).view("<u2")
    return {KNOWN_WORDS: bits}


def confirm_words(words: Hashes, shared: Tensors) -> NDArray[np.bool_]:
    """A part that is still empty refuses no word, and neither does a network without the filter."""
    is_confirmed = np.ones(len(words), bool)
    if KNOWN_WORDS not in shared:
        return is_confirmed
    parts = np.bitwise_or.reduce(shared[KNOWN_WORDS].astype("<u2"))
    for part, bits in enumerate(np.unpackbits(parts.view(np.uint8), axis=1)):
        if bits.any():
            is_confirmed &= bits[_compute_buckets(words, part)].all(axis=0)
    return is_confirmed
