"""A stored copy of the batch chain, as witnesses and the coordinator keep it."""

import logging
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from itertools import starmap
from typing import Any

import msgspec
from blake3 import blake3

from peermoe.ledger.batch import BATCH_OVERHEAD_BYTES, Batch
from peermoe.ledger.segment import Segment, decode_segment

logger = logging.getLogger(__name__)

_VERSION_1_SCHEMA = """
CREATE TABLE batches (
    batch_index INTEGER PRIMARY KEY, last_sequence INTEGER, hash BLOB, previous_hash BLOB, content BLOB
);
CREATE INDEX batches_by_sequence ON batches (last_sequence);
CREATE TABLE log_state (first_index INTEGER, promised_epoch INTEGER, promise_nonce TEXT);
INSERT INTO log_state VALUES (1, 0, '')
"""
# Version 1 did not record disk losses, so only a log with batches is known to have been in use.
_VERSION_2_MIGRATION = """
ALTER TABLE log_state ADD COLUMN is_voter INTEGER;
UPDATE log_state SET is_voter = EXISTS (SELECT * FROM batches)
"""
_VERSION_3_MIGRATION = """
CREATE TABLE segments (
    first_index INTEGER, last_index INTEGER PRIMARY KEY, previous_hash BLOB, last_hash BLOB, checksum BLOB,
    content BLOB
)
"""
LOG_SCHEMA = (_VERSION_1_SCHEMA, _VERSION_2_MIGRATION, _VERSION_3_MIGRATION)

# Two rounds of 1,200 clinics, before compression. A longer segment shares more, and takes more memory.
SEGMENT_BYTES = 8 << 20

_BATCH_DECODER = msgspec.msgpack.Decoder(Batch)


class LogPosition(msgspec.Struct, frozen=True, array_like=True):
    """The log is a verified chain from `first_index` to `last_index`; older history may still be missing."""

    first_index: int = 1
    last_index: int = 0
    last_epoch: int = 0
    last_hash: bytes = b""
    snapshot_index: int = 1


def check_log_tail(database: sqlite3.Connection) -> None:
    """Raise sqlite3.DatabaseError if a batch that recovery reads no longer has its stored hash."""
    query = "SELECT batch_index, hash, content FROM batches ORDER BY batch_index DESC"
    snapshot_index = None
    for index, batch_hash, content in database.execute(query):
        batch = _decode_batch(index, batch_hash, content)
        snapshot_index = snapshot_index or batch.snapshot_index
        if index <= snapshot_index:
            return


def _decode_batch(index: int, batch_hash: bytes, content: bytes) -> Batch:
    try:
        batch = _BATCH_DECODER.decode(content)
    except (msgspec.DecodeError, TypeError) as error:
        raise sqlite3.DatabaseError(f"batch {index} is malformed: {error}") from error
    if batch.compute_hash() != batch_hash:
        raise sqlite3.DatabaseError(f"batch {index} does not have its stored hash")
    return batch


class BatchLog:
    """Each batch is a row until it is compacted into a segment. The caller commits the transaction."""

    def __init__(self, database: sqlite3.Connection) -> None:
        self._database = database
        # History is copied in pages, of which a segment has many.
        self._decoded: list[Batch] = []

    def get_position(self) -> LogPosition:
        query = "SELECT first_index, hash, content FROM log_state, batches ORDER BY batch_index DESC LIMIT 1"
        row = self._database.execute(query).fetchone()
        if row is None:
            return LogPosition()
        last = _BATCH_DECODER.decode(row[2])
        return LogPosition(row[0], last.index, last.epoch, row[1], last.snapshot_index)

    def get_first_index(self) -> int:
        return int(self._database.execute("SELECT first_index FROM log_state").fetchone()[0])

    def get_hash(self, index: int) -> bytes | None:
        """Returns None inside a segment, which stores only its last batch's hash."""
        query = """SELECT hash FROM batches WHERE batch_index = ?1
            UNION ALL SELECT last_hash FROM segments WHERE last_index = ?1"""
        row = self._database.execute(query, (index,)).fetchone()
        return row[0] if row else None

    def extend_chain(self, batches: Sequence[Batch], *, starts_at_snapshot: bool) -> bool:
        """Store chained `batches`, truncating from the first conflict. Return False if they do not attach.

        With `starts_at_snapshot` the first batch is a committed snapshot, which needs no predecessor.
        """
        first = batches[0]
        first_index = self.get_first_index()
        is_attached = first.index > first_index and self.get_hash(first.index - 1) == first.previous_hash
        (compacted_index,) = self._database.execute("SELECT MAX(last_index) FROM segments").fetchone()
        first_index = max(first_index, (compacted_index or 0) + 1)
        is_in_history = first_index > 1 and first.index <= first_index
        if not (is_attached or starts_at_snapshot or is_in_history):
            return False
        for batch in batches:
            batch_hash = batch.compute_hash()
            # Everything up to a stored committed snapshot is committed, and so cannot conflict.
            if batch.index < first_index or self.get_hash(batch.index) == batch_hash:
                continue
            self._database.execute("DELETE FROM batches WHERE batch_index >= ?", (batch.index,))
            self._insert_batch(batch, batch_hash)
            if batch is first and not is_attached:
                self._link_history(batch.index)
        return True

    def prepend_history(self, batches: Sequence[Batch]) -> list[Batch]:
        """Store those of `batches` that precede the verified chain, and return them."""
        first_index = self.get_first_index()
        expected_hash = self._get_previous_hash(first_index)
        accepted = []
        for batch in reversed(batches):
            if self._find_segment(batch.index, "1"):
                break
            if batch.index == first_index - 1 and batch.compute_hash() == expected_hash:
                self._insert_batch(batch, batch.compute_hash())
                first_index, expected_hash = batch.index, batch.previous_hash
                accepted.append(batch)
        self._link_history(first_index)
        return accepted

    def read_batches(self, index: int, max_bytes: int, *, is_backward: bool = False) -> list[Batch]:
        """Return, in log order, at least one and about `max_bytes` of batches from or up to `index`."""
        batches: list[Batch] = []
        for batch in self._iterate_batches(index, is_backward):
            # Beyond a gap is a segment, or history that is missing.
            if batches and abs(batch.index - batches[-1].index) > 1:
                break
            batches.append(batch)
            if (max_bytes := max_bytes - len(batch.payload) - BATCH_OVERHEAD_BYTES) <= 0:
                break
        return batches[::-1] if is_backward else batches

    def list_compactable_batches(self, segment_bytes: int) -> list[Batch]:
        """Return the oldest verified rows if they make a segment, or else nothing."""
        position = self.get_position()
        # After a takeover the log can name the previous snapshot again, but no older one.
        named = self.read_batches(position.snapshot_index, 0)
        stop_index = named[0].snapshot_index if named and named[0].index == position.snapshot_index else 0
        batches: list[Batch] = []
        for batch in self._iterate_rows(position.first_index, is_backward=False):
            if batches and (segment_bytes <= 0 or batch.index > batches[-1].index + 1):
                return batches
            if batch.index >= stop_index:
                break
            batches.append(batch)
            segment_bytes -= batch.count_content_bytes() + BATCH_OVERHEAD_BYTES
        return []

    def store_segment(self, segment: Segment) -> None:
        """Replace the rows from `list_compactable_batches`. They are committed, and so unchanged."""
        self._database.execute("DELETE FROM batches WHERE batch_index BETWEEN ? AND ?", segment[:2])
        row = (*segment[:4], blake3(msgspec.msgpack.encode(segment)).digest(), segment.content)
        self._database.execute("INSERT INTO segments VALUES (?, ?, ?, ?, ?, ?)", row)

    def scrub_segment(self, after_index: int) -> int:
        """Verify the next segment and return its last index, or 0 if there is none."""
        query = "SELECT MIN(last_index) FROM segments WHERE last_index > ?"
        (last_index,) = self._database.execute(query, (after_index,)).fetchone()
        if last_index:
            self._read_segment(last_index)
        return int(last_index or 0)

    def _iterate_rows(self, index: int, is_backward: bool) -> Iterator[Batch]:
        condition = "<= ? ORDER BY batch_index DESC" if is_backward else ">= ? ORDER BY batch_index"
        query = f"SELECT batch_index, hash, content FROM batches WHERE batch_index {condition}"
        with closing(self._database.execute(query, (index,))) as cursor:
            yield from starmap(_decode_batch, cursor)

    def _iterate_batches(self, index: int, is_backward: bool) -> Iterable[Batch]:
        if not self._find_segment(index, "1"):
            return self._iterate_rows(index, is_backward)
        if not (self._decoded and self._decoded[0].index <= index <= self._decoded[-1].index):
            if (segment := self._read_segment(index)) is None:
                return ()
            self._decoded = decode_segment(segment)
        offset = index - self._decoded[0].index
        return self._decoded[offset::-1] if is_backward else self._decoded[offset:]

    def _find_segment(self, index: int, columns: str) -> Any:
        query = (
            f"SELECT first_index, {columns} FROM segments WHERE last_index >= ? ORDER BY last_index LIMIT 1"
        )
        row = self._database.execute(query, (index,)).fetchone()
        return row[1:] if row and row[0] <= index else None

    def _read_segment(self, index: int) -> Segment | None:
        """A damaged segment becomes missing history, which the coordinator copies here again."""
        checksum, *fields = self._find_segment(index, f"checksum, {', '.join(Segment._fields)}")
        segment = Segment(*fields)
        if blake3(msgspec.msgpack.encode(segment)).digest() == checksum:
            return segment
        logger.error("the ledger's batches %d to %d are corrupt here, and are copied again", *segment[:2])
        self._database.execute("DELETE FROM segments WHERE last_index = ?", (segment.last_index,))
        self._database.execute(
            "UPDATE log_state SET first_index = MAX(first_index, ?)", (segment.last_index + 1,)
        )
        return None

    def find_batch_after(self, sequence: int) -> int | None:
        """Return the index of the batch with the record after `sequence`."""
        query = "SELECT batch_index FROM batches WHERE last_sequence > ? ORDER BY last_sequence, 1 LIMIT 1"
        row = self._database.execute(query, (sequence,)).fetchone()
        return row[0] if row else None

    def _get_previous_hash(self, index: int) -> bytes | None:
        """`index` is a row, or the first batch of a segment."""
        query = "SELECT previous_hash FROM batches WHERE batch_index = ?"
        row = self._database.execute(query, (index,)).fetchone() or self._find_segment(index, "previous_hash")
        return row[0] if row else None

    def _insert_batch(self, batch: Batch, batch_hash: bytes) -> None:
        row = (
            batch.index,
            batch.last_sequence,
            batch_hash,
            batch.previous_hash,
            msgspec.msgpack.encode(batch),
        )
        self._database.execute("INSERT OR REPLACE INTO batches VALUES (?, ?, ?, ?, ?)", row)

    def _link_history(self, index: int) -> None:
        """Start the verified chain at `index`, or at the oldest stored predecessor that links to it."""
        while index > 1 and (batch_hash := self.get_hash(index - 1)):
            if batch_hash != self._get_previous_hash(index):
                break
            (index,) = self._find_segment(index - 1, "first_index") or (index - 1,)
        self._database.execute("UPDATE log_state SET first_index = ?", (index,))
