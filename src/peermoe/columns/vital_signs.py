"""The implicit columns, to which the free text's vital signs move if a network declares none for them."""

from collections.abc import Sequence
from typing import Final, NamedTuple

from peermoe.columns import quantities
from peermoe.columns.declaration import Column
from peermoe.columns.record import Cell

# The implicit column of the numeric codes in the free text.
CODE_COLUMN: Final = "text_code"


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


def is_abnormal_value(quantity: quantities.Quantity, value: float) -> bool:
    """`value` is in the base unit."""
    low, high = _LEVELS_BY_QUANTITY.get(quantity, Levels(()))
    return bool((low and value < low[0]) or (high and value >= high[0]) or quantity.count_thresholds(value))


def list_passed_levels(cell: Cell) -> list[float]:
    """Return the cut-offs between the normal range and the value of `cell`, in that order."""
    value, (low, high) = cell.value, LEVELS[cell.column]
    assert value is not None
    return [*(level for level in low if value < level), *(level for level in high if value >= level)]
