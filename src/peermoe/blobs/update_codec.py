"""Encodes a network's contributions, partial sums, steps and remainders, tensor by tensor.

Where all tensors are encoded alike, a blob is one `Encoding` or `sparse` blob; otherwise it has `sections`.
Dense values and trainers' matrices are summed and rounded separately, so that the error bound of an API
contribution does not depend on the trainers.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Final

import numpy as np

from peermoe.blobs import factors
from peermoe.blobs.blocks import BlockMask, Blocks, encode_blocks, get_block_range, get_inner_block_range
from peermoe.blobs.codec import (
    BLOCK_LENGTH,
    FLOAT32,
    LOW_RANK,
    MAX_MAGNITUDE,
    MAX_SUM_MAGNITUDE,
    Buffer,
    Encoding,
    check_magnitude,
    count_blocks,
    get_encoding,
)
from peermoe.blobs.directions import MatrixSum, Truncation, project_sum
from peermoe.blobs.factorisation import Delta
from peermoe.blobs.factors import QuantisedFactors
from peermoe.blobs.float_environment import use_default_float_environment
from peermoe.blobs.sections import (
    BASE_RANK,
    DENSE_RANK,
    FORMAT_VERSION,
    PLAIN_FORMAT_VERSION,
    SectionFormat,
    Sections,
    choose_matrices,
    encode_factors,
)
from peermoe.blobs.sparse import encode_sparse, read_sparse
from peermoe.model.factors import Factors
from peermoe.model.layout import Layout
from peermoe.model.protocol import ModelSpec, Vector

# No model's update is this large. The limit depends on nothing but the delta, so a refusal is final.
MAX_ROOT_MEAN_SQUARE: Final = 256.0

# Without a declared rank, a step has more directions than a contribution, since it sums many.
_STEP_RANK_RATIO: Final = 4
_DECLARED_STEP_TRUNCATION: Final = Truncation(0.1, 0.03)
# It drops only what the rounding of the factors has added.
_NOISE_TRUNCATION: Final = Truncation(1e-3, 1e-4)
# An exact sum travels as its terms while they take less than this many bytes for each element of the matrix.
# Whoever receives them must multiply them. In memory, terms are multiplied once they exceed the matrix.
_MAX_SENT_TERM_BYTES, _MAX_HELD_TERM_BYTES = 0.5, 4
# A shorter vector's dense blob takes under 35 kB, so its sparse form would save little.
_MIN_SPARSE_LENGTH: Final = 1 << 16

# None stands for zeros.
EncodedMatrix = QuantisedFactors | Blocks | None


@dataclass
class UpdateSum:
    """A weighted sum of contributions. Pages of `dense` that no block touches are never allocated."""

    dense: Vector
    is_block_used: BlockMask
    exact: Vector
    matrices: dict[str, MatrixSum] = field(default_factory=dict)
    # (tensor, rank) -> the total coefficient of the contributions with that rank
    rank_weights: dict[tuple[str, int], float] = field(default_factory=lambda: defaultdict(float))

    def get_rank_weights(self, name: str) -> dict[int, float]:
        return {rank: weight for (other, rank), weight in sorted(self.rank_weights.items()) if other == name}


class UpdateCodec:
    """Its methods are thread-safe, and raise ValueError for a malformed blob or a value out of range."""

    def __init__(self, spec: ModelSpec, encoding_name: str) -> None:
        self.layout = layout = Layout(spec.expert_shapes)
        self._encoding = encoding = get_encoding(encoding_name)
        self._update_rank = spec.update_rank or 0
        exact_names = () if encoding.is_lossless else sorted(spec.exact_tensors or ())
        # A network of the first 0.1.0 release has no `exact_tensors`.
        self.buffer_names = spec.exact_tensors or tuple(
            name for name in layout.shapes if name.endswith(("running_mean", "running_var"))
        )
        self._exact_layout = Layout({name: layout.shapes[name] for name in exact_names})
        shapes = {name: shape for name, shape in layout.shapes.items() if name not in exact_names}
        self.matrices = choose_matrices(shapes, bool(self._update_rank)) if encoding_name == LOW_RANK else {}
        self.format = SectionFormat(layout.element_count, self.matrices)
        self.has_matrices = bool(self.matrices)
        self.has_sections = bool(self.matrices or exact_names)
        self._allows_sparse = encoding_name == LOW_RANK and layout.element_count >= _MIN_SPARSE_LENGTH
        self.has_variable_sizes = self.has_sections or self._allows_sparse
        exact_bytes = 4 * self._exact_layout.element_count
        dense_length = layout.element_count - sum(matrix.element_count for matrix in self.matrices.values())
        rank = self._update_rank or _STEP_RANK_RATIO * BASE_RANK
        factor_bytes = sum(
            min(rank, matrix.max_rank) * factors.count_bytes_per_rank(matrix.shape)
            for matrix in self.matrices.values()
        )
        # Of a trainer's contribution or a step. It is exact unless `has_variable_sizes`.
        self.typical_size = encoding.get_size(dense_length) + exact_bytes + factor_bytes
        # Of an exact partial sum or a remainder, likewise.
        self.typical_sum_size = encoding.sum_encoding.get_size(layout.element_count) + exact_bytes
        self.typical_approximate_sum_size = (
            encoding.sum_encoding.get_size(dense_length) + exact_bytes + factor_bytes
        )
        edge_bytes = 8 * count_blocks(layout.element_count)
        self.max_size = 2 * self.typical_sum_size + edge_bytes + 4096 * (len(self.matrices) + 1)

    def encode_delta(self, delta: Mapping[str, Vector | Factors], is_dense: bool = False) -> memoryview:
        """Return a contribution. With `is_dense`, every element keeps the dense encoding's error bound."""
        self._check_shapes(delta)
        total, square_sum = self.create_sum(), 0.0
        targets = self.layout.split_vector(total.dense) | self._exact_layout.split_vector(total.exact)
        encoded: dict[str, EncodedMatrix] = {}
        for name, tensor in delta.items():
            matrix = None if is_dense else self.matrices.get(name)
            oriented = tensor if isinstance(tensor, Factors) else np.asarray(tensor, np.float32)
            if matrix and not isinstance(oriented, Factors):
                oriented = matrix.orient_values(oriented)
            elif matrix and matrix.is_transposed and isinstance(oriented, Factors):
                oriented = Factors(oriented.right.T, oriented.left.T)
            with np.errstate(over="ignore", invalid="ignore"):
                measured = Delta(oriented)
            square_sum += measured.square_sum
            if not square_sum <= self.layout.element_count * MAX_ROOT_MEAN_SQUARE**2:
                raise ValueError(
                    f"values must be finite, with a root mean square of at most {MAX_ROOT_MEAN_SQUARE:g}; "
                    f"tensor {name!r} takes it to {math.sqrt(square_sum / self.layout.element_count):g}"
                )
            if not matrix:
                targets[name][...] = _multiply_factors(tensor)
                if name not in self._exact_layout.shapes:
                    total.is_block_used[get_block_range(self.layout.slices[name])] = True
            elif measured.square_sum > 0:
                max_rank = min(self._update_rank or matrix.max_rank, matrix.max_rank)
                approximation = measured.approximate_values(max_rank, bool(self._update_rank))
                encoded[name] = approximation or encode_blocks(
                    self._encoding, _multiply_factors(tensor).ravel()
                )
        # A repeated API contribution is recognised by its digest, so its bytes are the same in every release.
        if self.has_sections:
            return self.pack_sum(self._encoding, total, encoded, is_plain=is_dense)
        if is_dense:
            return self._encoding.encode_vector(total.dense)
        return self._encode_vector(self._encoding, total.dense)

    def measure_norm(self, blob: Buffer) -> float:
        """Validate a contribution and return its L2 norm."""
        if not self.has_sections:
            if sparse := read_sparse(blob, self.layout.element_count):
                check_magnitude(sparse[1], MAX_MAGNITUDE)
                return math.sqrt(np.square(sparse[1], dtype=np.float64).sum())
            return self._encoding.measure_norm(blob, self.layout.element_count)
        sections = self.format.unpack_sections(blob)
        is_sum = sections.matrices or sections.rank_weights or sections.tails
        if is_sum or sections.factors.keys() & sections.matrix_blocks:
            raise ValueError("the blob does not have the sections of a contribution")
        square_sum = self._measure_square_sum(sections.dense, self.layout.element_count)
        square_sum += FLOAT32.measure_norm(sections.exact, self._exact_layout.element_count) ** 2
        for name, blocks in sections.matrix_blocks.items():
            square_sum += self._measure_square_sum(blocks, self.matrices[name].element_count)
        for name, encoded in sections.factors.items():
            quantised = (matrix := self.matrices[name]).view_factors(encoded)
            if quantised.rank > matrix.max_rank:
                raise ValueError(f"the blob has factors of rank {quantised.rank} for tensor {name!r}")
            square_sum += quantised.measure_square_sum(max(matrix.shape))
        return math.sqrt(max(square_sum, 0.0))

    def create_sum(self) -> UpdateSum:
        return UpdateSum(
            np.zeros(self.layout.element_count, np.float32),
            np.zeros(count_blocks(self.layout.element_count), bool),
            np.zeros(self._exact_layout.element_count, np.float32),
        )

    @use_default_float_environment()
    def add_contributions(self, total: UpdateSum, terms: Sequence[tuple[Buffer, float]]) -> None:
        """Add coefficient x contribution for each term. The bits depend only on the order of the terms."""
        for blob, coefficient in terms:
            if sections := self._add_blob(self._encoding, blob, total, coefficient):
                for name, encoded in sections.factors.items():
                    total.rank_weights[name, len(encoded.scales) // 4] += coefficient
                for name in sections.matrix_blocks:
                    total.rank_weights[name, DENSE_RANK] += coefficient

    def add_without_buffers(self, total: UpdateSum, terms: Sequence[tuple[Buffer, float]]) -> None:
        """Like `add_contributions`, but leave the tensors in `buffer_names` unchanged."""
        views = self.layout.split_vector(total.dense) | self._exact_layout.split_vector(total.exact)
        previous = {name: views[name].copy() for name in self.buffer_names}
        self.add_contributions(total, terms)
        for name, values in previous.items():
            views[name][...] = values

    @use_default_float_environment()
    def add_sum(self, total: UpdateSum, blob: Buffer, coefficient: float = 1.0) -> None:
        """Add a partial sum or a remainder."""
        if sections := self._add_blob(self._encoding.sum_encoding, blob, total, coefficient):
            for name, weights in sections.rank_weights.items():
                for rank, weight in weights.items():
                    total.rank_weights[name, rank] += coefficient * weight

    @use_default_float_environment()
    def encode_sum(self, total: UpdateSum, is_exact: bool = True) -> memoryview:
        """Without `is_exact`, a matrix may be reduced to what a step can hold."""
        sum_encoding = self._encoding.sum_encoding
        if not self.has_sections:
            return self._encode_vector(sum_encoding, total.dense)
        encoded: dict[str, EncodedMatrix] = {}
        for name, matrix_sum in total.matrices.items():
            matrix = self.matrices[name]
            step_bytes = self._choose_step_rank(total, name) * factors.count_bytes_per_rank(matrix.shape)
            max_bytes = _MAX_SENT_TERM_BYTES * matrix.element_count if is_exact else step_bytes
            if matrix_sum.dense is None and matrix_sum.count_term_bytes() <= max_bytes:
                encoded[name] = factors.stack_factors(matrix_sum.terms) if matrix_sum.terms else None
            elif is_exact:
                encoded[name] = encode_blocks(sum_encoding, matrix.multiply_terms(matrix_sum))
            else:
                encoded[name] = self.approximate_matrix(total, name, b"partial sum")
        rank_weights = {name: weights for name in self.matrices if (weights := total.get_rank_weights(name))}
        return self.pack_sum(sum_encoding, total, encoded, rank_weights=rank_weights)

    def approximate_matrix(
        self,
        total: UpdateSum,
        name: str,
        seed: bytes,
        truncation: Truncation = _NOISE_TRUNCATION,
        min_square_sum: float = 0.0,
    ) -> EncodedMatrix:
        """Return a matrix of `total` in the form of a step: dense if a contribution is, else factors."""
        matrix_sum = self.get_matrix_sum(total, name)
        if (name, DENSE_RANK) in total.rank_weights:
            return encode_blocks(self._encoding, self.matrices[name].multiply_terms(matrix_sum))
        projection = project_sum(matrix_sum, self._choose_step_rank(total, name), seed)
        indices = projection.select_directions(truncation)
        indices = indices[projection.square_sums[indices] > min_square_sum]
        return projection.quantise_directions(indices, is_packed=True)

    def subtract_matrix(self, total: UpdateSum, name: str, encoded: EncodedMatrix) -> None:
        matrix_sum = self.get_matrix_sum(total, name)
        if isinstance(encoded, Blocks):
            encoded.add_values(self.matrices[name].get_dense_values(matrix_sum), -1.0)
        elif encoded:
            matrix_sum.add_term(encoded.scale_matrix(-1.0))

    @use_default_float_environment()
    def extract_step(
        self, total: UpdateSum, remainders: Sequence[Buffer], seed: bytes, allows_snapshot: bool = False
    ) -> memoryview:
        """Return the step for `total` plus `remainders`, and leave its error in `total`."""
        is_block_contributed = total.is_block_used.copy()
        for remainder in remainders:
            self.add_sum(total, remainder)
        if not self.has_sections:
            step = self._encode_vector(self._encoding, total.dense)
            _add_vector(self._encoding, step, total.dense, -1.0)
            return step
        truncation = _DECLARED_STEP_TRUNCATION if self._update_rank else _NOISE_TRUNCATION
        encoded: dict[str, EncodedMatrix] = {}
        for name in self.matrices:
            if allows_snapshot or total.get_rank_weights(name):
                self._move_dense_remainder(total, name, is_block_contributed)
                encoded[name] = self.approximate_matrix(total, name, seed, truncation)
                if allows_snapshot:
                    # The deferred remainder accounts for the matrix's error.
                    del total.matrices[name]
                else:
                    self.subtract_matrix(total, name, encoded[name])
        total.rank_weights.clear()
        step = self.pack_sum(self._encoding, total, encoded, allows_snapshot=allows_snapshot)
        self.add_dense_sections(total, self.format.unpack_sections(step), -1.0)
        return step

    def encode_remainder(self, total: UpdateSum) -> memoryview | None:
        """Return what `extract_step` left, or None under a lossless encoding."""
        return None if self._encoding.is_lossless else self.encode_sum(total)

    @use_default_float_environment()
    def apply_update(self, vector: Vector, blob: Buffer) -> None:
        """Add a contribution or a step to `vector` in place."""
        if not self.has_sections:
            _add_vector(self._encoding, blob, vector, 1.0)
            return
        sections, slices = self.format.unpack_sections(blob), self.layout.slices
        sections.dense.add_values(vector)
        self._add_exact_tensors(vector, FLOAT32.decode_blob(sections.exact, self._exact_layout.element_count))
        for name, blocks in sections.matrix_blocks.items():
            blocks.add_values(vector[slices[name]])
        for name, encoded in sections.factors.items():
            matrix = self.matrices[name]
            factors.apply_factors(matrix.orient_values(vector[slices[name]]), [matrix.view_factors(encoded)])

    def decode_update(self, blob: Buffer) -> Vector:
        """Return a contribution or a step."""
        vector = np.zeros(self.layout.element_count, np.float32)
        self.apply_update(vector, blob)
        return vector

    @use_default_float_environment()
    def decode_sum(self, blob: Buffer) -> Vector:
        """Return a partial sum or a remainder."""
        self.add_sum(total := self.create_sum(), blob)
        for name, matrix_sum in total.matrices.items():
            total.dense[self.layout.slices[name]] += self.matrices[name].multiply_terms(matrix_sum)
        self.move_exact_tensors(total)
        return total.dense

    def move_exact_tensors(self, total: UpdateSum) -> None:
        """Move `total.exact` into `total.dense`."""
        self._add_exact_tensors(total.dense, total.exact)
        total.exact[:] = 0
        for name in self._exact_layout.shapes:
            total.is_block_used[get_block_range(self.layout.slices[name])] = True

    def add_dense_sections(self, total: UpdateSum, sections: Sections, coefficient: float) -> None:
        total.is_block_used[sections.dense.add_values(total.dense, coefficient)] = True
        if total.exact.size:
            FLOAT32.accumulate_blob(sections.exact, total.exact, coefficient)

    def get_matrix_sum(self, total: UpdateSum, name: str) -> MatrixSum:
        return total.matrices.setdefault(name, self.matrices[name].create_sum())

    def pack_sum(
        self,
        encoding: Encoding,
        total: UpdateSum,
        matrices: Mapping[str, EncodedMatrix],
        is_plain: bool = False,
        **fields: Any,
    ) -> memoryview:
        """Return a blob of `matrices` and the dense values of `total`, with further `Sections` fields."""
        dense, items = encode_blocks(encoding, total.dense, total.is_block_used), sorted(matrices.items())
        sections = Sections(
            dense.edges,
            dense.values,
            FLOAT32.encode_vector(total.exact, MAX_SUM_MAGNITUDE),
            factors={
                name: encode_factors(item) for name, item in items if isinstance(item, QuantisedFactors)
            },
            matrix_blocks={name: item for name, item in items if isinstance(item, Blocks)},
            **fields,
        )
        version = FORMAT_VERSION if self.has_matrices and not is_plain else PLAIN_FORMAT_VERSION
        return self.format.pack_sections(sections, version)

    def _encode_vector(self, encoding: Encoding, vector: Vector) -> memoryview:
        sparse = encode_sparse(vector, encoding.get_size(vector.size) // 2) if self._allows_sparse else None
        return sparse or encoding.encode_vector(vector, MAX_SUM_MAGNITUDE)

    def _check_shapes(self, delta: Mapping[str, Vector | Factors]) -> None:
        shapes = self.layout.shapes
        if delta.keys() != shapes.keys():
            raise ValueError(f"tensor names are {sorted(delta)[:20]}, expected {list(shapes)[:20]}")
        for name, tensor in delta.items():
            if tensor.shape != shapes[name]:
                raise ValueError(f"tensor {name!r} has shape {tensor.shape}, expected {shapes[name]}")

    def _measure_square_sum(self, blocks: Blocks, element_count: int) -> float:
        length = BLOCK_LENGTH * len(blocks.list_indices(element_count))
        return self._encoding.measure_norm(blocks.values, length) ** 2

    def _add_exact_tensors(self, vector: Vector, exact: Vector) -> None:
        for name, source in self._exact_layout.slices.items():
            vector[self.layout.slices[name]] += exact[source]

    def _choose_step_rank(self, total: UpdateSum, name: str) -> int:
        rank = max(_find_median_rank(total.get_rank_weights(name)), self._update_rank, BASE_RANK)
        return min(rank * (1 if self._update_rank else _STEP_RANK_RATIO), self.matrices[name].max_rank)

    def _move_dense_remainder(self, total: UpdateSum, name: str, is_block_contributed: BlockMask) -> None:
        """Otherwise the rounding error of one dense contribution would keep all later steps dense."""
        elements = self.layout.slices[name]
        first, stop, _ = get_inner_block_range(elements).indices(len(is_block_contributed))
        is_moved = total.is_block_used[first:stop] & ~is_block_contributed[first:stop]
        if is_moved.any():
            blocks = total.dense[first * BLOCK_LENGTH : stop * BLOCK_LENGTH].reshape(-1, BLOCK_LENGTH)
            values = self.matrices[name].get_dense_values(self.get_matrix_sum(total, name))
            target = values[first * BLOCK_LENGTH - elements.start :][: blocks.size]
            target.reshape(blocks.shape)[is_moved] += blocks[is_moved]
            blocks[is_moved] = 0
            total.is_block_used[first:stop] &= ~is_moved

    def _add_blob(
        self, encoding: Encoding, blob: Buffer, total: UpdateSum, coefficient: float
    ) -> Sections | None:
        if not self.has_sections:
            _add_vector(encoding, blob, total.dense, coefficient)
            return None
        sections = self.format.unpack_sections(blob)
        self.add_dense_sections(total, sections, coefficient)
        for name in sections.list_matrix_names():
            matrix, matrix_sum = self.matrices[name], self.get_matrix_sum(total, name)
            if name in sections.matrices:
                encoding.accumulate_blob(
                    sections.matrices[name], matrix.get_dense_values(matrix_sum), coefficient
                )
            if name in sections.matrix_blocks:
                sections.matrix_blocks[name].add_values(matrix.get_dense_values(matrix_sum), coefficient)
            if name in sections.tails:
                dense = matrix.orient_values(matrix.get_dense_values(matrix_sum))
                sections.tails[name].add_values(dense, coefficient)
            if name in sections.factors:
                matrix_sum.add_term(matrix.view_factors(sections.factors[name]).scale_matrix(coefficient))
                if matrix_sum.count_term_bytes() > _MAX_HELD_TERM_BYTES * matrix.element_count:
                    matrix.multiply_terms(matrix_sum)
        return sections


def _add_vector(encoding: Encoding, blob: Buffer, total: Vector, coefficient: float) -> None:
    if sparse := read_sparse(blob, total.size):
        indices, values = sparse
        total[indices] += values * np.float32(coefficient)
    else:
        encoding.accumulate_blob(blob, total, coefficient)


def _multiply_factors(tensor: Vector | Factors) -> Vector:
    return np.asarray(tensor.left @ tensor.right if isinstance(tensor, Factors) else tensor, np.float32)


def _find_median_rank(weights: Mapping[int, float]) -> int:
    ranks = sorted(weights)
    cumulative = np.cumsum([weights[rank] for rank in ranks])
    return ranks[int((cumulative >= cumulative[-1] / 2).argmax())] if ranks else 0
