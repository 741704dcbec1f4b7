"""An expert's dense network, output x relu(hidden x input), and one clinic's step on it."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Final

import numpy as np

from peermoe.model.basis import Basis
from peermoe.model.builtin.features import Indices
from peermoe.model.builtin.solver import (
    compute_curvature,
    compute_probabilities,
    compute_residuals,
    solve_logistic,
)
from peermoe.model.deltas import expand_change
from peermoe.model.factors import Coordinates, FactoredMatrix, iterate_products
from peermoe.model.protocol import Change, Tensors, Vector

# Hidden units per product. For few notes, small blocks use a BLAS kernel that does not repack the weights.
_SMALL_BLOCK_LENGTH, _LARGE_BLOCK_LENGTH, _MAX_SMALL_NOTE_COUNT = 256, 2048, 8
_ITERATION_COUNT: Final = 4
# The hidden layer's proximal precision relative to the output layer's, times the label count. The layer has
# no prior, so faster steps overfit noisy labels. See journal/neural-model.md.
_HIDDEN_PROXIMAL: Final = 40.0
_GROUP_POWER: Final = 0.5


def _get_scale(weights: Tensors) -> np.float32:
    """With initial weights uniform in [-1, 1), this gives the activations unit length at any width."""
    return np.float32((6 / len(weights["hidden"])) ** 0.5)


def compute_dense_logits(inputs: Vector, weights: Tensors) -> Vector:
    """Return logits of shape (labels, notes)."""
    hidden, output = weights["hidden"], weights["output"]
    logits = np.zeros((len(output), len(inputs)), np.float32)
    if not output.any():
        # An expert that no merge has trained yet.
        return logits
    small_length = len(hidden) if isinstance(hidden, FactoredMatrix) else _SMALL_BLOCK_LENGTH
    unit_count = small_length if len(inputs) <= _MAX_SMALL_NOTE_COUNT else _LARGE_BLOCK_LENGTH
    for units, activations in iterate_products(hidden, np.ascontiguousarray(inputs.T), unit_count):
        logits += output[:, units] @ np.maximum(activations, 0, out=activations)
    return logits * _get_scale(weights)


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


def _sum_units(values: Vector, basis: Basis | None) -> Vector:
    """Return the signed sums of the rows of `values`, which are hidden units, in each group of `basis`."""
    if basis is None:
        return values
    return basis.sum_groups(values.T).T if basis.axis else basis.sum_groups(values)


def compute_activations(inputs: Vector, weights: Tensors) -> Vector:
    """Return the hidden layer's output, of shape (units, notes)."""
    activations = np.empty((len(weights["hidden"]), len(inputs)), np.float32)
    for units, products in iterate_products(weights["hidden"], inputs.T, _LARGE_BLOCK_LENGTH):
        np.maximum(products, 0, out=activations[units])
    return activations


def compute_dense_deltas(
    inputs: Vector,
    activations: Vector,
    labels: Indices,
    logits: Vector,
    weights: Tensors,
    bases: Mapping[str, Basis],
    label_basis: Vector,
    prior: float,
    proximal: float,
) -> dict[str, Change]:
    """Solve a proximal step on the output layer, then take one gradient step on the hidden layer.

    Both are taken in the coordinates of `bases`, which group the hidden units. `prior` and `proximal` are
    precisions per note. The output moves along the columns of `label_basis`, of shape (labels, directions).
    `logits` is updated, and `activations` overwritten.
    """
    scale, output = _get_scale(weights), weights["output"]
    hidden_basis, output_basis = bases.get("hidden"), bases.get("output")
    # Signed sums keep the inner products of the notes' activations on average, and so the precisions apply.
    features = _sum_units(activations, output_basis)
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
    is_active = activations > 0
    gradients = np.matmul(output.T * scale, compute_residuals(probabilities, labels), out=activations)
    gradients *= is_active
    gradients = _sum_units(gradients, hidden_basis)
    changes = gradients @ (inputs @ inputs.T)
    squared_norm = float(np.vdot(changes, gradients))
    # A coordinate moves a whole group of units. Without its size in the norm, the linearisation would fail.
    group_size = len(is_active) / len(gradients)
    if hidden_basis:
        changes = np.vstack([changes, -changes])[
            hidden_basis.groups + hidden_basis.rank * (hidden_basis.signs < 0)
        ]
    changes *= is_active
    change = scale * (output @ changes)
    curvature = compute_curvature(probabilities, change)
    hidden_precision = (
        _HIDDEN_PROXIMAL / len(logits) * float(precision) * float(scale**2 * np.vdot(output, output)) / 2
    )
    rate = squared_norm / (curvature + hidden_precision * group_size**_GROUP_POWER * squared_norm + 1e-30)
    logits -= rate * change
    return {"output": output_delta, "hidden": Coordinates(gradients @ inputs * np.float32(-rate))}
