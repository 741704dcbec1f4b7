"""Files that can be fetched again. They are not fsynced, so their readers verify them."""

import contextlib
import mmap
import os
from pathlib import Path

# Below this size a copy is cheaper than a mapping, which also holds a descriptor.
_MIN_MAPPED_BYTES = 512 << 10


def map_file(path: Path) -> memoryview:
    """Return the content. A large file's pages stay reclaimable, and remain valid after its deletion."""
    with path.open("rb", buffering=0) as file:
        if os.fstat(file.fileno()).st_size < _MIN_MAPPED_BYTES:
            return memoryview(file.readall())
        return memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))


class CacheDirectory:
    def __init__(self, path: Path) -> None:
        self._path = path

    def list_names(self) -> list[str]:
        try:
            return os.listdir(self._path)
        except OSError:
            return []

    def map_file(self, name: str) -> memoryview:
        return map_file(self._path / name)

    def write_file(self, name: str, content: bytes | memoryview) -> None:
        """Raises OSError, and then leaves no file."""
        # Truncating a file would crash the readers of its mapping.
        self.delete_file(name)
        try:
            self._path.mkdir(exist_ok=True)
            (self._path / name).write_bytes(content)
        except OSError:
            self.delete_file(name)
            raise

    def delete_file(self, name: str) -> None:
        with contextlib.suppress(OSError):
            (self._path / name).unlink()
