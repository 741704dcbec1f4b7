"""Turns a merge's weighted sum into a step, and applies a step to its parent."""

from collections.abc import Sequence

from peermoe.blobs.codec import MAX_SUM_MAGNITUDE, Buffer, Encoding
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.model.layout import Layout
from peermoe.model.protocol import Vector


def encode_step(
    encoding: Encoding, total: Vector, remainder: Buffer | None
) -> tuple[memoryview, memoryview | None]:
    """Return the step and its rounding error, given the parent's `remainder`. Overwrites `total`."""
    if remainder is not None:
        encoding.precise.accumulate_blob(remainder, total)
    step = encoding.encode_vector(total, MAX_SUM_MAGNITUDE)
    if encoding.is_lossless:
        return step, None
    encoding.accumulate_blob(step, total, -1.0)
    return step, encoding.precise.encode_vector(total, MAX_SUM_MAGNITUDE)


def apply_step(encoding: Encoding, layout: Layout, parent: Buffer, step: Buffer) -> memoryview:
    """Return the weights file of the version that `step` derives from the weights file `parent`."""
    file, vector = layout.allocate_file()
    vector[:] = layout.view_vector(parent)
    encoding.accumulate_blob(step, vector)
    return file.toreadonly()


def apply_steps(codec: UpdateCodec, parent: Buffer, steps: Sequence[Buffer]) -> memoryview:
    """Return the weights file of the version that `steps` derive from the weights file `parent`."""
    file, vector = codec.layout.allocate_file()
    vector[:] = codec.layout.view_vector(parent)
    codec.apply_steps(vector, steps)
    return file.toreadonly()
