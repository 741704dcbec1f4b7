"""The gate: spherical k-means over a sketch of each note's weighted words, fitted across clinics."""

from collections.abc import Iterator
from typing import Final

import numpy as np

from peermoe.model.builtin.features import HashRows, Indices, normalise_rows
from peermoe.model.builtin.spec import EXPERT_COUNT, WORD_BUCKET_COUNT
from peermoe.model.protocol import Tensors, Vector

_CHUNK_LENGTH: Final = 512
_NOTES_PER_LOCAL_CLUSTER: Final = 10
# Words in a smaller fraction of the notes are mostly typos, and are weighted down.
_RARE_WORD_FREQUENCY: Final = 0.002


def count_words(words: HashRows) -> Vector:
    return np.bincount(words.get_buckets(WORD_BUCKET_COUNT), minlength=WORD_BUCKET_COUNT).astype(np.float32)


def compute_word_weights(frequencies: Vector) -> Vector:
    weights: Vector = np.log1p(1 / (frequencies + 1e-6)) * frequencies / (frequencies + _RARE_WORD_FREQUENCY)
    weights[0] = 0
    return weights


def compute_gate_inputs(words: HashRows, word_weights: Vector, dimension: int) -> Vector:
    return words.compute_sketch(dimension, word_weights[words.get_buckets(WORD_BUCKET_COUNT)])


def _iterate_gate_inputs(words: HashRows, shared: Tensors) -> Iterator[tuple[slice, Vector]]:
    for start in range(0, words.row_count, _CHUNK_LENGTH):
        chunk = words.slice_rows(start, start + _CHUNK_LENGTH)
        inputs = compute_gate_inputs(chunk, shared["word_weights"], shared["prototypes"].shape[1])
        yield slice(start, start + _CHUNK_LENGTH), inputs


def route_notes(words: HashRows, shared: Tensors) -> Indices:
    """Prototype 0 is zero, so a note that resembles no prototype reads only the general expert."""
    routes = np.empty(words.row_count, np.intp)
    for rows, inputs in _iterate_gate_inputs(words, shared):
        routes[rows] = (inputs @ shared["prototypes"].T).argmax(axis=1)
    return routes


def sum_by_route(values: Vector, routes: Indices) -> Vector:
    """Return the sum of the rows of `values` for each expert."""
    sums: Vector = (routes == np.arange(EXPERT_COUNT)[:, None]).astype(np.float32) @ values
    return sums


def sum_gate_inputs(words: HashRows, routes: Indices, shared: Tensors) -> Vector:
    sums = np.zeros_like(shared["prototypes"])
    for rows, inputs in _iterate_gate_inputs(words, shared):
        sums += sum_by_route(inputs, routes[rows])
    return sums


def cluster_local_notes(
    words: HashRows, dimension: int, generator: np.random.Generator
) -> tuple[Vector, Indices]:
    """Return cluster sums and assignments that seed the prototypes before any exist."""
    weights = compute_word_weights(count_words(words) / np.float32(words.row_count))
    inputs = compute_gate_inputs(words, weights, dimension)
    cluster_count = min(EXPERT_COUNT, max(1, len(inputs) // _NOTES_PER_LOCAL_CLUSTER))
    sums = np.zeros((EXPERT_COUNT, dimension), np.float32)
    sums[:cluster_count] = inputs[generator.choice(len(inputs), cluster_count, replace=False)]
    for _ in range(3):
        routes = (inputs @ normalise_rows(sums).T).argmax(axis=1)
        sums = sum_by_route(inputs, routes)
    return sums, routes


def fit_prototypes(prototypes: Vector, sums: Vector, generator: np.random.Generator) -> Vector:
    """Run k-means from `prototypes` over the clinics' cluster `sums`. Unused prototypes are reseeded."""
    weights = np.sqrt(np.linalg.norm(sums, axis=1))
    points = normalise_rows(sums.copy())
    result = prototypes.copy()
    if not len(points):
        return result
    similarities = points @ result.T
    is_used = np.bincount(similarities.argmax(axis=1), minlength=EXPERT_COUNT) > 0
    nearest = similarities.max(axis=1)
    for expert in np.flatnonzero(~is_used[1:]) + 1:
        # Greedy k-means++: of several sampled points, take the one that gains the most similarity.
        masses = (weights * np.square(1 - nearest)).astype(np.float64)
        if masses.max() < 1e-4:
            break
        candidates = generator.choice(len(points), 8, p=masses / masses.sum())
        improved = np.maximum(points[candidates] @ points.T, nearest)
        best = (improved @ weights).argmax()
        result[expert], nearest = points[candidates[best]], improved[best]
    for _ in range(4):
        routes = (points @ result[1:].T).argmax(axis=1) + 1
        totals = normalise_rows(sum_by_route(sums, routes))
        result = np.where(totals.any(axis=1, keepdims=True), totals, result)
    return result
