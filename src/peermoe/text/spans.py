"""Finds the names, identifiers and unknown words in a note's token classes."""

import re
from collections.abc import Iterator
from typing import Final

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
      | (?:R:?)?(?:d[-/.w]?[My]|[My][-/.]?d)(?:[-/.,]?[DX]|[-/][d]|(?<=M)d(?=[.,]|$))?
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
_IDENTIFIER_PATTERN: Final = re.compile(r"[,(]?[R#XD]")
_VERB_PATTERN: Final = re.compile(r",?[Vm]|[,(]d")


def find_candidate_spans(classes: str) -> Iterator[re.Match[str]]:
    return _SPAN_PATTERN.finditer(classes if _TRIGGER_PATTERN.search(classes) else "")


def is_after_label(classes: str, start: int) -> bool:
    return bool(_LABEL_PATTERN.search(classes[max(0, start - 2) : start]))


def is_before_verb(classes: str, stop: int) -> bool:
    return bool(_VERB_PATTERN.match(classes, stop))


def is_before_identifier(classes: str, stop: int) -> bool:
    return bool(_IDENTIFIER_PATTERN.match(classes, stop))


def is_removed(match: re.Match[str]) -> bool:
    """Decide on a run of words that could be a name."""
    if match.lastgroup in ("dose", "identifier", "titled"):
        return match.lastgroup != "dose"
    span, classes = match[0], match.string
    if "N" in span or "u" in span or "M" in span or span.count("B") >= 2:
        return True
    has_label = is_after_label(classes, match.start())
    has_verb = is_before_verb(classes, match.end())
    if "B" in span:
        return (has_label and not classes.startswith("w", match.end())) or has_verb or "i." in span
    if "bb" in span or "b-b" in span:
        return has_label or has_verb or match.start() == 0
    return has_label and (span.count("A") >= 2 or (has_verb and ("A" in span or "b" in span)))
