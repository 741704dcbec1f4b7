"""Lets a clinic say which group its rare notes resemble, without disclosing a mean of fewer than three.

The matcher publishes each group's mean signature. A clinic scores them on the experts for which it has too
few notes to send a signature, and reports one sum per group. Most of a small clinic's notes are such notes.
"""

from collections.abc import Mapping
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermoe.matching.protocol import MatchReport, SignatureRequest
from peermoe.matching.signatures import SignatureTable, compute_weights
from peermoe.model.protocol import ModelSpec, Signature, Vector

# A spec's option of this name overrides the default.
_MIN_NOTE_COUNT_OPTION: Final = "min_signature_note_count"
_DEFAULT_MIN_NOTE_COUNT: Final = 3
# Longer signatures would make the profiles, which every clinic receives, too large.
_MAX_DIMENSION: Final = 16
# Pulls a group's mean to the network's, in notes.
_PRIOR_WEIGHT: Final = 10.0
_MIN_DEVIATION: Final = 0.01


def encode_profiles(table: SignatureTable, memberships: Vector) -> bytes:
    """Return float16 of shape (groups + 1, experts, dimensions): the means, then one note's deviation."""
    values, weights = table.raw_values, table.weights[:, :, None]
    if memberships.shape[1] < 2 or values.shape[2] > _MAX_DIMENSION:
        return b""
    overall = (values * weights).sum(axis=0) / (weights.sum(axis=0) + 1e-6)
    means = np.tensordot(memberships.T, values * weights, 1) + _PRIOR_WEIGHT * overall
    means /= np.tensordot(memberships.T, weights, 1) + _PRIOR_WEIGHT
    squares = (np.square(values - np.tensordot(memberships, means, 1)) * weights).sum(axis=0)
    counts = np.count_nonzero(weights, axis=0)
    # The mean over all experts stands in for an expert with few signatures.
    variances = (squares + _PRIOR_WEIGHT * squares.sum(axis=0) / counts.sum()) / (counts + _PRIOR_WEIGHT)
    deviations = np.sqrt(np.maximum(variances, 0.25 * variances.max(axis=1, keepdims=True)))
    return np.concatenate([means, [np.maximum(deviations, _MIN_DEVIATION)]]).astype("<f2").tobytes()


def create_signature_report(
    signatures: Mapping[int, Signature], request: SignatureRequest, spec: ModelSpec
) -> MatchReport:
    """Return what may leave the clinic: the requested field only, and nothing about too few notes."""
    min_count = int(spec.options.get(_MIN_NOTE_COUNT_OPTION, _DEFAULT_MIN_NOTE_COUNT))
    other_field = "proxy" if request.field == "residual" else "residual"
    usable = {expert: item for expert, item in signatures.items() if getattr(item, request.field)}
    rare = {expert: item for expert, item in usable.items() if item.note_count < min_count}
    has_scores = request.profiles and sum(item.note_count for item in rare.values()) >= min_count
    return MatchReport(
        {
            e: msgspec.structs.replace(item, **{other_field: b""})
            for e, item in usable.items()
            if e not in rare
        },
        group_scores=_score_groups(rare, request, spec.expert_count) if has_scores else [],
    )


def _score_groups(
    signatures: Mapping[int, Signature], request: SignatureRequest, expert_count: int
) -> list[float]:
    """Return each group's log-likelihood relative to the best one's."""
    blobs = b"".join(getattr(item, request.field) for item in signatures.values())
    values = np.frombuffer(blobs, "<f2").astype(np.float32).reshape(len(signatures), -1)
    # The signatures' length can change with the shared parts.
    if len(request.profiles) != 2 * (request.group_count + 1) * expert_count * values.shape[1]:
        return []
    profiles = np.frombuffer(request.profiles, "<f2").reshape(request.group_count + 1, expert_count, -1)
    *means, deviations = profiles[:, list(signatures)].astype(np.float32)
    weights = compute_weights(np.array([item.note_count for item in signatures.values()]))
    scores = -0.5 * np.square((values - means) / deviations).sum(axis=2) @ weights
    return list((scores - scores.max()).round(1).tolist())


def stack_group_scores(
    reports: Mapping[str, MatchReport], clinics: list[str], group_count: int
) -> NDArray[np.float64]:
    """Return the reported scores, of shape (clinics, groups). Absent and malformed ones are zero."""
    scores = np.zeros((len(clinics), group_count))
    for row, clinic in zip(scores, clinics, strict=True):
        if len(reports[clinic].group_scores) == group_count:
            row[:] = reports[clinic].group_scores
    return np.where(np.isfinite(scores).all(axis=1, keepdims=True), scores, 0)
