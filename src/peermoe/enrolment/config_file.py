"""Writes a node's configuration as commented TOML."""

import stat
from pathlib import Path
from typing import Any, Final

import msgspec
import tomli_w

from peermoe.config import NodeConfig, Section
from peermoe.errors import InputError
from peermoe.storage.files import replace_file
from peermoe.text_files import read_text

_COMMENTS: Final = {
    "format_version": "Relative paths start at this file's directory. Changes need a restart.",
    "state_directory": "Weights, replicas and the ledger copy. Peers can rebuild all but releases/.",
    "genesis_file": "The network's name, encoding and first model. Identical on every node; do not edit it.",
    "fault_injection": "Lets the local API crash or cut off this node. For disposable clusters only.",
    "coordinator_addresses": "The coordinator, then its standbys.",
    "enrolment_addresses": "Where this node renews its certificates.",
    "listen_address": "Where other nodes connect. A clinic without it is outbound-only.",
    "advertised_address": "What peers dial, if it differs from listen_address (port forwarding, 0.0.0.0).",
    "source_host": "The local IP address of outgoing connections.",
    "data_directory": "The CSV, TSV and Excel exports, read as they change. test.csv is only scored.",
    "train": "With false, the node holds replicas and answers predictions, but does not train.",
    "other_model_factories": "Further factories, for the next model or a release of an earlier one.",
    "model_factory": "The local code of a custom model: package.module:function or file.py:function.",
    "vocabulary": 'A file of words to keep besides the network\'s. With "none", names reach the model.',
    "encoder_directory": "A local copy of the model's encoder, which then needs no model hub.",
    "initial_model_file": "The export that the network was created from. Needed until its first round.",
    "upload_slots": "The most peers that are sent large blobs at a time.",
    "disk_limit_mb": "Above this size of stored blobs the node refuses new replicas.",
    "domain": "Clinics that can fail together name the same one. Copies are then kept in different domains.",
    "role": 'With "storage", the node holds, sums and relays, but has neither notes nor a model.',
    "credentials": "The node's identity. Keep the key private, and outside state_directory.",
    "witness": "This node also keeps a copy of the ledger, under these credentials.",
    "api": "Plain HTTP on 127.0.0.1. Requests need 'Authorization: Bearer <content of token_file>'.\n"
    "# Other machines need an [api.tls] table with listen_address, certificate_file and key_file.",
    "link": "The rates guide the placement of replicas. With enforce = true they are also a bandwidth cap.",
    "notes": "The exports' columns and character encoding. The first text column is the free text.\n"
    '# `columns` declares units that differ from the network\'s, such as ["glucose:number:mmol/L"].',
    "rounds": "A round opens every interval_s, once minimum_clinics are connected.",
    "enrolment": "The HTTPS listener for `peermoe join` and certificate renewal.",
}
# Shown as comments when the option is unset.
_EXAMPLES: Final = {
    "listen_address": "0.0.0.0:7402",
    "advertised_address": "clinic.example.org:7402",
    "data_directory": "/srv/exports",
    "model_factory": "model.py:create_model",
    "vocabulary": "words.txt",
    "encoder_directory": "encoder",
    "disk_limit_mb": 20000,
    "domain": "north",
}


def _render_entry(key: str, value: Any) -> str:
    comment = f"# {_COMMENTS[key]}\n" if key in _COMMENTS else ""
    if value is None:
        return f"{comment}# {tomli_w.dumps({key: _EXAMPLES[key]})}" if key in _EXAMPLES else ""
    if isinstance(value, dict):
        value = {name: item for name, item in value.items() if item is not None}
    return comment + tomli_w.dumps({key: value})


def _convert_to_builtins(section: Section, base_directory: Path) -> dict[str, Any]:
    """Paths inside `base_directory` become relative, so that the directory can be moved."""

    def encode_path(path: Path) -> str:
        return str(path.relative_to(base_directory) if path.is_relative_to(base_directory) else path)

    return dict(msgspec.to_builtins(section, enc_hook=encode_path))


def check_config(config: Section) -> None:
    """Apply the constraints that msgspec checks only when it decodes."""
    try:
        msgspec.convert(
            _convert_to_builtins(config, Path()), type(config), dec_hook=lambda _, text: Path(text)
        )
    except msgspec.ValidationError as error:
        raise InputError(f"invalid configuration: {error}") from error


def write_config(path: Path, config: NodeConfig) -> None:
    fields = _convert_to_builtins(config, path.parent)
    # In TOML, plain keys must precede all tables.
    keys = sorted(fields, key=lambda key: isinstance(fields[key], dict))
    entries = filter(None, (_render_entry(key, fields[key]) for key in keys))
    # Only the owner may read it, because an operator may add a `sql_url` with a password.
    replace_file(path, "\n".join(entries).encode())


def append_table(path: Path, key: str, section: Section) -> None:
    """Appending keeps the operator's own edits, comments and permissions."""
    entry = _render_entry(key, _convert_to_builtins(section, path.parent))
    replace_file(path, f"{read_text(path)}\n{entry}".encode(), stat.S_IMODE(path.stat().st_mode))
