"""Reads a coordinator's copy of the ledger for a command, whether or not that coordinator runs."""

import sqlite3
import sys
from contextlib import closing
from pathlib import Path
from typing import Final

from peermoe.ledger.batch import replay_batches
from peermoe.ledger.log import BatchLog
from peermoe.ledger.state import LedgerState
from peermoe.storage.database import DATABASE_ERRORS

ARCHIVE_NAME: Final = "ledger.sqlite"


def read_stored_state(state_directory: Path) -> LedgerState | None:
    """Return None without a readable copy. The state is committed, but may be stale."""
    uri = f"{(state_directory / ARCHIVE_NAME).absolute().as_uri()}?mode=ro"
    try:
        with closing(sqlite3.connect(uri, uri=True)) as database:
            database.execute("BEGIN")
            # A coordinator of an earlier release may still run, so the file cannot be migrated.
            if database.execute("PRAGMA user_version").fetchone() == (4,):
                database.execute(
                    "CREATE TEMP VIEW log_state AS SELECT *, 0 AS committed_index FROM main.log_state"
                )
            log = BatchLog(database)
            tail = log.read_batches(log.get_position().snapshot_index, sys.maxsize)
    except DATABASE_ERRORS:
        return None
    return replay_batches(tail) if tail else None
