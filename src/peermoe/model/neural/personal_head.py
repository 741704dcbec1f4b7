"""A clinic's private linear layer on the embedding, which also learns from the notes that the two-note rule
keeps out of the dense networks.

It is fitted only for many unordered labels. See journal/two-note-rule.md.
"""

from typing import Final

import numpy as np

from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.label_order import is_ordered
from peermoe.model.builtin.solver import solve_logistic
from peermoe.model.neural.dense import DenseDesign
from peermoe.model.neural.gate import is_centred
from peermoe.model.protocol import Tensors, Vector

# With fewer labels it gained nothing reliably, and an acuity scale is not always measured as ordered.
_MIN_LABEL_COUNT: Final = 6
# The precision grows with the squared error rate on the clinic's notes, so noisy labels are not memorised.
_MIN_PRECISION: Final = 0.02
_ERROR_PRECISION: Final = 25.0
_ITERATION_COUNT: Final = 6


def is_applicable(shared: Tensors) -> bool:
    return len(shared["linear"]) >= _MIN_LABEL_COUNT and is_centred(shared) and not is_ordered(shared)


def fit_weights(inputs: Vector, logits: Vector, labels: Indices) -> Vector:
    """Return weights of shape (labels, dimensions). Updates `logits`."""
    design = DenseDesign(inputs.T, np.eye(len(logits), dtype=np.float32))
    error_rate = float(np.mean(logits.argmax(axis=0) != labels))
    precision = np.float32(max(_MIN_PRECISION, _ERROR_PRECISION * error_rate**2))
    return solve_logistic(design, logits, labels, precision, np.float32(0), _ITERATION_COUNT)
