"""The forward pass: logits = shared linear layer + general expert + routed expert."""

from collections.abc import Iterator
from typing import Final

import numpy as np

from peermoe.model.builtin.features import HashRows, Indices
from peermoe.model.builtin.interaction import compute_interaction_logits
from peermoe.model.builtin.solver import SparseDesign
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.protocol import ExpertLoader, Tensors, Vector

# The first axis of `compute_layer_logits`.
SHARED_LAYER, GENERAL_LAYER, ROUTED_LAYER = range(3)
# Bounds the memory of the gathered weights, in values.
_MAX_GATHER_SIZE: Final = 1 << 19


def create_shared_design(terms: HashRows, bucket_count: int) -> SparseDesign:
    return SparseDesign(terms.get_buckets(bucket_count), terms.offsets, bucket_count)


def create_expert_design(terms: HashRows, bucket_count: int) -> SparseDesign:
    # Other hash bits than the shared layer's, so that terms colliding there rarely collide here.
    return SparseDesign(terms.get_buckets(bucket_count, shift=16), terms.offsets, bucket_count)


def compute_shared_logits(terms: HashRows, shared: Tensors) -> Vector:
    return create_shared_design(terms, shared["linear"].shape[1]).multiply_weights(shared["linear"])


def compute_expert_logits(terms: HashRows, weights: Tensors) -> Vector:
    logits = create_expert_design(terms, weights["linear"].shape[1]).multiply_weights(weights["linear"])
    if "interaction" in weights:
        logits += compute_interaction_logits(terms, weights["interaction"])
    return logits


def iterate_route_ranges(routes: Indices) -> Iterator[tuple[int, int, int]]:
    """Yield each routed expert and the start and stop of its rows, once the rows are sorted by route."""
    start = 0
    for expert, count in enumerate(np.bincount(routes).tolist()):
        if count and expert != GENERAL_EXPERT:
            yield expert, start, start + count
        start += count


def compute_layer_logits(
    terms: HashRows,
    routes: Indices,
    shared: Tensors,
    load_expert: ExpertLoader,
    second_routes: Indices | None = None,
) -> Vector:
    """Return the logits of each layer, of shape (3, labels, notes)."""
    general = load_expert(GENERAL_EXPERT)
    order = np.argsort(routes, kind="stable")
    logits = np.empty((3, len(general["linear"]), terms.row_count), np.float32)
    chunk_count = -(-len(terms.hashes) * len(general["linear"]) // _MAX_GATHER_SIZE)
    for rows in np.array_split(order, min(chunk_count, len(order))) if len(order) else ():
        chunk = terms.select_rows(rows)
        logits[SHARED_LAYER][:, rows] = compute_shared_logits(chunk, shared)
        logits[GENERAL_LAYER][:, rows] = compute_expert_logits(chunk, general)
        logits[ROUTED_LAYER][:, rows] = _compute_routed_logits(chunk, routes[rows], general, load_expert)
    if second_routes is not None:
        logits[ROUTED_LAYER] += compute_layer_logits(terms, second_routes, shared, load_expert)[ROUTED_LAYER]
    return logits


def _compute_routed_logits(
    terms: HashRows, sorted_routes: Indices, general: Tensors, load_expert: ExpertLoader
) -> Vector:
    """All experts' weights are gathered into one array, because a call per expert would dominate the time."""
    label_count, bucket_count = general["linear"].shape
    columns, offsets = create_expert_design(terms, bucket_count).columns, terms.offsets.tolist()
    gathered = np.zeros((label_count, len(columns)), np.float32)
    extra_logits = np.zeros((label_count, terms.row_count), np.float32)
    for expert, start, stop in iterate_route_ranges(sorted_routes):
        weights, positions = load_expert(expert), slice(offsets[start], offsets[stop])
        gathered[:, positions] = weights["linear"].take(columns[positions], axis=1, mode="clip")
        if "interaction" in weights:
            rows = terms.slice_rows(start, stop)
            extra_logits[:, start:stop] = compute_interaction_logits(rows, weights["interaction"])
    logits: Vector = np.add.reduceat(gathered, terms.offsets[:-1], axis=1) + extra_logits
    return logits
