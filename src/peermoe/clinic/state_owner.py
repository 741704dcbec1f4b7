"""Records which network a clinic's state directory belongs to."""

import logging
from pathlib import Path
from typing import Literal

import msgspec

from peermoe.errors import InputError
from peermoe.ledger.records import NetworkCreated
from peermoe.storage.files import replace_file
from peermoe.storage.json_files import compute_json_digest, encode_json_file, read_json_file

logger = logging.getLogger(__name__)

_FILE_NAME = "owner.json"


class StateOwner(msgspec.Struct, frozen=True):
    network: str
    # The founding witnesses' keys differ even between networks with one name and one model.
    witnesses_digest: str
    format_version: Literal[1] = 1


def create_owner(genesis: NetworkCreated) -> StateOwner:
    return StateOwner(genesis.network, compute_json_digest(genesis.witnesses))


def check_owner(path: Path, stored: StateOwner, expected: StateOwner) -> None:
    if stored != expected:
        raise InputError(
            f"{path} belongs to another network, {stored.network!r} ({stored.witnesses_digest[:8]}), than "
            f"the configured genesis file, {expected.network!r} ({expected.witnesses_digest[:8]}); "
            "move it away, or set another state_directory"
        )


def verify_state_owner(directory: Path, genesis: NetworkCreated) -> bool:
    """Return False if the record is missing or damaged. Raises InputError if it names another network."""
    try:
        stored = read_json_file(directory / _FILE_NAME, StateOwner, "it is written again")
    except InputError:
        return False
    check_owner(directory, stored, create_owner(genesis))
    return True


def record_state_owner(directory: Path, genesis: NetworkCreated) -> None:
    try:
        replace_file(directory / _FILE_NAME, encode_json_file(create_owner(genesis)))
    except InputError as error:
        # A clinic with a full disk must still start and serve.
        logger.error("%s", error)
