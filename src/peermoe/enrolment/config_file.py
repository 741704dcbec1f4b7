"""Writes a node's configuration as commented TOML."""

from pathlib import Path
from typing import Any, Final

import msgspec
import tomli_w

from peermoe.config import NodeConfig
from peermoe.enrolment.files import replace_file

_COMMENTS: Final = {
    "format_version": "Relative paths start at this file's directory. Changes need a restart.",
    "state_directory": "Weights, replicas and the ledger copy. If lost, it is rebuilt from peers.",
    "genesis_file": "The network's model, labels and encoding. Identical on every node; do not edit it.",
    "fault_injection": "Lets the local API crash or cut off this node. For disposable clusters only.",
    "coordinator_addresses": "The coordinator, then its standbys.",
    "listen_address": "Where other nodes connect. A clinic without it is outbound-only.",
    "advertised_address": "What peers dial, if it differs from listen_address (port forwarding, 0.0.0.0).",
    "source_host": "The local IP address of outgoing connections.",
    "data_directory": "The .csv and .tsv exports. New files are read each round; test.csv is only scored.",
    "train": "With false, the node holds replicas and answers predictions, but does not train.",
    "model_factory": "The local code of a custom model: package.module:function or file.py:function.",
    "upload_slots": "The most concurrent uploads to peers.",
    "disk_limit_mb": "Above this size of stored blobs the node refuses new replicas.",
    "credentials": "The node's identity. Keep the key private, and outside state_directory.",
    "witness": "This node also keeps a copy of the ledger, under these credentials.",
    "api": "Plain HTTP on 127.0.0.1. Requests need 'Authorization: Bearer <content of token_file>'.",
    "link": "The rates guide the placement of replicas. With enforce = true they are also a bandwidth cap.",
    "notes": "The exports' columns and character encoding. Several text columns are joined.",
    "rounds": "A round opens every interval_s, once minimum_clinics are connected.",
    "enrolment": "The HTTPS listener for `peermoe join` and certificate renewal.",
}
# Shown as comments when the option is unset.
_EXAMPLES: Final = {
    "listen_address": "0.0.0.0:7402",
    "advertised_address": "clinic.example.org:7402",
    "data_directory": "/srv/exports",
    "model_factory": "model.py:create_model",
    "disk_limit_mb": 20000,
}


def _render_entry(key: str, value: Any) -> str:
    comment = f"# {_COMMENTS[key]}\n" if key in _COMMENTS else ""
    if value is None:
        return f"{comment}# {tomli_w.dumps({key: _EXAMPLES[key]})}" if key in _EXAMPLES else ""
    if isinstance(value, dict):
        value = {name: item for name, item in value.items() if item is not None}
    return comment + tomli_w.dumps({key: value})


def write_config(path: Path, config: NodeConfig) -> None:
    """Paths inside the file's directory are written as relative ones, so that the directory can be moved."""

    def encode_path(value: Path) -> str:
        return str(value.relative_to(path.parent) if value.is_relative_to(path.parent) else value)

    fields = msgspec.to_builtins(config, enc_hook=encode_path)
    # In TOML, plain keys must precede all tables.
    keys = sorted(fields, key=lambda key: isinstance(fields[key], dict))
    entries = filter(None, (_render_entry(key, fields[key]) for key in keys))
    replace_file(path, "\n".join(entries).encode(), 0o644)
