"""Chooses the experts that a clinic trains in a round."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.protocol import Vector

# Its successive multiples, modulo 1, cover the unit interval evenly.
_GOLDEN_RATIO: Final = 0.6180339887


def compute_inclusion_probabilities(
    note_counts: Indices, network_note_counts: Vector, min_note_count: int, max_expert_count: int
) -> NDArray[np.float64]:
    """Return each expert's probability of being trained. Dividing by its popularity favours rare experts."""
    is_eligible = (note_counts >= min_note_count) & (max_expert_count > 0)
    if is_eligible.sum() <= max_expert_count:
        return is_eligible.astype(np.float64)
    rates = is_eligible * note_counts / np.sqrt(network_note_counts + 1.0, dtype=np.float64)
    is_certain = np.arange(len(rates)) == GENERAL_EXPERT
    while True:
        rates[is_certain] = 0
        probabilities = np.where(is_certain, 1, rates * (max_expert_count - is_certain.sum()) / rates.sum())
        if probabilities.max() <= 1:
            return probabilities
        is_certain |= probabilities > 1


def sample_experts(probabilities: NDArray[np.float64], phase: float, round_number: int) -> list[int]:
    """Systematic sampling, with a start that moves so that every expert's rounds are evenly spaced."""
    start = (phase + round_number * _GOLDEN_RATIO) % 1
    # Rounding keeps the sum of the probabilities from exceeding the limit on experts.
    bounds = np.append(0, np.cumsum(probabilities)).round(9)
    return list(np.flatnonzero(np.diff(np.floor(bounds + start))).tolist())
