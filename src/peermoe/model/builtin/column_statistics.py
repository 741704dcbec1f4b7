"""Fits each numeric column's network-wide quantiles from masked sums. See journal/structured-columns.md.

A sum has no median, so clinics first vote on a column's magnitude, and those near the median vote then send
quantiles. One clinic with wrong numbers therefore cannot shift the others'.
Each column has its own tensors, because a sum of fewer than three non-zero terms is never unmasked. A
non-zero tensor has a constant norm, because norms travel in clear.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.spec import QUANTILES
from peermoe.model.protocol import Shapes, Tensors, Vector

TENSOR_PREFIX: Final = "column_"
MEDIAN_INDEX: Final = QUANTILES.index(0.5)

# A column's state in the shared tensor `column_counts`. Any other value is the value count of a fit by
# release 0.1, whose weights have no terms for clinical thresholds.
UNFITTED, LOCATED, REFITTING, FITTED = range(4)

_VOTE_INTERVAL: Final = 4
# The bins of a vote, on the asinh scale on which `column_quantiles` is stored.
_BIN_CENTRES: Final = np.arange(-4, 14, 0.25)
# Bounds one clinic's influence on a quantile, on the same scale.
_MAX_DEVIATION: Final = 4.0
# The element that pads a tensor to this norm lies between 8 and 16, so its exponent is constant too.
_PADDED_NORM: Final = 15.9
# A clinic with fewer values has less weight, because its outer quantiles are biased inwards.
_FULL_WEIGHT_VALUE_COUNT: Final = 100
# Moves each quantile outwards by more than its rounding error, so that an equal value never passes it.
_MARGINS: Final = np.where(np.array(QUANTILES) < 0.5, -1e-3, 1e-3)


def get_medians(shared: Tensors) -> list[float]:
    """Return each column's median, which is 0 before its first vote."""
    return list(np.sinh(shared["column_quantiles"][:, MEDIAN_INDEX].astype(np.float64)).tolist())


def get_update_shapes(shared: Tensors) -> Shapes:
    shapes: Shapes = {}
    is_voting = shared["update_count"][0] % _VOTE_INTERVAL == 0
    for index, state in enumerate(shared.get("column_counts", ())):
        if state in (LOCATED, REFITTING) or (state == UNFITTED and is_voting):
            shapes[f"column_quantiles_{index}"] = (len(QUANTILES) + 2,)
        if is_voting:
            shapes[f"column_votes_{index}"] = (len(_BIN_CENTRES) + 1,)
    return shapes


def _get_centre(shared: Tensors, index: int) -> float:
    """Before a vote, deviations cover the values from 0 to 1,490, and so every vital sign."""
    is_unfitted = shared["column_counts"][index] == UNFITTED
    return _MAX_DEVIATION if is_unfitted else float(shared["column_quantiles"][index, MEDIAN_INDEX])


def build_tensors(
    index: int, quantiles: NDArray[np.float64], value_count: int, is_compatible: bool, shared: Tensors
) -> dict[str, Vector]:
    """Return a clinic's non-zero tensors for one column. `quantiles` are its own, in the network's unit."""
    own, network = np.arcsinh(quantiles), shared["column_quantiles"][index]
    votes = np.zeros(len(_BIN_CENTRES) + 1, np.float32)
    votes[np.abs(_BIN_CENTRES - own[MEDIAN_INDEX]).argmin()] = 1
    # The last element is a vote for or against a refit.
    votes[-1] = -1 if network[2] <= own[MEDIAN_INDEX] <= network[-3] else 1
    tensors = {f"column_votes_{index}": votes}
    if is_compatible:
        deviations = (own - _get_centre(shared, index)).clip(-_MAX_DEVIATION, _MAX_DEVIATION)
        values = np.append(deviations, 1) * min(value_count / _FULL_WEIGHT_VALUE_COUNT, 1)
        padding = math.sqrt(_PADDED_NORM**2 - values @ values)
        tensors[f"column_quantiles_{index}"] = np.append(values, padding).astype(np.float32)
    return tensors


def weigh_tensor(name: str, norms: NDArray[np.float64]) -> NDArray[np.float64]:
    """Equal weights identify no clinic. Only a faulty clinic exceeds the constant norm; it is left out."""
    max_norm = _PADDED_NORM if name.startswith("column_quantiles") else math.sqrt(2)
    return (norms < 1.001 * max_norm).astype(np.float64)


def fit_columns(shared: Tensors, sums: Tensors) -> Tensors:
    """Quantiles change only when most clinics find them wrong, because the weights depend on them."""
    if "column_counts" not in shared:
        return {}
    states, quantiles = shared["column_counts"].copy(), shared["column_quantiles"].copy()
    for index, row in enumerate(quantiles):
        total, votes = sums.get(f"column_quantiles_{index}"), sums.get(f"column_votes_{index}")
        if total is not None and total[-2] > 0:
            row[:] = np.sort(_get_centre(shared, index) + total[:-2] / total[-2]) + _MARGINS
            states[index] = FITTED
        elif votes is not None and votes.any():
            states[index] = _apply_votes(float(states[index]), row, votes)
    return {"column_counts": states, "column_quantiles": quantiles}


def _apply_votes(state: float, quantiles: Vector, votes: Vector) -> int:
    """Return the next state. `quantiles` stay in use during a refit, unless their magnitude is wrong."""
    has_quantiles = state not in (UNFITTED, LOCATED)
    if has_quantiles and votes[-1] < 0.5:
        return FITTED
    counts = np.cumsum(np.rint(votes[:-1]))
    centre = _BIN_CENTRES[np.argmax(counts >= counts[-1] / 2)]
    if has_quantiles and abs(centre - quantiles[MEDIAN_INDEX]) <= _BIN_CENTRES[1] - _BIN_CENTRES[0]:
        return REFITTING
    quantiles[:] = centre
    return LOCATED
