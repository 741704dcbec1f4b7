"""Corrects misspellings, and removes names, identifiers and unknown words. See docs/privacy.md.

A removed span leaves no placeholder, so the result does not show how many words a name had.
"""

import re
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Final, NamedTuple

from peermoe.text.attached_words import has_split_after_cue, list_splits
from peermoe.text.correction import join_prefixes, list_corrections
from peermoe.text.normalisation import normalise_text
from peermoe.text.spans import find_candidate_spans, is_after_label, is_before_verb, is_removed
from peermoe.text.tokenised_text import Replacement, TokenisedText, parse_chunk
from peermoe.text.tokens import remove_corrections
from peermoe.text.unknown_words import (
    Readability,
    assess_readability,
    is_identified_surname,
    is_name_or_identifier,
)
from peermoe.text.vocabulary import Vocabulary, WordKind, find_word_kind, fold_word, is_listed_name
from peermoe.text.word_cache import WordCache

_NEGATION_PATTERN: Final = re.compile(r"f[wABbi]{0,3}$")
_MAX_NEGATION_DISTANCE: Final = 4
_SINGLE_UNKNOWN_PATTERN: Final = re.compile(r"(?<![NABMSip-])(?<![NB],)(?<!i\.)A*+(N)A*+(?![NBMSip-]|,[NB])")
_MAX_NEIGHBOUR_DISTANCE: Final = 3
_MIN_TITLE_CASE_WORD_COUNT: Final = 3
_DETACHED_PUNCTUATION_PATTERN: Final = re.compile(r"  ?(?=[.,;:](?: |$))")
_REPEATED_PUNCTUATION_PATTERN: Final = re.compile(r"([.,;:])[.,;:]{1,9}(?= |$)")


class FilteredText(NamedTuple):
    text: str
    # Removed words that nothing marks as a name, and that may therefore be findings.
    unknown_words: tuple[str, ...] = ()
    has_removed_identifier: bool = False
    readability: Readability = Readability.READABLE
    # The kept words beside a removed number, date or unknown word, which may have made them a statement.
    removal_neighbours: str = ""


def _is_title_case_phrase(note: TokenisedText, match: re.Match[str]) -> bool:
    """Whether the capitals of the dictionary words around one unknown word are a style, not a name."""
    start, stop = match.span()
    word = fold_word(note.get_token(match.start(1)))
    return (
        stop - start > 1
        and sum(map(str.istitle, filter(str.isalpha, note.get_tokens(start - 1, stop + 1))))
        >= _MIN_TITLE_CASE_WORD_COUNT
        and not (is_after_label(note.classes, start) or is_before_verb(note.classes, stop))
        and not is_listed_name(word)
        and find_word_kind(word) != WordKind.GENERAL_COMMON_NAME
    )


def _find_removed_spans(note: TokenisedText) -> list[re.Match[str]]:
    classes = remove_corrections(note.classes)
    if "AN" in classes or "NA" in classes:
        classes = _SINGLE_UNKNOWN_PATTERN.sub(
            lambda match: match[0].replace("A", "w") if _is_title_case_phrase(note, match) else match[0],
            classes,
        )
    return [
        span
        for span in find_candidate_spans(classes)
        if is_removed(span) or is_identified_surname(note, span.start())
    ]


def _select_separator(note: TokenisedText, start: int, stop: int) -> str:
    """A negation whose object is removed must not reach the next word instead."""
    is_scope_cut = (
        _NEGATION_PATTERN.search(note.classes, max(0, start - _MAX_NEGATION_DISTANCE), start)
        and note.get_token(stop)[:1].isalpha()
        and note.get_token(stop).lower() not in ("and", "nor", "or")
    )
    return " ; " if is_scope_cut else " "


def _remove_spans(note: TokenisedText, spans: list[re.Match[str]]) -> str:
    text = note.replace_tokens(
        Replacement(*span.span(), _select_separator(note, *span.span())) for span in spans
    )
    text = _DETACHED_PUNCTUATION_PATTERN.sub("", text.replace("( )", "").replace("()", ""))
    return _REPEATED_PUNCTUATION_PATTERN.sub(r"\1", text).lstrip(" .,;:|").rstrip().replace("  ", " ")


def _find_neighbours(
    note: TokenisedText, spans: Sequence[re.Match[str]], unknown_spans: Sequence[range]
) -> Iterator[str]:
    """Yield the nearest kept word on each side of a span, unless that is a name or a labelled identifier."""
    removed_indices = {index for span in spans for index in range(*span.span())}
    number_spans = [range(*span.span()) for span in spans if span["identifier"] and span[0][0] != "R"]
    for span in (*number_spans, *unknown_spans):
        for start, step in ((span.start - 1, -1), (span.stop, 1)):
            for index in range(start, start + step * _MAX_NEIGHBOUR_DISTANCE, step):
                if index in removed_indices or (token := note.get_token(index)) in ".,;|":
                    break
                if token[0].isalpha():
                    yield token
                    break


class TextFilter:
    """Thread-safe."""

    def __init__(self, vocabulary: Vocabulary) -> None:
        self._is_closed = vocabulary.is_closed
        self._additions = additions = frozenset(vocabulary.additions)
        self._chunk_cache = WordCache(partial(parse_chunk, additions=additions))

    def filter_text(self, text: str) -> str:
        """Return the normalised `text` without what the vocabulary excludes. Letter case is kept."""
        if not self._is_closed:
            return normalise_text(text)
        note, _ = self._correct_text(text)
        return _remove_spans(note, spans) if (spans := _find_removed_spans(note)) else note.text

    def read_text(self, text: str) -> FilteredText:
        """Return the result of `filter_text`, with what it removed."""
        if not self._is_closed:
            return FilteredText(normalise_text(text))
        note, may_negate_split = self._correct_text(text)
        if not (spans := _find_removed_spans(note)):
            return FilteredText(note.text)
        unknown_spans = [range(*span.span()) for span in spans if not is_name_or_identifier(note, span)]
        tokens = (note.get_token(index) for span in unknown_spans for index in span)
        readability = assess_readability(note, unknown_spans, [range(*span.span()) for span in spans])
        if readability is Readability.READABLE and may_negate_split:
            readability = Readability.PARTIAL
        return FilteredText(
            _remove_spans(note, spans),
            tuple(dict.fromkeys(token for token in tokens if token not in ",-.")),
            len(unknown_spans) < len(spans),
            readability,
            " ".join(_find_neighbours(note, spans, unknown_spans)),
        )

    def measure_kept_share(self, texts: Sequence[str]) -> float:
        """Return the share of the words of `texts` that pass. A low one suggests another language."""
        word_count = sum(len(self._correct_text(text)[0].text.split()) for text in texts) * self._is_closed
        return sum(len(self.filter_text(text).split()) for text in texts) / word_count if word_count else 1.0

    def _tokenise_text(self, text: str) -> TokenisedText:
        return TokenisedText(text, self._chunk_cache, self._additions)

    def _correct_text(self, text: str) -> tuple[TokenisedText, bool]:
        """Return the corrected note, and whether a word was detached from a number after a negation."""
        note, may_negate_split = self._tokenise_text(join_prefixes(normalise_text(text))), False
        if "X" in note.classes and (splits := list(list_splits(note, self._additions))):
            may_negate_split = has_split_after_cue(note, splits)
            note = self._tokenise_text(note.replace_tokens(splits))
        if corrections := list_corrections(note):
            note = self._tokenise_text(note.replace_tokens(corrections))
        return note, may_negate_split
