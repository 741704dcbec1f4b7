"""Files that can be fetched again. They are not fsynced, so their readers verify every read."""

import contextlib
import errno
import os
import shutil
import threading
from pathlib import Path

# No cache grows into the last bytes of a disk, which are for blobs and the ledger.
CACHE_RESERVED_BYTES = 32 << 20
# All writes share it, so the next write replaces what an interrupted one has left.
_TEMPORARY_NAME = ".partial"


def prepare_cache_write(directory: Path, byte_count: int) -> None:
    """Create `directory`. Raises OSError if `byte_count` more bytes would use the reserved space."""
    directory.mkdir(exist_ok=True)
    if shutil.disk_usage(directory).free - byte_count < CACHE_RESERVED_BYTES:
        raise OSError(errno.ENOSPC, f"less than {CACHE_RESERVED_BYTES >> 20} MiB would remain free")


class CacheDirectory:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._write_lock = threading.Lock()

    def list_names(self) -> list[str]:
        try:
            return os.listdir(self._path)
        except OSError:
            return []

    def read_file(self, name: str) -> bytes:
        """Return a copy: a mapping could change after its verification, or raise SIGBUS."""
        return (self._path / name).read_bytes()

    def write_file(self, name: str, content: bytes | memoryview) -> None:
        """Raises OSError. An exit during the write leaves no truncated `name`, which would look corrupt."""
        with self._write_lock:
            try:
                prepare_cache_write(self._path, len(content))
                (self._path / _TEMPORARY_NAME).write_bytes(content)
                os.replace(self._path / _TEMPORARY_NAME, self._path / name)
            except OSError:
                self.delete_file(_TEMPORARY_NAME)
                raise

    def delete_file(self, name: str) -> None:
        with contextlib.suppress(OSError):
            (self._path / name).unlink()
