"""Joins `checkpoints/v3.DIGEST.index` and `personal/v1.fit`, of release 0.2.1, into `served/v1.bundle`."""

import contextlib
import shutil
from pathlib import Path

import msgspec

from peermoe.blobs.store import compute_digest
from peermoe.config import ClinicConfig
from peermoe.data.exports import LinkInodes
from peermoe.errors import InputError
from peermoe.ledger.records import NetworkCreated
from peermoe.serving.stored_bundle import BUNDLE_FILE_NAME, StoredBundle, read_stored_bundle
from peermoe.serving.version_bounds import BOUNDS_DIRECTORY_NAME
from peermoe.serving.versions import StoredVersion
from peermoe.storage.cache import CacheDirectory
from peermoe.storage.cached_record import encode_record, read_record
from peermoe.storage.files import replace_file


class _Fit(msgspec.Struct):
    network: str
    # expert -> lineage, number and digest
    versions: dict[int, tuple[int, int, str]]
    personal: bytes
    has_had_notes: bool = False
    directory_inode: int | None = None
    link_inodes: LinkInodes = {}


class _Bounds(msgspec.Struct):
    # A rollback has withdrawn the lower versions.
    min_versions: dict[int, int] = {}


def migrate_served_files(config: ClinicConfig, genesis: NetworkCreated) -> None:
    state_directory = config.state_directory
    directory = state_directory / BOUNDS_DIRECTORY_NAME
    stored = convert_served_files(state_directory, genesis.network)
    # On a full disk, the next start tries again.
    with contextlib.suppress(InputError, OSError):
        if stored and not read_stored_bundle(CacheDirectory(directory), genesis.network):
            directory.mkdir(exist_ok=True)
            replace_file(directory / BUNDLE_FILE_NAME, encode_record(stored))
        for path in state_directory.glob("checkpoints/*.index"):
            path.unlink()
        shutil.rmtree(state_directory / "personal")


def convert_served_files(state_directory: Path, network: str) -> StoredBundle | None:
    """Change no file. Return None if neither is intact."""
    versions = _read_index(state_directory)
    fit = read_record(CacheDirectory(state_directory / "personal"), "v1.fit", _Fit)
    if fit is None or fit.network != network:
        return StoredBundle(network, versions, None, b"", False) if versions else None
    digests = {expert: digest for expert, (_, _, digest) in fit.versions.items()}
    return StoredBundle(
        network, versions, digests, fit.personal, fit.has_had_notes, fit.directory_inode, fit.link_inodes
    )


def _read_index(state_directory: Path) -> dict[int, StoredVersion]:
    bounds = read_record(CacheDirectory(state_directory / BOUNDS_DIRECTORY_NAME), "v1.bounds", _Bounds)
    min_versions = bounds.min_versions if bounds else {}
    for path in state_directory.glob("checkpoints/*.index"):
        with contextlib.suppress(OSError):
            if path.name == f"v3.{compute_digest(content := path.read_bytes())}.index":
                versions = msgspec.json.decode(content, type=dict[int, StoredVersion])
                if all(stored.version >= min_versions.get(e, 0) for e, stored in versions.items()):
                    return versions
    return {}
