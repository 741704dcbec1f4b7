"""Splits a filtered note into the tokens that a model reads, and gives each its polarity."""

import re
from collections.abc import Iterator, Mapping, Set
from functools import cached_property
from itertools import chain
from typing import Final, NamedTuple

from peermoe.text.emergency_list import EMERGENCY_TERMS
from peermoe.text.negation import (
    AFFIRMED,
    AMBIGUOUS,
    ANSWER_CUES,
    CUES,
    NEGATED,
    PADDING,
    NegationScopes,
    is_symptom,
    is_word,
)
from peermoe.text.uncertain_scopes import UNREAD_CUES, UNREAD_DENIAL_WORDS, PhraseTest, UncertainScopes
from peermoe.text.word_cache import WordCache

# The first token of every note. It never occurs in UTF-8.
START: Final = b"\xff"
# Tokens that only delimit or set a polarity. Not among them: "x-ray", "n/v", "n+v" and "2+".
_SIGN_PATTERN: Final = (
    rb"=>|[:=]|\([-+]\)|\[[-+x ]?\]"
    rb"|\+(?:ve\b|(?<![\w+]\+)(?=[a-z])|(?<=[a-z]\+)(?!\w)| ?(?=[.,;|\xff]|$)|(?<=[.,;] \+)|(?<=\xff\+))"
    rb"|-(?:ve\b|(?<![\w\x80-\xfe%)-]-)(?=[a-z])|(?<=[a-z]-) |(?<=, -)(?= [a-z])| ?(?=[.,;|\xff]|$))"
    # The token of a dash between spaces is the space after it.
    rb"|--|//|(?<=[^,] -) |[()\[\]{}<>*~&]|#(?=[a-z])"
    rb"|/(?<!\b[a-z] /)(?<!signs /)(?<!signs/)(?:(?<= /)|(?<=[a-z]{2}/)(?= ))"
)
SIGN_INITIALS: Final = b":=+- ()[]{}<>*~#&/"
_SYMBOL_PATTERN: Final = re.compile(
    r"([\u2611\u2612\u2705\u2713\u2714\u2295\u2795])"
    r"|[\u2610\u2717\u2718\u2205\u2296\u2298\u2715\u2716\u274c\u274e\u2796\U0001f6ab]|\b\u00f8\b"
)
# Arrows, shapes and emoji would be part of the word that they touch. Those in the group are words themselves.
_PICTOGRAM_PATTERN: Final = re.compile(
    r"([\u00b1\u2191\u2193\u2206\u2264\u2265])"
    r"|[\u00a1-\u00ae\u00b6\u00b7\u00bf\u2010-\u2bff\ue000-\uf8ff\ufffd\U0001f000-\U0001faff]"
)
_WORD_PATTERN: Final = rb"[a-z\x80-\xfe][a-z\x80-\xfe']*"
_SLASHED_WORD_PATTERN: Final = re.compile(rb"/(%b)" % _WORD_PATTERN)
_TOKEN_PATTERN: Final = re.compile(
    rb"%b|\d{1,9}(?:\.\d{1,3})?|[.,;|?!\n\xff]|%b" % (_WORD_PATTERN, _SIGN_PATTERN)
)
# Only with one of these do the tokens between two spaces depend on the text beyond them.
_CONTEXT_PATTERN: Final = re.compile(rb"^\xff?[-+/]|[-+\[]$|[a-z]{2}/$")
_CHUNK_TOKENS: Final = WordCache[bytes, tuple[bytes, ...]](
    lambda chunk: (b"",) if _CONTEXT_PATTERN.search(chunk) else tuple(_TOKEN_PATTERN.findall(chunk))
)
_ALL_CUES: Final = CUES | UNREAD_CUES
_EMERGENCY_WORDS: Final = frozenset(" ".join(EMERGENCY_TERMS).encode().split())
# Only a note with one of these affirmed, or with a form's answer, is searched for uncertain findings.
_SEARCHED_WORDS: Final = UNREAD_DENIAL_WORDS.union(term.split()[-1].encode() for term in EMERGENCY_TERMS)


class Reading(NamedTuple):
    """A note with the opposite polarity of its uncertain `words`."""

    row: int
    words: list[str]
    # Whether it negates them.
    is_denial: bool
    polarities: bytearray
    # The note with each run of `words` as a sentence, for a model that reads more than terms.
    text: str


def is_finding(token: bytes) -> bool:
    return token in _EMERGENCY_WORDS or is_symptom(token)


def _encode_text(text: str) -> bytes:
    """Check boxes and similar symbols become ASCII signs."""
    text = text.casefold()
    if not text.isascii():
        text = _SYMBOL_PATTERN.sub(lambda match: "(+)" if match[1] else "(-)", text)
        text = _PICTOGRAM_PATTERN.sub(lambda match: f" {match[1] or '>'} ", text)
    return START + text.encode(errors="replace")


def _split_tokens(content: bytes) -> list[bytes]:
    """Equals `_TOKEN_PATTERN.findall`, and is faster."""
    tokens = list(chain.from_iterable(map(_CHUNK_TOKENS.__getitem__, content.split(b" "))))
    return tokens if all(tokens) else _TOKEN_PATTERN.findall(content)


class ParsedText:
    """`tokens` are in lower case, begin with `START` and end in `PADDING`."""

    def __init__(self, text: str, has_negation: bool = True) -> None:
        self._content = _encode_text(text)
        self.tokens = tokens = [*_split_tokens(self._content), *PADDING]
        self.polarities = bytearray(len(tokens))
        self.cue_indices: list[int] = []
        if has_negation and not _ALL_CUES.isdisjoint(tokens):
            self.cue_indices = [
                index
                for index, token in enumerate(tokens)
                if token in _ALL_CUES and (token != b"w" or tokens[index + 1] == b"o")
            ]
            scopes = NegationScopes(tokens, self.polarities, self._is_after_slash)
            for index in self.cue_indices:
                scopes.apply_cue(index)

    @cached_property
    def _offsets(self) -> list[int]:
        return [match.start() for match in _TOKEN_PATTERN.finditer(self._content)]

    @cached_property
    def _slashed_words(self) -> set[bytes]:
        return set(_SLASHED_WORD_PATTERN.findall(self._content))

    def _is_after_slash(self, index: int) -> bool:
        """A slash without spaces is no token. Few words pass the first test, which is the faster."""
        is_possible = self.tokens[index] in self._slashed_words
        return is_possible and self._content.endswith(b"/", 0, self._offsets[index])

    def _create_scopes(self, neighbours: Set[bytes], is_trained_phrase: PhraseTest) -> UncertainScopes:
        return UncertainScopes(
            self.tokens, self.polarities, self._is_after_slash, neighbours, is_trained_phrase
        )

    def mark_uncertain_findings(self) -> bytearray:
        """Return `polarities`, in which a finding such as that of `never had syncope` is also ambiguous."""
        tokens, polarities = self.tokens, self.polarities
        if not self.cue_indices:
            return polarities
        is_searched = not _SEARCHED_WORDS.isdisjoint(tokens) and any(
            token in _SEARCHED_WORDS and polarity == AFFIRMED
            for token, polarity in zip(tokens, polarities, strict=True)
        )
        if is_searched or any(
            tokens[i] in ANSWER_CUES and not is_word(tokens[i + 1]) for i in self.cue_indices
        ):
            # Features must not depend on the weights, so no phrase counts as trained.
            scopes, polarities = self._create_scopes(frozenset(), lambda *_: False), polarities.copy()
            for index in scopes.find_uncertain_indices(self.cue_indices, includes_negated=False):
                if polarities[index] == AFFIRMED and is_finding(tokens[index]):
                    polarities[index] = AMBIGUOUS
        return polarities

    def find_other_readings(
        self, row: int, prose: "ParsedText", removal_neighbours: str, is_trained_phrase: PhraseTest
    ) -> Iterator[Reading]:
        """Yield at most two. Only the cues of `prose`, which is a prefix of this text, are examined."""
        neighbours = set(
            _TOKEN_PATTERN.findall(_encode_text(removal_neighbours)) if removal_neighbours else ()
        )
        scopes = self._create_scopes(neighbours, is_trained_phrase)
        uncertain_indices = set(scopes.find_uncertain_indices(prose.cue_indices, includes_negated=True))
        for is_denial in (False, True) if uncertain_indices else ():
            if indices := {i for i in uncertain_indices if (self.polarities[i] != NEGATED) == is_denial}:
                # An ambiguous word keeps its term, which holds what the labels say about the form.
                polarities = self.polarities.copy()
                for index in indices:
                    polarities[index] ^= NEGATED
                words = [self.tokens[index].decode(errors="replace") for index in sorted(indices)]
                yield Reading(row, words, is_denial, polarities, self._spell_reading(indices, is_denial))

    def _spell_reading(self, indices: Set[int], is_denial: bool) -> str:
        opening = b". no " if is_denial else b". "
        return self.replace_tokens(
            {
                i: opening * (i - 1 not in indices) + self.tokens[i] + b"." * (i + 1 not in indices)
                for i in indices
            }
        )

    def replace_tokens(self, replacements: Mapping[int, bytes]) -> str:
        content = bytearray(self._content)
        for index in sorted(replacements, reverse=True):
            start = self._offsets[index]
            content[start : start + len(self.tokens[index])] = replacements[index]
        return content.decode(errors="ignore")


def remove_negated_words(text: str) -> str:
    """Return `text` in lower case, without its negated words and their cues."""
    parsed = ParsedText(text)
    return parsed.replace_tokens(
        {i: b"" for i, polarity in enumerate(parsed.polarities) if polarity == NEGATED}
    )
