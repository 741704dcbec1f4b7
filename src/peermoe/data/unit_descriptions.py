"""Reduces a cell in a row of units, such as `age in completed years`, to its unit."""

import re

from peermoe.model.columns.quantities import Quantity

# Words that neither name a unit nor restrict it to some rows, as `months for infants` does.
_NEUTRAL_WORDS = (
    r"num(?:ber|eric(?:al)?)?|u?int(?:eger)?\d*|(?:big|small|tiny)int|float\d*|decimals?|double|dbl|real|long"
    r"|n?(?:var)?char|chr|str(?:ing)?|object|continuous|optional|required|mandatory|(?:not )?null(?:able)?"
    r"|completed?|whole|full|rounded|down|nearest|approx(?:imate)?|estimated|measured|recorded|reported"
    r"|stated|calculated|(?:if|when) (?:known|available|measured|done|taken)|(?:leave )?blank if unknown"
    r"|arrival|admission|triage|visit|presentation|attendance|encounter|registration|time|ed|first|initial"
    r"|(?:last )?birthday|since birth|from dob|current|old|patient(?:'?s)?|pt|body|blood|serum|plasma"
    r"|capillary|venous|random|fasting|finger ?(?:stick|prick)|bedside|poct?|lab|value|level|result|reading"
    r"|units?|at|on|of|to|the|as"
)
# A valid range, an example, or the precision of an SQL type.
_NEUTRAL_NUMBERS = r"[\d.]+ ?(?:-|to) ?[\d.]+|\be\.?g\.?,? ?[\d.]+|(?<=[cdlr])\(\d+(?:, ?\d+)?\)"
_MAX_DESCRIPTION_LENGTH = 200
_PER = r"(?:/| per )"
_LITRE = r"l(?:it(?:re|er))?"
_PER_DECILITRE = rf"(?: ?%|{_PER}(?:d(?:eci)?{_LITRE}|100 ?ml))"
_GRAM = r"g(?:ms?|ram(?:me)?s?)?"
# Other spellings of the units that a number without one can have.
_UNIT_SPELLINGS = {
    "years": r"a|ans?|ann[e\u00e9]es?|jahren?|a[n\u00f1]os|anni|jaar|\u00e5r|lata?",
    "mg/dl": rf"m(?:illi)?{_GRAM}{_PER_DECILITRE}",
    "g/dl": rf"{_GRAM}{_PER_DECILITRE}",
    "g/l": rf"{_GRAM}{_PER}{_LITRE}",
    "mmol/l": rf"mm|m(?:illi)?mol(?:es?)?{_PER}{_LITRE}",
    "umol/l": rf"(?:[u\u03bc]|micro|mc)mol(?:es?)?{_PER}{_LITRE}",
    "kg": r"kilo(?:gram(?:me?)?s?)?",
    "g": _GRAM,
    "lb": "pound",
    "cm": r"cms|centimet(?:re|er)s?",
    "m": r"met(?:re|er)s?",
}


def parse_unit_description(description: str, quantity: Quantity) -> str | None:
    """Return the unit of `quantity` in `description`: empty if it names none, None if it is not clear."""
    if len(description) > _MAX_DESCRIPTION_LENGTH:
        return None
    pattern = rf"{_NEUTRAL_NUMBERS}|\b(?:{_NEUTRAL_WORDS}|{quantity.names})\b|[()\[\]<>,;:.#*-]"
    spelling = " ".join(re.sub(pattern, " ", description.lower().replace("_", " ")).split())
    if not spelling or spelling in quantity.units:
        return spelling
    for unit, alternatives in _UNIT_SPELLINGS.items():
        if unit in quantity.units and re.fullmatch(alternatives, spelling):
            return unit
    return None
