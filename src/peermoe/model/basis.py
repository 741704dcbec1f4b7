"""A large matrix's public basis: its changes are `coordinates @ basis`. See journal/public-basis.md."""

import functools
from collections.abc import Iterable, Iterator, Mapping
from typing import Final

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermoe.model.factors import Factors, Matrix
from peermoe.model.ranks import get_matrix_shape

_CONTEXT: Final = "peermoe basis 1"
# Elements of a block of rows, whose temporaries stay in the L2 cache.
_BLOCK_LENGTH: Final = 1 << 16
# From here, adding each run as a slice is faster than gathering single elements.
_MIN_SLICED_RANK: Final = 256
# A basis takes 5 bytes for each index of its axis, so each of the two caches has at most 20 MB.
_MAX_SHORT_LENGTH, _MAX_LONG_LENGTH = 2048, 16384
_MAX_RETAINED_MATRIX_BYTES: Final = 2 << 20


class VersionTensors(dict[str, Matrix]):
    """A version's weights, with the generation of its bases."""

    def __init__(self, tensors: Mapping[str, Matrix], generation: int) -> None:
        super().__init__(tensors)
        self.generation = generation


def get_generation(tensors: object) -> int:
    """Return how many folds precede the version whose weights are `tensors`."""
    return getattr(tensors, "generation", 0)


def count_group_sizes(length: int, rank: int) -> Matrix:
    return (length // rank + (np.arange(rank) < length % rank)).astype(np.float32)


class Basis:
    """Divides the indices of a matrix's `axis` into `rank` groups, and gives each index a sign.

    An element of a change is one coordinate or its negation, so it has no rounding error on any machine. The
    basis vectors are orthogonal, and at full rank a signed permutation. They depend only on the arguments.
    """

    def __init__(
        self,
        shape: tuple[int, ...],
        axis: int,
        rank: int,
        seed: int,
        expert: int,
        name: str,
        generation: int = 0,
    ) -> None:
        self.shape, self.axis = get_matrix_shape(shape), axis
        length = self.shape[axis]
        self.rank = rank = min(rank, length)
        self.coordinate_shape = (self.shape[0], rank) if axis else (rank, self.shape[1])
        label = f"{seed} {expert} {name}" + (f"\0{generation}" if generation else "")
        # Each whole run of `rank` indices is rotated by its own offset, which needs no sort.
        run_count = length // rank
        content = blake3(label.encode(), derive_key_context=_CONTEXT).digest(4 * run_count + -(-length // 8))
        self._offsets = np.append(np.frombuffer(content, "<u4", run_count).astype(np.int64) % rank, 0)
        self.groups = self._rotate_runs(self._offsets).reshape(-1)[:length]
        bits = np.unpackbits(np.frombuffer(content, np.uint8, offset=4 * run_count), count=length)
        self.signs = bits.view(np.int8) * np.int8(2) - np.int8(1)
        self.counts = count_group_sizes(length, rank)
        self._matrix: Matrix | None = None

    def build_matrix(self) -> Matrix:
        """Return the basis vectors as rows, read-only. Each prediction reads those of its experts."""
        if (matrix := self._matrix) is None:
            is_member = self.groups == np.arange(self.rank, dtype=np.int32)[:, None]
            matrix = np.asarray(is_member * self.signs, np.float32)
            matrix.flags.writeable = False
            self._matrix = matrix if matrix.nbytes <= _MAX_RETAINED_MATRIX_BYTES else None
        return matrix

    def expand_coordinates(self, coordinates: Matrix) -> Matrix:
        self.add_coordinates(coordinates, matrix := np.zeros(self.shape, np.float32))
        return matrix

    def add_coordinates(self, coordinates: Matrix, matrix: Matrix) -> None:
        """Add the change that `coordinates` describe to `matrix`, in place."""
        step = max(1, _BLOCK_LENGTH // self.shape[1])
        row_blocks = [slice(start, start + step) for start in range(0, len(matrix), step)]
        for rows, change in zip(row_blocks, self.iterate_row_changes(coordinates, row_blocks), strict=True):
            matrix[rows] += change

    def iterate_row_changes(self, coordinates: Matrix, row_blocks: Iterable[slice]) -> Iterator[Matrix]:
        """Yield each block of the change that `coordinates` describe."""
        signed = np.concatenate([coordinates, -coordinates], axis=self.axis)
        indices = self.groups + np.int32(self.rank) * (self.signs < 0)
        for rows in row_blocks:
            yield signed[rows].take(indices, axis=1) if self.axis else signed.take(indices[rows], axis=0)

    def sum_groups(self, matrix: Matrix) -> Matrix:
        """Return each group's signed sum along `axis`. The other axis may have any length."""
        length, rank = len(self.groups), self.rank
        if self.axis and rank >= _MIN_SLICED_RANK:
            sums = np.zeros((len(matrix), 2 * rank), np.float32)
            for start, offset in zip(range(0, length, rank), self._offsets.tolist(), strict=False):
                run = matrix[:, start : start + rank] * self.signs[start : start + rank].astype(matrix.dtype)
                sums[:, offset : offset + run.shape[1]] += run
            return sums[:, :rank] + sums[:, rank:]
        run_starts = rank * np.arange(len(self._offsets))[:, None]
        order = (self._rotate_runs(-self._offsets % rank) + run_starts).reshape(-1)[:length]
        rows = matrix.T if self.axis else matrix
        # `take` is fast only on a C-contiguous array.
        signed = rows.take(order, axis=0) if rows.flags.c_contiguous else rows.T.take(order, axis=1).T
        signed *= self.signs[order, None].astype(signed.dtype)
        whole_length = length // rank * rank
        sums = signed[:whole_length].reshape(length // rank, rank, signed.shape[1]).sum(axis=0)
        sums[: length - whole_length] += signed[whole_length:]
        return np.ascontiguousarray(sums.T if self.axis else sums, np.float32)

    def project_matrix(self, matrix: Matrix | Factors) -> Matrix:
        """Return the coordinates whose change is nearest to `matrix`."""
        if not isinstance(matrix, Factors):
            sums = self.sum_groups(matrix.reshape(self.shape))
        elif self.axis:
            sums = matrix.left @ self.sum_groups(matrix.right)
        else:
            sums = self.sum_groups(matrix.left) @ matrix.right
        return np.asarray(sums / (self.counts if self.axis else self.counts[:, None]), np.float32)

    def _rotate_runs(self, offsets: NDArray[np.int64]) -> NDArray[np.int32]:
        """Return a row for each of `offsets`: `(arange(rank) + offset) % rank`."""
        run = np.arange(self.rank, dtype=np.int32)
        return np.lib.stride_tricks.sliding_window_view(np.concatenate([run, run]), self.rank)[offsets]


_get_short_basis, _get_long_basis = (functools.lru_cache(count)(Basis) for count in (2048, 256))


def get_basis(
    shape: tuple[int, ...], axis: int, rank: int, seed: int, expert: int, name: str, generation: int = 0
) -> Basis:
    length = get_matrix_shape(shape)[axis]
    get_cached = _get_short_basis if length <= _MAX_SHORT_LENGTH else _get_long_basis
    create = get_cached if length <= _MAX_LONG_LENGTH else Basis
    return create(shape, axis, rank, seed, expert, name, generation)


def create_basis(
    rank: int, column_count: int, seed: int, expert: int, name: str, generation: int = 0
) -> Matrix:
    """Return the `min(rank, column_count)` vectors of a basis along the columns, as rows."""
    # Not from the cache, whose matrices are read-only and stay in memory.
    return Basis((column_count,), 1, rank, seed, expert, name, generation).build_matrix().copy()


def project_matrix(matrix: Matrix | Factors, basis: Matrix) -> Matrix:
    """Return the coordinates whose product with `basis` is nearest to `matrix`."""
    inverse = basis.T / np.abs(basis).sum(axis=1)
    product = matrix.left @ (matrix.right @ inverse) if isinstance(matrix, Factors) else matrix @ inverse
    return np.asarray(product, np.float32)
