"""Keeps the encoder from outvoting a negation, which the term model reads by rule.

See journal/bugs/encoder-outvotes-denial.md.
"""

from collections.abc import Callable
from typing import Final

import numpy as np

from peermoe.model.builtin.features import Features, Indices
from peermoe.model.protocol import Vector

# The term model's least probability for its own label, less that for the mixture's label.
_MIN_MARGIN: Final = 0.25


def resolve_disagreements(
    features: Features,
    probabilities: Vector,
    predict_without_denials: Callable[[Indices], Vector],
    checks_close_votes: bool = True,
) -> Vector:
    """Return the term model's probabilities where negated words make it disagree, else the mixture's.

    `probabilities`, and the callback's result for its rows, have shape (2, notes, labels): the mixture's,
    and those with the term model's logits in place of the encoder's.
    """
    mixed, by_terms = probabilities
    labels, words = mixed.argmax(axis=1), features.words
    margins = by_terms.max(axis=1) - by_terms[np.arange(len(labels)), labels]
    is_disputed = margins > (0 if checks_close_votes else _MIN_MARGIN)
    if not is_disputed.any():
        return np.asarray(mixed)
    # A gate hash equals the term, but for its lowest bit, only for an affirmed word.
    is_negated = (words.hashes != features.word_terms[:, 0] | 1) & (words.hashes != 0)
    rows = np.flatnonzero(is_disputed & np.logical_or.reduceat(is_negated, words.offsets[:-1]))
    if len(rows):
        mixed_labels, term_labels = predict_without_denials(rows).argmax(axis=2)
        # A disagreement that remains is about other words, such as a paraphrase that only the encoder reads.
        is_resolved = (mixed_labels != labels[rows]) | (term_labels == labels[rows])
        # However unsure the term model is, the encoder's label must not rest on the denied words.
        is_outvoted = mixed_labels == by_terms[rows].argmax(axis=1)
        rows = rows[np.where(margins[rows] > _MIN_MARGIN, is_resolved, is_outvoted)]
        mixed[rows] = by_terms[rows]
    return np.asarray(mixed)
