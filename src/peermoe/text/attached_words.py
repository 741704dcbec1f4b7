"""Separates the words that a missing space has joined into a token that resembles an address or a number."""

import re
from collections.abc import Iterable, Iterator, Set
from functools import partial
from itertools import pairwise, takewhile
from typing import Final

from peermoe.text.spelling import find_correction
from peermoe.text.tokenised_text import Replacement, TokenisedText
from peermoe.text.tokens import classify_tokens
from peermoe.text.vocabulary import WORD_PATTERN, WordKind, find_word_kind, fold_word, is_possible_name

# These top-level domains are also words or abbreviations: `syncope.edu given`.
_AMBIGUOUS_DOMAIN_PATTERN: Final = re.compile(r"(?!(?i:www)\.)([\w.-]+\.)((?:edu|gov|net|org)(?:/[a-z]+)?)")
# `seizure@10.30` is split. `collapsed@home.now` is not, because `cath@live.ca` has the same form.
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
# These negate only the words after them. The others can also negate the finding before the number.
_PREFIX_CUES: Final = frozenset(["no", "not", "never", "without", "denies", "deny", "denying"])
CUES: Final = _PREFIX_CUES | {"neg", "negative", "denied", "nil", "none", "absent"}
# `No` means "number" in `Visit-No-4821`, and so remains attached.
_PART_PATTERN: Final = re.compile(r"(?i:no[-/](?=\d))?[^-/]+")


def _is_prose(text: str, additions: Set[str]) -> bool:
    """Whether `text` has only short numbers, and words that are seldom names."""
    return set(classify_tokens(text.lower(), additions)).isdisjoint("uDX") and all(
        word in additions or find_word_kind(word) in _FINDING_KINDS or not is_possible_name(word)
        for word in WORD_PATTERN.findall(fold_word(text))
    )


def _split_address(token: str, additions: Set[str]) -> str:
    match = _AMBIGUOUS_DOMAIN_PATTERN.fullmatch(token)
    if match and "/" not in token and _is_prose(match[1], additions):
        words = set(WORD_PATTERN.findall(fold_word(match[1]))).difference(additions)
        kinds = {find_word_kind(word) for word in words if len(word) > 1}
        return token if kinds == {WordKind.GENERAL} else f"{match[1]} {match[2]}"
    if (match := _AT_SIGN_PATTERN.fullmatch(token)) and match["time"]:
        text = _SENTENCE_END_PATTERN.sub(". ", token.replace("@", " @ "))
        if _is_prose(text, additions):
            return text
    return token


def _has_cue(part: str) -> bool:
    word = fold_word(part)
    correction = find_correction(word) if word.isalpha() and not find_word_kind(word) else None
    return not CUES.isdisjoint(correction.words if correction else [word])


def _split_number(token: str, has_label: bool, following: str, additions: Set[str]) -> str:
    """Detach the words of `1400-collapsed` and `seizure-14/03/2024`. `following` is the next token."""

    def is_word(min_length: int, part: str) -> bool:
        word_class = classify_tokens(part.lower(), additions)
        is_long = len(part) + part.islower() >= min_length or word_class == "f"
        return is_long and word_class in ("w", "c", "f", "V") and _is_prose(part, additions)

    parts = _PART_PATTERN.findall(token)
    start = 0 if has_label else len(list(takewhile(partial(is_word, _MIN_PREFIX_LENGTH), parts)))
    stop = len(parts) - len(list(takewhile(partial(is_word, _MIN_SUFFIX_LENGTH), reversed(parts))))
    if not 0 < stop - start < len(parts):
        return token
    # A cue whose object is removed would negate another word: `seizure (MRI-2023-negative)`.
    is_numeric = all(part[0].isdigit() for part in parts[start:stop])
    for part, next_part in pairwise([*parts, following]):
        if _has_cue(part) and not (is_numeric and part.lower() in _PREFIX_CUES and next_part[:1].isalpha()):
            return token
    # The last space keeps the number from joining the next token.
    return " ".join([*parts[:start], "-".join(parts[start:stop]), *parts[stop:], ""])


def list_splits(note: TokenisedText, additions: Set[str]) -> Iterator[Replacement]:
    for index in map(re.Match.start, re.finditer("X", note.classes)):
        if _ADDRESS_PATTERN.search(token := note.get_token(index)):
            text = _split_address(token, additions)
        else:
            has_label = re.search("[R#]:?$", note.classes[max(index - 2, 0) : index])
            text = _split_number(token, bool(has_label), note.get_token(index + 1), additions)
        if text != token:
            yield Replacement(index, index + 1, text)


def has_split_after_cue(note: TokenisedText, splits: Iterable[Replacement]) -> bool:
    """Whether a cue precedes one of `splits` in its sentence.

    Without its number, the detached word may read as a negated item: `denies fever, 1400-seizure`.
    """
    split_indices, has_cue = {split.start for split in splits}, False
    for index in range(max(split_indices, default=-1) + 1):
        if has_cue and index in split_indices:
            return True
        token = note.get_token(index)
        if token in (".", ";", "|", "?", "!"):
            # The full stop of a title or an initial is removed with the name.
            has_cue &= note.classes.endswith(("T.", "i."), 0, index + 1)
        else:
            has_cue |= token.lower() == "w/o" or any(map(_has_cue, _PART_PATTERN.findall(token)))
    return False


def may_hide_word(token: str) -> bool:
    """Whether a removed identifier may include a finding or a cue: `syncope.nhs.uk`, `pulse 1400-absent`."""
    if not _ADDRESS_PATTERN.search(token):
        return any(map(_has_cue, _PART_PATTERN.findall(token)))
    words = WORD_PATTERN.findall(fold_word(token))
    if match := _AMBIGUOUS_DOMAIN_PATTERN.fullmatch(token):
        return any(map(find_word_kind, WORD_PATTERN.findall(fold_word(match[1]))))
    if (match := _AT_SIGN_PATTERN.fullmatch(token)) and (match["time"] or all(map(find_word_kind, words))):
        return True
    return any(
        len(word) > 2 and find_word_kind(word) in _FINDING_KINDS
        for word in (*words[:1], *_LAST_WORD_PATTERN.findall(token.lower()))
    )
