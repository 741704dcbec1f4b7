"""Removes names, identifiers and every word outside the vocabulary. See docs/privacy.md.

A removed span leaves no placeholder, so the result does not show how many words a name had.
"""

import re
from collections.abc import Sequence
from typing import Final

from peermoe.text.normalisation import normalise_text
from peermoe.text.tokens import split_tokens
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
    rf"""(?P<dose>DU)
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
    | (?P<lower_case_name>{_LOWER_CASE_NAME})""",
    re.VERBOSE,
)
_LABEL_PATTERN: Final = re.compile(r"[LK][:,(]?$")
_VERB_PATTERN: Final = re.compile(r",?[Vm]|[,(]d")
_LEFTOVER_PATTERN: Final = re.compile(r"\( *\)| +(?=[.,;:](?: |$))")
_REPEATED_PUNCTUATION_PATTERN: Final = re.compile(r"^[ .,;:|]+|(?<=[.,;:])[.,;:]+(?= |$)")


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
        self.additions = additions

    def __missing__(self, chunk: str) -> str:
        classes, _ = split_tokens(chunk, self.additions)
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
        classes = "".join(map(self._classes.__getitem__, chunks))
        if not _TRIGGER_PATTERN.search(classes):
            return text
        is_kept = bytearray(b"\1") * len(classes)
        for match in filter(_is_removed, _SPAN_PATTERN.finditer(classes)):
            is_kept[match.start() : match.end()] = bytes(len(match[0]))
        return text if all(is_kept) else self._join_kept_tokens(chunks, is_kept)

    def measure_kept_share(self, texts: Sequence[str]) -> float:
        """Return the share of the words of `texts` that pass. A low one suggests another language."""
        word_count = sum(len(normalise_text(text).split()) for text in texts)
        return sum(len(self.filter_text(text).split()) for text in texts) / word_count if word_count else 1.0

    def _join_kept_tokens(self, chunks: list[str], is_kept: bytearray) -> str:
        stop = 0
        for index, chunk in enumerate(chunks):
            start, stop = stop, stop + len(self._classes[chunk])
            if 1 not in (flags := is_kept[start:stop]):
                chunks[index] = ""
            elif 0 in flags:
                _, tokens = split_tokens(chunk, self._classes.additions)
                chunks[index] = "".join(t if flag else " " for t, flag in zip(tokens, flags, strict=True))
        text = _LEFTOVER_PATTERN.sub("", " ".join(" ".join(chunks).split()))
        return " ".join(_REPEATED_PUNCTUATION_PATTERN.sub("", text).split())
