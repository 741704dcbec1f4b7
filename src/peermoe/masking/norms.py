"""Checks a masked contribution's declared norm, from the sketches of any two holders.

A sketch is linear, so two shares' sketches combine to random projections of the contribution. The projection
follows from the blob's hash: the author cannot choose it, and the coordinator, which never has the blob,
learns only the norm.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Annotated, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermoe.errors import RefusalError
from peermoe.masking.contribution import FRACTION_BITS, MAX_NORM, MaskedBlob
from peermoe.masking.primitives import expand_seed
from peermoe.masking.ring import RingVector
from peermoe.masking.shares import Seeds, get_share_seeds, list_seed_indices
from peermoe.model.aggregation import SHARE_COUNT, Residues

_PROJECTION_COUNT: Final = 32
# A sketch keeps the top 16 bits of each projection.
_DROPPED_BITS: Final = 16
SKETCH_BYTES: Final = 2 * 2 * _PROJECTION_COUNT
# Values are projected in blocks of this length, which stay in the cache.
_BLOCK_LENGTH: Final = 1 << 15
# Of a product of two factors that are uniform in {-1, 0, 1}.
_ENTRY_DEVIATION: Final = 2 / 3
# In steps, the most that the dropped bits add to an estimate.
_MAX_ROUNDING_ERROR: Final = 2 ** (_DROPPED_BITS - FRACTION_BITS) / _ENTRY_DEVIATION
# An estimate rarely exceeds the norm by the first ratio, and practically never by the second.
_USUAL_RATIO, _MAX_RATIO = 1.5, 4.0
_SHARE_PAIRS: Final = [
    (get_share_seeds(index), get_share_seeds((index + 1) % SHARE_COUNT)) for index in range(SHARE_COUNT)
]

Sketch = Annotated[bytes, msgspec.Meta(max_length=SKETCH_BYTES)]


def compute_sketch(blob: MaskedBlob, share: Seeds) -> bytes:
    """Return the projections of the blob without the share's masks, and of its second mask."""
    seed_indices = next(
        pair for pair in map(list_seed_indices, range(SHARE_COUNT)) if set(pair) == share.keys()
    )
    first, second = (RingVector.create_mask(share[index], blob.shape).values for index in seed_indices)
    remainder = blob.read_vector().values
    remainder -= first
    remainder -= second
    projections = _project_vectors([remainder, second], blob.compute_projection_seed())
    return ((projections + (1 << _DROPPED_BITS - 1)) >> _DROPPED_BITS).astype("<u2").tobytes()


def estimate_norms(sketch_sets: Sequence[Mapping[int, bytes]]) -> list[float | None]:
    """Return each contribution's norm in steps, or None unless it has the sketches of two shares.

    A contribution's sketches are keyed by their seed sets.
    """
    pairs = list(map(_join_sketch_pair, sketch_sets))
    halves = np.frombuffer(b"".join(pairs), "<i2").reshape(-1, 4, _PROJECTION_COUNT)
    # The next share's second mask is the one that this share lacks. The difference wraps around.
    projections = (halves[:, 0] - halves[:, 3]).astype(np.float64)
    # In units of the lowest bit that a sketch keeps.
    deviations = np.sqrt(np.einsum("ij,ij->i", projections, projections) / _PROJECTION_COUNT)
    estimates = iter((_MAX_ROUNDING_ERROR * (deviations - 1)).tolist())
    return [next(estimates) if pair else None for pair in pairs]


def verify_norm(declared_norm: float, unit: float, estimated_steps: float) -> float:
    """Return the norm to record. Raises RefusalError if the estimate is far above `declared_norm`."""
    estimate = unit * estimated_steps
    if math.frexp(unit)[0] != 0.5:
        raise RefusalError("invalid_delta", f"the unit {unit:g} is not a power of two")
    # Projections wrap around, so an estimate far above MAX_NORM steps says nothing about the norm.
    if estimate > _MAX_RATIO * min(declared_norm, MAX_NORM * unit):
        message = f"the holders measure a norm of about {estimate:.2g}, but {declared_norm:.2g} is declared"
        raise RefusalError("invalid_delta", message)
    return max(declared_norm, estimate / _USUAL_RATIO)


def _join_sketch_pair(sketches: Mapping[int, bytes]) -> bytes:
    """Return the sketches of a share and of the next one, or nothing."""
    for seed_set, next_seed_set in _SHARE_PAIRS:
        if len(pair := sketches.get(seed_set, b"") + sketches.get(next_seed_set, b"")) == 2 * SKETCH_BYTES:
            return pair
    return b""


def _project_vectors(vectors: list[Residues], seed: bytes) -> NDArray[np.int64]:
    """Each projection is an outer product, so it needs only 2 x sqrt(length) random factors."""
    length = len(vectors[0])
    side = math.isqrt(length) + 1
    stream = np.frombuffer(expand_seed(seed, 4 * _PROJECTION_COUNT * side), "<u2")
    # NumPy vectorises the division by a constant, but not the remainder.
    factors = (stream - stream // 3 * 3).view(np.int16).reshape(2, _PROJECTION_COUNT, side) - 1
    left, block_rows = factors[0].astype(np.float64), max(_BLOCK_LENGTH // side, 1)
    products = np.zeros((len(vectors), _PROJECTION_COUNT, side))
    block = np.empty(min(block_rows, side) * side)
    for vector, product in zip(vectors, products, strict=True):
        for row in range(0, -(-length // side), block_rows):
            values = vector[row * side : (row + block_rows) * side].view(np.int32)
            row_count = -(-len(values) // side)
            block[: len(values)], block[len(values) : row_count * side] = values, 0
            # Its partial sums are integers below 2^53, so the product is exact.
            product += left[:, row : row + row_count] @ block[: row_count * side].reshape(row_count, side)
    return np.asarray(np.einsum("vps,ps->vp", products.astype(np.int64), factors[1].astype(np.int64)).ravel())
