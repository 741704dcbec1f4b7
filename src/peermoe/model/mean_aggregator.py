"""Aggregates the shared parts of any model whose shared updates are plain deltas."""

import statistics
from collections.abc import Sequence
from typing import Final

import numpy as np

from peermoe.model.layout import Layout
from peermoe.model.protocol import ModelSpec, SharedUpdate, Tensors

SAMPLE_SIZE_OPTION: Final = "shared_sample_size"
DEFAULT_SAMPLE_SIZE: Final = 32

# Multiples of the sample's lower median, which one outlier cannot raise even in a sample of two.
_MAX_NORM_RATIO: Final = 3.0
_MAX_COUNT_RATIO: Final = 20.0


class MeanAggregator:
    """Adds the example-weighted mean of the norm-clipped deltas. Misshapen updates are ignored."""

    def __init__(self, spec: ModelSpec) -> None:
        self._layout = Layout(spec.shared_shapes)
        self._sample_size = int(spec.options.get(SAMPLE_SIZE_OPTION, DEFAULT_SAMPLE_SIZE))

    def get_sample_size(self, round_number: int, shared: Tensors) -> int:
        return self._sample_size if self._layout.element_count else 0

    def aggregate_updates(
        self, round_number: int, shared: Tensors, updates: Sequence[SharedUpdate]
    ) -> Tensors:
        updates = [update for update in updates if self._is_valid(update)]
        if not updates:
            return shared
        counts = [float(update.example_count) for update in updates]
        shares = np.minimum(counts, _MAX_COUNT_RATIO * statistics.median_low(counts))
        shares /= shares.sum()
        # The square of a finite float32 can overflow float32.
        norms = [
            float(np.linalg.norm(self._layout.flatten_tensors(update.tensors).astype(np.float64)))
            for update in updates
        ]
        max_norm = _MAX_NORM_RATIO * statistics.median_low(norms)
        step = np.zeros(self._layout.element_count, np.float32)
        for update, share, norm in zip(updates, shares.tolist(), norms, strict=True):
            coefficient = share * max_norm / norm if norm > max_norm else share
            step += np.float32(coefficient) * self._layout.flatten_tensors(update.tensors)
        return self._layout.split_vector(self._layout.flatten_tensors(shared) + step)

    def _is_valid(self, update: SharedUpdate) -> bool:
        shapes = {name: tensor.shape for name, tensor in update.tensors.items()}
        return update.example_count > 0 and shapes == self._layout.shapes
