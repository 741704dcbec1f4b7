"""A clinic's state directory of release 0.1.0 names no network, so the ledger decides whose it is."""

import contextlib
import logging
import sqlite3
from collections.abc import Iterable
from pathlib import Path

from peermoe.config import ClinicConfig
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.delta_history import RecordLookup, format_digest_key
from peermoe.ledger.records import NetworkCreated
from peermoe.ledger.state import LedgerState
from peermoe.migrations.norm_histories import find_copied_record
from peermoe.storage.database import DATABASE_ERRORS
from peermoe.storage.files import replace_file

logger = logging.getLogger(__name__)

# An empty file, from the first start until the ledger has accepted the directory.
MARKER_NAME = "owner.pending"
# After a damaged step, release 0.1.0 could store an expert's earlier weights under a later number.
_MIN_MISMATCH_COUNT = 2


def _has_first_blob_format(directory: Path) -> bool:
    uri = f"{(directory / 'blobs.sqlite').absolute().as_uri()}?mode=rw"
    try:
        with contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
            return bool(database.execute("PRAGMA user_version").fetchone() == (1,))
    except DATABASE_ERRORS:
        return False


def is_unowned_state(directory: Path) -> bool:
    """Call it before the blob store migrates its database."""
    return (directory / MARKER_NAME).exists() or _has_first_blob_format(directory)


def mark_unowned_state(config: ClinicConfig, _: NetworkCreated) -> None:
    if _has_first_blob_format(config.state_directory):
        try:
            replace_file(config.state_directory / MARKER_NAME, b"")
        except InputError as error:
            # A clinic with a full disk must still start and serve.
            logger.error("%s", error)


def is_foreign_state(
    state: LedgerState, list_records: RecordLookup, clinic: str, stored: Iterable[tuple[int, int, str]]
) -> bool:
    """Return whether the ledger contradicts a directory with the `Hello.legacy_versions` in `stored`."""
    if clinic not in (state.legacy.clinics or ()):
        return True
    mismatched_experts = set()
    for expert, number, digest in stored:
        is_recorded = _is_version_recorded(state, list_records, expert, number, digest)
        if is_recorded:
            return False
        if is_recorded is not None:
            mismatched_experts.add(expert)
    return len(mismatched_experts) >= _MIN_MISMATCH_COUNT


def _is_version_recorded(
    state: LedgerState, list_records: RecordLookup, expert: int, number: int, digest: str
) -> bool | None:
    """Return None if the coordinator has not copied that part of the history yet."""
    versions = state.versions.get(expert, {})
    if any(version.digest == digest for version in versions.values()):
        return True
    if not number:
        # The first release stored no numbers, so this version is either pruned or foreign.
        try:
            return bool(
                list_records(format_digest_key(expert, digest), state.pruned_sequences.get(expert, 0))
            )
        except RefusalError:
            return None
    if number in versions or number > state.last_numbers.get(expert, 0):
        return False
    record = find_copied_record(list_records, expert, number)
    return None if record is None else record.digest == digest
