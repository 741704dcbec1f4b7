"""Recognises the derivations and compounds of vocabulary words: `unhelmeted`, `swingset`."""

import re
from collections.abc import Iterator
from typing import Final

from peermoe.text.vocabulary import WordKind, find_word_kind, is_listed_name

_PREFIX_PATTERN: Final = re.compile(
    "antero|anti|de|hyper|hypo|infra|inter|intra|mid|mini|mis|multi|non|out|over|para|peri|postero|post|pre|re"
    "|retro|semi|sub|supra|trans|under|un"
)
_SUFFIX_PATTERN: Final = re.compile("(?:able|ed|ers?|i[sz]ed|ing|ly|ness|s)$")
# Many names are an affix and a shorter word.
_MIN_STEM_LENGTH: Final = 4
_WORD_LENGTH_RANGE: Final = range(7, 33)
_COMPOUND_KINDS: Final = (WordKind.GENERAL, WordKind.GENERAL_RARE_NAME, WordKind.GENERAL_COMMON_NAME)


def _list_stems(word: str) -> Iterator[str]:
    prefix = _PREFIX_PATTERN.match(word)
    for base in (word, word[prefix.end() :]) if prefix else (word,):
        yield base
        if suffix := _SUFFIX_PATTERN.search(base):
            yield from (stem := base[: suffix.start()], stem + "e")


def _is_compound(word: str) -> bool:
    """Clinical words that run together are split by a correction instead."""
    return any(
        find_word_kind(word[:length]) in _COMPOUND_KINDS and find_word_kind(word[length:]) in _COMPOUND_KINDS
        for length in range(_MIN_STEM_LENGTH, len(word) - _MIN_STEM_LENGTH + 2)
    )


def is_derived_word(folded_word: str) -> bool:
    if len(folded_word) not in _WORD_LENGTH_RANGE or is_listed_name(folded_word):
        return False
    stems = (stem for stem in _list_stems(folded_word) if len(stem) >= _MIN_STEM_LENGTH)
    return any(map(find_word_kind, stems)) or _is_compound(folded_word)


def is_rare_word(folded_word: str) -> bool:
    kind = find_word_kind(folded_word)
    return kind == WordKind.RARE if kind else is_derived_word(folded_word)
