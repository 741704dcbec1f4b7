"""Keeps an epoch from starting on a log that lacks committed records, until the operator consents.

Its first commit would outrank the newer log of a witness that may still return.
"""

import logging
from collections.abc import Callable

from peermoe.ledger.losses import Evidence, describe_loss, find_loss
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
        self._accepted_sequence = 0

    @property
    def is_blocking(self) -> bool:
        return self.loss is not None and self.loss.kept_sequence != self._accepted_sequence

    def add_evidence(self, connection: Connection, evidence: Evidence) -> None:
        self._evidence[connection] = evidence
        connection.closed.add_done_callback(lambda _: self._evidence.pop(connection, None))

    def list_start_records(self, state: LedgerState) -> list[Record] | None:
        """Return the records that follow `EpochStarted` on the adopted `state`, or None if it must wait."""
        self._seen |= {
            connection.identity.name: evidence
            for connection, evidence in self._evidence.items()
            if connection.identity.key not in state.revoked_keys
        }
        self.loss = loss = find_loss(state.sequence, state.last_numbers, state.losses, self._seen)
        if self.is_blocking:
            logger.error("%s", self.describe_wait())
            return None
        self.loss, self._seen, self._accepted_sequence = None, {}, 0
        return [loss, LossAccepted()] if loss else []

    def accept_loss(self) -> RecordsLost:
        """The consent applies only to the log that the operator was told of."""
        assert self.loss
        self._accepted_sequence = self.loss.kept_sequence
        self._notify_waiters()
        return self.loss

    def describe_wait(self) -> str:
        if not (self.loss and self.is_blocking):
            return ""
        return (
            f"{describe_loss(self.loss)}; start a witness or a coordinator that has a newer `state`, or give "
            "them up with `peermoe accept-loss`"
        )
