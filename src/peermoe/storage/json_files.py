"""Small JSON files with a `checksum` field, so that a flipped bit is never read as another value."""

import json
from pathlib import Path
from typing import TypeVar

import msgspec
from blake3 import blake3

from peermoe.errors import InputError
from peermoe.storage.files import read_file

T = TypeVar("T", bound=msgspec.Struct)


def compute_json_digest(value: object) -> str:
    """It depends on neither the whitespace nor the key order of the file that held `value`."""
    return blake3(json.dumps(value, sort_keys=True, separators=(",", ":")).encode()).hexdigest()


def encode_json_file(value: msgspec.Struct) -> bytes:
    fields = msgspec.json.decode(msgspec.json.encode(value))
    return msgspec.json.encode({**fields, "checksum": compute_json_digest(fields)})


def read_json_file(path: Path, value_type: type[T], remedy: str) -> T:
    """Raises InputError, which ends in `remedy` if the file is damaged. Release 0.1 wrote no checksum."""
    content = read_file(path)
    try:
        fields = msgspec.json.decode(content, type=dict[str, object])
        if fields.pop("checksum", None) not in (None, compute_json_digest(fields)):
            raise ValueError("its content does not match its checksum")
        return msgspec.json.decode(content, type=value_type)
    except (msgspec.MsgspecError, ValueError) as error:
        raise InputError(f"{path} is damaged: {error}; {remedy}") from error
