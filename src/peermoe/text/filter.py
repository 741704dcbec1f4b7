"""Removes names, identifiers and every word outside the vocabulary. See docs/privacy.md.

A removed span leaves no placeholder, so the result does not show how many words a name had.
"""

import re
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import accumulate
from typing import Final

from peermoe.text.normalisation import normalise_text
from peermoe.text.tokens import classify_tokens, list_tokens
from peermoe.text.vocabulary import Vocabulary

_CACHED_CHUNK_COUNT: Final = 16384
_MAX_CACHED_CHUNK_LENGTH: Final = 40

# The patterns match token classes, which `tokens` lists. Most notes without a name have none of these.
_TRIGGER_PATTERN: Final = re.compile(r"[NBuTKRMSDXy#]|b-?b|L[:,(]?[Ab]|\+d[dn]|ddddd")
# A letter before a number or a slash is a measurement's name, not an initial.
_NAME_PART: Final = r"(?:[NABMS]|i\.|i(?![dnm/:-])|p{1,2}(?=[NABMS]))"
_NAME: Final = rf"{_NAME_PART}(?:-?{_NAME_PART}|,(?=[NBM]|i\.){_NAME_PART})*"
_LOWER_CASE_NAME: Final = r"[ubp](?:[-,]?[ubp])*"
_SPAN_PATTERN: Final = re.compile(
    rf"""# This lookahead only saves time: it names every token at which an alternative can start.
    (?=[DR\#My+(XTKNABSipub] | [-dn][-/.wdn()]{{0,9}}+[MyNABXD] | ddddd)
    (?:(?P<dose>DU)
    | (?P<identifier>
        # A label with its number.
        (?:R[KL]?(?:f\.?|w(?=[:#]))?[:#.-]{{0,2}}|\#)(?:[NAiwu]-?)??\+?(?:\([dnXD]\))?[dnmXD](?:[-/][dnmXD]|[nXD])*
        (?![-/.,]?[My])
        # Dates with a month's name, and a street address.
      | (?:R:?)?(?:d[-/.w]?[My]|[My][-/.]?d)(?:[-/.,]?[DX]|[-/][d])?
      | [My],?D
      | [dnD][NAB]{{1,3}}S
        # Long numbers, with the short groups of a telephone number around them.
      | \+?(?:\([dnXD]\)|n){{0,3}}(?:(?<=\+)d{{1,2}})?-?(?:X|D(?!U))
        (?:-?(?:X|D(?!U))|[dn](?=[dn]{{0,3}}[XD]))*
      | \+d[dnXD]{{3,6}} | d{{5,}}
    )
    | (?P<titled>
        K:(?:T\.?)?{_NAME},{_NAME} | (?:T\.?|K:){{1,3}}(?:{_NAME}|{_LOWER_CASE_NAME}|[wLyU])?
    )
    | (?P<name>{_NAME})
    | (?P<lower_case_name>{_LOWER_CASE_NAME}))""",
    re.VERBOSE,
)
_LABEL_PATTERN: Final = re.compile(r"[LK][:,(]?$")
_VERB_PATTERN: Final = re.compile(r",?[Vm]|[,(]d")
_DETACHED_PUNCTUATION_PATTERN: Final = re.compile(r"  ?(?=[.,;:](?: |$))")
_REPEATED_PUNCTUATION_PATTERN: Final = re.compile(r"([.,;:])[.,;:]{1,9}(?= |$)")


def _is_removed(match: re.Match[str]) -> bool:
    """Decide on a run of words that could be a name."""
    if match.lastgroup in ("dose", "identifier", "titled"):
        return match.lastgroup != "dose"
    span, classes = match[0], match.string
    if "N" in span or "u" in span or "M" in span or span.count("B") >= 2:
        return True
    has_label = bool(_LABEL_PATTERN.search(classes[max(0, match.start() - 2) : match.start()]))
    has_verb = bool(_VERB_PATTERN.match(classes, match.end()))
    if "B" in span:
        return (has_label and not classes.startswith("w", match.end())) or has_verb or "i." in span
    if "bb" in span or "b-b" in span:
        return has_label or has_verb or match.start() == 0
    return has_label and (span.count("A") >= 2 or (has_verb and ("A" in span or "b" in span)))


class _ChunkClasses(dict[str, str]):
    """Caches the token classes of each chunk, a run of characters between spaces."""

    def __init__(self, additions: frozenset[str]) -> None:
        self._additions = additions

    def __missing__(self, chunk: str) -> str:
        classes = classify_tokens(chunk, self._additions)
        if len(self) >= _CACHED_CHUNK_COUNT:
            self.clear()
        if len(chunk) <= _MAX_CACHED_CHUNK_LENGTH:
            self[chunk] = classes
        return classes


class TextFilter:
    """Thread-safe."""

    def __init__(self, vocabulary: Vocabulary) -> None:
        self._is_closed = vocabulary.is_closed
        self._classes = _ChunkClasses(frozenset(vocabulary.additions))

    def filter_text(self, text: str) -> str:
        """Return the normalised `text` without what the vocabulary excludes. Letter case is kept."""
        text = normalise_text(text)
        if not self._is_closed:
            return text
        chunks = text.split()
        chunk_classes = list(map(self._classes.__getitem__, chunks))
        classes = "".join(chunk_classes)
        if not _TRIGGER_PATTERN.search(classes):
            return text
        spans = [match.span() for match in _SPAN_PATTERN.finditer(classes) if _is_removed(match)]
        return self._remove_spans(chunks, chunk_classes, spans) if spans else text

    def measure_kept_share(self, texts: Sequence[str]) -> float:
        """Return the share of the words of `texts` that pass. A low one suggests another language."""
        word_count = sum(len(normalise_text(text).split()) for text in texts)
        return sum(len(self.filter_text(text).split()) for text in texts) / word_count if word_count else 1.0

    def _remove_spans(self, chunks: list[str], chunk_classes: list[str], spans: list[tuple[int, int]]) -> str:
        """`spans` are ranges of token indices. Only a chunk that keeps some of its tokens is split again."""
        offsets = [0, *accumulate(map(len, chunk_classes))]
        split_chunks: dict[int, list[str]] = {}
        for start, stop in spans:
            for index in range(bisect_right(offsets, start) - 1, bisect_left(offsets, stop)):
                first, last = max(start - offsets[index], 0), min(stop, offsets[index + 1]) - offsets[index]
                if last - first == len(chunk_classes[index]):
                    chunks[index] = ""
                    continue
                if index not in split_chunks:
                    split_chunks[index] = list_tokens(chunks[index])
                split_chunks[index][first:last] = " " * (last - first)
        for index, tokens in split_chunks.items():
            chunks[index] = "".join(tokens)
        text = " ".join(" ".join(chunks).split()).replace("( )", "").replace("()", "")
        text = _REPEATED_PUNCTUATION_PATTERN.sub(r"\1", _DETACHED_PUNCTUATION_PATTERN.sub("", text))
        return text.lstrip(" .,;:|").rstrip().replace("  ", " ")
