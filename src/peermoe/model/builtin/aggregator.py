"""The coordinator's side of the built-in model: the shared layer, its statistics and the gate."""

import math
from collections.abc import Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin import column_statistics, gate, known_words
from peermoe.model.builtin.label_order import NOISY_LOG_PRIOR_SCALE, measure_label_order
from peermoe.model.builtin.new_topics import add_topics, find_new_words
from peermoe.model.builtin.notes import TUNING_UPDATE_COUNT
from peermoe.model.builtin.randomness import create_generator
from peermoe.model.builtin.spec import GENERAL_EXPERT, Options, read_options
from peermoe.model.builtin.statistics import BATCH_TENSORS, MAX_VALIDATION_NOTE_COUNT, get_update_shapes
from peermoe.model.protocol import ModelSpec, Shapes, Tensors, UpdateSummary, Vector

# A sample this many times larger than the first one refits the gate and restarts the schedule. By revision:
# a new network of revision 2 gains more from its notes; see journal/note-reading.md.
_RESTART_GROWTHS: Final = {1: 4.0, 2: 3.0, 3: 3.0}
# A delta's norm is cut to this multiple of the sample's median.
_CLIP_RATIO: Final = 3.0
# The same for the norm, per note, of a statistic. Honest clinics differ more in those.
_STATISTIC_CLIP_RATIO: Final = 10.0
# A sum over a batch keeps weight 1 up to this multiple, which covers long notes among short complaints.
_BATCH_OUTLIER_RATIO: Final = 50.0
_MAX_COUNT_RATIO: Final = 20.0
# No mean per note, of a calibration scalar, is larger in an honest update.
_MAX_MEAN: Final = 20.0
_LOG_PRIOR_SCALE_RANGE: Final = (-2.3, 4.0)
_LOG_PRIOR_STEP_RANGE: Final = (-0.3, 0.3)
# Accuracy peaks with logits about this much larger than calibrated ones.
_TARGET_OVERCONFIDENCE: Final = 0.12
# Added to that target per unit of log scale above `NOISY_LOG_PRIOR_SCALE`. Such priors barely change the
# overconfidence, so the sampling error of a few validation notes would raise them until the model underfits.
_TARGET_OVERCONFIDENCE_SLOPE: Final = 0.15
# A smaller network starts with stronger priors, so that it does not overfit before they converge.
_NEUTRAL_NOTE_COUNT: Final = 4000
_INITIAL_LOG_PRIOR_SCALE_RANGE: Final = (-1.0, 1.5)
# Added to the validation loss's curvature, so that a few notes move the priors little.
_CALIBRATION_DAMPING: Final = 20.0
_MAX_EXCESS_OVERCONFIDENCE: Final = 1.0
# In standard errors.
_NOISE_MARGIN: Final = 2.5
# A term's step is averaged over the clinics that have it, up to this factor.
_MAX_RARE_TERM_SCALE: Final = 6.0
# A clinic counts as half present for a term that it is expected to have this many times. A larger value
# scales up common terms too, and the shared layer oscillates when all clinics are small.
_PRESENCE_COUNT: Final = 3.0
_MOMENTUM: Final = 0.7
_PRIOR_RATE: Final = 2.0
# Once tuned, a prior scale above 1 falls with this power of the network's note count.
_PRIOR_GROWTH_POWER: Final = 2.0


class _Sample:
    """The clear parts of one round's updates. Note counts are capped, because they are self-reported."""

    def __init__(self, summaries: Sequence[UpdateSummary], options: Options) -> None:
        self._summaries = summaries
        self._max_row_count = options.max_training_note_count + MAX_VALIDATION_NOTE_COUNT
        # The notes in each clinic's `BATCH_TENSORS`.
        self.row_counts = self.get_scalars("row_count").clip(1, self._max_row_count)
        self.reported_counts = np.array([float(summary.example_count) for summary in summaries])
        counts = np.minimum(self.reported_counts, _MAX_COUNT_RATIO * np.median(self.reported_counts))
        self.note_count = float(counts.sum())
        # The weights of the deltas. Square roots keep the few largest clinics from dominating a step.
        self.shares = np.sqrt(counts) / np.sqrt(counts).sum()
        # The weights that rescale a sum over a clinic's notes to its capped count.
        self.sum_weights = counts / self.reported_counts

    def get_scalars(self, name: str) -> NDArray[np.float64]:
        return np.array([summary.scalars.get(name, 0.0) for summary in self._summaries])

    def get_norms(self, name: str) -> NDArray[np.float64]:
        return np.array([summary.norms[name] for summary in self._summaries])

    def weigh_batch_sums(self, name: str) -> NDArray[np.float64]:
        """Return 1 for every clinic but an outlier, which is scaled to the median norm per note."""
        # Tensors that count more rows than the clinic has declared are first scaled back to those.
        scales = self.row_counts / np.maximum(self.get_norms("row_count"), self.row_counts)
        norms = scales * self.get_norms(name)
        median = float(np.quantile(norms / self.row_counts, 0.5, method="lower")) + 1e-12
        limits = np.minimum(
            _BATCH_OUTLIER_RATIO * self.row_counts, _STATISTIC_CLIP_RATIO * self._max_row_count
        )
        factors = np.where(norms > median * limits, median * self.row_counts / np.maximum(norms, median), 1.0)
        return np.asarray(scales * factors, np.float64)


def _compute_clip_factors(norms: NDArray[np.float64], max_ratio: float) -> NDArray[np.float64]:
    limit = max_ratio * float(np.quantile(norms, 0.5, method="lower")) + 1e-12
    return limit / np.maximum(norms, limit)


class BuiltinAggregator:
    def __init__(self, spec: ModelSpec, options: Options | None = None) -> None:
        self._spec = spec
        self._options = options or read_options(spec)
        self._velocity = np.zeros(spec.shared_shapes["linear"], np.float32)

    def get_sample_size(self, round_number: int, shared: Tensors) -> int:
        return self._options.sample_size

    def get_update_shapes(self, shared: Tensors) -> Shapes:
        return get_update_shapes(shared)

    def weigh_updates(
        self, round_number: int, shared: Tensors, summaries: Sequence[UpdateSummary]
    ) -> dict[str, NDArray[np.float64]]:
        sample = _Sample(summaries, self._options)
        weights = {}
        for name in self.get_update_shapes(shared):
            norms = sample.get_norms(name)
            if name == "linear":
                weights[name] = sample.shares * _compute_clip_factors(norms, _CLIP_RATIO)
            elif name.startswith(column_statistics.TENSOR_PREFIX):
                weights[name] = column_statistics.weigh_tensor(name, norms)
            elif name in BATCH_TENSORS:
                weights[name] = sample.weigh_batch_sums(name)
            else:
                factors = _compute_clip_factors(norms / sample.reported_counts, _STATISTIC_CLIP_RATIO)
                weights[name] = sample.sum_weights * factors
        return weights

    def apply_sums(
        self, round_number: int, shared: Tensors, summaries: Sequence[UpdateSummary], sums: Tensors
    ) -> Tensors:
        sample = _Sample(summaries, self._options)
        update_count = float(shared["update_count"][0])
        gate_tensors = self._update_gate(round_number, shared, sums)
        result: dict[str, np.ndarray] = {**shared, **gate_tensors}
        result |= {**column_statistics.fit_columns(shared, sums), **known_words.update_filter(shared, sums)}
        if "linear" in sums:
            result["linear"] = shared["linear"] + self._compute_step(sample, sums)
        for name in ("linear_frequencies", "expert_frequencies", "note_counts"):
            estimate = np.maximum(sums[name], 0) / np.float32(
                1 if name == "note_counts" else sample.row_counts.sum()
            )
            result[name] = shared[name] + (estimate - shared[name]) / np.float32(min(update_count + 1, 4))

        start_note_count = float(shared["start_note_count"][0]) if update_count else sample.note_count
        if sample.note_count > _RESTART_GROWTHS[self._options.revision] * start_note_count:
            update_count = -1
            result |= {"has_new_words": np.zeros(1, np.float32)} if "has_new_words" in shared else {}
        elif "prototypes" in gate_tensors:
            # A new topic is learned with steps that are not annealed.
            update_count = min(update_count, TUNING_UPDATE_COUNT)
        log_prior_scale = self._adapt_prior_scale(shared, sample)
        if update_count >= TUNING_UPDATE_COUNT and log_prior_scale > 0:
            # A small network then has too few validation notes to detect that its priors are too strong.
            previous, current = (max(float(t["note_counts"][GENERAL_EXPERT]), 1) for t in (shared, result))
            log_prior_scale -= _PRIOR_GROWTH_POWER * math.log(current / previous)
            log_prior_scale = min(max(log_prior_scale, 0), _LOG_PRIOR_SCALE_RANGE[1])
        scalars = {
            "update_count": update_count + 1,
            "start_note_count": start_note_count,
            "log_prior_scale": log_prior_scale,
            "label_order": measure_label_order(sums) if "label_counts" in sums else shared["label_order"][0],
        }
        return result | {name: np.array([value], np.float32) for name, value in scalars.items()}

    def _compute_step(self, sample: _Sample, sums: Tensors) -> Vector:
        # A term is averaged over the clinics that are expected to have it. A plain mean would dilute rare
        # terms, and a sum of the shares of those that do have it would identify them.
        counts = np.outer(
            sample.row_counts / sample.row_counts.sum(), np.maximum(sums["linear_frequencies"], 0)
        )
        presence = (sample.shares @ (counts / (counts + _PRESENCE_COUNT))).astype(np.float32)
        max_scale = min(_MAX_RARE_TERM_SCALE, 1 / float(np.linalg.norm(sample.shares)))
        mean: Vector = sums["linear"] / np.maximum(presence, 1 / max_scale)
        self._velocity = _MOMENTUM * self._velocity + mean
        return mean + np.float32(_MOMENTUM) * self._velocity

    def _adapt_prior_scale(self, shared: Tensors, sample: _Sample) -> float:
        """Strengthen the priors while the model is overconfident on validation notes, else weaken them."""
        limits = _MAX_MEAN * sample.reported_counts
        log_scale = float(shared["log_prior_scale"][0])
        if not shared["linear_frequencies"].any():
            return float(
                np.clip(math.log(_NEUTRAL_NOTE_COUNT / sample.note_count), *_INITIAL_LOG_PRIOR_SCALE_RANGE)
            )
        slopes = sample.get_scalars("slope").clip(-limits, limits) * sample.sum_weights
        curvatures = sample.get_scalars("curvature").clip(0, limits) * sample.sum_weights
        # Random labels make any model look overconfident, so clinics far beyond the rest are left out.
        ratios = slopes / (curvatures + _CALIBRATION_DAMPING / 4)
        is_typical = ratios <= np.median(ratios) + _MAX_EXCESS_OVERCONFIDENCE
        slope, curvature = float(slopes[is_typical].sum()), float(curvatures[is_typical].sum())
        noise_excess = max(log_scale - NOISY_LOG_PRIOR_SCALE, 0)
        target = _TARGET_OVERCONFIDENCE + _TARGET_OVERCONFIDENCE_SLOPE * noise_excess
        excess = (slope - target * curvature) / (curvature + _CALIBRATION_DAMPING)
        if shared["update_count"][0] >= TUNING_UPDATE_COUNT:
            # The few notes that remain are the same in every round, so their noise would add up.
            margin = _NOISE_MARGIN / math.sqrt(curvature + _CALIBRATION_DAMPING)
            excess -= min(max(excess, -margin), margin)
        # The weights follow the priors with a lag of several rounds, so large steps would oscillate.
        step = np.clip(_PRIOR_RATE * excess, *_LOG_PRIOR_STEP_RANGE)
        return float(np.clip(log_scale + step, *_LOG_PRIOR_SCALE_RANGE))

    def _update_gate(self, round_number: int, shared: Tensors, sums: Tensors) -> dict[str, Vector]:
        generator = create_generator(self._spec.seed, round_number)
        counts = np.maximum(sums["word_counts"], 0)
        if shared["update_count"][0] == 0:
            vectors = gate.compute_word_vectors(sums["word_vectors"], counts)
            prototypes = gate.fit_prototypes(
                np.zeros_like(shared["prototypes"]), (vectors * counts).T, generator
            )
            fitted = {
                "word_vectors": vectors,
                "prototypes": prototypes,
                "word_frequencies": counts / max(counts[0], 1),
            }
            return {name: tensor for name, tensor in fitted.items() if name in shared}
        if "cell_sums" in sums:
            return {"prototypes": gate.fit_prototypes(shared["prototypes"], sums["cell_sums"], generator)}
        # The gate of a network from release 0.1 has no word frequencies, and stays fixed.
        if "word_frequencies" not in shared:
            return {}
        if "word_vectors" in sums:
            return add_topics(shared, sums["word_vectors"], counts) | {
                "has_new_words": np.zeros(1, np.float32)
            }
        return {"has_new_words": np.array([len(find_new_words(shared, counts)) > 0], np.float32)}


def create_aggregator(spec: ModelSpec) -> BuiltinAggregator:
    return BuiltinAggregator(spec)
