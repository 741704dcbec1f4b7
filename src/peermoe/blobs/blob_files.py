"""The files of a store's large blobs. A part that several blobs have in common is stored once.

DIGEST is the blob itself, or, if it is shorter, a MessagePack array of bytes and the names of parts.
DIGEST.part is a part with that digest. A blob in a pack has neither.
"""

import contextlib
import itertools
import os
import re
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Final

import msgspec
from blake3 import blake3

from peermoe.blobs.codec import Buffer
from peermoe.blobs.pack_files import PackFiles
from peermoe.storage.files import sync_directory

_PART_NAME: Final = re.compile(r"[0-9a-f]{64}\.part")
_MAX_OPEN_FILE_COUNT: Final = 32


class BlobFiles:
    """One thread writes, while others may read. Reads and writes raise OSError."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        # digest -> the names of its parts
        self._parts: dict[str, list[str]] = {}
        self.packs = PackFiles(directory)

    def read_blob(self, digest: str, size: int) -> bytes:
        """The caller verifies the result."""
        if (content := self.packs.read_blob(digest)) is not None:
            return content
        if len(content := (self._directory / digest).read_bytes()) == size:
            return content
        return b"".join(
            (self._directory / item).read_bytes() if isinstance(item, str) else item
            for item in _decode_items(content)
        )

    def adopt_blobs(self, sizes: Mapping[str, int]) -> None:
        """Keep the parts and packs of the verified blobs that an earlier process wrote."""
        self.packs.remove_blobs(self.packs.locations.keys() - sizes.keys())
        for digest, size in sizes.items():
            if (
                digest not in self.packs.locations
                and (path := self._directory / digest).stat().st_size != size
            ):
                self._parts[digest] = [
                    item for item in _decode_items(path.read_bytes()) if isinstance(item, str)
                ]

    def list_digests(self) -> set[str]:
        """Return the blobs that have all their files."""
        names = set(os.listdir(self._directory))
        digests = {name for name in names if names.issuperset(self._parts.get(name, ()))}
        return digests | self.packs.list_digests(names)

    def write_blobs(self, blobs: Mapping[str, tuple[Buffer, Sequence[slice]]]) -> None:
        """Each blob comes with the ascending ranges that others may share. Returns once all are fsynced."""
        files: dict[str, Buffer] = {}
        for digest, (content, ranges) in blobs.items():
            view, items, start = memoryview(content), list[str | memoryview](), 0
            for shared in ranges:
                name = f"{blake3(view[shared]).hexdigest()}.part"
                if not self._has_content(name, view[shared]):
                    files[name] = view[shared]
                self._parts.setdefault(digest, []).append(name)
                items += view[start : shared.start], name
                start = shared.stop
            files[digest] = msgspec.msgpack.encode([*items, view[start:]]) if ranges else content
        if files:
            self._write_files(files)
            sync_directory(self._directory)
            self.packs.remove_blobs(blobs)

    def delete_files(self, names: Iterable[str]) -> None:
        """Parts and packs stay while a blob has them. The next start deletes what cannot be deleted now."""
        names = set(names)
        unused = {name for name in names if not (name in self.packs.locations or name in self.packs.digests)}
        self.packs.remove_blobs(names)
        unused.update(*[self._parts.pop(name, ()) for name in unused])
        for name in unused.difference(*self._parts.values()) if unused else ():
            with contextlib.suppress(OSError):
                (self._directory / name).unlink()

    def _has_content(self, name: str, content: memoryview) -> bool:
        """A part that no blob has may be left from a failed write, and so not be on the disk yet."""
        if not any(name in names for names in self._parts.values()):
            return False
        with contextlib.suppress(OSError):
            return (self._directory / name).read_bytes() == content.tobytes()
        return False

    def _write_files(self, files: Mapping[str, Buffer]) -> None:
        """A file counts only once its blob's row is committed, so it needs no temporary name."""
        items = iter(files.items())
        while chunk := list(itertools.islice(items, _MAX_OPEN_FILE_COUNT)):
            with contextlib.ExitStack() as stack:
                opened = [stack.enter_context((self._directory / name).open("wb")) for name, _ in chunk]
                for file, (_, content) in zip(opened, chunk, strict=True):
                    file.write(content)
                    file.flush()
                    # This starts the write-back, so that all files share one commit of the journal.
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                for file in opened:
                    os.fsync(file.fileno())


def _decode_items(content: bytes) -> list[str | bytes]:
    """Return nothing for a damaged file."""
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        items = msgspec.msgpack.decode(content, type=list)
        if all(
            isinstance(item, bytes) or (isinstance(item, str) and _PART_NAME.fullmatch(item))
            for item in items
        ):
            return items
    return []
