"""Verifies the hash chain batch by batch: links, rules and snapshots. No I/O."""

from typing import Any

import msgspec

from peermoe.audit.trail import is_operator_action
from peermoe.ledger.batch import PAYLOAD_ERRORS, Batch, create_genesis_batch, replay_batches
from peermoe.ledger.records import NetworkCreated, Record
from peermoe.ledger.state import RuleViolationError, create_state


class ChainViolationError(Exception):
    """The chain is invalid from this batch on."""


def _describe_genesis(batch: Batch) -> tuple[object, ...]:
    """Omits the payload's bytes, which differ between releases and compressor builds."""
    return batch.decode_records(), msgspec.structs.replace(batch, format_version=2, payload=b"")


def _list_differing_fields(stored: Any, snapshot: msgspec.Struct, replayed: msgspec.Struct) -> list[str]:
    """`stored` is the untyped form of `snapshot`. A release that predates a field did not store it."""
    return [
        field
        for field, name in zip(snapshot.__struct_fields__, snapshot.__struct_encode_fields__, strict=True)
        if name in stored and not _is_equal(stored[name], getattr(snapshot, field), getattr(replayed, field))
    ]


def _is_equal(stored: Any, value: Any, replayed: Any) -> bool:
    if value == replayed or type(value) is not type(replayed) or not isinstance(stored, dict):
        return bool(value == replayed)
    if isinstance(value, msgspec.Struct):
        return not _list_differing_fields(stored, value, replayed)
    return value.keys() == replayed.keys() and all(
        _is_equal(stored[key], value[key], replayed[key]) for key in value
    )


class ChainVerifier:
    """`genesis` is the trust anchor, so it must not come from the coordinator's API."""

    def __init__(self, genesis: NetworkCreated) -> None:
        self.state = create_state(genesis)
        self.last_index = 0
        self.last_hash = b""
        self.snapshot_count = 0
        self.actions: list[tuple[int, Record]] = []
        self._genesis_batch = create_genesis_batch(genesis)
        self._snapshot_indices = {1}
        self._follows_legacy_snapshot = False

    def verify_batch(self, batch: Batch) -> None:
        """Raises ChainViolationError, after which `state` is undefined."""
        try:
            self._check_link(batch)
            if batch.is_snapshot:
                self._check_snapshot(batch)
            elif batch.index > 1:
                self._replay_records(batch)
            self._check_header(batch)
        except PAYLOAD_ERRORS as error:
            raise ChainViolationError(f"batch {batch.index} has a malformed payload: {error}") from error
        self.last_index, self.last_hash = batch.index, batch.compute_hash()

    def _check_link(self, batch: Batch) -> None:
        if batch.index != self.last_index + 1:
            raise ChainViolationError(f"batch {batch.index} follows batch {self.last_index}")
        if batch.index == 1 and _describe_genesis(batch) != _describe_genesis(self._genesis_batch):
            raise ChainViolationError("batch 1 differs from the configured genesis record")
        if batch.previous_hash != self.last_hash:
            raise ChainViolationError(
                f"batch {batch.index} names the previous hash {batch.previous_hash.hex()}, "
                f"but batch {self.last_index} has the hash {self.last_hash.hex()}"
            )

    def _check_snapshot(self, batch: Batch) -> None:
        self._snapshot_indices.add(batch.index)
        # Witnesses keep only the hash of an old snapshot, which no recovery reads.
        if batch.is_pruned:
            return
        snapshot = replay_batches([batch])
        stored = msgspec.msgpack.decode(batch.decompress_payload())
        if self._follows_legacy_snapshot:
            # A coordinator may have replayed the records before that snapshot, which state more than it.
            self.state.legacy, self.state.min_rollback_round = snapshot.legacy, snapshot.min_rollback_round
        self._follows_legacy_snapshot = "legacy" not in stored
        if differing := _list_differing_fields(stored, snapshot, self.state):
            raise ChainViolationError(
                f"the snapshot in batch {batch.index} differs from the replay in: {', '.join(differing)}"
            )
        # Coordinators continue from the snapshot, with the defaults of the fields that it lacks.
        self.state = snapshot
        self.snapshot_count += 1

    def _replay_records(self, batch: Batch) -> None:
        for sequence, record in batch.decode_records():
            if is_operator_action(record):
                self.actions.append((sequence, record))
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
