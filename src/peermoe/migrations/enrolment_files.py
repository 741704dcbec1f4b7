"""Moves the claims and invitation cutoffs of releases up to 0.2 from beside `ca.key` into the state."""

import contextlib
import logging

import msgspec

from peermoe.config import CoordinatorConfig
from peermoe.enrolment.offline_store import Entry, OfflineStore
from peermoe.errors import InputError
from peermoe.ledger.records import NetworkCreated, NodeEnrolled
from peermoe.ledger.stored_copy import ARCHIVE_NAME
from peermoe.storage.json_files import read_json_file

logger = logging.getLogger(__name__)


class _Cutoffs(msgspec.Struct):
    cutoffs_ms: dict[str, int]


class _Claim(msgspec.Struct):
    clinic: NodeEnrolled
    witness: NodeEnrolled
    issued_at_ms: int = 0
    is_founding: bool = False

    def create_entry(self) -> Entry:
        return Entry(
            self.clinic.invitation.partition("/")[0],
            "used",
            (self.clinic.name, self.witness.name),
            keys=(self.clinic.key, self.witness.key),
            is_founding=self.is_founding,
            issued_at_ms=self.issued_at_ms,
        )


def migrate_enrolment_files(config: CoordinatorConfig, _: NetworkCreated) -> None:
    """A restored backup brings them back. The ledger has then decided them, so they change nothing."""
    if not config.enrolment:
        return
    directory = config.enrolment.ca_key_file.parent
    cutoff_files = list(directory.glob("invitation-cutoffs.json"))
    claim_files = list(directory.glob("witnesses/*.json"))
    # Release 0.1.0 made the founding witnesses' keys here. No `join` receives them any more.
    old_files = [*cutoff_files, *claim_files, *directory.glob("witnesses/*.key")]
    if not old_files:
        return
    remedy = "restore it from a standby or a backup"
    claims = [read_json_file(path, _Claim, remedy) for path in claim_files]
    cutoffs = [read_json_file(path, _Cutoffs, remedy).cutoffs_ms for path in cutoff_files]
    try:
        with OfflineStore(config.state_directory, config.enrolment.ca_key_file).edit_changes() as changes:
            entries = [claim.create_entry() for claim in sorted(claims, key=lambda claim: claim.issued_at_ms)]
            changes.entries[:0] = [entry for entry in entries if not changes.find_entry(entry.identifier)]
            for name, cutoff_ms in (item for cutoffs_ms in cutoffs for item in cutoffs_ms.items()):
                changes.cutoffs_ms[name] = max(cutoff_ms, changes.cutoffs_ms.get(name, 0))
            changes.is_released_founder |= (config.state_directory / ARCHIVE_NAME).exists()
    except InputError as error:
        logger.error("the claims and cutoffs in %s take effect at a later start: %s", directory, error)
        return
    for path in old_files:
        # A standby's directory may be read-only.
        with contextlib.suppress(OSError):
            path.unlink()
