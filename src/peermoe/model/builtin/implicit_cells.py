"""Terms for the vital signs and codes of the free text. A value has one for each level that it has passed."""

import functools
import math
import re
import zlib
from collections.abc import Iterator, Sequence
from operator import attrgetter
from typing import Final

from peermoe.columns import Cell, Note
from peermoe.columns.cells import count_abnormal_levels, is_critical_cell
from peermoe.columns.quantities import identify_column
from peermoe.columns.vital_signs import list_passed_levels
from peermoe.model.builtin.familiarity import FamiliarityTest
from peermoe.model.builtin.features import extract_features
from peermoe.model.builtin.spec import Options

# Among the last terms of a number, which are its bins from the finest to the coarsest.
_MIDDLE_BIN_INDEX: Final = -2


@functools.lru_cache(maxsize=4096)
def list_implicit_terms(cell: Cell) -> tuple[int, ...]:
    keys = cell.codes or [f"{level:g}" for level in list_passed_levels(cell)]
    # Hash 0 is the bias.
    return tuple(zlib.crc32(f"{cell.column} {key}".encode()) or 1 for key in keys)


def find_untrained_rows(
    notes: Sequence[Note], familiarity: FamiliarityTest, options: Options, is_acuity: bool
) -> Iterator[int]:
    """Yield the row of each note with an untrained code, or such a value that alone may make it urgent."""

    def is_untrained(cell: Cell, text: str) -> bool:
        if not familiarity.has_frequencies:
            return _is_extreme_value(cell)
        if options.revision == 1:
            # No filter marks a bin's term, so a collision can pass for training.
            return _is_extreme_value(cell) or familiarity.is_rare_measurement(
                _list_binned_terms(cell, text, options), is_marked=False
            )
        return familiarity.is_rare_measurement(list_implicit_terms(cell))

    is_decisive = _is_decisive_cell if is_acuity else attrgetter("codes")
    for row, note in enumerate(notes):
        if not isinstance(note, str):
            for cell in filter(is_decisive, note.implicit_cells):
                if is_untrained(cell, note.text):
                    yield row
                    break


@functools.lru_cache(maxsize=4096)
def _is_decisive_cell(cell: Cell) -> bool:
    return bool(cell.codes) or is_critical_cell(cell) or count_abnormal_levels(cell) > 1


def _is_extreme_value(cell: Cell) -> bool:
    """Whether the value has passed its quantity's outermost threshold, as few training notes do."""
    quantity, value = identify_column(cell.column).quantity, cell.value
    if quantity is None or value is None:
        return False
    return value < min(quantity.low_thresholds) or value >= max(quantity.high_thresholds, default=math.inf)


def _list_binned_terms(cell: Cell, text: str, options: Options) -> list[int]:
    """Return a term by which a model of revision 1 reads the value of `cell` in `text`, or none."""
    number = re.search(r"\d+(?:\.\d+)?", cell.text)
    match = number and re.search(
        rf"(?:[^\W\d]\w{{0,20}}\W{{0,8}})?(?<![\d.]){re.escape(number[0])}(?!\d)", text
    )
    return _hash_last_number(match[0], options) if match else []


@functools.lru_cache(maxsize=1024)
def _hash_last_number(mention: str, options: Options) -> list[int]:
    return list(extract_features([mention], options).terms.hashes.tolist()[_MIDDLE_BIN_INDEX:][:1])
