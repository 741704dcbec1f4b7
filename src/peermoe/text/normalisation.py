"""Maps the many ways to type or export one note to one string."""

import functools
import html
import itertools
import re
import unicodedata
from typing import Final

from peermoe.text.escapes import decode_escapes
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
    **dict.fromkeys("\u2022\u25cf\u25e6\u25aa\u2023\uf0b7", "\n"),
}
_LINE_BREAKS: Final = "\n\r\v\f\x1c\x1d\x1e\x85\u2028\u2029"
_CLAUSE_ENDINGS: Final = tuple(".,;:|?!")
_IRREGULAR_PATTERN: Final = re.compile(r"[^ -~]")
# NFKC sorts a run of combining marks in quadratic time. This is the limit of Unicode's stream-safe format.
_MAX_MARK_COUNT: Final = 30
_LONG_NON_ASCII_PATTERN: Final = re.compile(rf"[^\0-\x7f]{{{_MAX_MARK_COUNT + 1},}}")
# The formatting of rich-text fields and terminals. Only known tags, because `<` and `>` are also comparisons.
_MARKUP_PATTERN: Final = re.compile(
    r"</?(?:(?P<block>br|p|div|li|ul|ol|table|tr|h[1-6]|html|body)|(?P<cell>t[dh])"
    r"|[biu]|em|strong|span|font|su[bp])"
    r"(?:\s[a-z-]+=[^<>]{0,500})? ?/?>"
    r"|(?P<entity>&(?:nbsp|lt|gt|le|ge|amp|quot|apos|deg|#\d{2,5}|#x[\da-f]{1,4}|[lr][sda]quo|[nm]dash|minus"
    r"|hellip|bull|middot|e[nm]sp|thinsp|shy|zwn?j|prime|plusmn|times|micro|frac(?:12|14|34)|sup[23]|[lrud]arr"
    r"|acute(?=;[a-z])|[aeiou](?:acute|grave|circ|uml)|[ano]tilde|ccedil|aring|oslash|szlig);)"
    r"|\x1b\[[\d;]{0,20}m",
    re.IGNORECASE,
)
_LONG_DASH_PATTERN: Final = re.compile(r"(?<=[^\W\d])[\u2013-\u2015](?=[^\W\d])")
_BACKTICK_PATTERN: Final = re.compile(r"(?<=[a-z])`(?=(?:[dmst]|ll|re|ve)\b)", re.I)
_TAB_PATTERN: Final = re.compile(r"\b([A-Za-z]{2,40}+) *+\t[ \t]*+(?=([A-Za-z][A-Za-z/]{0,40}))")


def _replace_tab(match: re.Match[str]) -> str:
    """A dash must not separate a name from the label or the verb that marks it."""
    previous, following = (classify_tokens(word.lower(), frozenset()) for word in match.groups())
    return f"{match[1]} - " if previous == "w" and (match[1].islower() or following != "V") else match[0]


def _replace_markup(match: re.Match[str]) -> str:
    return (
        "\n" if match["block"] else "\t" if match["cell"] else html.unescape((match["entity"] or "").lower())
    )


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

    A line break becomes a full stop, because it ends a clause and with it the scope of a negation. A tab
    or a long dash between words becomes a dash between spaces, which ends that scope too.
    """
    text = decode_escapes(text)
    if "<" in text or "&" in text or "\x1b" in text:
        text = _MARKUP_PATTERN.sub(_replace_markup, text)
    if "`" in text:
        text = _BACKTICK_PATTERN.sub("'", text)
    if not (text.isascii() and text.isprintable()):
        text = _LONG_DASH_PATTERN.sub(" - ", _TAB_PATTERN.sub(_replace_tab, text) if "\t" in text else text)
        text = _IRREGULAR_PATTERN.sub(lambda match: _replace_character(match[0]), text)
        text = _LONG_NON_ASCII_PATTERN.sub(_limit_combining_marks, text)
        *lines, text = [*filter(None, map(str.strip, unicodedata.normalize("NFKC", text).split("\n")))] or [
            ""
        ]
        text = " ".join([*(line if line.endswith(_CLAUSE_ENDINGS) else line + "." for line in lines), text])
    return " ".join(text.split()) if "  " in text else text.strip()
