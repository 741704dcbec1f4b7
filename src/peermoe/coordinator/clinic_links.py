"""The connection handler for the clinic role: it announces epochs, and passes sessions on."""

from collections.abc import Coroutine
from typing import Any

import msgspec

from peermoe.coordinator.lease_keeper import LeaseKeeper
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.coordinator.sessions import Sessions
from peermoe.errors import RefusalError
from peermoe.protocol import link
from peermoe.transport.connection import Connection, Response
from peermoe.transport.limiter import ByteLimiter

_LINK_DECODER = msgspec.msgpack.Decoder(link.ClinicLinkMessage)


class ClinicLinks:
    max_frame_bytes = 8 << 20

    def __init__(self, ledger: LedgerDriver, lease: LeaseKeeper) -> None:
        self._lease = lease
        self._ledger = ledger
        self._connections: dict[Connection, None] = {}
        # Those whose `Connected` has been answered with neither `Active` nor `Standby`.
        self._unanswered: dict[Connection, None] = {}
        self._sessions: Sessions | None = None
        self._epoch = 0

    async def announce_standby_role(self, limiter: ByteLimiter) -> None:
        """Without `Standby`, a clinic dials no later address, even the active one, while its bucket is low.

        With a fast refill, that wait lasts only seconds, so the late answer is omitted.
        """
        while await self._ledger.changed.wait_until(
            lambda: self._unanswered and limiter.is_refill_slow and self._ledger.find_leader()
        ):
            connections, self._unanswered = self._unanswered, {}
            for connection in connections:
                connection.send_notification(link.Standby())

    def start_epoch(self, epoch: int, sessions: Sessions) -> None:
        self._epoch, self._sessions = epoch, sessions
        self._unanswered.clear()
        grant_count = self._ledger.count_free_grants()
        for connection in self._connections:
            connection.send_notification(link.Active(epoch, grant_count))

    def end_epoch(self) -> None:
        self._sessions = None
        for connection in list(self._connections):
            connection.abort()

    def handle_request(self, connection: Connection, body: bytes) -> Response | Coroutine[Any, Any, Response]:
        return self._get_sessions().handle_request(connection, body)

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        self._lease.send_due_heartbeats()
        match _LINK_DECODER.decode(body) if link.is_link_message(body) else None:
            case None:
                self._get_sessions().handle_notification(connection, body)
            case link.CompressedFrame(frame):
                self._get_sessions().handle_notification(
                    connection, link.decompress_frame(frame, self.max_frame_bytes)
                )
            case link.HeldPage(frame):
                self._get_sessions().handle_held_page(
                    connection, link.decompress_frame(frame, self.max_frame_bytes)
                )
            case link.OpenSession(frame):
                self._get_sessions().handle_hello(
                    connection, link.decompress_frame(frame, self.max_frame_bytes)
                )
            case link.Digests(frame):
                self._get_sessions().handle_digests(
                    connection, link.decompress_frame(frame, self.max_frame_bytes)
                )
            case link.Connected(evidence) if connection not in self._connections:
                self._ledger.loss_gate.add_evidence(connection, evidence)
                self._connections[connection] = None
                connection.closed.add_done_callback(lambda _: self._remove_connection(connection))
                if self._sessions:
                    connection.send_notification(link.Active(self._epoch, self._ledger.count_free_grants()))
                elif self._ledger.find_leader():
                    connection.send_notification(link.Standby())
                else:
                    self._unanswered[connection] = None

    def _remove_connection(self, connection: Connection) -> None:
        del self._connections[connection]
        self._unanswered.pop(connection, None)

    def _get_sessions(self) -> Sessions:
        if self._sessions is None:
            raise RefusalError("catching_up", self._ledger.describe_wait())
        return self._sessions
