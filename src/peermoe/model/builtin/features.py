"""Turns texts into hashed features: words, stems, bigrams of stems and binned numbers."""

import functools
import re
import zlib
from bisect import bisect_right
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import compress, count
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import Note
from peermoe.columns.categories import split_prose
from peermoe.model.builtin.negation import (
    AFFIRMED,
    AMBIGUOUS,
    ANSWER_CUES,
    CUES,
    NEGATED,
    SIGN_INITIALS,
    SIGN_PATTERN,
    compute_polarities,
    is_symptom,
    is_word,
    replace_symbols,
)
from peermoe.model.builtin.spec import Options
from peermoe.model.builtin.uncertain_scopes import (
    UNREAD_DENIAL_WORDS,
    NoteScopes,
    PhraseTest,
    list_trigger_indices,
)
from peermoe.model.emergency_list import EMERGENCY_TERMS
from peermoe.progress import ProgressCallback, ignore_progress

Indices = NDArray[np.intp]
Hashes = NDArray[np.uint32]

# 0xFF never occurs in UTF-8, so no text can contain the separator.
_SEPARATOR: Final = b"\xff"
_TOKEN_PATTERN: Final = re.compile(
    rb"[a-z\x80-\xfe][a-z\x80-\xfe']*|\d{1,9}(?:\.\d{1,3})?|[.,;|?!\n\xff]|" + SIGN_PATTERN
)
_STEM_LENGTH: Final = 4
# Bounds the memory of the token list, and the time between progress reports.
_CHUNK_CHARACTER_COUNT: Final = 30_000
# Relative bin widths. The finest separates 37.0 from 38.6, and the coarsest 60 from 82.
_BIN_WIDTHS: Final = np.array([0.04, 0.11, 0.3])
_BIN_OFFSETS: Final = np.array([0.0, 0.5, 0.25])
_MULTIPLIER: Final = np.uint32(0x9E3779B1)
_INVERSE_MULTIPLIER: Final = np.uint32(pow(int(_MULTIPLIER), -1, 1 << 32))
_AMBIGUITY_SALT: Final = np.uint32(4)

_WORD, _NUMBER, _PUNCTUATION, _START, _SIGN = range(5)
_KINDS: Final = np.full(256, _WORD, np.uint8)
_KINDS[list(b"0123456789")] = _NUMBER
_KINDS[list(b".,;|?!\n")] = _PUNCTUATION
_KINDS[_SEPARATOR[0]] = _START
_KINDS[list(SIGN_INITIALS)] = _SIGN
_CUE_HASHES: Final = np.array(sorted(map(zlib.crc32, CUES)), np.uint32)
_EMERGENCY_WORDS: Final = frozenset(" ".join(EMERGENCY_TERMS).encode().split())
# Only a note with one of these affirmed, or with a form's answer, is searched for uncertain findings.
_SEARCHED_WORDS: Final = UNREAD_DENIAL_WORDS.union(term.split()[-1].encode() for term in EMERGENCY_TERMS)
_SEARCHED_HASHES: Final = np.array(sorted(map(zlib.crc32, _SEARCHED_WORDS)), np.uint32)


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
        return np.arange(offsets[-1]) + np.repeat(self.offsets[rows] - offsets[:-1], lengths), offsets

    def select_rows(self, rows: Indices) -> "HashRows":
        positions, offsets = self.locate_rows(rows)
        return HashRows(self.hashes[positions], offsets)

    def slice_rows(self, start: int, stop: int) -> "HashRows":
        offsets = self.offsets[start : stop + 1]
        return HashRows(self.hashes[offsets[0] : offsets[-1]], offsets - offsets[0])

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

    def select_rows(self, rows: Indices) -> "Features":
        positions, offsets = self.words.locate_rows(rows)
        words = HashRows(self.words.hashes[positions], offsets)
        word_terms = self.word_terms.take(positions, axis=0)
        return Features(self.terms.select_rows(rows), words, self.is_phrase_start[positions], word_terms)


class Reading(NamedTuple):
    """A note with the opposite polarity of its uncertain `words`."""

    row: int
    words: list[str]
    is_denial: bool
    # The note with each run of `words` as a sentence, for a model that reads more than terms.
    text: str


def compute_buckets(hashes: Hashes, bucket_count: int, shift: int = 0) -> Indices:
    """Map 16 bits of each hash, from bit `shift`, to a bucket. Only the bias maps to bucket 0.

    More buckets than 16 bits can address use the whole hash.
    """
    if bucket_count > 1 << 16:
        return np.asarray((hashes.astype(np.int64) * (bucket_count - 1) >> 32) + (hashes != 0), np.intp)
    bits = (hashes >> np.uint32(shift)) & np.uint32(0xFFFF)
    return np.asarray((bits * np.uint32(bucket_count - 1) >> np.uint32(16)) + (hashes != 0), np.intp)


def compute_offsets(lengths: Indices) -> Indices:
    offsets = np.zeros(len(lengths) + 1, np.intp)
    np.cumsum(lengths, out=offsets[1:])
    return offsets


def normalise_rows(matrix: NDArray[np.float32]) -> NDArray[np.float32]:
    """Scale the rows of `matrix` to unit length, in place."""
    matrix /= np.maximum(np.sqrt(np.einsum("ij,ij->i", matrix, matrix)), 1e-12)[:, None]
    return matrix


def extract_features(
    texts: Sequence[str], options: Options, on_progress: ProgressCallback = ignore_progress
) -> Features:
    chunks, start, character_count = [], 0, 0
    for stop, text in enumerate(texts, 1):
        character_count += len(text) + 1
        if character_count >= _CHUNK_CHARACTER_COUNT or stop == len(texts):
            chunks.append(_extract_chunk(texts[start:stop], options))
            start, character_count = stop, 0
            on_progress("extracting features", stop, len(texts))
    return _concatenate_features(chunks)


class FeatureCache:
    """Extracts features only from the texts that the previous call did not have."""

    def __init__(self, options: Options) -> None:
        self._options = options
        self._rows: dict[str, int] = {}
        self._features = extract_features([], options)

    def extract_features(self, texts: Sequence[str], on_progress: ProgressCallback) -> Features:
        new_texts = [text for text in dict.fromkeys(texts) if text not in self._rows]
        features = _concatenate_features(
            [self._features, extract_features(new_texts, self._options, on_progress)]
        )
        rows = self._rows | {text: row for row, text in enumerate(new_texts, self._features.terms.row_count)}
        self._features = features.select_rows(np.array([rows[text] for text in texts], np.intp))
        self._rows = {text: row for row, text in enumerate(texts)}
        return self._features


def _concatenate_features(chunks: Sequence[Features]) -> Features:
    return Features(
        _concatenate_rows([chunk.terms for chunk in chunks]),
        _concatenate_rows([chunk.words for chunk in chunks]),
        np.concatenate([np.zeros(0, bool), *(chunk.is_phrase_start for chunk in chunks)]),
        np.concatenate([np.zeros((0, 2), np.uint32), *(chunk.word_terms for chunk in chunks)]),
    )


def _concatenate_rows(parts: Sequence[HashRows]) -> HashRows:
    if len(parts) == 1:
        return parts[0]
    return HashRows(
        np.concatenate([np.zeros(0, np.uint32), *(part.hashes for part in parts)]),
        compute_offsets(np.concatenate([np.zeros(0, np.intp), *(part.lengths for part in parts)])),
    )


def combine_hashes(first: Hashes, second: Hashes | np.uint32) -> Hashes:
    mixed = (first * _MULTIPLIER + second) * _MULTIPLIER
    mixed ^= mixed >> np.uint32(15)
    mixed *= _MULTIPLIER
    return mixed ^ (mixed >> np.uint32(16))


def _create_slash_test(content: bytes) -> Callable[[int], bool]:
    """A slash without spaces is no token. Few notes need the tokens' offsets, so they are found lazily."""
    list_offsets = functools.cache(lambda: [match.start() for match in _TOKEN_PATTERN.finditer(content)])
    return lambda index: content.endswith(b"/", 0, list_offsets()[index])


def _create_chunk_slash_test(contents: Sequence[bytes], tokens: Sequence[bytes]) -> Callable[[int], bool]:
    list_starts = functools.cache(lambda: list(compress(count(), map(_SEPARATOR.__eq__, tokens))))
    get_note_test = functools.cache(lambda row: _create_slash_test(contents[row]))

    def is_after_slash(index: int) -> bool:
        row = bisect_right(list_starts(), index) - 1
        return get_note_test(row)(index - list_starts()[row])

    return is_after_slash


def _encode_text(text: str) -> bytes:
    return _SEPARATOR + replace_symbols(text.casefold()).encode(errors="replace")


def _hash_tokens(tokens: Sequence[bytes]) -> Hashes:
    return np.fromiter(map(zlib.crc32, tokens), np.uint32, len(tokens))


@functools.lru_cache(4096)
def hash_phrase(words: tuple[bytes, ...], options: Options) -> Hashes:
    """Return the terms of `words`, both affirmed and negated."""
    tokens = [_SEPARATOR, *words] * 2
    polarities = np.array([AFFIRMED, NEGATED], np.uint8).repeat(len(words) + 1)
    terms = _compute_features(tokens, _hash_tokens(tokens), polarities, options).terms.hashes
    return terms.compress(terms != 0)


def hash_words(words: Sequence[str]) -> Hashes:
    """Return the term of each affirmed word."""
    return combine_hashes(
        _hash_tokens([word.encode(errors="replace") for word in words]), np.uint32(AFFIRMED)
    )


def hash_ambiguous_forms(word_terms: Hashes) -> Hashes:
    """Return the further term that each affirmed word has where a negation may cover it."""
    # This inverts `combine_hashes`, so that `Features` need not store each word's checksum.
    mixed = (word_terms ^ (word_terms >> np.uint32(16))) * _INVERSE_MULTIPLIER
    mixed ^= (mixed >> np.uint32(15)) ^ (mixed >> np.uint32(30))
    return combine_hashes(mixed * _INVERSE_MULTIPLIER * _INVERSE_MULTIPLIER, _AMBIGUITY_SALT)


def remove_negated_words(text: str) -> str:
    """Return `text` in lower case, without its negated words and their cues."""
    tokens = _TOKEN_PATTERN.findall(content := _encode_text(text))
    cue_indices = [index for index, token in enumerate(tokens) if token in CUES]
    polarities = iter(compute_polarities(tokens, cue_indices, _create_slash_test(content)))
    content = _TOKEN_PATTERN.sub(lambda match: b"" if next(polarities) == NEGATED else match[0], content)
    return content.decode(errors="ignore")


def _spell_reading(content: bytes, indices: set[int], is_denial: bool) -> str:
    counter = count()

    def spell_token(match: re.Match[bytes]) -> bytes:
        if (index := next(counter)) not in indices:
            return match[0]
        prefix = b"" if index - 1 in indices else b". no " if is_denial else b". "
        return prefix + match[0] + (b"" if index + 1 in indices else b".")

    return _TOKEN_PATTERN.sub(spell_token, content).decode(errors="ignore")


def extract_other_readings(
    notes: Sequence[Note], removal_neighbours: Sequence[str], is_trained_phrase: PhraseTest, options: Options
) -> tuple[list[Reading], Features]:
    """Return at most two readings of each note, and their features.

    `removal_neighbours` has, for each note, the words beside which the filter removed something.
    """
    readings, all_tokens, all_polarities = list[Reading](), list[bytes](), bytearray()
    for row, (prose, categories) in enumerate(map(split_prose, notes if options.negation else ())):
        # A category means what the training notes with the same spelling mean.
        tokens = _TOKEN_PATTERN.findall(content := _encode_text(prose))
        if not (trigger_indices := list_trigger_indices(tokens, is_trained_phrase)):
            continue
        if categories:
            tokens = _TOKEN_PATTERN.findall(content := _encode_text(prose + categories))
        is_after_slash = _create_slash_test(content)
        cue_indices = [index for index, token in enumerate(tokens) if token in CUES]
        polarities = compute_polarities(tokens, cue_indices, is_after_slash)
        neighbours = set(_TOKEN_PATTERN.findall(_encode_text(removal_neighbours[row])))
        scopes = NoteScopes(tokens, polarities, is_after_slash, neighbours, is_trained_phrase)
        uncertain_indices = sorted(set(scopes.find_uncertain_indices(trigger_indices)))
        for is_denial in (False, True):
            if indices := [i for i in uncertain_indices if (polarities[i] != NEGATED) == is_denial]:
                words = [tokens[index].decode(errors="replace") for index in indices]
                readings.append(
                    Reading(row, words, is_denial, _spell_reading(content, set(indices), is_denial))
                )
                all_polarities += polarities
                for index in indices:
                    # An ambiguous word keeps its term, which holds what the labels say about the form.
                    all_polarities[len(all_tokens) + index] ^= NEGATED
                all_tokens += tokens
    if not readings:
        return [], _concatenate_features([])
    polarity_array = np.frombuffer(all_polarities, np.uint8)
    return readings, _compute_features(all_tokens, _hash_tokens(all_tokens), polarity_array, options)


def _mark_uncertain_findings(
    tokens: list[bytes],
    hashes: Hashes,
    cue_indices: Sequence[int],
    polarities: bytearray,
    is_after_slash: Callable[[int], bool],
) -> None:
    """An ambiguous emergency term or symptom, as in `never had syncope`, counts as no trained report."""
    is_affirmed = np.frombuffer(polarities, np.uint8) == AFFIRMED
    is_searched = _SEARCHED_HASHES.take(_SEARCHED_HASHES.searchsorted(hashes), mode="clip") == hashes
    positions = np.flatnonzero(is_searched & is_affirmed).tolist()
    positions += [
        index
        for index in cue_indices
        if tokens[index] in ANSWER_CUES and not any(map(is_word, tokens[index + 1 : index + 2]))
    ]
    if not positions:
        return
    offsets = np.append(np.flatnonzero(hashes == zlib.crc32(_SEPARATOR)), len(tokens))
    for row in np.unique(np.searchsorted(offsets, positions, "right")).tolist():
        start, stop = offsets[row - 1 : row + 1].tolist()
        note_tokens = tokens[start:stop]
        scopes = NoteScopes(
            note_tokens,
            polarities[start:stop],
            functools.partial(lambda start, index: is_after_slash(start + index), start),
            frozenset(),
            _is_never_a_phrase,
        )
        for index in scopes.find_uncertain_indices(list_trigger_indices(note_tokens, _is_never_a_phrase)):
            word = note_tokens[index]
            if is_affirmed[start + index] and (word in _EMERGENCY_WORDS or is_symptom(word)):
                polarities[start + index] = AMBIGUOUS


def _is_never_a_phrase(first: bytes, second: bytes) -> bool:
    """Features must not depend on the weights."""
    return False


def _extract_chunk(texts: Sequence[str], options: Options) -> Features:
    contents = list(map(_encode_text, texts))
    tokens = _TOKEN_PATTERN.findall(b"".join(contents))
    hashes = _hash_tokens(tokens)
    polarities = np.zeros(len(tokens), np.uint8)
    if options.negation:
        is_cue = _CUE_HASHES.take(np.searchsorted(_CUE_HASHES, hashes), mode="clip") == hashes
        cue_indices = np.flatnonzero(is_cue).tolist()
        is_after_slash = _create_chunk_slash_test(contents, tokens)
        flags = compute_polarities(tokens, cue_indices, is_after_slash)
        _mark_uncertain_findings(tokens, hashes, cue_indices, flags, is_after_slash)
        polarities = np.frombuffer(flags, np.uint8)
    return _compute_features(tokens, hashes, polarities, options)


def _compute_features(
    tokens: list[bytes], hashes: Hashes, polarities: NDArray[np.uint8], options: Options
) -> Features:
    kinds = _KINDS[np.frombuffer(bytes([token[0] for token in tokens]), np.uint8)]
    if not (is_kept := kinds != _SIGN).all():
        tokens = list(compress(tokens, is_kept.tolist()))
        hashes, kinds, polarities = hashes[is_kept], kinds[is_kept], polarities[is_kept]
    positions = np.arange(len(tokens))
    is_start, is_negated = kinds == _START, polarities & NEGATED != 0
    is_word = kinds == _WORD if options.numbers else kinds <= _NUMBER

    # One row per token, with zero in the columns that do not apply to it.
    terms = np.zeros((len(tokens), len(_BIN_WIDTHS) + 1), np.uint32)
    words = combine_hashes(hashes, is_negated.astype(np.uint32))
    terms[:, 0] = words * is_word
    stems = words
    if options.stems:
        prefixes = np.fromiter(
            map(zlib.crc32, [token[:_STEM_LENGTH] for token in tokens]), np.uint32, len(tokens)
        )
        stems = combine_hashes(prefixes, is_negated + np.uint32(2))
        terms[:, 2] = stems * is_word
    if options.bigrams:
        terms[1:, 1] = combine_hashes(stems[:-1], stems[1:]) * (is_word[:-1] & is_word[1:])
    if options.negation:
        terms[:, 3] = combine_hashes(hashes, _AMBIGUITY_SALT) * (is_word & (polarities & AMBIGUOUS != 0))
    if options.numbers:
        rows = np.flatnonzero(kinds == _NUMBER)
        values = np.array([float(tokens[row]) for row in rows.tolist()])
        bins = (np.log1p(values)[:, None] / _BIN_WIDTHS + _BIN_OFFSETS).astype(np.uint32)
        bins = bins * np.uint32(len(_BIN_WIDTHS)) + np.arange(len(_BIN_WIDTHS), dtype=np.uint32)
        # The distance to the preceding word separates the two values of "BP 120/80".
        previous = np.maximum.accumulate(positions * (kinds != _NUMBER))[rows]
        contexts = combine_hashes(hashes[previous], (rows - previous + 1).astype(np.uint32))
        terms[rows, :-1] = combine_hashes(contexts[:, None], bins)
        # The following word is often a unit, as in "3 days".
        following = np.minimum(rows + 1, len(tokens) - 1)
        terms[rows, -1] = combine_hashes(~hashes[following], bins[:, -1]) * is_word[following]

    is_term = terms != 0
    is_term[:, 0] |= is_start
    gate_rows = np.flatnonzero(is_word | is_start)
    gate_words = (combine_hashes(hashes[gate_rows], np.uint32(0)) | np.uint32(1)) * is_word[gate_rows]
    is_phrase_start = np.diff(np.cumsum(kinds >= _PUNCTUATION)[gate_rows], prepend=0) > 0
    word_terms = np.stack([words[gate_rows], stems[gate_rows]], axis=1)
    return Features(_split_rows(terms[is_term]), _split_rows(gate_words), is_phrase_start, word_terms)


def _split_rows(hashes: Hashes) -> HashRows:
    return HashRows(hashes, np.append(np.flatnonzero(hashes == 0), len(hashes)))
