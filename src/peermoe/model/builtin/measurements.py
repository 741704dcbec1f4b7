"""Terms for the numbers and codes of a note's columns.

A value has one term for each network-wide quantile that lies between it and the median, and one for each
clinical threshold that it has passed. A typical value has none, and an extreme one shares the terms of milder
ones, so few notes suffice to learn a U-shaped effect. A note with any critical vital sign has one more term,
which all columns share, so that a rare kind of abnormality is learned from the others too. A code has one
term, which no other code shares.
"""

import functools
import logging
import zlib
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Final, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import Cell, Column, Note
from peermoe.columns.categories import parse_flag
from peermoe.columns.cells import count_abnormal_levels, find_written_unit, is_critical_cell
from peermoe.columns.migration import declare_fitted_unit, resolve_column
from peermoe.columns.quantities import AGE, PAIN, Unit, identify_column
from peermoe.columns.record import INCOMPATIBLE_UNIT, UNFITTED_COLUMN, UNREADABLE_VALUE
from peermoe.columns.vital_signs import is_abnormal_value
from peermoe.model.builtin import column_statistics
from peermoe.model.builtin.column_statistics import FITTED, LOCATED, MEDIAN_INDEX, REFITTING, UNFITTED
from peermoe.model.builtin.features import HashRows, combine_hashes, compute_offsets
from peermoe.model.builtin.implicit_cells import list_implicit_terms
from peermoe.model.builtin.monotonicity import VitalSignPaths, create_paths
from peermoe.model.builtin.spec import QUANTILES
from peermoe.model.protocol import Tensors, Vector

logger = logging.getLogger(__name__)

T = TypeVar("T")

# row -> the column and the reason of each cell whose value has no effect
IgnoredCells = Mapping[int, Sequence[tuple[str, str]]]

_MIN_VALUE_COUNT: Final = 5
# Medians that differ by less are in the same unit, however narrow their distributions are.
_MIN_UNIT_RATIO: Final = 1.5
# Beside a few zeros, which are equal in every unit, medians that differ by more are in different units.
_MAX_SCALE_RATIO: Final = 10
_MAX_ZERO_QUANTILE_INDEX: Final = QUANTILES.index(0.35)
_CRITICAL_HASH: Final = zlib.crc32(b"critical vital sign")


class LocalColumn(NamedTuple):
    """Whether a clinic's numbers without a unit are on the network's scale. If not, they are refused."""

    # In a column without a declared unit: the one that the notes write, unless it is the fitted one.
    unit: str
    is_compatible: bool


def _hash_terms(kind: bytes, start: int, count: int) -> list[int]:
    hashes = combine_hashes(np.arange(start, start + count, dtype=np.uint32), np.uint32(zlib.crc32(kind)))
    return list(hashes.tolist())


class _Scale:
    """One column under one version of its statistics. Bounds are in the base unit of its quantity."""

    def __init__(self, index: int, column: Column, state: float, quantiles: Vector) -> None:
        bounds = np.sinh(quantiles.astype(np.float64)).tolist()
        self.column = column = declare_fitted_unit(column, bounds[MEDIAN_INDEX])
        self.index, self.state, self.quantity = index, state, column.quantity
        self.is_fitted = state not in (UNFITTED, LOCATED)
        self.unit = self.quantity.units[column.unit] if self.quantity and column.unit else Unit()
        self._bounds = list(map(self.unit.convert_to_base, bounds))
        term_index, term_count = index if column.term_index is None else column.term_index, len(bounds) + 1
        *self._hashes, self.empty_hash = _hash_terms(b"column", term_index * term_count, term_count)
        quantity = self.quantity if state in (REFITTING, FITTED) else None
        self._low, self._high = (quantity.low_thresholds, quantity.high_thresholds) if quantity else ((), ())
        self.is_critical = quantity.is_critical if quantity else lambda _: False
        self._low_hashes = _hash_terms(b"low", term_index << 8, len(self._low))
        self._high_hashes = _hash_terms(b"high", term_index << 8, len(self._high))
        # A threshold replaces a quantile in the abnormal range, and inherits the weights of its term.
        lower, upper = range(MEDIAN_INDEX - 1, -1, -1), range(MEDIAN_INDEX + 1, len(bounds))
        for hashes, positions in (
            (self._low_hashes, [i for i in lower if self._low and self._bounds[i] < self._low[-1]]),
            (self._high_hashes, [i for i in upper if self._high and self._bounds[i] > self._high[0]]),
        ):
            for level, position in enumerate(positions[: len(hashes)]):
                hashes[level], self._hashes[position] = self._hashes[position], 0

    def list_code_terms(self, cell: Cell) -> list[int]:
        hashes = np.array([zlib.crc32(code.encode(errors="replace")) for code in cell.codes], np.uint32)
        return list(combine_hashes(hashes, np.uint32(self.empty_hash)).tolist())

    def convert_value(self, cell: Cell) -> float:
        """A number without a unit is in the network's."""
        assert cell.value is not None
        return self.unit.convert_to_base(cell.value) if self.quantity and not cell.unit else cell.value

    def list_terms(self, value: float) -> list[int]:
        start = bisect_right(self._bounds, value, 0, MEDIAN_INDEX)
        return [
            *filter(None, self._hashes[start : bisect_left(self._bounds, value, MEDIAN_INDEX)]),
            *self._low_hashes[: len(self._low) - bisect_right(self._low, value)],
            *self._high_hashes[: bisect_right(self._high, value)],
        ]

    def list_path(self, value: float) -> list[int]:
        """Return a vital sign's terms from the median outwards, or none for a normal value."""
        median = self._bounds[MEDIAN_INDEX]
        if not self.quantity or self.quantity is AGE or not is_abnormal_value(self.quantity, value):
            return []
        bounds = dict(zip(self._hashes, self._bounds, strict=True))
        bounds |= zip(self._low_hashes, reversed(self._low), strict=True)
        bounds |= zip(self._high_hashes, self._high, strict=True)
        return sorted(self.list_terms(value), key=lambda term: bounds[term], reverse=value < median)

    def is_compatible(self, quantiles: NDArray[np.float64]) -> bool:
        """Whether values with these `quantiles` can be in the network's unit."""
        own, network = quantiles[MEDIAN_INDEX], self._bounds[MEDIAN_INDEX]
        if self.state != UNFITTED and _overlap_only_at_zero(quantiles.tolist(), self._bounds):
            return False
        # A vote locates the median to within half a bin.
        tolerance = 0.13 * self.unit.factor * (self.state == LOCATED)
        return bool(
            self.state == UNFITTED
            or self._bounds[0] - tolerance <= own <= self._bounds[-1] + tolerance
            or quantiles[0] <= network <= quantiles[-1]
            or abs(own - network) < (_MIN_UNIT_RATIO - 1) * min(abs(own), abs(network))
        )


def _overlap_only_at_zero(first: list[float], second: list[float]) -> bool:
    """Whether two lists of quantiles, of mostly positive values, are on different scales."""
    small, large = sorted((first, second), key=lambda quantiles: quantiles[MEDIAN_INDEX])
    return (
        min(small[_MAX_ZERO_QUANTILE_INDEX], large[_MAX_ZERO_QUANTILE_INDEX]) > 0
        and max(small[-1], _MAX_SCALE_RATIO * small[MEDIAN_INDEX]) < large[MEDIAN_INDEX]
        and _MAX_SCALE_RATIO * small[-1] < large[-1]
        # A flag or a count, which has ties, may be zero everywhere but at a specialist.
        and bool(np.diff(large[_MAX_ZERO_QUANTILE_INDEX:]).all())
        and small[MEDIAN_INDEX] < min(bound for bound in large if bound > 0)
    )


@functools.lru_cache(maxsize=8)
def _create_scales(columns: tuple[Column, ...], states: bytes, quantiles: bytes) -> dict[str, _Scale]:
    rows = np.frombuffer(quantiles, np.float32).reshape(len(columns), -1)
    return {
        column.name: _Scale(index, column, state, rows[index])
        for index, (column, state) in enumerate(zip(columns, memoryview(states).cast("f"), strict=True))
    }


class Measurements:
    """The cells of some notes. Each distinct cell is converted once."""

    def __init__(
        self, notes: Sequence[Note], columns: Sequence[Column | str], has_implicit_terms: bool = False
    ) -> None:
        self._columns = tuple(map(resolve_column, columns[1:]))
        self.is_measured = np.zeros(len(notes), bool)
        self._cells: list[Cell] = []
        self._checked: tuple[dict[str, _Scale], dict[str, LocalColumn]] = {}, {}
        if not (self._columns or has_implicit_terms):
            return
        rows = [
            () if isinstance(note, str) else note.cells + note.implicit_cells * has_implicit_terms
            for note in notes
        ]
        indices: dict[Cell, int] = {}
        self._cell_indices = np.fromiter(
            (indices.setdefault(cell, len(indices)) for row in rows for cell in row), np.int32
        )
        self._offsets = compute_offsets(np.fromiter(map(len, rows), np.intp, len(rows)))
        self._cells = list(indices)
        self.is_measured = (
            self._sum_by_note([cell.value is not None or bool(cell.codes) for cell in self._cells]) > 0
        )

    def add_terms(
        self, terms: HashRows, shared: Tensors, local_columns: Mapping[str, LocalColumn]
    ) -> tuple[HashRows, IgnoredCells]:
        if not self._cells:
            return terms, {}
        scales, hashes, lengths, reasons = self._get_scales(shared), list[int](), [], {}
        is_critical = [False] * len(self._cells)
        for index, cell in enumerate(self._cells):
            start = len(hashes)
            if not (scale := scales.get(cell.column)):
                hashes += list_implicit_terms(cell)
                is_critical[index] = is_critical_cell(cell)
            elif not cell.text and not cell.problem:
                hashes.append(scale.empty_hash)
            elif reason := _find_problem(cell, scale, local_columns.get(cell.column)):
                reasons[index] = cell.column, reason
            elif cell.codes:
                hashes += scale.list_code_terms(cell)
            elif cell.value is not None:
                hashes += scale.list_terms(value := scale.convert_value(cell))
                is_critical[index] = scale.is_critical(value)
            lengths.append(len(hashes) - start)
        cell_terms = HashRows(np.array(hashes, np.uint32), compute_offsets(np.array(lengths)))
        added = cell_terms.select_rows(self._cell_indices.astype(np.intp)).hashes
        counts = self._sum_by_note(lengths)
        if any(is_critical):
            has_critical_value = self._sum_by_note(is_critical) > 0
            added = np.insert(added, counts.cumsum()[has_critical_value], _CRITICAL_HASH)
            counts += has_critical_value
        return HashRows(
            np.insert(terms.hashes, np.repeat(terms.offsets[1:], counts), added),
            compute_offsets(terms.lengths + counts),
        ), self._group_by_note(reasons)

    def list_paths(self, shared: Tensors, local_columns: Mapping[str, LocalColumn]) -> VitalSignPaths | None:
        """Return the vital signs' terms that `add_terms` adds."""
        scales, cell_paths, critical_indices = (
            self._get_scales(shared),
            dict[int, Sequence[int]](),
            set[int](),
        )
        for index, cell in enumerate(self._cells):
            if cell.value is None:
                continue
            if not (scale := scales.get(cell.column)):
                cell_paths[index], is_critical = list_implicit_terms(cell), is_critical_cell(cell)
            elif _find_problem(cell, scale, local_columns.get(cell.column)):
                continue
            else:
                value = scale.convert_value(cell)
                cell_paths[index], is_critical = scale.list_path(value), scale.is_critical(value)
            critical_indices.update([index] * is_critical)
        paths = list(self._iterate_by_note({index: path for index, path in cell_paths.items() if path}))
        critical_rows = dict(self._iterate_by_note(dict.fromkeys(critical_indices, (_CRITICAL_HASH,))))
        return create_paths([*paths, *critical_rows.items()])

    def find_decisive_cells(self, shared: Tensors) -> dict[Cell, list[int]]:
        """Return the terms of each code, and of each value that is critical or past two thresholds."""
        scales, terms = self._get_scales(shared), {}
        for cell in self._cells:
            if not (scale := scales.get(cell.column)):
                continue
            converted = cell
            if cell.codes and not (cell.is_category and parse_flag(cell) is False):
                terms[cell] = scale.list_code_terms(cell)
            if cell.value is None or scale.quantity is None or scale.quantity is AGE:
                continue
            value = scale.convert_value(cell)
            if scale.is_fitted:
                converted = Cell(cell.column, cell.text, value, scale.quantity.base_unit)
            if is_critical_cell(converted) or count_abnormal_levels(converted) > 1:
                terms[cell] = scale.list_terms(value) if scale.is_fitted else []
        return terms

    def list_cell_quantiles(self, shared: Tensors) -> list[tuple[Cell, Vector | None]]:
        """Return the distinct filled cells of no known quantity, each with its column's fitted quantiles."""
        quantiles = {
            name: np.sinh(shared["column_quantiles"][scale.index]) if scale.is_fitted else None
            for name, scale in self._get_scales(shared).items()
            if not scale.quantity
        }
        return [(c, quantiles[c.column]) for c in self._cells if c.text and c.column in quantiles]

    def check_columns(self, shared: Tensors) -> dict[str, LocalColumn]:
        """Compare the values whose unit is only assumed with the network's, column by column."""
        scales, checked = self._get_scales(shared), self._checked
        if not (self._cells and scales) or checked[0] is scales:
            return checked[1]
        local_columns = {}
        for name, scale in scales.items():
            counts = {c: count for c, count in self._value_counts[name].items() if c.has_assumed_unit}
            if sum(counts.values()) >= _MIN_VALUE_COUNT:
                units = Counter[str]()
                for cell, count in counts.items():
                    units[cell.unit] += count * bool(cell.unit)
                unit = "" if scale.column.unit else units.most_common(1)[0][0]
                counts = {c: count for c, count in counts.items() if not unit or c.unit in ("", unit)}
                local_columns[name] = LocalColumn(
                    unit, scale.is_compatible(_compute_quantiles(counts, scale))
                )
            elif unit := self._find_other_written_unit(scale):
                local_columns[name] = LocalColumn(unit, True)
        for name in [name for name, local in local_columns.items() if not local.is_compatible]:
            logger.warning(
                "column %r is not used, because its values are on another scale than the network's "
                "(median %.3g); declare their unit in `columns` under [notes], or convert them",
                name,
                np.sinh(shared["column_quantiles"][scales[name].index, MEDIAN_INDEX]),
            )
        self._checked = scales, local_columns
        return local_columns

    def _find_other_written_unit(self, scale: _Scale) -> str:
        """Nobody has declared a migrated column's unit, so a bare number may be in that of the notes."""
        column, quantity, counts = scale.column, scale.quantity, Counter[str]()
        if (
            not (column.is_migrated and quantity and quantity.is_ambiguous)
            or identify_column(column.name).unit
            or column.local_unit
        ):
            return ""
        for cell, count in self._value_counts[column.name].items():
            counts[find_written_unit(cell, quantity)] += count
        unit = counts.most_common(1)[0][0] if counts.total() >= _MIN_VALUE_COUNT else ""
        return unit if unit and quantity.units[unit] != scale.unit else ""

    def build_statistics(self, shared: Tensors) -> dict[str, Vector]:
        """Return this clinic's terms of the sums that `column_statistics` fits."""
        shapes = column_statistics.get_update_shapes(shared)
        if not shapes:
            return {}
        tensors: dict[str, Vector] = {}
        local_columns = self.check_columns(shared)
        for name, scale in self._get_scales(shared).items():
            local = local_columns.get(name)
            counts = {
                c: n for c, n in self._value_counts[name].items() if not _has_other_unit(c, scale, local)
            }
            is_compatible = not local or local.is_compatible
            # Numbers that contradict a declared unit never move the quantiles, even at most clinics.
            if scale.column.unit and scale.is_fitted and not is_compatible:
                continue
            if (value_count := sum(counts.values())) >= _MIN_VALUE_COUNT:
                quantiles = np.array(
                    list(map(scale.unit.convert_from_base, _compute_quantiles(counts, scale)))
                )
                if scale.state == UNFITTED:
                    # A vital sign's unit is always known, so its fit does not wait for a vote.
                    is_compatible = scale.quantity is not None and scale.quantity.has_known_scale
                tensors |= column_statistics.build_tensors(
                    scale.index, quantiles, value_count, is_compatible, shared
                )
        return {name: tensors.get(name, np.zeros(shape, np.float32)) for name, shape in shapes.items()}

    @functools.cached_property
    def _value_counts(self) -> dict[str, dict[Cell, int]]:
        counts: dict[str, dict[Cell, int]] = {column.name: {} for column in self._columns}
        totals = np.bincount(self._cell_indices).tolist()
        for cell, count in zip(self._cells, totals, strict=True):
            if cell.value is not None and cell.column in counts:
                counts[cell.column][cell] = count
        return counts

    def _get_scales(self, shared: Tensors) -> dict[str, _Scale]:
        if not self._columns:
            return {}
        return _create_scales(
            self._columns, shared["column_counts"].tobytes(), shared["column_quantiles"].tobytes()
        )

    def _sum_by_note(self, cell_values: Sequence[int]) -> NDArray[np.intp]:
        sums = compute_offsets(np.array(cell_values, np.intp)[self._cell_indices])[self._offsets]
        return sums[1:] - sums[:-1]

    def _group_by_note(self, reasons: Mapping[int, tuple[str, str]]) -> IgnoredCells:
        ignored: dict[int, list[tuple[str, str]]] = {}
        for row, reason in self._iterate_by_note(reasons):
            ignored.setdefault(row, []).append(reason)
        return ignored

    def _iterate_by_note(self, values: Mapping[int, T]) -> Iterator[tuple[int, T]]:
        """Yield the row and the value of each occurrence of a cell whose index is in `values`."""
        if values:
            is_selected = np.zeros(len(self._cells), bool)
            is_selected[list(values)] = True
            positions = is_selected.take(self._cell_indices).nonzero()[0]
            rows = self._offsets.searchsorted(positions, "right") - 1
            for row, index in zip(rows.tolist(), self._cell_indices[positions].tolist(), strict=True):
                yield row, values[index]


def _compute_quantiles(counts: Mapping[Cell, int], scale: _Scale) -> NDArray[np.float64]:
    values = np.repeat(list(map(scale.convert_value, counts)), list(counts.values()))
    return np.asarray(np.quantile(values, QUANTILES))


def _has_other_unit(cell: Cell, scale: _Scale, local: LocalColumn | None) -> bool:
    if scale.quantity:
        return bool(local and local.unit and not cell.unit)
    return bool(cell.unit and local and local.unit not in ("", cell.unit))


def _find_problem(cell: Cell, scale: _Scale, local: LocalColumn | None) -> str | None:
    if cell.value is None:
        # Words are a category, unless they stand for a measurement. Pain is often rated in words.
        is_measurement = scale.quantity not in (None, PAIN) or any(map(str.isdigit, cell.words))
        return cell.problem or (UNREADABLE_VALUE if scale.is_fitted and is_measurement else None)
    if local and cell.has_assumed_unit and (not local.is_compatible or _has_other_unit(cell, scale, local)):
        return INCOMPATIBLE_UNIT
    return None if scale.is_fitted else UNFITTED_COLUMN
