"""Finds the dictionary words that look like parts of a name only because the whole note is in capitals."""

import operator
import re
from collections.abc import Iterator, Sequence
from typing import Final

from peermoe.text.spans import find_candidate_spans, is_after_label, is_before_identifier, is_before_verb
from peermoe.text.spelling import MIN_DISTINCTIVE_LENGTH
from peermoe.text.tokens import remove_corrections
from peermoe.text.vocabulary import find_word_kind, fold_word, is_given_name, is_listed_name

# A note in capitals may still have a few lower-case words, such as units.
_MIN_CAPITAL_SHARE: Final = 0.8
# These match token classes. Elsewhere, `A` may be an initial and `MAY` a name or a month.
_ARTICLE_PATTERN: Final = re.compile(r"(?<=[wV])i[NAB]")
_AUXILIARY_VERB_PATTERN: Final = re.compile(r"(?<![NBMi])M[wf]")


def is_in_capitals(text: str, chunks: Sequence[str]) -> bool:
    # These two tests decide most notes, and are faster than the counts.
    if text.isupper() or sum(map(str.islower, chunks)) > (1 - _MIN_CAPITAL_SHARE) * len(chunks):
        return text.isupper()
    capital_count = sum(map(str.isupper, chunks))
    lower_case_count = sum(map(operator.ne, chunks, map(str.upper, chunks)))
    return capital_count > _MIN_CAPITAL_SHARE * (capital_count + lower_case_count)


def _may_be_given_name(span: str, index: int) -> bool:
    """A given name precedes its surname, or follows a comma."""
    return span[index] in "AB" and bool(span[index + 1 :].strip("i") or span.endswith(",", 0, index))


def _has_name_evidence(classes: str, tokens: Sequence[str], start: int, stop: int) -> bool:
    span, words = classes[start:stop], list(map(fold_word, tokens[start:stop]))
    if is_before_identifier(classes, stop) or "i." in span or not "".join(tokens[start:stop]).isupper():
        return True
    for index, word in enumerate(words):
        if span[index] == "M" or (span[index] == "N" and is_listed_name(word)):
            return True
        if _may_be_given_name(span, index) and is_given_name(word):
            return True
    if "N" not in span and "B" not in span:
        return False
    is_subject = is_before_verb(classes, stop) and (len(span) > 1 or classes[start - 1] not in "wi")
    return is_subject or is_after_label(classes, start) or start == 0


def _is_clinical_word(token: str) -> bool:
    kind = find_word_kind(fold_word(token))
    return bool(kind and kind.is_clinical)


def find_ordinary_words(classes: str, tokens: Sequence[str]) -> Iterator[int]:
    """Yield the indices of the tokens that are no part of a name: `HEAD` in `HITITNG HEAD`."""
    uncorrected = remove_corrections(classes)
    for match in find_candidate_spans(uncorrected):
        if match.lastgroup != "name":
            continue
        start, stop = match.span()
        if tokens[start] == "A" and _ARTICLE_PATTERN.match(uncorrected, start):
            yield start
            start += 1
        if tokens[stop - 1] == "MAY" and _AUXILIARY_VERB_PATTERN.match(uncorrected, stop - 1):
            stop -= 1
            yield stop
        if _has_name_evidence(uncorrected, tokens, start, stop):
            continue
        # An unknown word may be a given name that no list has, unless it is long and has a correction.
        has_unknown_word = any(
            name == "N" or (name == "C" and len(token) < MIN_DISTINCTIVE_LENGTH)
            for name, token in zip(classes[start:stop], tokens[start:stop], strict=True)
        )
        for index in range(start, stop):
            if classes[index] in "ABi" and (not has_unknown_word or _is_clinical_word(tokens[index])):
                yield index
