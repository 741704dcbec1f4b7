"""Tells the terms that the network has trained from those that only collide with them."""

import functools
import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence, Set
from dataclasses import replace
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import (
    Features,
    Hashes,
    HashRows,
    ParsedFeatures,
    combine_hashes,
    find_members,
    hash_words,
)
from peermoe.model.builtin.known_words import KnownTerms, list_decisive_keys
from peermoe.model.builtin.remarks import ClauseClassifier, confirm_acuity_scale
from peermoe.model.builtin.spec import Options
from peermoe.model.builtin.two_note_rule import find_repeated_terms, select_terms
from peermoe.model.protocol import Tensors, Vector
from peermoe.text.derivation import is_rare_word
from peermoe.text.negation import NEGATED
from peermoe.text.vital_functions import SUBJECT_WORDS, find_doubtful_statements, is_denied_function
from peermoe.text.vocabulary import FUNCTION_WORDS, WORD_PATTERN, is_possible_finding

# A new term takes as many updates as the filter has parts. A frequent one needs only these newest parts.
_RECENT_PART_COUNT: Final = 3
# Training notes seldom have a word more often. More of it would outweigh the topic's words.
_MAX_GATE_OCCURRENCE_COUNT: Final = 2
_MAX_PHRASE_DEVIATION: Final = 0.05
_MAX_CACHED_STATEMENT_COUNT: Final = 4096
_SENTENCE_PATTERN: Final = re.compile(r"(?:[^.;|?!]|\.(?=\d))+[.;|?!]*")


@functools.cache
def _hash_subject_stems(options: Options) -> Hashes:
    return np.unique(hash_words(sorted(SUBJECT_WORDS), options)[1])


def select_marked_terms(
    repeated_terms: Hashes, features: Features, terms: HashRows, options: Options
) -> Hashes:
    """Return the filter's keys for `repeated_terms`. `terms` adds the cells' to `features`."""
    words, stems = features.word_terms.T
    is_subject = find_members(stems, _hash_subject_stems(options))
    bigrams = combine_hashes(stems[:-1], stems[1:])[is_subject[:-1] | is_subject[1:]]
    positions = np.arange(len(terms.hashes)) - terms.offsets[:-1].repeat(terms.lengths)
    cell_terms = terms.hashes[positions >= features.terms.lengths.repeat(terms.lengths)]
    is_reported = find_repeated_terms(HashRows(features.report_keys, features.words.offsets))
    return np.concatenate(
        [
            np.intersect1d(repeated_terms, features.word_terms),
            list_decisive_keys(
                np.intersect1d(repeated_terms, np.concatenate([words[is_subject], bigrams, cell_terms]))
            ),
            features.report_keys[is_reported | options.reveal_single_note_terms],
        ]
    )


class TermEvidence(NamedTuple):
    # Upper bounds.
    frequencies: Vector
    # Whether all parts of the filter have the term.
    is_marked: NDArray[np.bool_]
    is_trained: NDArray[np.bool_]


class TrainedTerms:
    """Under one shared version. `estimate_frequencies` returns an upper bound for each term."""

    def __init__(
        self,
        shared: Tensors,
        options: Options,
        estimate_frequencies: Callable[[Hashes], Vector],
        zero_frequency: float,
        collision_frequency: float,
        is_acuity: bool,
    ) -> None:
        self._options, self._estimate_frequencies = options, estimate_frequencies
        self.filter = KnownTerms(shared)
        self._zero_frequency, self._collision_frequency = zero_frequency, collision_frequency
        # By the statement's `word_terms`. It is emptied when full.
        self._trained_statements: dict[bytes, bool] = {}
        is_acuity = (
            is_acuity and options.revision > 2 and confirm_acuity_scale(shared, options, self.confirm_terms)
        )
        self._classifier = ClauseClassifier(shared) if is_acuity else None

    def _collect_evidence(self, terms: Hashes) -> TermEvidence:
        frequencies, marks = self._estimate_frequencies(terms), self.filter.find_marks(terms)
        is_marked = np.asarray(marks.all(axis=0))
        is_recent = (frequencies > self._collision_frequency) & marks[:_RECENT_PART_COUNT].all(axis=0)
        return TermEvidence(
            frequencies, is_marked, (is_marked | is_recent) & (frequencies > self._zero_frequency)
        )

    def get_evidence(self, features: ParsedFeatures) -> TermEvidence:
        """Return that for `features.word_terms`, which most checks of a prediction read."""
        if (evidence := features.evidence_cache.get(self)) is None:
            features.evidence_cache.clear()
            evidence = features.evidence_cache[self] = self._collect_evidence(features.word_terms)
        return evidence

    def confirm_terms(self, terms: Hashes) -> NDArray[np.bool_]:
        """Return whether each term of a word or a stem is trained."""
        return self._collect_evidence(terms).is_trained

    def confirm_decisive_terms(self, terms: Hashes) -> bool:
        """Whether all are trained: terms of cells, or those of a vital function's word and its bigrams."""
        return bool(self.filter.confirm_terms(list_decisive_keys(terms), _RECENT_PART_COUNT).all())

    def select_features(self, features: ParsedFeatures) -> ParsedFeatures:
        """Return `features` with only the trained terms, and only the trained words for the gate."""
        frequencies = self._estimate_frequencies(hashes := features.terms.hashes)
        is_confirmed = self.get_evidence(features).is_trained | (features.words.hashes == 0)[:, None]
        sources, is_bias = is_confirmed.take(features.term_sources), hashes == 0
        is_trained = sources[:, 0] & sources[:, 1] & (frequencies > self._zero_frequency)
        is_trained_word = is_confirmed[:, 0] & is_confirmed[:, 1]
        is_trained_word &= ~features.words.find_repetitions(_MAX_GATE_OCCURRENCE_COUNT)
        clauses = None
        if self._classifier and features.words.row_count:
            is_rare = frequencies <= self._collision_frequency
            clauses = self._classifier.classify_clauses(features, is_confirmed[:, 0], is_trained, is_rare)
            is_trained_word &= ~clauses.is_unrelated[clauses.word_clauses] | (features.words.hashes == 0)
        return replace(
            features,
            clauses=clauses,
            terms=select_terms(features.terms, is_trained | is_bias),
            term_sources=features.term_sources.compress(is_trained | is_bias, axis=0),
            gate_words=select_terms(features.words, is_trained_word),
            untrained_terms=select_terms(features.terms, ~is_trained | is_bias),
        )

    def find_unreported_findings(self, features: ParsedFeatures) -> NDArray[np.bool_]:
        """Return whether each word plainly reports a finding that is trained only in uncertain denials."""
        keys = features.report_keys
        is_unreported = (keys != 0) & self.get_evidence(features).is_trained[:, 0]
        is_unreported[is_unreported] = ~self.filter.confirm_terms(keys[is_unreported], _RECENT_PART_COUNT)
        return np.asarray(is_unreported)

    def find_dropped_words(self, features: ParsedFeatures) -> NDArray[np.bool_]:
        """Return whether neither the term nor the stem of each word is trained."""
        is_trained = self.get_evidence(features).is_trained
        return np.asarray(~(is_trained[:, 0] | is_trained[:, 1]))

    def list_dropped_words(self, features: ParsedFeatures) -> dict[int, list[str]]:
        """Return each row's dropped words, but no denied ones."""
        rows = defaultdict[int, list[str]](list)
        for row, word in features.list_words(
            self.find_dropped_words(features) & (features.polarities != NEGATED)
        ):
            if word not in FUNCTION_WORDS and len(word) > 1:
                rows[row].append(word)
        return rows

    def _is_fixed_phrase(self, words: Hashes, bigrams: Hashes) -> bool:
        """Whether the rarest word is as frequent as the rarest bigram, which a collision seldom is."""
        if not len(bigrams):
            return False
        frequencies = (float(self._estimate_frequencies(terms).min()) for terms in (words, bigrams))
        return math.isclose(*frequencies, rel_tol=_MAX_PHRASE_DEVIATION)

    def find_untrained_statements(
        self, features: ParsedFeatures, min_frequency: float, collision_frequency: float
    ) -> Iterator[tuple[int, str]]:
        """Yield the row and the spelling of each untrained statement about a vital function.

        Without the filter, only a fixed phrase or a term above `collision_frequency` counts as trained.
        """
        start = 0
        for row, text in enumerate(features.texts):
            for indices in find_doubtful_statements(text.tokens, text.polarities):
                positions = features.token_indices.searchsorted([start + index for index in indices])
                terms = features.word_terms.take(positions, axis=0)
                if (is_trained := self._trained_statements.get(key := terms.tobytes())) is None:
                    if len(self._trained_statements) >= _MAX_CACHED_STATEMENT_COUNT:
                        self._trained_statements.clear()
                    is_trained = self._is_trained_statement(terms, min_frequency, collision_frequency)
                    self._trained_statements[key] = is_trained
                if not is_trained or is_denied_function(text.tokens, text.polarities, indices):
                    yield row, b" ".join(text.tokens[index] for index in indices).decode(errors="replace")
            start += len(text.tokens)

    def _is_trained_statement(self, terms: Hashes, bound: float, collision_frequency: float) -> bool:
        words, stems = terms.T
        is_subject = find_members(stems, _hash_subject_stems(self._options))
        bigrams = combine_hashes(stems[:-1], stems[1:])[: len(stems) * self._options.bigrams]
        is_marked = (is_subject[:-1] | is_subject[1:])[: len(bigrams)]
        if self.filter.is_empty and not self._is_fixed_phrase(words, bigrams):
            bound = max(collision_frequency, bound)
        return bool(
            (self._estimate_frequencies(np.concatenate([words, bigrams])) > bound).all()
            and self.confirm_terms(words).all()
            and self.confirm_decisive_terms(np.concatenate([words[is_subject], bigrams[is_marked]]))
        )


def select_encoder_sentences(text: str, dropped_words: Sequence[str]) -> str:
    """Return `text` for an encoder, without repeated sentences and untrained ones that name no finding."""
    dropped = set(dropped_words)
    first, *others = _SENTENCE_PATTERN.findall(text) or [text]
    distinct = {sentence.strip(" .;|"): sentence for sentence in others}.values()
    kept = [sentence for sentence in distinct if not (dropped and _is_untrained_remark(sentence, dropped))]
    return text if len(kept) == len(others) else "".join([first, *kept])


def _is_untrained_remark(sentence: str, dropped_words: Set[str]) -> bool:
    words = {word for word in WORD_PATTERN.findall(sentence.casefold()) if len(word) > 1} - FUNCTION_WORDS
    is_finding = any(is_possible_finding(word) or is_rare_word(word) for word in words)
    return bool(words) and words <= dropped_words and not is_finding
