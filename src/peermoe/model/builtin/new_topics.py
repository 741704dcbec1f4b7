"""Gives a topic that appears after the gate is fitted an expert of its own. Other notes keep their routes.

Without one, its notes scatter over experts whose biases belong to other topics. See journal/gate.md.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import normalise_rows
from peermoe.model.builtin.gate import compute_word_vectors
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.protocol import Tensors, Vector

# A word is new if it is this many times as frequent as when it got its vector, and this common.
_MIN_GROWTH: Final = 5.0
_MIN_COUNT: Final = 8
_MIN_FREQUENCY: Final = 0.0005
# New words are ignored until they occur this often per note in all.
_MIN_TOTAL_FREQUENCY: Final = 0.005
# A shorter vector, relative to a typical topic word's, is boilerplate.
_MIN_RELATIVE_LENGTH: Final = 0.15
# A new topic's words must outweigh the known words of its notes.
_NEW_RELATIVE_LENGTH: Final = 2.0
_MIN_TOPIC_COSINE: Final = 0.5
_MAX_TOPIC_COUNT: Final = 6


def find_new_words(shared: Tensors, word_counts: Vector) -> NDArray[np.intp]:
    """Return the buckets of the new words, or none if they are too few. `word_counts[0]` counts the notes."""
    note_count = max(float(word_counts[0]), 1)
    limits = np.maximum(_MIN_GROWTH * shared["word_frequencies"], _MIN_FREQUENCY) * note_count
    buckets = np.flatnonzero(word_counts >= np.maximum(limits, _MIN_COUNT))
    return buckets if word_counts[buckets].sum() >= _MIN_TOTAL_FREQUENCY * note_count else buckets[:0]


def add_topics(shared: Tensors, context_sums: Vector, word_counts: Vector) -> dict[str, Vector]:
    """Cluster the new words, and move the prototypes of the least used experts to the clusters.

    Returns no prototypes if no cluster has more notes than the least used expert.
    """
    buckets = find_new_words(shared, word_counts)
    frequencies = shared["word_frequencies"].copy()
    frequencies[buckets] = word_counts[buckets] / max(float(word_counts[0]), 1)
    vectors = compute_word_vectors(context_sums, word_counts)
    lengths = np.linalg.norm(vectors, axis=0)
    buckets = buckets[
        lengths[buckets] >= _MIN_RELATIVE_LENGTH * _measure_typical_length(vectors, word_counts)
    ]
    directions, masses = normalise_rows(vectors.T[buckets]), (word_counts * lengths)[buckets]
    prototypes, experts, is_free = shared["prototypes"].copy(), [], np.ones(len(buckets), bool)
    # `word_counts` covers a sample of a large clinic's notes.
    note_counts = shared["note_counts"] * word_counts[0] / max(shared["note_counts"][GENERAL_EXPERT], 1)
    for expert in [e for e in np.argsort(note_counts) if e != GENERAL_EXPERT][:_MAX_TOPIC_COUNT]:
        if not is_free.any():
            break
        neighbours = (directions @ directions.T >= _MIN_TOPIC_COSINE) & is_free & is_free[:, None]
        members = neighbours[(neighbours @ masses).argmax()]
        if word_counts[buckets[members]].sum() <= note_counts[expert]:
            break
        prototypes[expert] = normalise_rows(((masses * members) @ directions)[None])[0]
        experts.append(expert)
        is_free &= ~members
    if not experts:
        return {"word_frequencies": frequencies}
    word_vectors = shared["word_vectors"].copy()
    length = _NEW_RELATIVE_LENGTH * _measure_typical_length(word_vectors, shared["word_frequencies"])
    nearest = np.array(experts)[(directions @ prototypes[experts].T).argmax(axis=1)]
    word_vectors[:, buckets] = length * prototypes[nearest].T
    return {"word_frequencies": frequencies, "word_vectors": word_vectors, "prototypes": prototypes}


def _measure_typical_length(vectors: Vector, counts: Vector) -> float:
    """Return the mean length of the vectors, each weighted by how much it contributes to notes."""
    lengths = np.linalg.norm(vectors, axis=0)
    return float(np.square(lengths) @ counts / (lengths @ counts + 1e-20))
