"""Featurised notes: a batch to predict, and a clinic's training notes with their split."""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin import gate
from peermoe.model.builtin.features import Features, HashRows, Indices, extract_features
from peermoe.model.builtin.measurements import add_measurement_terms, split_measurements
from peermoe.model.builtin.spec import EXPERT_COUNT, GENERAL_EXPERT, Options
from peermoe.model.protocol import Tensors, Vector

# Validation notes train nothing, and tune the priors. A small network needs a large share of its notes for
# that, so it sets them aside only while the priors settle.
_VALIDATION_FRACTION_RANGE: Final = (0.02, 0.2)
_TARGET_VALIDATION_NOTE_COUNT: Final = 300
TUNING_UPDATE_COUNT: Final = 16
_MAX_EXCESS_AGREEMENT: Final = 0.15
_GATE_TENSORS: Final = ("prototypes", "word_vectors", "column_quantiles")


@dataclass(frozen=True)
class RoutedNotes:
    """Notes under one version of the gate and of the columns' quantiles."""

    features: Features
    measurements: Vector
    # The terms of the text and of the measurements.
    terms: HashRows
    routes: Indices
    # Only under top-2 routing.
    second_routes: Indices | None = field(default=None, kw_only=True)

    @cached_property
    def experts(self) -> list[list[int]]:
        experts = [[GENERAL_EXPERT, route] if route else [GENERAL_EXPERT] for route in self.routes.tolist()]
        if self.second_routes is not None:
            for row in np.flatnonzero(self.second_routes).tolist():
                experts[row].append(int(self.second_routes[row]))
        return experts


class Texts:
    def __init__(self, texts: Sequence[str], columns: Sequence[str], options: Options) -> None:
        self.count = len(texts)
        free_texts, self.measurements = split_measurements(texts, columns)
        self.features = extract_features(free_texts, options)
        self._has_second_routes = options.routed_expert_count == 2

    def route_notes(self, shared: Tensors) -> RoutedNotes:
        terms = add_measurement_terms(self.features.terms, self.measurements, shared)
        words = self.features.words
        second_routes = gate.find_second_routes(words, shared) if self._has_second_routes else None
        return RoutedNotes(
            self.features,
            self.measurements,
            terms,
            gate.route_notes(words, shared),
            second_routes=second_routes,
        )


class Notes(Texts):
    def __init__(
        self, texts: Sequence[str], label_indices: Sequence[int], columns: Sequence[str], options: Options
    ) -> None:
        super().__init__(texts, columns, options)
        self.labels = np.array(label_indices, np.intp)
        # A checksum keeps a note on its side of the split when other notes are appended. The index
        # spreads repeated texts over both sides.
        checksums = [
            zlib.crc32(text.encode(errors="replace") or b" ", index) for index, text in enumerate(texts)
        ]
        self._draws = np.array(checksums) / 2**32
        # Held-out notes train no expert, and confirm splits.
        self.is_held_out = self._draws < options.held_out_fraction
        self.is_chronological = not _detect_sorted_labels(self.labels)
        self._cached: tuple[Tensors, int, RoutedNotes] | None = None

    def get_routed(self, shared: Tensors) -> RoutedNotes:
        if self._cached is None or self._cached[0] is not shared:
            # The shared version changes far more often than the gate in it.
            checksum = 0
            for name in _GATE_TENSORS:
                checksum = zlib.crc32(shared[name].tobytes(), checksum) if name in shared else checksum
            is_current = self._cached is not None and self._cached[1] == checksum
            routed = self._cached[2] if self._cached and is_current else self.route_notes(shared)
            self._cached = shared, checksum, routed
        return self._cached[2]

    def select_sample(self, max_count: int) -> Indices:
        """Return the same rows in every round: the latest, if the order is one in time."""
        return (np.arange(self.count) if self.is_chronological else np.argsort(self._draws))[-max_count:]

    def get_validation_mask(self, shared: Tensors) -> NDArray[np.bool_]:
        fraction, max_fraction = _VALIDATION_FRACTION_RANGE
        if shared["update_count"][0] < TUNING_UPDATE_COUNT:
            note_count = max(float(shared["note_counts"][GENERAL_EXPERT]), 1)
            fraction = min(max(fraction, _TARGET_VALIDATION_NOTE_COUNT / note_count), max_fraction)
        return np.asarray(self._draws < fraction, bool)

    def count_training_notes(self, shared: Tensors) -> Indices:
        """Return how many notes train each expert."""
        is_excluded = self.is_held_out | self.get_validation_mask(shared)
        return count_routes(self.get_routed(shared).routes[~is_excluded])


def _detect_sorted_labels(labels: Indices) -> bool:
    """In an export sorted by label or by complaint, neighbours agree far more often than by chance."""
    chance = float(np.square(np.bincount(labels) / max(len(labels), 1)).sum())
    agreement = np.count_nonzero(labels[1:] == labels[:-1]) / max(len(labels) - 1, 1)
    return bool(agreement > chance + _MAX_EXCESS_AGREEMENT * (1 - chance))


def count_routes(routes: Indices) -> Indices:
    """Return how many notes read each expert."""
    counts = np.bincount(routes, minlength=EXPERT_COUNT)
    counts[GENERAL_EXPERT] = len(routes)
    return counts
