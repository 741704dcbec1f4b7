"""Keeps a remark from making an urgent note mild. See journal/bugs/remark-makes-note-mild.md.

A word's weight holds only in the context that trained it, and a small weight is mostly noise. A note is
therefore also scored without its foreign clauses and its noise, and gets that answer if it is more urgent.
"""

import functools
from collections.abc import Callable
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import (
    COMPLAINT_FLAG,
    FINDING_FLAG,
    FUNCTION_FLAG,
    QUALIFIER_FLAG,
    Clauses,
    Hashes,
    HashRows,
    Indices,
    ParsedFeatures,
    compute_buckets,
    hash_words,
)
from peermoe.model.builtin.label_order import is_ordered
from peermoe.model.builtin.monotonicity import Component, VitalSignPaths, mix_components
from peermoe.model.builtin.spec import Options
from peermoe.model.protocol import Tensors, Vector
from peermoe.text.emergency_list import EMERGENCY_TERMS
from peermoe.text.negation import NEGATED

_FIRST_MILD_INDEX: Final = 2
# In a note that names no finding, a clause with this many trained words is taken as the complaint.
_MIN_COMPLAINT_WORD_COUNT: Final = 4
# In logits between the last urgent and the first mild label. A trained clause with more is evidence.
_MAX_NOISE, _MAX_NOISE_SUM = 0.5, 1.0
# In the shared layer alone. With more, a later finding is a mild complaint of its own.
_MIN_COMPLAINT_EFFECT, _MIN_COMPLAINT_MARGIN = 0.7, 0.3
# No noise explains a lower probability of the urgent labels.
_MIN_URGENT_PROBABILITY: Final = 0.01
# The emergency words' mild effects, summed and divided by their norm. Noise has a deviation of 1.
_MIN_REVERSED_SCORE: Final = 1.5


@functools.cache
def _hash_emergency_words(options: Options) -> Hashes:
    words, _ = hash_words([term.encode() for term in EMERGENCY_TERMS if " " not in term], options)
    return np.asarray(words[0])


def confirm_acuity_scale(
    shared: Tensors, options: Options, confirm_terms: Callable[[Hashes], NDArray[np.bool_]]
) -> bool:
    """Whether the trained labels are ordered, and emergency words do not point to the last of them."""
    if not is_ordered(shared):
        return False
    words, linear = _hash_emergency_words(options), shared["linear"]
    effects = _compute_mild_effects(linear[:, compute_buckets(words[confirm_terms(words)], linear.shape[1])])
    return bool(effects.sum() <= _MIN_REVERSED_SCORE * np.linalg.norm(effects))


class ClauseClassifier:
    """Under one shared version."""

    def __init__(self, shared: Tensors) -> None:
        self._mild_weights = _compute_mild_effects(shared["linear"])
        self._has_cells = "column_counts" in shared

    def classify_clauses(
        self,
        features: ParsedFeatures,
        is_trained_word: NDArray[np.bool_],
        is_trained_term: NDArray[np.bool_],
        is_rare_term: NDArray[np.bool_],
    ) -> Clauses:
        starts, word_clauses = features.is_phrase_start.nonzero()[0], features.is_phrase_start.cumsum() - 1
        flags, indices = features.word_flags, np.arange(count := len(starts))
        is_content, is_negated = flags & FUNCTION_FLAG == 0, features.polarities == NEGATED
        clause_flags = np.bitwise_or.reduceat(flags * (is_trained_word & ~is_negated), starts)
        has_complaint = clause_flags & COMPLAINT_FLAG != 0
        trained_counts = np.add.reduceat(is_content & is_trained_word, starts)
        untrained_counts = np.add.reduceat(is_content, starts) - trained_counts
        first_clauses = starts.searchsorted(features.words.offsets)
        rows = np.arange(features.words.row_count).repeat(first_clauses[1:] - first_clauses[:-1])
        # The complaint is the first clause of the highest rank.
        ranks = np.maximum(2 * has_complaint, trained_counts >= _MIN_COMPLAINT_WORD_COUNT)
        complaints = -np.maximum.reduceat(ranks * count - indices, first_clauses[:-1])[rows] % count
        is_remark = indices != complaints
        if self._has_cells:
            is_remark &= features.token_indices[starts] < _find_cell_starts(features)[rows]
        if not (is_optional := is_remark & (ranks[complaints] > 0)).any():
            return Clauses(word_clauses, rows, is_remark, is_optional, is_optional)
        is_unrelated = untrained_counts >= trained_counts

        first, second = features.term_sources.T
        term_clauses = word_clauses[np.maximum(first, second) >> 1]
        weights = self._mild_weights[features.terms.get_buckets(len(self._mild_weights))]
        effects = np.bincount(term_clauses, weights * (is_trained_term & (first > 0)), count)
        # A note is as urgent as its worse complaint. A denial or a qualifier may lower its acuity.
        # Clauses that always occur together have similar weights.
        if (
            is_second := effects
            > np.maximum(effects[complaints] + _MIN_COMPLAINT_MARGIN, _MIN_COMPLAINT_EFFECT)
        ).any():
            is_second &= clause_flags & (COMPLAINT_FLAG | QUALIFIER_FLAG) == COMPLAINT_FLAG
            is_unrelated |= is_second & ~np.logical_or.reduceat(is_negated, starts)
        # An urgent finding among untrained words may need its own expert.
        is_unrelated &= ~has_complaint | (effects > -_MIN_COMPLAINT_EFFECT)
        # Both sources of a bigram are stems, which have odd indices.
        is_bigram = first & second & 1
        rare_counts = np.bincount(term_clauses, is_bigram * is_rare_term, count)
        is_new = (rare_counts > 0) & (2 * rare_counts >= np.bincount(term_clauses, is_bigram, count))
        is_new |= (untrained_counts > 0) & ~has_complaint
        is_new &= (clause_flags & FINDING_FLAG == 0) & (indices > complaints)
        return Clauses(
            word_clauses, rows, is_remark, is_optional & is_unrelated, is_optional & (is_unrelated | is_new)
        )


def _compute_mild_effects(logits: Vector) -> Vector:
    """`logits` has a row for each label."""
    return np.asarray(logits[_FIRST_MILD_INDEX] - logits[_FIRST_MILD_INDEX - 1])


def _find_cell_starts(features: ParsedFeatures) -> Indices:
    """Return, for each note, the index in `features.tokens` at which its free text ends."""
    lengths = [
        text.tokens.index(b"|") if b"|" in text.tokens else len(text.tokens) for text in features.texts
    ]
    return np.asarray(features.token_indices[features.words.offsets[:-1]] + lengths)


def _sum_removed_logits(
    features: ParsedFeatures,
    clauses: Clauses,
    is_open: NDArray[np.bool_],
    compute_logits: Callable[[HashRows, Indices], Vector],
) -> Vector | None:
    """Return what the doubtful parts of each open note add to its logits, of shape (notes, labels)."""
    first, second = features.term_sources.T >> 1
    term_clauses = clauses.word_clauses[words := np.maximum(first, second)]
    # The terms of a function word are a part of their own, unless the whole clause is foreign.
    is_function = (features.word_flags[words] & FUNCTION_FLAG != 0) & ((first == second) | (second == 0))
    # A number's term has a word as its first source, and any other a stem.
    is_function &= (features.term_sources[:, 0] & 1 == 1) & ~clauses.is_foreign[term_clauses]
    is_selected = (
        (words > 0) & is_open[clauses.rows[term_clauses]] & (is_function | clauses.is_remark[term_clauses])
    )
    if not len(positions := is_selected.nonzero()[0]):
        return None
    keys = np.where(is_function, -words, term_clauses)[positions]
    positions, keys = positions[order := keys.argsort(kind="stable")], keys[order]
    offsets = np.concatenate([[0], (keys[1:] != keys[:-1]).nonzero()[0] + 1, [len(keys)]])
    part_clauses = term_clauses[positions[offsets[:-1]]]
    rows = clauses.rows[part_clauses]
    logits = compute_logits(HashRows(features.terms.hashes[positions], offsets), rows)
    effects = _compute_mild_effects(logits)
    is_foreign, is_function = clauses.is_foreign[part_clauses], keys[offsets[:-1]] < 0
    is_noise = clauses.is_remark[part_clauses] & ~is_foreign & (np.abs(effects) < _MAX_NOISE)
    # Without a bound, the removal of all mild noise would make a long note ever more urgent.
    mild_sums = np.bincount(rows, np.maximum(effects, 0) * is_noise)
    limits = np.maximum(np.bincount(rows, effects * is_noise), _MAX_NOISE_SUM)
    shares = (is_noise * (limits / np.maximum(mild_sums, limits))[rows]).astype(np.float32)
    shares[is_foreign | (is_function & (effects >= _MAX_NOISE))] = 1
    shares *= effects > 0
    sums = np.zeros((len(is_open), len(logits)), np.float32)
    np.add.at(sums, rows, (logits * shares).T)
    return sums if shares.any() else None


def mix_without_remarks(
    component: Component,
    paths: VitalSignPaths | None,
    acuity_count: int,
    features: ParsedFeatures,
    compute_logits: Callable[[HashRows, Indices], Vector],
) -> Vector:
    """Return the notes' probabilities. `compute_logits` receives rows of terms, and the note of each."""
    mixed = mix_components([component], paths, acuity_count)
    if not (clauses := features.clauses):
        return mixed
    labels, is_open = mixed.argmax(axis=1), mixed[:, :_FIRST_MILD_INDEX].sum(axis=1) > _MIN_URGENT_PROBABILITY
    is_open[clauses.rows[clauses.is_foreign]] = True
    is_open &= labels >= _FIRST_MILD_INDEX
    if paths:
        # A milder value may have passed these tests, and so have acuity 1 where this one has 2.
        is_open[paths.rows] = True
    is_open &= (labels > 0) & (labels < acuity_count)
    if (
        not is_open.any()
        or (removed := _sum_removed_logits(features, clauses, is_open, compute_logits)) is None
    ):
        return mixed
    weights = component.probabilities * np.exp(removed.min(axis=1, keepdims=True) - removed) + np.float32(
        1e-30
    )
    other = mix_components(
        [component._replace(probabilities=weights / weights.sum(axis=1, keepdims=True))], paths, acuity_count
    )
    return np.where(
        (is_open & (other.argmax(axis=1) < np.minimum(labels, _FIRST_MILD_INDEX)))[:, None], other, mixed
    )
