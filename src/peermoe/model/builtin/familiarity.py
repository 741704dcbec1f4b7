"""Detects texts that are unlike the network's notes, from the term frequencies in the shared parts.

The two frequency tables hash terms independently, so they form a count-min sketch. A word is known if its
estimate exceeds what collisions give a random word. See journal/abstention.md.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import Features, compute_buckets, extract_features
from peermoe.model.builtin.spec import GENERAL_EXPERT, Options
from peermoe.model.protocol import Tensors

# Any English text has these words, so finding them in the network's notes is no evidence of familiarity.
_FUNCTION_WORDS: Final = """a about after all am an and any are as at back be been before but by can could did
do does for from get had has have how i if in is it me my need new no not of on one or our out should so still
that the there this to up was we were what when where which why will with would you your"""
_FUNCTION_HASHES: Final = np.unique(extract_features([_FUNCTION_WORDS], Options()).words.hashes)
# The share of random words that collisions may make known.
_COLLISION_RATE: Final = 0.035
# The share of a foreign text's words that are assumed to be known anyway.
_FOREIGN_KNOWN_RATE: Final = 0.25
# Bounds on the estimated share of unknown words. New words come in phrases, and new clinics bring more.
_UNKNOWN_RATE_RANGE: Final = (0.17, 0.5)
# The network's own notes are expected to fail either test with at most this probability.
_FALSE_ALARM_RATE: Final = 0.01
# A note of a third of the mean length, at three terms a word, must still pass.
_TERMS_PER_SHORT_NOTE_WORD: Final = 9


class FamiliarityTest:
    """A likelihood-ratio test on how many of a text's words are known, calibrated to one shared version."""

    def __init__(self, shared: Tensors) -> None:
        self._tables = shared["linear_frequencies"], shared["expert_frequencies"]
        # The estimate is the minimum of four buckets: two tables, for the word and for its stem.
        self._min_frequency = min(
            float(np.quantile(table[1:], 1 - _COLLISION_RATE**0.25)) for table in self._tables
        )
        # Good-Turing: terms seen once are about as frequent as terms never seen.
        single_frequency = 1.5 / max(float(shared["note_counts"][GENERAL_EXPERT]), 1)
        frequencies = self._tables[0][1:]
        term_count = max(float(frequencies.sum()), 1e-9)
        rare_count = float(frequencies[frequencies <= self._min_frequency + single_frequency].sum())
        unknown_rate = float(np.clip(rare_count / term_count, *_UNKNOWN_RATE_RANGE))
        self._known_score = math.log((1 - unknown_rate) / _FOREIGN_KNOWN_RATE)
        self._unknown_score = math.log(unknown_rate / (1 - _FOREIGN_KNOWN_RATE))
        # Short complaints often consist of new words only, and still deserve the prior.
        self._requires_known_word = (
            unknown_rate ** (term_count / _TERMS_PER_SHORT_NOTE_WORD) < _FALSE_ALARM_RATE
        )

    def detect_unfamiliar_texts(self, features: Features) -> NDArray[np.bool_]:
        estimates = np.minimum(
            *(
                table[compute_buckets(features.word_terms, len(table), shift)]
                for table, shift in zip(self._tables, (0, 16), strict=True)
            )
        ).min(axis=1)
        hashes, starts = features.words.hashes, features.words.offsets[:-1]
        is_unknown = (estimates <= self._min_frequency) & (hashes != 0)
        positions = np.searchsorted(_FUNCTION_HASHES, hashes)
        is_known = ~is_unknown & (_FUNCTION_HASHES.take(positions, mode="clip") != hashes)
        known_counts = np.add.reduceat(is_known, starts, dtype=np.intp)
        unknown_counts = np.add.reduceat(is_unknown, starts, dtype=np.intp)
        scores = self._known_score * known_counts + self._unknown_score * unknown_counts
        is_unfamiliar: NDArray[np.bool_] = scores < math.log(_FALSE_ALARM_RATE)
        is_unfamiliar |= self._requires_known_word & (known_counts == 0)
        return is_unfamiliar
