"""Tells a category's cell from a name's. In a cell, capitals mark no name, but the column's name can."""

import functools
import re
from typing import Final

from peermoe.columns.record import Cell, Note, Record, join_words
from peermoe.text.vocabulary import FUNCTION_WORDS

AFFIRMATIONS: Final = ("true", "yes", "t", "y", "x", "checked", "present", "positive", "pos", "on")
DENIALS: Final = ("false", "no", "f", "n", "unchecked", "absent", "negative", "neg", "off", "nil", "denies")
# `0 - No` and `1=Yes` are coded answers.
_ANSWER_PATTERN: Final = re.compile(r"\d?\W*+([a-z]+)\W*+\d?\W*+")
# Matches the end of a column's name, in lower case with one space between words.
_IDENTIFYING_COLUMN_PATTERN: Final = re.compile(
    r"""(?:
        (?:^|[ ])(?:by|dr|md|rn|gp|pcp|pt|nok|kin|id|no|mrn|urn|nhs|ssn|csn|dob|tel|zip|city|town|user|who
            |first|last|middle|given|family)
        | name|patient|client|nurse|doctor|physician|clinician|provider|practitioner|attending|consultant
        | surgeon|registrar|midwife|paramedic|staff|author|referrer|triager|clerk|operator|owner|assignee
        | assigned[ ]?to|contact|guardian|carer|parent|mother|father|spouse|relative|signature|initials
        | number|identifier|phone|email|address|street|postcode|birth|date|time|timestamp
    )s?$""",
    re.VERBOSE,
)
_CATEGORY_NAME_PATTERN: Final = re.compile(
    r"(?:category|priority|colou?r|type|status|level|mode|code|zone|class|group|stream) ?(?:name|id|number)$"
)
_PROSE_COLUMN_PATTERN: Final = re.compile(
    r"note|comment|remark|text|narrative|desc|detail|summary|complaint|reason|symptom|history|hx|hpi|pmh"
    r"|diagnos|problem|medication|meds|allerg|assessment|other",
    re.I,
)


@functools.lru_cache(maxsize=1024)
def is_identifying_column(column: str) -> bool:
    """Whether the name `column`, such as `seen by` or `PatientID`, announces names, identifiers or dates."""
    name = " ".join(re.findall(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])", column)).lower()
    return bool(_IDENTIFYING_COLUMN_PATTERN.search(name)) and not _CATEGORY_NAME_PATTERN.search(name)


def is_prose_column(column: str) -> bool:
    """Whether the name `column` announces free text."""
    return bool(_PROSE_COLUMN_PATTERN.search(column))


def split_prose(note: Note) -> tuple[str, str]:
    """Return the words of the free text and of the cells of prose, and then those of the other cells."""
    if isinstance(note, str):
        return note, ""
    prose, categories = list[Cell](), list[Cell]()
    for cell in note.cells:
        is_prose = " " in cell.words and (cell.is_prose or not cell.is_category)
        (prose if is_prose else categories).append(cell)
    return join_words(Record(note.text, tuple(prose))), join_words(Record("", tuple(categories)))


def parse_flag(cell: Cell) -> bool | None:
    match = _ANSWER_PATTERN.fullmatch(cell.text.lower())
    if cell.text in ("0", "\u2610") or (match and match[1] in DENIALS):
        return False
    return True if match and match[1] in AFFIRMATIONS else None


def is_capitalised_throughout(text: str) -> bool:
    return not any(word.islower() and word not in FUNCTION_WORDS for word in text.split())
