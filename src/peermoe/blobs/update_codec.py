"""Encodes a network's contributions, partial sums, steps and remainders, tensor by tensor.

Where all tensors are encoded alike, a blob is one `Encoding` blob. Otherwise it is a header and a MessagePack
`_Sections`. Dense values and low-rank factors are summed and rounded separately, each with its own remainder,
so that the error bound of a dense contribution does not depend on the low-rank ones.
"""

import math
import struct
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Annotated, Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from peermoe.blobs import factors
from peermoe.blobs.codec import (
    BLOCK_LENGTH,
    ENCODINGS,
    LOW_RANK,
    MAX_MAGNITUDE,
    MAX_SUM_MAGNITUDE,
    Buffer,
    Encoding,
    get_encoding,
)
from peermoe.blobs.factors import BASE_RANK, QuantisedFactors
from peermoe.blobs.float_environment import use_default_float_environment
from peermoe.model.factors import Factors
from peermoe.model.layout import Layout
from peermoe.model.protocol import ModelSpec, Vector

# No model's update is this large. The limit depends on nothing but the delta, so a refusal is final.
MAX_ROOT_MEAN_SQUARE: Final = 256.0

_HEADER: Final = struct.Struct("<4sHHQ")  # magic, format version, 0, element count
_FORMAT_VERSION: Final = 2
_FLOAT32: Final = ENCODINGS["float32"]
# A smaller tensor saves too few bytes to be worth an approximation.
_MIN_MATRIX_LENGTH: Final = 1 << 16
# Factors replace dense values only if they are this many times smaller.
_MIN_GAIN: Final = 2
_MAX_RANK: Final = 256
# Without a declared rank, a step has more directions than a contribution, since it sums many.
_STEP_RANK_RATIO: Final = 4

BlockMask = NDArray[np.bool_]


class _EncodedFactors(msgspec.Struct, frozen=True, array_like=True):
    scales: memoryview
    short_codes: memoryview
    packed_long_codes: memoryview


class _Sections(msgspec.Struct, frozen=True, array_like=True):
    # Little-endian uint32 block indices at which runs of stored blocks start and stop, and those blocks.
    block_edges: memoryview
    blocks: memoryview
    # The exact tensors, concatenated.
    exact: memoryview
    factors: dict[str, _EncodedFactors] = {}
    # In a partial sum or a remainder: the sum of factors, and the total coefficient of each of their ranks.
    matrices: dict[str, memoryview] = {}
    rank_weights: dict[str, dict[Annotated[int, msgspec.Meta(ge=1, le=_MAX_RANK)], float]] = {}


_SECTIONS_DECODER: Final = msgspec.msgpack.Decoder(_Sections)


class _Matrix(NamedTuple):
    """A tensor that can travel as factors."""

    shape: tuple[int, int]
    max_rank: int

    def orient(self, values: Vector) -> Vector:
        """Return a view of `values` with the shorter side first."""
        matrix = values.reshape(self.shape)
        return matrix if self.shape[0] <= self.shape[1] else matrix.T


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
        self._block_count = -(-layout.element_count // BLOCK_LENGTH)
        self._header = _HEADER.pack(b"PMOE", _FORMAT_VERSION, 0, layout.element_count)
        exact_names = () if encoding.is_lossless else sorted(spec.exact_tensors or ())
        self._exact_layout = Layout({name: layout.shapes[name] for name in exact_names})
        self._matrices = {
            name: matrix
            for name, shape in layout.shapes.items()
            if encoding_name == LOW_RANK and name not in exact_names and (matrix := _choose_matrix(shape))
        }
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
        self.typical_sum_size = encoding.precise.get_size(layout.element_count) + exact_bytes
        self.max_size = 2 * self.typical_sum_size + 4 * self._block_count + 4096 * (len(self._matrices) + 1)

    def encode_delta(self, delta: Mapping[str, Vector | Factors], is_dense: bool = False) -> memoryview:
        """Return a contribution. With `is_dense`, every element keeps the dense encoding's error bound."""
        self._check_shapes(delta)
        encoded: dict[str, QuantisedFactors] = {}
        vector = np.zeros(self.layout.element_count, np.float32)
        exact = np.empty(self._exact_layout.element_count, np.float32)
        targets = self.layout.split_vector(vector) | self._exact_layout.split_vector(exact)
        is_block_used = np.zeros(self._block_count, bool)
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
        return self._pack_sections(self._encoding, vector, is_block_used, exact, encoded)

    def measure_norm(self, blob: Buffer) -> float:
        """Validate a contribution and return its L2 norm."""
        element_count = self.layout.element_count
        if not self.has_sections:
            return self._encoding.measure_norm(blob, element_count)
        sections = self._unpack_sections(blob)
        if sections.matrices or sections.rank_weights:
            raise ValueError("the blob does not have the sections of a contribution")
        block_length = BLOCK_LENGTH * len(self._list_blocks(sections))
        square_sum = self._encoding.measure_norm(sections.blocks, block_length) ** 2
        square_sum += _FLOAT32.measure_norm(sections.exact, self._exact_layout.element_count) ** 2
        for name, quantised in self._view_factors(sections).items():
            square_sum += quantised.measure_square_sum(max(self._matrices[name].shape))
        return math.sqrt(max(square_sum, 0.0))

    def create_sum(self) -> UpdateSum:
        return UpdateSum(
            np.zeros(self.layout.element_count, np.float32),
            np.zeros(self._block_count, bool),
            np.zeros(self._exact_layout.element_count, np.float32),
        )

    @use_default_float_environment()
    def add_contributions(self, total: UpdateSum, terms: Sequence[tuple[Buffer, float]]) -> None:
        """Add coefficient x contribution for each term. The bits depend on how terms are grouped in calls."""
        factor_terms = defaultdict(list)
        for blob, coefficient in terms:
            sections = self._add_dense_sections(self._encoding, blob, total, coefficient)
            for name, quantised in self._view_factors(sections).items() if sections else ():
                factor_terms[name].append((quantised, coefficient))
                total.rank_weights[name, quantised.rank] += coefficient
        for name, matrix_terms in factor_terms.items():
            factors.accumulate_factors(
                self._matrices[name].orient(self._get_matrix(total, name)), matrix_terms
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
        precise = self._encoding.precise
        if sections := self._add_dense_sections(precise, blob, total, 1.0):
            for name, encoded in sections.matrices.items():
                precise.accumulate_blob(encoded, self._get_matrix(total, name))
            for name, weights in sections.rank_weights.items():
                for rank, weight in weights.items():
                    total.rank_weights[name, rank] += weight

    def encode_sum(self, total: UpdateSum) -> memoryview:
        precise = self._encoding.precise
        if not self.has_sections:
            return precise.encode_vector(total.dense, MAX_SUM_MAGNITUDE)
        return self._pack_sections(precise, total.dense, total.is_block_used, total.exact, {}, total)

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
            quantised = factors.approximate_sum(matrix.orient(total.matrices[name]), rank, seed)
            if quantised.rank:
                encoded[name] = quantised
        total.rank_weights.clear()
        step = self._pack_sections(self._encoding, total.dense, total.is_block_used, total.exact, encoded)
        self._add_dense_sections(self._encoding, step, total, -1.0)
        for name, quantised in encoded.items():
            negated = quantised._replace(scales=-quantised.scales)
            factors.apply_factors(self._matrices[name].orient(total.matrices[name]), [negated])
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
                self._matrices[name].orient(vector[self.layout.slices[name]]), queued.pop(name)
            )

        for step in steps:
            if not self.has_sections:
                self._encoding.accumulate_blob(step, vector)
                continue
            sections = self._unpack_sections(step)
            indices = self._list_blocks(sections)
            values = self._decode_blocks(self._encoding, sections, indices)
            # Float additions do not commute, so dense values inside a matrix wait for its earlier factors.
            for name in [name for name in queued if _has_values(indices, values, self.layout.slices[name])]:
                apply_queued(name)
            _add_blocks(vector, indices, values)
            exact = _FLOAT32.decode_blob(sections.exact, self._exact_layout.element_count)
            for name, source in self._exact_layout.slices.items():
                vector[self.layout.slices[name]] += exact[source]
            for name, quantised in self._view_factors(sections).items():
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
            tensor = matrix.orient(np.asarray(tensor, np.float32))
        elif matrix.shape[0] > matrix.shape[1]:
            tensor = Factors(tensor.right.T, tensor.left.T)
        max_rank = min(self._update_rank or _MAX_RANK, matrix.max_rank)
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
    ) -> _Sections | None:
        if not self.has_sections:
            encoding.accumulate_blob(blob, total.dense, coefficient)
            return None
        sections = self._unpack_sections(blob)
        indices = self._list_blocks(sections)
        _add_blocks(total.dense, indices, self._decode_blocks(encoding, sections, indices, coefficient))
        total.is_block_used[indices] = True
        _FLOAT32.accumulate_blob(sections.exact, total.exact, coefficient)
        return sections

    def _decode_blocks(
        self, encoding: Encoding, sections: _Sections, indices: NDArray[np.intp], coefficient: float = 1.0
    ) -> Vector:
        values = np.zeros(BLOCK_LENGTH * len(indices), np.float32)
        encoding.accumulate_blob(sections.blocks, values, coefficient)
        return values.reshape(-1, BLOCK_LENGTH)

    def _pack_sections(
        self,
        encoding: Encoding,
        vector: Vector,
        is_block_used: BlockMask,
        exact: Vector,
        encoded: Mapping[str, QuantisedFactors],
        total: UpdateSum | None = None,
    ) -> memoryview:
        blocks = _gather_blocks(vector, np.flatnonzero(is_block_used))
        is_nonzero, is_stored = blocks.any(axis=1), is_block_used.copy()
        is_stored[is_block_used] = is_nonzero
        edges = np.flatnonzero(np.diff(is_stored, prepend=False, append=False)).astype("<u4")
        sections = _Sections(
            _view_bytes(edges),
            encoding.encode_vector(blocks[is_nonzero].reshape(-1), MAX_SUM_MAGNITUDE),
            _FLOAT32.encode_vector(exact, MAX_SUM_MAGNITUDE),
            {name: _encode_factors(encoded[name]) for name in sorted(encoded)},
        )
        if total:
            for name in sorted(total.matrices):
                sections.matrices[name] = encoding.encode_vector(total.matrices[name], MAX_SUM_MAGNITUDE)
                if weights := total.get_rank_weights(name):
                    sections.rank_weights[name] = weights
        blob = bytearray(self._header)
        msgspec.msgpack.Encoder().encode_into(sections, blob, -1)
        return memoryview(blob).toreadonly()

    def _unpack_sections(self, blob: Buffer) -> _Sections:
        if blob[: _HEADER.size] != self._header:
            raise ValueError(
                f"the blob of {len(blob)} bytes is not {self.layout.element_count} elements "
                f"in format version {_FORMAT_VERSION}"
            )
        try:
            return _SECTIONS_DECODER.decode(memoryview(blob)[_HEADER.size :])
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise ValueError(f"the blob is malformed: {error}") from error

    def _list_blocks(self, sections: _Sections) -> NDArray[np.intp]:
        edges = np.frombuffer(sections.block_edges, "<u4", len(sections.block_edges) // 8 * 2).astype(np.intp)
        if (np.diff(edges) <= 0).any() or edges.max(initial=0) > self._block_count:
            raise ValueError(f"the blob's block indices do not rise within 0 to {self._block_count}")
        lengths = edges[1::2] - edges[::2]
        indices: NDArray[np.intp] = np.repeat(edges[1::2] - np.cumsum(lengths), lengths)
        return indices + np.arange(len(indices))

    def _view_factors(self, sections: _Sections) -> dict[str, QuantisedFactors]:
        views = {}
        for name, encoded in sections.factors.items():
            matrix, rank = self._matrices.get(name), len(encoded.scales) // 4
            if matrix is None or not 1 <= rank <= matrix.max_rank:
                raise ValueError(f"the blob has factors of rank {rank} for tensor {name[:100]!r}")
            short_length, long_length = sorted(matrix.shape)
            expected_sizes = (4 * rank, rank * short_length, rank * ((long_length + 1) // 2))
            sizes = (len(encoded.scales), len(encoded.short_codes), len(encoded.packed_long_codes))
            scales = np.frombuffer(encoded.scales, "<f4", rank)
            if sizes != expected_sizes or not (np.abs(scales) <= MAX_MAGNITUDE / 1024).all():
                raise ValueError(f"the blob's factors of tensor {name!r} have a wrong size or scale")
            views[name] = QuantisedFactors(
                scales,
                np.frombuffer(encoded.short_codes, np.int8).reshape(rank, -1),
                np.frombuffer(encoded.packed_long_codes, np.uint8).reshape(rank, -1),
            )
        return views


def _choose_matrix(shape: tuple[int, ...]) -> _Matrix | None:
    """A tensor of more than two dimensions is split at the first axis that suits factors."""
    length = math.prod(shape)
    if length < _MIN_MATRIX_LENGTH:
        return None
    max_bytes = get_encoding(LOW_RANK).get_size(length) // _MIN_GAIN
    for axis in range(1, len(shape)):
        matrix_shape = math.prod(shape[:axis]), math.prod(shape[axis:])
        max_rank = min(max_bytes // factors.count_bytes_per_rank(matrix_shape), _MAX_RANK)
        if max_rank >= BASE_RANK and min(matrix_shape) <= factors.MAX_SHORT_LENGTH:
            return _Matrix(matrix_shape, max_rank)
    return None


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


def _encode_factors(quantised: QuantisedFactors) -> _EncodedFactors:
    scales, short_codes, packed_long_codes = quantised
    return _EncodedFactors(_view_bytes(scales), _view_bytes(short_codes), _view_bytes(packed_long_codes))


def _view_bytes(array: ArrayLike) -> memoryview:
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data


def _gather_blocks(vector: Vector, indices: NDArray[np.intp]) -> Vector:
    """Return one row for each block, with the vector's last block padded."""
    whole_count = vector.size // BLOCK_LENGTH
    blocks = np.zeros((len(indices), BLOCK_LENGTH), np.float32)
    count = int(np.searchsorted(indices, whole_count))
    blocks[:count] = vector[: whole_count * BLOCK_LENGTH].reshape(-1, BLOCK_LENGTH)[indices[:count]]
    blocks[count:, : vector.size % BLOCK_LENGTH] = vector[whole_count * BLOCK_LENGTH :]
    return blocks


def _add_blocks(vector: Vector, indices: NDArray[np.intp], blocks: Vector) -> None:
    whole_count = vector.size // BLOCK_LENGTH
    count = int(np.searchsorted(indices, whole_count))
    rows = slice(None) if count == whole_count else indices[:count]
    vector[: whole_count * BLOCK_LENGTH].reshape(-1, BLOCK_LENGTH)[rows] += blocks[:count]
    if count < len(indices):
        vector[whole_count * BLOCK_LENGTH :] += blocks[count, : vector.size % BLOCK_LENGTH]


def _has_values(indices: NDArray[np.intp], blocks: Vector, elements: slice) -> bool:
    """Whether a block has a value other than zero among `elements`."""
    first, stop = np.searchsorted(
        indices, (elements.start // BLOCK_LENGTH, -(-elements.stop // BLOCK_LENGTH))
    )
    rows, offsets = np.nonzero(blocks[first:stop])
    positions = indices[first:stop][rows] * BLOCK_LENGTH + offsets
    return bool(((positions >= elements.start) & (positions < elements.stop)).any())
