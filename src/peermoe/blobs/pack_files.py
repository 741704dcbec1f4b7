"""Append-only files of short-lived blobs, which cost no file of their own. See journal/holder-path.md.

NUMBER.pack is a sequence of records: a header with the blob's digest and size, the blob, and padding.
"""

import contextlib
import errno
import logging
import os
import re
import struct
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import Final, NamedTuple

from blake3 import blake3

from peermoe.blobs.codec import Buffer
from peermoe.storage.files import sync_directory

logger = logging.getLogger(__name__)

# Any other error of a read, such as EMFILE or EACCES, says nothing about the stored bytes.
DAMAGE_ERRNOS: Final = (errno.ENOENT, errno.EIO, errno.EBADMSG, errno.EUCLEAN)

_NAME: Final = re.compile(r"[0-9]{1,18}\.pack")
# magic with the format version, digest, size
_HEADER: Final = struct.Struct("<8s32sQ")
_MAGIC: Final = b"PMOEPAK1"
# A torn append then damages no earlier record, and a scan finds the records behind a damaged one.
_ALIGNMENT: Final = 4096
_MAX_PACK_BYTES: Final = 2 << 20


class _Location(NamedTuple):
    name: str
    offset: int
    size: int = 0


class PackFiles:
    """One thread writes, while others may read. Reads and writes raise OSError."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.locations: dict[str, _Location] = {}
        # file name -> the digests that are located in it
        self.digests: dict[str, set[str]] = {}
        # The packs that have a removed blob -> whether they had one at the last `compact_packs`
        self.sparse_names: dict[str, bool] = {}
        self._last_number = 0
        # The end of the pack to which blobs are appended.
        self._end: _Location | None = None

    def load_packs(self) -> None:
        """Find the intact blobs that an earlier process wrote."""
        # A killed process leaves records that are readable but not durable. Those with a committed pin are
        # a compaction's copies, so of two records the fsynced one is used, or else the older.
        packs = sorted(
            (not _sync_pack(self._directory / name), int(name.removesuffix(".pack")), name)
            for name in filter(_NAME.fullmatch, os.listdir(self._directory))
        )
        for _, number, name in packs:
            self._last_number = max(self._last_number, number)
            for digest, offset, size in _scan_records(_read_pack(self._directory / name)):
                if digest not in self.locations:
                    self._add_location(digest, _Location(name, offset, size))

    def list_digests(self, names: Collection[str]) -> set[str]:
        """Return the blobs whose pack is in `names` and is long enough for their record."""
        sizes = {name: (self._directory / name).stat().st_size for name in self.digests if name in names}
        return {
            digest
            for digest, (name, offset, size) in self.locations.items()
            if offset + size <= sizes.get(name, 0)
        }

    def read_blob(self, digest: str) -> bytes | None:
        """Return None if no pack has the blob. The caller verifies the result."""
        while location := self.locations.get(digest):
            try:
                with open(f"{self._directory}/{location.name}", "rb", buffering=0) as file:
                    return os.pread(file.fileno(), location.size, location.offset)
            except FileNotFoundError:
                # The writer may have moved it since.
                if location == self.locations.get(digest):
                    raise
        return None

    def append_blobs(self, blobs: Mapping[str, Buffer]) -> None:
        """Return once all are fsynced."""
        records: dict[str, bytes] = {}
        size = 0
        for digest, content in blobs.items():
            if size >= _MAX_PACK_BYTES:
                self._append_records(records)
                records, size = {}, 0
            padding = bytes(-(_HEADER.size + len(content)) % _ALIGNMENT)
            header = _HEADER.pack(_MAGIC, bytes.fromhex(digest), len(content))
            records[digest] = b"".join((header, content, padding))
            size += len(records[digest])
        if records:
            self._append_records(records)

    def remove_blobs(self, digests: Collection[str]) -> None:
        """The next start deletes a pack that cannot be deleted now."""
        for digest in digests:
            if location := self.locations.pop(digest, None):
                self._remove_record(digest, location.name)

    def compact_packs(self) -> None:
        """Move the blobs of the packs that had a removed one at the last call. Most packs end before that."""
        for name, is_due in list(self.sparse_names.items()):
            self.sparse_names[name] = True
            if is_due:
                self._end = None if self._end and self._end.name in self.sparse_names else self._end
                # A later call repeats it, and a read reports the damage.
                with contextlib.suppress(OSError):
                    self.append_blobs({key: self.read_blob(key) or b"" for key in sorted(self.digests[name])})

    def _append_records(self, records: Mapping[str, bytes]) -> None:
        descriptor, (name, offset, _) = self._open_pack()
        try:
            with open(descriptor, "ab") as file:
                file.write(b"".join(records.values()))
                file.flush()
                os.fdatasync(descriptor)
            if not offset:
                sync_directory(self._directory)
        except OSError:
            self._delete_if_unused(name)
            raise
        for digest, record in records.items():
            replaced = self.locations.get(digest)
            self._add_location(digest, _Location(name, offset + _HEADER.size, _HEADER.unpack_from(record)[2]))
            if replaced and replaced.name != name:
                self._remove_record(digest, replaced.name)
            offset += len(record)
        self._end = _Location(name, offset) if offset < _MAX_PACK_BYTES else None

    def _open_pack(self) -> tuple[int, _Location]:
        """A pack that a write has failed on, or that another program has changed, is not continued."""
        end, self._end = self._end, None
        if end:
            with contextlib.suppress(OSError):
                descriptor = os.open(f"{self._directory}/{end.name}", os.O_WRONLY | os.O_APPEND)
                if os.fstat(descriptor).st_size == end.offset:
                    return descriptor, end
                os.close(descriptor)
        while True:
            self._last_number += 1
            name = f"{self._last_number}.pack"
            with contextlib.suppress(FileExistsError):
                flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
                return os.open(self._directory / name, flags, 0o666), _Location(name, 0)

    def _add_location(self, digest: str, location: _Location) -> None:
        self.locations[digest] = location
        self.digests.setdefault(location.name, set()).add(digest)

    def _remove_record(self, digest: str, name: str) -> None:
        self.digests[name].remove(digest)
        self.sparse_names.setdefault(name, False)
        self._delete_if_unused(name)

    def _delete_if_unused(self, name: str) -> None:
        if self.digests.get(name):
            return
        self.digests.pop(name, None)
        self.sparse_names.pop(name, None)
        if self._end and self._end.name == name:
            self._end = None
        with contextlib.suppress(OSError):
            (self._directory / name).unlink()


def _sync_pack(path: Path) -> bool:
    """Return whether the fsync succeeded. A failure says nothing about the records that were confirmed."""
    try:
        with path.open("rb") as file:
            os.fdatasync(file.fileno())
    except OSError as error:
        logger.warning("cannot fsync %s: %s", path, error)
        return False
    return True


@contextlib.contextmanager
def _suppress_damage() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in DAMAGE_ERRNOS:
            raise


def _read_pack(path: Path) -> bytes:
    """Return the file's content, with zeros for each unreadable block."""
    blocks: list[bytes] = []
    with _suppress_damage(), path.open("rb", buffering=0) as file:
        with _suppress_damage():
            return file.read()
        for offset in range(0, os.fstat(file.fileno()).st_size, _ALIGNMENT):
            block = b""
            with _suppress_damage():
                file.seek(offset)
                block = file.read(_ALIGNMENT)
            blocks.append(block.ljust(_ALIGNMENT, b"\0"))
    return b"".join(blocks)


def _scan_records(pack: bytes) -> Iterator[tuple[str, int, int]]:
    """Yield the digest, offset and size of each intact blob."""
    content, offset = memoryview(pack), 0
    while (start := offset + _HEADER.size) <= len(content):
        magic, digest, size = _HEADER.unpack_from(content, offset)
        is_intact = magic == _MAGIC and blake3(content[start : start + size]).digest() == digest
        if is_intact:
            yield digest.hex(), start, size
        offset = start + size * is_intact
        offset += -offset % _ALIGNMENT
