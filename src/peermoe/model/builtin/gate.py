"""The gate: spherical k-means over sums of word vectors, both fitted across clinics.

A word's vector is the mean sketch of the other phrases in the notes that contain it. Synonyms get similar
vectors, and boilerplate, which predicts nothing about the rest of a note, gets a vector near zero.
"""

from typing import Final

import numpy as np

from peermoe.model.builtin.features import HashRows, Indices, normalise_rows
from peermoe.model.builtin.randomness import create_uniform_array
from peermoe.model.builtin.solver import SparseDesign
from peermoe.model.builtin.spec import EXPERT_COUNT
from peermoe.model.protocol import Tensors, Vector

# A word with this many occurrences has its vector halved, since the mean of a few contexts is noise.
_SHRINKAGE_COUNT: Final = 6.0
# Words are weighted by this power of their inverse document frequency, both as contexts and in a note's
# vector. Otherwise the words of one writing style, which predict each other well, form clusters.
_IDF_POWER: Final = 1.5
# A direction this close to a prototype does not seed another one.
_MAX_SEED_COSINE: Final = 0.95
# The weights of a word's own phrase and of the label in its context. The other phrases have weight 1.
_OWN_PHRASE_WEIGHT: Final = 0.1
_LABEL_WEIGHT: Final = 0.4
_CELL_BIT_COUNT: Final = 3
CELL_COUNT: Final = EXPERT_COUNT << _CELL_BIT_COUNT


def _create_word_design(words: HashRows, bucket_count: int) -> SparseDesign:
    return SparseDesign(words.get_buckets(bucket_count), words.offsets, bucket_count)


def _compute_word_weights(counts: Vector) -> Vector:
    """`counts[0]` is the count of the bias, and therefore of the notes."""
    weights: Vector = np.log((counts[0] + 1) / (np.minimum(counts, counts[0]) + 1)) ** _IDF_POWER
    return weights


def count_words(words: HashRows, shared: Tensors) -> Vector:
    return _create_word_design(words, shared["word_vectors"].shape[1]).count_columns()


def compute_gate_inputs(words: HashRows, shared: Tensors) -> Vector:
    """Return one unit vector per note, or zero if it has no known word."""
    vectors = shared["word_vectors"]
    return normalise_rows(_create_word_design(words, vectors.shape[1]).multiply_weights(vectors).T)


def route_notes(words: HashRows, shared: Tensors) -> Indices:
    """Prototype 0 is zero, so a note that resembles no prototype reads only the general expert."""
    routes: Indices = (compute_gate_inputs(words, shared) @ shared["prototypes"].T).argmax(axis=1)
    return routes


def find_second_routes(words: HashRows, shared: Tensors) -> Indices:
    scores = compute_gate_inputs(words, shared) @ shared["prototypes"].T
    scores[np.arange(len(scores)), scores.argmax(axis=1)] = 0
    routes: Indices = scores.argmax(axis=1)
    return routes


def sum_by_route(values: Vector, routes: Indices) -> Vector:
    """Return the sum of the rows of `values` for each expert."""
    sums: Vector = (routes == np.arange(EXPERT_COUNT)[:, None]).astype(np.float32) @ values
    return sums


def sum_word_contexts(words: HashRows, phrase_starts: Indices, labels: Indices, shared: Tensors) -> Vector:
    """Return the sum of each word's contexts in one clinic's notes."""
    dimension, bucket_count = shared["word_vectors"].shape
    notes = _create_word_design(words, bucket_count)
    phrases = SparseDesign(notes.columns, np.append(phrase_starts, len(notes.columns)), notes.column_count)
    note_indices = np.searchsorted(notes.offsets, phrase_starts, side="right") - 1
    counts = notes.count_columns()
    sketches = create_uniform_array((dimension, notes.column_count), "words")
    sketches *= _compute_word_weights(counts)
    own = phrases.multiply_weights(sketches)
    others = notes.multiply_weights(sketches)[:, note_indices] - own
    label_sketches = normalise_rows(create_uniform_array((len(shared["linear"]), dimension), "labels"))
    # The word's own phrase and the label keep the vectors useful when notes have a single phrase.
    contexts = normalise_rows(others.T)
    contexts += _OWN_PHRASE_WEIGHT * normalise_rows(own.T)
    contexts += _LABEL_WEIGHT * label_sketches[labels[note_indices]]
    # Centring within the clinic removes its writing style.
    contexts -= np.average(contexts, axis=0, weights=np.diff(phrases.offsets))
    return phrases.multiply_residuals(contexts.T)


def sum_by_cell(words: HashRows, shared: Tensors) -> Vector:
    """Return the sum of the gate inputs in each cell: a prototype's notes, divided by random hyperplanes.

    The coordinator sees only sums over clinics. The cells let it find a prototype that covers two topics.
    """
    inputs, prototypes = compute_gate_inputs(words, shared), shared["prototypes"]
    scores = inputs @ prototypes.T
    routes = scores.argmax(axis=1)
    residuals = inputs - scores.max(axis=1, keepdims=True) * prototypes[routes]
    normals = create_uniform_array(
        (inputs.shape[1], _CELL_BIT_COUNT), "cells", int(shared["update_count"][0])
    )
    cells = (routes << _CELL_BIT_COUNT) + (residuals @ normals > 0) @ (1 << np.arange(_CELL_BIT_COUNT))
    sums = np.zeros((CELL_COUNT, inputs.shape[1]), np.float32)
    np.add.at(sums, cells, inputs)
    return sums


def compute_word_vectors(context_sums: Vector, counts: Vector) -> Vector:
    vectors = context_sums / (counts + _SHRINKAGE_COUNT)
    vectors[:, 0] = 0
    # Whitening keeps the commonest topic from dominating every cosine.
    variances, axes = np.linalg.eigh((vectors * counts) @ vectors.T)
    vectors = (axes / np.sqrt(variances + 0.05 * variances[-1] + 1e-20)).T @ vectors
    # Squaring the lengths suppresses boilerplate further.
    vectors *= np.linalg.norm(vectors, axis=0) * _compute_word_weights(counts)
    return np.asarray(vectors / (np.abs(vectors).max() + 1e-20), np.float32)


def fit_prototypes(prototypes: Vector, sums: Vector, generator: np.random.Generator) -> Vector:
    """Run k-means from `prototypes` over the directions of `sums`. Unused prototypes are reseeded."""
    sums = sums[sums.any(axis=1)]
    weights = np.linalg.norm(sums, axis=1)
    points = normalise_rows(sums.copy())
    result = prototypes.copy()
    if not len(points):
        return result
    similarities = points @ result.T
    is_used = np.bincount(similarities.argmax(axis=1), minlength=EXPERT_COUNT) > 0
    nearest = similarities.max(axis=1)
    for expert in np.flatnonzero(~is_used[1:]) + 1:
        # Greedy k-means++: of several sampled points, take the one that gains the most similarity.
        masses = (weights * np.square(1 - nearest) * (nearest < _MAX_SEED_COSINE)).astype(np.float64)
        if not masses.any():
            break
        candidates = generator.choice(len(points), 16, p=masses / masses.sum())
        improved = np.maximum(points[candidates] @ points.T, nearest)
        best = (improved @ weights).argmax()
        result[expert], nearest = points[candidates[best]], improved[best]
    for _ in range(4):
        routes = (points @ result[1:].T).argmax(axis=1) + 1
        totals = normalise_rows(sum_by_route(sums, routes))
        result = np.where(totals.any(axis=1, keepdims=True), totals, result)
    return result
