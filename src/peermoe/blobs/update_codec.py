"""Encodes a network's contributions, partial sums, steps and remainders, tensor by tensor.

Where all tensors are encoded alike, a blob is one `Encoding` or `sparse` blob; otherwise it has `sections`.
Dense values and trainers' matrices are summed and rounded separately, so that the error bound of an API
contribution does not depend on the trainers.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Annotated, Any, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermoe.blobs import factors
from peermoe.blobs.blocks import (
    BlockMask,
    Blocks,
    encode_blocks,
    get_block_range,
    get_inner_block_range,
    view_bytes,
)
from peermoe.blobs.codec import (
    BLOCK_LENGTH,
    COORDINATES,
    FLOAT32,
    HEADER,
    LOW_RANK,
    MAGIC,
    MAX_MAGNITUDE,
    MAX_SUM_MAGNITUDE,
    Buffer,
    Encoding,
    check_magnitude,
    count_blocks,
    get_encoding,
)
from peermoe.blobs.coordinates import (
    MAX_INTEGER_NORM,
    MAX_UNIT,
    MIN_UNIT,
    Contribution,
    CoordinateLayout,
    measure_square_sum,
    multiply_factors,
    round_vector,
)
from peermoe.blobs.coordinates import Delta as AnyDelta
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
    decode_message,
    encode_factors,
    encode_message,
)
from peermoe.blobs.sparse import encode_sparse, read_sparse
from peermoe.model.factors import Coordinates, Factors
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

_COORDINATES_FORMAT_VERSION: Final = 5
# The header's bit count tells the two blobs of that version apart.
_CONTRIBUTION_BITS, _SUM_BITS = 16, 64
# Late work adds the previous generation to a sum. This leaves room for more.
_MAX_SUMMED_GENERATION_COUNT: Final = 8

Generation = Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)]


class _EncodedContribution(msgspec.Struct, frozen=True, array_like=True):
    expert: int
    generation: Generation
    unit: Annotated[float, msgspec.Meta(ge=MIN_UNIT, le=MAX_UNIT)]
    values: memoryview
    buffers: memoryview


class _EncodedSum(msgspec.Struct, frozen=True, array_like=True):
    dense: Blocks
    exact: memoryview
    # By generation: float64 in a partial sum, and an `Encoding` blob in a remainder.
    coordinates: dict[Generation, memoryview] = {}
    rounded_coordinates: dict[Generation, memoryview] = {}


_CONTRIBUTION_DECODER: Final = msgspec.msgpack.Decoder(_EncodedContribution)
_SUM_DECODER: Final = msgspec.msgpack.Decoder(_EncodedSum)


@dataclass
class UpdateSum:
    """A weighted sum of contributions. Pages of `dense` that no block touches are never allocated."""

    dense: Vector
    is_block_used: BlockMask
    exact: Vector
    matrices: dict[str, MatrixSum] = field(default_factory=dict)
    # (tensor, rank) -> the total coefficient of the contributions with that rank
    rank_weights: dict[tuple[str, int], float] = field(default_factory=lambda: defaultdict(float))
    # By generation. Each term is an integer times a power of two, so float64 adds them without rounding.
    coordinates: dict[int, NDArray[np.float64]] = field(default_factory=dict)
    # Whether `dense` must enter the weights without rounding.
    is_lossless: bool = False

    def add_coordinates(self, generation: int, values: NDArray[Any], factor: float = 1.0) -> None:
        if generation not in self.coordinates:
            self.coordinates[generation] = np.zeros(len(values))
        if len(values) != (length := len(self.coordinates[generation])):
            raise ValueError(f"the blob has {len(values)} coordinates, expected {length}")
        self.coordinates[generation] += np.multiply(values, factor, dtype=np.float64)

    def get_rank_weights(self, name: str) -> dict[int, float]:
        return {rank: weight for (other, rank), weight in sorted(self.rank_weights.items()) if other == name}


class UpdateCodec:
    """Its methods are thread-safe, and raise ValueError for a malformed blob or a value out of range."""

    def __init__(self, spec: ModelSpec, encoding_name: str) -> None:
        self.layout = layout = Layout(spec.expert_shapes)
        self._spec = spec
        self._layouts: dict[int, CoordinateLayout] = {}
        self.has_coordinates = encoding_name == COORDINATES
        self._encoding = encoding = get_encoding(encoding_name)
        self._update_rank = spec.update_rank or 0
        exact_names = () if encoding.is_lossless else sorted(spec.exact_tensors or ())
        # A network of the first 0.1.0 release has no `exact_tensors`.
        self.buffer_names = spec.exact_tensors or tuple(
            name for name in layout.shapes if name.endswith(("running_mean", "running_var"))
        )
        self._exact_layout = self.exact_layout = Layout({name: layout.shapes[name] for name in exact_names})
        shapes = {name: shape for name, shape in layout.shapes.items() if name not in exact_names}
        matrices = choose_matrices(shapes, bool(self._update_rank))
        self.matrices = matrices if encoding_name == LOW_RANK else {}
        self.format = SectionFormat(layout.element_count, self.matrices)
        self.has_matrices = bool(self.matrices)
        self.has_sections = bool(self.matrices or exact_names or (self.has_coordinates and matrices))
        self._allows_sparse = encoding_name == LOW_RANK and layout.element_count >= _MIN_SPARSE_LENGTH
        self.has_variable_sizes = self.has_sections or self._allows_sparse or self.has_coordinates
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
        if self.has_coordinates:
            lengths = [self.get_layout(expert).length for expert in range(spec.expert_count)]
            self.typical_size = 2 * sum(lengths) // len(lengths) + exact_bytes + 64
            self.typical_sum_size = self.typical_approximate_sum_size = 4 * self.typical_size
            self.max_size += _MAX_SUMMED_GENERATION_COUNT * 8 * max(lengths)

    def get_layout(self, expert: int) -> CoordinateLayout:
        if expert not in self._layouts:
            if not 0 <= expert < self._spec.expert_count:
                raise ValueError(f"expert must be 0 to {self._spec.expert_count - 1}, got {expert}")
            self._layouts[expert] = CoordinateLayout(self._spec, expert, self.layout)
        return self._layouts[expert]

    def quantise_delta(
        self,
        delta: AnyDelta,
        expert: int,
        generation: int,
        max_norm: int = MAX_INTEGER_NORM,
        min_unit: float = MIN_UNIT,
    ) -> Contribution:
        """Project a trainer's delta onto the bases of `generation`. It may lack the omitted tensors."""
        layout, shapes = self.get_layout(expert), self.layout.shapes
        if not {*layout.shapes, *self._exact_layout.shapes} <= delta.keys() <= shapes.keys():
            raise ValueError(f"tensor names are {sorted(delta)[:20]}, expected {list(shapes)[:20]}")
        with np.errstate(over="ignore", invalid="ignore"):
            parts = {name: layout.project_tensor(name, delta[name], generation) for name in layout.shapes}
        buffers = {name: np.asarray(delta[name], np.float32) for name in self._exact_layout.shapes}
        square_sum = 0.0
        for name, values in (parts | buffers).items():
            self._check_square_sum(square_sum := square_sum + measure_square_sum(values), name)
        vector = np.concatenate([np.empty(0, np.float32), *parts.values()])
        unit, integers = round_vector(vector, max_norm, min_unit)
        return Contribution(expert, generation, unit, integers, self._exact_layout.flatten_tensors(buffers))

    def encode_contribution(self, contribution: Contribution) -> memoryview:
        expert, generation, unit, values, buffers = contribution
        return encode_message(
            self._pack_header(_CONTRIBUTION_BITS),
            _EncodedContribution(
                expert, generation, unit, view_bytes(values), FLOAT32.encode_vector(buffers)
            ),
        )

    def read_contribution(self, blob: Buffer) -> Contribution | None:
        """Return None unless `blob` has the header of a trainer's coordinates."""
        if not self.has_coordinates or blob[: HEADER.size] != self._pack_header(_CONTRIBUTION_BITS):
            return None
        encoded = decode_message(_CONTRIBUTION_DECODER, memoryview(blob)[HEADER.size :])
        if not 0 <= encoded.expert < self._spec.expert_count or (
            len(encoded.values) != 2 * self.get_layout(encoded.expert).length
        ):
            raise ValueError(f"the blob does not have the coordinates of expert {encoded.expert}")
        FLOAT32.measure_norm(encoded.buffers, count := self._exact_layout.element_count)
        values, buffers = np.frombuffer(encoded.values, "<i2"), FLOAT32.decode_blob(encoded.buffers, count)
        return Contribution(encoded.expert, encoded.generation, encoded.unit, values, buffers)

    @use_default_float_environment()
    def add_integers(self, total: UpdateSum, generation: int, values: NDArray[Any], unit: float) -> None:
        """Add the coordinates `unit * values`, such as an opened sum of masked contributions."""
        total.add_coordinates(generation, values, unit)

    @use_default_float_environment()
    def add_buffers(self, total: UpdateSum, buffers: Vector, coefficient: float) -> None:
        total.exact += buffers * np.float32(coefficient)

    @use_default_float_environment()
    def add_exact_values(self, total: UpdateSum, values: Vector) -> None:
        """Add a flat change of the weights, which enters them in this merge without rounding."""
        total.dense += values
        total.is_block_used[:], total.is_lossless = True, True

    def _pack_header(self, bit_count: int) -> bytes:
        return HEADER.pack(MAGIC, _COORDINATES_FORMAT_VERSION, bit_count, self.layout.element_count)

    def _pack_coordinate_sum(self, total: UpdateSum, is_rounded: bool) -> memoryview:
        encoding, items = self._encoding.sum_encoding, sorted(total.coordinates.items())
        encoded = _EncodedSum(
            encode_blocks(encoding, total.dense, total.is_block_used),
            FLOAT32.encode_vector(total.exact, MAX_SUM_MAGNITUDE),
            {generation: view_bytes(values) for generation, values in items if not is_rounded},
            {
                generation: encoding.encode_vector(values.astype(np.float32), MAX_SUM_MAGNITUDE)
                for generation, values in items
                if is_rounded
            },
        )
        return encode_message(self._pack_header(_SUM_BITS), encoded)

    def _add_coordinate_sum(self, total: UpdateSum, blob: Buffer, coefficient: float) -> None:
        encoded = decode_message(_SUM_DECODER, memoryview(blob)[HEADER.size :])
        total.is_block_used[encoded.dense.add_values(total.dense, coefficient)] = True
        FLOAT32.accumulate_blob(encoded.exact, total.exact, coefficient)
        for generation, values in encoded.coordinates.items():
            total.add_coordinates(generation, np.frombuffer(values, "<f8"), coefficient)
        for generation, values in encoded.rounded_coordinates.items():
            rounded = self._encoding.sum_encoding.decode_blob(values, HEADER.unpack_from(values)[3])
            total.add_coordinates(generation, rounded, coefficient)

    def _check_square_sum(self, square_sum: float, name: str) -> None:
        if not square_sum <= self.layout.element_count * MAX_ROOT_MEAN_SQUARE**2:
            raise ValueError(
                f"values must be finite, with a root mean square of at most {MAX_ROOT_MEAN_SQUARE:g}; "
                f"tensor {name!r} takes it to {math.sqrt(square_sum / self.layout.element_count):g}"
            )

    def encode_delta(
        self, delta: AnyDelta, expert: int = 0, generation: int = 0, *, is_dense: bool = False
    ) -> memoryview:
        """Return a contribution. With `is_dense`, every element keeps the dense encoding's error bound."""
        if self.has_coordinates and not is_dense:
            return self.encode_contribution(self.quantise_delta(delta, expert, generation))
        return self._encode_tensors(self.expand_delta(delta, expert, generation), is_dense)

    def expand_delta(self, delta: AnyDelta, expert: int, generation: int) -> dict[str, Vector | Factors]:
        """Return `delta` without `Coordinates`."""
        expanded: dict[str, Vector | Factors] = {}
        for name, change in delta.items():
            if not isinstance(change, Coordinates):
                expanded[name] = change
            elif basis := self.get_layout(expert).find_basis(name, generation):
                expanded[name] = basis.expand_coordinates(change.values).reshape(self.layout.shapes[name])
            else:
                expanded[name] = change.values
        return expanded

    def _encode_tensors(self, delta: Mapping[str, Vector | Factors], is_dense: bool) -> memoryview:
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
            self._check_square_sum(square_sum := square_sum + measured.square_sum, name)
            if not matrix:
                targets[name][...] = multiply_factors(tensor)
                if name not in self._exact_layout.shapes:
                    total.is_block_used[get_block_range(self.layout.slices[name])] = True
            elif measured.square_sum > 0:
                max_rank = min(self._update_rank or matrix.max_rank, matrix.max_rank)
                approximation = measured.approximate_values(max_rank, bool(self._update_rank))
                encoded[name] = approximation or encode_blocks(
                    self._encoding, multiply_factors(tensor).ravel()
                )
        # A repeated API contribution is recognised by its digest, so its bytes are the same in every release.
        if self.has_sections:
            return self.pack_sum(self._encoding, total, encoded, is_plain=is_dense)
        if is_dense:
            return self._encoding.encode_vector(total.dense)
        return self._encode_vector(self._encoding, total.dense)

    def measure_norm(self, blob: Buffer, expert: int | None = None) -> float:
        """Validate a contribution, which must be to `expert` if that is given, and return its L2 norm."""
        if contribution := self.read_contribution(blob):
            if expert not in (None, contribution.expert):
                raise ValueError(f"the blob has coordinates of expert {contribution.expert}, not {expert}")
            square_sum = contribution.unit**2 * measure_square_sum(contribution.values)
            return math.sqrt(square_sum + measure_square_sum(contribution.buffers))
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
            if contribution := self.read_contribution(blob):
                # The ledger records a coefficient as float32.
                factor = float(np.float32(coefficient)) * contribution.unit
                total.add_coordinates(contribution.generation, contribution.values, factor)
                self.add_buffers(total, contribution.buffers, coefficient)
            elif sections := self._add_blob(self._encoding, blob, total, coefficient):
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
        if blob[: HEADER.size] == self._pack_header(_SUM_BITS):
            self._add_coordinate_sum(total, blob, coefficient)
        elif sections := self._add_blob(self._encoding.sum_encoding, blob, total, coefficient):
            for name, weights in sections.rank_weights.items():
                for rank, weight in weights.items():
                    total.rank_weights[name, rank] += coefficient * weight

    @use_default_float_environment()
    def encode_sum(self, total: UpdateSum, is_exact: bool = True) -> memoryview:
        """Without `is_exact`, a matrix may be reduced to what a step can hold."""
        if self.has_coordinates:
            return self._pack_coordinate_sum(total, is_rounded=False)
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

    @use_default_float_environment()
    def encode_remainder(self, total: UpdateSum) -> memoryview | None:
        """Return what a step has left in `total`, or None under a lossless encoding."""
        if self.has_coordinates:
            return self._pack_coordinate_sum(total, is_rounded=True)
        return None if self._encoding.is_lossless else self.encode_sum(total)

    @use_default_float_environment()
    def apply_update(self, vector: Vector, blob: Buffer) -> None:
        """Add a contribution or a step to `vector` in place."""
        if contribution := self.read_contribution(blob):
            coordinates = contribution.values * np.float32(contribution.unit)
            self.get_layout(contribution.expert).add_change(coordinates, contribution.generation, vector)
            self.add_exact_tensors(vector, contribution.buffers)
            return
        if not self.has_sections:
            _add_vector(self._encoding, blob, vector, 1.0)
            return
        sections, slices = self.format.unpack_sections(blob), self.layout.slices
        sections.dense.add_values(vector)
        self.add_exact_tensors(vector, FLOAT32.decode_blob(sections.exact, self._exact_layout.element_count))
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
    def decode_sum(self, blob: Buffer, expert: int = 0) -> Vector:
        """Return a partial sum or a remainder of `expert`."""
        self.add_sum(total := self.create_sum(), blob)
        for generation, values in total.coordinates.items():
            self.get_layout(expert).add_change(values.astype(np.float32), generation, total.dense)
        for name, matrix_sum in total.matrices.items():
            total.dense[self.layout.slices[name]] += self.matrices[name].multiply_terms(matrix_sum)
        self.move_exact_tensors(total)
        return total.dense

    def move_exact_tensors(self, total: UpdateSum) -> None:
        """Move `total.exact` into `total.dense`."""
        self.add_exact_tensors(total.dense, total.exact)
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

    def add_exact_tensors(self, vector: Vector, exact: Vector) -> None:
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
            total.is_block_used[:] = True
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


def _find_median_rank(weights: Mapping[int, float]) -> int:
    ranks = sorted(weights)
    cumulative = np.cumsum([weights[rank] for rank in ranks])
    return ranks[int((cumulative >= cumulative[-1] / 2).argmax())] if ranks else 0
