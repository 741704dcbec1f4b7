"""The sums over a clinic's notes that accompany its delta of the shared layer."""

from typing import Final

import numpy as np

from peermoe.model.builtin import column_statistics, gate, known_words, layers
from peermoe.model.builtin.features import HashRows, Indices
from peermoe.model.builtin.label_order import sum_label_associations
from peermoe.model.builtin.notes import Notes
from peermoe.model.builtin.solver import compute_losses, compute_probabilities, compute_residuals
from peermoe.model.builtin.spec import KNOWN_WORDS, Options
from peermoe.model.builtin.trained_terms import select_marked_terms
from peermoe.model.builtin.two_note_rule import find_repeated_terms, select_terms
from peermoe.model.protocol import Shapes, Tensors, Vector

# Shared updates that fit the gate: one for the word vectors, then k-means steps.
GATE_UPDATE_COUNT: Final = 4
MAX_VALIDATION_NOTE_COUNT: Final = 200
# These are sums over the notes of one round, whose number is bounded, so all clinics can have equal weight.
# Most have elements that stem from one note, and a clinic's own weight would identify it there.
BATCH_TENSORS: Final = frozenset(
    (
        "linear_frequencies",
        "expert_frequencies",
        "word_counts",
        "word_vectors",
        "cell_sums",
        "label_counts",
        "label_associations",
        KNOWN_WORDS,
    )
)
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
    shapes: Shapes = {"row_count": (1,), "word_counts": shared["word_vectors"].shape[1:]}
    # Word vectors and a delta together would exceed the byte allowance of a network of three clinics.
    if update_count == 0 or ("has_new_words" in shared and shared["has_new_words"][0]):
        names.append("word_vectors")
    else:
        shapes["linear"] = shared["linear"].shape
        shapes |= {KNOWN_WORDS: (known_words.count_marks(shared),)} if KNOWN_WORDS in shared else {}
    if update_count < GATE_UPDATE_COUNT:
        shapes |= {"label_counts": (label_count,), "label_associations": (label_count, label_count)}
    if 0 < update_count < GATE_UPDATE_COUNT:
        shapes["cell_sums"] = (gate.CELL_COUNT, len(shared["word_vectors"]))
    shapes |= column_statistics.get_update_shapes(shared)
    return shapes | {name: shared[name].shape for name in names}


def build_update(
    notes: Notes, rows: Indices, shared: Tensors, delta: Vector, weight: float, options: Options
) -> dict[str, Vector]:
    """Return the tensors of a shared update. `rows` are the round's notes, in ascending order.

    `weight` scales only the sums that are not indexed by a term or a word.
    """
    shapes, routed, labels = get_update_shapes(shared), notes.get_routed(shared), notes.labels[rows]
    terms, words = routed.terms.select_rows(rows), notes.features.words.select_rows(rows)
    is_word_shared = np.ones(len(words.hashes), bool)
    if not options.reveal_single_note_terms:
        is_word_shared = find_repeated_terms(words)
        terms, words = select_terms(terms, find_repeated_terms(terms)), select_terms(words, is_word_shared)
    design = layers.create_shared_design(terms, *shapes["linear_frequencies"])
    tensors = {
        "row_count": np.array([len(rows)], np.float32),
        "linear_frequencies": design.count_columns(),
        "expert_frequencies": layers.create_expert_design(
            terms, *shapes["expert_frequencies"]
        ).count_columns(),
        "word_counts": gate.count_words(words, shared),
    }
    if "linear" in shapes:
        tensors["linear"] = delta
    if KNOWN_WORDS in shapes:
        features = notes.features.select_rows(rows)
        marked = select_marked_terms(terms.hashes, features, routed.terms.select_rows(rows), options)
        tensors[KNOWN_WORDS] = known_words.mark_terms(marked, shared)
    if "word_vectors" in shapes:
        phrases = HashRows(
            notes.features.is_phrase_start.cumsum(dtype=np.uint32), notes.features.words.offsets
        )
        phrase_numbers = phrases.select_rows(rows).hashes[is_word_shared]
        phrase_starts = np.flatnonzero(np.diff(phrase_numbers, prepend=0))
        tensors["word_vectors"] = gate.sum_word_contexts(words, phrase_starts, labels, shared)
    if "cell_sums" in shapes:
        tensors["cell_sums"] = gate.sum_by_cell(words, shared)
    sums = {"note_counts": notes.estimate_route_counts(shared).astype(np.float32)}
    if "label_counts" in shapes:
        sums |= sum_label_associations(design, labels, len(shared["linear"]))
    tensors |= notes.measurements.build_statistics(shared)
    return tensors | {name: np.float32(weight) * values for name, values in sums.items()}


def detect_uninformative_labels(logits: Vector, labels: Indices) -> bool:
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
