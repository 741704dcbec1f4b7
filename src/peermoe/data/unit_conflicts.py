"""Finds numbers without a unit that two clinics would read differently."""

import functools
from collections.abc import Mapping, Sequence

from peermoe.columns import Column
from peermoe.columns.cells import insert_unit, parse_cell
from peermoe.columns.mentions import MentionReader
from peermoe.columns.quantities import identify_column, remove_separators

_MAX_TEXT_LENGTH = 100_000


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


@functools.lru_cache(maxsize=64)
def _create_mention_reader(name: str, unit: str) -> MentionReader:
    return MentionReader([Column(name, "number", unit)])


def _read_mention(name: str, unit: str, text: str) -> float | None:
    """Return the value, in the quantity's base unit, that a clinic with `unit` reads from `text`."""
    cells = _create_mention_reader(name, unit).read_note(text[:_MAX_TEXT_LENGTH]).cells
    return cells[0].value if cells else None


def _has_other_meaning(
    name: str, unit: str, expected_unit: str | None, note: str | Mapping[str, object]
) -> bool:
    """Without `expected_unit`, any other usual unit counts in which a number is plausible."""
    quantity = identify_column(name).quantity
    usual_units = set(quantity.implicit_units or [quantity.base_unit]) if quantity else set()
    other_units = {expected_unit} if expected_unit is not None else usual_units - {unit}
    for key, value in note.items() if isinstance(note, Mapping) else [("", note)]:
        if remove_separators(key) == remove_separators(name):
            if insert_unit(name, number := str(value), "unit") != number and (
                expected_unit is not None
                or not quantity
                or any(parse_cell(Column(name, "number", u), number).value is not None for u in other_units)
            ):
                return True
        elif quantity and isinstance(value, str):
            for other_value in (_read_mention(name, other, value) for other in other_units):
                is_possible = expected_unit is not None or other_value is not None
                if is_possible and other_value != _read_mention(name, unit, value):
                    return True
    return False


def find_unit_conflict(
    notes: Sequence[str | Mapping[str, object]], units: Mapping[str, str], expected_units: Mapping[str, str]
) -> str | None:
    """Return a column in which `notes` may mean something else under `units` than under `expected_units`."""
    for name, unit in units.items():
        expected_unit = expected_units.get(name)
        if unit != expected_unit and any(_has_other_meaning(name, unit, expected_unit, n) for n in notes):
            return name
    return None
