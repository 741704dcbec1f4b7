"""Finds the name of a column or a vital sign before a number in the free text."""

import re
from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

from peermoe.columns import quantities
from peermoe.columns.cells import DEGREES
from peermoe.text.word_cache import WordCache

# Labels that name a quantity in prose only.
PROSE_LABELS: Final = {
    quantities.TEMPERATURE: r"|temp\.|fever|febrile|t",
    quantities.HEART_RATE: "|tachy(?:cardi[ac])?|brady(?:cardi[ac])?|p",
    quantities.RESPIRATORY_RATE: "|r",
    quantities.SATURATION: "|satt?ing|saturating|desats?|hypoxi[ac]|oxygen",
    quantities.BLOOD_PRESSURE: r"|b\.p\.?|hypotensi(?:ve|on)",
}
# Labels that are findings too, and therefore stay in the text.
FINDING_PATTERN: Final = re.compile("pain$|fe[bv][er]|tachy|brady|desat|hypo")
LINKING_WORD: Final = (
    r"(?:score|level|reading|of|is|was|were|at|in|the|to|from|as|per|by|ems|on|arrival|scene|home|today"
    r"|now|then|later|initially|currently|still|repeat|recheck|only|about|around|approx|approximately"
    r"|low|mid|high|elevated|dropped|dropping|fell|rose|increased|decreased|went|down|up)\b"
)
VERB: Final = (
    r"are|has|have|had|been|remains|remained|noted|found|measured|recorded|reads|read|rising|falling"
)
# Where and how a value was measured, or its unit: `BP L arm 62/30`, `HR (bpm): 170`.
CONDITION: Final = (
    r"(?:r/?a|room air|air|sitting|standing|lying|supine|resting|rest|triage|[lr]u[ae]"
    r"|manual(?:ly)?|oral(?:ly)?|rectal(?:ly)?|axillary|tympanic|temporal|radial|apical|irregular|regular"
    rf"|{VERB}|(?:[lr]|left|right) arm|on \d\d? ?l(?:pm|/min)?(?: nc| o2)?)\b"
)
# Any symbol that ends no clause, such as an arrow or the asterisks of bold type.
_SYMBOL: Final = r"(?:[^\w.,;|?/#+]|_)"
_FLAG: Final = r"(?:[hl]{1,2}|a|hi|lo|high|low|abn|abnormal|crit|critical)\b"
_CONNECTOR: Final = (
    rf"(?:{_SYMBOL}{{1,4}}+(?:{CONDITION}|{LINKING_WORD}|crit(?:ical)?\b|bpm\b|mm ?hg\b)"
    rf"|{_SYMBOL}{{0,3}}[(\[](?:/min|{DEGREES}? ?[cf]|{_FLAG})[)\]]){{0,4}}"
    rf"(?:{_SYMBOL}|[.,;|?]){{0,8}}"
)
# After a label: the rest of its clause, or other numbers such as a reference range or a time.
_REMARK: Final = r"\b(?:[^\d.,;|]{0,40}|(?:[^a-z.,;]|\.(?=\d)|\b(?:bpm|ref|normal|range|at|[ap]m)\b){0,40})$"
# Unlike `pulse` and `BP`, these seldom end a sentence.
_VITAL_SIGN_LABEL_PATTERN: Final = re.compile(r"HR|(?i:rr|s[ap] ?[o0]2|o2.?sat|sats|gcs|\w+.?rate)")
LABEL_START: Final = r"(?<![^\W_])(?<![a-z]['/])"
# Precedes a number. `->` and `>>` are arrows.
COMPARISON_PATTERN: Final = re.compile(
    r"(?:(?P<less><|\b(?:below|under|(?:less|lower) than))"
    r"|(?<![-=>])>|\b(?:above|over|(?:more|greater|higher) than)) ?$",
    re.I,
)
MAX_LABEL_LENGTH: Final = 48
_CLAUSE_END_PATTERN: Final = re.compile("[.,;|?]")
# No label reaches back beyond this, unless its name has punctuation.
_EARLIER_CLAUSES_PATTERN: Final = re.compile(
    r".*[.,;|](?<!temp\.)(?<!b\.p\.)(?<!deg\.)(?<!degree\.)(?<!degrees\.)(?= [a-z])", re.I
)
# A shorter text before a number is cached as it is.
_MIN_CLAUSE_SEARCH_LENGTH: Final = 12


class Label(NamedTuple):
    # From the start of the name up to the number.
    text: str
    # In lower case.
    name: str
    name_length: int
    columns: tuple[str, ...]
    # `<`, `>` or empty.
    comparison: str
    has_clause_end: bool
    is_finding: bool
    is_vital_sign: bool


class LabelFinder:
    """`labels` has a regular expression for each name, with the columns that it fills."""

    def __init__(self, labels: Sequence[tuple[str, Sequence[str]]], columns: Sequence[str]) -> None:
        # The columns of each group of the patterns.
        self._targets = [tuple(names) for _, names in labels]
        alternatives = "|".join(f"({pattern})" for pattern, _ in labels)
        self._pattern = re.compile(rf"{LABEL_START}(?:{alternatives}){_CONNECTOR}$", re.I)
        self._distant_pattern = re.compile(rf"{LABEL_START}(?=(?:{alternatives}){_REMARK})", re.I)
        self._name_pattern = re.compile("|".join(pattern for pattern, _ in labels), re.I)
        self.max_length = MAX_LABEL_LENGTH + max(map(len, columns), default=0)
        self._has_punctuated_name = any(map(_CLAUSE_END_PATTERN.search, columns))
        self._cache = WordCache[str, Label | None](lambda text: self._search_label(text, 0, len(text)))

    def has_name(self, text: str) -> bool:
        return bool(self._name_pattern.search(text))

    def find_label(self, text: str, stop: int, min_start: int = 0) -> Label | None:
        """Return the label that ends at `stop`."""
        start = min_start
        if stop - start >= _MIN_CLAUSE_SEARCH_LENGTH:
            start = max(stop - self.max_length, start)
            if not self._has_punctuated_name and (match := _EARLIER_CLAUSES_PATTERN.match(text, start, stop)):
                start = match.end()
        # Otherwise, the characters before `start` decide whether a word starts there.
        if not start or text[start] in " ,.;|":
            return self._cache[text[start:stop]]
        return self._search_label(text, start, stop)

    def iterate_distant_labels(self, text: str, start: int, stop: int) -> Iterator[Label]:
        """Yield each label that a remark may separate from the number at `stop`."""
        return map(self._create_label, self._distant_pattern.finditer(text, start, stop))

    def _search_label(self, text: str, start: int, stop: int) -> Label | None:
        match = self._pattern.search(text, start, stop)
        return self._create_label(match) if match else None

    def _create_label(self, match: re.Match[str]) -> Label:
        text, name = match.string[match.start() : match.endpos], match[match.lastindex or 0]
        comparison = COMPARISON_PATTERN.search(text)
        return Label(
            text,
            name.lower(),
            len(name),
            self._targets[(match.lastindex or 0) - 1],
            ("<" if comparison["less"] else ">") if comparison else "",
            bool(_CLAUSE_END_PATTERN.search(text, len(name))),
            bool(FINDING_PATTERN.match(name.lower())),
            bool(_VITAL_SIGN_LABEL_PATTERN.match(text)),
        )
