"""The witness's side of ledger replication. Every reply follows the fsync of what it acknowledges."""

import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec

from peermoe.ledger.batch import Batch, is_chained
from peermoe.ledger.log import LOG_SCHEMA, BatchLog, LogPosition
from peermoe.ledger.segment import Segment
from peermoe.storage.database import open_database

DATABASE_NAME = "witness.sqlite"


class _Request(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Promise(_Request, frozen=True):
    """Promise `epoch` if it is strictly the highest. Epoch 0 only asks for the witness's position."""

    epoch: int
    nonce: str
    # Tells a coordinator's repeated requests apart; the witness ignores it.
    poll: int = 0


class Append(_Request, frozen=True):
    epoch: int
    batches: list[Batch]
    starts_at_snapshot: bool


class ReadBatches(_Request, frozen=True):
    index: int
    max_bytes: int
    is_backward: bool = False


class PrependHistory(_Request, frozen=True):
    batches: list[Batch]


class Admit(_Request, frozen=True):
    """The coordinator of `epoch` has caught the witness up, so it votes from now on."""

    epoch: int


class RenewLease(_Request, frozen=True):
    """The witness probes after this much silence, and the lease lapses `grace_s` after a probe has failed."""

    probe_after_s: float
    grace_s: float


class ReleaseLease(_Request, frozen=True):
    pass


# The last two concern only the witness's memory, and are answered with None.
WitnessRequest = Promise | Append | Admit | ReadBatches | PrependHistory | RenewLease | ReleaseLease


class WitnessReply(msgspec.Struct, frozen=True, array_like=True):
    is_accepted: bool
    promised_epoch: int
    position: LogPosition
    # False from a disk loss until the witness has caught up: it may have forgotten promises and batches.
    is_voter: bool
    batches: list[Batch] = []


def create_founding_witness(state_directory: Path) -> None:
    """Record that a founding witness has never voted, which tells its empty log from a lost disk."""
    path = state_directory / DATABASE_NAME
    if not path.exists():
        state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with closing(open_database(path, LOG_SCHEMA, is_durable=True)) as database:
            Witness(database).handle_request(Admit(0))


class Witness:
    def __init__(self, database: sqlite3.Connection) -> None:
        self._database = database
        self.log = BatchLog(database)

    def handle_request(self, request: WitnessRequest) -> WitnessReply:
        with self._database:
            epoch, nonce, is_voter = self._database.execute(
                "SELECT promised_epoch, promise_nonce, is_voter FROM log_state"
            ).fetchone()
            is_accepted, batches = True, []
            match request:
                case Promise():
                    is_accepted = request.epoch > epoch or (request.epoch, request.nonce) == (epoch, nonce)
                    if request.epoch > epoch:
                        epoch = self._store_promise(request.epoch, request.nonce)
                case Append():
                    if request.epoch > epoch:
                        epoch = self._store_promise(request.epoch, "")
                    is_accepted = (
                        request.epoch == epoch
                        and bool(request.batches)
                        and is_chained(request.batches)
                        and self.log.extend_chain(
                            request.batches, starts_at_snapshot=request.starts_at_snapshot
                        )
                    )
                case Admit():
                    if is_accepted := request.epoch == epoch:
                        is_voter = self._database.execute("UPDATE log_state SET is_voter = 1").rowcount
                case ReadBatches():
                    batches = self.log.read_batches(
                        request.index, request.max_bytes, is_backward=request.is_backward
                    )
                case PrependHistory():
                    is_accepted = bool(self.log.prepend_history(request.batches))
            return WitnessReply(is_accepted, epoch, self.log.get_position(), bool(is_voter), batches)

    def store_segment(self, segment: Segment) -> None:
        with self._database:
            self.log.store_segment(segment)

    def scrub_segment(self, after_index: int) -> int:
        with self._database:
            return self.log.scrub_segment(after_index)

    def _store_promise(self, epoch: int, nonce: str) -> int:
        self._database.execute("UPDATE log_state SET promised_epoch = ?, promise_nonce = ?", (epoch, nonce))
        return epoch
