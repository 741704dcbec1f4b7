"""Tells the removed words that may be findings from names, and whether a note is readable without them."""

import re
from collections.abc import Sequence, Set
from enum import Enum, auto
from typing import Final

from peermoe.text.attached_words import CUES, may_hide_word
from peermoe.text.correction import MIXED_TOKEN_PATTERN
from peermoe.text.spans import is_after_label, is_before_identifier, is_before_verb
from peermoe.text.spelling import OMISSION_COST, PHONETIC_COST, find_correction
from peermoe.text.tokenised_text import TokenisedText
from peermoe.text.vocabulary import FUNCTION_WORDS, WordKind, find_word_kind, fold_word, is_listed_name

_MIN_UNREAD_CLAUSE_SHARE: Final = 1 / 3
# For a clause and for the whole note: the count and share of unknown letters from which it is partial.
_UNKNOWN_LIMITS: Final = (
    (re.compile(r"[^.,o]+"), 6, _MIN_UNREAD_CLAUSE_SHARE),
    (re.compile(r".+"), 4, 1 / 4),
)
_NAME_KINDS: Final = (WordKind.GENERAL_RARE_NAME, WordKind.GENERAL_COMMON_NAME)
_CONTENT_CLASSES: Final = "wABbNucCX"
_CONTENT_PATTERN: Final = re.compile(f"[{_CONTENT_CLASSES}]")

_BIRTH_DATE_PATTERN: Final = re.compile(r"(?:[,(] )?\d{1,4}(?:[ ./-]{1,3}\d{1,4}){2}")
_RECORD_LABEL_PATTERN: Final = re.compile(r"(?:[,(] )?(?:dob|d [./] o|date of birth|[mu]rn|nhs|ssn)\b", re.I)
_MAX_DATE_TOKEN_COUNT: Final = 6
# This many characters show whether a note is in capitals.
_CASE_SAMPLE_LENGTH: Final = 200


class Readability(Enum):
    READABLE = auto()
    # Unknown words are a large part of one clause, or a removed name may be a phrase.
    PARTIAL = auto()
    # Words were removed, and no content word is left.
    UNREADABLE = auto()


def _is_certain_name(word: str) -> bool:
    if not is_listed_name(fold_word(word)):
        return find_word_kind(fold_word(word)) == WordKind.GENERAL_COMMON_NAME
    correction = find_correction(word)
    return not (correction and correction.is_clinical and correction.cost <= PHONETIC_COST)


def _is_probable_misspelling(word: str) -> bool:
    folded = fold_word(word)
    return not (is_listed_name(folded) or find_word_kind(folded)) and find_correction(word) is not None


def _is_surname_before(note: TokenisedText, index: int, pattern: re.Pattern[str]) -> bool:
    """Whether a clinical word that is a common surname stands alone before an identifier with `pattern`."""
    if not note.classes.startswith(("BX", "B,X", "B(X"), index):
        return False
    is_capitalised = note.get_token(index).istitle() or note.text[:_CASE_SAMPLE_LENGTH].isupper()
    following = " ".join(note.get_tokens(index + 1, index + 1 + _MAX_DATE_TOKEN_COUNT))
    return is_capitalised and not note.get_token(index - 1)[:1].isupper() and bool(pattern.match(following))


def is_identified_surname(note: TokenisedText, index: int) -> bool:
    """`Stone, 14/03/57` and `Stone MRN 4821`."""
    return any(_is_surname_before(note, index, item) for item in (_BIRTH_DATE_PATTERN, _RECORD_LABEL_PATTERN))


def is_name_or_identifier(note: TokenisedText, match: re.Match[str]) -> bool:
    start, stop = match.span()
    if match[0] == "X" and MIXED_TOKEN_PATTERN.fullmatch(note.get_token(start)):
        return False
    if match.lastgroup in ("identifier", "titled") or is_before_identifier(note.classes, stop):
        return True
    words = [token for token in note.get_tokens(start, stop) if token not in ",-."]
    # "Burns To Fase" is a phrase in title case, and so is "Pt Colapsed".
    if not FUNCTION_WORDS.isdisjoint(word.lower() for word in words[1:-1] if len(word) > 1) or (
        match[0].count("N") == 1 and any(map(_is_probable_misspelling, words))
    ):
        return False
    has_label, has_verb = is_after_label(note.classes, start), is_before_verb(note.classes, stop)
    if not any(word.istitle() for word in words if len(word) > 1):
        return (has_label and has_verb) or 2 * sum(map(_is_certain_name, words)) > len(words) - has_verb
    return (
        has_label
        or has_verb
        or "i." in match[0]
        or match[0].count("N") + match[0].count("B") >= 2
        or note.get_token(start - 1).islower()
        or any(map(_is_certain_name, words))
    )


def _measure_content(note: TokenisedText, index: int) -> int:
    """Return a content word's length in bytes, because one character of some scripts is a whole word."""
    word = note.get_token(index) if note.classes[index] in _CONTENT_CLASSES else ""
    return 0 if word.lower() in FUNCTION_WORDS else len(word.encode())


def _may_be_finding(note: TokenisedText, index: int) -> bool:
    """A misspelling of an everyday word is none, and neither is a name in a note in capitals."""
    word = note.get_token(index)
    if note.classes[index] in "cC":
        correction = find_correction(word)
        assert correction
        is_everyday_word = not correction.is_clinical or correction.words == ("patient",)
        return not (
            is_everyday_word and correction.cost <= OMISSION_COST and CUES.isdisjoint(correction.words)
        )
    kind = find_word_kind(fold_word(word))
    return not (word.isupper() and (kind in _NAME_KINDS or _is_certain_name(word)))


def _may_hide_phrase(note: TokenisedText, span: range) -> bool:
    """Whether a removed name has only words that are seldom names, as in `Pt Intentional Od`."""
    return len(span) > 1 and all(
        find_word_kind(fold_word(note.get_token(index))) in (WordKind.GENERAL, WordKind.CLINICAL_RARE_NAME)
        and note.classes[index] == "A"
        for index in span
    )


def has_unread_clause(text: str, rare_words: Set[str]) -> bool:
    """An untrained rare word counts as `assess_readability` counts an unknown one."""
    for clause in re.split(r"[.,;|]", text):
        words = [word for word in re.findall(r"[a-z]+", clause) if word not in FUNCTION_WORDS]
        unread_count = sum(len(word) for word in words if word in rare_words)
        if unread_count and unread_count >= _MIN_UNREAD_CLAUSE_SHARE * sum(map(len, words)):
            return True
    return False


def assess_readability(
    note: TokenisedText, unknown_spans: Sequence[range], removed_spans: Sequence[range]
) -> Readability:
    removed_indices = set[int]().union(*removed_spans)
    content_indices = map(re.Match.start, _CONTENT_PATTERN.finditer(note.classes))
    if not any(
        _measure_content(note, index) > 1 for index in content_indices if index not in removed_indices
    ):
        return Readability.UNREADABLE
    if any(_may_hide_phrase(note, span) for span in set(removed_spans).difference(unknown_spans)):
        return Readability.PARTIAL
    # `Burns, 14/03/24` and `?TIA, MRN 4821` may also be findings.
    if any(is_identified_surname(note, span.start) for span in removed_spans):
        return Readability.PARTIAL
    if any(note.classes[index] == "X" and may_hide_word(note.get_token(index)) for index in removed_indices):
        return Readability.PARTIAL
    unknown_indices = {index for span in unknown_spans for index in span if _may_be_finding(note, index)}
    for pattern, min_count, min_share in _UNKNOWN_LIMITS if unknown_indices else ():
        for indices in (range(*match.span()) for match in pattern.finditer(note.classes)):
            unknown_count = sum(_measure_content(note, i) for i in unknown_indices.intersection(indices))
            known_counts = (_measure_content(note, i) for i in indices if i not in removed_indices)
            if unknown_count >= min_count and unknown_count >= min_share * sum(known_counts, unknown_count):
                return Readability.PARTIAL
    return Readability.READABLE
