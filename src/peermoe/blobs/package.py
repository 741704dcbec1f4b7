"""A package is the one blob from which a version's weights follow: its coordinates, and a snapshot.

A step has the whole coordinates, so it applies to every package with the same snapshot. A weights file is its
own package. See docs/protocol.md.
"""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np

from peermoe.blobs.blocks import NO_BLOCKS, Blocks, encode_blocks
from peermoe.blobs.codec import FLOAT32, LOW_RANK, Buffer, get_encoding
from peermoe.blobs.coordinates import CoordinateLayout, multiply_factors
from peermoe.blobs.float_environment import use_default_float_environment
from peermoe.blobs.released import Seed
from peermoe.blobs.sections import (
    FACTORED_SECTIONS,
    PACKAGE_HEADER,
    PACKAGE_MAGIC,
    Generation,
    decode_message,
    encode_message,
    read_format,
)
from peermoe.blobs.sections import read_weights_digest as read_weights_digest
from peermoe.blobs.snapshot import FINE_ENCODING, Increment, Snapshot, SnapshotCodec
from peermoe.blobs.store import compute_digest
from peermoe.blobs.update_codec import UpdateCodec, UpdateSum
from peermoe.blobs.weights_digest import InitialTensors as InitialTensors
from peermoe.blobs.weights_digest import compute_weights_digest, write_initial_tensor
from peermoe.model.basis import VersionTensors
from peermoe.model.factors import FactoredMatrix, Factors
from peermoe.model.protocol import Vector

_STEP_MAGIC: Final = b"PMOESTEP"
_FORMAT_VERSION, _RELEASED_FORMAT_VERSION = 2, 1
# A step of `_FORMAT_VERSION` has the same fields, but can flatten a snapshot to fewer than 16 bits.
_STEP_FORMAT_VERSION = 3
# The rounding error of folded coordinates is on a basis that no later merge uses.
_LAYER_ENCODING = FINE_ENCODING
# Writing a smaller part again costs less than a file of its own.
_MIN_SHARED_BYTES: Final = 128 << 10


class MergedVersion(NamedTuple):
    package: Buffer
    # May be empty unless the caller needs them.
    weights: Buffer
    digest: str
    step: Buffer
    # None under a lossless encoding.
    remainder: Buffer | None


class _State(msgspec.Struct, frozen=True, array_like=True):
    # Empty if there is no snapshot.
    snapshot_digest: str
    generation: Generation
    # The sum of the trainers' contributions since the last fold.
    coordinates: Blocks
    # The change of the exact tensors, as float32.
    buffers: Blocks


class _Package(msgspec.Struct, frozen=True, array_like=True):
    state: _State
    # An encoded `Snapshot`, or nothing for seeded initial weights.
    snapshot: memoryview


class _Step(msgspec.Struct, frozen=True, array_like=True):
    state: _State
    parent_snapshot_digest: str
    increment: Increment


_INITIAL_PACKAGE: Final = _Package(_State("", 0, NO_BLOCKS, NO_BLOCKS), memoryview(b""))


def keeps_snapshot(step: Buffer) -> bool:
    """Return whether `step` changes only the coordinates, so that the next one applies to its parent too."""
    return (
        bool(_read_step_version(step)) and decode_message(_Step, step, PACKAGE_HEADER.size).increment.is_empty
    )


def read_generation(package: Buffer) -> int:
    return _unpack_package(package).state.generation if _has_header(package, PACKAGE_MAGIC) else 0


def list_stable_ranges(package: Buffer) -> list[slice]:
    """Return the large parts of the package's snapshot, which most merges leave unchanged."""
    if not _has_header(package, PACKAGE_MAGIC):
        return []
    try:
        snapshot = _unpack_snapshot(_unpack_package(package))
    except ValueError:
        # A holder stores any blob that has its digest.
        return []
    parts = (
        snapshot.base,
        snapshot.flattened.values,
        *(b.values for _, b in snapshot.folded),
        snapshot.dense.values,
    )
    starts = (
        (_get_address(part) - _get_address(package), part) for part in parts if len(part) >= _MIN_SHARED_BYTES
    )
    return [slice(start, start + len(part)) for start, part in starts]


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
        # A released package takes up to three times the weights file, and the other parts less than that.
        self.max_size = 6 * codec.layout.file_size + 4096 if codec.has_coordinates else codec.layout.file_size
        self._seeded_digests = seeded_digests
        self._create_initial_weights = create_initial_weights

    @use_default_float_environment()
    def advance_version(
        self,
        expert: int,
        parent: Buffer,
        total: UpdateSum,
        remainders: Sequence[Buffer],
        folds: bool,
        initial: InitialTensors | None = None,
        needs_weights: bool = True,
    ) -> MergedVersion:
        """With `folds`, the child has the next generation of bases. Overwrites `total`."""
        if not self.codec.has_coordinates:
            weights = self._add_to_weights(parent, dense_step := self.codec.extract_step(total, remainders))
            digest = compute_digest(weights)
            return MergedVersion(weights, weights, digest, dense_step, self.codec.encode_remainder(total))
        contents = self._read_package(expert, parent)
        step = self._extract_step(expert, contents.state, total, remainders, folds)
        contents = self._apply_step(expert, contents, step, _STEP_FORMAT_VERSION)
        if needs_weights or contents.snapshot:
            digest = compute_digest(weights := self._build_weights(expert, contents, initial))
        else:
            digest, weights = self._compute_seeded_digest(expert, contents.state, initial), memoryview(b"")
        package = _pack_blob(PACKAGE_MAGIC, digest, contents)
        # Without a snapshot, a package is no larger than a step, and needs no parent.
        step_blob = (
            _pack_blob(_STEP_MAGIC, digest, step, _STEP_FORMAT_VERSION) if contents.snapshot else package
        )
        return MergedVersion(package, weights, digest, step_blob, self.codec.encode_remainder(total))

    @use_default_float_environment()
    def append_step(self, expert: int, package: Buffer, step: Buffer, digest: str) -> Buffer:
        """Return the package of the step's version, whose weights have `digest`."""
        if _has_header(step, PACKAGE_MAGIC):
            return step
        if version := _read_step_version(step):
            parent = self._read_package(expert, package)
            decoded = decode_message(_Step, step, PACKAGE_HEADER.size)
            return _pack_blob(PACKAGE_MAGIC, digest, self._apply_step(expert, parent, decoded, version))
        if read_format(step, self.codec.layout.element_count) != FACTORED_SECTIONS:
            return self._add_to_weights(package, step)
        is_initial = _has_header(package, PACKAGE_MAGIC) and _unpack_package(package) == _INITIAL_PACKAGE
        released = self.codec.get_released_decoder()
        child = released.append_step(self._get_seed(expert), None if is_initial else package, step)
        return PACKAGE_HEADER.pack(PACKAGE_MAGIC, _RELEASED_FORMAT_VERSION, bytes.fromhex(digest)) + child

    @use_default_float_environment()
    def materialise_weights(self, expert: int, package: Buffer) -> Buffer:
        """Return the weights file. Raises ValueError if it lacks the digest in the package's header."""
        if (expected := read_weights_digest(package)) is None:
            return package
        weights = self._build_weights(expert, self._read_package(expert, package))
        if (digest := compute_digest(weights)) != expected:
            raise ValueError(
                f"the package of expert {expert} has weights of digest {digest}, expected {expected}"
            )
        return weights

    @use_default_float_environment()
    def create_initial_tensors(self, expert: int) -> InitialTensors | None:
        """Return the seeded weights, if versions are built on them, for `advance_version`."""
        is_seeded = self.codec.has_coordinates and expert in self._seeded_digests
        return self._create_initial_weights(expert) if is_seeded else None

    def find_initial_package(self, expert: int, digest: str) -> Buffer | None:
        """Return a parent for `advance_version` if `digest` is that of the seeded weights."""
        is_initial = self.codec.has_coordinates and digest == self._seeded_digests.get(expert)
        return self.create_initial_package(expert) if is_initial else None

    def create_initial_package(self, expert: int) -> Buffer:
        """Return a package of a seeded version 0. Its children are those of the weights file."""
        return _pack_blob(PACKAGE_MAGIC, self._seeded_digests[expert], _INITIAL_PACKAGE)

    def view_tensors(self, expert: int, package: Buffer, initial: dict[str, Any]) -> VersionTensors | None:
        """Return the weights, to rounding, with each FactoredMatrix of `initial` still factored.

        Overwrites `initial`, but no read-only array of it. Returns None if the package has no such form.
        """
        if not read_weights_digest(package):
            return None
        state, snapshot = (contents := self._read_package(expert, package)).state, _unpack_snapshot(contents)
        if snapshot.flattened.edges or not (snapshot.is_seeded or read_weights_digest(snapshot.base)):
            return None
        changes = self.codec.get_released_decoder().view_changes(snapshot.base) if snapshot.base else {}
        if changes is None:
            return None
        layout, weights = self.codec.get_layout(expert), self.codec.layout
        layers = [
            (generation, blocks.decode_vector(layout.length))
            for generation, blocks in (*snapshot.folded, (state.generation, state.coordinates))
            if blocks.edges
        ]
        exact_layout = self.codec.exact_layout
        buffers = exact_layout.split_vector(state.buffers.decode_vector(exact_layout.element_count))
        for name, tensor in initial.items():
            dense = snapshot.dense.read_range(weights.slices[name], weights.element_count)
            own_layers = layers if name in layout.shapes else []
            change = changes.get(name)
            if isinstance(tensor, FactoredMatrix):
                if dense is not None or isinstance(change, np.ndarray):
                    return None
                if own_layers and not layout.has_basis(name):
                    return None
                # A personal fit may read only an expert's other tensors.
                terms: list[Callable[[], Factors]] = [
                    partial(_build_factors, layout, name, *layer) for layer in own_layers
                ]
                if terms := terms + ([change] if change else []):
                    initial[name] = tensor.add_factors(partial(_concatenate_factors, terms))
                continue
            if not tensor.flags.writeable:
                if not own_layers and change is None and dense is None and name not in buffers:
                    continue
                initial[name] = tensor = tensor.copy()
            for generation, vector in own_layers:
                layout.add_tensor(name, vector, generation, tensor)
            released = multiply_factors(change()) if callable(change) else change
            for values in (released, buffers.get(name), dense):
                if values is not None:
                    tensor += values.reshape(tensor.shape)
            tensor.flags.writeable = False
        return VersionTensors(initial, state.generation)

    def _read_package(self, expert: int, package: Buffer) -> _Package:
        """Any other version becomes the base of a snapshot."""
        if _has_header(package, PACKAGE_MAGIC):
            return _unpack_package(package)
        if not read_weights_digest(package) and compute_digest(package) == self._seeded_digests.get(expert):
            return _INITIAL_PACKAGE
        return _attach_snapshot(_INITIAL_PACKAGE.state, Snapshot(False, memoryview(package)))

    def _extract_step(
        self, expert: int, state: _State, total: UpdateSum, remainders: Sequence[Buffer], folds: bool
    ) -> _Step:
        codec, generation, coordinates = self.codec, state.generation, state.coordinates
        # A part is rounded again only if the merge adds to it, so neither affects the other's error.
        is_trained, has_api_deltas = generation in total.coordinates, bool(total.is_block_used.any())
        for remainder in remainders:
            codec.add_sum(total, remainder)
        length = codec.get_layout(expert).length
        if any(len(values) != length for values in total.coordinates.values()):
            raise ValueError(f"the sum does not have the {length} coordinates of expert {expert}")
        if is_trained or folds:
            total.add_coordinates(generation, coordinates.decode_vector(length))
            coordinates, generation = NO_BLOCKS, generation + folds
        if is_trained and not folds:
            # With int8, the error would reach a tenth of one merge after 25 merges in one direction.
            coordinates = encode_blocks(FINE_ENCODING, total.coordinates[generation].astype(np.float32))
            total.add_coordinates(generation, coordinates.decode_vector(length), -1.0)
        folded = tuple(
            (other, encode_blocks(_LAYER_ENCODING, total.coordinates.pop(other).astype(np.float32)))
            for other in sorted(total.coordinates.keys() - {generation})
        )
        flattened = NO_BLOCKS
        if total.is_lossless:
            flattened = encode_blocks(FINE_ENCODING, codec.get_layout(expert).extract_matrices(total.dense))
        # The first merge without API deltas adds all of their remainder, so that later steps are small.
        encoding = (
            FLOAT32 if total.is_lossless else get_encoding(LOW_RANK) if has_api_deltas else FINE_ENCODING
        )
        dense = encode_blocks(encoding, total.dense, total.is_block_used)
        if has_api_deltas and not total.is_lossless:
            dense.add_values(total.dense, -1.0)
        else:
            total.is_block_used[:], total.is_lossless = False, False
        state.buffers.add_values(total.exact)
        buffers, total.exact = encode_blocks(FLOAT32, total.exact), np.zeros_like(total.exact)
        folded = tuple(layer for layer in folded if layer[1].edges)
        increment = Increment(flattened, folded, dense)
        return _Step(_State("", generation, coordinates, buffers), state.snapshot_digest, increment)

    def _apply_step(self, expert: int, parent: _Package, step: _Step, version: int) -> _Package:
        if (digest := parent.state.snapshot_digest) != step.parent_snapshot_digest:
            raise ValueError(f"the step needs the snapshot {step.parent_snapshot_digest!r}")
        if step.increment.is_empty:
            return _Package(msgspec.structs.replace(step.state, snapshot_digest=digest), parent.snapshot)
        snapshots = SnapshotCodec(self.codec, self._get_seed(expert))
        snapshot = snapshots.add_increment(
            _unpack_snapshot(parent), step.increment, version == _FORMAT_VERSION
        )
        return _attach_snapshot(step.state, snapshot)

    def _build_weights(
        self, expert: int, contents: _Package, initial: InitialTensors | None = None
    ) -> memoryview:
        codec, state, snapshot = self.codec, contents.state, _unpack_snapshot(contents)
        (file, vector), seed = codec.layout.allocate_file(), self._get_seed(expert, initial)
        current = state.generation, state.coordinates
        SnapshotCodec(codec, seed).write_weights(snapshot, current, vector)
        if state.buffers.edges:
            codec.add_exact_tensors(vector, state.buffers.decode_vector(codec.exact_layout.element_count))
        return file.toreadonly()

    def _compute_seeded_digest(self, expert: int, state: _State, initial: InitialTensors | None) -> str:
        layout, exact_layout = self.codec.get_layout(expert), self.codec.exact_layout
        buffers = exact_layout.split_vector(state.buffers.decode_vector(exact_layout.element_count))
        return compute_weights_digest(
            self.codec.layout,
            initial or self._require_initial_weights(expert),
            layout,
            state.generation,
            state.coordinates.decode_vector(layout.length),
            buffers if state.buffers.edges else {},
        )

    def _add_to_weights(self, parent: Buffer, step: Buffer) -> memoryview:
        file, vector = self.codec.layout.allocate_file()
        vector[:] = self.codec.layout.view_checked_vector(parent)
        self.codec.apply_update(vector, step)
        return file.toreadonly()

    def _get_seed(self, expert: int, initial: InitialTensors | None = None) -> Seed:
        write_weights = partial(self._write_initial_weights, expert, initial)
        return Seed(expert, self._seeded_digests.get(expert), write_weights)

    def _write_initial_weights(self, expert: int, initial: InitialTensors | None, vector: Vector) -> None:
        tensors = initial or self._require_initial_weights(expert)
        for name, view in self.codec.layout.split_vector(vector).items():
            write_initial_tensor(tensors[name], view)

    def _require_initial_weights(self, expert: int) -> InitialTensors:
        if (tensors := self._create_initial_weights(expert)) is None:
            raise ValueError(
                f"the package needs the initial weights of expert {expert}, which are not seeded"
            )
        return tensors


def _has_header(blob: Buffer, magic: bytes, version: int = _FORMAT_VERSION) -> bool:
    return blob[: len(magic) + 2] == magic + version.to_bytes(2, "little")


def _read_step_version(blob: Buffer) -> int | None:
    versions = _STEP_FORMAT_VERSION, _FORMAT_VERSION
    return next((version for version in versions if _has_header(blob, _STEP_MAGIC, version)), None)


def _get_address(buffer: Buffer) -> int:
    return np.frombuffer(buffer, np.uint8).ctypes.data


def _pack_blob(
    magic: bytes, digest: str, message: _Package | _Step, version: int = _FORMAT_VERSION
) -> memoryview:
    return encode_message(PACKAGE_HEADER.pack(magic, version, bytes.fromhex(digest)), message)


def _unpack_package(package: Buffer) -> _Package:
    return decode_message(_Package, package, PACKAGE_HEADER.size)


def _unpack_snapshot(package: _Package) -> Snapshot:
    return decode_message(Snapshot, package.snapshot, 0) if package.snapshot else Snapshot()


def _attach_snapshot(state: _State, snapshot: Snapshot) -> _Package:
    encoded = encode_message(b"", snapshot)
    return _Package(msgspec.structs.replace(state, snapshot_digest=compute_digest(encoded)), encoded)


def _build_factors(layout: CoordinateLayout, name: str, generation: int, vector: Vector) -> Factors:
    basis, coordinates = layout.find_basis(name, generation), layout.read_tensor(name, vector)
    assert basis
    matrix = basis.build_matrix()
    return Factors(coordinates, matrix) if basis.axis else Factors(matrix.T, coordinates)


def _concatenate_factors(terms: Sequence[Callable[[], Factors]]) -> Factors:
    items = [build_term() for build_term in terms]
    if len(items) == 1:
        return items[0]
    return Factors(np.hstack([item.left for item in items]), np.vstack([item.right for item in items]))
