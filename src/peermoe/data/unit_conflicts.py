"""Finds numbers without a unit that two clinics would read differently."""

import functools
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from peermoe.columns import Column
from peermoe.columns.cells import insert_unit, parse_cell
from peermoe.columns.mentions import MentionReader
from peermoe.columns.quantities import identify_column, remove_separators
from peermoe.text import normalise_text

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
    name: str, unit: str, expected_unit: str | None, values: Mapping[str, Iterable[object]]
) -> bool:
    """Without `expected_unit`, any other usual unit counts in which a number is plausible."""
    quantity = identify_column(name).quantity
    usual_units = set(quantity.implicit_units or [quantity.base_unit]) if quantity else set()
    other_units = {expected_unit} if expected_unit is not None else usual_units - {unit}

    def is_ambiguous_cell(number: str) -> bool:
        return insert_unit(name, number, "unit") != number and (
            expected_unit is not None
            or not quantity
            or any(parse_cell(Column(name, "number", u), number).value is not None for u in other_units)
        )

    def is_ambiguous_text(text: str) -> bool:
        return _create_mention_reader(name, unit).has_label(normalise_text(text[:_MAX_TEXT_LENGTH])) and any(
            (expected_unit is not None or value is not None) and value != _read_mention(name, unit, text)
            for value in (_read_mention(name, other, text) for other in other_units)
        )

    for key, items in values.items():
        if remove_separators(key) == remove_separators(name):
            if any(map(is_ambiguous_cell, set(map(str, items)))):
                return True
        # In a text, the numbers of any other quantity are in its base unit.
        elif (
            quantity
            and quantity.is_ambiguous
            and any(map(is_ambiguous_text, {i for i in items if isinstance(i, str)}))
        ):
            return True
    return False


def find_unit_conflict(
    notes: Sequence[str | Mapping[str, object]], units: Mapping[str, str], expected_units: Mapping[str, str]
) -> str | None:
    """Return a column in which `notes` may mean something else under `units` than under `expected_units`."""
    names = [name for name, unit in units.items() if unit != expected_units.get(name)]
    values = defaultdict[str, list[object]](list)
    for note in notes if names else ():
        for key, value in note.items() if isinstance(note, Mapping) else [("", note)]:
            values[key].append(value)
    return next((n for n in names if _has_other_meaning(n, units[n], expected_units.get(n), values)), None)
