"""Detects texts that are unlike the network's notes, from the term frequencies in the shared parts.

The two frequency tables hash terms independently, so they form a count-min sketch. A word is known if its
estimate exceeds what collisions give a random word. See journal/abstention.md.
"""

import functools
import math
import re
from collections import Counter
from collections.abc import Sequence, Set
from itertools import compress
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import Cell, Note, join_words
from peermoe.columns.categories import AFFIRMATIONS, DENIALS, parse_flag
from peermoe.columns.cells import is_unrecorded
from peermoe.model.builtin.emergency_terms import find_emergency_terms, get_term_hashes
from peermoe.model.builtin.features import (
    Features,
    Hashes,
    compute_buckets,
    extract_features,
    hash_ambiguous_forms,
    hash_phrase,
    hash_words,
)
from peermoe.model.builtin.spec import GENERAL_EXPERT, Options
from peermoe.model.ignored import UntrainedWords
from peermoe.model.protocol import Tensors, Vector
from peermoe.text.derivation import is_rare_word
from peermoe.text.unknown_words import MIN_UNREAD_CLAUSE_SHARE
from peermoe.text.vocabulary import FUNCTION_WORDS, WORD_PATTERN, WordKind, find_word_kind

_FUNCTION_HASHES: Final = np.unique(extract_features([" ".join(FUNCTION_WORDS)], Options()).words.hashes)
# The share of random words that collisions may make known.
_COLLISION_RATE: Final = 0.035
# The share of a foreign text's words that are assumed to be known anyway.
_FOREIGN_KNOWN_RATE: Final = 0.25
# Bounds on the estimated share of unknown words. New words come in phrases, and new clinics bring more.
_UNKNOWN_RATE_RANGE: Final = (0.17, 0.5)
# The network's own notes are expected to fail either test with at most this probability.
_FALSE_ALARM_RATE: Final = 0.01
# A note of a third of the mean length, at three terms a word, must still pass.
_TERMS_PER_SHORT_NOTE_WORD: Final = 9
# The share of notes with an untrained clinical term, per rare term in a note; measured on real complaints.
_UNTRAINED_SHARE_PER_RARE_TERM: Final = 0.1
# In fewer notes, an emergency term has too little weight to outweigh a mild complaint beside it.
_MIN_EMERGENCY_NOTE_COUNT: Final = 4
# A word that is always ambiguous is as frequent as that form, to within this fraction. A collision seldom is.
_MAX_FORM_DEVIATION: Final = 0.2
_MAX_CACHED_PHRASE_COUNT: Final = 4096
_MAX_PHRASE_BYTES: Final = 80
# Shorter clinical words are mostly parts of the body and qualifiers, not complaints or diagnoses.
_TERM_PATTERN: Final = re.compile(r"[a-z]{6,40}")


@functools.lru_cache(maxsize=8192)
def _hash_term(word: str, is_rare: bool) -> int | None:
    if not (is_rare_word(word) if is_rare else find_word_kind(word) == WordKind.CLINICAL):
        return None
    return int(hash_words([word])[0])


def _has_unread_clause(text: str, rare_words: Set[str]) -> bool:
    """An untrained rare word counts as the filter counts an unknown one."""
    for clause in re.split(r"[.,;|]", text):
        words = [word for word in re.findall(r"[a-z]+", clause) if word not in FUNCTION_WORDS]
        unread_count = sum(len(word) for word in words if word in rare_words)
        if unread_count and unread_count >= MIN_UNREAD_CLAUSE_SHARE * sum(map(len, words)):
            return True
    return False


class FamiliarityTest:
    """A likelihood-ratio test on how many of a text's words are known, calibrated to one shared version."""

    def __init__(self, shared: Tensors, options: Options, is_acuity: bool) -> None:
        self._options, self._is_acuity = options, is_acuity
        self._flag_frequencies: dict[tuple[str, tuple[str, ...]], float] = {}
        self._tables = shared["linear_frequencies"], shared["expert_frequencies"]
        self._sorted_tables = [(np.linspace(0, 1, len(t) - 1), np.sort(t[1:])) for t in self._tables]
        self._term_frequencies: dict[str, tuple[float, float]] = {}
        self._trained_phrases: dict[tuple[bytes, bytes], bool] = {}
        # The estimate is the minimum of four buckets: two tables, for the word and for its stem.
        self._min_frequency = self._compute_collision_bound(bucket_count=4)
        self._min_word_frequency = self._compute_collision_bound(bucket_count=2)
        note_count = max(float(shared["note_counts"][GENERAL_EXPERT]), 1)
        min_frequency = (_MIN_EMERGENCY_NOTE_COUNT - 0.5) / note_count
        self._min_emergency_frequency = max(self._min_frequency, min_frequency)
        # An estimate is an upper bound. Only an acuity is also withheld for a term that may be rare.
        self._min_term_frequency = self._min_emergency_frequency if is_acuity else min_frequency
        # Good-Turing: terms seen once are about as frequent as terms never seen.
        single_frequency = 1.5 / note_count
        frequencies = self._tables[0][1:]
        term_count = max(float(frequencies.sum()), 1e-9)
        rare_count = float(frequencies[frequencies <= self._min_frequency + single_frequency].sum())
        unknown_rate = float(np.clip(rare_count / term_count, *_UNKNOWN_RATE_RANGE))
        self._known_score = math.log((1 - unknown_rate) / _FOREIGN_KNOWN_RATE)
        self._unknown_score = math.log(unknown_rate / (1 - _FOREIGN_KNOWN_RATE))
        self._zero_frequency = single_frequency / 10
        self._min_flag_frequency = max(self._min_frequency, self._zero_frequency)
        # Terms of one note are not sent without `reveal_single_note_terms`, so those of two count too.
        new_term_count = float(frequencies[frequencies <= 2 * single_frequency].sum())
        self._are_new_words_rare = new_term_count * _UNTRAINED_SHARE_PER_RARE_TERM < _FALSE_ALARM_RATE
        # Short complaints often consist of new words only, and are answered from the prior.
        self._requires_known_word = (
            unknown_rate ** (term_count / _TERMS_PER_SHORT_NOTE_WORD) < _FALSE_ALARM_RATE
        )

    def _compute_collision_bound(self, bucket_count: int) -> float:
        """Return what the minimum of `bucket_count` random buckets exceeds at `_COLLISION_RATE`."""
        quantile = 1 - _COLLISION_RATE ** (1 / bucket_count)
        # `np.quantile` takes ten times as long, for each shared version.
        return min(float(np.interp(quantile, *table)) for table in self._sorted_tables)

    def _estimate_frequencies(self, terms: Hashes) -> Vector:
        first, second = (
            table[compute_buckets(terms, len(table), shift)]
            for table, shift in zip(self._tables, (0, 16), strict=True)
        )
        return np.minimum(first, second)

    def _list_affirmed_words(
        self, features: Features, notes: Sequence[Note], is_selected: NDArray[np.bool_], *, is_rare: bool
    ) -> dict[int, list[str]]:
        """Return each row's selected words that are rare, or else those that are clinical."""
        # A gate hash equals the term, but for its lowest bit, only for an affirmed word.
        is_selected = is_selected & (features.words.hashes == features.word_terms[:, 0] | 1)
        selected_terms, rows = set(features.word_terms[is_selected, 0].tolist()), {}
        for row in np.flatnonzero(np.logical_or.reduceat(is_selected, features.words.offsets[:-1])).tolist():
            start, stop = features.words.offsets[row : row + 2]
            terms = selected_terms.intersection(features.word_terms[start:stop, 0].tolist())
            candidates = dict.fromkeys(_TERM_PATTERN.findall(join_words(notes[row]).lower()))
            if words := [word for word in candidates if _hash_term(word, is_rare) in terms]:
                rows[row] = words
        return rows

    def find_untrained_words(self, features: Features, notes: Sequence[Note]) -> UntrainedWords:
        """Find the affirmed clinical terms, rare words and emergencies that are untrained."""
        word_estimates, stem_estimates = self._estimate_frequencies(features.word_terms).T
        is_untrained = np.maximum(word_estimates, stem_estimates) < self._zero_frequency
        rows = self._list_affirmed_words(features, notes, is_untrained, is_rare=False)
        # In a small network, too many notes have an untrained term to abstain on each.
        unsafe_rows = set(rows if self._are_new_words_rare else ())
        is_untrained = word_estimates <= max(self._zero_frequency, self._min_word_frequency * self._is_acuity)
        for row, words in self._list_affirmed_words(features, notes, is_untrained, is_rare=True).items():
            if _has_unread_clause(join_words(notes[row]).lower(), set(words)):
                rows[row] = [*rows.get(row, ()), *words]
                unsafe_rows.add(row)
        for row, findings in self.find_untrained_findings(features, notes).rows.items():
            rows[row] = list(dict.fromkeys([*rows.get(row, ()), *findings]))
            unsafe_rows.add(row)
        return UntrainedWords(rows, unsafe_rows)

    def find_untrained_findings(self, features: Features, notes: Sequence[Note]) -> UntrainedWords:
        """Find rare emergencies, and plain reports of a word that training notes may only have denied."""
        rows, terms = dict(self.find_rare_emergencies(features).rows), features.word_terms[:, 0]
        ambiguous_terms = hash_ambiguous_forms(terms)
        frequencies, ambiguous = self._estimate_frequencies(np.stack([terms, ambiguous_terms]))
        tolerances = np.minimum(_MAX_FORM_DEVIATION * ambiguous, self._min_term_frequency)
        is_denied = np.abs(frequencies - ambiguous) <= tolerances
        is_denied &= ambiguous > max(self._max_collision_frequency, self._min_emergency_frequency)
        for position in np.flatnonzero(is_denied & (features.words.hashes == terms | 1)).tolist():
            row = int(features.words.offsets.searchsorted(position, "right")) - 1
            hashes, term = features.terms.slice_rows(row, row + 1).hashes, terms[position]
            if np.count_nonzero(hashes == ambiguous_terms[position]) < np.count_nonzero(hashes == term):
                words = list(set(WORD_PATTERN.findall(join_words(notes[row]).casefold())) - FUNCTION_WORDS)
                for word in compress(words, hash_words(words) == term):
                    rows[row] = list(dict.fromkeys([*rows.get(row, ()), word]))
        return UntrainedWords(rows, set(rows))

    def find_rare_emergencies(self, features: Features) -> UntrainedWords:
        rows: dict[int, list[str]] = {}
        for (row, term), count in Counter(find_emergency_terms(features)).items():
            if term not in self._term_frequencies:
                self._term_frequencies[term] = self._estimate_term_frequencies(term)
            frequency, ambiguous_frequency = self._term_frequencies[term]
            if ambiguous_frequency:
                hashes = features.terms.slice_rows(row, row + 1).hashes
                # `no daytime seizure` may be a denial, so it trains its own form but no plain report.
                if np.count_nonzero(hashes == hash_ambiguous_forms(hash_words(term.split()))[-1]) < count:
                    frequency -= ambiguous_frequency
            if frequency <= self._min_term_frequency:
                rows[row] = list(dict.fromkeys([*rows.get(row, ()), term]))
        return UntrainedWords(rows, set(rows))

    def _estimate_term_frequencies(self, term: str) -> tuple[float, float]:
        """Return the frequency of the affirmed `term`, and the part of it that a negation may cover."""
        # Neither a collision nor another word with the same stem makes an emergency term known.
        frequency = float(self._estimate_frequencies(get_term_hashes(term)).min())
        ambiguous_frequency = float(
            self._estimate_frequencies(hash_ambiguous_forms(hash_words(term.split()))).min()
        )
        return frequency, ambiguous_frequency * (ambiguous_frequency > self._max_collision_frequency)

    @functools.cached_property
    def _max_collision_frequency(self) -> float:
        """The bound on the estimate of one untrained term, which has two buckets."""
        return self._compute_collision_bound(bucket_count=1)

    def is_rare_measurement(self, terms: Sequence[int]) -> bool:
        frequencies = self._estimate_frequencies(np.array(terms, np.uint32))
        return not terms or bool(frequencies.min() <= self._min_emergency_frequency)

    def is_trained_phrase(self, first: bytes, second: bytes) -> bool:
        """Whether several notes affirm the pair of words and several negate it, as they do a finding."""
        if not self._options.bigrams or len(first) + len(second) > _MAX_PHRASE_BYTES:
            return False
        if (is_trained := self._trained_phrases.get(words := (first, second))) is None:
            if len(self._trained_phrases) >= _MAX_CACHED_PHRASE_COUNT:
                self._trained_phrases.clear()
            frequency = self._estimate_frequencies(hash_phrase(words, self._options)).min()
            is_trained = self._trained_phrases[words] = bool(frequency > self._min_emergency_frequency)
        return is_trained

    def select_trained_words(self, words: Sequence[str]) -> set[str]:
        features = extract_features(words, self._options)
        word_estimates, stem_estimates = self._estimate_frequencies(features.word_terms).T
        # A misspelling usually has a trained stem, which leaves the word's two buckets as evidence.
        is_known = (word_estimates > self._min_word_frequency) & (stem_estimates > self._min_frequency)
        is_known &= features.words.hashes != 0
        return set(compress(words, np.logical_or.reduceat(is_known, features.words.offsets[:-1])))

    def is_untrained_flag(self, cell: Cell, quantiles: Vector | None) -> bool:
        """Whether `cell` has a flag or a category in another spelling than the network's notes: `X` for `Y`.

        `quantiles` are those of its column, if that is numeric.
        """
        if cell.value is not None and quantiles is not None:
            # Some databases export true as -1.
            return cell.value == -1 and -0.01 < quantiles.min() <= quantiles.max() < 1.01
        if is_unrecorded(cell.text) or (cell.codes and cell.is_prose):
            return False
        affirmed, denied = (
            self._sum_flag_frequencies(cell.column, words) for words in (AFFIRMATIONS, DENIALS)
        )
        frequency = 0.0 if cell.value is not None else self._estimate_cell_frequency(cell.column, cell.words)
        if (flag := parse_flag(cell)) is False:
            # In a column such as `conscious`, the denial is the finding.
            is_finding = affirmed > denied > 0 or affirmed > 0.5
            is_finding |= quantiles is not None and bool(np.isclose(np.median(quantiles), 1, 0.01))
            return is_finding and frequency <= self._min_flag_frequency
        if cell.value is not None:
            return affirmed + denied > 0 or bool(
                abs(cell.value) == 1 and self.select_trained_words([cell.column])
            )
        is_coded = (cell.is_category or denied > 0) and not cell.is_prose
        if not (
            flag or affirmed or is_coded or (not cell.is_prose and re.match(r"(?i)y(?:es)?\b", cell.text))
        ):
            return False
        if flag or affirmed + denied > 0:
            return frequency <= self._min_flag_frequency
        if not any(map(str.isalnum, cell.words)):
            # A column of marks and empty cells is learned from its name.
            frequency = max(self._estimate_cell_frequency(cell.column, word) for word in ("y", "yes", "true"))
            return frequency > self._min_flag_frequency or not self.select_trained_words([cell.column])
        return frequency < self._zero_frequency

    def _sum_flag_frequencies(self, column: str, spellings: tuple[str, ...]) -> float:
        if (key := (column, spellings)) not in self._flag_frequencies:
            frequencies = [self._estimate_cell_frequency(column, spelling) for spelling in spellings]
            # Only one term of a flag is its own.
            floor = self._max_collision_frequency
            self._flag_frequencies[key] = sum(frequency for frequency in frequencies if frequency > floor)
        return self._flag_frequencies[key]

    def _estimate_cell_frequency(self, column: str, words: str) -> float:
        terms = extract_features([f"{column} {words}", column], self._options).terms
        own_terms = np.setdiff1d(terms.slice_rows(0, 1).hashes, terms.slice_rows(1, 2).hashes)
        return float(self._estimate_frequencies(own_terms).min()) if len(own_terms) else 0.0

    def detect_unfamiliar_texts(self, features: Features, is_filtered: bool = True) -> NDArray[np.bool_]:
        estimates = np.minimum(*self._estimate_frequencies(features.word_terms).T)
        hashes, starts = features.words.hashes, features.words.offsets[:-1]
        is_unknown = (estimates <= self._min_frequency) & (hashes != 0)
        positions = np.searchsorted(_FUNCTION_HASHES, hashes)
        is_known = ~is_unknown & (_FUNCTION_HASHES.take(positions, mode="clip") != hashes)
        known_counts = np.add.reduceat(is_known, starts, dtype=np.intp)
        unknown_counts = np.add.reduceat(is_unknown, starts, dtype=np.intp)
        scores = self._known_score * known_counts + self._unknown_score * unknown_counts
        is_unfamiliar: NDArray[np.bool_] = scores < math.log(_FALSE_ALARM_RATE)
        # Without the vocabulary, nothing shows that a new word is a word.
        is_unfamiliar |= (self._requires_known_word or not is_filtered) & (known_counts == 0)
        return is_unfamiliar
