"""Finds the affirmed emergency terms in a batch's features."""

import functools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from peermoe.model.builtin.features import Features, Hashes, combine_hashes, extract_features
from peermoe.model.builtin.spec import Options
from peermoe.model.emergency_list import EMERGENCY_TERMS


class _TermIndex(NamedTuple):
    # The sorted hashes of the terms' first words. A hash includes the polarity.
    first_words: Hashes
    # the hash of a first word -> each of its terms -> the hash of each word
    terms: dict[int, dict[str, list[int]]]
    # term -> the hashes of its words, stems and bigrams
    all_hashes: dict[str, Hashes]


@functools.cache
def _index_terms() -> _TermIndex:
    index: dict[int, dict[str, list[int]]] = {}
    terms, all_hashes = EMERGENCY_TERMS, {}
    features = extract_features(terms, Options())
    for term, row in zip(terms, np.split(features.word_terms, features.words.offsets[1:-1]), strict=True):
        words, stems = row[1:].T
        index.setdefault(int(words[0]), {})[term] = words.tolist()
        all_hashes[term] = np.concatenate([words, stems, combine_hashes(stems[:-1], stems[1:])])
    return _TermIndex(np.array(sorted(index), np.uint32), index, all_hashes)


def get_term_hashes(term: str) -> Hashes:
    return _index_terms().all_hashes[term]


def find_emergency_terms(features: Features) -> Iterator[tuple[int, str]]:
    """Yield the row and the spelling of each occurrence."""
    (first_words, terms, _), words = _index_terms(), features.word_terms[:, 0]
    starts = np.flatnonzero(first_words.take(first_words.searchsorted(words), mode="clip") == words)
    rows = np.searchsorted(features.words.offsets, starts, "right") - 1
    for row, start in zip(rows.tolist(), starts.tolist(), strict=True):
        for term, hashes in terms[int(words[start])].items():
            if words[start : start + len(hashes)].tolist() == hashes:
                yield row, term
