"""Terms for the numeric columns of a note, such as vital signs.

A value has one term for each network-wide quantile that lies between it and the median. A typical value has
none, and an extreme one shares the terms of milder ones, so few notes suffice to learn a U-shaped effect.
"""

import re
import zlib
from collections.abc import Sequence
from typing import Final

import numpy as np

from peermoe.model.builtin.features import HashRows, combine_hashes, compute_offsets
from peermoe.model.builtin.spec import QUANTILES
from peermoe.model.columns import ABSENT, split_columns
from peermoe.model.protocol import Tensors, Vector

_DIRECTIONS: Final = np.where(np.array(QUANTILES) < 0.5, -1, 1)
# A decimal comma and a unit are accepted: "37,5", "98%", "72 bpm", "7/10".
_NUMBER_PATTERN: Final = re.compile(r"[<>~]? ?([+-]?\d{1,15}(?:[.,]\d{1,15})?)(?: ?[%°]?[^\W\d]{0,5}|/10)")
# Marks an empty cell among the values. NaN marks a cell that is absent or not a number.
_NOT_RECORDED: Final = np.inf
_MIN_VALUE_COUNT: Final = 5


def split_measurements(notes: Sequence[str], columns: Sequence[str]) -> tuple[Sequence[str], Vector]:
    """Return each note's text, which includes its categories, and its values on an asinh scale."""
    values = np.full((len(notes), len(columns[1:])), np.nan, np.float32)
    if not columns[1:]:
        return notes, values
    texts = []
    for note, row in zip(notes, values, strict=True):
        text, cells = split_columns(columns, note)
        for index, cell in enumerate(cells):
            if cell is ABSENT:
                continue
            if not cell:
                row[index] = _NOT_RECORDED
            elif match := _NUMBER_PATTERN.fullmatch(cell):
                row[index] = float(match[1].replace(",", "."))
            else:
                text += f" | {columns[index + 1]} {cell}"
        texts.append(text)
    # The scale keeps columns of any magnitude within the 16 bits of a masked update.
    return texts, np.arcsinh(values)


def sum_quantiles(values: Vector) -> Tensors:
    """Return one clinic's number of values in each column, and its quantiles times that number."""
    counts = np.isfinite(values).sum(axis=0, dtype=np.float32)
    counts[counts < _MIN_VALUE_COUNT] = 0
    sums = np.zeros((len(counts), len(QUANTILES)), np.float32)
    for index in np.flatnonzero(counts):
        column = values[:, index]
        sums[index] = counts[index] * np.quantile(column[np.isfinite(column)], QUANTILES)
    return {"column_counts": counts, "column_quantiles": sums}


def fit_quantiles(shared: Tensors, sums: Tensors) -> Tensors:
    """A column's quantiles are fixed when it first has values, because weights depend on them."""
    counts = np.maximum(sums["column_counts"], 0)
    is_new = (shared["column_counts"] == 0) & (counts >= 1)
    means = sums["column_quantiles"] / np.maximum(counts, 1)[:, None]
    return {
        "column_counts": np.where(is_new, counts, shared["column_counts"]),
        "column_quantiles": np.where(is_new[:, None], means, shared["column_quantiles"]),
    }


def add_measurement_terms(terms: HashRows, values: Vector, shared: Tensors) -> HashRows:
    if not values.size:
        return terms
    is_known = np.isfinite(values) & (shared["column_counts"] > 0)
    is_beyond = (values[:, :, None] - shared["column_quantiles"]) * _DIRECTIONS > 0
    is_term = np.dstack([is_beyond & is_known[:, :, None], values == _NOT_RECORDED]).reshape(len(values), -1)
    indices = np.nonzero(is_term)[1].astype(np.uint32)
    hashes = combine_hashes(indices, np.uint32(zlib.crc32(b"column")))
    counts = is_term.sum(axis=1)
    return HashRows(
        np.insert(terms.hashes, np.repeat(terms.offsets[1:], counts), hashes),
        compute_offsets(terms.lengths + counts),
    )
