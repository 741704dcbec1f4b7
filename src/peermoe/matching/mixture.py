"""Finds groups of clinics with one Gaussian mixture over all experts' signatures.

One clinic's signature for one expert is too noisy to cluster, but its evidence adds up across experts.
"""

import itertools
from dataclasses import dataclass
from typing import Final

import numpy as np

from peermoe.matching.signatures import SignatureTable
from peermoe.model.protocol import Vector

_MAX_GROUP_COUNT: Final = 8
# The groups are searched among this many clinics, those with the most notes. The others then join them.
_MAX_SEARCH_CLINIC_COUNT: Final = 300
_MIN_GROUP_SIZE: Final = 2
_ITERATION_COUNT: Final = 8
# Precision of the prior that pulls a group's mean to the network's mean, in notes.
_PRIOR_WEIGHT: Final = 10.0
# Squared deviations that pull an expert's within-group variance to its total variance.
_VARIANCE_PRIOR: Final = 5.0
# Leave-one-out log-likelihood that one more group must gain: a constant, and a part per clinic.
# Pure noise gains up to about 15.
_MIN_GAIN: Final = 20.0
# Once cohorts have lasted, a dip in the evidence must not dissolve them.
_MIN_ESTABLISHED_GAIN: Final = 8.0
_MIN_GAIN_PER_CLINIC: Final = 0.05


@dataclass(frozen=True)
class _Fit:
    responsibilities: Vector
    log_likelihood: float


class Mixture:
    def __init__(self, table: SignatureTable) -> None:
        self._table = table
        self._values = table.values
        self._weights = table.weights
        self._weighted_values = (table.values * table.weights[:, :, None]).reshape(len(table.clinics), -1)
        self._squares = np.square(table.values).sum(axis=2)
        total_squares = (self._squares * table.weights).sum(axis=0)
        self._total_squares = total_squares + _VARIANCE_PRIOR
        # Each expert's effective dimension count, since whitening leaves minor components short.
        is_present = (table.weights > 0).astype(np.float32)
        self.dimensions = total_squares / np.maximum(is_present.sum(axis=0), 1)
        self._signature_dimensions = is_present * self.dimensions

    def fit_groups(self, is_established: bool) -> Vector:
        """Return each clinic's probability of each group.

        Groups are bisected while that predicts left-out clinics better.
        """
        clinic_count = len(self._weights)
        if clinic_count > _MAX_SEARCH_CLINIC_COUNT:
            rows = np.argsort(-self._weights.sum(axis=1), kind="stable")[:_MAX_SEARCH_CLINIC_COUNT]
            sample = Mixture(self._table.select_clinics(rows)).fit_groups(is_established)
            responsibilities = np.zeros((clinic_count, sample.shape[1]), np.float32)
            responsibilities[rows] = sample
            return self._refine_fit(responsibilities, 3).responsibilities
        min_gain = (
            _MIN_ESTABLISHED_GAIN if is_established else _MIN_GAIN
        ) + _MIN_GAIN_PER_CLINIC * clinic_count
        best = self._refine_fit(np.ones((clinic_count, 1), np.float32), 1)
        while best.responsibilities.shape[1] < _MAX_GROUP_COUNT:
            trials = [
                self._refine_fit(self._bisect_group(best.responsibilities, group), 2)
                for group in range(best.responsibilities.shape[1])
            ]
            trial = max(trials, key=lambda fit: fit.log_likelihood)
            trial = self._refine_fit(trial.responsibilities, _ITERATION_COUNT)
            sizes = np.bincount(trial.responsibilities.argmax(axis=1), minlength=len(trials) + 1)
            gain = trial.log_likelihood - best.log_likelihood
            if gain < min_gain or sizes.min() < _MIN_GROUP_SIZE:
                break
            best = trial
        return best.responsibilities

    def compute_group_sums(self, responsibilities: Vector) -> tuple[Vector, Vector]:
        """Return the weighted sums (groups, experts, dimensions) and total weights (groups, experts)."""
        sums = (responsibilities.T @ self._weighted_values).reshape(-1, *self._values.shape[1:])
        return sums, responsibilities.T @ self._weights

    def _refine_fit(self, responsibilities: Vector, iteration_count: int) -> _Fit:
        """Run expectation-maximisation in which each clinic is scored against the other clinics' means."""
        for _ in range(iteration_count):
            sums, totals = self.compute_group_sums(responsibilities)
            # (experts, clinics, groups): x - mean_without_x = (x - mean) x total / total_without_x
            totals = totals.T[:, None, :] + _PRIOR_WEIGHT
            means = sums.transpose(1, 2, 0) / totals
            squares, weights = self._squares.T[:, :, None], self._weights.T[:, :, None]
            distances = squares - 2 * (self._values.transpose(1, 0, 2) @ means)
            distances += np.square(means).sum(axis=1, keepdims=True)
            distances *= np.square(totals / (totals - weights * responsibilities))
            distances *= weights
            # The part of each expert's total variance that remains within the groups.
            variances = (
                (distances * responsibilities).sum(axis=(1, 2)) + _VARIANCE_PRIOR
            ) / self._total_squares
            scores = -0.5 * np.tensordot(1 / variances, distances, 1)
            scores -= 0.5 * (self._signature_dimensions @ np.log(variances))[:, None]
            scores += np.log((responsibilities.sum(axis=0) + 1e-3) / len(responsibilities))
            peaks = scores.max(axis=1, keepdims=True)
            likelihoods = np.exp(np.maximum(scores - peaks, -30))
            responsibilities = likelihoods / likelihoods.sum(axis=1, keepdims=True)
        return _Fit(responsibilities, float(peaks.sum() + np.log(likelihoods.sum(axis=1)).sum()))

    def _bisect_group(self, responsibilities: Vector, group: int) -> Vector:
        """Divide `group` along its first principal component."""
        rows = np.flatnonzero(responsibilities[:, group] > 0.5)
        sums, totals = self.compute_group_sums(responsibilities[:, [group]])
        centred = self._values[rows] - sums / (totals[:, :, None] + _PRIOR_WEIGHT)
        matrix = (centred * np.sqrt(self._weights[rows, :, None])).reshape(len(rows), sums.size)
        norms = np.square(matrix).sum(axis=1)
        scores = np.random.default_rng(group).standard_normal(len(rows), np.float32)
        for _ in range(20):
            # Half of the Gram matrix's diagonal is removed, or one large clinic would be the component.
            scores = matrix @ (scores @ matrix) - 0.5 * norms * scores
            scores /= np.linalg.norm(scores) + 1e-20
        result = np.pad(responsibilities, ((0, 0), (0, 1)))
        moved = rows[scores > 0]
        result[moved, -1], result[moved, group] = result[moved, group], 0
        return result


def partition_groups(sums: Vector, totals: Vector, thresholds: Vector) -> list[list[int]]:
    """Join the groups whose means for one expert do not differ significantly.

    `thresholds[a, b]` is the chi-square statistic below which groups a and b are joined.
    """
    parts = [[group] for group in range(len(sums))]

    def measure_separation(pair: tuple[list[int], list[int]]) -> float:
        first, second = (float(totals[part].sum()) + 1e-6 for part in pair)
        difference = sums[pair[0]].sum(axis=0) / first - sums[pair[1]].sum(axis=0) / second
        statistic = float(difference @ difference) * first * second / (first + second)
        return statistic / float(thresholds[pair[0]][:, pair[1]].mean())

    while len(parts) > 1:
        closest = min(itertools.combinations(parts, 2), key=measure_separation)
        if measure_separation(closest) >= 1:
            break
        parts.remove(closest[1])
        closest[0].extend(closest[1])
    return parts
