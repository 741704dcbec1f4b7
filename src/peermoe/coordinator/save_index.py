"""Finds the ledger sequences of the records with a lookup key, for retries that the state cannot decide."""

import sqlite3
import struct
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable

from blake3 import blake3

from peermoe.ledger.delta_history import list_lookup_keys
from peermoe.ledger.records import Record

# Format 1 has a row for each contribution.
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
# A missing entry means "never saved", so a second table has the sum of the hashes of each base's rows.
# Earlier entries cannot be verified: `unindexed_history` exists until the archive has written them again.
VERSION_4_MIGRATION = """
DROP TABLE identities;
DELETE FROM saves;
CREATE TABLE save_checksums (
    expert INTEGER, base_version INTEGER, checksum INTEGER, PRIMARY KEY (expert, base_version)
) WITHOUT ROWID;
CREATE TABLE unindexed_history (unused INTEGER)
"""
_CHECKSUM_MODULUS = 1 << 62
# The CRC-32 of a lookup key, and the record's sequence.
_ENTRY = struct.Struct("<IQ")


def _hash_entries(entries: bytes | bytearray) -> int:
    return int.from_bytes(blake3(entries).digest(8)) % _CHECKSUM_MODULUS


def parse_key(key: str) -> tuple[int, int]:
    """Return the expert and the base of the key's rows."""
    _, expert, base = key.rsplit(":", 2)
    return int(expert), int(base)


def count_rows(database: sqlite3.Connection) -> Counter[int]:
    """By expert."""
    return Counter(dict(database.execute("SELECT expert, COUNT(*) FROM saves GROUP BY expert")))


def index_saves(database: sqlite3.Connection, records: Iterable[tuple[int, Record]]) -> Counter[int]:
    """Return the number of new rows, by expert."""
    entries: dict[tuple[int, int], bytearray] = defaultdict(bytearray)
    for sequence, record in records:
        for key in list_lookup_keys(record):
            entries[parse_key(key)] += _ENTRY.pack(zlib.crc32(key.encode()), sequence)
    database.executemany(
        "INSERT INTO saves VALUES (?, ?, ?)", [(*base, row) for base, row in entries.items()]
    )
    database.executemany(
        "INSERT INTO save_checksums VALUES (?, ?, ?) ON CONFLICT (expert, base_version) "
        f"DO UPDATE SET checksum = (checksum + excluded.checksum) % {_CHECKSUM_MODULUS}",
        [(*base, _hash_entries(row)) for base, row in entries.items()],
    )
    return Counter(expert for expert, _ in entries)


def list_candidate_sequences(database: sqlite3.Connection, key: str, row_counts: Counter[int]) -> list[int]:
    """The caller checks each candidate's record, because two keys can have the same CRC-32."""
    base = parse_key(key)
    # The checksums are also valid in an older file that was copied over the open one.
    (row_count,) = database.execute("SELECT COUNT(*) FROM saves WHERE expert = ?", base[:1]).fetchone()
    if row_count < row_counts[base[0]]:
        raise sqlite3.DatabaseError(f"the index has {row_count} of the {row_counts[base[0]]} rows written")
    key_crc, condition = zlib.crc32(key.encode()), "WHERE expert = ?1 AND base_version = ?2"
    # One statement reads both tables as of the same transaction.
    query = f"""SELECT IFNULL((SELECT checksum FROM save_checksums {condition}), 0)
        UNION ALL SELECT entries FROM saves {condition}"""
    checksum, *rows = (value for (value,) in database.execute(query, base))
    has_blobs = all(isinstance(row, bytes) for row in rows)
    if not has_blobs or sum(map(_hash_entries, rows)) % _CHECKSUM_MODULUS != checksum:
        raise sqlite3.DatabaseError(f"the saves on the base of {key} do not have their stored checksum")
    return sorted({sequence for row in rows for crc, sequence in _ENTRY.iter_unpack(row) if crc == key_crc})
