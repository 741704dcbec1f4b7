"""Keeps recent embeddings of training notes on disk, so that a restart does not encode them again.

The cache is a series of append-only segment files. A record is a key, an embedding and the CRC-32 of both.
"""

import contextlib
import logging
import threading
import weakref
import zlib
from collections.abc import Container, Iterator
from pathlib import Path
from typing import Final

from peermoe.storage.cache import CacheDirectory, prepare_cache_write

logger = logging.getLogger(__name__)

KEY_BYTES: Final = 16
_CHECKSUM_BYTES: Final = 4
_SEGMENT_SUFFIX: Final = ".v2"
# 26 MB with the default encoder, and over four times the default sample.
_SEGMENT_RECORD_COUNT, _MAX_SEGMENT_COUNT = 1024, 32


def _compute_checksum(content: bytes) -> bytes:
    return zlib.crc32(content).to_bytes(_CHECKSUM_BYTES)


class EmbeddingCache:
    """Thread-safe. A missing or damaged record costs only time."""

    def __init__(self, path: Path, value_bytes: int) -> None:
        self._path = path
        self._directory = CacheDirectory(path)
        self._record_bytes = KEY_BYTES + value_bytes + _CHECKSUM_BYTES
        # The keys in each segment, oldest first.
        self._segments: dict[int, set[bytes]] = {}
        self._segment_by_key: dict[bytes, int] = {}
        self._has_failed = False
        self._lock = threading.RLock()
        for name in sorted(self._directory.list_names()):
            if name.endswith(_SEGMENT_SUFFIX) and (stem := name.removesuffix(_SEGMENT_SUFFIX)).isdecimal():
                self._segments[int(stem)] = keys = {key for key, _ in self._read_segment(int(stem))}
                self._segment_by_key |= dict.fromkeys(keys, int(stem))
            elif name.endswith(".safetensors"):
                # Format 1.
                self._directory.delete_file(name)

    def read_values(self, keys: set[bytes]) -> dict[bytes, bytes]:
        with self._lock:
            numbers = {self._segment_by_key[key] for key in keys & self._segment_by_key.keys()}
            return {
                key: value for number in numbers for key, value in self._read_segment(number) if key in keys
            }

    def __contains__(self, key: bytes) -> bool:
        return key in self._segment_by_key

    def append_value(self, key: bytes, value: bytes) -> bool:
        """Return whether the disk accepted it."""
        with self._lock:
            number = max(self._segments, default=0)
            number += len(self._segments.get(number, ())) >= _SEGMENT_RECORD_COUNT
            try:
                prepare_cache_write(self._path, self._record_bytes)
                with (self._path / _format_segment_name(number)).open("ab") as file:
                    # Zeros complete a record that a crash or a full disk has cut off.
                    padding = bytes(-file.tell() % self._record_bytes)
                    file.write(padding + key + value + _compute_checksum(key + value))
            except OSError as error:
                if not self._has_failed:
                    logger.warning(
                        "cannot write the embedding cache, so a restart will encode again: %s", error
                    )
                self._has_failed = True
                return False
            self._segments.setdefault(number, set()).add(key)
            self._segment_by_key[key], self._has_failed = number, False
            if len(self._segments) > _MAX_SEGMENT_COUNT:
                self._delete_segment(min(self._segments))
            return True

    def retain_keys(self, keys: Container[bytes]) -> None:
        """Delete all other records. Only the segments that have one are written again."""
        with self._lock:
            kept: dict[bytes, bytes] = {}
            for number in [
                n for n, stored in self._segments.items() if any(key not in keys for key in stored)
            ]:
                kept |= {key: value for key, value in self._read_segment(number) if key in keys}
                self._delete_segment(number)
            for key, value in kept.items():
                self.append_value(key, value)

    def _read_segment(self, number: int) -> Iterator[tuple[bytes, bytes]]:
        content = b""
        with contextlib.suppress(OSError):
            content = self._directory.read_file(_format_segment_name(number))
        for end in range(self._record_bytes, len(content) + 1, self._record_bytes):
            record = content[end - self._record_bytes : end - _CHECKSUM_BYTES]
            if _compute_checksum(record) == content[end - _CHECKSUM_BYTES : end]:
                yield record[:KEY_BYTES], record[KEY_BYTES:]

    def _delete_segment(self, number: int) -> None:
        self._directory.delete_file(_format_segment_name(number))
        for key in self._segments.pop(number):
            if self._segment_by_key.get(key) == number:
                del self._segment_by_key[key]


_open_caches = weakref.WeakValueDictionary[tuple[Path, int], EmbeddingCache]()


def open_embedding_cache(path: Path, value_bytes: int) -> EmbeddingCache:
    """Models share one instance for a directory, because each deletes only the records that it knows."""
    key = path, value_bytes
    return _open_caches.get(key) or _open_caches.setdefault(key, EmbeddingCache(path, value_bytes))


def _format_segment_name(number: int) -> str:
    return f"{number:09}{_SEGMENT_SUFFIX}"
