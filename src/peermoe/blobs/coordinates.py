"""An expert's change as one vector of public coordinates, and a trainer's contribution as integers.

The coordinates are orthonormal, so the vector has the norm of the change.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermoe.model.basis import Basis, count_group_sizes, get_basis
from peermoe.model.factors import Coordinates, Factors, Matrix
from peermoe.model.layout import Layout
from peermoe.model.ordinal_basis import OrdinalBasis
from peermoe.model.protocol import Change, ModelSpec, Vector
from peermoe.model.ranks import choose_ranks, find_ordinal_tensor, get_matrix_shape

Delta = Mapping[str, Change]

MAX_INTEGER_NORM: Final = 32767
# Their products with any coefficient are normal float64 values, and no sum of them overflows float32.
MIN_UNIT, MAX_UNIT = 2.0**-60, 2.0**24


class Contribution(NamedTuple):
    """The coordinates `unit * values` on the bases of `generation`."""

    expert: int
    generation: int
    # A power of two.
    unit: float
    values: NDArray[np.int16]
    # The model's exact tensors, concatenated. Their magnitudes are unrelated to those of the weights.
    buffers: Vector


class CoordinateLayout:
    """Concatenates the coordinates of an expert's tensors in name order, without exact and omitted ones."""

    def __init__(self, spec: ModelSpec, expert: int, weights: Layout, buffer_names: Collection[str]) -> None:
        self._seed, self._expert, self._weights = spec.seed, expert, weights
        self._ranks = choose_ranks(spec, expert)
        name = find_ordinal_tensor(spec, expert)
        self._ordinal_bases = {name: OrdinalBasis(*weights.shapes[name])} if name else {}
        self.shapes: dict[str, tuple[int, ...]] = {}
        self._slices: dict[str, slice] = {}
        self._gains: dict[str, Matrix | np.float32] = {}
        self.length = 0
        for name, shape in weights.shapes.items():
            if name in self._ranks:
                (axis, rank), sides = self._ranks[name], list(get_matrix_shape(shape))
                sides[axis] = min(rank, sides[axis])
                shape = tuple(sides)
            elif name in self._ordinal_bases:
                shape = self._ordinal_bases[name].coordinate_shape
            if math.prod(shape) and name not in buffer_names:
                self.shapes[name] = shape
                self._slices[name] = slice(self.length, self.length + math.prod(shape))
                self.length += math.prod(shape)

    def has_basis(self, name: str) -> bool:
        return name in self._ranks

    def find_basis(self, name: str, generation: int) -> Basis | None:
        """Return None for a tensor that is its own coordinates, or that has an `OrdinalBasis`."""
        if name not in self._ranks:
            return None
        shape, (axis, rank) = self._weights.shapes[name], self._ranks[name]
        return get_basis(shape, axis, rank, self._seed, self._expert, name, generation)

    def project_tensor(self, name: str, change: Change, generation: int) -> Vector:
        """Return the part of the vector that is nearest to `change`. Raises ValueError for a wrong shape."""
        is_projected = not isinstance(change, Coordinates)
        tensor = change.values if isinstance(change, Coordinates) else change
        expected = self._weights.shapes[name] if is_projected else self.shapes[name]
        if tensor.shape != expected:
            raise ValueError(f"tensor {name!r} has shape {tensor.shape}, expected {expected}")
        if is_projected and (basis := self._ordinal_bases.get(name) or self.find_basis(name, generation)):
            tensor = basis.project_matrix(tensor)
        return (multiply_factors(tensor) * self._compute_gains(name)).reshape(-1)

    def read_tensor(self, name: str, vector: Vector) -> Matrix:
        """Return the tensor's coordinates as its `Basis` takes them."""
        return vector[self._slices[name]].reshape(self.shapes[name]) / self._compute_gains(name)

    def add_tensor(self, name: str, vector: Vector, generation: int, tensor: Vector) -> None:
        """Add the tensor's change to the contiguous `tensor`, in place."""
        if not (coordinates := self.read_tensor(name, vector)).any():
            return
        if basis := self._ordinal_bases.get(name) or self.find_basis(name, generation):
            basis.add_coordinates(coordinates, tensor.reshape(basis.shape))
        else:
            tensor += coordinates

    def add_change(self, vector: Vector, generation: int, weights: Vector) -> None:
        """Add the change that `vector` describes to the flat `weights`, in place."""
        tensors = self._weights.split_vector(weights)
        for name in self.shapes:
            self.add_tensor(name, vector, generation, tensors[name])

    def extract_matrices(self, weights: Vector) -> Vector:
        """Move the tensors that have a basis from the flat `weights` to a new vector."""
        matrices = np.zeros_like(weights)
        for elements in (self._weights.slices[name] for name in self.shapes if name in self._ranks):
            matrices[elements], weights[elements] = weights[elements], 0
        return matrices

    def _compute_gains(self, name: str) -> Matrix | np.float32:
        """Return the lengths of the basis vectors."""
        if name not in self._ranks:
            return np.float32(1)
        if name not in self._gains:
            axis, shape = self._ranks[name][0], get_matrix_shape(self._weights.shapes[name])
            sizes = count_group_sizes(shape[axis], self.shapes[name][axis])
            self._gains[name] = np.sqrt(sizes if axis else sizes[:, None])
        return self._gains[name]


def multiply_factors(tensor: Vector | Factors) -> Vector:
    return np.asarray(tensor.left @ tensor.right if isinstance(tensor, Factors) else tensor, np.float32)


def measure_square_sum(values: NDArray[np.floating] | NDArray[np.integer]) -> float:
    return float(np.square(values, dtype=np.float64).sum())


def scale_randomly(vector: Vector, seed: bytes) -> None:
    """Multiply each element by its own uniform factor from 0 to 2, in place, which keeps zeros and the mean.

    A clinic's updates in two rounds are otherwise so alike that they cancel in the difference of two sums,
    which leaves the update of a clinic that only one sum has. See journal/bugs/sums-reveal-absent-clinic.md.
    """
    vector *= 2 * np.random.default_rng(int.from_bytes(seed, "little")).random(len(vector), np.float32)


def round_vector(vector: Vector, max_norm: int, min_unit: float) -> tuple[float, NDArray[np.int16]]:
    """Return the smallest unit at which the rounded vector's norm is at most `max_norm`, and that vector.

    The rounding is stochastic, so a tensor that is far smaller than the others keeps its mean. It is seeded
    by the values, so a repeated call returns the same result.
    """
    seed = int.from_bytes(blake3(vector.view(np.uint8).data).digest(), "little")
    thresholds = np.random.default_rng(seed).random(len(vector), np.float32)
    unit = _round_up_to_power(max(math.sqrt(measure_square_sum(vector)) / max_norm, min_unit))
    while True:
        scaled = vector / np.float32(unit)
        values = np.floor(scaled)
        values += thresholds < scaled - values
        if measure_square_sum(values) <= max_norm**2:
            return unit, values.astype(np.int16)
        unit *= 2


def choose_multipliers(
    coefficients: Sequence[float], units: Sequence[float], max_sum: int
) -> tuple[list[int], float]:
    """Return positive integers with a sum of at most `max_sum`, and the unit of the sum that they weight.

    A term's coefficient is then `multiplier * sum's unit / term's unit`, which float32 represents exactly.
    """
    if not len(units) < max_sum <= 1 << 24:
        raise ValueError(f"max_sum must be {len(units) + 1} to {1 << 24}, got {max_sum}")
    weights = [coefficient * unit for coefficient, unit in zip(coefficients, units, strict=True)]
    sum_unit = _round_up_to_power(math.fsum(weights) / (max_sum - len(weights)))
    return [max(1, round(weight / sum_unit)) for weight in weights], sum_unit


def _round_up_to_power(value: float) -> float:
    mantissa, exponent = math.frexp(value)
    return math.ldexp(1.0, exponent - (mantissa == 0.5))
