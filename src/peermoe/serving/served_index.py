"""The versions that a clinic served last, for an export while it is stopped: the file `v3.DIGEST.index`."""

import contextlib

import msgspec

from peermoe.blobs.store import compute_digest
from peermoe.storage.cache import CacheDirectory

# expert -> lineage, version, digest, blob digest
Index = dict[int, tuple[int, int, str, str]]


def _format_name(content: bytes) -> str:
    return f"v3.{compute_digest(content)}.index"


def _list_names(directory: CacheDirectory) -> list[str]:
    return [name for name in directory.list_names() if name.endswith(".index")]


def write_index(directory: CacheDirectory, index: Index) -> None:
    """Raises OSError. That, or a crash, leaves the previous index."""
    content = msgspec.json.encode(index)
    directory.write_file(name := _format_name(content), content)
    delete_indices(directory, except_name=name)


def delete_indices(directory: CacheDirectory, except_name: str | None = None) -> None:
    for name in set(_list_names(directory)) - {except_name}:
        directory.delete_file(name)


def read_index(directory: CacheDirectory) -> Index:
    """Return an empty index if the file is missing or damaged."""
    for name in _list_names(directory):
        with contextlib.suppress(OSError):
            if _format_name(content := directory.read_file(name)) == name:
                return msgspec.json.decode(content, type=Index)
    return {}
