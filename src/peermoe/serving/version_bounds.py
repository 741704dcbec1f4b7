"""What a clinic has served, for the commands that act in its place: the files in `served/`."""

import asyncio
import logging
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Final

import msgspec

from peermoe.errors import InputError
from peermoe.ledger.records import format_expert
from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.serving.versions import ServedVersion
from peermoe.storage.cache import CacheDirectory
from peermoe.storage.cached_record import RecordWriter, encode_record, has_valid_digest, read_record

logger = logging.getLogger(__name__)

BOUNDS_DIRECTORY_NAME: Final = "served"
_FILE_NAME: Final = "v1.bounds"
# What `peermoe serve` has served at the clinic's address since the clinic last served a new version.
_REPLACEMENT_FILE_NAME: Final = "v1.replacement"


class VersionBounds(msgspec.Struct, frozen=True):
    # No answer in the channel `latest` has had a higher version.
    max_versions: dict[int, int] = {}
    # Set once `approved` is the default channel: its version, or 0 before it has one.
    approved_version: int | None = None

    def describe_regression(self, versions: Mapping[int, int], approved_version: int | None) -> str | None:
        """Return how a model with these versions is behind the clinic's answers, or None."""
        if approved_version is not None:
            if approved_version < (self.approved_version or 0):
                return f"its approved version is {approved_version}, below {self.approved_version}"
        elif self.approved_version is not None:
            return "it is not an approved release"
        for expert, bound in sorted(self.max_versions.items()) if approved_version is None else ():
            if (version := versions.get(expert, 0)) < bound:
                return f"expert {format_expert(expert)} is at version {version}, below {bound}"
        return None


def read_bounds(state_directory: Path) -> VersionBounds:
    directory = CacheDirectory(state_directory / BOUNDS_DIRECTORY_NAME)
    return read_record(directory, _FILE_NAME, VersionBounds) or VersionBounds()


def read_replacement_bounds(state_directory: Path) -> VersionBounds:
    directory = CacheDirectory(state_directory / BOUNDS_DIRECTORY_NAME)
    return read_record(directory, _REPLACEMENT_FILE_NAME, VersionBounds) or VersionBounds()


def verify_bounds_files(state_directory: Path) -> None:
    """Raises InputError for a damaged file, which would otherwise read as the absence of any bound."""
    for name in (_FILE_NAME, _REPLACEMENT_FILE_NAME):
        path = state_directory / BOUNDS_DIRECTORY_NAME / name
        try:
            content = path.read_bytes()
        except OSError:
            continue
        # The files are not fsynced, so a power failure can leave them empty or zeroed.
        if any(content) and not has_valid_digest(content):
            raise InputError(
                f"{path} is damaged, so the versions served at this address are unknown; delete that file "
                "and serve a new export from `peermoe export --offline`"
            )


def record_replacement(
    state_directory: Path, key_file: Path, versions: Mapping[int, int], approved_version: int | None
) -> None:
    path = state_directory / BOUNDS_DIRECTORY_NAME
    content = encode_record(VersionBounds(dict(versions), approved_version=approved_version))
    try:
        _create_clinic_directory(path, key_file)
        CacheDirectory(path).write_file(_REPLACEMENT_FILE_NAME, content)
    except OSError as error:
        logger.warning("the served versions cannot be recorded in %s: %s", path, error.strerror)


def _create_clinic_directory(path: Path, key_file: Path) -> None:
    """Create `path` and its parents for the clinic's user, who need not run `serve`. Raises OSError."""
    if path.is_dir():
        return
    _create_clinic_directory(path.parent, key_file)
    # A clinic that does not run as root can still have a volume or a key that root owns.
    statuses = (item.stat() for item in (path.parent, key_file) if os.path.exists(item))
    owner = next((status for status in statuses if status.st_uid), None)
    path.mkdir(mode=0o700)
    if owner and owner.st_uid != os.geteuid():
        try:
            os.chown(path, owner.st_uid, owner.st_gid, follow_symlinks=False)
        except OSError:
            # The clinic could not write to it.
            path.rmdir()
            raise


class BoundsRecorder:
    """A version is recorded before it is served, unless the disk fails or stalls."""

    def __init__(self, directory: CacheDirectory, tasks: TaskOwner, worker: Worker) -> None:
        self._directory = directory
        # The record of the previous process.
        self.previous = read_record(directory, _FILE_NAME, VersionBounds)
        self._bounds = self.previous or VersionBounds()
        self._writer = RecordWriter(directory, _FILE_NAME, tasks, worker)

    async def record_versions(self, versions: Mapping[int, ServedVersion]) -> None:
        """Return once they may be served. Calls must not overlap."""
        bounds = self._bounds.max_versions
        if higher := {
            e: served.version for e, served in versions.items() if served.version > bounds.get(e, 0)
        }:
            await self._write_bounds(max_versions=bounds | higher).wait()

    def record_approval(self, version: int) -> asyncio.Event:
        """The event is set once `version` may be served."""
        return self._write_bounds(approved_version=max(version, self._bounds.approved_version or 0))

    def _write_bounds(self, **fields: object) -> asyncio.Event:
        def prepare_write() -> VersionBounds:
            self._directory.delete_file(_REPLACEMENT_FILE_NAME)
            return bounds

        self._bounds = bounds = msgspec.structs.replace(self._bounds, **fields)
        is_recorded = asyncio.Event()
        self._writer.request_write(prepare_write, is_recorded.set)
        return is_recorded
