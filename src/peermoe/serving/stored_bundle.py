"""The last bundle of the channel `latest`, for a restart and an offline export: `served/v1.bundle`."""

from collections.abc import Container
from typing import Final

import msgspec

from peermoe.data.exports import LinkInodes
from peermoe.ledger.models import FOUNDING_MODEL_ID
from peermoe.serving.versions import StoredVersion
from peermoe.storage.cache import CacheDirectory
from peermoe.storage.cached_record import read_record

BUNDLE_FILE_NAME: Final = "v1.bundle"


class StoredBundle(msgspec.Struct, frozen=True):
    network: str
    # Their packages are in `checkpoints/`.
    versions: dict[int, StoredVersion]
    # Of the weights that the fit read. Only a migrated file's can be None, or differ from `versions`.
    fitted_digests: dict[int, str] | None
    # A safetensors file.
    personal: bytes
    has_notes: bool
    # Of the export directory that had those notes, to distinguish an unmount from a deletion.
    directory_inode: int | None = None
    link_inodes: LinkInodes = {}
    model_id: str = FOUNDING_MODEL_ID


def read_stored_bundle(
    directory: CacheDirectory, network: str, model_ids: Container[str] = (FOUNDING_MODEL_ID,)
) -> StoredBundle | None:
    """Return None if the file is missing, damaged or from another network or model."""
    stored = read_record(directory, BUNDLE_FILE_NAME, StoredBundle)
    return stored if stored and stored.network == network and stored.model_id in model_ids else None
