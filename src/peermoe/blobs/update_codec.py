"""Encodes a network's contributions, partial sums, steps and remainders, tensor by tensor.

Where all tensors are encoded alike, a blob is one `Encoding` blob; otherwise it has `sections`. Dense values
and low-rank factors are summed and rounded separately, each with its own remainder, so that the error bound
of a dense contribution does not depend on the low-rank ones.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Final

import numpy as np

from peermoe.blobs import factors
from peermoe.blobs.codec import (
    BLOCK_LENGTH,
    LOW_RANK,
    MAX_SUM_MAGNITUDE,
    Buffer,
    Encoding,
    get_encoding,
)
from peermoe.blobs.factors import BASE_RANK, QuantisedFactors
from peermoe.blobs.float_environment import use_default_float_environment
from peermoe.blobs.sections import (
    FLOAT32,
    MAX_RANK,
    BlockMask,
    SectionFormat,
    Sections,
    add_blocks,
    choose_matrix,
    has_values,
)
from peermoe.model.factors import Factors
from peermoe.model.layout import Layout
from peermoe.model.protocol import ModelSpec, Vector

# No model's update is this large. The limit depends on nothing but the delta, so a refusal is final.
MAX_ROOT_MEAN_SQUARE: Final = 256.0

# Without a declared rank, a step has more directions than a contribution, since it sums many.
_STEP_RANK_RATIO: Final = 4


@dataclass
class UpdateSum:
    """A weighted sum of contributions. Pages of `dense` that no block touches are never allocated."""

    dense: Vector
    is_block_used: BlockMask
    exact: Vector
    matrices: dict[str, Vector] = field(default_factory=dict)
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
        self._exact_layout = Layout({name: layout.shapes[name] for name in exact_names})
        self._matrices = {
            name: matrix
            for name, shape in layout.shapes.items()
            if encoding_name == LOW_RANK and name not in exact_names and (matrix := choose_matrix(shape))
        }
        self._format = SectionFormat(layout.element_count, self._matrices)
        self.has_matrices = bool(self._matrices)
        self.has_sections = bool(self._matrices or exact_names)
        exact_bytes = 4 * self._exact_layout.element_count
        matrix_length = sum(math.prod(matrix.shape) for matrix in self._matrices.values())
        rank = self._update_rank or _STEP_RANK_RATIO * BASE_RANK
        # Of a trainer's contribution or a step. It is exact unless `has_sections`.
        self.typical_size = (
            encoding.get_size(layout.element_count - matrix_length)
            + exact_bytes
            + sum(
                min(rank, matrix.max_rank) * factors.count_bytes_per_rank(matrix.shape)
                for matrix in self._matrices.values()
            )
        )
        # Of a partial sum or a remainder, likewise.
        self.typical_sum_size = encoding.sum_encoding.get_size(layout.element_count) + exact_bytes
        self.max_size = (
            2 * self.typical_sum_size + 4 * self._format.block_count + 4096 * (len(self._matrices) + 1)
        )

    def encode_delta(self, delta: Mapping[str, Vector | Factors], is_dense: bool = False) -> memoryview:
        """Return a contribution. With `is_dense`, every element keeps the dense encoding's error bound."""
        self._check_shapes(delta)
        encoded: dict[str, QuantisedFactors] = {}
        vector = np.zeros(self.layout.element_count, np.float32)
        exact = np.empty(self._exact_layout.element_count, np.float32)
        targets = self.layout.split_vector(vector) | self._exact_layout.split_vector(exact)
        is_block_used = np.zeros(self._format.block_count, bool)
        square_sum = 0.0
        for name, tensor in delta.items():
            square_sum += _measure_square_sum(tensor)
            if not square_sum <= self.layout.element_count * MAX_ROOT_MEAN_SQUARE**2:
                raise ValueError(
                    f"values must be finite, with a root mean square of at most {MAX_ROOT_MEAN_SQUARE:g}; "
                    f"tensor {name!r} takes it to {math.sqrt(square_sum / self.layout.element_count):g}"
                )
            if not is_dense and (approximation := self._approximate_tensor(name, tensor)):
                if approximation.rank:
                    encoded[name] = approximation
                continue
            targets[name][...] = tensor.left @ tensor.right if isinstance(tensor, Factors) else tensor
            if name not in self._exact_layout.shapes:
                elements = self.layout.slices[name]
                is_block_used[elements.start // BLOCK_LENGTH : -(-elements.stop // BLOCK_LENGTH)] = True
        if not self.has_sections:
            return self._encoding.encode_vector(vector)
        return self._format.pack_sections(self._encoding, vector, is_block_used, exact, encoded)

    def measure_norm(self, blob: Buffer) -> float:
        """Validate a contribution and return its L2 norm."""
        element_count = self.layout.element_count
        if not self.has_sections:
            return self._encoding.measure_norm(blob, element_count)
        sections = self._format.unpack_sections(blob)
        if sections.matrices or sections.rank_weights:
            raise ValueError("the blob does not have the sections of a contribution")
        block_length = BLOCK_LENGTH * len(self._format.list_blocks(sections))
        square_sum = self._encoding.measure_norm(sections.blocks, block_length) ** 2
        square_sum += FLOAT32.measure_norm(sections.exact, self._exact_layout.element_count) ** 2
        for name, quantised in self._format.view_factors(sections).items():
            square_sum += quantised.measure_square_sum(max(self._matrices[name].shape))
        return math.sqrt(max(square_sum, 0.0))

    def create_sum(self) -> UpdateSum:
        return UpdateSum(
            np.zeros(self.layout.element_count, np.float32),
            np.zeros(self._format.block_count, bool),
            np.zeros(self._exact_layout.element_count, np.float32),
        )

    @use_default_float_environment()
    def add_contributions(self, total: UpdateSum, terms: Sequence[tuple[Buffer, float]]) -> None:
        """Add coefficient x contribution for each term. The bits depend on how terms are grouped in calls."""
        factor_terms = defaultdict(list)
        for blob, coefficient in terms:
            sections = self._add_dense_sections(self._encoding, blob, total, coefficient)
            for name, quantised in self._format.view_factors(sections).items() if sections else ():
                factor_terms[name].append((quantised, coefficient))
                total.rank_weights[name, quantised.rank] += coefficient
        for name, matrix_terms in factor_terms.items():
            factors.accumulate_factors(
                self._matrices[name].orient_values(self._get_matrix(total, name)), matrix_terms
            )

    @use_default_float_environment()
    def scale_sum(self, total: UpdateSum, scale: float) -> None:
        indices = np.flatnonzero(total.is_block_used)
        whole_length = total.dense.size // BLOCK_LENGTH * BLOCK_LENGTH
        blocks = total.dense[:whole_length].reshape(-1, BLOCK_LENGTH)
        blocks[indices[indices < len(blocks)] if self.has_sections else slice(None)] *= np.float32(scale)
        for values in (total.dense[whole_length:], total.exact, *total.matrices.values()):
            values *= np.float32(scale)
        for key in total.rank_weights:
            total.rank_weights[key] *= scale

    @use_default_float_environment()
    def add_sum(self, total: UpdateSum, blob: Buffer) -> None:
        """Add a partial sum or a remainder."""
        sum_encoding = self._encoding.sum_encoding
        if sections := self._add_dense_sections(sum_encoding, blob, total, 1.0):
            for name, encoded in sections.matrices.items():
                sum_encoding.accumulate_blob(encoded, self._get_matrix(total, name))
            for name, weights in sections.rank_weights.items():
                for rank, weight in weights.items():
                    total.rank_weights[name, rank] += weight

    def encode_sum(self, total: UpdateSum) -> memoryview:
        sum_encoding = self._encoding.sum_encoding
        if not self.has_sections:
            return sum_encoding.encode_vector(total.dense, MAX_SUM_MAGNITUDE)
        rank_weights = {
            name: weights for name in sorted(total.matrices) if (weights := total.get_rank_weights(name))
        }
        return self._format.pack_sections(
            sum_encoding, total.dense, total.is_block_used, total.exact, {}, total.matrices, rank_weights
        )

    @use_default_float_environment()
    def extract_step(self, total: UpdateSum, remainder: Buffer | None, seed: bytes) -> memoryview:
        """Return the step for `total` plus the parent's `remainder`, and leave its error in `total`."""
        is_block_contributed = total.is_block_used.copy()
        if remainder is not None:
            self.add_sum(total, remainder)
        if not self.has_sections:
            step = self._encoding.encode_vector(total.dense, MAX_SUM_MAGNITUDE)
            self._encoding.accumulate_blob(step, total.dense, -1.0)
            return step
        encoded = {}
        for name in sorted(filter(total.get_rank_weights, total.matrices)):
            self._move_dense_remainder(total, name, is_block_contributed)
            matrix = self._matrices[name]
            rank = max(_find_median_rank(total.get_rank_weights(name)), self._update_rank, BASE_RANK)
            rank = min(rank * (1 if self._update_rank else _STEP_RANK_RATIO), matrix.max_rank)
            quantised = factors.approximate_sum(matrix.orient_values(total.matrices[name]), rank, seed)
            if quantised.rank:
                encoded[name] = quantised
        total.rank_weights.clear()
        step = self._format.pack_sections(
            self._encoding, total.dense, total.is_block_used, total.exact, encoded
        )
        self._add_dense_sections(self._encoding, step, total, -1.0)
        for name, quantised in encoded.items():
            negated = quantised._replace(scales=-quantised.scales)
            factors.apply_factors(self._matrices[name].orient_values(total.matrices[name]), [negated])
        return step

    def encode_remainder(self, total: UpdateSum) -> memoryview | None:
        """Return what `extract_step` left, or None under a lossless encoding."""
        return None if self._encoding.is_lossless else self.encode_sum(total)

    @use_default_float_environment()
    def apply_steps(self, vector: Vector, steps: Sequence[Buffer]) -> None:
        """Add each step to `vector` in place, with the same bits as one call for each."""
        queued: dict[str, list[QuantisedFactors]] = defaultdict(list)

        def apply_queued(name: str) -> None:
            factors.apply_factors(
                self._matrices[name].orient_values(vector[self.layout.slices[name]]), queued.pop(name)
            )

        for step in steps:
            if not self.has_sections:
                self._encoding.accumulate_blob(step, vector)
                continue
            sections = self._format.unpack_sections(step)
            indices = self._format.list_blocks(sections)
            values = self._format.decode_blocks(self._encoding, sections, indices)
            # Float additions do not commute, so dense values inside a matrix wait for its earlier factors.
            for name in [name for name in queued if has_values(indices, values, self.layout.slices[name])]:
                apply_queued(name)
            add_blocks(vector, indices, values)
            exact = FLOAT32.decode_blob(sections.exact, self._exact_layout.element_count)
            for name, source in self._exact_layout.slices.items():
                vector[self.layout.slices[name]] += exact[source]
            for name, quantised in self._format.view_factors(sections).items():
                queued[name].append(quantised)
        for name in list(queued):
            apply_queued(name)

    def decode_update(self, blob: Buffer) -> Vector:
        """Return a contribution or a step."""
        vector = np.zeros(self.layout.element_count, np.float32)
        self.apply_steps(vector, [blob])
        return vector

    def decode_sum(self, blob: Buffer) -> Vector:
        """Return a partial sum or a remainder."""
        self.add_sum(total := self.create_sum(), blob)
        for name, matrix in total.matrices.items():
            total.dense[self.layout.slices[name]] += matrix
        for name, source in self._exact_layout.slices.items():
            total.dense[self.layout.slices[name]] += total.exact[source]
        return total.dense

    def _check_shapes(self, delta: Mapping[str, Vector | Factors]) -> None:
        shapes = self.layout.shapes
        if delta.keys() != shapes.keys():
            raise ValueError(f"tensor names are {sorted(delta)[:20]}, expected {list(shapes)[:20]}")
        for name, tensor in delta.items():
            if tensor.shape != shapes[name]:
                raise ValueError(f"tensor {name!r} has shape {tensor.shape}, expected {shapes[name]}")

    def _approximate_tensor(self, name: str, tensor: Vector | Factors) -> QuantisedFactors | None:
        if not (matrix := self._matrices.get(name)):
            return None
        if not isinstance(tensor, Factors):
            tensor = matrix.orient_values(np.asarray(tensor, np.float32))
        elif matrix.shape[0] > matrix.shape[1]:
            tensor = Factors(tensor.right.T, tensor.left.T)
        max_rank = min(self._update_rank or MAX_RANK, matrix.max_rank)
        return factors.approximate_delta(tensor, max_rank, not self._update_rank)

    def _get_matrix(self, total: UpdateSum, name: str) -> Vector:
        if name not in self._matrices:
            raise ValueError(f"the blob names {name[:100]!r}, which is not a low-rank tensor")
        if name not in total.matrices:
            total.matrices[name] = np.zeros(math.prod(self._matrices[name].shape), np.float32)
        return total.matrices[name]

    def _move_dense_remainder(self, total: UpdateSum, name: str, is_block_contributed: BlockMask) -> None:
        """Otherwise the rounding error of one dense contribution would keep all later steps dense."""
        elements = self.layout.slices[name]
        first, stop = -(-elements.start // BLOCK_LENGTH), elements.stop // BLOCK_LENGTH
        is_moved = total.is_block_used[first:stop] & ~is_block_contributed[first:stop]
        blocks = total.dense[first * BLOCK_LENGTH : stop * BLOCK_LENGTH].reshape(-1, BLOCK_LENGTH)
        target = total.matrices[name][first * BLOCK_LENGTH - elements.start :][: blocks.size]
        target.reshape(blocks.shape)[is_moved] += blocks[is_moved]
        blocks[is_moved] = 0
        total.is_block_used[first:stop] &= ~is_moved

    def _add_dense_sections(
        self, encoding: Encoding, blob: Buffer, total: UpdateSum, coefficient: float
    ) -> Sections | None:
        if not self.has_sections:
            encoding.accumulate_blob(blob, total.dense, coefficient)
            return None
        sections = self._format.unpack_sections(blob)
        indices = self._format.list_blocks(sections)
        add_blocks(total.dense, indices, self._format.decode_blocks(encoding, sections, indices, coefficient))
        total.is_block_used[indices] = True
        FLOAT32.accumulate_blob(sections.exact, total.exact, coefficient)
        return sections


def _measure_square_sum(tensor: Vector | Factors) -> float:
    with np.errstate(over="ignore", invalid="ignore"):
        if isinstance(tensor, Factors):
            return float(((tensor.left.T @ tensor.left) * (tensor.right @ tensor.right.T)).sum())
        flat = np.asarray(tensor, np.float32).ravel("K")
        return float(flat @ flat)


def _find_median_rank(weights: Mapping[int, float]) -> int:
    ranks = sorted(weights)
    cumulative = np.cumsum([weights[rank] for rank in ranks])
    return ranks[int((cumulative >= cumulative[-1] / 2).argmax())]
