"""Append-only files of short-lived blobs, which cost no file of their own. See journal/holder-path.md.

NUMBER.pack is a sequence of records: a header with the blob's digest and size, the blob, and padding.
"""

import contextlib
import errno
import os
import re
import struct
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import Final, NamedTuple

from blake3 import blake3

from peermoe.blobs.codec import Buffer
from peermoe.storage.files import sync_directory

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
        for name in sorted(filter(_NAME.fullmatch, os.listdir(self._directory))):
            self._last_number = max(self._last_number, int(name.removesuffix(".pack")))
            try:
                for digest, offset, size in _scan_records(self._directory / name):
                    if digest not in self.locations:
                        self._add_location(digest, _Location(name, offset, size))
            except OSError as error:
                if error.errno not in DAMAGE_ERRNOS:
                    raise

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


def _scan_records(path: Path) -> Iterator[tuple[str, int, int]]:
    """Yield the digest, offset and size of each intact blob."""
    with path.open("rb") as file:
        content, offset = memoryview(file.read()), 0
        # A killed process leaves records that are readable but not durable.
        os.fdatasync(file.fileno())
    while (start := offset + _HEADER.size) <= len(content):
        magic, digest, size = _HEADER.unpack_from(content, offset)
        is_intact = magic == _MAGIC and blake3(content[start : start + size]).digest() == digest
        if is_intact:
            yield digest.hex(), start, size
        offset = start + size * is_intact
        offset += -offset % _ALIGNMENT
