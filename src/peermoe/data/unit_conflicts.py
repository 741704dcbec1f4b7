"""Finds numbers without a unit that two clinics would read differently."""

import functools
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence

from peermoe.columns import Column
from peermoe.columns.cells import insert_unit, parse_cell
from peermoe.columns.quantities import identify_column, remove_separators


@functools.lru_cache(maxsize=64)
def list_input_units(columns: tuple[Column, ...]) -> dict[str, str]:
    """Return the unit of a number that has none, for each column in which clinics may differ in that."""
    units = {}
    for column in columns:
        unit, quantity = column.local_unit or column.unit, column.quantity
        if quantity and quantity.is_ambiguous:
            units[column.name] = quantity.get_unit_name(quantity.units.get(unit))
        # A temperature's size shows its unit.
        elif quantity and not quantity.implicit_units and len(set(quantity.units.values())) > 1:
            units[column.name] = quantity.get_unit_name(quantity.units[unit or quantity.base_unit])
        elif unit and not quantity:
            units[column.name] = unit
    return units


def _list_bare_numbers(name: str, notes: Iterable[str | Mapping[str, object]]) -> Iterator[str]:
    """Yield the column's cells without a unit, and any number that follows its name in a text."""
    quantity, key_name = identify_column(name).quantity, remove_separators(name)
    pattern = re.compile(rf"\b(?:{quantity.names})\b\D{{0,20}}(\d[\d.,]*)", re.I) if quantity else None
    for note in notes:
        for key, value in note.items() if isinstance(note, Mapping) else [("", note)]:
            if remove_separators(key) == key_name:
                yield from [str(value)] * (insert_unit(name, str(value), "unit") != str(value))
            elif pattern and isinstance(value, str):
                yield from pattern.findall(value[:100_000])


def _has_one_meaning(name: str, unit: str, number: str) -> bool:
    """Whether `number` is plausible in no other usual unit of its column."""
    if not (quantity := identify_column(name).quantity):
        return False
    others = set(quantity.implicit_units or [quantity.base_unit]) - {unit}
    return all(parse_cell(Column(name, "number", other), number).value is None for other in others)


def find_unit_conflict(
    notes: Sequence[str | Mapping[str, object]], units: Mapping[str, str], expected_units: Mapping[str, str]
) -> str | None:
    """Return a column in which `notes` may mean something else under `units` than under `expected_units`."""
    for name, unit in units.items():
        if unit != expected_units.get(name) and any(
            name in expected_units or not _has_one_meaning(name, unit, number)
            for number in _list_bare_numbers(name, notes)
        ):
            return name
    return None
