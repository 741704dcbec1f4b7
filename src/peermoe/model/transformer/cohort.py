"""The cohort expert: a linear head that every note reads, and that the matcher splits.

A labelling practice that spans all topics is learned here from all of a cohort's notes, while the general
expert keeps the notes of the whole network. A blend has none, since its built-in model learns practices.
"""

from typing import Final

import numpy as np

from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.protocol import Tensors, Vector
from peermoe.model.transformer import share
from peermoe.model.transformer.options import HEAD_BIAS, HEAD_WEIGHT
from peermoe.model.transformer.personal import normalise_features, solve_head

COHORT_EXPERT: Final = 1

# For features whose mean squared length is 1: over the network's notes, and per note of one step.
_PRIOR_PRECISION: Final = 4.0
_PROXIMAL_PRECISION: Final = 3e-3
_ITERATION_COUNT: Final = 5


def list_common_experts(shared: Tensors) -> tuple[int, ...]:
    """Return the experts that every note reads."""
    return (GENERAL_EXPERT,) if share.EVIDENCE in shared else (GENERAL_EXPERT, COHORT_EXPERT)


def compute_head_step(
    logits: Vector, features: Vector, labels: Indices, weights: Tensors, shared: Tensors
) -> dict[str, Vector]:
    """Return one clinic's proximal step. `logits` includes `weights`, and `features` is centred."""
    inputs, scale = normalise_features(features)
    prior = _PRIOR_PRECISION / max(float(shared["note_counts"][GENERAL_EXPERT]), len(labels))
    precision = np.float32(prior + _PROXIMAL_PRECISION)
    decay = -prior / precision * np.column_stack([weights[HEAD_WEIGHT] / scale, weights[HEAD_BIAS]])
    logits = logits + decay @ inputs
    step = decay + solve_head(inputs, logits, labels, len(labels) * precision, _ITERATION_COUNT)
    return {HEAD_WEIGHT: scale * step[:, :-1], HEAD_BIAS: step[:, -1]}
