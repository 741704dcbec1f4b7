"""Makes the label monotonic in each vital sign. See journal/note-reading.md.

A value's terms form a path from the normal range outwards, so each prefix stands for a milder value. A note
gets the most urgent answer of all combinations of its prefixes. A worse value only adds combinations.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import HashRows, Indices, compute_offsets
from peermoe.model.protocol import Vector

# Beyond this, which takes five severely abnormal vital signs, the longest paths lose every other prefix.
_MAX_COMBINATION_COUNT: Final = 8192
_MIN_PROBABILITY: Final = 1e-30
_ROUNDING_MARGIN: Final = 1e-3


class VitalSignPaths(NamedTuple):
    # One non-empty row for each path, without the bias.
    terms: HashRows
    # The note of each path.
    rows: Indices

    def split_terms(self) -> tuple[HashRows, Indices]:
        """Return one row for each term, and its note."""
        hashes = self.terms.hashes
        return HashRows(hashes, np.arange(len(hashes) + 1)), self.rows.repeat(self.terms.lengths)


class Component(NamedTuple):
    """One model of a mixture, whose logits are linear in the terms of the paths."""

    # (notes, labels)
    probabilities: Vector
    # What each term of the paths adds to the logits, of shape (labels, terms). None without paths.
    term_logits: Vector | None
    share: float = 1.0


def create_paths(paths: Sequence[tuple[int, Sequence[int]]]) -> VitalSignPaths | None:
    """`paths` has the note and the terms of each path."""
    hashes = np.array([term for _, terms in paths for term in terms], np.uint32)
    offsets = compute_offsets(np.array([len(terms) for _, terms in paths], np.intp))
    rows = np.array([row for row, _ in paths], np.intp)
    return VitalSignPaths(HashRows(hashes, offsets), rows) if paths else None


def _combine_prefixes(term_logits: Vector, spans: Sequence[range]) -> Vector:
    """Return how each combination changes the logits, of shape (models, labels, combinations).

    The first combination is the note itself.
    """
    zeros = np.zeros((*term_logits.shape[:2], 1), np.float32)
    changes = [
        np.concatenate([zeros, -term_logits[:, :, span.start : span.stop][:, :, ::-1].cumsum(axis=2)], axis=2)
        for span in spans
    ]
    while math.prod(counts := [change.shape[2] for change in changes]) > _MAX_COMBINATION_COUNT:
        index = counts.index(max(counts))
        changes[index] = changes[index][:, :, ::2]
    total = zeros
    for change in changes:
        total = (total[:, :, :, None] + change[:, :, None, :]).reshape(*zeros.shape[:2], -1)
    return total


def _find_changeable_notes(
    logits: Vector, labels: Indices, term_logits: Vector, paths: VitalSignPaths
) -> NDArray[np.bool_]:
    """Return whether any combination may put a more urgent label above a note's, in any of the models."""
    rows, offsets = paths.rows.repeat(lengths := paths.terms.lengths), paths.terms.offsets
    own_logits = term_logits[:, labels[rows], np.arange(len(rows))]
    # What each label gains on the note's by the removal of a term and of the rest of its path.
    gains = (own_logits[:, None] - term_logits).astype(np.float64)
    sums = gains.cumsum(axis=2)
    gains += sums.take(offsets[1:].repeat(lengths) - 1, axis=2) - sums
    margins = logits - logits[:, np.arange(len(labels)), labels, None]
    path_gains = np.maximum(np.maximum.reduceat(gains, offsets[:-1], axis=2), 0).astype(np.float32)
    np.add.at(margins.transpose(1, 0, 2), paths.rows, path_gains.transpose(2, 0, 1))
    is_more_urgent = np.arange(logits.shape[2]) < labels[:, None]
    return np.asarray(((margins > -_ROUNDING_MARGIN) & is_more_urgent).any(axis=(0, 2)))


def mix_components(
    components: Sequence[Component], paths: VitalSignPaths | None, acuity_count: int
) -> Vector:
    """Return the mixture's probabilities. The first `acuity_count` labels are acuities."""
    shares = np.array([component.share for component in components], np.float32)[:, None, None]
    probabilities = np.stack([component.probabilities for component in components])
    mixed: Vector = (shares * probabilities).sum(axis=0)
    if paths is None:
        return mixed
    term_logits = np.stack([c.term_logits for c in components if c.term_logits is not None])
    note_logits, note_labels = np.log(np.maximum(probabilities, _MIN_PROBABILITY)), mixed.argmax(axis=1)
    is_open = _find_changeable_notes(note_logits, note_labels, term_logits, paths) & (
        note_labels < acuity_count
    )
    spans, offsets = defaultdict[int, list[range]](list), paths.terms.offsets
    for index in is_open[paths.rows].nonzero()[0].tolist():
        spans[int(paths.rows[index])].append(range(*offsets[index : index + 2]))
    for row, row_spans in spans.items():
        label_index = note_labels[row]
        logits = note_logits[:, row, :, None] + _combine_prefixes(term_logits, row_spans)
        weights = np.exp(logits - logits.max(axis=1, keepdims=True))
        candidates = (shares * weights / weights.sum(axis=1, keepdims=True)).sum(axis=0)
        label_indices = candidates.argmax(axis=0)
        if label_indices.min() < label_index:
            mixed[row] = candidates[:, label_indices.argmin()]
    return mixed
