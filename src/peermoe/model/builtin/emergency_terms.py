"""Finds the affirmed emergency terms in a batch's features."""

import functools
from collections.abc import Iterator

import numpy as np

from peermoe.model.builtin.features import Hashes, ParsedFeatures, extract_features, find_members
from peermoe.model.builtin.spec import Options
from peermoe.text.emergency_list import EMERGENCY_TERMS
from peermoe.text.negation import AMBIGUOUS


@functools.cache
def _index_terms() -> tuple[Hashes, dict[int, dict[str, list[int]]]]:
    """Return the first words' sorted hashes, and each one's terms. A hash includes the polarity."""
    index: dict[int, dict[str, list[int]]] = {}
    features = extract_features(EMERGENCY_TERMS, Options())
    rows = np.split(features.word_terms[:, 0], features.words.offsets[1:-1])
    for term, row in zip(EMERGENCY_TERMS, rows, strict=True):
        index.setdefault(int(row[1]), {})[term] = row[1:].tolist()
    return np.array(sorted(index), np.uint32), index


@functools.cache
def hash_emergency_term(term: str) -> tuple[Hashes, Hashes]:
    """Return the terms of its words, stems and bigrams, and those of its words' ambiguous forms."""
    features = extract_features([term], Options())
    return features.terms.hashes[1:], features.ambiguous_terms[1:]


def find_emergency_terms(features: ParsedFeatures) -> Iterator[tuple[int, str, bool]]:
    """Yield the row and the spelling of each occurrence, and whether a negation may cover it."""
    (first_words, terms), words = _index_terms(), features.word_terms[:, 0]
    starts = find_members(words, first_words).nonzero()[0]
    rows = features.words.offsets.searchsorted(starts, "right") - 1
    for row, start in zip(rows.tolist(), starts.tolist(), strict=True):
        for term, hashes in terms[int(words[start])].items():
            if words[start : (stop := start + len(hashes))].tolist() == hashes:
                yield row, term, bool(features.polarities[stop - 1] & AMBIGUOUS)
