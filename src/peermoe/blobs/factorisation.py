"""Approximates a trainer's delta by factors. An author stores its bytes, so this need not be reproducible."""

from typing import Final

import numpy as np

from peermoe.blobs.directions import Truncation
from peermoe.blobs.factors import QuantisedFactors, quantise_factors
from peermoe.blobs.sections import BASE_RANK
from peermoe.model.factors import Factors
from peermoe.model.protocol import Vector

_POWER_ITERATION_COUNT: Final = 2
_OVERSAMPLING: Final = 8
# Without a declared rank, a contribution's rank doubles until it keeps this share of the squared norm.
_MIN_KEPT_SHARE: Final = 0.95
# The iteration underestimates a direction's squared norm by less than this factor.
_ESTIMATE_MARGIN: Final = 1.5
_ADAPTIVE_TRUNCATION: Final = Truncation(0.005, 0.005)
# It drops none of 16 equally strong directions.
_DECLARED_TRUNCATION: Final = Truncation(0.1, 0.03)


class Delta:
    """A tensor of a delta. A matrix must have its shorter side first."""

    def __init__(self, delta: Vector | Factors) -> None:
        self._delta = delta
        if isinstance(delta, Factors):
            self._long_gram = (delta.right @ delta.right.T).astype(np.float64)
            self.square_sum = float(((delta.left.T @ delta.left) * self._long_gram).sum())
        else:
            flat = delta.ravel("K")
            self.square_sum = float(flat @ flat)

    def approximate_values(self, max_rank: int, is_declared: bool) -> QuantisedFactors | None:
        """Unless `max_rank` is declared, return the lowest rank that keeps most of the delta, or None."""
        rank = max_rank if is_declared else BASE_RANK
        while rank <= max_rank:
            basis, long = self._find_directions(rank)
            square_sums = np.einsum("ij,ij->i", long, long).astype(np.float64)
            missing_sum = _MIN_KEPT_SHARE * self.square_sum - square_sums.sum()
            if is_declared or missing_sum <= 0:
                truncation = _DECLARED_TRUNCATION if is_declared else _ADAPTIVE_TRUNCATION
                indices = truncation.select_directions(square_sums, self.square_sum, self.square_sum)
                count = max(len(indices), 1)
                quantised = quantise_factors(basis[:count].astype(np.float64), long[:count], is_packed=True)
                # A projection is shorter than the delta, which would act as a lower learning rate.
                kept_sum = max(quantised.measure_square_sum(long.shape[1]), self.square_sum / 2)
                return quantised.scale_matrix(self.square_sum / kept_sum)
            # No further direction is stronger than the weakest one found, so some ranks cannot suffice.
            found_count, rank = rank, 2 * rank
            while (
                rank <= max_rank and (rank - found_count) * _ESTIMATE_MARGIN * square_sums[-1] < missing_sum
            ):
                rank *= 2
        return None

    def _find_directions(self, rank: int) -> tuple[Vector, Vector]:
        if not isinstance(self._delta, Factors):
            return _find_directions(self._delta, rank)
        # The iteration needs only the Gram matrix of the long factor, which is then read once more.
        left = self._delta.left.astype(np.float64)
        basis = np.random.default_rng(0).standard_normal(
            (len(left), min(rank + _OVERSAMPLING, left.shape[1]))
        )
        for _ in range(_POWER_ITERATION_COUNT):
            basis = np.linalg.qr(left @ (self._long_gram @ (left.T @ basis)))[0]
        mixing = basis.T @ left
        rotation = np.linalg.eigh(mixing @ self._long_gram @ mixing.T)[1].T[::-1][:rank]
        return (rotation @ basis.T).astype(np.float32), (rotation @ mixing).astype(
            np.float32
        ) @ self._delta.right


def _find_directions(matrix: Vector, rank: int) -> tuple[Vector, Vector]:
    """Return an orthonormal basis of about the `rank` strongest directions, and `basis @ matrix`."""
    sample_count = rank + _OVERSAMPLING
    if len(matrix) <= 6 * sample_count:
        # The Gram matrix costs less than the passes of the iteration.
        basis = np.linalg.eigh((matrix @ matrix.T).astype(np.float64))[1].T[::-1][:rank].astype(np.float32)
        return basis, basis @ matrix
    sample = np.random.default_rng(0).standard_normal((sample_count, matrix.shape[1]), np.float32)
    for _ in range(_POWER_ITERATION_COUNT):
        basis = np.linalg.qr(matrix @ sample.T)[0].T
        sample = basis @ matrix
    rotation, long = _find_directions(sample, rank)
    return rotation @ basis, long
