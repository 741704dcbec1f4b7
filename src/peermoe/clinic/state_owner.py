"""Records which network and clinic a state directory belongs to."""

import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec

from peermoe.blobs.store import Pin
from peermoe.errors import InputError
from peermoe.ledger.records import NetworkCreated
from peermoe.migrations.unowned_state import MARKER_NAME
from peermoe.storage.files import replace_file
from peermoe.storage.json_files import compute_json_digest, encode_json_file, read_json_file

logger = logging.getLogger(__name__)

_FILE_NAME = "owner.json"
_MOVE_ADVICE = "move it away, or set another state_directory"


class StateOwner(msgspec.Struct, frozen=True):
    network: str
    # The founding witnesses' keys differ even between networks with one name and one model.
    witnesses_digest: str
    # Empty for a witness's log, which may move to another clinic.
    clinic: str = ""
    format_version: Literal[1] = 1


def create_owner(genesis: NetworkCreated, clinic: str = "") -> StateOwner:
    return StateOwner(genesis.network, compute_json_digest(genesis.witnesses), clinic)


def check_owner(path: Path, stored: StateOwner, expected: StateOwner) -> None:
    if (stored.network, stored.witnesses_digest) != (expected.network, expected.witnesses_digest):
        raise InputError(
            f"{path} belongs to another network, {stored.network!r} ({stored.witnesses_digest[:8]}), than "
            f"the configured genesis file, {expected.network!r} ({expected.witnesses_digest[:8]}); "
            f"{_MOVE_ADVICE}"
        )
    if stored.clinic not in ("", expected.clinic):
        raise InputError(f"{path} belongs to {stored.clinic}, not to {expected.clinic}; {_MOVE_ADVICE}")


def check_pin_owner(directory: Path, pins: Mapping[Pin, bytes], clinic: str) -> None:
    """A contribution's metadata is a list only at its author."""
    for pin, metadata in pins.items():
        if pin.clinic and isinstance(msgspec.msgpack.decode(metadata), list) != (pin.clinic == clinic):
            raise InputError(f"{directory} belongs to another clinic than {clinic}; {_MOVE_ADVICE}")


def verify_state_owner(directory: Path, owner: StateOwner) -> bool:
    """Return False if the record is missing or damaged. Raises InputError if it names another owner."""
    try:
        stored = read_json_file(directory / _FILE_NAME, StateOwner, "it is written again")
    except InputError:
        return False
    check_owner(directory, stored, owner)
    return True


def record_state_owner(directory: Path, owner: StateOwner) -> None:
    try:
        replace_file(directory / _FILE_NAME, encode_json_file(owner))
        (directory / MARKER_NAME).unlink(missing_ok=True)
    except (InputError, OSError) as error:
        # A clinic with a full disk must still start and serve.
        logger.error("%s", error)


def create_foreign_state_error(directory: Path, owner: StateOwner) -> InputError:
    return InputError(
        f"{directory} belongs to another network: release 0.1.0 wrote it, and the ledger of "
        f"{owner.network!r} lacks its versions, or a join of this clinic with that release; {_MOVE_ADVICE}"
    )
