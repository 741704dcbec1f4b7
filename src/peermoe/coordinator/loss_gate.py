"""Keeps an epoch from starting on a log that may lack committed records, until the operator consents.

Its first commit would outrank the newer log of a witness that may still return.
"""

import logging
from collections.abc import Callable, Mapping

import msgspec

from peermoe.ledger.batch import Batch
from peermoe.ledger.losses import Evidence, create_loss, describe_loss, find_loss
from peermoe.ledger.records import LossAccepted, Record, RecordsLost
from peermoe.ledger.state import LedgerState
from peermoe.transport.connection import Connection

logger = logging.getLogger(__name__)


class LossGate:
    def __init__(self, notify_waiters: Callable[[], None]) -> None:
        self._notify_waiters = notify_waiters
        self._evidence: dict[Connection, Evidence] = {}
        # What the last adopted log lacked. It is remembered, because its clinics may disconnect.
        self.loss: RecordsLost | None = None
        self._seen: dict[str, Evidence] = {}
        self._adopted_epoch = 0
        # The operator's consent, and the last sequence of the log to which it applies.
        self._consent: tuple[LossAccepted, int] | None = None

    @property
    def has_consent(self) -> bool:
        return bool(self.loss and self._consent and self._consent[1] == self.loss.kept_sequence)

    @property
    def is_blocking(self) -> bool:
        return self.loss is not None and not self.has_consent

    def add_evidence(self, connection: Connection, evidence: Evidence) -> None:
        self._evidence[connection] = evidence
        connection.closed.add_done_callback(lambda _: self._evidence.pop(connection, None))

    def check_log(
        self, state: LedgerState, doubt: str, replaced: Batch | None, conflicts: Mapping[str, int]
    ) -> bool:
        """Return whether the epoch must wait.

        `doubt` says why the adopted `state` is unproven, and `replaced` is a committed batch that it lacks.
        `conflicts` has the last such record of each witness that an epoch could not commit without.
        """
        self._seen |= {
            connection.identity.name: evidence
            for connection, evidence in self._evidence.items()
            if connection.identity.key not in state.revoked_keys
        }
        loss = find_loss(state.sequence, state.round_number, state.last_numbers, state.losses, self._seen)
        if replaced and replaced.epoch >= state.losses.accepted_epoch:
            loss = loss or create_loss(state.sequence, {"this coordinator": replaced.last_sequence})
        if conflicts:
            loss = loss or create_loss(state.sequence, conflicts)
        if doubt:
            loss = msgspec.structs.replace(loss or create_loss(state.sequence, {}), doubt=doubt)
        self.loss, self._adopted_epoch = loss, state.epoch
        if self.is_blocking:
            logger.error("%s", self.describe_wait())
        return self.is_blocking

    def drop_outdated_loss(self, followed: LedgerState) -> None:
        """A rival's lease alone does not end the wait, because that candidate may be waiting too."""
        if followed.epoch > self._adopted_epoch:
            self.loss = None

    def take_start_records(self, epoch: int) -> list[Record]:
        """Return the records that follow `EpochStarted`, once `check_log` has returned False."""
        records: list[Record] = []
        if self.loss and self._consent:
            records = [self.loss, msgspec.structs.replace(self._consent[0], epoch=epoch)]
        self.loss, self._seen, self._consent = None, {}, None
        return records

    def accept_loss(self, record: LossAccepted) -> RecordsLost:
        """The consent applies only to the log that the operator was told of."""
        assert self.loss
        self._consent = record, self.loss.kept_sequence
        self._notify_waiters()
        return self.loss

    def describe_wait(self) -> str:
        if not (self.loss and self.is_blocking):
            return ""
        return (
            f"{describe_loss(self.loss)}; start a witness or a coordinator that has a newer `state`, or give "
            "them up with `peermoe accept-loss`"
        )
