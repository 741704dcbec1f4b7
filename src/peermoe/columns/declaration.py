"""A column's declared type and unit: `--column NAME:TYPE[:UNIT]`. See docs/columns.md."""

import re
import shlex
from collections.abc import Sequence
from typing import Final, Literal, cast, get_args

import msgspec

from peermoe.columns.quantities import Quantity, identify_column, remove_separators
from peermoe.columns.units import convert_number, normalise_unit
from peermoe.errors import InputError

ColumnType = Literal["number", "category", "code", "text"]

_TYPES: Final = get_args(ColumnType)
_DECLARATION_PATTERN: Final = re.compile(rf"(.+?): *({'|'.join(_TYPES)}) *(?::([^:]{{1,40}}))?", re.I)


class Column(msgspec.Struct, frozen=True, omit_defaults=True, cache_hash=True):
    name: str
    type: ColumnType
    # The unit of a number that is written without one. A vital sign or an age needs none.
    unit: str = ""
    # A clinic's replacement for `unit`. Set only at that clinic, and so in its personal exports.
    local_unit: str = ""
    # True if the network predates declarations; see `migration.py`.
    is_migrated: bool = False
    # Set only by `ModelSpec.list_indexed_columns`.
    term_index: int | None = None

    @property
    def has_numbers(self) -> bool:
        return self.type == "number" or self.is_migrated

    @property
    def quantity(self) -> Quantity | None:
        return identify_column(self.name).quantity if self.has_numbers else None

    @property
    def input_unit(self) -> str:
        """The unit that an operator has declared for the numbers that are being read, if any."""
        return self.local_unit or ("" if self.is_migrated else self.unit)

    def format_declaration(self) -> str:
        return ":".join(filter(None, (self.name, self.type, self.unit)))

    def apply_local_unit(self, spelling: str) -> "Column":
        """Raises InputError unless numbers in the unit `spelling` can be converted."""
        unit, quantity = normalise_unit(spelling), self.quantity
        if quantity:
            _check_quantity_unit(self.name, unit, quantity)
        elif not self.unit or convert_number(1, unit, self.unit) is None:
            raise InputError(
                f"column {self.name!r} cannot be in {spelling!r}, because the network declares it as "
                f"{self.format_declaration()!r}; convert its values instead"
            )
        return msgspec.structs.replace(self, local_unit=unit)


def _check_quantity_unit(name: str, unit: str, quantity: Quantity) -> None:
    if unit not in quantity.units:
        first_spellings = {value: spelling for spelling, value in reversed(list(quantity.units.items()))}
        raise InputError(
            f"column {name!r} cannot be in {unit!r}; expected one of: "
            f"{', '.join(sorted(first_spellings.values()))}"
        )


def parse_declaration(text: str) -> Column:
    """A unit at the end of the name, as in `weight_lb`, need not be repeated."""
    if not (match := _DECLARATION_PATTERN.fullmatch(text.strip())):
        raise InputError(
            f"--column is {text!r}; expected NAME:TYPE[:UNIT] with a TYPE of {', '.join(_TYPES)}"
        )
    column = Column(match[1].strip(), cast(ColumnType, match[2].lower()), normalise_unit(match[3] or ""))
    if column.unit and column.type != "number":
        raise InputError(f"--column is {text!r}, but only a column of type number has a unit")
    if not (quantity := column.quantity):
        return column
    if column.unit:
        _check_quantity_unit(column.name, column.unit, quantity)
    named_unit = identify_column(column.name).unit
    return msgspec.structs.replace(column, unit=column.unit or quantity.get_unit_name(named_unit))


def apply_local_declarations(columns: Sequence[Column], declarations: Sequence[str]) -> tuple[Column, ...]:
    """Return the network's `columns` with the units in a site's `declarations`, which change no type."""
    result, names = list(columns), [remove_separators(column.name) for column in columns]
    for text, local in zip(declarations, map(parse_declaration, declarations), strict=True):
        index = names.index(name) if (name := remove_separators(local.name)) in names else None
        if index is None or not (
            local.type == result[index].type or (result[index].is_migrated and local.type != "code")
        ):
            raise InputError(
                f"the column {text!r} is not among this network's: "
                f"{', '.join(column.format_declaration() for column in columns)}"
            )
        if local.unit:
            result[index] = result[index].apply_local_unit(local.unit)
    return tuple(result)


def format_option(*parts: str) -> str:
    """Return the option `--column` for a shell."""
    return f"--column {shlex.quote(':'.join(parts))}"
