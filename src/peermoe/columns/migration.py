"""Declares the columns of a network or an export from before 0.3.0, which recorded only their names.

Their weights were trained on cells that were typed one by one. So a migrated column of any type keeps
reading a number as a measurement, and up to four words as a category.
"""

import functools

import msgspec

from peermoe.columns.categories import is_prose_column
from peermoe.columns.declaration import Column
from peermoe.columns.quantities import identify_column


@functools.lru_cache(maxsize=1024)
def resolve_column(column: Column | str) -> Column:
    """A name alone is a column without a declaration."""
    if isinstance(column, Column):
        return column
    return Column(column, "text" if is_prose_column(column) else "number", is_migrated=True)


def declare_fitted_unit(column: Column, median: float) -> Column:
    """`median` is that of the column's quantiles in the shared parts, or 0 before their fit."""
    if column.unit or not column.is_migrated or not (quantity := column.quantity):
        return column
    unit = identify_column(column.name).unit or (quantity.find_typical_unit(median) if median > 0 else None)
    return msgspec.structs.replace(column, unit=quantity.get_unit_name(unit))
