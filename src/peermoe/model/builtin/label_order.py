"""Measures whether terms act monotonically on the label index, as they do on acuity."""

import functools
import math
from typing import Final

import numpy as np

from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.solver import SparseDesign
from peermoe.model.protocol import Tensors, Vector

# Below this relative variance, a direction other than the straight line is left to the biases.
_MIN_VARIANCE: Final = 0.003
# With noisy labels, complaints also differ in how widely their labels spread.
_NOISY_VARIANCE: Final = 0.04
# Priors are this strong when the labels are about as much noise as signal.
NOISY_LOG_PRIOR_SCALE: Final = 1.5
# Added to each label's share, so that the noise of a rare label is not magnified.
_SHARE_FLOOR: Final = 0.05
_POWER: Final = 10


@functools.lru_cache(maxsize=1)
def get_label_basis(label_count: int) -> Vector:
    """Return orthonormal columns over the labels: a straight line, then cosines of rising frequency.

    The constant is left out, since it does not change a softmax.
    """
    positions = (np.arange(label_count) + 0.5) / label_count
    columns = np.cos(np.pi * np.outer(positions, np.arange(label_count)))
    columns[:, 1] = positions
    return np.asarray(np.linalg.qr(columns).Q[:, 1:], np.float32)


def is_ordered(shared: Tensors) -> bool:
    return bool(shared["label_order"][0] > 0.5)


def get_noise_level(shared: Tensors) -> float:
    """Return from 0 to 1 how noisy the labels are, judged by the priors that validation notes have chosen."""
    return 1 / (1 + math.exp(NOISY_LOG_PRIOR_SCALE - shared["log_prior_scale"][0]))


def get_label_variances(shared: Tensors) -> Vector:
    """Return the relative prior variance of a term's effect along the leading columns of the label basis."""
    variance = max(1 - float(shared["label_order"][0]), _NOISY_VARIANCE * get_noise_level(shared) ** 3)
    cosine_count = len(shared["linear"]) - 2 if variance >= _MIN_VARIANCE else 0
    return np.array([1, *[variance] * cosine_count], np.float32)


def compute_scaled_basis(shared: Tensors) -> Vector:
    """Return the leading columns of the label basis, each scaled by its prior's standard deviation."""
    variances = get_label_variances(shared)
    basis: Vector = get_label_basis(len(shared["linear"]))[:, : len(variances)] * np.sqrt(variances)
    return basis


def sum_label_associations(design: SparseDesign, labels: Indices, label_count: int) -> Tensors:
    """Return one clinic's label counts, and the covariance of labels between notes that share a term."""
    indicators = (labels == np.arange(label_count)[:, None]).astype(np.float32)
    centred = indicators - indicators.mean(axis=1, keepdims=True)
    counts = design.count_columns()
    is_repeated = counts >= 2
    sums, counts = design.multiply_residuals(centred)[:, is_repeated], counts[is_repeated]
    # Subtracting what unrelated labels would give leaves an unbiased estimate.
    noise = centred @ centred.T * (np.maximum(1 - counts / len(labels), 0).sum() / len(labels))
    return {"label_counts": indicators.sum(axis=1), "label_associations": (sums / counts) @ sums.T - noise}


def measure_label_order(sums: Tensors) -> float:
    """Return how strongly to suppress effects that are not monotonic in the label index, from 0 to 1.

    This is correspondence analysis: with ordered labels, the association along the label index exceeds that
    along any other direction.
    """
    shares = np.maximum(sums["label_counts"], 0) + 1e-9
    shares /= shares.sum()
    scales = np.sqrt(shares + _SHARE_FLOOR / len(shares))
    associations = sums["label_associations"] / np.outer(scales, scales)
    indices = np.arange(len(shares))
    line = shares * (indices - shares @ indices) / scales
    line /= np.linalg.norm(line)
    projector = np.eye(len(line)) - np.outer(line, line)
    along_line = float(line @ associations @ line)
    elsewhere = max(float(np.linalg.eigvalsh(projector @ associations @ projector)[-1]), 0)
    return 1 - (elsewhere / along_line) ** _POWER if along_line > elsewhere else 0.0
