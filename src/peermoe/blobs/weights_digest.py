"""The digest of seeded weights plus one change, without their file. See journal/holder-path.md."""

from collections.abc import Iterator, Mapping

import numpy as np
from blake3 import blake3

from peermoe.blobs.coordinates import CoordinateLayout
from peermoe.model.factors import FactoredMatrix
from peermoe.model.layout import Layout
from peermoe.model.protocol import Tensors, Vector

InitialTensors = Mapping[str, Vector | FactoredMatrix]


def write_initial_tensor(tensor: Vector | FactoredMatrix, out: Vector) -> None:
    if isinstance(tensor, FactoredMatrix):
        tensor.write_initial_rows(out)
    else:
        out[...] = tensor


def compute_weights_digest(
    weights: Layout,
    initial: InitialTensors,
    layout: CoordinateLayout,
    generation: int,
    coordinates: Vector,
    buffers: Tensors,
) -> str:
    """A factored matrix is generated, changed and hashed in blocks that stay in the processor's cache."""

    def iterate_blocks(name: str) -> Iterator[Vector]:
        tensor, has_coordinates = initial[name], name in layout.shapes
        basis = layout.find_basis(name, generation) if has_coordinates else None
        if not isinstance(tensor, FactoredMatrix) or name in buffers or (has_coordinates and not basis):
            write_initial_tensor(tensor, values := np.empty(weights.shapes[name], np.float32))
            if has_coordinates:
                layout.add_tensor(name, coordinates, generation, values)
            if name in buffers:
                values += buffers[name]
            yield values
            return
        row_blocks, changes = tensor.list_row_blocks(), None
        if basis and (own := layout.read_tensor(name, coordinates)).any():
            changes = basis.iterate_row_changes(own, row_blocks)
        for rows in row_blocks:
            values = tensor.create_codes(rows.start, rows.stop).astype(np.float32)
            values *= tensor.code_scale
            if changes:
                values += next(changes)
            yield values

    hasher = blake3(weights.header)
    for name in weights.shapes:
        for block in iterate_blocks(name):
            hasher.update(block.reshape(-1).view(np.uint8).data)
    return hasher.hexdigest()
