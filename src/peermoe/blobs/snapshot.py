"""A snapshot is the part of a version that most merges leave unchanged. Bit-reproducible."""

import math
from collections.abc import Sequence
from typing import Final

import msgspec
import numpy as np

from peermoe.blobs.blocks import NO_BLOCKS, Blocks, encode_blocks
from peermoe.blobs.codec import ENCODINGS, FLOAT32, SNAPSHOT_ENCODINGS, find_block_peaks, pad_blocks
from peermoe.blobs.released import Seed
from peermoe.blobs.sections import Generation, read_weights_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.model.protocol import Vector

COARSE_ENCODING, FINE_ENCODING = ENCODINGS["int8"], ENCODINGS["int16"]
# Folded coordinates are flattened once they exceed this many bytes for each weight.
_MAX_FOLDED_BYTES: Final = 0.3
# For the steps of releases before 0.6.0. Up to this ratio of the flattened values to the new ones, int8 loses
# about 2.5% of the new ones' norm. Each further bit doubles the ratio.
_MAX_COARSE_RATIO: Final = 4

# Coordinates on the bases of a generation.
Layer = tuple[Generation, Blocks]


class Snapshot(msgspec.Struct, frozen=True, array_like=True):
    """The sum of its fields, and of the initial weights if `is_seeded`."""

    is_seeded: bool = True
    # A weights file or a package of format version 1, until a fold flattens it.
    base: memoryview = msgspec.field(default_factory=lambda: memoryview(b""))
    flattened: Blocks = NO_BLOCKS
    folded: tuple[Layer, ...] = ()
    # As float32: API deltas, and the small tensors of a flattened base.
    dense: Blocks = NO_BLOCKS


class Increment(msgspec.Struct, frozen=True, array_like=True):
    """What a merge adds to each field of a `Snapshot`."""

    flattened: Blocks
    folded: tuple[Layer, ...]
    dense: Blocks
    # Set by releases 0.4.0 and 0.5.0. The steps of 0.3.0 choose between int8 and int16.
    allows_any_width: bool = False

    @property
    def is_empty(self) -> bool:
        return not (self.flattened.edges or self.folded or self.dense.edges)


class SnapshotCodec:
    """For one expert. Its methods raise ValueError for a malformed snapshot."""

    def __init__(self, codec: UpdateCodec, seed: Seed) -> None:
        self._codec = codec
        self._seed = seed
        self._layout = codec.get_layout(seed.expert)
        self._element_count = codec.layout.element_count

    def write_weights(self, snapshot: Snapshot, current: Layer, vector: Vector) -> None:
        self._write_base(snapshot, vector)
        snapshot.flattened.add_values(vector)
        self._add_layers((*snapshot.folded, current), vector)
        snapshot.dense.add_values(vector)

    def add_increment(self, snapshot: Snapshot, increment: Increment, is_released: bool) -> Snapshot:
        """A flattening keeps 16 bits, unless the step `is_released` before 0.6.0."""
        folded, dense = snapshot.folded + increment.folded, self._add_blocks(snapshot.dense, increment.dense)
        snapshot = msgspec.structs.replace(snapshot, folded=folded, dense=dense)
        # Beside the folded changes, a large base would more than double the size of every package.
        flattens_base = bool(increment.folded) and len(snapshot.base) > self._element_count
        is_large = sum(len(blocks.values) for _, blocks in folded) > _MAX_FOLDED_BYTES * self._element_count
        if flattens_base or is_large or increment.flattened.edges:
            return self._flatten_snapshot(snapshot, increment, flattens_base, is_released)
        return snapshot

    def _flatten_snapshot(
        self, snapshot: Snapshot, increment: Increment, flattens_base: bool, is_released: bool
    ) -> Snapshot:
        self._add_layers(snapshot.folded, values := np.zeros(self._element_count, np.float32))
        max_coarse_peak_sum = _MAX_COARSE_RATIO * _sum_block_peaks(values) if is_released else 0.0
        if flattens_base:
            self._write_base(snapshot, base := np.empty_like(values))
            values += self._layout.extract_matrices(base)
            dense = self._add_blocks(snapshot.dense, encode_blocks(FLOAT32, base))
            snapshot = Snapshot(False, flattened=snapshot.flattened, dense=dense)
        for blocks in (snapshot.flattened, increment.flattened):
            blocks.add_values(values)
        encoding = FINE_ENCODING
        if is_released:
            peak_sum, is_narrowed = _sum_block_peaks(values), increment.allows_any_width and not flattens_base
            candidates = SNAPSHOT_ENCODINGS if is_narrowed else (COARSE_ENCODING,)
            fitting = (item for item in candidates if peak_sum <= max_coarse_peak_sum * 2 ** (item.bits - 8))
            encoding = next(fitting, FINE_ENCODING)
        return msgspec.structs.replace(snapshot, flattened=encode_blocks(encoding, values), folded=())

    def _write_base(self, snapshot: Snapshot, vector: Vector) -> None:
        if snapshot.is_seeded:
            self._seed.write_weights(vector)
        elif read_weights_digest(snapshot.base):
            self._codec.get_released_decoder().write_weights(self._seed, snapshot.base, vector)
        else:
            vector[:] = self._codec.layout.view_checked_vector(snapshot.base) if snapshot.base else 0

    def _add_layers(self, layers: Sequence[Layer], weights: Vector) -> None:
        for generation, blocks in layers:
            if blocks.edges:
                self._layout.add_change(blocks.decode_vector(self._layout.length), generation, weights)

    def _add_blocks(self, first: Blocks, second: Blocks) -> Blocks:
        if not second.edges:
            return first
        total = self._codec.create_sum()
        for blocks in (first, second):
            total.is_block_used[blocks.add_values(total.dense)] = True
        return encode_blocks(FLOAT32, total.dense, total.is_block_used)


def _sum_block_peaks(values: Vector) -> float:
    return math.fsum(find_block_peaks(pad_blocks(values)))
