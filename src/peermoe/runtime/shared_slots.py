"""Values in memory that a process shares with its child. A reader takes no lock, and needs no system call."""

import contextlib
import mmap
import os
import pickle
import struct
import time
from collections.abc import Callable, Iterator
from typing import Any, Final, Generic, TypeVar

from blake3 import blake3

T = TypeVar("T")

# The length and the digest of the pickled value. The digest detects a read that overlapped a write.
_HEADER: Final = struct.Struct("<Q32s")
_EMPTY_HEADER: Final = bytes(_HEADER.size)
_PENDING_HEADER: Final = _HEADER.pack(0, b"pending")
_RETRY_DELAY_S, _MAX_ATTEMPT_COUNT = 0.0001, 100


class SharedSlots:
    """Each slot has one writer at a time, and is None at first. Only written bytes use memory."""

    def __init__(self, descriptor: int, slot_count: int) -> None:
        self.descriptor = descriptor
        self.slot_count = slot_count
        self._memory = mmap.mmap(descriptor, 0)
        self._slot_bytes = len(self._memory) // slot_count

    @contextlib.contextmanager
    def replace_value(self, index: int, value: object) -> Iterator[None]:
        """Readers wait during the body, and then get `value`. One that exceeds the slot is read as None."""
        content = pickle.dumps(value)
        header = _HEADER.pack(len(content), blake3(content).digest())
        self._write_bytes(index, 0, _PENDING_HEADER)
        yield
        if is_stored := _HEADER.size + len(content) <= self._slot_bytes:
            self._write_bytes(index, _HEADER.size, content)
        self._write_bytes(index, 0, header if is_stored else _EMPTY_HEADER)

    def write_value(self, index: int, value: object) -> None:
        with self.replace_value(index, value):
            pass

    def read_header(self, index: int) -> bytes:
        """Return bytes that change whenever the value does."""
        return self._read_bytes(index, 0, _HEADER.size)

    def read_value(self, index: int) -> tuple[bytes, Any]:
        """Return the header and the value. The value is None if a write does not end within about 10 ms."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            if (header := self.read_header(index)) == _EMPTY_HEADER:
                break
            length, digest = _HEADER.unpack(header)
            if blake3(content := self._read_bytes(index, _HEADER.size, length)).digest() == digest:
                return header, pickle.loads(content)
            time.sleep(_RETRY_DELAY_S)
        return _EMPTY_HEADER, None

    def _read_bytes(self, index: int, offset: int, length: int) -> bytes:
        start = index * self._slot_bytes + offset
        return self._memory[start : start + min(length, self._slot_bytes)]

    def _write_bytes(self, index: int, offset: int, content: bytes) -> None:
        start = index * self._slot_bytes + offset
        self._memory[start : start + len(content)] = content


def create_slots(slot_count: int, slot_bytes: int) -> SharedSlots:
    os.ftruncate(descriptor := os.memfd_create("peermoe-slots"), slot_count * slot_bytes)
    return SharedSlots(descriptor, slot_count)


class SlotReader(Generic[T]):
    """Converts each value of one slot once. Any thread may call it."""

    def __init__(self, slots: SharedSlots, index: int, convert_value: Callable[[Any], T]) -> None:
        self._slots = slots
        self._index = index
        self._convert_value = convert_value
        self._cached: tuple[bytes, T | None] = _EMPTY_HEADER, None

    def read_value(self) -> T | None:
        header, result = self._cached
        if header != self._slots.read_header(self._index):
            header, value = self._slots.read_value(self._index)
            result = None if value is None else self._convert_value(value)
            self._cached = header, result
        return result
