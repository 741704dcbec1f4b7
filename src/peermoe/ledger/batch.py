"""A batch is the unit of the hash chain and of replication: a group of records, or a state snapshot."""

import zlib
from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import Literal

import msgspec
import zstandard
from blake3 import blake3

from peermoe.ledger.records import NetworkCreated, Record
from peermoe.ledger.state import LedgerState, create_state

PAYLOAD_ERRORS = (zlib.error, zstandard.ZstdError, msgspec.DecodeError, UnicodeDecodeError)

_RECORDS_DECODER = msgspec.msgpack.Decoder(list[Record])


class Batch(msgspec.Struct, frozen=True, array_like=True, kw_only=True):
    """The payload is compressed MessagePack: by zlib in format 1, and by Zstandard in format 2."""

    format_version: Literal[1, 2] = 2
    index: int
    epoch: int
    previous_hash: bytes
    # The sequence of this batch's last record, or of the last record before it if it has none.
    last_sequence: int
    # The newest snapshot known to be committed when this batch was made; the genesis batch counts as one.
    snapshot_index: int
    is_snapshot: bool = False
    payload: bytes
    # How much of the current byte allowance the coordinator had used; its successor continues from there.
    used_allowance_bytes: int = 0

    def compute_hash(self) -> bytes:
        """Format 2 hashes the uncompressed content, so the chain does not depend on the compressor."""
        if self.format_version == 1:
            return blake3(msgspec.msgpack.encode(msgspec.structs.astuple(self)[:8])).digest()
        try:
            content_hash = blake3(self.decompress_payload()).digest()
        except zstandard.ZstdError:
            return b""
        return blake3(msgspec.msgpack.encode(msgspec.structs.replace(self, payload=content_hash))).digest()

    def decompress_payload(self) -> bytes:
        if self.format_version == 1:
            return zlib.decompress(self.payload)
        # Unlike the one-shot call, this does not allocate the size that a damaged frame header states.
        return zstandard.ZstdDecompressor().decompressobj().decompress(self.payload)

    def decode_records(self) -> list[tuple[int, Record]]:
        """Return (sequence, record) pairs."""
        if self.is_snapshot:
            return []
        records = _RECORDS_DECODER.decode(self.decompress_payload())
        return list(enumerate(records, self.last_sequence - len(records) + 1))


def compress_content(content: bytes) -> bytes:
    return zstandard.compress(content, 1)


def encode_payload(content: Sequence[Record] | LedgerState) -> bytes:
    return compress_content(msgspec.msgpack.encode(content))


def create_genesis_batch(genesis: NetworkCreated) -> Batch:
    """Only a new network uses this batch. An existing one keeps the bytes that its founder encoded."""
    payload = encode_payload([genesis])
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
        state = msgspec.msgpack.decode(first.decompress_payload(), type=LedgerState)
    else:
        ((_, genesis),) = first.decode_records()
        assert isinstance(genesis, NetworkCreated)
        state = create_state(genesis)
    for batch in iterator:
        for _, record in batch.decode_records():
            state.apply_record(record)
    return state
