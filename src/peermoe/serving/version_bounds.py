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
from peermoe.storage.cached_record import encode_record, has_valid_digest, read_record

logger = logging.getLogger(__name__)

BOUNDS_DIRECTORY_NAME: Final = "served"
_FILE_NAME: Final = "v1.bounds"
# What `peermoe serve` has served at the clinic's address since the clinic last served a new version.
_REPLACEMENT_FILE_NAME: Final = "v1.replacement"
# A write that takes longer counts as stalled, and nothing waits for writes until it ends.
_WRITE_TIMEOUT_S: Final = 0.25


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


def read_bounds(state_directory: Path, file_name: str = _FILE_NAME) -> VersionBounds:
    directory = CacheDirectory(state_directory / BOUNDS_DIRECTORY_NAME)
    return read_record(directory, file_name, VersionBounds) or VersionBounds()


def read_replacement_bounds(state_directory: Path) -> VersionBounds:
    return read_bounds(state_directory, _REPLACEMENT_FILE_NAME)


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
        self._tasks = tasks
        self._worker = worker
        self._writer: asyncio.Task[None] | None = None
        self._is_stalled = self._has_failed = False

    async def record_versions(self, versions: Mapping[int, ServedVersion]) -> None:
        """Return once they may be served."""
        bounds = self._bounds.max_versions
        if higher := {e: item.version for e, item in versions.items() if item.version > bounds.get(e, 0)}:
            self._update_bounds(max_versions=bounds | higher)
            await self.wait_for_write()

    def record_approval(self, version: int) -> None:
        """`version` may be served after `wait_for_write`."""
        self._update_bounds(approved_version=max(version, self._bounds.approved_version or 0))

    async def wait_for_write(self) -> None:
        if self._writer and not self._is_stalled:
            _, pending = await asyncio.wait([self._writer], timeout=_WRITE_TIMEOUT_S)
            self._is_stalled = bool(pending)

    def _update_bounds(self, **fields: object) -> None:
        self._bounds = msgspec.structs.replace(self._bounds, **fields)
        self._writer = self._writer or self._tasks.start_task(self._write_newest_bounds())

    async def _write_newest_bounds(self) -> None:
        written = None
        while written is not self._bounds:
            await self._worker.run_function(self._write_file, written := self._bounds)
        self._writer, self._is_stalled = None, False

    def _write_file(self, bounds: VersionBounds) -> None:
        self._directory.delete_file(_REPLACEMENT_FILE_NAME)
        try:
            self._directory.write_file(_FILE_NAME, encode_record(bounds))
            self._has_failed = False
        except OSError as error:
            if not self._has_failed:
                logger.warning("the file %s cannot be written: %s", _FILE_NAME, error.strerror)
            self._has_failed = True
            # Its content is outdated.
            self._directory.delete_file(_FILE_NAME)
