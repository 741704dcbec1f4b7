"""The sums over a clinic's notes that accompany its delta of the shared layer."""

from typing import Final

import numpy as np

from peermoe.model.builtin import gate, layers
from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.notes import Notes, count_routes
from peermoe.model.builtin.solver import compute_losses, compute_probabilities, compute_residuals
from peermoe.model.builtin.spec import GENERAL_EXPERT, Options
from peermoe.model.protocol import ExpertLoader, Shapes, Tensors, Vector

_MAX_VALIDATION_NOTE_COUNT: Final = 200
_MIN_Z_SCORE: Final = 1.5
# An untrained model has slopes near zero, whose sign is not evidence.
_MIN_MEAN_SLOPE: Final = 0.05


def get_update_shapes(shared: Tensors, options: Options) -> Shapes:
    """Return the tensors that a shared update has, given the version that it is based on."""
    names = ["linear", "linear_frequencies", "expert_frequencies", "note_counts"]
    shapes: Shapes = {"calibration": (2,)}
    if shared["update_count"][0] == 0:
        names.append("word_vectors")
        shapes["word_counts"] = shared["word_vectors"].shape[1:]
    elif shared["update_count"][0] < options.gate_update_count or options.gate_learning_rate:
        names.append("prototypes")
    return shapes | {name: shared[name].shape for name in names}


def compute_statistics(
    notes: Notes, shared: Tensors, load_expert: ExpertLoader, options: Options
) -> dict[str, Vector]:
    shapes = get_update_shapes(shared, options)
    terms = notes.features.terms
    statistics = {
        "linear_frequencies": layers.create_shared_design(
            terms, *shapes["linear_frequencies"]
        ).count_columns(),
        "expert_frequencies": layers.create_expert_design(
            terms, *shapes["expert_frequencies"]
        ).count_columns(),
        "note_counts": count_routes(notes.get_routes(shared)).astype(np.float32),
        "calibration": _measure_calibration(notes, shared, load_expert),
    }
    if "word_vectors" in shapes:
        statistics |= gate.sum_word_contexts(notes.features, notes.labels, len(shared["linear"]), options)
    if "prototypes" in shapes:
        statistics["prototypes"] = _sum_prototype_updates(notes, shared, load_expert, options)
    return statistics


def detect_random_labels(logits: Vector, labels: Indices) -> bool:
    """Test whether more than half of `labels` are better explained as uniform draws than by `logits`."""
    ratios = len(logits) * np.exp(-compute_losses(logits, labels))
    # The derivative of the mixture's log-likelihood by the uniform component's share, at one half.
    slopes = (1 - ratios) / (1 + ratios)
    return bool(slopes.sum() > max(_MIN_Z_SCORE * np.linalg.norm(slopes), _MIN_MEAN_SLOPE * len(labels)))


def _measure_calibration(notes: Notes, shared: Tensors, load_expert: ExpertLoader) -> Vector:
    """Return the validation loss's first and second derivative by a factor on the logits."""
    rows = np.flatnonzero(notes.is_validation)[-_MAX_VALIDATION_NOTE_COUNT:]
    if not len(rows):
        return np.zeros(2, np.float32)
    terms, routes = notes.features.terms.select_rows(rows), notes.get_routes(shared)[:, rows]
    logits = layers.compute_logits(terms, routes, shared, load_expert)
    probabilities = compute_probabilities(logits)
    logits -= (probabilities * logits).sum(axis=0)
    slope = (compute_residuals(probabilities, notes.labels[rows]) * logits).sum()
    return np.array([slope, (probabilities * np.square(logits)).sum()], np.float32)


def _sum_prototype_updates(
    notes: Notes, shared: Tensors, load_expert: ExpertLoader, options: Options
) -> Vector:
    inputs = gate.compute_gate_inputs(notes.features.words, shared)
    nearest = notes.get_routes(shared)[0]
    if shared["update_count"][0] < options.gate_update_count:
        sums = gate.sum_by_route(inputs, nearest)
    else:
        routes = gate.route_notes(notes.features.words, shared, 2)
        logits = layers.compute_layer_logits(notes.features.terms, routes, shared, load_expert)
        losses = np.stack([compute_losses(logits[0] + logits[1] + rank, notes.labels) for rank in logits[2:]])
        sums = gate.sum_prototype_gradients(inputs, routes, losses, shared["prototypes"])
    sums[count_routes(nearest) < options.min_note_count] = 0
    sums[GENERAL_EXPERT] = 0
    return sums
