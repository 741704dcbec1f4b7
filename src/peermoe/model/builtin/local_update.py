"""One clinic's proximal step on the shared layer and its selected experts, solved jointly.

A joint solution divides the residual between the layers. Separate solutions would each correct all of it,
and their sum would overshoot.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import HashRows, Indices, compute_offsets
from peermoe.model.builtin.layers import (
    create_expert_design,
    create_interaction_design,
    create_shared_design,
    get_label_basis,
    get_label_variances,
)
from peermoe.model.builtin.solver import (
    RotatedDesign,
    SparseDesign,
    compact_design,
    compute_probabilities,
    solve_logistic,
)
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT, Options
from peermoe.model.protocol import SHARED, Tensors, Vector

# The network's note counts are unknown in the first round.
_MIN_NETWORK_NOTE_COUNT: Final = 1000
_MIN_EXPERT_NOTE_COUNT: Final = 30
# The proximal term stops growing here, so that the model keeps following new notes.
_MAX_GROWTH_UPDATE_COUNT: Final = 60
# The proximal term treats rarer terms as this frequent, and the bias as this frequent.
_MIN_FREQUENCY: Final = 0.003
# A routed expert sees few of a clinic's notes, and would otherwise fit them exactly.
_ROUTED_PROXIMAL_FACTOR: Final = 5.0
_BIAS_FREQUENCY: Final = 0.05
_MAX_INTERACTION_NOTE_COUNT: Final = 256
_INTERACTION_PRECISION: Final = 1.0
_INTERACTION_PROXIMAL_STRENGTH: Final = 0.05


@dataclass(frozen=True)
class TrainingBatch:
    terms: HashRows
    labels: Indices
    routes: Indices
    is_held_out: NDArray[np.bool_]
    logits: Vector
    # The factor on this clinic's example counts.
    weight: float

    def get_expert_mask(self, expert: int) -> NDArray[np.bool_]:
        """Return which notes train `expert`. Held-out notes train the shared layer only."""
        if expert == SHARED:
            return np.ones(len(self.labels), bool)
        is_routed = (self.routes == expert).sum(axis=0) > 0
        return np.asarray(~self.is_held_out & (is_routed | (expert == GENERAL_EXPERT)), bool)


def compute_linear_deltas(
    batch: TrainingBatch, shared: Tensors, experts: Mapping[int, Vector], options: Options
) -> dict[int, Vector]:
    """Return the delta of each expert's linear layer and of `SHARED`'s. Updates `batch.logits`."""
    layers = {SHARED: shared["linear"], **experts}
    starts = dict(zip(layers, np.cumsum([0, *(layer.shape[1] for layer in layers.values())]), strict=False))
    design, used = compact_design(_create_joint_design(batch, shared, starts))
    basis = get_label_basis(len(batch.logits))
    deltas, precisions, slices, initial = {}, [], {}, []
    for expert, weights in layers.items():
        prior, proximal = _compute_precisions(expert, shared, options)
        # Prior and proximal term combine into one quadratic, centred on the decayed weights.
        deltas[expert] = basis.T @ weights * (-prior / (prior + proximal))
        slices[expert] = slice(*np.searchsorted(used, [starts[expert], starts[expert] + weights.shape[1]]))
        columns = used[slices[expert]] - starts[expert]
        note_count = max(1, int(batch.get_expert_mask(expert).sum()))
        precisions.append((prior + proximal).take(columns, axis=1) * np.float32(note_count))
        initial.append(deltas[expert].take(columns, axis=1))
    rotated = RotatedDesign(design, basis)
    batch.logits[...] += rotated.multiply_weights(np.concatenate(initial, axis=1))
    probabilities = compute_probabilities(batch.logits)
    variances = np.maximum(np.square(basis.T) @ probabilities - np.square(basis.T @ probabilities), 0)
    curvatures = variances.mean(axis=1, keepdims=True) * design.count_columns()
    solution = solve_logistic(
        rotated,
        batch.logits,
        batch.labels,
        np.concatenate(precisions, axis=1),
        curvatures,
        options.iteration_count,
    )
    for (expert, delta), values in zip(deltas.items(), initial, strict=True):
        delta[:, used[slices[expert]] - starts[expert]] = values + solution[:, slices[expert]]
    return {expert: basis @ delta for expert, delta in deltas.items()}


def _create_joint_design(batch: TrainingBatch, shared: Tensors, starts: Mapping[int, int]) -> SparseDesign:
    """`starts` has the first column of each trained layer."""
    shared_count, expert_count = len(shared["linear_frequencies"]), len(shared["expert_frequencies"])
    expert_starts = np.array([starts.get(expert, -1) for expert in range(EXPERT_COUNT)])
    note_starts = np.zeros((len(batch.labels), 2 + len(batch.routes)), np.intp)
    note_starts[:, 1] = expert_starts[GENERAL_EXPERT]
    note_starts[:, 2:] = np.where(batch.routes == GENERAL_EXPERT, -1, expert_starts[batch.routes]).T
    note_starts[batch.is_held_out, 1:] = -1
    lengths = batch.terms.lengths
    columns = np.repeat(note_starts, lengths, axis=0)
    is_trained = columns >= 0
    columns[:, 0] = create_shared_design(batch.terms, shared_count).columns
    columns[:, 1:] += create_expert_design(batch.terms, expert_count).columns[:, None]
    offsets = compute_offsets(lengths * (note_starts >= 0).sum(axis=1))
    return SparseDesign(columns[is_trained], offsets, shared_count + (len(starts) - 1) * expert_count)


def _compute_prior_scale(expert: int, shared: Tensors) -> float:
    """Return the factor from a prior's precision to its share for one of the layer's notes."""
    if expert in (SHARED, GENERAL_EXPERT):
        note_count = max(float(shared["note_counts"][GENERAL_EXPERT]), _MIN_NETWORK_NOTE_COUNT)
    else:
        note_count = max(float(shared["note_counts"][expert]), _MIN_EXPERT_NOTE_COUNT)
    return math.exp(shared["log_prior_scale"][0]) / note_count


def _compute_precisions(expert: int, shared: Tensors, options: Options) -> tuple[Vector, Vector]:
    """Return the prior's and the proximal term's precision, per note, for each column of a layer."""
    frequencies = shared["linear_frequencies" if expert == SHARED else "expert_frequencies"]
    precision = {SHARED: options.shared_precision, GENERAL_EXPERT: options.general_precision}.get(
        expert, options.routed_precision
    )
    variances = get_label_variances(shared)[:, None]
    prior = np.full_like(frequencies, precision) / variances
    prior[:, 0] = precision * options.bias_precision
    prior *= _compute_prior_scale(expert, shared)
    proximal = (frequencies + _MIN_FREQUENCY) / variances
    proximal[:, 0] = _BIAS_FREQUENCY
    if expert not in (SHARED, GENERAL_EXPERT):
        proximal *= _ROUTED_PROXIMAL_FACTOR
    update_count = min(float(shared["update_count"][0]), _MAX_GROWTH_UPDATE_COUNT)
    proximal *= options.proximal_strength * (1 + options.proximal_growth * update_count)
    # Adding the prior bounds the decay, so that it cannot overshoot when the merge scales the delta up.
    return prior, proximal + prior * (1.5 * options.max_rare_term_scale if expert == SHARED else 2.0)


def compute_interaction_delta(batch: TrainingBatch, expert: int, shared: Tensors, weights: Vector) -> Vector:
    """Fit the expert's bilinear form to the residual that the linear layers leave."""
    rows = np.flatnonzero(batch.get_expert_mask(expert))[:_MAX_INTERACTION_NOTE_COUNT]
    prior = _INTERACTION_PRECISION * _compute_prior_scale(expert, shared)
    delta = weights * np.float32(-prior / (3 * prior + _INTERACTION_PROXIMAL_STRENGTH))
    if len(rows):
        design = create_interaction_design(batch.terms.select_rows(rows), weights.shape[1])
        precision = np.float32(len(rows) * (3 * prior + _INTERACTION_PROXIMAL_STRENGTH))
        delta += solve_logistic(
            design, batch.logits[:, rows], batch.labels[rows], precision, np.float32(0), 1
        )
    return delta
