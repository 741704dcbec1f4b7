"""A bounded cache of verified packages and weights files."""

import threading
from collections.abc import Collection
from dataclasses import dataclass

from peermoe.blobs.codec import Buffer
from peermoe.model.protocol import Tensors


@dataclass
class Entry:
    content: Buffer
    # The trainer's view of `content`, once it has been read.
    tensors: Tensors | None = None
    # Of the tensors that are no views of `content`.
    copied_bytes: int = 0

    def __post_init__(self) -> None:
        self.size = len(self.content) + self.copied_bytes


class MemoryCache:
    """Any thread may call it. A key is an expert and the digest of the content."""

    def __init__(self) -> None:
        # Their tensors are evicted after all other entries, so that a scan of the model leaves them.
        self.hot_experts: Collection[int] = ()
        self._entries: dict[tuple[int, str], Entry] = {}
        self._lock = threading.Lock()

    def find_entry(self, key: tuple[int, str]) -> Entry | None:
        with self._lock:
            if entry := self._entries.pop(key, None):
                self._entries[key] = entry
            return entry

    def add_entry(self, key: tuple[int, str], entry: Entry, limit_bytes: float) -> None:
        """Evict the least recently used entries above `limit_bytes`, but never `entry`."""
        with self._lock:
            entries = self._entries
            entries.pop(key, None)
            used_bytes = entry.size + sum(other.size for other in entries.values())
            # The most recent entry goes last, because another thread may be reading it.
            keys = list(entries) if used_bytes > limit_bytes else []
            keys[:-1] = sorted(keys[:-1], key=lambda k: k[0] in self.hot_experts and bool(entries[k].tensors))
            entries[key] = entry
            while keys and used_bytes > limit_bytes:
                used_bytes -= entries.pop(keys.pop(0)).size

    def retain_entries(self, keys: Collection[tuple[int, str]]) -> None:
        with self._lock:
            self._entries = {key: entry for key, entry in self._entries.items() if key in keys}

    def discard_entry(self, key: tuple[int, str]) -> None:
        with self._lock:
            self._entries.pop(key, None)
