"""Maps the many ways to type or export one note to one string."""

import functools
import itertools
import re
import unicodedata
from typing import Final

from peermoe.text.escapes import decode_escapes
from peermoe.text.line_breaks import BULLET, join_lines
from peermoe.text.markup import remove_markup
from peermoe.text.tokens import classify_tokens

_REPLACEMENTS: Final = {
    **dict.fromkeys("\u2018\u2019\u201b\u02bc\u00b4\u2032", "'"),
    **dict.fromkeys("\u201c\u201d\u201e\u201f\u00ab\u00bb\u2033", '"'),
    **dict.fromkeys("\u2044\u2215", "/"),
    "\u2212": "-",
    "\u00d7": "x",
    "\u00ba": "\u00b0",
    "\u3002": ".",
    "\u3001": ",",
    # NFKC would spell the numero sign as the negation `No`.
    "\u2116": " number ",
    # The variation selectors of emoji would be part of the next word.
    **dict.fromkeys("\ufe0e\ufe0f", ""),
    # NFKC would expand these ligatures 18 and 8 times.
    **dict.fromkeys("\ufdfa\ufdfb", " "),
    # Bullets start a new clause, as a line does.
    **dict.fromkeys("\u2022\u25cf\u25e6\u25aa\u2023\uf0b7", "\n" + BULLET),
}
_LINE_BREAKS: Final = "\n\r\v\f\x1c\x1d\x1e\x85\u2028\u2029"
_IRREGULAR_PATTERN: Final = re.compile(r"[^ -~]")
# NFKC sorts a run of combining marks in quadratic time. This is the limit of Unicode's stream-safe format.
_MAX_MARK_COUNT: Final = 30
_LONG_NON_ASCII_PATTERN: Final = re.compile(rf"[^\0-\x7f]{{{_MAX_MARK_COUNT + 1},}}")
_LONG_DASH_PATTERN: Final = re.compile(r"(?<=[^\W\d])[\u2013-\u2015](?=[^\W\d])")
# Written for the empty set, which means "no". As a letter, the vocabulary would remove it as an unknown word.
_SLASHED_O_PATTERN: Final = re.compile(r"(?<!\w)(?:[\u00d8\u00f8](?![\w.])|\u00f8(?=[A-Z])|\u2300)")
# The words between a negation and the colon before its list: `denies any of the following:`.
# A final noun may be the next field's label: `Covid: negative Symptoms: chest pain`.
_HEADING_PATTERN: Final = re.compile(
    r"\b(no|den(?:ies|ied)|neg|negative)(?: (?:any|for|of|the|following|history|hx|signs|symptoms)){1,5}"
    r"(?<!history)(?<!hx)(?<!signs)(?:(?<!symptoms)|(?<=following symptoms))"
    r" ?:(?= ?(?!(?:yes|no|none|nil|true|false)\b)[a-z]{2})",
    re.I,
)
_BACKTICK_PATTERN: Final = re.compile(r"(?<=[a-z])`(?=(?:[dmst]|ll|re|ve)\b)", re.I)
_TAB_PATTERN: Final = re.compile(r"\b([A-Za-z]{2,40}+) *+\t[ \t]*+(?=([A-Za-z][A-Za-z/]{0,40}))")


def _replace_tab(match: re.Match[str]) -> str:
    """A dash must not separate a name from the label or the verb that marks it."""
    previous, following = (classify_tokens(word.lower(), frozenset()) for word in match.groups())
    return f"{match[1]} - " if previous == "w" and (match[1].islower() or following != "V") else match[0]


@functools.lru_cache(maxsize=4096)
def _replace_character(character: str) -> str:
    category = unicodedata.category(character)
    if character in _LINE_BREAKS:
        return "\n"
    if character in _REPLACEMENTS:
        return _REPLACEMENTS[character]
    if category in ("Cc", "Cs", "Zs"):
        return " "
    if category == "Nd":
        return str(unicodedata.decimal(character))
    # NFKC alone would join a fraction to the digit before it, and turn one and a half into 11/2.
    if unicodedata.decomposition(character).startswith("<fraction>"):
        return " " + unicodedata.normalize("NFKC", character).replace("\u2044", "/")
    return {"Cf": "", "Pd": "-"}.get(category, character)


@functools.lru_cache(maxsize=4096)
def _is_combining_mark(character: str) -> bool:
    return unicodedata.combining(unicodedata.normalize("NFKD", character)[0]) != 0


def _limit_combining_marks(match: re.Match[str]) -> str:
    return "".join(
        "".join(run)[: _MAX_MARK_COUNT if is_mark else None]
        for is_mark, run in itertools.groupby(match[0], _is_combining_mark)
    )


def normalise_text(text: str) -> str:
    """Return `text` in NFKC, on one line, with single spaces and ASCII digits, quotes and dashes.

    A tab or a long dash between words becomes a dash between spaces, which ends the scope of a negation.
    """
    text = remove_markup(decode_escapes(text))
    if "`" in text:
        text = _BACKTICK_PATTERN.sub("'", text)
    if not (text.isascii() and text.isprintable()):
        text = _LONG_DASH_PATTERN.sub(" - ", _TAB_PATTERN.sub(_replace_tab, text) if "\t" in text else text)
        text = _IRREGULAR_PATTERN.sub(lambda match: _replace_character(match[0]), text.replace("\r\n", "\n"))
        text = _SLASHED_O_PATTERN.sub("\u2205", text)
        text = _LONG_NON_ASCII_PATTERN.sub(_limit_combining_marks, text)
        text = join_lines(unicodedata.normalize("NFKC", text))
    if ":" in text:
        text = _HEADING_PATTERN.sub(r"\1:", text)
    return " ".join(text.split()) if "  " in text else text.strip()
