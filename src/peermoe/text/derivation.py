"""Recognises the words that a regular prefix or suffix derives from a vocabulary word: `unhelmeted`."""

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
_MIN_WORD_LENGTH: Final = 7


def _list_stems(word: str) -> Iterator[str]:
    prefix = _PREFIX_PATTERN.match(word)
    for base in (word, word[prefix.end() :]) if prefix else (word,):
        yield base
        if suffix := _SUFFIX_PATTERN.search(base):
            yield from (stem := base[: suffix.start()], stem + "e")


def is_derived_word(folded_word: str) -> bool:
    return (
        len(folded_word) >= _MIN_WORD_LENGTH
        and any(len(stem) >= _MIN_STEM_LENGTH and find_word_kind(stem) for stem in _list_stems(folded_word))
        and not is_listed_name(folded_word)
    )


def is_rare_word(folded_word: str) -> bool:
    kind = find_word_kind(folded_word)
    return kind == WordKind.RARE if kind else is_derived_word(folded_word)
