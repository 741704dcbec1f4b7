"""Detects texts that are unlike the network's notes, from the term frequencies in the shared parts.

The two frequency tables hash terms independently, so they form a count-min sketch. A word is frequent if its
estimate exceeds what collisions give most random words. See journal/abstention.md.
"""

import math
import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import lru_cache, partial
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import Cell, Note, join_words
from peermoe.columns.categories import AFFIRMATIONS, DENIALS, parse_flag
from peermoe.columns.cells import is_unrecorded
from peermoe.model.builtin.emergency_terms import find_emergency_terms, hash_emergency_term
from peermoe.model.builtin.features import (
    FUNCTION_FLAG,
    Features,
    Hashes,
    ParsedFeatures,
    compute_buckets,
    extract_features,
    find_members,
    hash_phrase,
)
from peermoe.model.builtin.spec import GENERAL_EXPERT, Options
from peermoe.model.builtin.trained_terms import TrainedTerms
from peermoe.model.ignored import UntrainedWords
from peermoe.model.protocol import Tensors, Vector
from peermoe.text.derivation import is_rare_word
from peermoe.text.negation import AFFIRMED, NEGATED, is_word
from peermoe.text.unknown_words import has_unread_clause
from peermoe.text.vocabulary import FUNCTION_WORDS, WORD_PATTERN, WordKind, find_word_kind, is_context_word
from peermoe.text.word_cache import WordCache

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
# Training has not shown that an emergency outweighs the rest of a note with so many times the mean of terms.
_MAX_LENGTH_RATIO: Final = 3
_MIN_LONG_NOTE_TERM_COUNT: Final = 60
# A word that is always ambiguous is as frequent as that form, to within this fraction. A collision seldom is.
_MAX_FORM_DEVIATION: Final = 0.2
_MAX_CACHED_MEASUREMENT_COUNT: Final = 4096
# Shorter clinical words are mostly parts of the body and qualifiers, not complaints or diagnoses.
_TERM_PATTERN: Final = re.compile(r"[a-z]{6,40}")


def _find_term_kind(word: str) -> WordKind | None:
    if not _TERM_PATTERN.fullmatch(word) or is_context_word(word):
        return None
    return WordKind.RARE if is_rare_word(word) else find_word_kind(word)


_TERM_KINDS: Final = WordCache(_find_term_kind)


def _list_terms(
    features: ParsedFeatures, is_selected: NDArray[np.bool_], kind: WordKind
) -> dict[int, list[str]]:
    """Return each row's selected words of `kind` that are not negated."""
    rows = defaultdict[int, list[str]](list)
    for row, word in features.list_words(is_selected & (features.polarities != NEGATED)):
        if _TERM_KINDS[word] is kind:
            rows[row].append(word)
    return rows


def _select_prose_words(words: Iterable[tuple[int, str]], notes: Sequence[Note]) -> list[tuple[int, str]]:
    """Omit the words of categories and of the names of columns, which are reported with their cells."""

    def is_prose(note: Note, word: str) -> bool:
        if isinstance(note, str) or not note.cells:
            return True
        texts = note.text, *(cell.words for cell in note.cells if cell.is_prose)
        return any(word in text.casefold() for text in texts)

    return [(row, word) for row, word in words if any(is_prose(notes[row], w) for w in word.split())]


def _is_unrelated_phrase(features: ParsedFeatures, row: int, dropped_words: Sequence[str]) -> bool:
    """Whether a note is one clause, with two thirds of untrained everyday words: `stock market fever`."""
    start, stop = features.words.offsets[row : row + 2].tolist()
    if len(dropped_words) < 2 or features.is_phrase_start[start + 1 : stop].any():
        return False
    count = sum((find_word_kind(word) or "").startswith(WordKind.GENERAL) for word in dropped_words)
    return count >= 2 and 3 * count >= 2 * int(
        np.count_nonzero(features.word_flags[start:stop] & FUNCTION_FLAG == 0)
    )


def _estimate_frequencies(tables: tuple[Vector, Vector], terms: Hashes) -> Vector:
    first, second = tables
    return np.minimum(
        first.take(compute_buckets(terms, len(first))), second.take(compute_buckets(terms, len(second), 16))
    )


@lru_cache(maxsize=256)
def _hash_cell_terms(column: str, words: str, options: Options) -> Hashes:
    """Return the terms that `words` add to the name of their column."""
    terms = extract_features([f"{column} {words}", column], options).terms
    return np.setdiff1d(terms.slice_rows(0, 1).hashes, terms.slice_rows(1, 2).hashes)


class FamiliarityTest:
    """A likelihood-ratio test on how many of a text's words are known, calibrated to one shared version."""

    def __init__(self, shared: Tensors, options: Options, is_acuity: bool = False) -> None:
        self._options, self._is_acuity = options, is_acuity
        self._flag_frequencies: dict[tuple[str, tuple[str, ...]], float] = {}
        self._rare_measurements: dict[tuple[int, ...], bool] = {}
        self._tables = shared["linear_frequencies"], shared["expert_frequencies"]
        # A private network's tables are constant.
        self.has_frequencies = bool(np.ptp(self._tables[0]))
        self._term_frequencies: dict[str, tuple[float, float]] = {}
        # These refer to no `self`, so that an old version is freed without the garbage collector.
        self._estimate_frequencies = estimate = partial(_estimate_frequencies, self._tables)
        self._phrase_frequencies = WordCache[bytes, float](
            lambda phrase: float(estimate(hash_phrase(phrase.split(), options)).min())
        )
        # An estimate is the minimum of four buckets for a word and its stem, and of two for one term.
        self._min_frequency, self._min_word_frequency, self._max_collision_frequency = (
            self._compute_collision_bounds(np.array([4, 2, 1]))
        )
        note_count = max(float(shared["note_counts"][GENERAL_EXPERT]), 1)
        min_frequency = (_MIN_EMERGENCY_NOTE_COUNT - 0.5) / note_count
        self._min_emergency_frequency = max(self._min_frequency, min_frequency)
        # An estimate is an upper bound. Only an acuity is also withheld for a term that may be rare.
        self._min_term_frequency = self._min_emergency_frequency if is_acuity else min_frequency
        # Good-Turing: terms seen once are about as frequent as terms never seen.
        single_frequency = 1.5 / note_count
        frequencies = self._tables[0][1:]
        term_count = max(float(frequencies.sum()), 1e-9)
        self._max_term_count = max(_MAX_LENGTH_RATIO * term_count, _MIN_LONG_NOTE_TERM_COUNT)
        rare_count = float(frequencies[frequencies <= self._min_frequency + single_frequency].sum())
        unknown_rate = float(np.clip(rare_count / term_count, *_UNKNOWN_RATE_RANGE))
        self._known_score = math.log((1 - unknown_rate) / _FOREIGN_KNOWN_RATE)
        self._unknown_score = math.log(unknown_rate / (1 - _FOREIGN_KNOWN_RATE))
        self._zero_frequency = single_frequency / 10
        self.trained_terms = TrainedTerms(
            shared, options, estimate, self._zero_frequency, self._min_frequency, is_acuity
        )
        self._has_filter = not self.trained_terms.filter.is_empty
        # In constant tables, every statement would pass for a fixed phrase.
        self._min_statement_frequency = (
            min_frequency if self.has_frequencies else max(self._min_word_frequency, min_frequency)
        )
        self._min_flag_frequency = max(self._min_frequency, self._zero_frequency)
        # Terms of one note are not sent without `reveal_single_note_terms`, so those of two count too.
        new_term_count = float(frequencies[frequencies <= 2 * single_frequency].sum())
        self._are_new_words_rare = new_term_count * _UNTRAINED_SHARE_PER_RARE_TERM < _FALSE_ALARM_RATE
        # A saturated table has no rare bucket, however many words are new.
        self._are_new_words_rare &= not self.trained_terms.filter.is_dense
        self._has_short_notes = unknown_rate ** (term_count / _TERMS_PER_SHORT_NOTE_WORD) >= _FALSE_ALARM_RATE

    def _compute_collision_bounds(self, bucket_counts: NDArray[np.intp]) -> list[float]:
        """Return what the minimum of each number of random buckets exceeds at `_COLLISION_RATE`."""
        quantiles = 1 - _COLLISION_RATE ** (1 / bucket_counts)
        # `np.quantile` takes ten times as long, for each shared version.
        bounds = [np.interp(quantiles, np.linspace(0, 1, len(t) - 1), np.sort(t[1:])) for t in self._tables]
        return list(np.minimum(*bounds).tolist())

    def find_untrained_words(
        self, features: Features, notes: Sequence[Note], has_encoder: bool
    ) -> UntrainedWords:
        """A pretrained encoder reads every word, but only training shows that one is an emergency."""
        assert isinstance(features, ParsedFeatures)
        evidence = self.trained_terms.get_evidence(features)
        word_estimates = evidence.frequencies[:, 0]
        rows, findings = dict[int, list[str]](), list[tuple[int, str]]()
        if not has_encoder:
            is_untrained = self.trained_terms.find_dropped_words(features)
            rows = _list_terms(features, is_untrained, WordKind.CLINICAL)
            is_untrained = word_estimates <= max(
                self._zero_frequency, self._min_word_frequency * self._is_acuity
            )
            if self._has_filter and self._is_acuity:
                is_untrained = ~evidence.is_trained[:, 0]
            for row, words in _list_terms(features, is_untrained, WordKind.RARE).items():
                if has_unread_clause(join_words(notes[row]).lower(), set(words)):
                    findings += [(row, word) for word in words]
        findings += self.find_rare_emergencies(features) + self._find_denied_words(features, word_estimates)
        if self._is_acuity:
            statements = self.trained_terms.find_untrained_statements(
                features, self._min_statement_frequency, self._min_word_frequency
            )
            findings += _select_prose_words(statements, notes)
        # In a small network, too many notes have an untrained term to abstain on each.
        unsafe_rows = {row for row, _ in findings}.union(rows if self._are_new_words_rare else ())
        for row, word in findings:
            rows.setdefault(row, []).append(word)
        dropped = (
            self.trained_terms.list_dropped_words(features).items()
            if features.untrained_terms and not has_encoder
            else ()
        )
        if features.clauses:
            unsafe_rows.update(row for row, words in dropped if _is_unrelated_phrase(features, row, words))
        if dropped:
            for row, word in _select_prose_words(((row, w) for row, words in dropped for w in words), notes):
                rows.setdefault(row, []).append(word)
        return UntrainedWords({row: " ".join(words).split() for row, words in rows.items()}, unsafe_rows)

    def _find_denied_words(self, features: ParsedFeatures, frequencies: Vector) -> list[tuple[int, str]]:
        """Return the row and the word of each plain report that training notes may only have denied."""
        ambiguous = self._estimate_frequencies(features.ambiguous_terms)
        tolerances = np.minimum(_MAX_FORM_DEVIATION * ambiguous, self._min_term_frequency)
        is_denied = np.abs(frequencies - ambiguous) <= tolerances
        is_denied &= ambiguous > max(self._max_collision_frequency, self._min_emergency_frequency)
        is_denied |= self.trained_terms.find_unreported_findings(features) & self._is_acuity
        words = features.list_words(is_denied & (features.polarities == AFFIRMED))
        return [(row, word) for row, word in words if word not in FUNCTION_WORDS and WORD_PATTERN.match(word)]

    def find_rare_emergencies(self, features: ParsedFeatures) -> list[tuple[int, str]]:
        """Return the row and the term of each occurrence."""
        occurrences, is_long = [], (features.terms.lengths > self._max_term_count) & self._is_acuity
        for row, term, is_ambiguous in find_emergency_terms(features):
            if term not in self._term_frequencies:
                # Neither a collision nor another word with the same stem makes an emergency term known.
                total, ambiguous = (
                    float(self._estimate_frequencies(h).min()) for h in hash_emergency_term(term)
                )
                words = extract_features([term], self._options).word_terms[1:]
                total *= bool(self.trained_terms.confirm_terms(words).all())
                # `no daytime seizure` may be a denial, so it trains its own form but no plain report.
                self._term_frequencies[term] = (
                    total - ambiguous * (ambiguous > self._max_collision_frequency),
                    total,
                )
            if self._term_frequencies[term][is_ambiguous] <= self._min_term_frequency or is_long[row]:
                occurrences.append((row, term))
        return occurrences

    def is_rare_measurement(self, terms: Sequence[int], is_marked: bool = True) -> bool:
        """A version has few distinct lists of `terms`: one for each level of a value, and each code."""
        if (is_rare := self._rare_measurements.get(key := (is_marked, *terms))) is None:
            if len(self._rare_measurements) >= _MAX_CACHED_MEASUREMENT_COUNT:
                self._rare_measurements.clear()
            is_rare = self._rare_measurements[key] = self._test_measurement(terms, is_marked)
        return is_rare

    def _test_measurement(self, terms: Sequence[int], is_marked: bool) -> bool:
        hashes = np.array(terms, np.uint32)
        if is_marked and not self.trained_terms.confirm_decisive_terms(hashes):
            return True
        return not terms or bool(self._estimate_frequencies(hashes).min() <= self._min_emergency_frequency)

    def is_trained_phrase(self, first: bytes, second: bytes) -> bool:
        """Whether several notes affirm the pair of words and several negate it, as they do a finding."""
        is_pair = self._options.bigrams and is_word(second)
        return is_pair and self._phrase_frequencies[first + b" " + second] > self._min_emergency_frequency

    def select_trained_words(self, words: Sequence[str]) -> set[str]:
        features = extract_features(words, self._options)
        word_estimates, stem_estimates = self._estimate_frequencies(features.word_terms).T
        # A misspelling usually has a trained stem, which leaves the word's two buckets as evidence.
        is_known = (word_estimates > self._min_word_frequency) & (stem_estimates > self._min_frequency)
        return {words[row] for row, _ in features.list_words(is_known)}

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
        own_terms = _hash_cell_terms(column, words, self._options)
        return float(self._estimate_frequencies(own_terms).min()) if len(own_terms) else 0.0

    def detect_unfamiliar_texts(
        self, features: Features, is_filtered: bool, moved_counts: Sequence[int] | int = 0
    ) -> NDArray[np.bool_]:
        """A vital sign that has moved out of a text is as much evidence as a known word."""
        assert isinstance(features, ParsedFeatures)
        hashes, starts = features.words.hashes, features.words.offsets[:-1]
        frequencies, is_marked, _ = self.trained_terms.get_evidence(features)
        is_unknown = (np.minimum(frequencies[:, 0], frequencies[:, 1]) <= self._min_frequency) & (hashes != 0)
        is_content = ~find_members(hashes, _FUNCTION_HASHES)
        is_known = is_content & ~is_unknown
        scores = np.add.reduceat(self._known_score * is_known + self._unknown_score * is_unknown, starts)
        scores += self._known_score * np.array(moved_counts)
        is_known &= is_marked[:, 0] & is_marked[:, 1]
        has_known_word, lengths = np.logical_or.reduceat(is_known, starts), features.words.lengths
        # Without the vocabulary, nothing shows whether a new word may be a complaint.
        may_lack_known_word = is_filtered and self._has_short_notes
        is_unfamiliar = (scores < math.log(_FALSE_ALARM_RATE)) | ~(has_known_word | may_lack_known_word)
        # A doubtful text needs a word that is no everyday one. Other labels than acuities may have any topic.
        is_doubtful = (~has_known_word | ((scores < 0) & self._is_acuity & is_filtered)) & (lengths > 1)
        for row, word in features.list_words(is_content & (is_doubtful & ~is_unfamiliar).repeat(lengths)):
            is_doubtful[row] &= (find_word_kind(word) or "").startswith(WordKind.GENERAL)
        is_unfamiliar |= is_doubtful
        # `found down` has only everyday words. `find_rare_emergencies` withholds a mild label for a new term.
        if self._is_acuity and is_unfamiliar.any():
            rows = [row for row, _, _ in find_emergency_terms(features)]
            is_unfamiliar[rows] = scores[rows] < math.log(_FALSE_ALARM_RATE)
        return np.asarray(is_unfamiliar)
