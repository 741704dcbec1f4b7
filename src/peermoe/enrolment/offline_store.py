"""What `invite`, `revoke` and `join` did on this machine while the ledger was not running.

The file is in the state directory, which no standby or backup receives, so only this machine honours it. Each
entry is deleted once the ledger has decided it. See journal/enrolment.md.
"""

import contextlib
import secrets
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import Final, Literal

import msgspec

from peermoe.ledger.stored_copy import read_stored_state
from peermoe.storage.files import lock_path, replace_file
from peermoe.storage.json_files import encode_json_file, read_json_file

FILE_NAME: Final = "invitations.json"


class Entry(msgspec.Struct, frozen=True, omit_defaults=True):
    identifier: str
    # An invitation was `issued`, `replaced` by a later one, or `used`; or the entry is a `revocation`.
    kind: Literal["issued", "replaced", "used", "revocation"]
    # An invitation has its clinic first. The other two kinds withdraw the invitations of all their names.
    names: tuple[str, ...]
    # The end of this machine's copy of the ledger at that time. The operator's command follows those records.
    sequence: int = 0
    # Once it is used: the fingerprints of the clinic's key and the witness's.
    keys: tuple[str, ...] = ()
    # Unlike a recovery, it replaces no other host of the witness.
    is_founding: bool = False
    # Only an invitation of release 0.2 or older has it.
    issued_at_ms: int | None = None


class OfflineChanges(msgspec.Struct):
    """The file, and the body with which a coordinator passes it to another."""

    format_version: Literal[1] = 1
    # Oldest first.
    entries: list[Entry] = []
    # The withdrawals of release 0.2 or older: name -> the Unix time before which its invitations are void
    cutoffs_ms: dict[str, int] = {}
    # Whether this machine was running such a release as the founder of a network.
    is_released_founder: bool = False

    def find_entry(self, identifier: str) -> Entry | None:
        return next((entry for entry in self.entries if entry.identifier == identifier), None)

    def list_entries(self, kind: str) -> list[Entry]:
        return [entry for entry in self.entries if entry.kind == kind]


class OfflineStore:
    def __init__(self, state_directory: Path, ca_key_file: Path) -> None:
        self._path = state_directory / FILE_NAME
        # Each edit replaces `_path`, and the running node has the lock on its directory.
        self._lock_file = ca_key_file

    def read_changes(self) -> OfflineChanges:
        if not self._path.exists():
            return OfflineChanges()
        return read_json_file(self._path, OfflineChanges, "delete it, and repeat `invite` and `join`")

    def add_invitations(self, issued: Mapping[str, tuple[str, ...]]) -> set[str]:
        """Return the names whose earlier invitation this replaces."""
        state = read_stored_state(self._path.parent)
        sequence = state.sequence if state else 0
        with self.edit_changes() as changes:
            earlier_names = {name for entry in changes.list_entries("issued") for name in entry.names}
            _replace_entries(changes, {name for names in issued.values() for name in names})
            changes.entries += [Entry(key, "issued", names, sequence) for key, names in issued.items()]
        return earlier_names.union(*state.invitations.unused.values() if state else ())

    def add_revocation(self, names: Collection[str]) -> None:
        with self.edit_changes() as changes:
            _replace_entries(changes, set(names))
            changes.entries.append(Entry(secrets.token_hex(8), "revocation", tuple(names)))

    def remove_changes(self, decided: OfflineChanges) -> None:
        decided_entries = set(decided.entries)
        with self.edit_changes() as changes:
            changes.entries = [entry for entry in changes.entries if entry not in decided_entries]
            changes.cutoffs_ms, changes.is_released_founder = {}, False

    @contextlib.contextmanager
    def edit_changes(self) -> Iterator[OfflineChanges]:
        with lock_path(self._lock_file):
            yield (changes := self.read_changes())
            # The service must be able to read what a command that ran as root wrote. It holds no secret.
            replace_file(self._path, encode_json_file(changes), 0o644)


def _replace_entries(changes: OfflineChanges, names: set[str]) -> None:
    """The next entry decides for `names`."""
    for index, entry in enumerate(changes.entries):
        if entry.kind != "used" and not names.isdisjoint(entry.names):
            changes.entries[index] = msgspec.structs.replace(
                entry,
                kind="replaced" if entry.kind == "issued" else entry.kind,
                names=tuple(name for name in entry.names if name not in names),
            )
