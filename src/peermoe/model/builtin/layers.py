"""The forward pass: logits = shared linear layer + general expert + routed expert."""

import functools
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Final

import numpy as np

from peermoe.model.builtin.features import HashRows, Indices
from peermoe.model.builtin.randomness import create_uniform_array
from peermoe.model.builtin.solver import SparseDesign
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.protocol import ExpertLoader, Tensors, Vector

_SKETCH_DIMENSION: Final = 256
_CHUNK_LENGTH: Final = 512


def create_shared_design(terms: HashRows, bucket_count: int) -> SparseDesign:
    return SparseDesign(terms.get_buckets(bucket_count), terms.offsets, bucket_count)


def create_expert_design(terms: HashRows, bucket_count: int) -> SparseDesign:
    # Other hash bits than the shared layer's, so that terms colliding there rarely collide here.
    return SparseDesign(terms.get_buckets(bucket_count, shift=16), terms.offsets, bucket_count)


@dataclass(frozen=True)
class InteractionDesign:
    """A dense bilinear form of two random projections of the note, which models pairs of terms."""

    left: Vector
    right: Vector

    def multiply_weights(self, weights: Vector) -> Vector:
        return np.stack([np.einsum("ij,ij->i", self.left @ matrix, self.right) for matrix in weights])

    def multiply_residuals(self, residuals: Vector) -> Vector:
        width = self.left.shape[1]
        gradient = np.empty((len(residuals), width, width), np.float32)
        for label_residuals, matrix in zip(residuals, gradient, strict=True):
            np.matmul(self.left.T * label_residuals, self.right, out=matrix)
        return gradient


@functools.lru_cache(maxsize=1)
def _get_projections(width: int) -> Vector:
    return create_uniform_array((2, _SKETCH_DIMENSION, width), "interaction")


def create_interaction_design(terms: HashRows, width: int) -> InteractionDesign:
    left, right = np.tanh(2 * terms.compute_sketch(_SKETCH_DIMENSION) @ _get_projections(width))
    scale = np.float32((2 / width) ** 0.5)
    return InteractionDesign(left * scale, right * scale)


@functools.lru_cache(maxsize=1)
def get_label_basis(label_count: int) -> Vector:
    """Return orthonormal columns over the labels: a constant, a straight line, then faster waves.

    If the labels are ordered, nearly all of a term's effect lies along the line.
    """
    positions = (np.arange(label_count) + 0.5) / label_count
    columns = np.cos(np.pi * np.outer(positions, np.arange(label_count)))
    columns[:, 1] = positions
    return np.asarray(np.linalg.qr(columns).Q, np.float32)


def get_label_variances(shared: Tensors) -> Vector:
    """Return the relative prior variance of a term's effect along each column of the label basis."""
    variances = np.full(len(shared["linear"]), 1 - shared["label_order"][0], np.float32)
    variances[1] = 1
    return variances


def compute_shared_logits(terms: HashRows, shared: Tensors) -> Vector:
    return create_shared_design(terms, shared["linear"].shape[1]).multiply_weights(shared["linear"])


def compute_expert_logits(terms: HashRows, weights: Tensors) -> Vector:
    logits = create_expert_design(terms, weights["linear"].shape[1]).multiply_weights(weights["linear"])
    if "interaction" in weights:
        for start in range(0, terms.row_count, _CHUNK_LENGTH):
            chunk = terms.slice_rows(start, start + _CHUNK_LENGTH)
            design = create_interaction_design(chunk, weights["interaction"].shape[1])
            logits[:, start : start + _CHUNK_LENGTH] += design.multiply_weights(weights["interaction"])
    return logits


def _group_rows(routes: Indices) -> Iterator[tuple[int, Indices]]:
    """Yield each routed expert and the rows routed to it."""
    order = np.argsort(routes, kind="stable")
    start = 0
    for expert, count in enumerate(np.bincount(routes).tolist()):
        if count and expert != GENERAL_EXPERT:
            yield expert, order[start : start + count]
        start += count


def compute_layer_logits(
    terms: HashRows, routes: Indices, shared: Tensors, load_expert: ExpertLoader
) -> Vector:
    """Return the logits of the shared layer, the general expert and each rank of `routes`, stacked."""
    logits = np.zeros((2 + len(routes), len(shared["linear"]), terms.row_count), np.float32)
    logits[0] = compute_shared_logits(terms, shared)
    logits[1] = compute_expert_logits(terms, load_expert(GENERAL_EXPERT))
    for rank_logits, rank_routes in zip(logits[2:], routes, strict=True):
        for expert, rows in _group_rows(rank_routes):
            rank_logits[:, rows] = compute_expert_logits(terms.select_rows(rows), load_expert(expert))
    return logits


def compute_logits(terms: HashRows, routes: Indices, shared: Tensors, load_expert: ExpertLoader) -> Vector:
    logits: Vector = compute_layer_logits(terms, routes, shared, load_expert).sum(axis=0)
    return logits
