"""Reads the text files that users write: exports, rosters and configuration."""

import codecs
from pathlib import Path

import webencodings

from peermoe.errors import InputError

MAXIMUM_FILE_BYTES = 512 * 1024 * 1024


def check_file_size(path: Path, byte_count: int) -> None:
    if byte_count > MAXIMUM_FILE_BYTES:
        raise InputError(f"{path} has {byte_count} bytes, over the limit of {MAXIMUM_FILE_BYTES}; split it")


def read_text(path: Path, encoding: str = "utf-8") -> str:
    try:
        check_file_size(path, path.stat().st_size)
        return decode_text(path.read_bytes(), encoding, str(path))
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from None


def decode_text(content: bytes, encoding: str, source_name: str) -> str:
    """A UTF-8 or UTF-16 byte-order mark takes precedence over `encoding`."""
    try:
        "".encode(encoding)  # Raises LookupError for codecs such as `hex`, which do not produce text.
        return webencodings.decode(
            content, webencodings.Encoding(encoding, codecs.lookup(encoding)), "strict"
        )[0]
    except LookupError:
        raise InputError(f"cannot read {source_name}: unknown encoding {encoding!r}") from None
    except UnicodeDecodeError as error:
        row_number = error.object.count(b"\n", 0, error.start) + 1
        # `from None`, because the original exception holds the file's content.
        raise InputError(
            f"{source_name}, row {row_number}: the file is not valid {encoding}; save it as UTF-8 or set the "
            "encoding option, for example to cp1252"
        ) from None
