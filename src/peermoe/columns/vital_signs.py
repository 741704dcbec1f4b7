"""The implicit columns, to which the free text's vital signs move if a network declares none for them."""

import re
from collections.abc import Sequence
from typing import Final, NamedTuple

from peermoe.columns import quantities
from peermoe.columns.declaration import Column
from peermoe.columns.record import Cell

# The implicit column of the numeric codes in the free text.
CODE_COLUMN: Final = "text_code"
_COMA_SCALE_PATTERN: Final = re.compile(r"\bE ?([1-4])[ ,/]{0,2}V ?([1-5])[ ,/]{0,2}M ?([1-6])\b", re.I)
_MIN_COMA_SCORE: Final = 13
# A row without labels that has a low pressure or saturation, a low mean pressure, a pressure with a dash,
# and a rate in words.
_UNREAD_VALUE_PATTERN: Final = re.compile(
    r"""\b(?:(?:v/?s|vitals|vital[ ]signs|obs)[\d ,:;./%-]{0,40}?
        (?<![\d./:])(?:[4-8]\d/[1-6]\d(?![\d/])|[4-8]\d[ ]?%)
    | map[ :=]{1,3}(?:of[ ])?[1-5]\d\b
    | bp[ :=]{1,3}[4-8]\d-[1-6]\d\b
    | breathing[ ](?:at[ ])?(?:[1-8]|2[5-9]|[3-9]\d)[ ]?(?:times[ ])?(?:a|per|/)[ ]?min)""",
    re.I | re.X,
)
# A part of each match of the two patterns above. It starts with a digit, which `re` finds much faster.
_UNREAD_HINT_PATTERN: Final = re.compile(
    r"\d(?:[ ,/]{0,2}v|(?<=[4-8])\d(?:[/-][1-6]| ?%)|(?<=[ :=][1-5])\d\b| ?(?:times )?(?:a|per|/) ?min)", re.I
)


class Levels(NamedTuple):
    """Cut-offs in the base unit, from the normal range outwards. They include the quantity's thresholds."""

    low: tuple[float, ...]
    high: tuple[float, ...] = ()


# Stored weights depend on these names and values.
LEVELS: Final = {
    "vital_hr": Levels((60, 50, 40, 30), (100, 111, 121, 131, 150, 180)),
    "vital_rr": Levels((12, 9, 6), (21, 25, 30, 35, 50)),
    "vital_spo2": Levels((94, 92, 90, 85, 80, 70)),
    "vital_sbp": Levels((100, 90, 80, 70, 60), (160, 180, 200, 220)),
    "vital_dbp": Levels((40,), (110, 120)),
    "vital_temp": Levels((36, 35, 32), (38, 38.5, 39, 40, 41)),
    "vital_gcs": Levels((15, 13, 9, 6)),
}
_LEVELS_BY_QUANTITY: Final = {
    quantities.identify_column(name).quantity: item for name, item in LEVELS.items()
}
_LEVELS_BY_QUANTITY[quantities.BLOOD_PRESSURE] = _LEVELS_BY_QUANTITY[quantities.SYSTOLIC]


def list_implicit_columns(declared: Sequence[Column]) -> list[Column]:
    """Return a column for each vital sign that none of `declared` holds."""
    covered = {column.quantity for column in declared}
    if quantities.BLOOD_PRESSURE in covered:
        covered |= {quantities.SYSTOLIC, quantities.DIASTOLIC}
    names = {column.name for column in declared}
    columns = [Column(name, "number") for name in LEVELS if name not in names]
    return [column for column in columns if column.quantity not in covered]


def has_unread_critical_value(text: str) -> bool:
    """Whether `text` has a critical vital sign in a form that the reader leaves there."""
    if not _UNREAD_HINT_PATTERN.search(text):
        return False
    if any(sum(map(int, scores)) < _MIN_COMA_SCORE for scores in _COMA_SCALE_PATTERN.findall(text)):
        return True
    return bool(_UNREAD_VALUE_PATTERN.search(text))


def is_abnormal_value(quantity: quantities.Quantity, value: float) -> bool:
    """`value` is in the base unit."""
    low, high = _LEVELS_BY_QUANTITY.get(quantity, Levels(()))
    return bool((low and value < low[0]) or (high and value >= high[0]) or quantity.count_thresholds(value))


def list_passed_levels(cell: Cell) -> list[float]:
    """Return the cut-offs between the normal range and the value of `cell`, in that order."""
    value, (low, high) = cell.value, LEVELS[cell.column]
    assert value is not None
    return [*(level for level in low if value < level), *(level for level in high if value >= level)]
