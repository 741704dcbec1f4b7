"""The clipped gradient of a private network's linear layer, and the coordinator's step from its noisy sum.

Inputs and residuals are integers, so the sum is exact and no note changes another note's term.
"""

import math
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermoe.errors import RefusalError
from peermoe.model.builtin.features import Indices
from peermoe.model.privacy import SENSITIVITY, PrivacyBudget, compute_divisor
from peermoe.model.protocol import Shapes, Tensors, UpdateSummary, Vector
from peermoe.model.transformer import initial_head
from peermoe.model.transformer.options import TERM_WEIGHTS
from peermoe.model.transformer.terms import TermDesign

# An update's only tensor: the gradient, of shape (labels, features and buckets), and then the note count.
SUMS: Final = "sums"
# A shared tensor, so that it survives a failover: each input's squared gradient, summed over the rounds.
SQUARES: Final = "gradient_squares"

# The integers that stand for an input of 1, for a residual of 1, and for one note in the count.
_INPUT_SCALE = _RESIDUAL_SCALE = _COUNT_SCALE = 128
# The margin covers the floating-point error of a norm.
_MAX_GRADIENT_NORM: Final = math.sqrt(SENSITIVITY**2 - _COUNT_SCALE**2) - 1
# The typical norms of the two parts of an input.
_FEATURE_NORM, _TERM_NORM = 0.5, 0.85
# For a divisor of 1. Times `SENSITIVITY`, it is 5% below 2^31, which leaves a margin for the noise.
_MAX_NOTE_COUNT: Final = 125_000
_LEARNING_RATE, _MOMENTUM = 0.06, 0.9
# The learning rate falls to zero over this last share of the rounds.
_ANNEALING_SHARE: Final = 0.25
# In standard deviations of the noise. An input whose gradient is not far above this takes smaller steps.
_DAMPING: Final = 5.0
# With fewer, every emergency term would count as rare for any label set.
_MIN_NOTE_COUNT: Final = 10
_FREQUENCY_TABLES: Final = ("linear_frequencies", "expert_frequencies")


class NoteBlock(NamedTuple):
    # (notes, width)
    features: NDArray[np.int8]
    # The terms, as a sparse matrix without repeated entries.
    rows: NDArray[np.int32]
    buckets: NDArray[np.int32]
    values: NDArray[np.int32]
    labels: Indices


def quantise_features(features: Vector, budget: PrivacyBudget) -> NDArray[np.int8]:
    scaled = np.nan_to_num(features * (_INPUT_SCALE * _FEATURE_NORM / budget.feature_norm))
    return np.asarray(np.rint(scaled).clip(-127, 127), np.int8)


def create_block(features: NDArray[np.int8], design: TermDesign, labels: Indices) -> NoteBlock:
    """Terms of one note that share a bucket are added first, because that raises the note's norm."""
    rows = np.arange(len(labels)).repeat(design.terms.lengths)
    keys, positions = np.unique(rows * design.bucket_count + design.buckets, return_inverse=True)
    values = np.rint(np.bincount(positions, design.values) * (_INPUT_SCALE * _TERM_NORM))
    rows, buckets, values = np.array([*np.divmod(keys, design.bucket_count), values], np.int32)
    return NoteBlock(features, rows, buckets, values, labels)


def _list_weight_scales(budget: PrivacyBudget) -> dict[str, float]:
    """Return each tensor's weight for a unit weight of the inputs. `forward.py` averages both models."""
    return {initial_head.WEIGHT: 2 * _FEATURE_NORM / budget.feature_norm, TERM_WEIGHTS: 2 * _TERM_NORM}


def sum_gradients(blocks: Sequence[NoteBlock], shared: Tensors, budget: PrivacyBudget) -> NDArray[np.int64]:
    """Return `SUMS` without noise. Each note adds a vector whose norm is below `SENSITIVITY`."""
    label_count, width = shared[initial_head.WEIGHT].shape
    # On this grid the logits are exact, whatever order a matrix product chooses for a block.
    head, terms = (
        np.rint(shared[name].astype(np.float64).reshape(label_count, -1) / scale * 2**16) / 2**16
        for name, scale in _list_weight_scales(budget).items()
    )
    gradient = np.zeros((label_count, width + terms.shape[1]))
    for block in blocks:
        features, rows, count = block.features.astype(np.float64), block.rows, len(block.labels)
        logits = head @ features.T + [np.bincount(rows, row[block.buckets] * block.values) for row in terms]
        logits = np.ascontiguousarray(logits.T) / _INPUT_SCALE
        residuals = np.nan_to_num(np.exp(logits - logits.max(axis=1, keepdims=True)))
        residuals /= np.maximum(residuals.sum(axis=1, keepdims=True), 1)
        residuals[np.arange(count), block.labels] -= 1
        square_norms = np.square(features).sum(axis=1) + np.bincount(
            rows, np.square(block.values, dtype=float)
        )
        norms = _RESIDUAL_SCALE * np.sqrt(square_norms * np.square(residuals).sum(axis=1))
        factors = _RESIDUAL_SCALE * _MAX_GRADIENT_NORM / np.maximum(norms, _MAX_GRADIENT_NORM)
        # Rounding towards zero cannot raise a norm.
        clipped = np.trunc(residuals.T * factors)
        gradient[:, :width] += clipped @ features
        gradient[:, width:] += [
            np.bincount(block.buckets, row[rows] * block.values, terms.shape[1]) for row in clipped
        ]
    return np.append(gradient, _COUNT_SCALE * sum(len(block.labels) for block in blocks)).astype(np.int64)


class PrivateAggregator:
    """RMSProp with Nesterov momentum. It reads only the noisy sum, so it spends no budget."""

    def __init__(self, budget: PrivacyBudget) -> None:
        self._budget = budget
        self._velocity = np.zeros(1)

    def get_sample_size(self, round_number: int, shared: Tensors) -> int:
        """Each clinic that is left out would lower the ratio of signal to noise."""
        return 1 << 20 if round_number <= self._budget.round_count else 0

    def get_update_shapes(self, shared: Tensors) -> Shapes:
        return {SUMS: (shared[initial_head.WEIGHT].size + shared[TERM_WEIGHTS].size + 1,)}

    def weigh_updates(
        self, round_number: int, shared: Tensors, summaries: Sequence[UpdateSummary]
    ) -> dict[str, NDArray[np.uint32]]:
        if len(summaries) < (min_count := self._budget.min_clinic_count):
            message = f"a sum of {len(summaries)} updates would lack noise; expected at least {min_count}"
            raise RefusalError("too_few_shared_updates", message)
        return {SUMS: np.ones(len(summaries), np.uint32)}

    def apply_sums(
        self, round_number: int, shared: Tensors, summaries: Sequence[UpdateSummary], sums: Tensors
    ) -> Tensors:
        budget, (label_count, width) = self._budget, shared[initial_head.WEIGHT].shape
        divisor = compute_divisor(budget)
        total, max_count = divisor * sums[SUMS].astype(np.float64), divisor * _MAX_NOTE_COUNT
        if (note_count := max(float(total[-1]) / _COUNT_SCALE, _MIN_NOTE_COUNT)) > max_count:
            message = f"the sum has about {note_count:.0f} notes; expected at most {max_count}"
            raise RefusalError("invalid_shared_sum", message)
        gradient = total[:-1].reshape(label_count, -1)
        gradient -= gradient.mean(axis=0)
        squares = shared[SQUARES] + np.square(gradient).mean(axis=0)
        gradient /= np.sqrt(squares / round_number) + _DAMPING * budget.noise_scale * math.sqrt(
            len(summaries)
        )
        self._velocity = _MOMENTUM * self._velocity + gradient
        remaining_share = 1 - (round_number - 1) / budget.round_count
        rate = _LEARNING_RATE * min(remaining_share / _ANNEALING_SHARE, 1)
        steps = np.hsplit(-rate * (gradient + _MOMENTUM * self._velocity), [width])
        # No term's frequency is known. With equal ones, the checks of negations run, and an acuity treats
        # every emergency term as rare.
        tensors = dict(shared) | {name: np.ones_like(shared[name]) for name in _FREQUENCY_TABLES}
        tensors["note_counts"] = np.full_like(shared["note_counts"], note_count)
        tensors[SQUARES] = squares.astype(np.float32)
        return tensors | {
            name: (shared[name] + scale * step.reshape(shared[name].shape)).astype(np.float32)
            for (name, scale), step in zip(_list_weight_scales(budget).items(), steps, strict=True)
        }
