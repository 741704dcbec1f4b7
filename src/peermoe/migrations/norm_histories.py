"""Finds in the ledger's history the norm histories that the snapshots of release 0.1.0 lack."""

from peermoe.blobs.merge_rule import NO_HISTORY, NormHistory
from peermoe.errors import RefusalError
from peermoe.ledger.delta_history import RecordLookup, find_version_record
from peermoe.ledger.records import VersionCommitted, VersionRolledBack


def find_norm_history(list_records: RecordLookup, expert: int, number: int) -> NormHistory:
    """Return the history with which the weights of a version were merged, or NO_HISTORY if it is unknown."""
    while number and (record := find_copied_record(list_records, expert, number)):
        if record.norm_history:
            return record.norm_history
        if isinstance(record, VersionRolledBack):
            number = record.restored_version
        elif record.contributions:
            # The first release recorded no norms.
            break
        else:
            number = record.parent_version
    return NO_HISTORY


def find_copied_record(
    list_records: RecordLookup, expert: int, number: int
) -> VersionCommitted | VersionRolledBack | None:
    """Neither a rollback nor a join waits for the copy of the history, which can take several rounds."""
    try:
        return find_version_record(list_records, expert, number, 0)
    except RefusalError:
        return None
