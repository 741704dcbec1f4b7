"""The two-note rule: a term trains an expert only if it occurs in at least two of the clinic's notes.

Holders read an expert's update unmasked, and could otherwise find a word of a single note in it. The linear
layers count within one round's batch, so that a round's cost does not grow with the clinic's history.
See journal/two-note-rule.md.
"""

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import HashRows


def find_repeated_terms(terms: HashRows) -> NDArray[np.bool_]:
    """Return, for each of `terms.hashes`, whether it is the bias or occurs in at least two rows.

    Full hashes are compared, because a rare term often shares its bucket with a common one.
    """
    is_repeated = np.zeros(len(terms.hashes), bool)
    if terms.row_count:
        # Sorting hash and position as one integer is several times faster than a stable argsort.
        keys = np.sort(terms.hashes.astype(np.uint64) << 32 | np.arange(len(terms.hashes), dtype=np.uint64))
        positions, hashes = keys.astype(np.uint32), keys >> 32
        rows = np.repeat(np.arange(terms.row_count), terms.lengths)[positions]
        # The rows of equal hashes ascend, so the first differs from the last if any two differ.
        bounds = np.r_[0, np.flatnonzero(hashes[1:] != hashes[:-1]) + 1, len(keys)]
        is_repeated[positions] = np.repeat(rows[bounds[:-1]] != rows[bounds[1:] - 1], np.diff(bounds))
    is_repeated[terms.offsets[:-1]] = True
    return is_repeated


def select_terms(terms: HashRows, is_selected: NDArray[np.bool_]) -> HashRows:
    positions = np.flatnonzero(is_selected)
    return HashRows(terms.hashes[positions], np.searchsorted(positions, terms.offsets))
