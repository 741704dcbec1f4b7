"""Separates the words that a missing space has joined into a token that resembles an address or a number."""

import re
from collections.abc import Iterator, Set
from functools import partial
from itertools import takewhile
from typing import Final

from peermoe.text.tokenised_text import Replacement, TokenisedText
from peermoe.text.tokens import classify_tokens
from peermoe.text.vocabulary import WORD_PATTERN, WordKind, find_word_kind, fold_word, is_possible_name

# These top-level domains are also words or abbreviations: `syncope.edu given`.
_AMBIGUOUS_DOMAIN_PATTERN: Final = re.compile(r"(?!(?i:www)\.)([\w.-]+\.)((?:edu|gov|net|org)(?:/[a-z]+)?)")
# `collapsed@home.now unresponsive` and `seizure@10.30`.
_AT_SIGN_PATTERN: Final = re.compile(
    r"([^@/]+)@(?:(?P<time>\d\d?\.\d\d(?:[ap]m|h|hrs)?(?:\.[a-z].*)?)"
    r"|(?!.*\.(?:co|com|edu|gov|net|org|uk|us)$)[\w.-]+)",
    re.I,
)
_ADDRESS_PATTERN: Final = re.compile(r"\.[^\W\d]|@|//")
_LAST_WORD_PATTERN: Final = re.compile(r"[.,;]([a-z]{5,40})$", re.I)
_SENTENCE_END_PATTERN: Final = re.compile(r"\.(?=[^\W\d])")
_FINDING_KINDS: Final = (WordKind.CLINICAL, WordKind.CLINICAL_RARE_NAME)
# A shorter word is usually a part of the identifier, as in `EMS-4821`. Lower case needs one letter less.
_MIN_PREFIX_LENGTH, _MIN_SUFFIX_LENGTH = 4, 3


def _is_prose(text: str, additions: Set[str]) -> bool:
    """Whether `text` has only short numbers, and words that are seldom names."""
    return set(classify_tokens(text.lower(), additions)).isdisjoint("uDX") and all(
        word in additions or find_word_kind(word) in _FINDING_KINDS or not is_possible_name(word)
        for word in WORD_PATTERN.findall(fold_word(text))
    )


def _split_address(token: str, additions: Set[str]) -> str:
    if (match := _AMBIGUOUS_DOMAIN_PATTERN.fullmatch(token)) and _is_prose(match[1], additions):
        words = set(WORD_PATTERN.findall(fold_word(match[1]))).difference(additions)
        kinds = {find_word_kind(word) for word in words if len(word) > 1}
        return token if kinds == {WordKind.GENERAL} else f"{match[1]} {match[2]}"
    if match := _AT_SIGN_PATTERN.fullmatch(token):
        text = _SENTENCE_END_PATTERN.sub(". ", token.replace("@", " @ "))
        is_finding = find_word_kind(fold_word(match[1])) in _FINDING_KINDS
        if match["time"] or (is_finding and _is_prose(text, additions)):
            return text
    return token


def _split_number(token: str, has_label: bool, additions: Set[str]) -> str:
    """Detach the words of `1400-collapsed` and `seizure-14/03/2024`."""

    def is_word(min_length: int, part: str) -> bool:
        word_class = classify_tokens(part.lower(), additions)
        is_long = len(part) + part.islower() >= min_length or word_class == "f"
        return is_long and word_class in ("w", "c", "f", "V") and _is_prose(part, additions)

    parts = re.split("[-/]", token)
    start = 0 if has_label else len(list(takewhile(partial(is_word, _MIN_PREFIX_LENGTH), parts)))
    stop = len(parts) - len(list(takewhile(partial(is_word, _MIN_SUFFIX_LENGTH), reversed(parts))))
    if not 0 < stop - start < len(parts):
        return token
    # The last space keeps the number from joining the next token.
    return " ".join([*parts[:start], "-".join(parts[start:stop]), *parts[stop:], ""])


def list_splits(note: TokenisedText, additions: Set[str]) -> Iterator[Replacement]:
    for index in map(re.Match.start, re.finditer("X", note.classes)):
        if _ADDRESS_PATTERN.search(token := note.get_token(index)):
            text = _split_address(token, additions)
        else:
            has_label = re.search("[R#]:?$", note.classes[max(index - 2, 0) : index])
            text = _split_number(token, bool(has_label), additions)
        if text != token:
            yield Replacement(index, index + 1, text)


def may_hide_word(token: str) -> bool:
    """Whether a removed address may include an adjacent finding: `lips blue.edu`, `syncope.nhs.uk`."""
    if not _ADDRESS_PATTERN.search(token):
        return False
    words = WORD_PATTERN.findall(fold_word(token))
    if match := _AMBIGUOUS_DOMAIN_PATTERN.fullmatch(token):
        return any(map(find_word_kind, WORD_PATTERN.findall(fold_word(match[1]))))
    if _AT_SIGN_PATTERN.fullmatch(token) and all(map(find_word_kind, words)):
        return True
    return any(
        len(word) > 2 and find_word_kind(word) in _FINDING_KINDS
        for word in (*words[:1], *_LAST_WORD_PATTERN.findall(token.lower()))
    )
