"""A batch is the unit of the hash chain and of replication: a group of records, or a state snapshot."""

import zlib
from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import Literal

import msgspec
import zstandard
from blake3 import blake3

from peermoe.ledger.records import NetworkCreated, Record
from peermoe.ledger.save_groups import GroupSaved, pack_records, split_groups, unpack_records
from peermoe.ledger.state import LedgerState, create_state

# An encoded batch without its payload.
BATCH_OVERHEAD_BYTES = 80
PAYLOAD_ERRORS = (zlib.error, zstandard.ZstdError, msgspec.DecodeError, UnicodeDecodeError)

# No Zstandard frame starts with this.
_PRUNED_PREFIX = b"\0"
_MAX_CONTENT_BYTES = 1 << 30
_RECORDS_DECODER = msgspec.msgpack.Decoder(list[Record | GroupSaved])


class _Entry(msgspec.Struct, gc=False):
    """A record or a `GroupSaved`, without its other fields."""

    record_count: int = 1


_ENTRIES_DECODER = msgspec.msgpack.Decoder(list[_Entry])


class SequenceGapError(ValueError):
    """A batch's records do not continue the ledger's sequence."""


class Batch(msgspec.Struct, frozen=True, array_like=True, kw_only=True):
    """The payload is compressed MessagePack: by zlib in format 1, and by Zstandard from format 2 on.

    From format 3 on, its list has a `GroupSaved` in place of the saves of one group.
    """

    format_version: Literal[1, 2, 3] = 3
    index: int
    epoch: int
    previous_hash: bytes
    # The sequence of this batch's last record, or of the last record before it if it has none.
    last_sequence: int
    # The newest snapshot known to be committed when this batch was made; the genesis batch counts as one.
    snapshot_index: int
    is_snapshot: bool = False
    payload: bytes
    # Releases up to 0.2.1 stored a byte count here, which the hash covers.
    reserved: int = 0

    def compute_hash(self) -> bytes:
        """From format 2 on it covers the uncompressed content, and so does not depend on the compressor."""
        if self.format_version == 1:
            return blake3(msgspec.msgpack.encode(msgspec.structs.astuple(self)[:8])).digest()
        try:
            content_hash = self._compute_content_hash()
        except zstandard.ZstdError:
            return b""
        return blake3(msgspec.msgpack.encode(msgspec.structs.replace(self, payload=content_hash))).digest()

    @property
    def is_pruned(self) -> bool:
        return self.is_snapshot and self.format_version > 1 and self.payload.startswith(_PRUNED_PREFIX)

    def prune_snapshot(self) -> "Batch":
        """Return a batch with the same hash, whose snapshot is replaced by the hash of its content."""
        if not self.is_snapshot or self.format_version == 1:
            return self
        return msgspec.structs.replace(self, payload=_PRUNED_PREFIX + self._compute_content_hash())

    def count_content_bytes(self) -> int:
        """Return the size of the records before compression, without decompressing them."""
        is_stated = self.format_version > 1 and not self.is_snapshot
        return zstandard.frame_content_size(self.payload) if is_stated else len(self.prune_snapshot().payload)

    def _compute_content_hash(self) -> bytes:
        if self.is_pruned:
            return self.payload.removeprefix(_PRUNED_PREFIX)
        return blake3(self.decompress_payload()).digest()

    def decompress_payload(self) -> bytes:
        if self.format_version == 1:
            return zlib.decompress(self.payload)
        if zstandard.frame_content_size(self.payload) > _MAX_CONTENT_BYTES:
            raise zstandard.ZstdError(f"the frame header states more than {_MAX_CONTENT_BYTES} bytes")
        return zstandard.decompress(self.payload)

    def check_sequence(self, previous_sequence: int) -> None:
        """Raise SequenceGapError unless this batch's first record follows `previous_sequence`."""
        entries = [] if self.is_snapshot else _ENTRIES_DECODER.decode(self.decompress_payload())
        count = sum(entry.record_count for entry in entries)
        if self.last_sequence != previous_sequence + count:
            raise SequenceGapError(
                f"batch {self.index} has {count} records and last_sequence {self.last_sequence}, but follows "
                f"sequence {previous_sequence}"
            )

    def decode_records(self) -> list[tuple[int, Record]]:
        """Return (sequence, record) pairs."""
        if self.is_snapshot:
            return []
        records = unpack_records(_RECORDS_DECODER.decode(self.decompress_payload()))
        return list(enumerate(records, self.last_sequence - len(records) + 1))


def compress_content(content: bytes) -> bytes:
    return zstandard.compress(content, 1)


def encode_payload(content: Sequence[Record] | LedgerState) -> bytes:
    entries = content if isinstance(content, LedgerState) else pack_records(content)
    return compress_content(msgspec.msgpack.encode(entries))


def create_genesis_batch(genesis: NetworkCreated) -> Batch:
    """Only a new network uses this batch. An existing one keeps the bytes that its founder encoded."""
    return Batch(
        # The hash covers it, and must not change while a network is being founded.
        format_version=2,
        index=1,
        epoch=0,
        previous_hash=b"",
        last_sequence=1,
        snapshot_index=1,
        payload=encode_payload([genesis]),
    )


def count_batch_bytes(batches: Sequence[Batch]) -> int:
    return sum(len(batch.payload) + BATCH_OVERHEAD_BYTES for batch in batches)


def is_chained(batches: Sequence[Batch]) -> bool:
    """Whether each batch continues the index, the hash and the sequence of the previous one."""
    for previous, batch in pairwise(batches):
        if batch.index != previous.index + 1 or batch.previous_hash != previous.compute_hash():
            return False
        try:
            batch.check_sequence(previous.last_sequence)
        except (SequenceGapError, *PAYLOAD_ERRORS):
            return False
    return True


def apply_batch(state: LedgerState, batch: Batch) -> list[tuple[int, Record]]:
    """Return the applied (sequence, record) pairs. Raises SequenceGapError before it changes `state`."""
    batch.check_sequence(state.sequence)
    records = batch.decode_records()
    for item in split_groups(record for _, record in records):
        if isinstance(item, list):
            state.apply_saves(item)
        else:
            state.apply_record(item)
    return records


def replay_batches(batches: Iterable[Batch]) -> LedgerState:
    """Rebuild the state from a chain that starts with a snapshot or the genesis batch."""
    iterator = iter(batches)
    first = next(iterator)
    if first.is_snapshot:
        state = msgspec.msgpack.decode(first.decompress_payload(), type=LedgerState)
    else:
        ((_, genesis),) = first.decode_records()
        assert isinstance(genesis, NetworkCreated)
        state = create_state(genesis)
    for batch in iterator:
        apply_batch(state, batch)
    return state
