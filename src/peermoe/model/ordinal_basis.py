"""The coordinates of a linear layer whose terms act along the order of the labels."""

import math

import numpy as np

from peermoe.model.factors import Factors, Matrix


class OrdinalBasis:
    """An orthonormal basis: the bias in column 0 for each label, and then one slope for each other column.

    An element of a change is one product, so it has the same bits on every machine.
    """

    def __init__(self, label_count: int, column_count: int) -> None:
        self.shape = label_count, column_count
        self.coordinate_shape = (label_count + column_count - 1,)
        positions = range(1 - label_count, label_count, 2)
        norm = math.sqrt(sum(position**2 for position in positions))
        self._direction = np.array([position / norm for position in positions], np.float32)

    def expand_coordinates(self, coordinates: Matrix) -> Matrix:
        label_count = self.shape[0]
        matrix: Matrix = self._direction[:, None] * coordinates[label_count - 1 :]
        matrix[:, 0] = coordinates[:label_count]
        return matrix

    def add_coordinates(self, coordinates: Matrix, matrix: Matrix) -> None:
        """Add the change that `coordinates` describe to `matrix`, in place."""
        matrix += self.expand_coordinates(coordinates)

    def project_matrix(self, matrix: Matrix | Factors) -> Matrix:
        """Return the coordinates whose change is nearest to `matrix`."""
        dense = matrix.left @ matrix.right if isinstance(matrix, Factors) else matrix
        return np.concatenate([dense[:, 0], (self._direction @ dense)[1:]], dtype=np.float32)
