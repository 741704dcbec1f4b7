"""The `ReleasedDecoder`: updates with large matrices, and packages of format version 1."""

from collections.abc import Callable
from functools import partial
from typing import Any, Final

import msgspec
import numpy as np

from peermoe.blobs.blocks import Blocks, encode_blocks
from peermoe.blobs.codec import ENCODINGS, FLOAT32, HEADER, Buffer
from peermoe.blobs.package import read_weights_digest
from peermoe.blobs.released import Seed
from peermoe.blobs.sections import SPARSE, decode_message, encode_message, read_format
from peermoe.blobs.store import compute_digest
from peermoe.migrations.released_encoding import snapshot
from peermoe.migrations.released_encoding.factors import apply_factors
from peermoe.migrations.released_encoding.sections import Matrix, Sections, choose_matrices
from peermoe.migrations.released_encoding.snapshot import StoredMatrix
from peermoe.migrations.released_encoding.sparse import add_sparse_values
from peermoe.model.factors import Factors
from peermoe.model.layout import Layout
from peermoe.model.protocol import ModelSpec, Vector

# The magic, the format version and the digest of the weights file.
_MAGIC_AND_VERSION, _HEADER_SIZE = b"PMOEPACK\x01\x00", 42
_SNAPSHOT_INTERVAL: Final = 8


class Contents(msgspec.Struct, frozen=True, array_like=True):
    """The weights are the initial ones if `is_seeded`, plus `matrices`, plus `dense`."""

    is_seeded: bool
    # Float32 blocks of the flat vector: small tensors and API contributions.
    dense: Blocks
    matrices: dict[str, StoredMatrix]
    # Of the merges that allowed a snapshot.
    merge_count: int = 0


class ReleasedEncoding:
    """Its methods are thread-safe and bit-reproducible."""

    def __init__(self, spec: ModelSpec) -> None:
        self._layout = Layout(spec.expert_shapes)
        self._exact_layout = Layout({name: spec.expert_shapes[name] for name in spec.exact_tensors or ()})
        shapes = {
            name: shape
            for name, shape in self._layout.shapes.items()
            if name not in self._exact_layout.shapes
        }
        self._matrices = choose_matrices(shapes, bool(spec.update_rank))

    def add_values(self, blob: Buffer, vector: Vector, coefficient: float) -> None:
        if read_format(blob, vector.size) == SPARSE:
            add_sparse_values(blob, vector, coefficient)
            return
        sections = self._unpack_sections(blob)
        for name in sections.list_matrix_names():
            matrix, values = self._matrices[name], vector[self._layout.slices[name]]
            if name in sections.matrices:
                ENCODINGS["int16"].accumulate_blob(sections.matrices[name], values, coefficient)
            if name in sections.matrix_blocks:
                sections.matrix_blocks[name].add_values(values, coefficient)
            if name in sections.tails:
                sections.tails[name].add_values(matrix.orient_values(values), coefficient)
            if name in sections.factors:
                term = matrix.view_factors(sections.factors[name]).scale_matrix(coefficient)
                apply_factors(matrix.orient_values(values), [term])

    def append_step(self, seed: Seed, package: Buffer | None, step: Buffer) -> Buffer:
        sections, slices = self._unpack_sections(step), self._layout.slices
        parent = self._read_contents(seed, package)
        if sections.allows_snapshot and not parent.is_seeded and seed.digest:
            parent = self._subtract_initial_weights(seed, parent)
        parent.dense.add_values(dense := np.zeros(self._layout.element_count, np.float32))
        sections.dense.add_values(dense)
        exact = FLOAT32.decode_blob(sections.exact, self._exact_layout.element_count)
        for name, source in self._exact_layout.slices.items():
            dense[slices[name]] += exact[source]
        merge_count, matrices = parent.merge_count + sections.allows_snapshot, {}
        is_due = (merge_count + seed.expert) % _SNAPSHOT_INTERVAL == 0
        for name, matrix in self._matrices.items():
            stored, dense_step = parent.matrices[name], sections.matrix_blocks.get(name)
            if name in sections.factors:
                stored = snapshot.append_factors(matrix, stored, sections.factors[name])
            if not sections.allows_snapshot:
                if dense_step:
                    dense_step.add_values(dense[slices[name]])
            elif (
                dense_step
                or stored.is_lossless
                or snapshot.has_large_steps(matrix, stored)
                or (is_due and stored.steps)
            ):
                stored = snapshot.take_snapshot(matrix, stored, dense_step, parent.is_seeded)
            matrices[name] = stored
        return encode_message(
            b"", Contents(parent.is_seeded, encode_blocks(FLOAT32, dense), matrices, merge_count)
        )

    def write_weights(self, seed: Seed, package: Buffer, vector: Vector) -> None:
        if (contents := self._unpack_contents(package)).is_seeded:
            seed.write_weights(vector)
        else:
            vector[:] = 0
        for name, matrix in self._matrices.items():
            contents.matrices[name].add_values(matrix, vector[self._layout.slices[name]])
        contents.dense.add_values(vector)

    def view_changes(self, package: Buffer) -> dict[str, Vector | Callable[[], Factors]] | None:
        if not (contents := self._unpack_contents(package)).is_seeded:
            return None
        changes: dict[str, Vector | Callable[[], Factors]] = {}
        for name, shape in self._layout.shapes.items():
            elements, stored = self._layout.slices[name], contents.matrices.get(name)
            values = contents.dense.read_range(elements, self._layout.element_count)
            if stored and not stored.dense and values is None and len(shape) == 2:
                changes[name] = partial(_decode_factors, self._matrices[name], stored)
            elif stored or values is not None:
                values = np.zeros(elements.stop - elements.start, np.float32) if values is None else values
                if stored:
                    stored.add_values(self._matrices[name], values)
                changes[name] = values.reshape(shape)
        return changes

    def _unpack_sections(self, blob: Buffer) -> Sections:
        sections = decode_message(Sections, blob, HEADER.size)
        for name in sections.list_matrix_names():
            if name not in self._matrices:
                raise ValueError(f"the blob names {name[:100]!r}, which is not a large matrix")
        return sections

    def _unpack_contents(self, package: Buffer) -> Contents:
        if package[: len(_MAGIC_AND_VERSION)] != _MAGIC_AND_VERSION:
            raise ValueError("the package has an unknown format version")
        contents = decode_message(Contents, package, _HEADER_SIZE)
        if contents.matrices.keys() != self._matrices.keys():
            raise ValueError(f"the package does not have the matrices {list(self._matrices)[:20]}")
        return contents

    def _read_contents(self, seed: Seed, package: Buffer | None) -> Contents:
        if package and read_weights_digest(package):
            return self._unpack_contents(package)
        if package is None or compute_digest(package) == seed.digest:
            dense = encode_blocks(FLOAT32, np.empty(0, np.float32))
            return Contents(True, dense, dict.fromkeys(self._matrices, StoredMatrix()))
        vector, matrices = self._layout.view_checked_vector(package).copy(), {}
        for name in self._matrices:
            values = vector[self._layout.slices[name]]
            matrices[name] = StoredMatrix(encode_blocks(FLOAT32, values))
            values[:] = 0
        return Contents(False, encode_blocks(FLOAT32, vector), matrices)

    def _subtract_initial_weights(self, seed: Seed, contents: Contents) -> Contents:
        seed.write_weights(vector := np.empty(self._layout.element_count, np.float32))
        vector, matrices = -vector, {}
        for name, matrix in self._matrices.items():
            contents.matrices[name].add_values(matrix, values := vector[self._layout.slices[name]])
            matrices[name] = StoredMatrix(encode_blocks(FLOAT32, values))
            values[:] = 0
        contents.dense.add_values(vector)
        return Contents(True, encode_blocks(FLOAT32, vector), matrices, contents.merge_count)


def _decode_factors(matrix: Matrix, stored: StoredMatrix) -> Factors:
    terms = stored.list_terms(matrix)
    if not terms:
        return Factors(np.empty((matrix.shape[0], 0), np.float32), np.empty((0, matrix.shape[1]), np.float32))
    short = np.concatenate([term.decode_short() for term in terms], dtype=np.float32)
    # It stays int8, because a prediction converts it block by block.
    long: Any = np.concatenate([term.unpack_long(max(matrix.shape)) for term in terms])
    return Factors(long.T, short) if matrix.is_transposed else Factors(short.T, long)
