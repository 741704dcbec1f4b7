"""Stacks the clinics' signatures into standardised arrays."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.matching.protocol import MatchReport, SignatureField
from peermoe.model.protocol import Vector

# Clinics differ even within a group, so a signature's precision saturates near this note count.
_SATURATION_NOTE_COUNT: Final = 20
_MAX_DIMENSION: Final = 8
_MAX_DEVIATION: Final = 6.0


@dataclass(frozen=True)
class SignatureTable:
    clinics: list[str]
    # (clinics, experts, dimensions), centred, with variance 1 / weight
    values: Vector
    # (clinics, experts), zero where a clinic has no signature
    weights: Vector
    # `values` as the clinics reported them
    raw_values: Vector

    def select_clinics(self, rows: NDArray[np.intp]) -> "SignatureTable":
        clinics = [self.clinics[row] for row in rows.tolist()]
        return SignatureTable(clinics, self.values[rows], self.weights[rows], self.raw_values[rows])


def compute_weights(note_counts: NDArray[np.intp]) -> NDArray[np.float64]:
    """Return the precision of signatures, in notes."""
    return 1 / (1 / note_counts + 1 / _SATURATION_NOTE_COUNT)


def stack_signatures(
    reports: Mapping[str, MatchReport], field: SignatureField, expert_count: int
) -> SignatureTable | None:
    """Ignores malformed signatures. Returns None if no valid one remains."""
    clinics = sorted(clinic for clinic, report in reports.items() if report.signatures or report.group_scores)
    entries = [
        (row, expert, min(signature.note_count, 1 << 20), getattr(signature, field))
        for row, clinic in enumerate(clinics)
        for expert, signature in reports[clinic].signatures.items()
        if 0 <= expert < expert_count and signature.note_count > 0
    ]
    sizes = Counter(len(entry[3]) for entry in entries if entry[3] and len(entry[3]) % 2 == 0)
    if not sizes:
        return None
    size = sizes.most_common(1)[0][0]
    rows, experts, counts, blobs = zip(*(entry for entry in entries if len(entry[3]) == size), strict=True)
    vectors = np.frombuffer(b"".join(blobs), "<f2").reshape(len(blobs), -1).astype(np.float32)
    is_finite = np.isfinite(np.abs(vectors).max(axis=1))
    # Residuals and proxies are means of vectors no longer than the square root of 2.
    vectors = np.where(is_finite[:, None], vectors, 0).clip(-2, 2)
    weights = np.zeros((len(clinics), expert_count), np.float32)
    weights[rows, experts] = is_finite * compute_weights(np.array(counts))
    values = np.zeros((*weights.shape, vectors.shape[1]), np.float32)
    values[rows, experts] = vectors
    return SignatureTable(clinics, _whiten_values(values, weights), weights, values)


def _whiten_values(values: Vector, weights: Vector) -> Vector:
    """Centre each expert's values and keep their leading principal components."""
    dimension = min(values.shape[2], _MAX_DIMENSION)
    result = np.zeros((*weights.shape, dimension), np.float32)
    for expert in np.flatnonzero(np.count_nonzero(weights, axis=0) > 1):
        rows = np.flatnonzero(weights[:, expert])
        roots = np.sqrt(weights[rows, expert, None])
        centred = values[rows, expert] - np.average(values[rows, expert], 0, weights[rows, expert])
        scaled = centred * roots
        variances, axes = np.linalg.eigh(scaled.T @ scaled / (len(rows) - 1))
        # The floor keeps components that hardly vary, such as a label that never occurs, from counting.
        deviations = np.sqrt(np.maximum(variances[-dimension:], 0.25 * variances[-1] + 1e-9))
        standardised = scaled @ axes[:, -dimension:] / deviations
        result[rows, expert] = standardised.clip(-_MAX_DEVIATION, _MAX_DEVIATION) / roots
    return result
