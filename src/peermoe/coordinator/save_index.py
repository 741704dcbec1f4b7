"""Finds the ledger sequence of any saved contribution, for retries whose base has left the state."""

import sqlite3
import struct
import zlib
from collections import defaultdict
from collections.abc import Iterable

from peermoe.ledger.records import ContributionSaved, Record

# Format 1 has a row for each contribution. It is still read, and no longer written.
VERSION_1_SCHEMA = """
CREATE TABLE identities (
    expert INTEGER, base_version INTEGER, clinic TEXT, sequence INTEGER,
    PRIMARY KEY (expert, base_version, clinic)
) WITHOUT ROWID
"""
# A row has the entries of one base that were written together.
SAVES_SCHEMA = """
CREATE TABLE saves (expert INTEGER, base_version INTEGER, entries BLOB);
CREATE INDEX saves_by_base ON saves (expert, base_version)
"""
# The CRC-32 of a lookup key, and the record's sequence.
_ENTRY = struct.Struct("<IQ")


def index_saves(database: sqlite3.Connection, records: Iterable[tuple[int, Record]]) -> None:
    entries: dict[tuple[int, int], bytearray] = defaultdict(bytearray)
    for sequence, record in records:
        if isinstance(record, ContributionSaved):
            for key in record.list_lookup_keys():
                entries[record.expert, record.base_version] += _ENTRY.pack(zlib.crc32(key.encode()), sequence)
    database.executemany(
        "INSERT INTO saves VALUES (?, ?, ?)", [(*base, row) for base, row in entries.items()]
    )


def list_candidate_sequences(database: sqlite3.Connection, key: str) -> list[int]:
    """The caller checks each candidate's record, because two keys can have the same checksum."""
    clinic, *base = key.rsplit(":", 2)
    checksum, condition = zlib.crc32(key.encode()), "WHERE expert = ? AND base_version = ?"
    rows = database.execute(f"SELECT entries FROM saves {condition}", base).fetchall()
    old_rows = database.execute(
        f"SELECT sequence FROM identities {condition} AND clinic = ?", (*base, clinic)
    )
    return [sequence for (sequence,) in old_rows] + [
        sequence for (row,) in rows for found, sequence in _ENTRY.iter_unpack(row) if found == checksum
    ]
