"""A float32 safetensors file whose metadata has a digest of each tensor, and one of the header."""

import itertools
import math
import os
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Annotated, Final, Literal, NamedTuple

import msgspec
import numpy as np
from blake3 import blake3

from peermoe.model.layout import Layout
from peermoe.model.protocol import Shapes, Vector
from peermoe.storage.json_files import compute_json_digest

_HEADER_DIGEST_KEY: Final = "header_digest"
_TENSOR_DIGESTS_KEY: Final = "tensor_digests"
# The limit of the safetensors format.
_MAX_HEADER_BYTES: Final = 100_000_000


class _Entry(msgspec.Struct):
    dtype: Literal["F32"]
    shape: tuple[Annotated[int, msgspec.Meta(ge=0)], ...]
    data_offsets: tuple[int, int]


def _compute_header_digest(metadata: dict[str, str], shapes: Shapes) -> str:
    return compute_json_digest([metadata, shapes])


class FileContent(NamedTuple):
    size: int
    parts: Iterator[bytes | memoryview]


def stream_tensor_file(loaders: Mapping[str, Callable[[], Vector]], metadata: dict[str, str]) -> FileContent:
    """Load each tensor once to hash it, and again when its part is due, so that none stays in memory."""

    def view_bytes(tensor: Vector) -> memoryview:
        return np.asarray(tensor, np.float32, order="C").reshape(-1).view(np.uint8).data

    shapes, digests = {}, {}
    for name in sorted(loaders):
        tensor = loaders[name]()
        shapes[name], digests[name] = np.shape(tensor), blake3(view_bytes(tensor)).hexdigest()
    metadata = {**metadata, _TENSOR_DIGESTS_KEY: msgspec.json.encode(digests).decode()}
    metadata[_HEADER_DIGEST_KEY] = _compute_header_digest(metadata, shapes)
    layout = Layout(shapes, metadata)
    parts = (view_bytes(loaders[name]()) for name in shapes)
    return FileContent(layout.file_size, itertools.chain([layout.header], parts))


class TensorFile:
    """Every call raises OSError, ValueError or msgspec.DecodeError if the file is unreadable or damaged.

    The safetensors library maps a file, so that a read error or a later truncation would raise SIGBUS.
    """

    def __init__(self, path: Path) -> None:
        """Read `metadata` only. `verify_header` must precede any other call."""
        self._file, self._lock = path.open("rb"), threading.Lock()
        self.close = weakref.finalize(self, self._file.close)
        header_size = int.from_bytes(self._file.read(8), "little")
        self._data_offset = 8 + header_size
        self._data_size = os.fstat(self._file.fileno()).st_size - self._data_offset
        if self._data_size < 0 or header_size > _MAX_HEADER_BYTES:
            raise ValueError("it does not start with a complete safetensors header")
        self._header = msgspec.json.decode(self._file.read(header_size), type=dict[str, object])
        self.metadata = msgspec.convert(self._header.pop("__metadata__", {}), dict[str, str])
        self.shapes: dict[str, tuple[int, ...]] = {}
        self._offsets: dict[str, int] = {}
        self._digests: dict[str, str] = {}

    def verify_header(self) -> None:
        entries, end = msgspec.convert(self._header, dict[str, _Entry]), 0
        for name, entry in sorted(entries.items(), key=lambda item: item[1].data_offsets):
            self.shapes[name], self._offsets[name] = entry.shape, end
            end += 4 * math.prod(entry.shape)
            if entry.data_offsets != (self._offsets[name], end):
                raise ValueError(f"it is damaged: the offsets of tensor {name!r} do not match the shapes")
        if end != self._data_size:
            raise ValueError(f"it is damaged: it has {self._data_size} bytes of tensors, expected {end}")
        # Release 0.1 wrote neither key.
        if self.metadata.keys() & {_HEADER_DIGEST_KEY, _TENSOR_DIGESTS_KEY}:
            header_digest = self.metadata.pop(_HEADER_DIGEST_KEY, None)
            if header_digest != _compute_header_digest(self.metadata, self.shapes):
                raise ValueError("it is damaged: the header does not match its digest")
            digests = self.metadata.pop(_TENSOR_DIGESTS_KEY, "")
            self._digests = msgspec.json.decode(digests, type=dict[str, str])

    def read_tensor(self, name: str) -> Vector:
        """A tensor without a recorded digest must keep that of its first read."""
        content = np.empty(4 * math.prod(self.shapes[name]), np.uint8)
        with self._lock:
            self._file.seek(self._data_offset + self._offsets[name])
            byte_count = self._file.readinto(content.data)
        digest = blake3(content.data).hexdigest()
        if byte_count != len(content) or digest != self._digests.setdefault(name, digest):
            raise ValueError(f"it is damaged: tensor {name!r} does not match its digest")
        return content.view(np.float32).reshape(self.shapes[name])
