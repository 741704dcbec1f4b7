"""The coordinator's side of the built-in model: the shared layer, its statistics and the gate."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from peermoe.model.builtin import gate
from peermoe.model.builtin.randomness import create_generator
from peermoe.model.builtin.spec import parse_options
from peermoe.model.protocol import ModelSpec, SharedAggregator, SharedUpdate, Tensors, Vector

_COUNT_NAMES: Final = ("linear_frequencies", "expert_frequencies", "note_counts")
_GATE_NAMES: Final = ("word_weights", "prototypes")
_DENSE_UPDATE_COUNT: Final = 40
# After the dense updates, one round in this many follows new notes.
_REFRESH_INTERVAL: Final = 8
_CLIP_RATIO: Final = 3.0
_MAX_COUNT_RATIO: Final = 20.0


class BuiltinAggregator:
    def __init__(self, spec: ModelSpec) -> None:
        self._spec = spec
        self._options = parse_options(spec.options)
        self._velocity = np.zeros(spec.shared_shapes["linear"], np.float32)

    def get_sample_size(self, round_number: int, shared: Tensors) -> int:
        is_due = shared["update_count"][0] < _DENSE_UPDATE_COUNT or round_number % _REFRESH_INTERVAL == 0
        return self._options.sample_size if is_due else 0

    def aggregate_updates(
        self, round_number: int, shared: Tensors, updates: Sequence[SharedUpdate]
    ) -> Tensors:
        updates = [update for update in updates if self._is_valid(update)]
        if not updates:
            return shared
        update_count = float(shared["update_count"][0])
        reported_counts = np.array([update.example_count for update in updates], np.float64)
        counts = np.minimum(reported_counts, _MAX_COUNT_RATIO * np.median(reported_counts))
        shares = counts / counts.sum()
        result = {**shared, "update_count": shared["update_count"] + 1}
        result["linear"] = shared["linear"] + self._compute_step(updates, shares)

        smoothing = np.float32(1 / min(update_count + 1, 4))
        for name in _COUNT_NAMES:
            mean = _sum_tensors(updates, name, shares / reported_counts)
            if name == "note_counts":
                mean = np.minimum(mean, 1) * np.float32(counts.sum())
            result[name] = shared[name] + smoothing * (mean - shared[name])

        if update_count < self._options.gate_update_count and all("prototypes" in u.tensors for u in updates):
            frequencies = _sum_tensors(updates, "word_weights", shares / reported_counts)
            result["word_weights"] = gate.compute_word_weights(frequencies)
            sums = np.concatenate([update.tensors["prototypes"] for update in updates])
            generator = create_generator(self._spec.seed, round_number)
            result["prototypes"] = gate.fit_prototypes(
                shared["prototypes"], sums[sums.any(axis=1)], generator
            )
        return result

    def _is_valid(self, update: SharedUpdate) -> bool:
        required = {"linear", *_COUNT_NAMES}
        return (
            update.example_count > 0
            and set(update.tensors) in (required, required | set(_GATE_NAMES))
            and all(t.shape == tuple(self._spec.shared_shapes[name]) for name, t in update.tensors.items())
            and all(
                t.min() >= 0 for name, t in update.tensors.items() if name not in ("linear", "prototypes")
            )
        )

    def _compute_step(self, updates: Sequence[SharedUpdate], shares: np.ndarray) -> Vector:
        norms = np.array([np.linalg.norm(update.tensors["linear"]) for update in updates], np.float64)
        limit = _CLIP_RATIO * np.median(norms) + 1e-12
        mean = _sum_tensors(updates, "linear", shares * limit / np.maximum(norms, limit))
        momentum = np.float32(self._options.shared_momentum)
        self._velocity = momentum * self._velocity + mean
        return np.float32(self._options.shared_rate) * (mean + momentum * self._velocity)


def _sum_tensors(updates: Sequence[SharedUpdate], name: str, coefficients: np.ndarray) -> Vector:
    total = np.zeros_like(updates[0].tensors[name])
    for update, coefficient in zip(updates, coefficients.tolist(), strict=True):
        total += coefficient * update.tensors[name]
    return total


def create_aggregator(spec: ModelSpec) -> SharedAggregator:
    return BuiltinAggregator(spec)
