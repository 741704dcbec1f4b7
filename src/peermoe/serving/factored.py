"""Reads a package as seeded initial weights plus factors, for a model whose trainers accept that form."""

from collections.abc import Callable

from peermoe.blobs.codec import Buffer
from peermoe.blobs.package import PackageCodec
from peermoe.model.protocol import Model, Tensors

# A smaller expert is materialised within a few milliseconds, and then predicts bit for bit as its export.
_MIN_FILE_BYTES = 2 << 20

# Takes an expert and its package. Returns None if the weights must be materialised.
FactoredReader = Callable[[int, Buffer], Tensors | None]


def create_factored_reader(model: Model, packages: PackageCodec) -> FactoredReader | None:
    view_initial_weights = getattr(model, "view_initial_weights", None)
    codec = packages.codec
    if not (view_initial_weights and codec.has_coordinates and codec.layout.file_size >= _MIN_FILE_BYTES):
        return None
    return lambda expert, package: packages.view_tensors(expert, package, view_initial_weights(expert))
