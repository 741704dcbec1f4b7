"""Keeps the network's current model across restarts, once it has replaced that of the genesis file.

A process only starts with it: the coordinator corrects an outdated one. A second copy is beside the
certificate, because a clinic with an empty disk may lack the code or the columns of the first model.
"""

import logging
from pathlib import Path

from peermoe.config import NodeConfig
from peermoe.errors import InputError
from peermoe.ledger.models import get_founding_record
from peermoe.ledger.records import NetworkCreated, load_genesis
from peermoe.storage.files import replace_file
from peermoe.storage.json_files import encode_json_file

logger = logging.getLogger(__name__)

MODEL_FILE_SUFFIX = ".model.json"


def load_current_genesis(config: NodeConfig) -> NetworkCreated:
    """Raises InputError only for the genesis file."""
    genesis = load_genesis(config.genesis_file)
    for path in filter(Path.exists, _list_paths(config)):
        try:
            if get_founding_record(stored := load_genesis(path)) == genesis:
                return stored
        except InputError:
            logger.warning("%s is damaged, and is ignored", path)
    return genesis


def store_current_genesis(config: NodeConfig, genesis: NetworkCreated) -> None:
    for path in _list_paths(config):
        try:
            replace_file(path, encode_json_file(genesis))
        except InputError as error:
            logger.warning("the network's model is not stored: %s", error)


def _list_paths(config: NodeConfig) -> list[Path]:
    return [
        config.state_directory / "model.json",
        config.credentials.certificate_file.with_suffix(MODEL_FILE_SUFFIX),
    ]
