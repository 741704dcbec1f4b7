"""A record in a cache directory: a digest, and the MessagePack content that has this digest."""

import contextlib
from typing import Final, TypeVar

import msgspec
from blake3 import blake3

from peermoe.storage.cache import CacheDirectory

T = TypeVar("T")

_DIGEST_LENGTH: Final = 64


def read_record(directory: CacheDirectory, name: str, record_type: type[T]) -> T | None:
    """Return None if the file is missing or damaged."""
    with contextlib.suppress(OSError):
        content = directory.read_file(name)
        if has_valid_digest(content):
            return msgspec.msgpack.decode(content[_DIGEST_LENGTH:], type=record_type)
    return None


def has_valid_digest(content: bytes) -> bool:
    return content[:_DIGEST_LENGTH] == blake3(content[_DIGEST_LENGTH:]).hexdigest().encode()


def encode_record(record: object) -> bytes:
    content = msgspec.msgpack.encode(record)
    return blake3(content).hexdigest().encode() + content
