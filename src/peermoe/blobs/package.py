"""A package is the one blob from which a version's weights follow: a snapshot, and the steps since.

A weights file is its own package. See docs/protocol.md.
"""

import struct
from collections.abc import Callable, Mapping
from typing import Any, Final

import msgspec
import numpy as np

from peermoe.blobs import snapshot
from peermoe.blobs.blocks import Blocks, encode_blocks, get_block_range
from peermoe.blobs.codec import FLOAT32, Buffer
from peermoe.blobs.coordinate_package import CoordinatePackages
from peermoe.blobs.float_environment import use_default_float_environment
from peermoe.blobs.sections import PLAIN_FORMAT_VERSION, Matrix, decode_message, encode_message
from peermoe.blobs.snapshot import StoredMatrix
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.model.factors import FactoredMatrix, Factors
from peermoe.model.protocol import Vector

_HEADER: Final = struct.Struct("<8sH32s")  # magic, format version, digest of the weights file
# As the start of a weights file, it would be a header length of 5 x 10^18 bytes.
_MAGIC: Final = b"PMOEPACK"
_FORMAT_VERSION: Final = 1
_SNAPSHOT_INTERVAL: Final = 8

InitialTensors = Mapping[str, Vector | FactoredMatrix]


class Contents(msgspec.Struct, frozen=True, array_like=True):
    """The weights are the initial ones if `is_seeded`, plus `matrices`, plus `dense`."""

    is_seeded: bool
    # Float32 blocks of the flat vector: small tensors and API contributions.
    dense: Blocks
    matrices: dict[str, StoredMatrix]
    # Of the merges that allowed a snapshot.
    merge_count: int = 0


_CONTENTS_DECODER: Final = msgspec.msgpack.Decoder(Contents)


def read_weights_digest(blob: Buffer) -> str | None:
    """Return the digest of the weights that `blob` encodes, or None unless it has a package header."""
    if len(blob) < _HEADER.size or blob[: len(_MAGIC)] != _MAGIC:
        return None
    return str(_HEADER.unpack_from(blob)[2].hex())


class PackageCodec:
    """Its methods are thread-safe and bit-reproducible, and raise ValueError for a malformed blob."""

    def __init__(
        self,
        codec: UpdateCodec,
        seeded_digests: Mapping[int, str],
        create_initial_weights: Callable[[int], InitialTensors | None],
    ) -> None:
        """`seeded_digests` has version 0 of the experts whose initial weights every clinic can compute."""
        self.codec = codec
        # Float32 matrices and API contributions, with room for block indices and factors.
        self.max_size = (3 if codec.has_matrices else 1) * codec.layout.file_size
        self._seeded_digests = seeded_digests
        self._create_initial_weights = create_initial_weights
        self.coordinates = None
        if codec.has_coordinates:
            self.coordinates = CoordinatePackages(
                codec, seeded_digests, self._flatten_initial_weights, self._view_weights
            )
            self.max_size = 6 * codec.layout.file_size + 4096

    @use_default_float_environment()
    def append_step(self, expert: int, package: Buffer, step: Buffer, digest: str) -> Buffer:
        """Return the package of the child version, whose weights have `digest`."""
        if self.coordinates:
            return self.coordinates.append_step(expert, package, step, digest)
        if self._is_plain_step(step):
            return self._apply_plain_step(package, step)
        return _pack_contents(self._append_step(expert, package, step), digest)

    @use_default_float_environment()
    def advance_version(self, expert: int, package: Buffer, step: Buffer) -> tuple[Buffer, Buffer, str]:
        """Return the child's package, its weights file and that file's digest."""
        if self._is_plain_step(step):
            weights = self._apply_plain_step(package, step)
            return weights, weights, compute_digest(weights)
        contents = self._append_step(expert, package, step)
        digest = compute_digest(weights := self._build_weights(expert, contents))
        return _pack_contents(contents, digest), weights, digest

    @use_default_float_environment()
    def materialise_weights(self, expert: int, package: Buffer) -> Buffer:
        """Return the weights file. Raises ValueError if it lacks the digest in the package's header."""
        if (expected := read_weights_digest(package)) is None:
            return package
        if self.coordinates:
            weights = self.coordinates.build_weights(expert, package)
        else:
            weights = self._build_weights(expert, self.read_contents(expert, package))
        if (digest := compute_digest(weights)) != expected:
            raise ValueError(
                f"the package of expert {expert} has weights of digest {digest}, expected {expected}"
            )
        return weights

    def create_initial_package(self, expert: int) -> Buffer:
        """Return a package of a seeded version 0. Its children are those of the weights file."""
        if self.coordinates:
            return self.coordinates.create_initial_package(expert)
        return _pack_contents(self._create_initial_contents(), self._seeded_digests[expert])

    def view_changes(self, package: Buffer) -> dict[str, Vector | Factors] | None:
        """Return the weights minus the initial ones, to rounding, or None unless those are the base."""
        if not read_weights_digest(package) or not (contents := self._unpack_contents(package)).is_seeded:
            return None
        layout = self.codec.layout
        changes: dict[str, Vector | Factors] = {}
        for name, shape in layout.shapes.items():
            elements, stored = layout.slices[name], contents.matrices.get(name)
            values = contents.dense.read_range(elements, layout.element_count)
            if stored and not stored.dense and values is None and len(shape) == 2:
                changes[name] = _decode_factors(self.codec.matrices[name], stored)
                continue
            values = np.zeros(elements.stop - elements.start, np.float32) if values is None else values
            if stored:
                stored.add_values(self.codec.matrices[name], values)
            changes[name] = values.reshape(shape)
        return changes

    def view_factors(self, package: Buffer, name: str) -> Factors:
        """Return one item of `view_changes`, which must be factors there."""
        return _decode_factors(self.codec.matrices[name], self._unpack_contents(package).matrices[name])

    def read_contents(self, expert: int, package: Buffer, prefers_seed: bool = False) -> Contents:
        """With `prefers_seed`, they are relative to the initial weights if every clinic can compute those."""
        is_plain = read_weights_digest(package) is None
        contents = self._read_weights_file(expert, package) if is_plain else self._unpack_contents(package)
        if prefers_seed and not contents.is_seeded and expert in self._seeded_digests:
            return self._subtract_initial_weights(expert, contents)
        return contents

    def _unpack_contents(self, package: Buffer) -> Contents:
        if (version := _HEADER.unpack_from(package)[1]) != _FORMAT_VERSION:
            raise ValueError(f"the package has format version {version}, expected {_FORMAT_VERSION}")
        contents = decode_message(_CONTENTS_DECODER, memoryview(package)[_HEADER.size :])
        if contents.matrices.keys() != self.codec.matrices.keys():
            raise ValueError(f"the package does not have the matrices {list(self.codec.matrices)[:20]}")
        return contents

    def _create_initial_contents(self) -> Contents:
        dense = encode_blocks(FLOAT32, np.empty(0, np.float32))
        return Contents(True, dense, dict.fromkeys(self.codec.matrices, StoredMatrix()))

    def _is_plain_step(self, step: Buffer) -> bool:
        return not self.codec.has_matrices or self.codec.format.read_version(step) == PLAIN_FORMAT_VERSION

    def _apply_plain_step(self, parent: Buffer, step: Buffer) -> memoryview:
        file, vector = self.codec.layout.allocate_file()
        vector[:] = self._view_weights(parent)
        self.codec.apply_update(vector, step)
        return file.toreadonly()

    def _append_step(self, expert: int, package: Buffer, step: Buffer) -> Contents:
        codec, sections = self.codec, self.codec.format.unpack_sections(step)
        parent = self.read_contents(expert, package, prefers_seed=sections.allows_snapshot)
        total = codec.create_sum()
        total.is_block_used[parent.dense.add_values(total.dense)] = True
        codec.add_dense_sections(total, sections, 1.0)
        codec.move_exact_tensors(total)
        merge_count, matrices = parent.merge_count + sections.allows_snapshot, {}
        # Staggered, so that a clinic takes only a few snapshots in each round.
        is_due = (merge_count + expert) % _SNAPSHOT_INTERVAL == 0
        for name, matrix in codec.matrices.items():
            stored, dense_step = parent.matrices[name], sections.matrix_blocks.get(name)
            if name in sections.factors:
                stored = snapshot.append_factors(matrix, stored, sections.factors[name])
            if not sections.allows_snapshot:
                if dense_step:
                    dense_step.add_values(total.dense[codec.layout.slices[name]])
                    total.is_block_used[get_block_range(codec.layout.slices[name])] = True
            elif (
                dense_step
                or stored.is_lossless
                or snapshot.has_large_steps(matrix, stored)
                or (is_due and stored.steps)
            ):
                stored = snapshot.take_snapshot(matrix, stored, dense_step, parent.is_seeded)
            matrices[name] = stored
        dense = encode_blocks(FLOAT32, total.dense, total.is_block_used)
        return Contents(parent.is_seeded, dense, matrices, merge_count)

    def _build_weights(self, expert: int, contents: Contents) -> memoryview:
        file, vector = self.codec.layout.allocate_file()
        if contents.is_seeded:
            self._flatten_initial_weights(expert, out=vector)
        else:
            vector[:] = 0
        for name, matrix in self.codec.matrices.items():
            contents.matrices[name].add_values(matrix, vector[self.codec.layout.slices[name]])
        contents.dense.add_values(vector)
        return file.toreadonly()

    def _read_weights_file(self, expert: int, file: Buffer) -> Contents:
        if expert in self._seeded_digests and compute_digest(file) == self._seeded_digests[expert]:
            return self._create_initial_contents()
        vector, matrices = self._view_weights(file).copy(), {}
        for name in self.codec.matrices:
            values = vector[self.codec.layout.slices[name]]
            matrices[name] = StoredMatrix(encode_blocks(FLOAT32, values))
            values[:] = 0
        return Contents(False, encode_blocks(FLOAT32, vector), matrices)

    def _subtract_initial_weights(self, expert: int, contents: Contents) -> Contents:
        vector, matrices = -self._flatten_initial_weights(expert), {}
        for name, matrix in self.codec.matrices.items():
            contents.matrices[name].add_values(matrix, values := vector[self.codec.layout.slices[name]])
            matrices[name] = StoredMatrix(encode_blocks(FLOAT32, values))
            values[:] = 0
        contents.dense.add_values(vector)
        return Contents(True, encode_blocks(FLOAT32, vector), matrices, contents.merge_count)

    def _flatten_initial_weights(self, expert: int, out: Vector | None = None) -> Vector:
        if (tensors := self._create_initial_weights(expert)) is None:
            raise ValueError(
                f"the package needs the initial weights of expert {expert}, which are not seeded"
            )
        vector = np.empty(self.codec.layout.element_count, np.float32) if out is None else out
        for name, view in self.codec.layout.split_vector(vector).items():
            if isinstance(tensor := tensors[name], FactoredMatrix):
                tensor.write_initial_rows(view)
            else:
                view[...] = tensor
        return vector

    def _view_weights(self, file: Buffer) -> Vector:
        layout = self.codec.layout
        if len(file) != layout.file_size or file[: len(layout.header)] != layout.header:
            raise ValueError(
                f"the blob of {len(file)} bytes is not a weights file of {layout.file_size} bytes"
            )
        return layout.view_vector(file)


def _pack_contents(contents: Contents, digest: str) -> memoryview:
    return encode_message(_HEADER.pack(_MAGIC, _FORMAT_VERSION, bytes.fromhex(digest)), contents)


def _decode_factors(matrix: Matrix, stored: StoredMatrix) -> Factors:
    terms = stored.list_terms(matrix)
    if not terms:
        return Factors(np.empty((matrix.shape[0], 0), np.float32), np.empty((0, matrix.shape[1]), np.float32))
    short = np.concatenate([term.decode_short() for term in terms], dtype=np.float32)
    # It stays int8, because a prediction converts it block by block.
    long: Any = np.concatenate([term.unpack_long(max(matrix.shape)) for term in terms])
    return Factors(long.T, short) if matrix.is_transposed else Factors(short.T, long)
