"""A large matrix's public basis: its changes are `coordinates @ basis`. See journal/public-basis.md."""

from typing import Final

import numpy as np
from blake3 import blake3

from peermoe.model.factors import Factors, Matrix

_CONTEXT: Final = "peermoe basis 1"


def create_basis(rank: int, column_count: int, seed: int, expert: int, name: str) -> Matrix:
    """Return `min(rank, column_count)` orthogonal rows. Each column has one non-zero entry, +1 or -1.

    An element of `coordinates @ basis` is therefore one coordinate or its negation, without rounding in any
    BLAS library. At full rank the basis is a signed permutation. It depends only on the arguments.
    """
    rank = min(rank, column_count)
    hasher = blake3(f"{seed} {expert} {name}".encode(), derive_key_context=_CONTEXT)
    keys = np.frombuffer(hasher.digest(8 * column_count), "<u8")
    columns = np.argsort(keys, kind="stable")
    basis = np.zeros((rank, column_count), np.float32)
    basis[np.arange(column_count) % rank, columns] = np.where(keys[columns] & 1, 1, -1)
    return basis


def project_matrix(matrix: Matrix | Factors, basis: Matrix) -> Matrix:
    """Return the coordinates whose product with `basis` is nearest to `matrix`."""
    inverse = basis.T / np.abs(basis).sum(axis=1)
    product = matrix.left @ (matrix.right @ inverse) if isinstance(matrix, Factors) else matrix @ inverse
    return np.asarray(product, np.float32)
