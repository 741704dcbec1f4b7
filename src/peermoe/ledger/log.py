"""A stored copy of the batch chain, as witnesses and the coordinator keep it."""

import sqlite3
from collections.abc import Sequence

import msgspec

from peermoe.ledger.batch import Batch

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
LOG_SCHEMA = (_VERSION_1_SCHEMA, _VERSION_2_MIGRATION)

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
        batch = _decode_batch(index, content)
        if batch.compute_hash() != batch_hash:
            raise sqlite3.DatabaseError(f"batch {index} does not have its stored hash")
        snapshot_index = snapshot_index or batch.snapshot_index
        if index <= snapshot_index:
            return


def _decode_batch(index: int, content: bytes) -> Batch:
    try:
        return _BATCH_DECODER.decode(content)
    except (msgspec.DecodeError, TypeError) as error:
        raise sqlite3.DatabaseError(f"batch {index} is malformed: {error}") from error


class BatchLog:
    """The caller commits the database's transaction."""

    def __init__(self, database: sqlite3.Connection) -> None:
        self._database = database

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
        row = self._database.execute("SELECT hash FROM batches WHERE batch_index = ?", (index,)).fetchone()
        return row[0] if row else None

    def extend_chain(self, batches: Sequence[Batch], *, starts_at_snapshot: bool) -> bool:
        """Store chained `batches`, truncating from the first conflict. Return False if they do not attach.

        With `starts_at_snapshot` the first batch is a committed snapshot, which needs no predecessor.
        """
        first = batches[0]
        first_index = self.get_first_index()
        is_attached = first.index > first_index and self.get_hash(first.index - 1) == first.previous_hash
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
            if batch.index == first_index - 1 and batch.compute_hash() == expected_hash:
                self._insert_batch(batch, batch.compute_hash())
                first_index, expected_hash = batch.index, batch.previous_hash
                accepted.append(batch)
        self._link_history(first_index)
        return accepted

    def read_batches(self, index: int, max_bytes: int, *, is_backward: bool = False) -> list[Batch]:
        """Return, in log order, at least one and about `max_bytes` of batches from or up to `index`."""
        condition = "<= ? ORDER BY batch_index DESC" if is_backward else ">= ? ORDER BY batch_index"
        cursor = self._database.execute(
            f"SELECT content FROM batches WHERE batch_index {condition}", (index,)
        )
        batches = []
        for (content,) in cursor:
            batches.append(_BATCH_DECODER.decode(content))
            max_bytes -= len(content)
            if max_bytes <= 0:
                break
        cursor.close()
        return batches[::-1] if is_backward else batches

    def find_batch_after(self, sequence: int) -> int | None:
        """Return the index of the batch with the record after `sequence`."""
        query = "SELECT batch_index FROM batches WHERE last_sequence > ? ORDER BY last_sequence, 1 LIMIT 1"
        row = self._database.execute(query, (sequence,)).fetchone()
        return row[0] if row else None

    def _get_previous_hash(self, index: int) -> bytes | None:
        query = "SELECT previous_hash FROM batches WHERE batch_index = ?"
        row = self._database.execute(query, (index,)).fetchone()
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
            index -= 1
        self._database.execute("UPDATE log_state SET first_index = ?", (index,))
