"""Turns a merge's weighted sum into a version. Pure functions."""

from collections.abc import Sequence
from typing import NamedTuple

from peermoe.blobs.codec import Buffer
from peermoe.blobs.package import PackageCodec
from peermoe.blobs.update_codec import UpdateSum


class MergedVersion(NamedTuple):
    package: Buffer
    weights: Buffer
    digest: str
    step: Buffer
    # None under a lossless encoding.
    remainder: Buffer | None


def compute_version(
    packages: PackageCodec,
    expert: int,
    parent_package: Buffer,
    total: UpdateSum,
    remainders: Sequence[Buffer],
    folds: bool = False,
    initial_file: memoryview | None = None,
) -> MergedVersion:
    """With `folds`, the version has the next generation of bases. Overwrites `total` and `initial_file`."""
    version = packages.advance_version(expert, parent_package, total, remainders, folds, initial_file)
    return MergedVersion(*version, packages.codec.encode_remainder(total))
