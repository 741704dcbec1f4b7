"""The sums over a clinic's notes that accompany its delta of the shared layer."""

from typing import Final

import numpy as np

from peermoe.model.builtin import gate, layers, measurements
from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.label_order import sum_label_associations
from peermoe.model.builtin.notes import Notes, count_routes
from peermoe.model.builtin.solver import compute_losses, compute_probabilities, compute_residuals
from peermoe.model.protocol import Shapes, Tensors, Vector

# Shared updates that fit the gate: one for the word vectors, then k-means steps.
GATE_UPDATE_COUNT: Final = 4
# A clinic counts as half present for a term that it has this many times. A larger value scales up
# common terms too, and the shared layer oscillates when all clinics are small. See journal/quality-tuning.md.
_PRESENCE_COUNT: Final = 2.0
_MIN_CONSTANT_NOTE_COUNT: Final = 15
_CONSTANT_SHARE: Final = 0.97
_MIN_CONSTANT_AGREEMENT: Final = 0.8
_MIN_Z_SCORE: Final = 1.5
# An untrained model has slopes near zero, whose sign is not evidence.
_MIN_MEAN_SLOPE: Final = 0.05


def get_update_shapes(shared: Tensors) -> Shapes:
    """Return the tensors that a shared update has, given the version that it is based on."""
    update_count, label_count = shared["update_count"][0], len(shared["linear"])
    names = ["linear_frequencies", "expert_frequencies", "note_counts"]
    shapes: Shapes = {"word_counts": shared["word_vectors"].shape[1:]}
    # Word vectors and a delta together would exceed the byte allowance of a network of three clinics.
    if update_count == 0 or ("has_new_words" in shared and shared["has_new_words"][0]):
        names.append("word_vectors")
    else:
        shapes |= {"linear": shared["linear"].shape, "presence": shared["linear_frequencies"].shape}
    if update_count < GATE_UPDATE_COUNT:
        shapes |= {"label_counts": (label_count,), "label_associations": (label_count, label_count)}
    if 0 < update_count < GATE_UPDATE_COUNT:
        shapes["cell_sums"] = (gate.CELL_COUNT, len(shared["word_vectors"]))
    if "column_counts" in shared and not shared["column_counts"].all():
        names += ["column_counts", "column_quantiles"]
    return shapes | {name: shared[name].shape for name in names}


def build_update(notes: Notes, shared: Tensors, delta: Vector, weight: float) -> dict[str, Vector]:
    """Return the tensors of a shared update. Sums over notes are scaled by `weight`."""
    shapes, routed = get_update_shapes(shared), notes.get_routed(shared)
    design = layers.create_shared_design(routed.terms, *shapes["linear_frequencies"])
    counts = design.count_columns()
    sums = {
        "linear_frequencies": counts,
        "expert_frequencies": layers.create_expert_design(
            routed.terms, *shapes["expert_frequencies"]
        ).count_columns(),
        "word_counts": gate.count_words(notes.features.words, shared),
        "note_counts": count_routes(routed.routes).astype(np.float32),
    }
    if "label_counts" in shapes:
        sums |= sum_label_associations(design, notes.labels, len(shared["linear"]))
    if "word_vectors" in shapes:
        sums["word_vectors"] = gate.sum_word_contexts(notes.features, notes.labels, shared)
    if "cell_sums" in shapes:
        sums["cell_sums"] = gate.sum_by_cell(notes.features.words, shared)
    if "column_counts" in shapes:
        sums |= measurements.sum_quantiles(notes.measurements)
    tensors = {name: np.float32(weight) * values for name, values in sums.items()}
    if "linear" in shapes:
        tensors |= {"linear": delta, "presence": counts / (counts + np.float32(_PRESENCE_COUNT))}
    return tensors


def detect_broken_labels(logits: Vector, labels: Indices) -> bool:
    """Test whether `labels` are constant against the model, or mostly better explained as uniform draws."""
    counts = np.bincount(labels, minlength=len(logits))
    is_constant = len(labels) >= _MIN_CONSTANT_NOTE_COUNT and counts.max() >= _CONSTANT_SHARE * len(labels)
    # A specialist's notes can all have one label, but then a trained model agrees.
    if is_constant and np.mean(logits.argmax(axis=0) == counts.argmax()) < _MIN_CONSTANT_AGREEMENT:
        return True
    ratios = len(logits) * np.exp(-compute_losses(logits, labels))
    # The derivative of the mixture's log-likelihood by the uniform component's share, at one half.
    slopes = (1 - ratios) / (1 + ratios)
    return bool(slopes.sum() > max(_MIN_Z_SCORE * np.linalg.norm(slopes), _MIN_MEAN_SLOPE * len(labels)))


def measure_calibration(logits: Vector, labels: Indices) -> dict[str, float]:
    """Return the loss's first and second derivative by a factor on `logits`."""
    probabilities = compute_probabilities(logits)
    centred = logits - (probabilities * logits).sum(axis=0)
    return {
        "slope": float((compute_residuals(probabilities, labels) * centred).sum()),
        "curvature": float((probabilities * np.square(centred)).sum()),
    }
