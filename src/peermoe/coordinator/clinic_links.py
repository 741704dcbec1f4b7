"""The connection handlers that announce epochs, grant tokens and pass sessions and witnesses on."""

from collections.abc import Callable, Coroutine
from typing import Any

import msgspec

from peermoe.coordinator.admission import format_unknown_name
from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.coordinator.sessions import Sessions
from peermoe.coordinator.traffic_control import TrafficControl
from peermoe.errors import RefusalError
from peermoe.protocol import link
from peermoe.protocol.byte_limits import PROBE_BYTES, ByteLimits
from peermoe.transport.connection import Connection, Response

_LINK_DECODER = msgspec.msgpack.Decoder(link.ClinicLinkMessage)
_WITNESS_LINK_DECODER = msgspec.msgpack.Decoder(link.WitnessLinkMessage)
# Of `request_bytes`. A backlog gets larger grants, so that its messages share frames and commits.
_MIN_GRANT_RATIO, _MAX_GRANT_RATIO = 8, 32


class ClinicLinks:
    max_frame_bytes = 8 << 20

    def __init__(self, describe_wait: Callable[[], str], traffic: TrafficControl) -> None:
        self._traffic = traffic
        self._describe_wait = describe_wait
        self._connections: dict[Connection, None] = {}
        self._sessions: Sessions | None = None
        self._epoch = 0
        # connection -> `waiting_bytes` of its request
        self._denied: dict[Connection, int] = {}
        # node name -> the connection of its `ReportReconnects`, until that is answered
        self._reporters: dict[str, Connection] = {}
        # Nodes without a session whose reports the commit in progress does not include.
        self._late_reporters: set[str] = set()

    @property
    def has_backlog(self) -> bool:
        """Whether declarations wait for tokens at some clinic."""
        return any(self._denied.values())

    def list_connections(self) -> list[Connection]:
        return list(self._connections)

    def start_epoch(self, epoch: int, sessions: Sessions) -> None:
        self._epoch, self._sessions = epoch, sessions
        for connection in self._connections:
            connection.send_notification(link.Active(epoch))

    def end_epoch(self) -> None:
        self._sessions = None
        for connection in list(self._connections):
            connection.abort()

    def handle_request(self, connection: Connection, body: bytes) -> Response | Coroutine[Any, Any, Response]:
        return self._get_sessions().handle_request(connection, body)

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        match _LINK_DECODER.decode(body) if link.is_link_message(body) else None:
            case None:
                self._get_sessions().handle_notification(connection, body)
            case link.OpenSession(frame, unmetered_bytes):
                self._get_sessions().handle_notification(
                    connection, link.decompress_frame(frame, self.max_frame_bytes)
                )
                self._traffic.add_session_bytes(connection.identity.name, len(frame), unmetered_bytes)
            case link.CompressedFrame(frame):
                self._get_sessions().handle_notification(
                    connection, link.decompress_frame(frame, self.max_frame_bytes)
                )
            case link.Connected() if connection not in self._connections:
                self._connections[connection] = None
                connection.closed.add_done_callback(lambda _: self._forget_connection(connection))
                if self._sessions:
                    connection.send_notification(link.Active(self._epoch))
            case link.RequestTokens(waiting_bytes) if connection in self._connections:
                if not self._grant_tokens(connection, waiting_bytes):
                    self._denied[connection] = waiting_bytes
                    connection.send_notification(link.Tokens(0))
            case link.ReportReconnects() | link.ResetReconnectLimit() as message:
                self.handle_reconnect_message(connection, message)

    def handle_reconnect_message(self, connection: Connection, message: link.WitnessLinkMessage) -> None:
        name = connection.identity.name
        if isinstance(message, link.ReportReconnects):
            self._reporters[name] = connection
            if self._sessions and self._sessions.connections.get(name) is not connection:
                self._late_reporters.add(name)
            self._traffic.add_reconnect_bytes(name, PROBE_BYTES, message.unmetered_bytes)
        elif not self._sessions:
            admission = self._traffic.admission
            # The node has reported its interrupted handshakes too.
            names = [*message.names, format_unknown_name(admission.hosts.get(name, ""))]
            admission.limiter.reset_keys(names, message.period_s, message.scale)
            self._traffic.start_delay.record_level(message.is_low, message.period_s)

    def retry_denied_tokens(self) -> None:
        self._denied = dict(request for request in self._denied.items() if not self._grant_tokens(*request))

    def list_covered_nodes(self) -> list[str]:
        """Call this before a commit, and pass the result to `reset_reconnect_limits` after it."""
        self._late_reporters.clear()
        return self._traffic.list_covered_nodes(self._reporters)

    def reset_reconnect_limits(self, names: list[str], limits: ByteLimits) -> None:
        """Reset them here, and at the nodes that have a session or have sent a report."""
        terms, is_low = (limits.period_s, limits.backoff_scale), self._get_sessions().bucket.is_low()
        names = [name for name in names if name not in self._late_reporters]
        self._traffic.admission.limiter.reset_keys(names, *terms)
        for name in names:
            # The session may still be that of the reporter's previous process.
            connections = self._get_sessions().connections.get(name), self._reporters.pop(name, None)
            for connection in filter(None, dict.fromkeys(connections)):
                connection.send_notification(
                    link.ResetReconnectLimit([name], *terms, limits.clinic_count, is_low)
                )

    def _get_sessions(self) -> Sessions:
        if self._sessions is None:
            raise RefusalError("catching_up", self._describe_wait())
        return self._sessions

    def _grant_tokens(self, connection: Connection, waiting_bytes: int) -> bool:
        sessions, name = self._get_sessions(), connection.identity.name
        byte_count = sessions.bucket.get_limits().request_bytes
        available_bytes = sessions.bucket.count_source_bytes(name, leaves_restarts=True)
        # After the first tokens, a backlog waits for a grant that is worth its frames and its commit.
        min_bytes = min(waiting_bytes, _MIN_GRANT_RATIO * byte_count, sessions.bucket.get_spent_bytes(name))
        if max(byte_count, min_bytes) > available_bytes:
            return False
        byte_count = max(byte_count, min(waiting_bytes, available_bytes, _MAX_GRANT_RATIO * byte_count))
        sessions.bucket.grant_tokens(byte_count, name, has_backlog=waiting_bytes > 0)
        connection.send_notification(link.Tokens(byte_count))
        return True

    def _forget_connection(self, connection: Connection) -> None:
        del self._connections[connection]
        self._denied.pop(connection, None)


class WitnessLinks:
    """Passes a witness's messages to the ledger, except those about its host's reconnections."""

    def __init__(self, ledger: LedgerDriver, clinic_links: ClinicLinks) -> None:
        self.max_frame_bytes = ledger.max_frame_bytes
        self._ledger, self._clinic_links = ledger, clinic_links

    def handle_request(self, connection: Connection, body: bytes) -> None:
        self._ledger.handle_request(connection, body)

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        try:
            message = _WITNESS_LINK_DECODER.decode(body)
        except msgspec.ValidationError:
            self._ledger.handle_notification(connection, body)
        else:
            self._clinic_links.handle_reconnect_message(connection, message)
