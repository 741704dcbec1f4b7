"""Decodes a note that HL7 v2, RTF or a database's export has encoded with backslashes."""

import re
from functools import partial
from typing import Final

from striprtf.striprtf import rtf_to_text

from peermoe.text.vocabulary import FUNCTION_WORDS, find_word_kind

# HL7 v2, section 2.7. `H` and `N` switch highlighting on and off.
_HL7_CHARACTERS: Final = {"F": "|", "S": "^", "T": "&", "R": "~", "E": "\\", "H": "", "N": ""}
_HL7_PATTERN: Final = re.compile(
    r"\\(?:(?P<name>[FSTREHN])|X(?P<bytes>(?:[\dA-Fa-f]{2}){1,64})"
    r"|\.(?:(?P<line>br|ce|sp)|fi|nf|in|ti|sk) ?[+-]?\d{0,3})\\"
)
# A database's export may have doubled the backslashes.
_RTF_PATTERN: Final = re.compile(r"\{(\\\\?)rtf\d")
# An escaped character, a brace, or a control word that hides, strikes out or restores the text after it.
_RTF_VISIBILITY_PATTERN: Final = re.compile(
    r"\\[\\{}]|(?P<brace>[{}])|\\(?P<property>deleted|striked?|v|plain)(?P<value>\d*)(?![a-z]) ?"
)
_DATABASE_ESCAPES: Final = {"\\": "\\", "n": "\n", "r": "\r", "t": "\t"}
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


def _replace_hl7_escape(match: re.Match[str], has_highlight: bool) -> str:
    if match["name"] == "N" and not has_highlight:
        # `fever\N\V` has nausea.
        return match[0]
    if match["bytes"]:
        return bytes.fromhex(match["bytes"]).decode(errors="replace")
    return _HL7_CHARACTERS[match["name"]] if match["name"] else "\n" if match["line"] else " "


def _remove_retracted_text(document: str) -> str:
    """The library keeps deleted, struck and hidden text, so a deleted `no` would negate a finding."""
    parts, stack, position = [], [frozenset[str]()], 0
    for match in _RTF_VISIBILITY_PATTERN.finditer(document):
        if not (match["brace"] or match["property"]):
            continue
        # The empty group ends a preceding control word.
        parts += ["" if stack[-1] else document[position : match.start()], match["brace"] or "{}"]
        position = match.end()
        if match["brace"] == "{":
            stack.append(stack[-1])
        elif match["brace"]:
            del stack[max(len(stack) - 1, 1) :]
        elif match["property"] == "plain":
            stack[-1] = frozenset()
        else:
            stack[-1] = (
                stack[-1] - {match["property"]} if match["value"] == "0" else stack[-1] | {match["property"]}
            )
    return "".join(parts) + ("" if stack[-1] else document[position:])


def _decode_rtf(text: str, has_doubled_backslashes: bool) -> str:
    if has_doubled_backslashes:
        text = re.sub(r"\\([\\nrt])", lambda match: _DATABASE_ESCAPES[match[1]], text)
    text = _remove_retracted_text(text)
    try:
        # The library drops what follows the outermost group, such as an addendum.
        return rtf_to_text("{" + _RTF_PATTERN.sub(r"\\par\g<0>", text) + "}", errors="replace")
    except (LookupError, ValueError):
        # For a character set that Python lacks. The control words then make the note unreadable.
        return text


def decode_escapes(text: str) -> str:
    if "\\" not in text:
        return text
    # An HL7 message may carry RTF.
    if not _RTF_PATTERN.search(text):
        text = _HL7_PATTERN.sub(partial(_replace_hl7_escape, has_highlight="\\H\\" in text), text)
    if document := _RTF_PATTERN.search(text):
        return text[: document.start()] + _decode_rtf(text[document.start() :], len(document[1]) == 2)
    return _ESCAPE_PATTERN.sub(_replace_escape, text)
