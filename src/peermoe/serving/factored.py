"""Reads a package as seeded initial weights plus factors, for a model whose trainers accept that form."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

from peermoe.blobs.codec import Buffer
from peermoe.blobs.package import PackageCodec
from peermoe.model.factors import FactoredMatrix, Factors
from peermoe.model.protocol import Model, Tensors

# A smaller expert is materialised within a few milliseconds, and then predicts bit for bit as its export.
_MIN_FILE_BYTES = 2 << 20

# Takes an expert and its package. Returns None if the weights must be materialised.
FactoredReader = Callable[[int, Buffer], Tensors | None]


def create_factored_reader(model: Model, packages: PackageCodec) -> FactoredReader | None:
    view_initial_weights = getattr(model, "view_initial_weights", None)
    if not (view_initial_weights and (packages.codec.has_matrices or packages.coordinates)):
        return None

    def read_tensors(expert: int, package: Buffer) -> Tensors | None:
        if packages.coordinates:
            return packages.coordinates.view_tensors(expert, package, view_initial_weights(expert))
        if (changes := packages.view_changes(package)) is None:
            return None
        tensors: dict[str, Any] = view_initial_weights(expert)
        for name, change in changes.items():
            if not isinstance(tensors[name], FactoredMatrix):
                tensors[name] += change.left @ change.right if isinstance(change, Factors) else change
                tensors[name].flags.writeable = False
            elif isinstance(change, Factors):
                decode_factors = partial(packages.view_factors, package, name)
                tensors[name] = replace(tensors[name], decode_factors=decode_factors)
            else:
                return None
        return tensors

    return read_tensors if packages.codec.layout.file_size >= _MIN_FILE_BYTES else None
