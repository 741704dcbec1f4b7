"""The head from which the general expert starts: each label's mean of the pretrained encoder's features.

It is a shared part, which is fitted once from masked sums. See journal/transformer-model.md.
"""

from typing import Final

import numpy as np

from peermoe.model.builtin.features import Indices
from peermoe.model.protocol import Shapes, Tensors, Vector

# Shared tensors
WEIGHT: Final = "initial_head_weight"
BIAS: Final = "initial_head_bias"
FEATURE_MEAN: Final = "feature_mean"
# In a shared update, for each label: the sum of the features, the sum of their mean squares, and the count.
_SUMS: Final = "feature_sums"

# The logit of a product of centred features that equals their mean squared length.
_LOGIT_SCALE: Final = 46.0
# Of a note's own label. Where the labels are far apart, larger logits would leave no gradient.
_MAX_MEAN_LOGIT: Final = 3.0
_MIN_NOTE_COUNT: Final = 2
# In notes. It pulls a rare label's mean to that of all notes.
_PRIOR_COUNT: Final = 10.0


def compute_shapes(label_count: int, width: int) -> Shapes:
    return {WEIGHT: (label_count, width), BIAS: (label_count,), FEATURE_MEAN: (width,)}


def get_update_shapes(shared: Tensors) -> Shapes:
    label_count, width = shared[WEIGHT].shape
    return {} if shared[FEATURE_MEAN].any() else {_SUMS: (label_count, width + 2)}


def sum_features(features: Vector, labels: Indices, label_count: int) -> dict[str, Vector]:
    is_member = labels == np.arange(label_count)[:, None]
    # A sum of one note would be that note's features.
    is_member &= is_member.sum(axis=1, keepdims=True) >= _MIN_NOTE_COUNT
    values = np.column_stack([features, np.square(features).mean(axis=1), np.ones(len(features))])
    return {_SUMS: (is_member @ values).astype(np.float32)}


def fit_head(sums: Tensors) -> dict[str, Vector]:
    if _SUMS not in sums or not (counts := np.maximum(sums[_SUMS][:, -1], 0)).any():
        return {}
    feature_sums, total_count = sums[_SUMS][:, :-2], counts.sum()
    mean = feature_sums.sum(axis=0) / total_count
    square_length = len(mean) * sums[_SUMS][:, -2].sum() / total_count
    # The floor exceeds the sums' rounding error, which is all the variance of identical notes.
    variance = max(square_length - mean @ mean, 0.01 * square_length)
    label_means = (feature_sums - counts[:, None] * mean) / (counts[:, None] + _PRIOR_COUNT)
    label_variance = np.square(label_means).sum(axis=1) @ counts / total_count
    weight = label_means / max(variance / _LOGIT_SCALE, label_variance / _MAX_MEAN_LOGIT)
    bias = np.log((counts + 1) / total_count) - (weight * label_means).sum(axis=1) / 2
    tensors = {WEIGHT: weight, BIAS: bias, FEATURE_MEAN: mean}
    return {name: np.asarray(tensor, np.float32) for name, tensor in tensors.items()}
