"""Turns a merge's weighted sum into a version, and later into its deferred remainder. Pure functions."""

import math
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from peermoe.blobs.blocks import get_inner_block_range
from peermoe.blobs.codec import FLOAT32, Buffer
from peermoe.blobs.directions import MatrixSum, measure_square_sums
from peermoe.blobs.float_environment import use_default_float_environment
from peermoe.blobs.package import PackageCodec
from peermoe.blobs.sections import DENSE_RANK, Matrix
from peermoe.blobs.snapshot import StoredMatrix
from peermoe.blobs.tail import encode_tail
from peermoe.blobs.update_codec import UpdateSum
from peermoe.model.protocol import Vector

# Of the squared norm of a lead's direction to the strongest one that the snapshot has dropped. The next
# snapshot would drop a weaker one again, after it has displaced new contributions in a step.
_MIN_LEAD_RATIO: Final = 2.0
# Of a tail's quantisation step to the root mean square of the merge's sum. That loses 0.06% of its norm.
_TAIL_STEP_RATIO: Final = 2.0**-9


class MergedVersion(NamedTuple):
    package: Buffer
    weights: Buffer
    digest: str
    step: Buffer
    # None under a lossless encoding.
    remainder: Buffer | None


def compute_version(
    packages: PackageCodec,
    expert: int,
    parent_version: int,
    parent_package: Buffer,
    total: UpdateSum,
    remainders: Sequence[Buffer],
    defers_remainder: bool,
    folds: bool = False,
) -> MergedVersion:
    """`remainders` are the parent's and the leads of deferred ones. Overwrites `total`.

    With `defers_remainder`, `total` may be approximate, and the remainder has only the dense values' error.
    """
    codec = packages.codec
    if packages.coordinates:
        version = packages.coordinates.advance_version(expert, parent_package, total, remainders, folds)
        return MergedVersion(*version, codec.encode_remainder(total))
    step = codec.extract_step(total, remainders, str(parent_version).encode(), defers_remainder)
    remainder = codec.encode_remainder(total)
    return MergedVersion(*packages.advance_version(expert, parent_package, step), step, remainder)


@use_default_float_environment()
def compute_deferred_remainder(
    packages: PackageCodec,
    expert: int,
    parent_package: Buffer,
    total: UpdateSum,
    remainders: Sequence[Buffer],
    package: Buffer,
    remainder: Buffer,
) -> tuple[Buffer, Buffer]:
    """Return the lead and the tail of parent + `total` + `remainders` - `package` - `remainder`.

    `total` is the exact sum, and is overwritten. `remainders` are those of the merge plus their tails.
    """
    codec = packages.codec
    parent = packages.read_contents(expert, parent_package, prefers_seed=True)
    child = packages.read_contents(expert, package)
    tail_steps = {
        name: _choose_tail_step(matrix, codec.get_matrix_sum(total, name))
        for name, matrix in codec.matrices.items()
    }
    for blob in remainders:
        codec.add_sum(total, blob)
    codec.add_sum(total, remainder, -1.0)
    dense_change = np.zeros(codec.layout.element_count, np.float32)
    child.dense.add_values(dense_change)
    parent.dense.add_values(dense_change, -1.0)
    leads, tails = {}, {}
    for name, matrix in codec.matrices.items():
        elements, stored = codec.layout.slices[name], child.matrices[name]
        values = matrix.multiply_terms(total.matrices[name])
        _add_difference(matrix, values, parent.matrices[name], stored)
        if total.is_block_used[get_inner_block_range(elements)].any():
            # The rounding error of earlier API contributions, which the merge has left out of `remainder`.
            values += total.dense[elements] - dense_change[elements]
        seed, min_square_sum = b"lead %d" % child.merge_count, _MIN_LEAD_RATIO * stored.dropped_square_sum
        leads[name] = codec.approximate_matrix(total, name, seed, min_square_sum=min_square_sum)
        codec.subtract_matrix(total, name, leads[name])
        missing = matrix.orient_values(matrix.multiply_terms(total.matrices.pop(name)))
        if tail := encode_tail(missing, tail_steps[name], (name, DENSE_RANK) not in total.rank_weights):
            tails[name] = tail
    empty = codec.create_sum()
    return codec.pack_sum(FLOAT32, empty, leads), codec.pack_sum(FLOAT32, empty, {}, tails=tails)


def _choose_tail_step(matrix: Matrix, contributed: MatrixSum) -> float:
    square_sum = math.fsum(measure_square_sums(matrix.orient_values(matrix.multiply_terms(contributed))))
    return _TAIL_STEP_RATIO * math.sqrt(square_sum / matrix.element_count)


def _add_difference(matrix: Matrix, values: Vector, parent: StoredMatrix, child: StoredMatrix) -> None:
    """Add parent - child, without multiplying a snapshot that both have."""
    if (parent.dense, parent.factors) == (child.dense, child.factors):
        parent, child = StoredMatrix(steps=parent.steps), StoredMatrix(steps=child.steps)
    # Dense values may be so much larger than `values` that adding them would round those.
    difference = np.zeros_like(values) if parent.dense else values
    parent.add_values(matrix, difference)
    child.add_values(matrix, difference, -1.0)
    if difference is not values:
        values += difference
