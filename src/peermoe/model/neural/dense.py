"""An expert's dense network, output x relu(hidden x input), and one clinic's step on it."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Final

import numpy as np
from numpy.typing import NDArray

from peermoe.model.basis import Basis
from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.solver import (
    compute_curvature,
    compute_probabilities,
    compute_residuals,
    solve_logistic,
)
from peermoe.model.deltas import expand_change
from peermoe.model.factors import Coordinates, FactoredMatrix
from peermoe.model.neural.product_cache import ProductCache
from peermoe.model.neural.products import compute_scales
from peermoe.model.protocol import Change, Tensors, Vector

# The activations of a block of notes stay in the cache. A block reads all weights, which as floats do not.
_BLOCK_LENGTH, _FLOAT_BLOCK_LENGTH = 24, 256
_ITERATION_COUNT: Final = 4
# The hidden layer's proximal precision relative to the output layer's, times the label count. The layer has
# no prior, so faster steps overfit noisy labels. See journal/neural-model.md.
_HIDDEN_PROXIMAL: Final = 40.0
_GROUP_POWER: Final = 0.5


def _get_scale(weights: Tensors) -> np.float32:
    """With initial weights uniform in [-1, 1), this gives the activations unit length at any width."""
    return np.float32((6 / len(weights["hidden"])) ** 0.5)


def _multiply_floats(inputs: Vector, hidden: Vector | FactoredMatrix) -> Vector:
    if not isinstance(hidden, FactoredMatrix):
        return inputs @ hidden.T
    blocks = (hidden.create_codes(rows.start, rows.stop) for rows in hidden.list_row_blocks())
    return np.hstack([inputs @ codes.astype(np.float32).T for codes in blocks]) * hidden.code_scale


def _iterate_activations(
    inputs: Vector, hidden: Vector | FactoredMatrix, cache: ProductCache | None
) -> Iterator[tuple[slice, Vector]]:
    """Yield blocks of shape (notes, units). Each row of `inputs` must be divided by its `compute_scales`."""
    multiply_initial = factors = None
    if isinstance(hidden, FactoredMatrix):
        multiply_initial, factors = hidden.multiply_initial, hidden.decode_factors and hidden.decode_factors()
    if multiply_initial and cache:
        multiply_initial = partial(cache.multiply_inputs, multiply_initial)
    length = _BLOCK_LENGTH if multiply_initial else _FLOAT_BLOCK_LENGTH
    for rows in (slice(start, start + length) for start in range(0, len(inputs), length)):
        products = (
            multiply_initial(inputs[rows]) if multiply_initial else _multiply_floats(inputs[rows], hidden)
        )
        if factors:
            products += inputs[rows] @ factors.right.T @ factors.left.T
        # A negative float is a negative integer, and NumPy's maximum of floats takes three times as long.
        np.maximum(bits := products.view(np.int32), 0, out=bits)
        yield rows, products


def compute_dense_logits(inputs: Vector, weights: Tensors, cache: ProductCache | None = None) -> Vector:
    """Return logits of shape (labels, notes). `cache` is only for training notes."""
    output, scales = weights["output"], compute_scales(inputs)
    logits = np.zeros((len(output), len(inputs)), np.float32)
    # The output of an expert that no merge has trained yet is zero.
    is_trained = output[:, 0].any() or output.any()
    for rows, activations in (
        _iterate_activations(inputs / scales, weights["hidden"], cache) if is_trained else ()
    ):
        logits[:, rows] = output @ activations.T
    return logits * (_get_scale(weights) * scales.T)


@dataclass(frozen=True)
class DenseDesign:
    # (units, notes)
    activations: Vector
    # (labels, directions)
    basis: Vector

    def multiply_weights(self, weights: Vector) -> Vector:
        return self.basis @ (weights @ self.activations)

    def multiply_residuals(self, residuals: Vector) -> Vector:
        return (self.basis.T @ residuals) @ self.activations.T


def create_zero_deltas(weights: Tensors, bases: Mapping[str, Basis]) -> dict[str, Change]:
    shapes = {
        name: bases[name].coordinate_shape if name in bases else weights[name].shape
        for name in ("hidden", "output")
    }
    return {name: Coordinates(np.zeros(shape, np.float32)) for name, shape in shapes.items()}


def _differentiate_logits(is_active: NDArray[np.bool_], output: Vector, basis: Basis | None) -> Vector:
    """Return their derivatives by the input of each group of hidden units: (groups, labels, notes)."""
    if basis is None:
        return np.asarray(output.T[:, :, None] * is_active[:, None, :], np.float32)
    signed, groups = output * basis.signs, (np.flatnonzero(basis.groups == g) for g in range(basis.rank))
    return np.stack([signed.take(units, 1) @ is_active.take(units, 0).astype(np.float32) for units in groups])


def sum_activations(
    inputs: Vector, weights: Tensors, basis: Basis | None = None, cache: ProductCache | None = None
) -> tuple[Vector, NDArray[np.bool_]]:
    """Return the activations' sums in the groups of `basis`, and the active units. Each note has a column.

    All activations of a step would take 10 MB, whose page faults cost more than their products.
    """
    unit_count, scales = len(weights["hidden"]), compute_scales(inputs)
    features = np.empty((len(inputs), basis.rank if basis else unit_count), np.float32)
    is_active = np.empty((unit_count, len(inputs)), bool)
    for rows, block in _iterate_activations(inputs / scales, weights["hidden"], cache):
        features[rows] = (basis.sum_groups(block) if basis else block) * scales[rows]
        is_active[:, rows] = (block > 0).T
    return features.T, is_active


def compute_dense_deltas(
    inputs: Vector,
    labels: Indices,
    logits: Vector,
    weights: Tensors,
    bases: Mapping[str, Basis],
    label_basis: Vector,
    prior: float,
    proximal: float,
    cache: ProductCache | None = None,
) -> dict[str, Change]:
    """Solve a proximal step on the output layer, then take one gradient step on the hidden layer.

    Both are taken in the coordinates of `bases`, which group the hidden units. `prior` and `proximal` are
    precisions per note. The output moves along the columns of `label_basis`, of shape (labels, directions).
    `logits` is updated.
    """
    scale, output = _get_scale(weights), weights["output"]
    hidden_basis, output_basis = bases.get("hidden"), bases.get("output")
    # Signed sums keep the inner products of the notes' activations on average, and so the precisions apply.
    features, is_active = sum_activations(inputs, weights, output_basis, cache)
    coordinates = output_basis.project_matrix(output) if output_basis else output
    # Prior and proximal term combine into one quadratic, centred on the decayed weights.
    decay = np.float32(prior / (3 * prior + proximal))
    logits -= decay * scale * (coordinates @ features)
    precision = np.float32(len(labels) * (3 * prior + proximal))
    step = label_basis @ solve_logistic(
        DenseDesign(features, label_basis * scale), logits, labels, precision, np.float32(0), _ITERATION_COUNT
    )
    output_delta = Coordinates(step - decay * coordinates)

    # The gradient is `gradients @ inputs`. Its length follows from a Newton line search on the linearised
    # network, which needs only the Gram matrix of the inputs and no second pass over the weights.
    output = output + expand_change(output_delta, output_basis)
    probabilities = compute_probabilities(logits)
    derivatives = _differentiate_logits(is_active, output * scale, hidden_basis)
    gradients = np.einsum("gln,ln->gn", derivatives, compute_residuals(probabilities, labels))
    changes = gradients @ (inputs @ inputs.T)
    squared_norm = float(np.vdot(changes, gradients))
    # A coordinate moves a whole group of units. Without its size in the norm, the linearisation would fail.
    group_size = len(is_active) / len(gradients)
    change = np.einsum("gln,gn->ln", derivatives, changes)
    curvature = compute_curvature(probabilities, change)
    hidden_precision = (
        _HIDDEN_PROXIMAL / len(logits) * float(precision) * float(scale**2 * np.vdot(output, output)) / 2
    )
    rate = squared_norm / (curvature + hidden_precision * group_size**_GROUP_POWER * squared_norm + 1e-30)
    logits -= rate * change
    return {"output": output_delta, "hidden": Coordinates(gradients @ inputs * np.float32(-rate))}
