"""Finds the identifiers, dates and addresses that only their spelling, not their token classes, reveals."""

import re
from collections.abc import Callable, Iterator
from typing import Final

from peermoe.text.vocabulary import FUNCTION_WORDS, WordKind, find_word_kind

# It yields ranges of characters of a normalised note, which may overlap.
IdentifierSearch = Callable[[str], Iterator[range]]

# Every pattern but `_LABEL_PATTERN` starts at the number, and every repetition is bounded.
_START: Final = r"\d(?<![\d/]\d)(?<!\d[.,]\d)"
_UNIT: Final = (
    r"(?:y[/.]?o[mf]?|[ymfx]|yrs?|(?:year|month|week|day|hour|hr|minute|min|time|mile|step|stair)s?|male|female"
    r"|[ap]m|mph|km/?h?|kph|ft|feet|[cm]m|mg|ml|kg|bpm)\b"
)
_LABEL_PATTERN: Final = re.compile(
    r"""\b(?:
        (?P<birth>dob|d[./]o[./]b|date[ ]of[ ]birth|birth[ ]?date)
        | mrn|urn|nhs|ssn|csn|acct|tel|fax|zip|postcode|medical[ ]record
        | (?:id|phone|record|chart|encounter|account)(?=[ ]?[=(\["])
        | (?:id|phone|record|chart|encounter|account|hospital|patient|visit|case|policy|insurance|medicare)
          [ ](?:number|num|no(?=[.:=]))
    )(?:[ ](?:number|num|no|code))?(?:[ ](?:is|was))?[ :=#.(\[{<>"'*_/+-]{0,5}(?:\b[a-z]{1,4}-?)?$""",
    re.I | re.X,
)
_MAX_LABEL_LENGTH: Final = 40
_NUMBER_PATTERN: Final = re.compile(rf"{_START}\d{{0,11}}")
_DATE_PATTERN: Final = re.compile(rf"\d{{1,4}}(?:[ ./-]{{1,3}}\d{{1,4}}\b(?![ -]?{_UNIT})){{0,2}}", re.I)
_GROUPS_PATTERN: Final = re.compile(rf"\d{{1,12}}(?:(?: \d{{1,6}}\b(?![/.]\d|[ -]?{_UNIT})){{2,6}})?", re.I)
_SPACED_DATE_PATTERN: Final = re.compile(rf"{_START}\d? [0-3]?\d (?:19|20)\d\d\b(?! ?{_UNIT})", re.I)
# With dashes, only a leading zero or a full year tells a date from a series of readings.
_SEPARATED_DATE_PATTERN: Final = re.compile(
    r"(?<![\w/.])(?:[0-2]?\d|3[01])(?: ?/ ?(?:[0-2]?\d|3[01]) ?/ ?(?:19|20)?"
    r"|( ?[-.] ?)(?:0\d\1(?:19|20)?|[1-3]?\d\1(?:19|20)))\d\d\b(?![/.]\d)"
)
# A dose is a round number, and `CC:` is the chief complaint.
_FALSE_DOSE_PATTERN: Final = re.compile(
    rf"{_START}(?:\d{{4,5}}(?<!00)(?!\d)|\d{{3}}(?<![05])(?= ?(?:cc|unit)\b)|\d{{3,5}}(?= (?:cc|unit) ?:))",
    re.I,
)
_STREETS: Final = "street|road|rd|avenue|ave|lane|boulevard|blvd|crescent|terrace|highway|parkway"
_AMBIGUOUS_STREETS: Final = "st|ln|dr|drive|court|way|place|close|square|gardens|grove|circle"
_ADDRESS_PATTERN: Final = re.compile(
    rf"""{_START}\d{{0,4}}[a-e]?,?
    (?P<name>(?:[ ](?:[^\W\d][\w'-]{{0,24}}|[nsew]\.|\d{{1,3}}(?:st|nd|rd|th))){{1,3}})
    [ ](?:{_STREETS}|(?P<ambiguous>{_AMBIGUOUS_STREETS})
          (?![ ](?!(?:with|and|today|this|after)\b|c/o)\w))\b(?![ ](?:traffic|accident|rash|drugs?)\b)""",
    re.I | re.X,
)
_LOCATION_PATTERN: Final = re.compile(
    r"\b(?:at|from|to|(?:outside|front|resident) of|outside|near|lives|address|addr|home)[ :=]{1,3}$", re.I
)
_MEASUREMENT_LABEL_PATTERN: Final = re.compile(
    r"\b(?:aged?|hr|pulse|rate|rr|[sd]?bp|temp\w*|sats?|s[ap]?o2|o2|gcs|b[gms]l?|glucose|sugar|score|tachy\w*"
    r"|brady\w*)(?: (?:of|is|was|at|to|from|up|down|now|rose|fell|dropped)){0,3}[ :=]{1,3}$",
    re.I,
)
# Before a duration, this abbreviation is `difficulty of breathing`.
BREATHING_PATTERN: Final = re.compile(
    r"\bdob(?=[ :(]{1,3}(?:x ?)?\d{1,2}(?:-\d{1,2})? ?(?:[dh]|(?:day|hour|hr|week|wk|min|minute|month)s?)\b)",
    re.I,
)
_PROSE_WORD_PATTERN: Final = re.compile(
    rf"{_UNIT}|\w{{4,}}(?:ed|ing)|fell|fall|found|hit|struck|pain|onto|into|across|along|near|off|down"
)


def _is_address(match: re.Match[str]) -> bool:
    """`80 fell crossing road` and `3 inferior ST` are findings."""
    words = match["name"].lower().split()
    if any(word in FUNCTION_WORDS - {"new"} or _PROSE_WORD_PATTERN.fullmatch(word) for word in words):
        return False
    preceding = match.string, max(match.start() - _MAX_LABEL_LENGTH, 0), match.start()
    has_location = bool(_LOCATION_PATTERN.search(*preceding))
    # In `25 overdose Main Street`, the street's name follows a finding. `14 Red Oak Drive` has none.
    has_finding = (not has_location or match["name"].split()[-1].istitle()) and any(
        len(word) > 5 and not word.istitle() and find_word_kind(word.lower()) == WordKind.CLINICAL
        for word in match["name"].split()[:-1]
    )
    if has_finding or _MEASUREMENT_LABEL_PATTERN.search(*preceding):
        return False
    has_clinical_word = any(len(word) > 4 and find_word_kind(word) == WordKind.CLINICAL for word in words)
    is_capitalised = match.string[match.start("name") : match.end()].istitle()
    return (has_location or is_capitalised) + (not has_clinical_word) + (not match["ambiguous"]) >= 2


def _find_labelled_numbers(text: str) -> Iterator[range]:
    for number in _NUMBER_PATTERN.finditer(text):
        start = number.start()
        label = _LABEL_PATTERN.search(text, max(start - _MAX_LABEL_LENGTH, 0), start)
        if label and not BREATHING_PATTERN.match(text, label.start()):
            groups = (_DATE_PATTERN if label["birth"] else _GROUPS_PATTERN).match(text, start)
            end = (groups or number).end()
            is_enclosed = text[start - 1] + text[end : end + 1] in ("()", "[]", "{}", "<>", '""')
            yield range(label.start(), end + is_enclosed)


def _find_spaced_dates_and_false_doses(text: str) -> Iterator[range]:
    matches = *_SPACED_DATE_PATTERN.finditer(text), *_FALSE_DOSE_PATTERN.finditer(text)
    return (range(*match.span()) for match in matches)


def _find_separated_dates(text: str) -> Iterator[range]:
    return (range(*match.span()) for match in _SEPARATED_DATE_PATTERN.finditer(text) if " " in match[0])


def _find_addresses(text: str) -> Iterator[range]:
    return (range(*match.span()) for match in _ADDRESS_PATTERN.finditer(text) if _is_address(match))


# Each search is slow, so it runs only on a note that has a chunk, in lower case, with a part of its matches.
_SEARCHES: Final[dict[IdentifierSearch, re.Pattern[str]]] = {
    _find_labelled_numbers: re.compile(
        r"d[./]?o[./]?b|birth|[mu]rn\b|nhs|[sc]sn|acc[to]|tel\b|fax|zip|postcode|record|\bid\b|phone|chart"
        r"|encounter|^num(?:ber)?(?![a-z])|^no[.:=]"
    ),
    _find_spaced_dates_and_false_doses: re.compile(r"\d{4}"),
    _find_separated_dates: re.compile(r"^[-/.]|\d[-/.]$"),
    _find_addresses: re.compile(rf"^(?:{_STREETS}|{_AMBIGUOUS_STREETS})\b|[^ -~]"),
}


def select_searches(chunk: str) -> tuple[IdentifierSearch, ...]:
    return tuple(search for search, hint in _SEARCHES.items() if hint.search(chunk.lower()))
