"""Sums a remainder that release 0.2 has not computed, from its merge's inputs. See journal/migration.md."""

import numpy as np

from peermoe.blobs.codec import Buffer
from peermoe.blobs.package import PackageCodec
from peermoe.blobs.plan import ReleasedKind, ReleasedTerm
from peermoe.blobs.update_codec import UpdateSum
from peermoe.ledger.blobs import MergeInputs


def list_public_terms(inputs: MergeInputs) -> list[tuple[ReleasedKind, str, float]]:
    """Return the kind, digest and coefficient of each input that is not a contribution."""
    return [
        ("package", inputs.parent_digest, 1.0),
        ("package", inputs.package_digest, -1.0),
        ("sum", inputs.remainder_digest, -1.0),
        *(("sum", digest, 1.0) for digest in inputs.added_digests),
    ]


class ReleasedSum:
    """Its bits depend only on the order of the terms. Float64 lets a parent and its child cancel exactly."""

    def __init__(self, packages: PackageCodec, expert: int) -> None:
        self._packages = packages
        self._codec = packages.codec
        self._expert = expert
        self._values = np.zeros(self._codec.layout.element_count, np.float64)

    def add_term(self, released: ReleasedTerm, blob: Buffer) -> None:
        """Raises ValueError for a malformed blob."""
        if released.kind == "package":
            values = self._codec.layout.view_vector(self._packages.materialise_weights(self._expert, blob))
        elif released.kind == "sum":
            values = self._codec.decode_sum(blob, self._expert)
        else:
            values = self._codec.decode_update(blob)
        self._values += values * np.float64(released.term.coefficient)

    def add_result(self, total: UpdateSum) -> None:
        # A merge omits the buffers of late contributions on purpose, and defers no computed.
        for name in self._codec.buffer_names:
            self._values[self._codec.layout.slices[name]] = 0
        self._codec.add_exact_values(total, self._values.astype(np.float32))
