"""One expert's files: packages, and the steps that derive further packages. Their names are the whole index.

v3.EXPERT.VERSION.DIGEST.BLOB_DIGEST.package
v3.EXPERT.VERSION.DIGEST.BLOB_DIGEST.PARENT_KEY.STEP_DIGEST.step
"""

import contextlib
import re
from collections.abc import Collection, Iterable
from typing import NamedTuple

from peermoe.blobs.codec import Buffer
from peermoe.blobs.store import compute_digest
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import MAX_STEP_COUNT
from peermoe.serving.versions import PackageId
from peermoe.storage.cache import CacheDirectory

# A package's key is this prefix of its blob digest. Four whole digests exceed the length of a file name.
_KEY_LENGTH = 32
_PREFIX = r"\.(?P<expert>-?\d+)\.(?P<version>\d+)\."
_NAME_PATTERNS = (
    rf"v3{_PREFIX}(?P<digest>\w+)\.(?P<blob_digest>\w+)\.(?P<parent>\w+)\.(?P<step_digest>\w+)\.step",
    rf"v3{_PREFIX}(?P<digest>\w+)\.(?P<blob_digest>\w+)\.package",
    rf"v2{_PREFIX}\d+\.(?P<parent>\w+)\.(?P<digest>\w+)\.(?P<step_digest>\w+)\.step",
    rf"v2{_PREFIX}(?P<digest>\w+)\.safetensors",
    r"(?P<expert>\d+|shared)\.safetensors",
)


class File(NamedTuple):
    # Empty for seeded initial weights, which need no file.
    name: str
    version: int
    # The package that the file holds, or that its step derives from the package `parent_key`.
    package: PackageId
    parent_key: str = ""
    step_digest: str = ""


class ExpertFiles:
    """The caller serialises all calls, but may read files and their lists at any time."""

    def __init__(self, directory: CacheDirectory, expert: int, files: Iterable[File]) -> None:
        self._directory = directory
        self._expert = expert
        self._set_files(sorted(files, key=lambda file: file.version))
        # Those that the files claim to derive, oldest first.
        self.packages = [file.package for file in self._files if self.list_chain(file.package)]

    @property
    def is_empty(self) -> bool:
        return not any(file.name for file in self._files)

    def get_version(self) -> int:
        """Return the newest version that the files claim to hold."""
        return max((file.version for file in self._files), default=0)

    def list_legacy_versions(self) -> list[tuple[int, str]]:
        """Return the number and digest in each file of release 0.1.0. A step's number is unknown, so 0."""
        return [
            (0 if file.step_digest else file.version, file.package.digest)
            for file in self._files
            if file.name and not file.name.startswith("v3.")
        ]

    def list_chain(self, package: PackageId) -> list[File]:
        """Return a stored package and the steps from it to `package`, or nothing."""
        chain, key = list[File](), package.blob_digest[:_KEY_LENGTH]
        sources = self._sources
        while key:
            if key not in sources or len(chain) == len(sources):
                return []
            chain.append(sources[key])
            key = chain[-1].parent_key
        return chain[::-1]

    def read_file(self, file: File) -> bytes:
        """Raises ValueError if the file is missing or damaged."""
        with contextlib.suppress(OSError):
            content = self._directory.read_file(file.name)
            if compute_digest(content) == (file.step_digest or file.package.blob_digest):
                return content
        raise ValueError(f"the file {file.name} is corrupt or unreadable")

    def write_package(self, version: int, package: PackageId, content: Buffer) -> None:
        """Raises OSError."""
        self._write_file(File("", version, package), "package", content)

    def write_step(self, version: int, package: PackageId, parent: PackageId, step: Buffer) -> None:
        """Raises OSError."""
        file = File("", version, package, parent.blob_digest[:_KEY_LENGTH], compute_digest(step))
        self._write_file(file, f"{file.parent_key}.{file.step_digest}.step", step)

    def delete_unused(self, kept: Iterable[PackageId], pinned: Iterable[PackageId], step_count: int) -> None:
        """Keep the chains of `kept` and `pinned`, and the last `step_count` steps."""
        used = {file for package in kept for file in self.list_chain(package)}
        self.packages = [file.package for file in self._files if file in used or not file.name]
        used.update(*map(self.list_chain, pinned))
        used.update(list(self.steps.values())[::-1][: min(step_count, MAX_STEP_COUNT)])
        self.delete_files([file for file in self._files if file.name and file not in used])

    def delete_files(self, files: Collection[File]) -> None:
        if files:
            for name in filter(None, (file.name for file in files)):
                self._directory.delete_file(name)
            self._set_files([file for file in self._files if file not in files])
            self.packages = list(filter(self.list_chain, self.packages))

    def _write_file(self, file: File, suffix: str, content: Buffer) -> None:
        file = file._replace(
            name=".".join(map(str, ("v3", self._expert, file.version, *file.package, suffix)))
        )
        self._directory.write_file(file.name, content)
        self._set_files([*(other for other in self._files if other != file), file])

    def _set_files(self, files: list[File]) -> None:
        self._files = files
        self.steps = {file.step_digest: file for file in files if file.step_digest}
        steps_first = sorted(files, key=lambda file: not file.step_digest)
        self._sources = {file.package.blob_digest[:_KEY_LENGTH]: file for file in steps_first}


def list_files(directory: CacheDirectory) -> dict[int, list[File]]:
    """Return each expert's files. It reads only those of format version 1, whose names have no digest."""
    files: dict[int, list[File]] = {}
    for name in sorted(directory.list_names()):
        if match := next(filter(None, (re.fullmatch(pattern, name) for pattern in _NAME_PATTERNS)), None):
            fields = match.groupdict()
            with contextlib.suppress(OSError):
                digest = fields.get("digest") or compute_digest(directory.read_file(name))
                files.setdefault(
                    SHARED if fields["expert"] == "shared" else int(fields["expert"]), []
                ).append(
                    File(
                        name,
                        int(fields.get("version", 0)),
                        PackageId(digest, fields.get("blob_digest", digest)),
                        fields.get("parent", "")[:_KEY_LENGTH],
                        fields.get("step_digest", ""),
                    )
                )
    return files
