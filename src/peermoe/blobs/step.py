"""Turns a merge's weighted sum into a step, and applies steps to their parent."""

from collections.abc import Sequence

from peermoe.blobs.codec import Buffer
from peermoe.blobs.update_codec import UpdateCodec, UpdateSum


def encode_step(
    codec: UpdateCodec, total: UpdateSum, remainder: Buffer | None, parent_version: int
) -> tuple[memoryview, memoryview | None]:
    """Return the step and what it leaves out, given the parent's `remainder`. Overwrites `total`."""
    step = codec.extract_step(total, remainder, str(parent_version).encode())
    return step, codec.encode_remainder(total)


def apply_steps(codec: UpdateCodec, parent: Buffer, steps: Sequence[Buffer]) -> memoryview:
    """Return the weights file of the version that `steps` derive from the weights file `parent`."""
    file, vector = codec.layout.allocate_file()
    vector[:] = codec.layout.view_vector(parent)
    codec.apply_steps(vector, steps)
    return file.toreadonly()
