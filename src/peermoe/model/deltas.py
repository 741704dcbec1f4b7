"""Converts a trainer's delta to and from the coordinates of the version that it was trained on."""

import math
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from peermoe.model.basis import Basis, get_basis, get_generation
from peermoe.model.factors import Coordinates, Factors
from peermoe.model.protocol import Change, ModelSpec, Tensors, Vector
from peermoe.model.ranks import choose_ranks


def find_bases(spec: ModelSpec, expert: int, weights: Tensors) -> dict[str, Basis]:
    """Return the basis of each tensor of the version `weights` that is neither dense nor of rank 0."""
    return {
        name: get_basis(
            tuple(spec.expert_shapes[name]), axis, rank, spec.seed, expert, name, get_generation(weights)
        )
        for name, (axis, rank) in choose_ranks(spec, expert).items()
        if rank
    }


def project_delta(
    spec: ModelSpec, expert: int, weights: Tensors, delta: Mapping[str, Change]
) -> dict[str, Change]:
    """Return `delta` with each tensor that has a basis as `Coordinates`.

    A least-squares projection would divide the learning rate by the compression ratio. It is scaled up by at
    most that ratio, until it changes all rows as much as the delta changes those that it covers. See
    journal/model-coordinates.md.
    """
    projected = dict(delta)
    for name, basis in find_bases(spec, expert, weights).items():
        change = delta.get(name)
        # The codec refuses a missing or misshapen tensor.
        if (
            change is None
            or isinstance(change, Coordinates)
            or change.shape != tuple(spec.expert_shapes[name])
        ):
            continue
        with np.errstate(over="ignore", invalid="ignore"):
            coordinates = Coordinates(basis.project_matrix(change))
            if projected_square_sum := measure_square_sum(coordinates, basis):
                square_sums = _sum_squares_by_index(change, basis)
                ratio = min(square_sums.sum() / projected_square_sum, basis.counts[0])
                # The share of the axis that the change effectively covers.
                density = square_sums.sum() ** 2 / (len(square_sums) * np.square(square_sums).sum())
                coordinates.values[...] *= max(1, min(ratio, math.sqrt(ratio / density)))
        projected[name] = coordinates
    return projected


def _sum_squares_by_index(change: Vector | Factors, basis: Basis) -> NDArray[np.float64]:
    """Return the squared norm of each row of `change`, or of each column if the basis is along those."""
    if isinstance(change, Factors):
        long, short = (change.right.T, change.left.T) if basis.axis else (change.left, change.right)
        return np.asarray(np.einsum("ij,ij->i", long @ (short @ short.T), long), np.float64)
    matrix = change.reshape(basis.shape)
    return np.asarray(np.einsum("ij,ij->j" if basis.axis else "ij,ij->i", matrix, matrix), np.float64)


def measure_square_sum(change: Change, basis: Basis | None) -> float:
    """Return the squared L2 norm of the dense form of `change`."""
    if not isinstance(change, Coordinates):
        return float(np.vdot(dense := expand_change(change, None), dense))
    group_sizes = 1 if basis is None else basis.counts if basis.axis else basis.counts[:, None]
    return float(np.vdot(change.values * group_sizes, change.values))


def expand_change(change: Change, basis: Basis | None) -> Vector:
    """`basis` is that of the tensor. Only `Coordinates` need it."""
    if isinstance(change, Coordinates):
        return basis.expand_coordinates(change.values) if basis else change.values
    return change.left @ change.right if isinstance(change, Factors) else change


def expand_delta(
    spec: ModelSpec, expert: int, weights: Tensors, delta: Mapping[str, Change]
) -> dict[str, Vector]:
    """Return `delta`, which was trained on `weights`, with a dense value for every tensor."""
    bases = find_bases(spec, expert, weights)
    return {
        name: expand_change(delta[name], bases.get(name)).reshape(shape)
        if name in delta
        else np.zeros(shape, np.float32)
        for name, shape in spec.expert_shapes.items()
    }
