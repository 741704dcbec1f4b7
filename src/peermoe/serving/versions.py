"""What a site holds of one expert."""

from typing import NamedTuple

from peermoe.blobs.codec import Buffer
from peermoe.model.protocol import Tensors

# The version number of weights from the disk, until a head has confirmed their digest. It is below every
# minimum version.
UNCONFIRMED = -1


class VersionId(NamedTuple):
    lineage: int
    version: int
    digest: str


class ServedVersion(NamedTuple):
    """Weights that have been hashed to `digest`. They never change, so any thread may keep reading them."""

    lineage: int
    version: int
    digest: str
    weights: Buffer
    tensors: Tensors
