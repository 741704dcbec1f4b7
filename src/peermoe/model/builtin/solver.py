"""Regularised multinomial logistic regression by nonlinear conjugate gradients.

Logits have shape (labels, notes) and weights (labels, columns), so that the long axis is contiguous.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Final, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.features import Indices
from peermoe.model.protocol import Vector

Float = TypeVar("Float", bound=np.floating)

# The line search trusts its quadratic model up to this root-mean-square change of a logit.
_MAX_LOGIT_STEP: Final = 1.5
# Up to here, one call for all labels is faster than one for each.
_MAX_GATHERED_COLUMN_COUNT: Final = 512
# A note of 110 words has this many entries in three layers.
_MAX_SHORT_ROW_LENGTH: Final = 1000


class Design(Protocol):
    """A linear map from weights to logits."""

    def multiply_weights(self, weights: Vector) -> Vector: ...

    def multiply_residuals(self, residuals: Vector) -> Vector: ...


@dataclass(frozen=True)
class SparseDesign:
    """A matrix of ones, or of `signs`, in compressed sparse row form. No row may be empty."""

    columns: Indices
    offsets: Indices
    column_count: int
    signs: Vector | None = None

    def _apply_signs(self, entries: NDArray[Float]) -> NDArray[Float]:
        return entries if self.signs is None else np.multiply(entries, self.signs, out=entries)

    def multiply_weights(self, weights: Vector) -> Vector:
        logits = np.empty((len(weights), len(self.offsets) - 1), np.float32)
        if len(self.columns) <= _MAX_GATHERED_COLUMN_COUNT:
            entries = self._apply_signs(weights.take(self.columns, axis=1, mode="clip"))
            np.add.reduceat(entries, self.offsets[:-1], axis=1, out=logits)
            return logits
        for label_weights, label_logits in zip(weights, logits, strict=True):
            entries = self._apply_signs(label_weights.take(self.columns, mode="clip"))
            np.add.reduceat(entries, self.offsets[:-1], out=label_logits)
        return logits

    def multiply_residuals(self, residuals: Vector) -> Vector:
        lengths = np.diff(self.offsets)
        gradient = np.empty((len(residuals), self.column_count), np.float32)
        for label_residuals, label_gradient in zip(residuals.astype(np.float64), gradient, strict=True):
            entries = self._apply_signs(label_residuals.repeat(lengths))
            label_gradient[:] = np.bincount(self.columns, entries, self.column_count)
        return gradient

    def count_columns(self) -> Vector:
        return np.bincount(self.columns, minlength=self.column_count).astype(np.float32)

    def estimate_square_sums(self) -> Vector:
        """Return each column's squared norm. Short rows repeat few columns, so counts approximate it."""
        if len(self.columns) <= _MAX_SHORT_ROW_LENGTH * (len(self.offsets) - 1):
            return self.count_columns()
        square_sums = np.zeros(self.column_count, np.float32)
        for row in np.split(self.columns, self.offsets[1:-1]):
            columns, counts = np.unique(row.astype(np.int32), return_counts=True)
            square_sums[columns] += np.square(counts)
        return square_sums


@dataclass(frozen=True)
class BlockDesign:
    """A sum of designs, each with its weights along some orthonormal label directions, in one flat vector."""

    # Each design, and its directions of shape (labels, directions).
    blocks: Sequence[tuple[SparseDesign, Vector]]

    def join_blocks(self, parts: Sequence[Vector]) -> Vector:
        return np.concatenate([part.reshape(-1) for part in parts])

    def split_blocks(self, weights: Vector) -> list[Vector]:
        """Return each block's weights, of shape (directions, columns)."""
        parts, start = [], 0
        for design, basis in self.blocks:
            stop = start + basis.shape[1] * design.column_count
            parts.append(weights[start:stop].reshape(basis.shape[1], design.column_count))
            start = stop
        return parts

    def multiply_weights(self, weights: Vector) -> Vector:
        parts = zip(self.blocks, self.split_blocks(weights), strict=True)
        return np.asarray(sum(basis @ design.multiply_weights(part) for (design, basis), part in parts))

    def multiply_residuals(self, residuals: Vector) -> Vector:
        return self.join_blocks(
            [design.multiply_residuals(basis.T @ residuals) for design, basis in self.blocks]
        )


def compact_design(design: SparseDesign) -> tuple[SparseDesign, Indices]:
    """Drop the empty columns. Return the result and the original index of each remaining column."""
    is_used = np.zeros(design.column_count, bool)
    is_used[design.columns] = True
    used = np.flatnonzero(is_used)
    compact_indices = np.empty(design.column_count, np.intp)
    compact_indices[used] = np.arange(len(used))
    return SparseDesign(compact_indices[design.columns], design.offsets, len(used)), used


def compute_probabilities(logits: Vector) -> Vector:
    probabilities: Vector = np.exp(logits - logits.max(axis=0))
    probabilities /= probabilities.sum(axis=0)
    return probabilities


def compute_residuals(probabilities: Vector, labels: Indices) -> Vector:
    residuals = probabilities.copy()
    residuals[labels, np.arange(len(labels))] -= 1
    return residuals


def compute_curvature(probabilities: Vector, change: Vector) -> float:
    """Return the second derivative of the summed loss along `change` of the logits."""
    return float((probabilities * np.square(change - (probabilities * change).sum(axis=0))).sum())


def compute_losses(logits: Vector, labels: Indices) -> Vector:
    centred = logits - logits.max(axis=0)
    losses: Vector = np.log(np.exp(centred).sum(axis=0)) - centred[labels, np.arange(len(labels))]
    return losses


def solve_logistic(
    design: Design,
    logits: Vector,
    labels: Indices,
    precisions: Vector | np.float32,
    curvatures: Vector | np.float32,
    iteration_count: int,
) -> Vector:
    """Minimise sum(loss(logits + design x delta)) + sum(precisions x delta^2) / 2 over delta.

    `curvatures` estimates the diagonal of the loss's Hessian, for preconditioning. `logits` is updated.
    """
    inverse_diagonal = 1 / (precisions + curvatures)
    probabilities = compute_probabilities(logits)
    gradient = design.multiply_residuals(compute_residuals(probabilities, labels))
    delta = np.zeros_like(gradient)
    preconditioned = gradient * inverse_diagonal
    direction = -preconditioned
    for iteration in range(1, iteration_count + 1):
        change = design.multiply_weights(direction)
        curvature = compute_curvature(probabilities, change) + float(
            np.vdot(direction * precisions, direction)
        )
        if not curvature > 1e-20:
            break
        limit = _MAX_LOGIT_STEP / max(float(np.sqrt(np.square(change).mean())), 1e-20)
        step = min(max(-float(np.vdot(gradient, direction)) / curvature, -limit), limit)
        delta += step * direction
        logits += step * change
        if iteration == iteration_count:
            break
        previous_norm = float(np.vdot(gradient, preconditioned))
        probabilities = compute_probabilities(logits)
        gradient = design.multiply_residuals(compute_residuals(probabilities, labels))
        gradient += precisions * delta
        overlap = float(np.vdot(gradient, preconditioned))
        preconditioned = gradient * inverse_diagonal
        # Polak-Ribiere, restarted when the coefficient is negative.
        direction *= max(0.0, float(np.vdot(gradient, preconditioned)) - overlap) / max(previous_norm, 1e-20)
        direction -= preconditioned
    return delta
