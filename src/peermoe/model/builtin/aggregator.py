"""The coordinator's side of the built-in model: the shared layer, its statistics and the gate."""

import math
from collections.abc import Sequence
from typing import Final

import numpy as np

from peermoe.model.builtin import gate
from peermoe.model.builtin.features import normalise_rows
from peermoe.model.builtin.layers import get_label_basis
from peermoe.model.builtin.randomness import create_generator
from peermoe.model.builtin.spec import GENERAL_EXPERT, parse_options
from peermoe.model.builtin.statistics import get_update_shapes
from peermoe.model.protocol import ModelSpec, SharedAggregator, SharedUpdate, Tensors, Vector

# After this many updates, only one round in `_REFRESH_INTERVAL` changes the shared parts.
_DENSE_UPDATE_COUNT: Final = 40
_REFRESH_INTERVAL: Final = 8
# A sample this many times larger than the first one refits the gate and restarts the schedule.
_RESTART_GROWTH: Final = 4.0
_CLIP_RATIO: Final = 3.0
_MAX_COUNT_RATIO: Final = 20.0
# No mean per note, of any statistic, is larger in an honest update.
_MAX_MEAN: Final = 20.0
# A clinic counts as half present for a term that it has this many times. A larger value scales up
# common terms too, and the shared layer oscillates when all clinics are small. See journal/builtin-model.md.
_PRESENCE_COUNT: Final = 2.0
_LOG_PRIOR_SCALE_RANGE: Final = (math.log(0.1), math.log(30.0))
_MAX_LOG_PRIOR_STEP: Final = 0.2
# Accuracy peaks with logits about this much larger than calibrated ones.
_TARGET_OVERCONFIDENCE: Final = 0.25
# Added to the validation loss's curvature, so that a few notes move the priors little.
_CALIBRATION_DAMPING: Final = 20.0
_MAX_EXCESS_OVERCONFIDENCE: Final = 1.0
_MAX_LABEL_ORDER: Final = 0.995


class _Sample:
    """One round's valid updates, weighted by note counts that are capped because they are self-reported."""

    def __init__(self, updates: Sequence[SharedUpdate]) -> None:
        self.tensors = [update.tensors for update in updates]
        counts = np.array([float(update.example_count) for update in updates])
        self.counts = np.minimum(counts, _MAX_COUNT_RATIO * np.median(counts))
        self.note_count = float(self.counts.sum())
        # The weights of the deltas. Square roots keep the few largest clinics from dominating a step.
        self.shares = np.sqrt(self.counts) / np.sqrt(self.counts).sum()

    def scale_sums(self, name: str) -> list[Vector]:
        """Return each clinic's sum `name`, rescaled to its capped note count."""
        return [
            (tensors[name] / tensors["note_counts"][GENERAL_EXPERT]).clip(-_MAX_MEAN, _MAX_MEAN) * count
            for tensors, count in zip(self.tensors, self.counts.tolist(), strict=True)
        ]

    def add_sums(self, name: str) -> Vector:
        return np.asarray(sum(self.scale_sums(name)), np.float32)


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
        valid_updates = [update for update in updates if self._is_valid(update, shared)]
        if not valid_updates:
            return shared
        sample = _Sample(valid_updates)
        update_count = float(shared["update_count"][0])
        result: dict[str, np.ndarray] = {**shared, **self._update_gate(round_number, shared, sample)}
        result["linear"] = shared["linear"] + self._compute_step(sample)
        for name in ("linear_frequencies", "expert_frequencies", "note_counts"):
            estimate = sample.add_sums(name) / np.float32(1 if name == "note_counts" else sample.note_count)
            result[name] = shared[name] + (estimate - shared[name]) / np.float32(min(update_count + 1, 4))

        start_note_count = float(shared["start_note_count"][0]) if update_count else sample.note_count
        scalars = {
            "update_count": 0 if sample.note_count > _RESTART_GROWTH * start_note_count else update_count + 1,
            "start_note_count": start_note_count,
            "log_prior_scale": self._adapt_prior_scale(shared, sample),
            "label_order": _measure_label_order(result) if self._options.detect_label_order else 0,
        }
        return result | {name: np.array([value], np.float32) for name, value in scalars.items()}

    def _is_valid(self, update: SharedUpdate, shared: Tensors) -> bool:
        tensors = update.tensors
        return (
            update.example_count > 0
            and {name: t.shape for name, t in tensors.items()} == get_update_shapes(shared, self._options)
            and all(t.min() >= 0 for name, t in tensors.items() if name.endswith(("_counts", "_frequencies")))
            and bool(tensors["note_counts"][GENERAL_EXPERT] >= 1 and tensors["calibration"][1] >= 0)
        )

    def _compute_step(self, sample: _Sample) -> Vector:
        norms = [float(np.linalg.norm(tensors["linear"])) for tensors in sample.tensors]
        norm_limit = _CLIP_RATIO * float(np.quantile(norms, 0.5, method="lower")) + 1e-12
        mean = np.zeros_like(self._velocity)
        presence = np.zeros(mean.shape[1], np.float32)
        for tensors, share, norm in zip(sample.tensors, sample.shares.tolist(), norms, strict=True):
            mean += share * norm_limit / max(norm, norm_limit) * tensors["linear"]
            presence += (
                share * tensors["linear_frequencies"] / (tensors["linear_frequencies"] + _PRESENCE_COUNT)
            )
        # A term is averaged over the clinics that have it. A plain mean would dilute rare terms.
        max_scale = min(self._options.max_rare_term_scale, 1 / float(np.linalg.norm(sample.shares)))
        mean /= np.maximum(presence, 1 / max_scale)
        self._velocity = self._options.shared_momentum * self._velocity + mean
        return mean + np.float32(self._options.shared_momentum) * self._velocity

    def _adapt_prior_scale(self, shared: Tensors, sample: _Sample) -> float:
        """Strengthen the priors while the model is overconfident on validation notes, else weaken them."""
        slopes, curvatures = np.stack(sample.scale_sums("calibration"), axis=1)
        # Random labels make any model look overconfident, so clinics far beyond the rest are left out.
        ratios = slopes / (curvatures + _CALIBRATION_DAMPING / 4)
        is_typical = ratios <= np.median(ratios) + _MAX_EXCESS_OVERCONFIDENCE
        slope, curvature = float(slopes[is_typical].sum()), float(curvatures[is_typical].sum())
        overconfidence = (slope - _TARGET_OVERCONFIDENCE * curvature) / (curvature + _CALIBRATION_DAMPING)
        # The weights follow the priors with a lag of several rounds, so large steps would oscillate.
        step = np.clip(
            self._options.prior_adaptation_rate * overconfidence, -_MAX_LOG_PRIOR_STEP, _MAX_LOG_PRIOR_STEP
        )
        return float(np.clip(shared["log_prior_scale"][0] + step, *_LOG_PRIOR_SCALE_RANGE))

    def _update_gate(self, round_number: int, shared: Tensors, sample: _Sample) -> dict[str, Vector]:
        generator = create_generator(self._spec.seed, round_number)
        if shared["update_count"][0] == 0:
            counts = sample.add_sums("word_counts")
            vectors = gate.compute_word_vectors(sample.add_sums("word_vectors"), counts)
            prototypes = gate.fit_prototypes(
                np.zeros_like(shared["prototypes"]), (vectors * counts).T, generator
            )
            return {"word_vectors": vectors, "prototypes": prototypes}
        if shared["update_count"][0] < self._options.gate_update_count:
            sums = np.concatenate(sample.scale_sums("prototypes"))
            return {"prototypes": gate.fit_prototypes(shared["prototypes"], sums, generator)}
        if self._options.gate_learning_rate:
            step = sample.add_sums("prototypes") / (sample.add_sums("note_counts")[:, None] + 10)
            step *= self._options.gate_learning_rate
            step[GENERAL_EXPERT] = 0
            return {"prototypes": normalise_rows(shared["prototypes"] + step)}
        return {}


def _measure_label_order(shared: Tensors) -> float:
    """Return how strongly to suppress effects that are not monotonic in the label index, from 0 to 1."""
    components = get_label_basis(len(shared["linear"])).T @ shared["linear"][:, 1:]
    _, line, *waves = (np.square(components) @ np.minimum(shared["linear_frequencies"][1:], 0.01)).tolist()
    if not waves or max(waves) >= 0.85 * line:
        return 0.0
    return min(_MAX_LABEL_ORDER, 1 - float(np.mean(waves) / line) ** 2)


def create_aggregator(spec: ModelSpec) -> SharedAggregator:
    return BuiltinAggregator(spec)
