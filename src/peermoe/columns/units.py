"""Reads the name of a unit, and converts the numbers of a column that has no known quantity."""

import re
from collections.abc import Mapping
from typing import Final

from peermoe.columns.quantities import QUANTITIES, Quantity, Unit
from peermoe.text import normalise_text

CONCENTRATION: Final = r"(?:[mnpu\u03bc]?(?:g|mol|eq|i?u))/[dm]?l\b"
_CONCENTRATION_PATTERN: Final = re.compile(r"([mnpu]?)(g|mol|eq|i?u)/([dm]?)l")
_PREFIX_FACTORS: Final = {"": 1, "d": 1e-1, "m": 1e-3, "u": 1e-6, "n": 1e-9, "p": 1e-12}
# Applied in order, to reduce `milligrams per decilitre` to `mg/dl`.
_ABBREVIATIONS: Final = {
    r"\(s\)|\u00b0 ?|\bdeg(?:rees?)?(?:\b\.? ?|(?=[cf]$))|(?<=[a-z])\.$": "",
    r" ?/ ?|(?<=\S) per ": "/",
    r"^1/": "/",
    r"\u03bc|micro|\bmc(?=[gm])": "u",
    "milli": "m",
    "centi(?=me)": "c",
    "deci(?=l)": "d",
    r"^kilo$|kilo(?=g)g?(?:ram(?:me?)?s?)?": "kg",
    r"g(?:ms?|ram(?:me)?s?)\b": "g",
    r"moles?\b": "mol",
    r"met(?:re|er)s?\b|(?<=^c)ms$": "m",
    r"lit(?:re|er)s?\b": "l",
    r"(?<=g)(?: ?%|/100 ?ml)": "/dl",
    "^pound$": "lb",
    r"^(?:a|ans?|ann[e\u00e9]es?|jahren?|a[n\u00f1]os|anni|jaar|\u00e5r|lata?)$": "years",
}


def normalise_unit(spelling: str) -> str:
    unit = normalise_text(spelling).lower()
    for pattern, abbreviation in _ABBREVIATIONS.items():
        unit = re.sub(pattern, abbreviation, unit)
    return unit.strip()


def get_related_units(unit: str) -> dict[str, Unit]:
    """Return the units of the first known quantity that has `unit`."""
    return next((dict(quantity.units) for quantity in QUANTITIES if unit in quantity.units), {})


def convert_number(number: float, source: str, target: str, quantity: Quantity | None = None) -> float | None:
    """`source` and `target` are normalised units. Return None if they measure different things."""
    if source == target:
        return number
    units: Mapping[str, Unit] = quantity.units if quantity else get_related_units(target)
    # Mass and molar concentrations convert only for a known substance.
    if not quantity and (target_match := _CONCENTRATION_PATTERN.fullmatch(target)):
        units = {
            match[0]: Unit(_PREFIX_FACTORS[match[1]] / _PREFIX_FACTORS[match[3]])
            for match in (_CONCENTRATION_PATTERN.fullmatch(source), target_match)
            if match and match[2].removeprefix("i") == target_match[2].removeprefix("i")
        }
    if source not in units or target not in units:
        return None
    return float(f"{units[target].convert_from_base(units[source].convert_to_base(number)):g}")
