"""Reads the text files that users write: exports, rosters and configuration."""

import codecs
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

import webencodings

from peermoe.errors import InputError

MAXIMUM_FILE_BYTES = 512 * 1024 * 1024


def check_file_size(path: Path, byte_count: int) -> None:
    if byte_count > MAXIMUM_FILE_BYTES:
        raise InputError(f"{path} has {byte_count} bytes, over the limit of {MAXIMUM_FILE_BYTES}; split it")


@contextmanager
def open_checked_file(path: Path) -> Iterator[BinaryIO]:
    try:
        check_file_size(path, path.stat().st_size)
        with path.open("rb") as file:
            yield file
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from None


def read_text(path: Path, encoding: str = "utf-8") -> str:
    with open_checked_file(path) as file:
        return decode_text(file.read(), encoding, str(path))


def decode_text(content: bytes, encoding: str, source_name: str) -> str:
    return TextDecoder(encoding, source_name).decode_bytes(content, is_final=True)


class TextDecoder:
    """Decodes consecutive parts of a file. A UTF-8 or UTF-16 byte-order mark overrides `encoding`."""

    def __init__(self, encoding: str, source_name: str) -> None:
        try:
            # Raises for codecs such as `hex`, which do not produce text, and for `undefined`.
            "".encode(encoding)
            fallback = webencodings.Encoding(encoding, codecs.lookup(encoding))
        except (LookupError, ValueError):
            raise InputError(f"cannot read {source_name}: unknown encoding {encoding!r}") from None
        self._decoder = webencodings.IncrementalDecoder(fallback, "strict")
        self._encoding = encoding
        self._source_name = source_name
        self._line_count = 0

    def decode_bytes(self, content: bytes, is_final: bool = False) -> str:
        try:
            text: str = self._decoder.decode(content, is_final)
        except UnicodeError as error:
            # UTF-16 without a byte-order mark raises the base class, which has no position.
            prefix = error.object[: error.start] if isinstance(error, UnicodeDecodeError) else b""
            row_number = self._line_count + prefix.count(b"\n") + 1
            # `from None`, because the original exception holds the file's content.
            raise InputError(
                f"{self._source_name}, row {row_number}: the file is not valid {self._encoding}; save it as "
                "UTF-8 or set the encoding option, for example to cp1252"
            ) from None
        self._line_count += text.count("\n")
        return text
