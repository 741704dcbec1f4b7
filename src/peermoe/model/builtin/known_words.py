"""A Bloom filter of the terms that the network has trained. See journal/note-reading.md.

Hash collisions give an unseen term the weights and the frequency of a trained one. Clinics therefore mark the
terms that two of their notes have. Of the bigrams, which would saturate the filter, only few are marked.

Each shared update rewrites one part of the filter, with a hash function of its own. A part keeps its previous
generation too, so that a clinic's absence removes none of its terms.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import Hashes, combine_hashes
from peermoe.model.builtin.spec import KNOWN_WORDS, KNOWN_WORDS_SHAPE
from peermoe.model.protocol import Tensors, Vector

_GENERATION_COUNT, PART_COUNT, _ELEMENT_COUNT = KNOWN_WORDS_SHAPE
# A float32 holds 24 bits exactly.
_BIT_VALUES: Final = 1 << np.arange(24, dtype=np.uint32)
# That of a narrow part. From revision 3, a part is stored four times as wide.
PART_LENGTH: Final = len(_BIT_VALUES) * _ELEMENT_COUNT
_MAX_SPARSE_SHARE: Final = 0.5
# With this share of set bits, six parts confirm 0.4% of the unseen terms.
_MAX_NARROW_SHARE: Final = 0.4
# The earlier updates also fit the gate. With wide marks, they would exceed the first, which sizes the grant.
_MIN_WIDE_UPDATE_COUNT: Final = 4
# A dense filter confirms many an unseen key, so a term on which a mild label depends has several.
_DECISIVE_SALTS: Final = np.arange(PART_COUNT, PART_COUNT + 3, dtype=np.uint32)


def list_decisive_keys(terms: Hashes) -> Hashes:
    return combine_hashes(terms[:, None], _DECISIVE_SALTS).ravel()


def _compute_buckets(terms: Hashes, parts: Hashes, length: int) -> Hashes:
    hashes = combine_hashes(terms, parts)
    # NumPy vectorises the division by a constant, but not the remainder.
    return hashes - hashes // length * length


def resize_filter(bits: Vector, element_count: int) -> Vector:
    """Return `bits` with `element_count` in each part. A bucket is a remainder, so no term is lost."""
    folds = bits.astype(np.uint32).reshape(*bits.shape[:-1], -1, min(element_count, bits.shape[-1]))
    folded = np.bitwise_or.reduce(folds, axis=-2)
    return np.tile(folded, element_count // folded.shape[-1]).astype(np.float32)


def _measure_narrow_fill(shared: Tensors) -> float:
    """Return the share of set bits in the fullest part, as if it had only `PART_LENGTH` bits."""
    parts = np.bitwise_or.reduce(resize_filter(shared[KNOWN_WORDS], _ELEMENT_COUNT).astype(np.uint32))
    return float(np.bitwise_count(parts).sum(axis=1).max() / PART_LENGTH)


def count_marks(shared: Tensors) -> int:
    """Return the length of the next update's marks. Only a large vocabulary needs a part's whole width."""
    is_wide = (
        shared["update_count"][0] >= _MIN_WIDE_UPDATE_COUNT
        and _measure_narrow_fill(shared) > _MAX_NARROW_SHARE
    )
    return shared[KNOWN_WORDS].shape[2] * len(_BIT_VALUES) if is_wide else PART_LENGTH


def mark_terms(terms: Hashes, shared: Tensors) -> Vector:
    """Return a clinic's term of the sum for this round's part."""
    marks = np.zeros(count_marks(shared), np.float32)
    marks[_compute_buckets(terms, shared["update_count"].astype(np.uint32) % PART_COUNT, len(marks))] = 1
    return marks


def update_filter(shared: Tensors, sums: Tensors) -> Tensors:
    if KNOWN_WORDS not in shared:
        return {}
    # A restart of the schedule follows the network's growth, after which the earlier terms are too few.
    bits, update_count = shared[KNOWN_WORDS].copy(), int(shared["update_count"][0])
    if not update_count:
        bits[:] = 0
    elif KNOWN_WORDS in sums:
        generation, part = divmod(update_count, PART_COUNT)
        elements = (sums[KNOWN_WORDS] > 0).reshape(-1, len(_BIT_VALUES)) @ _BIT_VALUES
        bits[generation % _GENERATION_COUNT, part] = resize_filter(elements, bits.shape[2])
    return {KNOWN_WORDS: bits}


class KnownTerms:
    """The filter of one shared version. If it is empty, or the network has none, it confirms every term."""

    def __init__(self, shared: Tensors) -> None:
        # The newest part comes first.
        self._parts: list[int] = []
        if KNOWN_WORDS in shared:
            packed = np.bitwise_or.reduce(shared[KNOWN_WORDS].astype(np.int64))
            self._bits = bits = (packed[:, :, None] & _BIT_VALUES != 0).reshape(PART_COUNT, -1)
            self._fill = _measure_narrow_fill(shared)
            parts = (int(shared["update_count"][0]) - 1 - np.arange(PART_COUNT)) % PART_COUNT
            self._parts = [part for part in parts.tolist() if bits[part].any()]
            self._salts = np.array(self._parts, np.uint32)[:, None]
            self._offsets = self._salts * bits.shape[1]

    @property
    def is_empty(self) -> bool:
        return not self._parts

    @property
    def is_dense(self) -> bool:
        """Whether the notes have thousands of distinct words, as free prose does."""
        return not self.is_empty and self._fill > _MAX_SPARSE_SHARE

    def confirm_terms(self, terms: Hashes, part_count: int = PART_COUNT) -> NDArray[np.bool_]:
        """Return whether each of `terms` is in the newest `part_count` parts."""
        return np.asarray(self.find_marks(terms, part_count).all(axis=0))

    def find_marks(self, terms: Hashes, part_count: int = PART_COUNT) -> NDArray[np.bool_]:
        """Return the bit of each of `terms` in each of those parts, along a new first axis."""
        if not self._parts:
            return np.ones((1, *terms.shape), bool)
        buckets = _compute_buckets(terms.ravel(), self._salts[:part_count], self._bits.shape[1])
        buckets += self._offsets[:part_count]
        return np.asarray(self._bits.take(buckets).reshape(len(buckets), *terms.shape))
