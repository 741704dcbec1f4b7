"""Encodes a network's contributions, partial sums and remainders, and the steps of a dense encoding.

Under `lowrank`, trainers' coordinates and API deltas are summed and rounded separately, so that the error
bound of an API delta does not depend on the trainers.
"""

import dataclasses
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from peermoe.blobs import sections
from peermoe.blobs.blocks import BlockMask, encode_blocks, view_bytes
from peermoe.blobs.codec import (
    BLOCK_LENGTH,
    ENCODINGS,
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
    MIN_UNIT,
    Contribution,
    CoordinateLayout,
    Delta,
    measure_square_sum,
    multiply_factors,
    round_vector,
    scale_randomly,
)
from peermoe.blobs.float_environment import use_default_float_environment
from peermoe.blobs.released import ReleasedDecoder
from peermoe.blobs.sections import EncodedContribution, EncodedSum, Sections, decode_message
from peermoe.model.factors import Coordinates
from peermoe.model.layout import Layout
from peermoe.model.protocol import ModelSpec, SharedUpdate, Trainer, Vector

# No model's update is this large. The limit depends on nothing but the delta, so a refusal is final.
MAX_ROOT_MEAN_SQUARE: Final = 256.0
# Late work adds earlier generations to a sum: at most one for each merge by which its base may be behind.
_MAX_SUMMED_GENERATION_COUNT: Final = 16
# With a version's 16 bits, its coordinates then have the precision of float32.
_RESIDUAL_ENCODING: Final = ENCODINGS["int8"]


@dataclass
class UpdateSum:
    """A weighted sum of contributions. Pages of `dense` that no block touches are never allocated."""

    dense: Vector
    is_block_used: BlockMask
    exact: Vector
    # By generation. Each term is an integer times a power of two, so float64 adds them without rounding.
    coordinates: dict[int, NDArray[np.float64]] = field(default_factory=dict)
    # Whether `dense` enters the weights without a remainder: matrices as int16, and the rest exactly.
    is_lossless: bool = False

    def add_coordinates(self, generation: int, values: NDArray[Any], factor: float = 1.0) -> None:
        if generation not in self.coordinates:
            self.coordinates[generation] = np.zeros(len(values))
        if len(values) != (length := len(self.coordinates[generation])):
            raise ValueError(f"the blob has {len(values)} coordinates, expected {length}")
        self.coordinates[generation] += np.multiply(values, factor, dtype=np.float64)


def randomise_shared_update(trainer: Trainer, update: SharedUpdate, noise_seed: bytes) -> SharedUpdate:
    """Give random factors to the trainer's `shared_delta_names`. Its other tensors are statistics."""
    tensors = dict(update.tensors)
    for name in tensors.keys() & getattr(trainer, "shared_delta_names", ()):
        tensors[name] = np.array(tensors[name], np.float32, order="C")
        scale_randomly(tensors[name].reshape(-1), noise_seed + name.encode())
    return dataclasses.replace(update, tensors=tensors)


class UpdateCodec:
    """Its methods are thread-safe, and raise ValueError for a malformed blob or a value out of range."""

    def __init__(self, spec: ModelSpec, encoding_name: str, released: ReleasedDecoder | None = None) -> None:
        self.layout = layout = Layout(spec.expert_shapes)
        self.has_coordinates = encoding_name == LOW_RANK
        self._released = released
        self._spec = spec
        self._encoding = encoding = get_encoding(encoding_name)
        self._layouts: dict[int, CoordinateLayout] = {}
        # A network of the first 0.1.0 release has no `exact_tensors`.
        self.buffer_names = spec.exact_tensors or tuple(
            name for name in layout.shapes if name.endswith(("running_mean", "running_var"))
        )
        self._has_exact_section = bool(spec.exact_tensors) and not encoding.is_lossless
        exact_names = self.buffer_names if self._has_exact_section or self.has_coordinates else ()
        self.exact_layout = Layout({name: layout.shapes[name] for name in exact_names})
        self._has_sections = self._has_exact_section or (
            self.has_coordinates and any(map(sections.find_large_matrix, layout.shapes.values()))
        )
        self.has_variable_sizes = self._has_sections or self.has_coordinates
        # Of a version whose record has no sizes.
        self.implied_step_size = encoding.get_size(layout.element_count)
        self.implied_remainder_size = encoding.sum_encoding.get_size(layout.element_count)
        # Of a trainer's contribution, and of a partial sum.
        exact_bytes = 4 * self.exact_layout.element_count
        self.typical_size = self.implied_step_size + exact_bytes
        self.typical_sum_size = self.implied_remainder_size + exact_bytes
        edge_bytes = 8 * count_blocks(layout.element_count)
        self.max_size = 2 * self.typical_sum_size + edge_bytes + 4096 * (len(layout.shapes) + 1)
        if self.has_coordinates:
            lengths = [self.get_layout(expert).length for expert in range(spec.expert_count)]
            self.typical_size = 2 * sum(lengths) // len(lengths) + exact_bytes + 64
            self.typical_sum_size = 4 * self.typical_size
            self.max_size += _MAX_SUMMED_GENERATION_COUNT * 8 * max(lengths)

    @property
    def merge_size(self) -> int:
        """What a root stores for one merge: the weights, the step and its rounding error."""
        return self.layout.file_size + self.typical_size + self.typical_sum_size

    def estimate_step_size(self, expert: int) -> int:
        """A version of the shared parts is downloaded whole."""
        if expert < 0:
            return 4 * sum(map(math.prod, self._spec.shared_shapes.values()))
        return 2 * self.get_layout(expert).length if self.has_coordinates else self.typical_size

    def get_layout(self, expert: int) -> CoordinateLayout:
        if expert not in self._layouts:
            if not 0 <= expert < self._spec.expert_count:
                raise ValueError(f"expert must be 0 to {self._spec.expert_count - 1}, got {expert}")
            self._layouts[expert] = CoordinateLayout(self._spec, expert, self.layout, self.buffer_names)
        return self._layouts[expert]

    def get_released_decoder(self) -> ReleasedDecoder:
        if not (self._released and self.has_coordinates):
            raise ValueError("the blob has the `lowrank` format of a release before 0.3.0")
        return self._released

    # Contributions

    def encode_delta(
        self,
        delta: Delta,
        expert: int = 0,
        generation: int = 0,
        *,
        is_dense: bool = False,
        noise_seed: bytes = b"",
    ) -> memoryview:
        """Return a contribution. With `is_dense`, every element keeps the dense encoding's error bound."""
        if self.has_coordinates and not is_dense:
            return self.encode_contribution(
                self.quantise_delta(delta, expert, generation, noise_seed=noise_seed)
            )
        tensors = self.expand_delta(delta, expert, generation)
        total = self.create_sum()
        self.layout.flatten_tensors(tensors, out=total.dense)
        self._check_tensors(tensors)
        total.is_block_used[:] = True
        for name, target in self.exact_layout.slices.items() if self._has_exact_section else ():
            total.exact[target] = total.dense[self.layout.slices[name]]
            total.dense[self.layout.slices[name]] = 0
        return self._encode_dense(self._encoding, total)

    def expand_delta(self, delta: Delta, expert: int, generation: int) -> dict[str, Vector]:
        """Return `delta` as dense tensors. One with `Coordinates` may lack the omitted tensors."""
        layout, shapes, tensors = self.get_layout(expert), self.layout.shapes, {}
        if any(isinstance(change, Coordinates) for change in delta.values()):
            omitted = shapes.keys() - {*layout.shapes, *self.buffer_names, *delta}
            tensors = {name: np.zeros(shapes[name], np.float32) for name in omitted}
        for name, change in delta.items():
            if not isinstance(change, Coordinates):
                tensors[name] = multiply_factors(change)
            elif name in layout.shapes and (basis := layout.find_basis(name, generation)):
                tensors[name] = basis.expand_coordinates(change.values).reshape(shapes[name])
            else:
                tensors[name] = change.values
        return tensors

    def quantise_delta(
        self,
        delta: Delta,
        expert: int,
        generation: int,
        max_norm: int = MAX_INTEGER_NORM,
        min_unit: float = MIN_UNIT,
        noise_seed: bytes = b"",
    ) -> Contribution:
        """Project a trainer's delta onto the bases of `generation`. It may lack the omitted tensors.

        A `noise_seed` randomises the coordinates, and must stay secret.
        """
        layout, shapes = self.get_layout(expert), self.layout.shapes
        if not {*layout.shapes, *self.buffer_names} <= delta.keys() <= shapes.keys():
            raise ValueError(f"tensor names are {sorted(delta)[:20]}, expected {list(shapes)[:20]}")
        with np.errstate(over="ignore", invalid="ignore"):
            parts = {name: layout.project_tensor(name, delta[name], generation) for name in layout.shapes}
        buffers = {name: np.asarray(delta[name], np.float32) for name in self.buffer_names}
        self._check_tensors(parts | buffers)
        vector = np.concatenate([np.empty(0, np.float32), *parts.values()])
        if noise_seed:
            scale_randomly(vector, noise_seed)
        unit, integers = round_vector(vector, max_norm, min_unit)
        return Contribution(expert, generation, unit, integers, self.exact_layout.flatten_tensors(buffers))

    def encode_contribution(self, contribution: Contribution) -> memoryview:
        expert, generation, unit, values, buffers = contribution
        encoded = expert, generation, unit, view_bytes(values), FLOAT32.encode_vector(buffers)
        return self._pack_blob(sections.CONTRIBUTION, EncodedContribution(*encoded))

    def read_contribution(self, blob: Buffer) -> Contribution | None:
        """Return None unless `blob` has the header of a trainer's coordinates."""
        if not self.has_coordinates or self._read_format(blob) != sections.CONTRIBUTION:
            return None
        encoded = decode_message(EncodedContribution, blob, HEADER.size)
        if not 0 <= encoded.expert < self._spec.expert_count or (
            len(encoded.values) != 2 * self.get_layout(encoded.expert).length
        ):
            raise ValueError(f"the blob does not have the coordinates of expert {encoded.expert}")
        FLOAT32.measure_norm(encoded.buffers, count := self.exact_layout.element_count)
        values, buffers = np.frombuffer(encoded.values, "<i2"), FLOAT32.decode_blob(encoded.buffers, count)
        return Contribution(encoded.expert, encoded.generation, encoded.unit, values, buffers)

    def measure_norm(self, blob: Buffer, expert: int | None = None) -> float:
        """Validate a contribution, which must be to `expert` if that is given, and return its L2 norm."""
        if contribution := self.read_contribution(blob):
            if expert not in (None, contribution.expert):
                raise ValueError(f"the blob has coordinates of expert {contribution.expert}, not {expert}")
            square_sum = contribution.unit**2 * measure_square_sum(contribution.values)
            return math.sqrt(square_sum + measure_square_sum(contribution.buffers))
        parts, is_released = self._unpack_dense(blob)
        if is_released:
            with np.errstate(over="ignore", invalid="ignore"):
                check_magnitude(vector := self.decode_update(blob), MAX_MAGNITUDE)
            return math.sqrt(measure_square_sum(vector))
        if not parts:
            return self._encoding.measure_norm(blob, self.layout.element_count)
        length = BLOCK_LENGTH * len(parts.dense.list_indices(self.layout.element_count))
        return math.hypot(
            self._encoding.measure_norm(parts.blocks, length),
            FLOAT32.measure_norm(parts.exact, self.exact_layout.element_count * self._has_exact_section),
        )

    @use_default_float_environment()
    def apply_update(self, vector: Vector, blob: Buffer) -> None:
        """Add a contribution, or a step between weights files, to `vector` in place."""
        if contribution := self.read_contribution(blob):
            coordinates = contribution.values * np.float32(contribution.unit)
            self.get_layout(contribution.expert).add_change(coordinates, contribution.generation, vector)
            self.add_exact_tensors(vector, contribution.buffers)
            return
        total = UpdateSum(vector, np.zeros(count_blocks(vector.size), bool), self._create_exact_vector())
        self._add_dense(self._encoding, blob, total, 1.0)
        if self._has_exact_section:
            self.add_exact_tensors(vector, total.exact)

    def decode_update(self, blob: Buffer) -> Vector:
        self.apply_update(vector := np.zeros(self.layout.element_count, np.float32), blob)
        return vector

    def add_exact_tensors(self, vector: Vector, exact: Vector) -> None:
        for name, source in self.exact_layout.slices.items():
            vector[self.layout.slices[name]] += exact[source]

    # Sums

    def create_sum(self) -> UpdateSum:
        count = self.layout.element_count
        dense, is_block_used = np.zeros(count, np.float32), np.zeros(count_blocks(count), bool)
        return UpdateSum(dense, is_block_used, self._create_exact_vector())

    @use_default_float_environment()
    def add_contributions(
        self, total: UpdateSum, terms: Sequence[tuple[Buffer, float]], omits_buffers: bool = False
    ) -> None:
        """Add coefficient x contribution for each term. The bits depend only on the order of the terms.

        With `omits_buffers`, the tensors in `buffer_names` stay unchanged.
        """
        views = [total.exact, *(total.dense[self.layout.slices[name]] for name in self.buffer_names)]
        kept = [(view, view.copy()) for view in views if omits_buffers]
        for blob, coefficient in terms:
            if contribution := self.read_contribution(blob):
                # The ledger records a coefficient as float32.
                factor = np.float32(coefficient)
                total.add_coordinates(
                    contribution.generation, contribution.values, float(factor) * contribution.unit
                )
                total.exact += contribution.buffers * factor
            else:
                self._add_dense(self._encoding, blob, total, coefficient)
        for view, values in kept:
            view[...] = values

    @use_default_float_environment()
    def add_exact_values(self, total: UpdateSum, values: Vector) -> None:
        """Add a flat change of the weights, which enters them in this merge and leaves no remainder."""
        total.dense += values
        total.is_block_used[:], total.is_lossless = True, True

    @use_default_float_environment()
    def add_sum(self, total: UpdateSum, blob: Buffer, coefficient: float = 1.0) -> None:
        """Add a partial sum or a remainder."""
        encoding = self._encoding.sum_encoding
        if not self.has_coordinates or self._read_format(blob) != sections.SUM:
            self._add_dense(encoding, blob, total, coefficient)
            return
        encoded = decode_message(EncodedSum, blob, HEADER.size)
        total.is_block_used[encoded.dense.add_values(total.dense, coefficient)] = True
        total.is_lossless |= encoded.is_lossless
        FLOAT32.accumulate_blob(encoded.exact, total.exact, coefficient)
        for generation, values in encoded.coordinates.items():
            total.add_coordinates(generation, np.frombuffer(values, "<f8"), coefficient)
        for generation, values in encoded.rounded_coordinates.items():
            rounded = _RESIDUAL_ENCODING.decode_blob(values, HEADER.unpack_from(values)[3])
            total.add_coordinates(generation, rounded, coefficient)

    @use_default_float_environment()
    def encode_sum(self, total: UpdateSum, is_rounded: bool = False) -> memoryview:
        encoding, items = self._encoding.sum_encoding, sorted(total.coordinates.items())
        if not self.has_coordinates:
            return self._encode_dense(encoding, total)
        encoded = EncodedSum(
            encode_blocks(FLOAT32 if total.is_lossless else encoding, total.dense, total.is_block_used),
            total.is_lossless,
            FLOAT32.encode_vector(total.exact, MAX_SUM_MAGNITUDE),
            {generation: view_bytes(values) for generation, values in items if not is_rounded},
            {
                generation: _RESIDUAL_ENCODING.encode_vector(values.astype(np.float32), MAX_SUM_MAGNITUDE)
                for generation, values in items
                if is_rounded
            },
        )
        return self._pack_blob(sections.SUM, encoded)

    def encode_remainder(self, total: UpdateSum) -> memoryview | None:
        """Return what a step has left in `total`, or None under a lossless encoding."""
        return None if self._encoding.is_lossless else self.encode_sum(total, is_rounded=True)

    @use_default_float_environment()
    def decode_sum(self, blob: Buffer, expert: int = 0) -> Vector:
        """Return a partial sum or a remainder of `expert`."""
        self.add_sum(total := self.create_sum(), blob)
        for generation, values in total.coordinates.items():
            self.get_layout(expert).add_change(values.astype(np.float32), generation, total.dense)
        self.add_exact_tensors(total.dense, total.exact)
        return total.dense

    @use_default_float_environment()
    def extract_step(self, total: UpdateSum, remainders: Sequence[Buffer]) -> memoryview:
        """Return a dense encoding's step for `total` plus `remainders`, and leave its error in `total`."""
        for remainder in remainders:
            self.add_sum(total, remainder)
        self._add_dense(self._encoding, step := self._encode_dense(self._encoding, total), total, -1.0)
        return step

    def _create_exact_vector(self) -> Vector:
        return np.zeros(self.exact_layout.element_count, np.float32)

    def _check_tensors(self, tensors: Mapping[str, Vector]) -> None:
        square_sum = 0.0
        for name, values in tensors.items():
            square_sum += measure_square_sum(values)
            if not square_sum <= self.layout.element_count * MAX_ROOT_MEAN_SQUARE**2:
                raise ValueError(
                    f"values must be finite, with a root mean square of at most {MAX_ROOT_MEAN_SQUARE:g}; "
                    f"tensor {name!r} takes it to {math.sqrt(square_sum / self.layout.element_count):g}"
                )

    def _read_format(self, blob: Buffer) -> sections.Format | None:
        return sections.read_format(blob, self.layout.element_count)

    def _pack_blob(self, blob_format: sections.Format, message: object) -> memoryview:
        return sections.encode_message(HEADER.pack(MAGIC, *blob_format, self.layout.element_count), message)

    def _encode_dense(self, encoding: Encoding, total: UpdateSum) -> memoryview:
        if not self._has_sections:
            return encoding.encode_vector(total.dense, MAX_SUM_MAGNITUDE)
        dense = encode_blocks(encoding, total.dense, total.is_block_used)
        exact = FLOAT32.encode_vector(
            total.exact[: None if self._has_exact_section else 0], MAX_SUM_MAGNITUDE
        )
        return self._pack_blob(sections.SECTIONS, Sections(dense.edges, dense.values, exact))

    def _unpack_dense(self, blob: Buffer) -> tuple[Sections | None, bool]:
        """Return the blob's sections, if any, and whether it has values that need the released decoder."""
        blob_format = self._read_format(blob)
        if not self._has_sections or blob_format not in (sections.SECTIONS, sections.FACTORED_SECTIONS):
            return None, blob_format == sections.SPARSE
        parts = decode_message(Sections, blob, HEADER.size)
        return parts, bool(parts.factors or parts.matrices) or blob_format == sections.FACTORED_SECTIONS

    def _add_dense(self, encoding: Encoding, blob: Buffer, total: UpdateSum, coefficient: float) -> None:
        parts, is_released = self._unpack_dense(blob)
        if parts:
            total.is_block_used[parts.dense.add_values(total.dense, coefficient)] = True
            if self._has_exact_section:
                FLOAT32.accumulate_blob(parts.exact, total.exact, coefficient)
        elif not is_released:
            encoding.accumulate_blob(blob, total.dense, coefficient)
            total.is_block_used[:] = True
        if is_released:
            self.get_released_decoder().add_values(blob, total.dense, coefficient)
            total.is_block_used[:], total.is_lossless = True, True
