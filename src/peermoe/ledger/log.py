"""A stored copy of the batch chain, as witnesses and the coordinator keep it.

SQLite has no checksums, so every read is verified: a row by its hash, and the absence of a row by the bounds
in `log_state`, which has a checksum. A failed verification raises sqlite3.DatabaseError.
"""

import functools
import logging
import sqlite3
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing
from itertools import dropwhile
from typing import Any, NamedTuple, TypeVar

import msgspec
from blake3 import blake3

from peermoe.ledger.batch import BATCH_OVERHEAD_BYTES, Batch
from peermoe.ledger.segment import Segment, decode_segment

logger = logging.getLogger(__name__)

T = TypeVar("T")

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
# `verify_tail` replaces this with the first checksum.
_NO_CHECKSUM = "not computed"
_VERSION_4_MIGRATION = f"""
ALTER TABLE log_state ADD COLUMN last_index INTEGER;
ALTER TABLE log_state ADD COLUMN checksum BLOB;
UPDATE log_state SET last_index = (SELECT IFNULL(MAX(batch_index), 0) FROM batches),
    checksum = '{_NO_CHECKSUM}'
"""
_VERSION_5_MIGRATION = "ALTER TABLE log_state ADD COLUMN committed_index INTEGER DEFAULT 0"
LOG_SCHEMA = (
    _VERSION_1_SCHEMA,
    _VERSION_2_MIGRATION,
    _VERSION_3_MIGRATION,
    _VERSION_4_MIGRATION,
    _VERSION_5_MIGRATION,
    "/* Batches may have format 3, which an earlier release would take for damage. */",
)

# Two rounds of 1,200 clinics, before compression. A longer segment shares more, and takes more memory.
SEGMENT_BYTES = 8 << 20
_MIN_SEGMENT_BYTES, _SEGMENT_BYTES_PER_CLINIC = 1 << 20, 7 << 10
# Each scrub verifies one segment and this many bytes of rows: a year of 1,200 clinics in a few days.
SCRUB_PERIOD_S = 10.0
_SCRUB_BYTES = 256 << 10
# A search for further damaged rows ends after this many intact bytes, because a history can have gigabytes.
_DAMAGE_SEARCH_BYTES = 64 << 20

_BATCH_DECODER = msgspec.msgpack.Decoder(Batch)


class LogPosition(msgspec.Struct, frozen=True, array_like=True):
    """The log is a verified chain from `first_index` to `last_index`; older history may still be missing."""

    first_index: int = 1
    last_index: int = 0
    last_epoch: int = 0
    last_hash: bytes = b""
    snapshot_index: int = 1


class LogState(NamedTuple):
    first_index: int
    promised_epoch: int
    promise_nonce: str
    is_voter: int
    last_index: int
    # The last batch that a witness knows to be committed.
    committed_index: int

    def compute_checksum(self) -> bytes:
        """That of version 4 stays valid while `committed_index` is 0."""
        return _compute_checksum(self[:-1] if self.committed_index == 0 else self)


class CommittedConflictError(Exception):
    """The batches would replace a committed one."""


class _CorruptHistoryError(sqlite3.DatabaseError):
    """The content of one row of `table` is damaged. Its last batch is `last_index`."""

    def __init__(self, table: str, last_index: int) -> None:
        super().__init__(f"row {last_index} of the table {table} does not have its stored hash")
        self.table, self.last_index = table, last_index


def compute_segment_bytes(clinic_count: int) -> int:
    """Encoding takes several times this much memory, most of which Python's allocator then keeps."""
    return min(max(_SEGMENT_BYTES_PER_CLINIC * clinic_count, _MIN_SEGMENT_BYTES), SEGMENT_BYTES)


def check_log_tail(database: sqlite3.Connection) -> None:
    log = BatchLog(database)
    log.run_transaction(log.verify_tail)


def _compute_checksum(row: tuple[Any, ...]) -> bytes:
    return blake3(msgspec.msgpack.encode(row)).digest()


def _decode_batch(index: int, batch_hash: bytes, content: bytes) -> Batch:
    try:
        batch = _BATCH_DECODER.decode(content)
    except (msgspec.DecodeError, TypeError) as error:
        raise _CorruptHistoryError("batches", index) from error
    if batch.compute_hash() != batch_hash:
        raise _CorruptHistoryError("batches", index)
    if batch.index != index:
        raise sqlite3.DatabaseError(f"batch {batch.index} is stored as batch {index}")
    return batch


def _take_batches(candidates: Iterable[Batch], max_bytes: int) -> list[Batch]:
    batches: list[Batch] = []
    for batch in candidates:
        # Beyond a gap is a segment, or history that is missing.
        if batches and abs(batch.index - batches[-1].index) > 1:
            break
        batches.append(batch)
        if (max_bytes := max_bytes - len(batch.payload) - BATCH_OVERHEAD_BYTES) <= 0:
            break
    return batches


class BatchLog:
    """Each batch is a row until it is compacted into a segment. The caller commits the transaction."""

    def __init__(self, database: sqlite3.Connection) -> None:
        self._database = database
        # History is copied in pages, of which a segment has many.
        self._decoded: list[Batch] = []
        # Every request reads the last row, and hashing a snapshot takes milliseconds.
        self._decode_last_row = functools.lru_cache(1)(_decode_batch)

    def run_transaction(self, operation: Callable[[], T]) -> T:
        """A damaged row before the last snapshot becomes missing history, which is copied here again."""
        while True:
            try:
                with self._database:
                    return operation()
            except _CorruptHistoryError as error:
                with self._database:
                    position = self.get_position()
                    query = f"DELETE FROM {error.table} WHERE rowid = ? AND rowid < ?"
                    bounds = (error.last_index, position.snapshot_index)
                    if self._database.execute(query, bounds).rowcount != 1:
                        raise
                    last_index = self._delete_damaged_rows(*bounds)
                    self.update_state(first_index=max(position.first_index, last_index + 1))
                logger.error("the ledger's history is corrupt here (%s), and is copied again", error)

    def _delete_damaged_rows(self, after_index: int, stop_index: int) -> int:
        """Return the last deleted index, or else `after_index`.

        Readers go forwards and copies backwards, so each row that a reader found would need its own copy.
        """
        damaged_indices, intact_bytes = [after_index], 0
        query = "SELECT batch_index, hash, content FROM batches WHERE batch_index > ? AND batch_index < ?"
        with closing(self._database.execute(query, (after_index, stop_index))) as cursor:
            while intact_bytes < _DAMAGE_SEARCH_BYTES and (row := cursor.fetchone()):
                try:
                    intact_bytes += len(_decode_batch(*row).payload)
                except _CorruptHistoryError:
                    damaged_indices.append(row[0])
                    intact_bytes = 0
        self._database.executemany("DELETE FROM batches WHERE batch_index = ?", zip(damaged_indices[1:]))
        return damaged_indices[-1]

    def read_state(self) -> LogState:
        query = f"SELECT checksum, {', '.join(LogState._fields)} FROM log_state"
        row = self._database.execute(query).fetchone()
        if row is None or row[0] not in (LogState(*row[1:]).compute_checksum(), _NO_CHECKSUM):
            raise sqlite3.DatabaseError("the table log_state does not have its stored checksum")
        return LogState(*row[1:])

    def update_state(self, **fields: Any) -> None:
        state = self.read_state()._replace(**fields)
        query = f"UPDATE log_state SET (checksum, {', '.join(LogState._fields)}) = (?, ?, ?, ?, ?, ?, ?)"
        self._database.execute(query, (state.compute_checksum(), *state))

    def get_position(self) -> LogPosition:
        state = self.read_state()
        query = "SELECT batch_index, hash, content FROM batches ORDER BY batch_index DESC LIMIT 1"
        row = self._database.execute(query).fetchone()
        if (row[0] if row else 0) != state.last_index:
            raise sqlite3.DatabaseError(f"the last stored batch is not batch {state.last_index}")
        if row is None:
            return LogPosition()
        last = self._decode_last_row(*row)
        return LogPosition(state.first_index, last.index, last.epoch, row[1], last.snapshot_index)

    def get_first_index(self) -> int:
        return self.read_state().first_index

    def verify_tail(self) -> None:
        """Verify the batches that a recovery reads."""
        position = self.get_position()
        self.read_batches(max(position.snapshot_index, position.first_index), sys.maxsize)
        if self._database.execute("SELECT checksum FROM log_state").fetchone() == (_NO_CHECKSUM,):
            self.update_state()

    def extend_chain(
        self,
        batches: Sequence[Batch],
        *,
        starts_at_snapshot: bool,
        committed_index: int = 0,
        replaces_committed: bool = False,
    ) -> bool:
        """Store chained `batches`, truncating from the first conflict. Return False if they do not attach.

        With `starts_at_snapshot` the first batch is a committed snapshot, which needs no predecessor.
        Raises SequenceGapError and CommittedConflictError.
        """
        first, position = batches[0], self.get_position()
        is_attached = self._has_batch(position, first.index - 1, first.previous_hash)
        is_in_history = position.first_index > 1 and first.index <= position.first_index
        if not (is_attached or starts_at_snapshot or is_in_history):
            return False
        if is_attached:
            first.check_sequence(self._read_last_sequence(first.index - 1))

        def is_stored(batch: Batch) -> bool:
            # Everything up to a stored committed snapshot is committed, and so cannot conflict.
            return batch.index < position.first_index or (
                batch.index <= position.last_index
                and self._has_batch(position, batch.index, batch.compute_hash())
            )

        if new_batches := list(dropwhile(is_stored, batches)):
            known_index = self.read_state().committed_index
            if new_batches[0].index > known_index:
                committed_index = max(committed_index, known_index)
            elif not replaces_committed:
                raise CommittedConflictError
            self._database.execute("DELETE FROM batches WHERE batch_index >= ?", (new_batches[0].index,))
            is_cut = new_batches[0].index <= known_index and self._delete_segments(new_batches[0].index)
            for batch in new_batches:
                self._insert_batch(batch)
            last_index = new_batches[-1].index
            self.update_state(last_index=last_index, committed_index=min(committed_index, last_index))
            if is_cut or (new_batches[0] is first and not is_attached):
                self._link_history(new_batches[0])
        return True

    def prepend_history(self, batches: Sequence[Batch]) -> list[Batch]:
        """Store those of `batches` that precede the verified chain, and return them, newest first."""
        chain = self.read_batches(self.get_first_index(), 0)
        if not chain:
            return []
        for batch in reversed(batches):
            if batch.index != chain[-1].index - 1 or batch.compute_hash() != chain[-1].previous_hash:
                continue
            if segment := self._read_segment(batch.index):
                if self.read_batches(batch.index, 0)[0].compute_hash() == chain[-1].previous_hash:
                    break
                self._delete_segments(segment.last_index, segment.last_index)
            self._insert_batch(batch)
            chain.append(batch)
        self._link_history(chain[-1])
        return chain[1:]

    def read_batches(self, index: int, max_bytes: int, *, is_backward: bool = False) -> list[Batch]:
        """Return, in log order, at least one and about `max_bytes` of batches from or up to `index`."""
        batches = _take_batches(self._iterate_batches(index, is_backward), max_bytes)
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
        row = (*segment[:4], _compute_checksum(segment), segment.content)
        self._database.execute("INSERT INTO segments VALUES (?, ?, ?, ?, ?, ?)", row)

    def scrub_segment(self, after_index: int) -> int:
        """Verify the next segment and return its last index, or 0 if there is none."""
        query = "SELECT MIN(last_index) FROM segments WHERE last_index > ?"
        (last_index,) = self._database.execute(query, (after_index,)).fetchone()
        segment = self._read_segment(last_index) if last_index else None
        return segment.last_index if segment else 0

    def scrub_rows(self, after_index: int) -> int:
        """Verify the next page of rows and return its last index, or 0 at the end of the log."""
        # The page cache would hide damage to the file.
        self._database.execute("PRAGMA shrink_memory")
        batches = _take_batches(self._iterate_rows(after_index + 1, is_backward=False), _SCRUB_BYTES)
        return batches[-1].index if batches and batches[-1].index < self.get_position().last_index else 0

    def find_batch_after(self, sequence: int) -> Batch | None:
        """Return the batch with the record after `sequence`, unless that is outside the verified chain."""
        state = self.read_state()
        query = "SELECT batch_index FROM batches WHERE last_sequence > ? ORDER BY last_sequence, 1 LIMIT 1"
        (index,) = self._database.execute(query, (sequence,)).fetchone() or (state.last_index + 1,)
        if not state.last_index:
            return None
        if isinstance(index, int):
            # The index is only a hint. The batches on both sides of `sequence` prove the result.
            index = min(max(index, state.first_index), state.last_index + 1)
            before = self.read_batches(index - 1, 0)[0] if index > state.first_index else None
            after = self.read_batches(index, 0)[0] if index <= state.last_index else None
            if (not before or before.last_sequence <= sequence) and (
                not after or after.last_sequence > sequence
            ):
                return after if before or (after and sequence + 1 in dict(after.decode_records())) else None
        raise sqlite3.DatabaseError(f"the index batches_by_sequence is wrong at sequence {sequence}")

    def _read_last_sequence(self, index: int) -> int:
        query = "SELECT batch_index, hash, content FROM batches WHERE batch_index = ?"
        row = self._database.execute(query, (index,)).fetchone()
        return (self._decode_last_row(*row) if row else self.read_batches(index, 0)[0]).last_sequence

    def _has_batch(self, position: LogPosition, index: int, batch_hash: bytes) -> bool:
        if not position.first_index <= index <= position.last_index:
            return False
        is_last = index == position.last_index
        return batch_hash == (
            position.last_hash if is_last else self.read_batches(index, 0)[0].compute_hash()
        )

    def _iterate_rows(self, index: int, is_backward: bool) -> Iterator[Batch]:
        state, step = self.read_state(), -1 if is_backward else 1

        def check_absence() -> None:
            if state.first_index <= index <= state.last_index and not self._read_segment(index):
                raise sqlite3.DatabaseError(f"batch {index} is missing")

        condition = "<= ? ORDER BY batch_index DESC" if is_backward else ">= ? ORDER BY batch_index"
        query = f"SELECT batch_index, hash, content FROM batches WHERE batch_index {condition}"
        with closing(self._database.execute(query, (index,))) as cursor:
            for row in cursor:
                if row[0] != index:
                    check_absence()
                batch = _decode_batch(*row)
                if (batch.index - index) * step < 0:
                    raise sqlite3.DatabaseError(f"batch {batch.index} is stored out of order")
                yield batch
                index = batch.index + step
        check_absence()

    def _iterate_batches(self, index: int, is_backward: bool) -> Iterable[Batch]:
        if not (self._decoded and self._decoded[0].index <= index <= self._decoded[-1].index):
            if (segment := self._read_segment(index)) is None:
                return self._iterate_rows(index, is_backward)
            self._decoded = decode_segment(segment)
        offset = index - self._decoded[0].index
        return self._decoded[offset::-1] if is_backward else self._decoded[offset:]

    def _read_segment(self, index: int) -> Segment | None:
        query = f"""SELECT checksum, {", ".join(Segment._fields)} FROM segments WHERE first_index <= ?1
            AND last_index = (SELECT MIN(last_index) FROM segments WHERE last_index >= ?1)"""
        if (row := self._database.execute(query, (index,)).fetchone()) is None:
            return None
        segment = Segment(*row[1:])
        if _compute_checksum(segment) != row[0]:
            raise _CorruptHistoryError("segments", segment.last_index)
        return segment if segment.first_index <= index <= segment.last_index else None

    def _delete_segments(self, min_index: int, max_index: int = sys.maxsize) -> bool:
        """Delete an abandoned fork's segments that end in this range. Return whether there were any."""
        self._decoded = []
        query = "DELETE FROM segments WHERE last_index BETWEEN ? AND ?"
        return self._database.execute(query, (min_index, max_index)).rowcount > 0

    def _insert_batch(self, batch: Batch) -> None:
        row = (batch.index, batch.last_sequence, batch.compute_hash(), batch.previous_hash)
        query = "INSERT OR REPLACE INTO batches VALUES (?, ?, ?, ?, ?)"
        self._database.execute(query, (*row, msgspec.msgpack.encode(batch)))

    def _link_history(self, first: Batch) -> None:
        """Start the verified chain at `first`, or at the oldest stored predecessor that links to it."""
        index, previous_hash = first.index, first.previous_hash
        query = "SELECT previous_hash FROM batches WHERE batch_index = ? AND hash = ?"
        while index > 1:
            if row := self._database.execute(query, (index - 1, previous_hash)).fetchone():
                index, previous_hash = index - 1, row[0]
                continue
            segment = self._read_segment(index - 1)
            if not segment or (segment.last_index < index and segment.last_hash != previous_hash):
                break
            index, previous_hash = segment.first_index, segment.previous_hash
        self.update_state(first_index=index)
