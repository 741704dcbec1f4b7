"""Verifies the hash chain batch by batch: links, rules and snapshots. No I/O."""

import zlib

import msgspec

from peermoe.ledger.batch import Batch, create_genesis_batch, replay_batches
from peermoe.ledger.records import NetworkCreated
from peermoe.ledger.state import LedgerState, RuleViolationError, create_state


class ChainViolationError(Exception):
    """The chain is invalid from this batch on."""


class ChainVerifier:
    """`genesis` is the trust anchor, so it must not come from the coordinator's API."""

    def __init__(self, genesis: NetworkCreated) -> None:
        self.state = create_state(genesis)
        self.last_index = 0
        self.last_hash = b""
        self.snapshot_count = 0
        self._genesis_batch = create_genesis_batch(genesis)
        self._snapshot_indices = {1}

    def verify_batch(self, batch: Batch) -> None:
        """Raises ChainViolationError, after which `state` is undefined."""
        try:
            self._check_link(batch)
            if batch.is_snapshot:
                self._check_snapshot(batch)
            elif batch.index > 1:
                self._replay_records(batch)
            self._check_header(batch)
        except (zlib.error, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ChainViolationError(f"batch {batch.index} has a malformed payload: {error}") from error
        self.last_index, self.last_hash = batch.index, batch.compute_hash()

    def _check_link(self, batch: Batch) -> None:
        if batch.index != self.last_index + 1:
            raise ChainViolationError(f"batch {batch.index} follows batch {self.last_index}")
        if batch.index == 1 and batch != self._genesis_batch:
            raise ChainViolationError("batch 1 differs from the configured genesis record")
        if batch.previous_hash != self.last_hash:
            raise ChainViolationError(
                f"batch {batch.index} names the previous hash {batch.previous_hash.hex()}, "
                f"but batch {self.last_index} has the hash {self.last_hash.hex()}"
            )

    def _check_snapshot(self, batch: Batch) -> None:
        snapshot = replay_batches([batch])
        if differing := [
            field
            for field in LedgerState.__struct_fields__
            if getattr(snapshot, field) != getattr(self.state, field)
        ]:
            raise ChainViolationError(
                f"the snapshot in batch {batch.index} differs from the replay in: {', '.join(differing)}"
            )
        self._snapshot_indices.add(batch.index)
        self.snapshot_count += 1

    def _replay_records(self, batch: Batch) -> None:
        for _, record in batch.decode_records():
            try:
                self.state.apply_record(record)
            except RuleViolationError as error:
                raise ChainViolationError(
                    f"record {self.state.sequence + 1} in batch {batch.index} breaks a rule: {error}"
                ) from error

    def _check_header(self, batch: Batch) -> None:
        if (batch.last_sequence, batch.epoch) != (self.state.sequence, self.state.epoch):
            raise ChainViolationError(
                f"batch {batch.index} ends at sequence {batch.last_sequence} in epoch {batch.epoch}, "
                f"but the replay is at sequence {self.state.sequence} in epoch {self.state.epoch}"
            )
        if batch.snapshot_index not in self._snapshot_indices:
            raise ChainViolationError(
                f"batch {batch.index} names batch {batch.snapshot_index} as a snapshot, which it is not"
            )
