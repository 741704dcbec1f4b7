"""Featurised notes: a batch to predict, and a clinic's training notes with their split."""

import copy
import zlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Final, Self

import numpy as np
from numpy.typing import NDArray

from peermoe.columns import Column, Note, get_text, join_words
from peermoe.model.builtin import gate
from peermoe.model.builtin.features import Features, HashRows, Indices, extract_features
from peermoe.model.builtin.measurements import IgnoredCells, LocalColumn, Measurements
from peermoe.model.builtin.monotonicity import VitalSignPaths
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT, Options
from peermoe.model.protocol import Tensors
from peermoe.model.sampling import NoteSample

# Validation notes train nothing, and tune the priors. A small network needs a large share of its notes for
# that, so it withholds them only until the priors converge.
_VALIDATION_FRACTION_RANGE: Final = (0.02, 0.2)
_TARGET_VALIDATION_NOTE_COUNT: Final = 300
TUNING_UPDATE_COUNT: Final = 16
_MAX_EXCESS_AGREEMENT: Final = 0.15
# A batch's time and memory grow with its terms. A note of 330 words has this many.
_MAX_MEAN_TERM_COUNT: Final = 1000
_MIN_TERM_LIMIT: Final = 750_000
_GATE_TENSORS: Final = ("prototypes", "word_vectors", "column_quantiles", "column_counts")


@dataclass(frozen=True)
class RoutedNotes:
    """Notes under one version of the gate and of the columns' quantiles."""

    features: Features
    # Whether each note has a number or a code.
    is_measured: NDArray[np.bool_]
    ignored_cells: IgnoredCells
    # The terms of the text and of the measurements.
    terms: HashRows
    routes: Indices
    # Only under top-2 routing.
    second_routes: Indices | None = field(default=None, kw_only=True)
    # Only in a prediction: how many vital signs and codes have moved out of each text.
    moved_counts: Sequence[int] | int = field(default=0, kw_only=True)
    # Only in a prediction that is monotonic in the vital signs.
    paths: VitalSignPaths | None = field(default=None, kw_only=True)

    @cached_property
    def experts(self) -> list[list[int]]:
        experts = [[GENERAL_EXPERT, route] if route else [GENERAL_EXPERT] for route in self.routes.tolist()]
        if self.second_routes is not None:
            for row in np.flatnonzero(self.second_routes).tolist():
                experts[row].append(int(self.second_routes[row]))
        return experts


class Texts:
    def __init__(
        self,
        texts: Sequence[Note],
        columns: Sequence[Column | str],
        options: Options,
        features: Features | None = None,
    ) -> None:
        self.count = len(texts)
        self.measurements = Measurements(texts, columns, options.revision > 1)
        self.features = features or extract_features(list(map(join_words, texts)), options)
        self._has_second_routes = options.routed_expert_count == 2

    def route_notes(
        self, shared: Tensors, local_columns: Mapping[str, LocalColumn] = {}, features: Features | None = None
    ) -> RoutedNotes:
        """`features` replace those of the texts."""
        features = features or self.features
        terms, ignored_cells = self.measurements.add_terms(features.terms, shared, local_columns)
        words = features.get_gate_words()
        second_routes = gate.find_second_routes(words, shared) if self._has_second_routes else None
        return RoutedNotes(
            features,
            self.measurements.is_measured,
            ignored_cells,
            terms,
            gate.route_notes(words, shared),
            second_routes=second_routes,
        )


class Notes(Texts):
    """A row is an index into the sample. Counts of routes estimate those of all the clinic's notes."""

    def __init__(
        self, sample: NoteSample, columns: Sequence[Column | str], options: Options, features: Features
    ) -> None:
        super().__init__(sample.texts, columns, options, features)
        self.labels = sample.labels
        self.is_uniform = sample.is_uniform
        self.total_count = sample.total_count
        # A checksum keeps a note on its side of the split when other notes are appended. The index
        # spreads repeated texts over both sides.
        checksums = [
            zlib.crc32(get_text(text).encode(errors="replace") or b" ", index)
            for index, text in zip(sample.rows.tolist(), sample.texts, strict=True)
        ]
        self._draws = np.array(checksums) / 2**32
        # Held-out notes train no expert, and confirm splits.
        self.is_held_out = self._draws < options.held_out_fraction
        self.is_chronological = not _detect_sorted_labels(sample.labels, sample.next_labels)
        self._cached: tuple[Tensors, int, RoutedNotes] | None = None

    def copy_notes(self) -> Self:
        """Return the same notes with caches of their own, for another thread."""
        return copy.copy(self)

    def get_routed(self, shared: Tensors) -> RoutedNotes:
        if self._cached is None or self._cached[0] is not shared:
            # The shared version changes far more often than the gate in it.
            checksum = 0
            for name in _GATE_TENSORS:
                checksum = zlib.crc32(shared[name].tobytes(), checksum) if name in shared else checksum
            is_current = self._cached is not None and self._cached[1] == checksum
            routed = (
                self._cached[2]
                if self._cached and is_current
                else self.route_notes(shared, self.measurements.check_columns(shared))
            )
            self._cached = shared, checksum, routed
        return self._cached[2]

    def limit_batch(self, rows: Indices, max_count: int) -> Indices:
        """Return the first `max_count` of `rows`, or fewer if they are long notes."""
        rows = rows[:max_count]
        term_counts = self.features.terms.lengths[rows].cumsum()
        return rows[
            : np.searchsorted(term_counts, max(max_count * _MAX_MEAN_TERM_COUNT, _MIN_TERM_LIMIT)) + 1
        ]

    def select_personal_rows(self, max_count: int) -> Indices:
        """Return the held-out rows, and `max_count` others: the latest, if the order is one in time."""
        shuffled = np.argsort(self._draws * self.is_uniform)[::-1]
        rows = self.limit_batch(np.arange(self.count)[::-1] if self.is_chronological else shuffled, max_count)
        if self.count < self.total_count:
            # A sample has too few held-out notes to represent a long history.
            rows = np.append(rows, self.limit_batch(shuffled[self.is_uniform[shuffled]], 2 * max_count))
        return np.union1d(rows, np.flatnonzero(self.is_held_out))

    def estimate_route_counts(self, shared: Tensors, is_counted: NDArray[np.bool_] | bool = True) -> Indices:
        counts = count_routes(self.get_routed(shared).routes[self.is_uniform & is_counted])
        return np.asarray(np.rint(counts * (self.total_count / max(self.is_uniform.sum(), 1))), np.intp)

    def get_validation_mask(self, shared: Tensors) -> NDArray[np.bool_]:
        fraction, max_fraction = _VALIDATION_FRACTION_RANGE
        if shared["update_count"][0] < TUNING_UPDATE_COUNT:
            note_count = max(float(shared["note_counts"][GENERAL_EXPERT]), 1)
            fraction = min(max(fraction, _TARGET_VALIDATION_NOTE_COUNT / note_count), max_fraction)
        return np.asarray(self._draws < fraction, bool)

    def count_training_notes(self, shared: Tensors) -> Indices:
        """Return how many notes train each expert."""
        return self.estimate_route_counts(shared, self.get_training_mask(shared))

    def get_training_mask(self, shared: Tensors) -> NDArray[np.bool_]:
        return np.asarray(~(self.is_held_out | self.get_validation_mask(shared)), bool)


def _detect_sorted_labels(labels: Indices, next_labels: Indices) -> bool:
    """In an export sorted by label or by complaint, neighbours agree far more often than by chance."""
    chance = float(np.square(np.bincount(labels) / max(len(labels), 1)).sum())
    agreement = np.count_nonzero(labels[: len(next_labels)] == next_labels) / max(len(next_labels), 1)
    return bool(agreement > chance + _MAX_EXCESS_AGREEMENT * (1 - chance))


def count_routes(routes: Indices) -> Indices:
    """Return how many notes read each expert."""
    counts = np.bincount(routes, minlength=EXPERT_COUNT)
    counts[GENERAL_EXPERT] = len(routes)
    return counts
