"""The built-in model's share of a blended prediction: its posterior mean, given the validation notes."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.protocol import Tensors, Vector

# In the shared parts and in a shared update: the log-likelihood of each of `SHARES`, less their mean.
EVIDENCE: Final = "share_evidence"
SHARES: Final = np.linspace(0.15, 0.95, 9, dtype=np.float32)
# A network with few validation notes also has too few notes for the encoder.
_LOG_PRIOR: Final = 2 * np.log(SHARES)
# Between these counts of the network's notes, the prior's exponent falls by this much, in its favour.
_PRIOR_NOTE_COUNTS: Final = (5_000, 30_000)
_MAX_EXPONENT_DECREASE: Final = 3
# A clinic's evidence is cut to this multiple of the median norm.
_CLIP_RATIO: Final = 3.0


def get_builtin_share(shared: Tensors) -> np.float32:
    log_posterior = shared[EVIDENCE] + _LOG_PRIOR
    return np.float32(np.average(SHARES, weights=np.exp(log_posterior - log_posterior.max())))


def sum_evidence(likelihoods: Vector) -> dict[str, Vector]:
    """`likelihoods` has shape (2, notes): the built-in model's and the transformer's, of the true labels."""
    sums = np.log(np.stack([SHARES, 1 - SHARES], axis=1) @ likelihoods + np.float32(1e-6)).sum(axis=1)
    return {EVIDENCE: sums - sums.mean()}


def update_evidence(previous: Vector, sums: Vector, note_count: float) -> Vector:
    """The evidence includes the prior's dependence on `note_count`, so stored versions keep their share."""
    log_prior = -np.interp(note_count, _PRIOR_NOTE_COUNTS, (0, _MAX_EXPONENT_DECREASE)) * np.log(SHARES)
    return np.asarray((previous + sums + log_prior - log_prior.mean()) / 2, np.float32)


def weigh_evidence(norms: NDArray[np.float64]) -> NDArray[np.float64]:
    """A clinic without validation notes has the norm 0, which must not lower the median."""
    limit = _CLIP_RATIO * float(np.median(norms[norms > 0])) if norms.any() else 1.0
    return limit / np.maximum(norms, limit)
