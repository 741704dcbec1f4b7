"""The sums over a clinic's notes that accompany its delta of the shared layer."""

from typing import Final

import numpy as np

from peermoe.model.builtin import gate, layers
from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.notes import Notes, count_routes
from peermoe.model.builtin.solver import compute_losses, compute_probabilities, compute_residuals
from peermoe.model.builtin.spec import Options
from peermoe.model.protocol import ExpertLoader, Shapes, Tensors, Vector

_MAX_VALIDATION_NOTE_COUNT: Final = 200
# A clinic counts as half present for a term that it has this many times. A larger value scales up
# common terms too, and the shared layer oscillates when all clinics are small. See journal/quality-tuning.md.
_PRESENCE_COUNT: Final = 2.0
_MIN_Z_SCORE: Final = 1.5
# An untrained model has slopes near zero, whose sign is not evidence.
_MIN_MEAN_SLOPE: Final = 0.05


def get_update_shapes(shared: Tensors, options: Options) -> Shapes:
    """Return the tensors that a shared update has, given the version that it is based on."""
    names = ["linear", "linear_frequencies", "expert_frequencies", "note_counts"]
    shapes: Shapes = {"presence": shared["linear_frequencies"].shape}
    if shared["update_count"][0] == 0:
        names.append("word_vectors")
        shapes["word_counts"] = shared["word_vectors"].shape[1:]
    elif shared["update_count"][0] < options.gate_update_count:
        shapes["cell_sums"] = (gate.CELL_COUNT, len(shared["word_vectors"]))
    return shapes | {name: shared[name].shape for name in names}


def compute_statistics(notes: Notes, shared: Tensors, options: Options) -> dict[str, Vector]:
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
    }
    statistics["presence"] = statistics["linear_frequencies"] / (
        statistics["linear_frequencies"] + _PRESENCE_COUNT
    )
    if "word_vectors" in shapes:
        statistics |= gate.sum_word_contexts(notes.features, notes.labels, len(shared["linear"]), options)
    if "cell_sums" in shapes:
        statistics["cell_sums"] = gate.sum_by_cell(notes.features.words, shared)
    return statistics


def detect_random_labels(logits: Vector, labels: Indices) -> bool:
    """Test whether more than half of `labels` are better explained as uniform draws than by `logits`."""
    ratios = len(logits) * np.exp(-compute_losses(logits, labels))
    # The derivative of the mixture's log-likelihood by the uniform component's share, at one half.
    slopes = (1 - ratios) / (1 + ratios)
    return bool(slopes.sum() > max(_MIN_Z_SCORE * np.linalg.norm(slopes), _MIN_MEAN_SLOPE * len(labels)))


def measure_calibration(notes: Notes, shared: Tensors, load_expert: ExpertLoader) -> dict[str, float]:
    """Return the validation loss's first and second derivative by a factor on the logits."""
    rows = np.flatnonzero(notes.is_validation)[-_MAX_VALIDATION_NOTE_COUNT:]
    if not len(rows):
        return {}
    terms, routes = notes.features.terms.select_rows(rows), notes.get_routes(shared)[:, rows]
    logits = layers.compute_logits(terms, routes, shared, load_expert)
    probabilities = compute_probabilities(logits)
    logits -= (probabilities * logits).sum(axis=0)
    slope = (compute_residuals(probabilities, notes.labels[rows]) * logits).sum()
    return {"slope": float(slope), "curvature": float((probabilities * np.square(logits)).sum())}
