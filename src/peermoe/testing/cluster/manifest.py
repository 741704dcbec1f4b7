"""`cluster.json`, which tells outside tools how to reach, signal and restart each node."""

from pathlib import Path
from typing import Final

import msgspec

from peermoe.errors import InputError
from peermoe.storage.files import read_file

MANIFEST_NAME: Final = "cluster.json"


class Node(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    api_url: str
    # The IP address that the node listens on and dials from.
    address: str
    pid_file: str
    state_directory: str
    command: list[str]
    config_file: str
    log_file: str
    inbound: bool
    # The name of the witness that this clinic hosts.
    witness: str | None = None
    domain: str | None = None
    # "clinic", "storage" or "coordinator". Storage peers are listed among the clinics.
    role: str = "clinic"


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    token: str
    coordinator: Node
    standbys: list[Node] = []
    clinics: list[Node]

    @property
    def servers(self) -> list[Node]:
        """Any one of them may be the active coordinator."""
        return [self.coordinator, *self.standbys]

    @property
    def nodes(self) -> list[Node]:
        return [*self.servers, *self.clinics]


def load_manifest(path: Path) -> Manifest:
    try:
        return msgspec.json.decode(read_file(path), type=Manifest)
    except msgspec.MsgspecError as error:
        raise InputError(f"{path} is not a {MANIFEST_NAME} of `cluster up`: {error}") from error
