"""Makes the answer monotonic in each vital sign. See journal/note-reading.md.

A value's terms form a path from the normal range outwards. For each pair of adjacent labels, the odds of the
more urgent one become the highest that any prefix of the path gives. A further term then never makes a milder
label the most probable one, whatever its weights are.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from peermoe.model.builtin.features import HashRows, Indices, compute_offsets
from peermoe.model.protocol import Vector


class VitalSignPaths(NamedTuple):
    # One non-empty row for each path, without the bias.
    terms: HashRows
    # The note of each path.
    rows: Indices


def create_paths(paths: Sequence[tuple[int, Sequence[int]]]) -> VitalSignPaths:
    """`paths` has the note and the terms of each path."""
    hashes = np.array([term for _, terms in paths for term in terms], np.uint32)
    offsets = compute_offsets(np.array([len(terms) for _, terms in paths], np.intp))
    return VitalSignPaths(HashRows(hashes, offsets), np.array([row for row, _ in paths], np.intp))


def compute_correction(
    paths: VitalSignPaths,
    shape: tuple[int, int],
    acuity_count: int,
    compute_term_logits: Callable[[HashRows, Indices], Vector],
) -> Vector:
    """Return what to add to logits of `shape` (labels, notes), whose first `acuity_count` are acuities.

    `compute_term_logits` gets rows of one term, and the note of each.
    """
    correction, terms = np.zeros(shape, np.float32), paths.terms
    if not (acuity_count and terms.row_count):
        return correction
    single_terms = HashRows(terms.hashes, np.arange(len(terms.hashes) + 1))
    weights = compute_term_logits(single_terms, paths.rows.repeat(terms.lengths))[:acuity_count]
    # A padded matrix keeps a note's rounding independent of its batch.
    steps = np.zeros((acuity_count - 1, terms.row_count, terms.lengths.max()), np.float32)
    steps[:, np.arange(steps.shape[2]) < terms.lengths[:, None]] = weights[:-1] - weights[1:]
    odds = steps.cumsum(axis=2)
    deficits = odds.max(axis=2, initial=0) - odds[:, :, -1]
    np.add.at(correction[: acuity_count - 1].T, paths.rows, deficits[::-1].cumsum(axis=0)[::-1].T)
    return correction
