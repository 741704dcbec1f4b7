"""What the codecs need to read the `lowrank` blobs of releases before 0.3.0. `migrations` implements it."""

from collections.abc import Callable
from typing import NamedTuple, Protocol

from peermoe.blobs.codec import Buffer
from peermoe.model.factors import Factors
from peermoe.model.protocol import Vector


class Seed(NamedTuple):
    """An expert's version 0."""

    expert: int
    # None unless every clinic can compute the weights.
    digest: str | None
    write_weights: Callable[[Vector], None]


class ReleasedDecoder(Protocol):
    """Its methods raise ValueError for a malformed blob. Vectors are flat weights, changed in place."""

    def add_values(self, blob: Buffer, vector: Vector, coefficient: float) -> None:
        """Add a sparse blob, or the large matrices of a blob with sections."""

    def append_step(self, seed: Seed, package: Buffer | None, step: Buffer) -> Buffer:
        """Return the child package without its header. `package` is None for seeded initial weights."""

    def write_weights(self, seed: Seed, package: Buffer, vector: Vector) -> None: ...

    def view_changes(self, package: Buffer) -> dict[str, Vector | Callable[[], Factors]] | None:
        """Return the weights minus the initial ones, to rounding, or None unless those are the base."""
