"""The connection handler for the clinic role: it announces epochs, grants credit and passes sessions on."""

from collections.abc import Callable, Coroutine
from typing import Any

import msgspec
import zstandard

from peermoe.coordinator.sessions import Sessions
from peermoe.errors import RefusalError
from peermoe.protocol import link
from peermoe.transport.connection import Connection, Response

_LINK_DECODER = msgspec.msgpack.Decoder(link.ClinicLinkMessage)


class ClinicLinks:
    max_frame_bytes = 8 << 20

    def __init__(self, describe_wait: Callable[[], str]) -> None:
        self._describe_wait = describe_wait
        self._connections: dict[Connection, None] = {}
        self._sessions: Sessions | None = None
        self._epoch = 0
        self._denied: dict[Connection, None] = {}
        # connection -> its unmetered bytes, and whether it has been told that they do not fit
        self._unsettled: dict[Connection, tuple[int, bool]] = {}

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
            case link.Compressed(frame):
                self._get_sessions().handle_notification(connection, self._decompress_frame(frame))
            case link.Connected() if connection not in self._connections:
                self._connections[connection] = None
                connection.closed.add_done_callback(lambda _: self._forget_connection(connection))
                if self._sessions:
                    connection.send_notification(link.Active(self._epoch))
            case link.RequestCredit() if connection in self._connections:
                if not self._grant_credit(connection):
                    self._denied[connection] = None
                    connection.send_notification(link.Credit(0))
            case link.RequestSettlement(unmetered_bytes) if connection in self._connections:
                self._unsettled[connection] = (unmetered_bytes, False)

    def retry_denied_credit(self) -> None:
        self._denied = {connection: None for connection in self._denied if not self._grant_credit(connection)}

    def take_settlements(self) -> list[tuple[Connection, link.Settlement]]:
        """Return the answers to send once the allowance's current use is in the ledger."""
        allowance = self._get_sessions().allowance
        budget, answers = allowance.get_budget(), []
        for connection, (unmetered_bytes, is_notified) in list(self._unsettled.items()):
            if is_settled := allowance.settle_reconnection(unmetered_bytes):
                del self._unsettled[connection]
            else:
                self._unsettled[connection] = (0, True)
            if is_settled or not is_notified:
                answers.append((connection, link.Settlement(is_settled, budget.period_s)))
        return answers

    def _get_sessions(self) -> Sessions:
        if self._sessions is None:
            raise RefusalError("catching_up", self._describe_wait())
        return self._sessions

    def _grant_credit(self, connection: Connection) -> bool:
        sessions = self._get_sessions()
        byte_count = sessions.allowance.grant_credit(
            connection.identity.name, sessions.shared.count_expected_bytes()
        )
        if byte_count:
            connection.send_notification(link.Credit(byte_count))
        return byte_count > 0

    def _decompress_frame(self, frame: bytes) -> bytes:
        try:
            # The reader stops at the limit, and a truncated frame fails to decode.
            return zstandard.ZstdDecompressor().stream_reader(frame).read(self.max_frame_bytes)
        except zstandard.ZstdError as error:
            raise msgspec.DecodeError(str(error)) from error

    def _forget_connection(self, connection: Connection) -> None:
        del self._connections[connection]
        self._denied.pop(connection, None)
        self._unsettled.pop(connection, None)
