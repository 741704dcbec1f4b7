"""The witness's side of ledger replication. Every reply follows the fsync of what it acknowledges."""

import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec

from peermoe.ledger.batch import PAYLOAD_ERRORS, Batch, SequenceGapError, is_chained
from peermoe.ledger.log import LOG_SCHEMA, BatchLog, CommittedConflictError, LogPosition
from peermoe.ledger.segment import Segment
from peermoe.storage.database import open_database
from peermoe.storage.files import replace_file

DATABASE_NAME = "witness.sqlite"
# An empty file, from a change of the witness's key until its log has been marked as a non-voter's.
KEY_CHANGE_MARKER_NAME = "witness.rekeyed"


class _Request(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Promise(_Request, frozen=True):
    """Promise `epoch` if it is strictly the highest. Epoch 0 only asks for the witness's position."""

    epoch: int
    nonce: str
    # Tells the coordinator when it sent the request; the witness ignores it.
    poll: int = 0


class Append(_Request, frozen=True):
    epoch: int
    batches: list[Batch]
    starts_at_snapshot: bool
    poll: int = 0
    committed_index: int = 0
    # The operator has given up the committed batches of any log that ends before this epoch.
    accepted_epoch: int = 0


class ReadBatches(_Request, frozen=True):
    index: int
    max_bytes: int
    is_backward: bool = False


class IdentifyBatch(_Request, frozen=True):
    """Without `index`, it asks for the last batch that the witness knows to be committed."""

    index: int | None = None


class PrependHistory(_Request, frozen=True):
    batches: list[Batch]


class Admit(_Request, frozen=True):
    """The coordinator of `epoch` has caught the witness up, so it votes and its disk is current."""

    epoch: int


class RenewLease(_Request, frozen=True):
    """The witness probes after `probe_after_s` of silence. The lease expires `grace_s` after a failure."""

    probe_after_s: float
    grace_s: float


class ReleaseLease(_Request, frozen=True):
    pass


class ProbeHolder(_Request, frozen=True):
    """From a standby that suspects the lease's holder."""


# The last three concern only the witness's memory, and are answered with None.
WitnessRequest = (
    Promise
    | Append
    | Admit
    | ReadBatches
    | IdentifyBatch
    | PrependHistory
    | RenewLease
    | ReleaseLease
    | ProbeHolder
)


class BatchIdentity(msgspec.Struct, frozen=True, array_like=True):
    index: int
    epoch: int
    hash: bytes
    last_sequence: int


class WitnessReply(msgspec.Struct, frozen=True, array_like=True):
    is_accepted: bool
    promised_epoch: int
    position: LogPosition
    # False from a disk loss until the witness has caught up: it may have forgotten promises and batches.
    is_voter: bool
    batches: list[Batch] = []
    # False from the process's start until `Admit`, because only a restart can hide an old disk.
    is_confirmed: bool = False
    # If an `Append` would have replaced committed batches, the last sequence among them.
    conflict_sequence: int = 0
    # The answer to `IdentifyBatch`, if the verified chain has that batch.
    identity: BatchIdentity | None = None


def create_founding_witness(state_directory: Path) -> None:
    """Record that a founding witness has never voted, which tells its empty log from a lost disk."""
    path = state_directory / DATABASE_NAME
    if not path.exists():
        state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with closing(open_database(path, LOG_SCHEMA, is_durable=True)) as database:
            Witness(database).handle_request(Admit(0))


def mark_key_change(state_directory: Path) -> None:
    """A log from an earlier key lacks what other hosts have promised and acknowledged under the name since.

    This writes a marker, because a running clinic may have the database open.
    """
    if (state_directory / DATABASE_NAME).exists():
        replace_file(state_directory / KEY_CHANGE_MARKER_NAME, b"")


class Witness:
    def __init__(self, database: sqlite3.Connection) -> None:
        self.log = BatchLog(database)
        self._is_confirmed = False

    def handle_request(self, request: WitnessRequest) -> WitnessReply:
        return self.log.run_transaction(lambda: self._execute_request(request))

    def store_segment(self, segment: Segment) -> None:
        self.log.run_transaction(lambda: self.log.store_segment(segment))

    def scrub_segment(self, after_index: int) -> int:
        return self.log.run_transaction(lambda: self.log.scrub_segment(after_index))

    def _execute_request(self, request: WitnessRequest) -> WitnessReply:
        first_index, epoch, nonce, is_voter, last_index, committed_index = self.log.read_state()
        # A chain starts with a committed batch.
        committed_index = max(committed_index, first_index)
        is_accepted, batches, conflict_sequence, identity = True, [], 0, None
        match request:
            case Promise():
                is_accepted = request.epoch > epoch or (request.epoch, request.nonce) == (epoch, nonce)
                if request.epoch > epoch:
                    epoch = self._store_promise(request.epoch, request.nonce)
            case Append():
                if request.epoch > epoch:
                    epoch = self._store_promise(request.epoch, "")
                try:
                    is_accepted = request.epoch == epoch and self._append_batches(request)
                except CommittedConflictError:
                    (batch,) = self.log.read_batches(committed_index, 0)
                    is_accepted, conflict_sequence = False, batch.last_sequence
            case Admit():
                if is_accepted := request.epoch == epoch:
                    self.log.update_state(is_voter=(is_voter := 1))
                    self._is_confirmed = epoch > 0
            case ReadBatches():
                batches = self.log.read_batches(
                    request.index, request.max_bytes, is_backward=request.is_backward
                )
            case IdentifyBatch():
                if first_index <= (index := request.index or committed_index) <= last_index:
                    (batch,) = self.log.read_batches(index, 0)
                    identity = BatchIdentity(index, batch.epoch, batch.compute_hash(), batch.last_sequence)
            case PrependHistory():
                is_accepted = bool(self.log.prepend_history(request.batches))
        position = self.log.get_position()
        return WitnessReply(
            is_accepted,
            epoch,
            position,
            bool(is_voter),
            batches,
            self._is_confirmed,
            conflict_sequence,
            identity,
        )

    def _append_batches(self, request: Append) -> bool:
        if not (request.batches and is_chained(request.batches)):
            return False
        try:
            return self.log.extend_chain(
                request.batches,
                starts_at_snapshot=request.starts_at_snapshot,
                committed_index=request.committed_index,
                replaces_committed=request.accepted_epoch > self.log.get_position().last_epoch,
            )
        except (SequenceGapError, *PAYLOAD_ERRORS):
            return False

    def _store_promise(self, epoch: int, nonce: str) -> int:
        self.log.update_state(promised_epoch=epoch, promise_nonce=nonce)
        return epoch
