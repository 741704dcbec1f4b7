"""Decodes the backslash escapes in which PostgreSQL and MySQL export a note's line breaks and tabs."""

import re
from typing import Final

from peermoe.text.vocabulary import FUNCTION_WORDS, find_word_kind

# The first alternatives are no escapes: an escaped backslash, and an abbreviation such as `r\t`.
_ESCAPE_PATTERN: Final = re.compile(
    r"\\\\|(?<![\w\\/])[A-Za-z]\\[nrt](?![\w\\])|\\(?P<letter>[nrt])(?=(?P<suffix>[a-z]{0,40}))"
)


def _rank_word(word: str) -> int:
    """`not` outranks `ot`, which is clinical too, because a lost negation reverses a finding."""
    if word in FUNCTION_WORDS - {"a", "i"} or word in ("nil", "never", "none", "neg", "negative"):
        return 3
    kind = find_word_kind(word) if len(word) > 1 else None
    return 0 if kind is None else 1 + kind.is_clinical


def _replace_escape(match: re.Match[str]) -> str:
    """A backslash is also typed for a slash, as in `fever\\nausea`, so the vocabulary decides."""
    letter, suffix = match["letter"], match["suffix"]
    if not letter or _rank_word(letter + suffix) > _rank_word(suffix):
        return match[0]
    return "\t" if letter == "t" else "\n"


def decode_escapes(text: str) -> str:
    return _ESCAPE_PATTERN.sub(_replace_escape, text) if "\\" in text else text
