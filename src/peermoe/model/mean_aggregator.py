"""Aggregates the shared parts of any model whose shared updates are plain deltas."""

import math
import statistics
from collections.abc import Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.layout import Layout
from peermoe.model.protocol import ModelSpec, Shapes, Tensors, UpdateSummary

SAMPLE_SIZE_OPTION: Final = "shared_sample_size"
DEFAULT_SAMPLE_SIZE: Final = 32

# Multiples of the sample's lower median, which one outlier cannot raise.
_MAX_NORM_RATIO: Final = 3.0
_MAX_COUNT_RATIO: Final = 20.0


class MeanAggregator:
    """Adds the example-weighted mean of the norm-clipped deltas."""

    def __init__(self, spec: ModelSpec) -> None:
        self._layout = Layout(spec.shared_shapes)
        self._sample_size = int(spec.options.get(SAMPLE_SIZE_OPTION, DEFAULT_SAMPLE_SIZE))

    def get_sample_size(self, round_number: int, shared: Tensors) -> int:
        return self._sample_size if self._layout.element_count else 0

    def get_update_shapes(self, shared: Tensors) -> Shapes:
        return self._layout.shapes

    def weigh_updates(
        self, round_number: int, shared: Tensors, summaries: Sequence[UpdateSummary]
    ) -> dict[str, NDArray[np.float64]]:
        counts = [float(summary.example_count) for summary in summaries]
        weights = np.minimum(counts, _MAX_COUNT_RATIO * statistics.median_low(counts))
        weights /= weights.sum()
        norms = [math.hypot(*summary.norms.values()) for summary in summaries]
        max_norm = _MAX_NORM_RATIO * statistics.median_low(norms)
        weights *= [max_norm / norm if norm > max_norm else 1.0 for norm in norms]
        return dict.fromkeys(self._layout.shapes, weights)

    def apply_sums(
        self, round_number: int, shared: Tensors, summaries: Sequence[UpdateSummary], sums: Tensors
    ) -> Tensors:
        return {name: shared[name] + sums[name] for name in self._layout.shapes}
