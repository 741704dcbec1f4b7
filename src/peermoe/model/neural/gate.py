"""The gate's second half: each expert's centroid in the embedding space, under a partial whitening.

The built-in gate names the first clusters. The centroids then extend them to wordings that no note has used.
Notes of one expert vary mostly in style and in asides, so the axes of that variance are shrunk, as in linear
discriminant analysis. Subspace iteration finds the axes from sums over clinics, one step per shared update.
"""

from typing import Final

import numpy as np

from peermoe.model.builtin import gate
from peermoe.model.builtin.features import HashRows, Indices, normalise_rows
from peermoe.model.builtin.randomness import create_uniform_array
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.neural.encoder import Embeddings
from peermoe.model.protocol import Shapes, Tensors, Vector

# Up to this shared update the word gate alone assigns notes to centroids, since its prototypes still move.
_WARMUP_UPDATE_COUNT: Final = 5
# After this one the axes and the mean are fixed, because the experts' inputs depend on them.
_FITTING_UPDATE_COUNT: Final = 12
# Of the word gate's cosines, relative to the centroids'.
_WORD_WEIGHT: Final = 0.1
# Relative to the mean variance of a unit vector's elements.
_VARIANCE_FLOOR: Final = 0.25
_MIN_NOTE_COUNT: Final = 3


def is_centred(shared: Tensors) -> bool:
    return bool(shared["centroids"][GENERAL_EXPERT].any())


def is_unchanged(previous: Tensors, shared: Tensors) -> bool:
    return _uses_centroids(previous) == _uses_centroids(shared) and all(
        np.array_equal(previous[name], shared[name]) for name in ("centroids", "axes", "axis_variances")
    )


def _uses_centroids(shared: Tensors) -> bool:
    return bool(shared["update_count"][0] >= _WARMUP_UPDATE_COUNT)


def _shrink_axes(embeddings: Embeddings | Vector, shared: Tensors, exponent: float) -> Vector:
    """Centre, divide each axis by its relative variance to the power `exponent`, and scale to unit length."""
    vectors = embeddings - shared["centroids"][GENERAL_EXPERT]
    # The floor keeps a few distinct notes, whose least variance is zero, from losing every axis.
    variances = shared["axis_variances"] + np.float32(_VARIANCE_FLOOR / vectors.shape[1])
    vectors -= (vectors @ shared["axes"].T * (1 - (variances.min() / variances) ** exponent)) @ shared["axes"]
    return normalise_rows(vectors)


def compute_inputs(embeddings: Embeddings, shared: Tensors) -> Vector:
    """Return the dense networks' inputs."""
    return _shrink_axes(embeddings, shared, 0.5)


def route_notes(words: HashRows, embeddings: Embeddings, shared: Tensors) -> Indices:
    scores = gate.compute_gate_inputs(words, shared) @ shared["prototypes"].T
    word_routes: Indices = scores.argmax(axis=1)
    if not _uses_centroids(shared):
        return word_routes
    centroids = _shrink_axes(shared["centroids"], shared, 1)
    routes = (_WORD_WEIGHT * scores + _shrink_axes(embeddings, shared, 1) @ centroids.T).argmax(axis=1)
    # An expert without a centroid, such as a new topic's, keeps the notes that the word gate gives it.
    is_kept = ~centroids[word_routes].any(axis=1) & (word_routes != GENERAL_EXPERT)
    return np.where(is_kept, word_routes, routes)


def get_update_shapes(shared: Tensors) -> Shapes:
    if not 0 < shared["update_count"][0] < _FITTING_UPDATE_COUNT:
        return {}
    return {"centroids": shared["centroids"].shape, "axes": shared["axes"].shape}


def sum_statistics(embeddings: Embeddings, routes: Indices, shared: Tensors) -> dict[str, Vector]:
    """Return the sum of each expert's embeddings, and the scatter around the centroids times the axes."""
    if not get_update_shapes(shared):
        return {}
    vectors = embeddings.astype(np.float32)
    sums = gate.sum_by_route(vectors, routes)
    sums[GENERAL_EXPERT] = vectors.sum(axis=0)
    deviations = vectors - shared["centroids"][routes]
    axes = shared["axes"] if shared["axes"].any() else create_uniform_array(shared["axes"].shape, "axes")
    return {"centroids": sums, "axes": (deviations @ axes.T).T @ deviations}


def fit_gate(shared: Tensors, sums: Tensors, next_prototypes: Vector) -> dict[str, Vector]:
    if "centroids" not in sums:
        # The word gate moves a prototype only to give a new topic an expert.
        is_moved = (next_prototypes != shared["prototypes"]).any(axis=1, keepdims=True)
        return {"centroids": np.where(is_moved, shared["centroids"][GENERAL_EXPERT], shared["centroids"])}
    counts = np.maximum(sums["note_counts"], 0)[:, None]
    mean = sums["centroids"][GENERAL_EXPERT] / max(counts[GENERAL_EXPERT, 0], 1)
    # The mean, which is also the general expert's row, stands for no centroid.
    centroids = np.where(counts >= _MIN_NOTE_COUNT, sums["centroids"] / np.maximum(counts, 1), mean)
    centroids[GENERAL_EXPERT] = mean
    _, variances, axes = np.linalg.svd(sums["axes"] / max(counts[GENERAL_EXPERT, 0], 1), full_matrices=False)
    # The first scatter is not around any centroid, so its variances include the signal.
    variances *= shared["update_count"][0] >= 2
    return {"centroids": centroids, "axes": axes, "axis_variances": variances}
