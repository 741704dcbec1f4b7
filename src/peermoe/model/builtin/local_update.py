"""One clinic's proximal step on the shared layer and its selected experts, solved jointly.

A joint solution divides the residual between the layers. Separate solutions would each correct all of it,
and their sum would overshoot.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermoe.model.basis import Basis
from peermoe.model.builtin.features import HashRows, Indices
from peermoe.model.builtin.label_order import (
    get_label_basis,
    get_label_variances,
    get_noise_level,
    is_ordered,
)
from peermoe.model.builtin.layers import (
    GENERAL_LAYER,
    SHARED_LAYER,
    create_expert_design,
    create_shared_design,
)
from peermoe.model.builtin.notes import TUNING_UPDATE_COUNT
from peermoe.model.builtin.solver import (
    BlockDesign,
    SparseDesign,
    compact_design,
    compute_probabilities,
    solve_logistic,
)
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT, INITIAL_SCALE, Options
from peermoe.model.builtin.two_note_rule import find_repeated_terms
from peermoe.model.protocol import SHARED, Tensors, Vector

# The proximal term's multiple of the prior. It bounds the decay, which merges and momentum scale up, and it
# averages an expert over several rounds' contributors.
_PRIOR_PROXIMAL_RATIO: Final = 9.0
_ITERATION_COUNT: Final = 3
# The network's note counts are unknown in the first round.
_MIN_NETWORK_NOTE_COUNT: Final = 1000
_MIN_EXPERT_NOTE_COUNT: Final = 30
_PROXIMAL_STRENGTH: Final = 0.04
_PROXIMAL_GROWTH: Final = 0.02
# The proximal term stops growing here, so that the model keeps following new notes.
_MAX_GROWTH_UPDATE_COUNT: Final = 60
# The proximal term treats rarer terms as this frequent, and the bias as this frequent.
_MIN_FREQUENCY: Final = 0.003
_BIAS_FREQUENCY: Final = 0.05
# A routed expert sees few of a clinic's notes, and would otherwise fit them exactly.
_ROUTED_PROXIMAL_FACTOR: Final = 5.0
# With unordered labels it has a weight for each label, and would memorise which labels those notes had.
_UNORDERED_ROUTED_PROXIMAL_FACTOR: Final = 40.0
# Under noisy labels, an expert's few notes cannot support its own weights.
_NOISY_ROUTED_PRIOR_FACTOR: Final = 10.0
# The bias's prior precision relative to its layer's.
_BIAS_PRECISION: Final = 0.5
# Merges double a step and momentum adds to it. A full step on a common term would then oscillate.
_DAMPING: Final = 0.7
# A round sees a sample of the clinics and of their experts. Shorter steps average that noise once the priors
# have converged.
_ANNEALING_POWER: Final = 1.5
_MIN_ANNEALING: Final = 0.3
# The share of a term's prior variance that follows its squared weight: in its own layer, and for a routed
# expert also in the general expert. Most terms are irrelevant, and this stops them from fitting noise.
_OWN_RELEVANCE: Final = 0.7
_ROUTED_RELEVANCE: Final = 0.5
_INHERITED_RELEVANCE: Final = 0.7
_MAX_RELEVANCE: Final = 6.0
_MAX_RELEVANCE_FREQUENCY: Final = 0.05
_MIN_MEAN_SQUARE: Final = 1e-3


@dataclass(frozen=True)
class TrainingBatch:
    # Indices into the clinic's notes.
    rows: Indices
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
        return np.asarray(~self.is_held_out & ((self.routes == expert) | (expert == GENERAL_EXPERT)), bool)

    def borrow_notes(self, expert: int, note_count: int) -> "TrainingBatch":
        """Return a copy in which `note_count` notes train `expert`: its own, and then any others."""
        routes, candidates = self.routes.copy(), np.flatnonzero(~self.is_held_out)
        routes[candidates[np.argsort(routes[candidates] != expert, kind="stable")[:note_count]]] = expert
        return replace(self, routes=routes, logits=self.logits.copy())


class _Layer(NamedTuple):
    """A linear layer with one column for each hash bucket, or for each coordinate of its basis."""

    weights: Vector
    frequencies: Vector
    # The general expert's factor on each column's prior variance.
    inherited_relevance: Vector
    # Those that the batch trains, in ascending order.
    columns: Indices


def compute_linear_deltas(
    batch: TrainingBatch,
    shared: Tensors,
    experts: Mapping[int, Vector],
    general: Vector,
    options: Options,
    bases: Mapping[int, Basis] = {},
) -> dict[int, Vector]:
    """Return the delta of each expert's linear layer and of `SHARED`'s. Updates `batch.logits`.

    An expert in `bases` gets coordinates. `general` is the general expert's layer, even if it is not trained.
    """
    weights = {SHARED: shared["linear"], **experts}
    starts = np.cumsum([0, *(values.shape[1] for values in weights.values())])
    design, used = compact_design(
        _create_joint_design(batch, list(weights), starts, general.shape[1], options)
    )
    expert_frequencies = _expand_frequencies(shared["expert_frequencies"], general.shape[1])
    # Under noisy labels a weight's size says little about its term. With unordered labels, relevance cost
    # accuracy; see journal/quality-tuning.md.
    trust = (1 - get_noise_level(shared)) * is_ordered(shared)
    inherited = _compute_relevance(general, expert_frequencies, trust * _INHERITED_RELEVANCE)
    layers, bounds = {}, np.searchsorted(used, starts)
    for index, (expert, values) in enumerate(weights.items()):
        frequencies = shared["linear_frequencies"] if expert == SHARED else expert_frequencies
        columns = used[bounds[index] : bounds[index + 1]] - starts[index]
        layers[expert] = _Layer(values, frequencies, inherited, columns)
    if bases:
        design = _project_layers(design, layers, bases)
    deltas, precisions, decays = {}, [], []
    for expert, layer in layers.items():
        prior, proximal = _compute_precisions(expert, layer.frequencies, shared, options)
        # Prior and proximal term combine into one quadratic, centred on the decayed weights.
        deltas[expert] = layer.weights * (-prior / (prior + proximal))
        # The initial noise does not decay, so a column that no clinic has trained has a delta of zero.
        deltas[expert] *= np.abs(layer.weights) > INITIAL_SCALE
        if expert in (SHARED, GENERAL_EXPERT):
            relevance = _compute_relevance(layer.weights, layer.frequencies, trust * _OWN_RELEVANCE)
        else:
            relevance = layer.inherited_relevance * _compute_relevance(
                layer.weights, layer.frequencies, trust * _ROUTED_RELEVANCE
            )
        note_count = max(1, int(batch.get_expert_mask(expert).sum()))
        precisions.append(((prior + proximal) / relevance)[layer.columns] * np.float32(note_count))
        decays.append(deltas[expert].take(layer.columns, axis=1))
    is_bias = np.concatenate([layer.columns for layer in layers.values()]) == 0
    solution = _solve_step(batch, design, is_bias, np.concatenate(precisions), np.hstack(decays), shared)
    annealing = TUNING_UPDATE_COUNT / max(float(shared["update_count"][0]), TUNING_UPDATE_COUNT)
    damping = _DAMPING * max(annealing**_ANNEALING_POWER, _MIN_ANNEALING)
    for expert, layer in layers.items():
        step, solution = np.split(solution, [len(layer.columns)], axis=1)
        deltas[expert][:, layer.columns] += step
        deltas[expert] *= np.float32(damping)
        if basis := bases.get(expert):
            deltas[expert] = np.roll(deltas[expert], basis.groups[0], axis=1)
    return deltas


def _project_layers(
    design: SparseDesign, layers: dict[int, _Layer], bases: Mapping[int, Basis]
) -> SparseDesign:
    """Replace each of `layers` that has a basis by its coordinates, and return `design` on the result.

    The coordinates are rotated so that the bias is again in column 0.
    """
    indices, signs, column_count = [], [], 0
    for expert, layer in layers.items():
        positions, layer_signs = np.arange(len(layer.columns)), np.ones(len(layer.columns), np.float32)
        if basis := bases.get(expert):
            groups = (basis.groups - basis.groups[0]) % basis.rank
            used_groups, layer_signs = groups[layer.columns], basis.signs[layer.columns].astype(np.float32)
            # Many buckets share a frequency, so only the batch shows which group has the frequent term.
            frequencies, inherited = np.zeros((2, basis.rank), np.float32)
            np.maximum.at(frequencies, used_groups, layer.frequencies[layer.columns])
            np.maximum.at(inherited, used_groups, layer.inherited_relevance[layer.columns])
            columns, positions = np.unique(used_groups, return_inverse=True)
            weights = np.roll(basis.project_matrix(layer.weights), -basis.groups[0], axis=1)
            layers[expert] = _Layer(weights, frequencies, np.where(inherited, inherited, 1), columns)
        indices.append(column_count + positions)
        signs.append(layer_signs)
        column_count += len(layers[expert].columns)
    entry_columns, entry_signs = (
        np.concatenate(indices)[design.columns],
        np.concatenate(signs)[design.columns],
    )
    return SparseDesign(entry_columns, design.offsets, column_count, entry_signs)


def _solve_step(
    batch: TrainingBatch,
    design: SparseDesign,
    is_bias: NDArray[np.bool_],
    precisions: Vector,
    decay: Vector,
    shared: Tensors,
) -> Vector:
    """Return the step from the decayed weights, of shape (labels, columns).

    With ordered labels, terms move along one label direction and only the biases along the others.
    """
    basis, variances = get_label_basis(len(batch.logits)), get_label_variances(shared)
    term_basis, bias_basis = basis[:, : len(variances)], basis[:, len(variances) :]
    is_bias_entry = is_bias[design.columns]
    bias_offsets = np.append(0, np.cumsum(is_bias_entry))[design.offsets]
    bias_columns = (np.cumsum(is_bias) - 1)[design.columns[is_bias_entry]]
    bias_signs = None if design.signs is None else design.signs[is_bias_entry]
    bias_design = SparseDesign(bias_columns, bias_offsets, int(is_bias.sum()), bias_signs)
    joint = BlockDesign(((design, term_basis), (bias_design, bias_basis)))
    batch.logits[...] += joint.multiply_weights(
        joint.join_blocks([term_basis.T @ decay, bias_basis.T @ decay[:, is_bias]])
    )
    probabilities = compute_probabilities(batch.logits)
    label_variances = np.square(basis.T) @ probabilities - np.square(basis.T @ probabilities)
    curvatures = np.maximum(label_variances, 0).mean(axis=1, keepdims=True)
    square_sums = design.estimate_square_sums()
    solution = solve_logistic(
        joint,
        batch.logits,
        batch.labels,
        joint.join_blocks(
            [
                np.where(is_bias, precisions, precisions / variances[:, None]),
                np.tile(precisions[is_bias], (bias_basis.shape[1], 1)),
            ]
        ),
        joint.join_blocks(
            [curvatures[: len(variances)] * square_sums, curvatures[len(variances) :] * square_sums[is_bias]]
        ),
        _ITERATION_COUNT,
    )
    term_step, bias_step = joint.split_blocks(solution)
    step: Vector = term_basis @ term_step
    step[:, is_bias] += bias_basis @ bias_step
    return step


def _create_joint_design(
    batch: TrainingBatch, experts: list[int], starts: Indices, expert_bucket_count: int, options: Options
) -> SparseDesign:
    """`starts` has the first column of each of `experts`, of which the first is `SHARED`, and the total."""
    expert_starts = np.full(EXPERT_COUNT, -1)
    expert_starts[experts[1:]] = starts[1:-1]
    note_starts = np.zeros((len(batch.labels), 3), np.intp)
    note_starts[:, 1] = expert_starts[GENERAL_EXPERT]
    note_starts[:, 2] = np.where(batch.routes == GENERAL_EXPERT, -1, expert_starts[batch.routes])
    note_starts[batch.is_held_out, 1:] = -1
    columns = np.repeat(note_starts, batch.terms.lengths, axis=0)
    is_trained = columns >= 0
    first_layer = GENERAL_LAYER if options.reveal_single_note_terms else SHARED_LAYER
    is_trained[~find_repeated_terms(batch.terms), first_layer:] = False
    expert_columns = create_expert_design(batch.terms, expert_bucket_count).columns
    columns[:, 0] = create_shared_design(batch.terms, int(starts[1])).columns
    columns[:, 1] += expert_columns
    columns[:, 2] += expert_columns
    entries = np.flatnonzero(is_trained)
    offsets = np.searchsorted(entries, columns.shape[1] * batch.terms.offsets)
    return SparseDesign(columns.take(entries), offsets, int(starts[-1]))


def _expand_frequencies(frequencies: Vector, bucket_count: int) -> Vector:
    """A large expert has more buckets than the table. Both follow the hash's leading bits, so they nest."""
    if bucket_count == len(frequencies):
        return frequencies
    indices = np.arange(bucket_count - 1) * (len(frequencies) - 1) // (bucket_count - 1)
    return frequencies.take(np.append(0, indices + 1))


def _compute_relevance(weights: Vector, frequencies: Vector, share: float) -> Vector:
    """Return each column's factor on its prior variance, which is about 1 on average."""
    squares = np.einsum("ij,ij->j", weights, weights)
    column_weights = np.minimum(frequencies[1:], _MAX_RELEVANCE_FREQUENCY)
    mean_square = float(squares[1:] @ column_weights) / (float(column_weights.sum()) + 1e-9)
    relevance: Vector = np.minimum(
        1 - share + share / (mean_square + _MIN_MEAN_SQUARE) * squares, _MAX_RELEVANCE
    )
    relevance[0] = 1
    return relevance


def compute_prior_scale(expert: int, shared: Tensors) -> float:
    """Return the factor from a prior's precision to its share for one of the layer's notes."""
    if expert in (SHARED, GENERAL_EXPERT):
        note_count = max(float(shared["note_counts"][GENERAL_EXPERT]), _MIN_NETWORK_NOTE_COUNT)
    else:
        note_count = max(float(shared["note_counts"][expert]), _MIN_EXPERT_NOTE_COUNT)
        note_count /= 1 + _NOISY_ROUTED_PRIOR_FACTOR * get_noise_level(shared)
    return math.exp(shared["log_prior_scale"][0]) / note_count


def _compute_precisions(
    expert: int, frequencies: Vector, shared: Tensors, options: Options
) -> tuple[Vector, Vector]:
    """Return the prior's and the proximal term's precision, per note, for each column of a layer."""
    precision = {SHARED: options.shared_precision, GENERAL_EXPERT: options.general_precision}.get(
        expert, options.routed_precision
    )
    prior = np.full_like(frequencies, precision * compute_prior_scale(expert, shared))
    prior[0] *= _BIAS_PRECISION
    proximal = frequencies + np.float32(_MIN_FREQUENCY)
    proximal[0] = _BIAS_FREQUENCY
    if expert not in (SHARED, GENERAL_EXPERT):
        has_few_weights = is_ordered(shared) or options.ordinal_routed_experts
        proximal *= _ROUTED_PROXIMAL_FACTOR if has_few_weights else _UNORDERED_ROUTED_PROXIMAL_FACTOR
    update_count = min(float(shared["update_count"][0]), _MAX_GROWTH_UPDATE_COUNT)
    proximal *= _PROXIMAL_STRENGTH * (1 + _PROXIMAL_GROWTH * update_count)
    return prior, proximal + prior * np.float32(_PRIOR_PROXIMAL_RATIO)
