"""Turns texts into hashed features: words, stems, bigrams of stems and binned numbers."""

import struct
import zlib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import chain
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import Note
from peermoe.columns.categories import split_prose
from peermoe.model.builtin.spec import Options
from peermoe.progress import ProgressCallback
from peermoe.text.negation import AFFIRMED, AMBIGUOUS, NEGATED
from peermoe.text.parsed_text import SIGN_INITIALS, START, ParsedText, Reading, is_finding
from peermoe.text.uncertain_scopes import PhraseTest
from peermoe.text.vocabulary import FUNCTION_WORDS, is_complaint_word, is_qualifier_word
from peermoe.text.word_cache import WordCache

Indices = NDArray[np.intp]
Hashes = NDArray[np.uint32]

_STEM_LENGTH: Final = 4
# Bounds the memory of the token list, and the time between progress reports.
_CHUNK_CHARACTER_COUNT: Final = 30_000
# Relative bin widths. The finest separates 37.0 from 38.6, and the coarsest 60 from 82.
_BIN_WIDTHS: Final = np.array([0.04, 0.11, 0.3])
_BIN_OFFSETS: Final = np.array([0.0, 0.5, 0.25])
# An operation with a scalar first converts it to such an array, which doubles the time for a short note.
_MULTIPLIER, _FIRST_SHIFT, _SECOND_SHIFT, _HALF_MASK, _ZERO = (
    np.array(value, np.uint32) for value in (0x9E3779B1, 15, 16, 0xFFFF, 0)
)
_AMBIGUITY_SALT: Final = np.uint32(4)
_REPORT_SALT: Final = np.uint32(5)

_WORD, _NUMBER, _PUNCTUATION, _START, _SIGN = range(5)
_KINDS: Final = {
    **dict.fromkeys(b"0123456789", _NUMBER),
    **dict.fromkeys(b".,;|?!\n", _PUNCTUATION),
    **dict.fromkeys(SIGN_INITIALS, _SIGN),
    START[0]: _START,
}
# The bits of a token's flags. More words name a complaint than a finding that a denial may cover.
FINDING_FLAG, COMPLAINT_FLAG, FUNCTION_FLAG, QUALIFIER_FLAG = 1, 2, 4, 8
_FUNCTION_TOKENS: Final = frozenset(map(str.encode, FUNCTION_WORDS - {"back", "no", "not"})) | {START}
# What `_encode_token` returns. Only a number has a value.
_TOKEN_RECORD: Final = np.dtype(
    [("hash", "u4"), ("stem", "u4"), ("kind", "u4"), ("flags", "u4"), ("value", "f8")]
)


@dataclass(frozen=True)
class HashRows:
    """One row of hashes per note. Every row starts with hash 0, the bias, so none is empty."""

    hashes: Hashes
    offsets: Indices

    @property
    def row_count(self) -> int:
        return len(self.offsets) - 1

    @property
    def lengths(self) -> Indices:
        return self.offsets[1:] - self.offsets[:-1]

    def locate_rows(self, rows: Indices) -> tuple[Indices, Indices]:
        """Return the positions of the hashes of `rows`, and the offset of each row among those."""
        lengths = self.lengths[rows]
        offsets = compute_offsets(lengths)
        return np.arange(offsets[-1]) + (self.offsets[rows] - offsets[:-1]).repeat(lengths), offsets

    def select_rows(self, rows: Indices) -> "HashRows":
        positions, offsets = self.locate_rows(rows)
        return HashRows(self.hashes[positions], offsets)

    def slice_rows(self, start: int, stop: int) -> "HashRows":
        offsets = self.offsets[start : stop + 1]
        return HashRows(self.hashes[offsets[0] : offsets[-1]], offsets - offsets[0])

    def find_repetitions(self, count: int) -> NDArray[np.bool_]:
        """Return whether each hash occurs at least `count` times before itself in its row."""
        # Sorting hash and position as one integer is several times faster than a stable argsort.
        keys = self.hashes.astype(np.uint64) << 32 | np.arange(len(self.hashes), dtype=np.uint64)
        keys.sort()
        positions, hashes = keys.astype(np.uint32), keys >> 32
        rows = np.arange(self.row_count).repeat(self.lengths).take(positions)
        is_repeated = np.zeros(len(keys), bool)
        is_repeated[positions[count:]] = (hashes[count:] == hashes[:-count]) & (rows[count:] == rows[:-count])
        return is_repeated

    def get_buckets(self, bucket_count: int, shift: int = 0) -> Indices:
        return compute_buckets(self.hashes, bucket_count, shift)


@dataclass(frozen=True)
class Features:
    """`terms` feeds the classifier and `words` the gate. The other arrays are aligned with `words`."""

    terms: HashRows
    words: HashRows
    is_phrase_start: NDArray[np.bool_]
    # The terms of each word and of its stem, of shape (words, 2).
    word_terms: Hashes
    # A further key of each finding that is plainly reported, not in an uncertain denial. Otherwise zero.
    report_keys: Hashes

    def get_gate_words(self) -> HashRows:
        return self.words

    def select_rows(self, rows: Indices) -> "Features":
        positions, offsets = self.words.locate_rows(rows)
        words = HashRows(self.words.hashes[positions], offsets)
        word_terms = self.word_terms.take(positions, axis=0)
        return Features(
            self.terms.select_rows(rows),
            words,
            self.is_phrase_start[positions],
            word_terms,
            self.report_keys[positions],
        )


class Clauses(NamedTuple):
    # The clause of each word. The other arrays are by clause.
    word_clauses: Indices
    rows: Indices
    # Whether it is a part of the free text, and not the complaint.
    is_remark: NDArray[np.bool_]
    # Whether it is a remark of mostly untrained words, or a second, milder complaint. The gate omits these.
    is_unrelated: NDArray[np.bool_]
    # Whether it is unrelated, or a later remark with a new word or new pairs of words.
    is_foreign: NDArray[np.bool_]


@dataclass(frozen=True)
class ParsedFeatures(Features):
    """Features with their source, which the checks of a prediction read. Training notes do not keep it."""

    texts: Sequence[ParsedText]
    # Those of all `texts`.
    tokens: Sequence[bytes]
    # For each word: its index in `tokens`, its flags, its polarity, and its term if that is ambiguous.
    token_indices: Indices
    word_flags: Hashes
    polarities: NDArray[np.uint8]
    ambiguous_terms: Hashes
    # For each of `terms`, the flat indices in `word_terms` of its one or two words or stems, or zeros.
    term_sources: NDArray[np.int32]
    # What the last shared version that read these features says about `word_terms`.
    evidence_cache: dict[object, Any] = field(default_factory=dict, kw_only=True)
    # Set once the untrained terms and words have been removed.
    gate_words: HashRows | None = field(default=None, kw_only=True)
    untrained_terms: HashRows | None = field(default=None, kw_only=True)
    # Only for acuities, from revision 3.
    clauses: Clauses | None = field(default=None, kw_only=True)

    def get_gate_words(self) -> HashRows:
        return self.gate_words or self.words

    def list_words(self, is_selected: NDArray[np.bool_]) -> Iterator[tuple[int, str]]:
        """Yield the row and the spelling of each selected word."""
        if not len(positions := (is_selected & (self.words.hashes != _ZERO)).nonzero()[0]):
            return
        rows = self.words.offsets.searchsorted(positions, "right") - 1
        for row, index in zip(rows.tolist(), self.token_indices[positions].tolist(), strict=True):
            yield row, self.tokens[index].decode(errors="replace")


def compute_buckets(hashes: Hashes, bucket_count: int, shift: int = 0) -> Indices:
    """Map 16 bits of each hash, from bit `shift` (0 or 16), to a bucket. Only the bias maps to bucket 0.

    More buckets than 16 bits can address use the whole hash.
    """
    if bucket_count > 1 << 16:
        return np.asarray((hashes.astype(np.int64) * (bucket_count - 1) >> 32) + (hashes != 0), np.intp)
    bits = hashes >> _SECOND_SHIFT if shift else hashes & _HALF_MASK
    bits *= bucket_count - 1
    bits >>= _SECOND_SHIFT
    bits += hashes != _ZERO
    return bits.astype(np.intp)


def find_members(hashes: Hashes, sorted_hashes: Hashes) -> NDArray[np.bool_]:
    """Equals `np.isin`, which takes ten times as long for one note."""
    return np.asarray(sorted_hashes.take(sorted_hashes.searchsorted(hashes), mode="clip") == hashes)


def compute_offsets(lengths: Indices) -> Indices:
    offsets = np.zeros(len(lengths) + 1, np.intp)
    np.add.accumulate(lengths, out=offsets[1:])
    return offsets


def normalise_rows(matrix: NDArray[np.float32]) -> NDArray[np.float32]:
    """Scale the rows of `matrix` to unit length, in place."""
    matrix /= np.maximum(np.sqrt(np.einsum("ij,ij->i", matrix, matrix)), 1e-12)[:, None]
    return matrix


def extract_features(texts: Sequence[str], options: Options) -> ParsedFeatures:
    parsed_texts = [ParsedText(text, options.negation) for text in texts]
    return _compute_features(parsed_texts, [text.mark_uncertain_findings() for text in parsed_texts], options)


class FeatureCache:
    """Extracts features only from the texts that the previous call did not have."""

    def __init__(self, options: Options) -> None:
        self._options = options
        self._rows: dict[str, int] = {}
        self._features: Features = extract_features([], options)

    def extract_features(self, texts: Sequence[str], on_progress: ProgressCallback) -> Features:
        new_texts = [text for text in dict.fromkeys(texts) if text not in self._rows]
        chunks, start, character_count = [self._features], 0, 0
        for stop, text in enumerate(new_texts, 1):
            character_count += len(text) + 1
            if character_count >= _CHUNK_CHARACTER_COUNT or stop == len(new_texts):
                chunk = extract_features(new_texts[start:stop], self._options)
                chunks.append(
                    Features(
                        chunk.terms, chunk.words, chunk.is_phrase_start, chunk.word_terms, chunk.report_keys
                    )
                )
                start, character_count = stop, 0
                on_progress("extracting features", stop, len(new_texts))
        features = _concatenate_features(chunks)
        rows = self._rows | {text: row for row, text in enumerate(new_texts, self._features.terms.row_count)}
        self._features = features.select_rows(np.array([rows[text] for text in texts], np.intp))
        self._rows = {text: row for row, text in enumerate(texts)}
        return self._features


def _concatenate_features(chunks: Sequence[Features]) -> Features:
    terms, words = (
        HashRows(
            np.concatenate([p.hashes for p in parts]),
            compute_offsets(np.concatenate([p.lengths for p in parts])),
        )
        for parts in ([chunk.terms for chunk in chunks], [chunk.words for chunk in chunks])
    )
    return Features(
        terms,
        words,
        np.concatenate([chunk.is_phrase_start for chunk in chunks]),
        np.concatenate([chunk.word_terms for chunk in chunks]),
        np.concatenate([chunk.report_keys for chunk in chunks]),
    )


def combine_hashes(first: Hashes, second: Hashes | np.uint32) -> Hashes:
    mixed = first * _MULTIPLIER + second
    mixed *= _MULTIPLIER
    mixed ^= mixed >> _FIRST_SHIFT
    mixed *= _MULTIPLIER
    mixed ^= mixed >> _SECOND_SHIFT
    return mixed


def _encode_token(token: bytes) -> bytes:
    kind = _KINDS.get(token[0], _WORD)
    value = float(token) if kind == _NUMBER else 0.0
    flags = FUNCTION_FLAG * (token in _FUNCTION_TOKENS) | (FINDING_FLAG | COMPLAINT_FLAG) * is_finding(token)
    flags |= COMPLAINT_FLAG * is_complaint_word(word := token.decode(errors="replace"))
    flags |= QUALIFIER_FLAG * is_qualifier_word(word)
    return struct.pack("=IIIId", zlib.crc32(token), zlib.crc32(token[:_STEM_LENGTH]), kind, flags, value)


_TOKEN_RECORDS: Final = WordCache(_encode_token)


def _read_tokens(tokens: Iterable[bytes]) -> NDArray[np.void]:
    return np.frombuffer(b"".join(map(_TOKEN_RECORDS.__getitem__, tokens)), _TOKEN_RECORD)


def _hash_words(records: NDArray[np.void], is_negated: Hashes, options: Options) -> tuple[Hashes, Hashes]:
    """Return the terms of the words, and those of their stems."""
    words = combine_hashes(records["hash"], is_negated)
    return words, combine_hashes(records["stem"], is_negated + np.uint32(2)) if options.stems else words


def hash_words(tokens: Sequence[bytes], options: Options) -> tuple[Hashes, Hashes]:
    """Return the terms of the words and of their stems, each with an affirmed and a negated row."""
    return _hash_words(_read_tokens(tokens), np.array([[AFFIRMED], [NEGATED]], np.uint32), options)


def hash_phrase(phrase: Sequence[bytes], options: Options) -> Hashes:
    """Return the terms of the words of `phrase`, both affirmed and negated."""
    words, stems = hash_words(phrase, options)
    return np.concatenate([words, stems, combine_hashes(stems[:, :-1], stems[:, 1:])], axis=None)


def extract_other_readings(
    features: Features,
    notes: Sequence[Note],
    removal_neighbours: Sequence[str],
    is_trained_phrase: PhraseTest,
    options: Options,
) -> tuple[list[Reading], ParsedFeatures | None]:
    """Return at most two readings of each of the `notes` of `features`, and the readings' features.

    `removal_neighbours` has, for each note, the words beside which the filter removed something.
    """
    assert isinstance(features, ParsedFeatures)
    readings, texts = list[Reading](), list[ParsedText]()
    for row, text in enumerate(features.texts):
        if not text.cue_indices:
            continue
        # A category means what the training notes with the same spelling mean.
        (prose, categories), prose_text = split_prose(notes[row]), text
        if categories:
            prose_text, text = ParsedText(prose), ParsedText(prose + categories)
        for reading in text.find_other_readings(row, prose_text, removal_neighbours[row], is_trained_phrase):
            readings.append(reading)
            texts.append(text)
    return readings, _compute_features(texts, [r.polarities for r in readings], options) if readings else None


def _compute_features(
    texts: Sequence[ParsedText], text_polarities: Sequence[bytearray], options: Options
) -> ParsedFeatures:
    tokens = list(chain.from_iterable([text.tokens for text in texts]))
    records = _read_tokens(tokens)
    records = records.take(token_indices := (records["kind"] != _SIGN).nonzero()[0])
    hashes, kinds = records["hash"].copy(), records["kind"].astype(np.uint8)
    polarities = np.frombuffer(b"".join(text_polarities), np.uint8)[token_indices]
    positions = np.arange(len(hashes))
    is_start = kinds == _START
    is_word = kinds == _WORD if options.numbers else kinds <= _NUMBER

    # One row per token, with zero in the columns that do not apply to it.
    terms = np.zeros((len(hashes), len(_BIN_WIDTHS) + 1), np.uint32)
    words, stems = _hash_words(records, (polarities & NEGATED).astype(np.uint32), options)
    terms[:, 0] = words * is_word
    if options.stems:
        terms[:, 2] = stems * is_word
    if options.bigrams:
        terms[1:, 1] = combine_hashes(stems[:-1], stems[1:]) * (is_word[:-1] & is_word[1:])
    ambiguous_terms = combine_hashes(hashes, _AMBIGUITY_SALT)
    terms[:, 3] = ambiguous_terms * (is_word & (polarities & AMBIGUOUS != 0))
    is_gate_word = is_word | is_start
    word_indices = (is_gate_word.cumsum(dtype=np.int32) * 2 - 2) * is_word
    stem_indices = word_indices + is_word
    sources = np.zeros((*terms.shape, 2), np.int32)
    sources[:, :, 0] = stem_indices[:, None]
    sources[:, 0, 1] = sources[:, 3, 1] = word_indices
    sources[1:, 1, 1] = stem_indices[:-1] * is_word[1:]
    if options.numbers and len(rows := (kinds == _NUMBER).nonzero()[0]):
        values = records["value"][rows]
        bins = (np.log1p(values)[:, None] / _BIN_WIDTHS + _BIN_OFFSETS).astype(np.uint32)
        bins = bins * np.uint32(len(_BIN_WIDTHS)) + np.arange(len(_BIN_WIDTHS), dtype=np.uint32)
        # The distance to the preceding word separates the two values of "BP 120/80".
        previous = np.maximum.accumulate(positions * (kinds != _NUMBER))[rows]
        contexts = combine_hashes(hashes[previous], (rows - previous + 1).astype(np.uint32))
        terms[rows, :-1] = combine_hashes(contexts[:, None], bins)
        # The following word is often a unit, as in "3 days".
        terms[rows, -1] = combine_hashes(~hashes[rows + 1], bins[:, -1]) * is_word[rows + 1]
        sources[rows, :-1, 0] = word_indices[previous, None]
        sources[rows, -1, 0] = word_indices[rows + 1]

    is_term = terms != 0
    is_term[:, 0] |= is_start
    if options.revision > 1:
        # Repeated remarks would otherwise outweigh any finding.
        is_term[is_term] = ~_split_rows(terms[is_term]).find_repetitions(1)
    gate_rows = is_gate_word.nonzero()[0]
    gate_words = (combine_hashes(hashes[gate_rows], np.uint32(AFFIRMED)) | np.uint32(1)) * is_word[gate_rows]
    phrase_indices = (kinds >= _PUNCTUATION).cumsum()[gate_rows]
    is_phrase_start = np.ones(len(gate_rows), bool)
    is_phrase_start[1:] = phrase_indices[1:] > phrase_indices[:-1]
    word_terms = np.empty((len(gate_rows), 2), np.uint32)
    word_terms[:, 0], word_terms[:, 1] = words[gate_rows], stems[gate_rows]
    flags, polarities = records["flags"][gate_rows], polarities[gate_rows]
    return ParsedFeatures(
        _split_rows(terms[is_term]),
        _split_rows(gate_words),
        is_phrase_start,
        word_terms,
        combine_hashes(hashes[gate_rows], _REPORT_SALT) * (flags & FINDING_FLAG) * (polarities == AFFIRMED),
        texts,
        tokens,
        token_indices[gate_rows],
        flags,
        polarities,
        ambiguous_terms[gate_rows],
        sources.reshape(-1, 2).compress(is_term.ravel(), axis=0),
    )


def _split_rows(hashes: Hashes) -> HashRows:
    return HashRows(hashes, np.concatenate([(hashes == _ZERO).nonzero()[0], [len(hashes)]]))
