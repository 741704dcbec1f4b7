"""A batch is the unit of the hash chain and of replication: a group of records, or a state snapshot."""

import zlib
from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import Literal

import msgspec
from blake3 import blake3

from peermoe.ledger.records import NetworkCreated, Record
from peermoe.ledger.state import LedgerState, create_state

_RECORDS_DECODER = msgspec.msgpack.Decoder(list[Record])


class Batch(msgspec.Struct, frozen=True, array_like=True, kw_only=True):
    format_version: Literal[1] = 1
    index: int
    epoch: int
    previous_hash: bytes
    # The sequence of this batch's last record, or of the last record before it if it has none.
    last_sequence: int
    # The newest snapshot known to be committed when this batch was made; the genesis batch counts as one.
    snapshot_index: int
    is_snapshot: bool = False
    payload: bytes

    def compute_hash(self) -> bytes:
        return blake3(msgspec.msgpack.encode(self)).digest()

    def decode_records(self) -> list[tuple[int, Record]]:
        """Return (sequence, record) pairs."""
        if self.is_snapshot:
            return []
        records = _RECORDS_DECODER.decode(zlib.decompress(self.payload))
        return list(enumerate(records, self.last_sequence - len(records) + 1))


def encode_payload(content: Sequence[Record] | LedgerState) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(content), 1)


def create_genesis_batch(genesis: NetworkCreated) -> Batch:
    # Level 0 is the same in every zlib release, and every coordinator must derive the same hash.
    payload = zlib.compress(msgspec.msgpack.encode([genesis]), 0)
    return Batch(index=1, epoch=0, previous_hash=b"", last_sequence=1, snapshot_index=1, payload=payload)


def is_chained(batches: Sequence[Batch]) -> bool:
    return all(
        batch.index == previous.index + 1 and batch.previous_hash == previous.compute_hash()
        for previous, batch in pairwise(batches)
    )


def replay_batches(batches: Iterable[Batch]) -> LedgerState:
    """Rebuild the state from a chain that starts with a snapshot or the genesis batch."""
    iterator = iter(batches)
    first = next(iterator)
    if first.is_snapshot:
        state = msgspec.msgpack.decode(zlib.decompress(first.payload), type=LedgerState)
    else:
        ((_, genesis),) = first.decode_records()
        assert isinstance(genesis, NetworkCreated)
        state = create_state(genesis)
    for batch in iterator:
        for _, record in batch.decode_records():
            state.apply_record(record)
    return state
