"""The clinic's session with the active coordinator.

The clinic stays connected to the standbys too, so a takeover moves the session without a handshake.
"""

import asyncio
import logging
import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

import msgspec
import zstandard

from peermoe.clinic.coordinator_dialer import HANDSHAKE_BYTES, SILENCE_TIMEOUT_S, CoordinatorDialer
from peermoe.clinic.request_limit import RequestLimit
from peermoe.errors import RefusalError
from peermoe.protocol import link
from peermoe.protocol.control import ClinicMessage, CoordinatorMessage, Hello, Problem, Welcome
from peermoe.runtime.crash_points import CrashPoint, armed_points, reach_crash_point
from peermoe.transport.connection import Connection
from peermoe.transport.liveness import TICK_S

logger = logging.getLogger(__name__)

T = TypeVar("T")

_MESSAGES_DECODER = msgspec.msgpack.Decoder(list[CoordinatorMessage])
_LINK_DECODER = msgspec.msgpack.Decoder(link.CoordinatorLinkMessage)
# Reports that arise within this time share one frame.
_BATCH_DELAY_S = TICK_S / 10


class CoordinatorLink:
    def __init__(self, dialer: CoordinatorDialer, addresses: Sequence[str]) -> None:
        self.dialer = dialer
        self.connection: Connection | None = None
        self.joined_sequence: int | None = None
        self.is_welcomed = False
        self.changed = dialer.changed
        self._addresses = addresses
        self._loop = asyncio.get_running_loop()
        self._create_hello: Callable[[], Hello]
        self._connected_addresses: dict[Connection, str] = {}
        self._active_epochs: dict[Connection, int] = {}
        self._limit = RequestLimit()
        # The session's sent bytes that are already in the debt; None once the coordinator has settled it.
        self._charged_bytes: int | None = None
        self._received_bytes = 0
        self._queue: list[ClinicMessage] = []
        self._flush_due_at = math.inf

    @property
    def is_revoked(self) -> bool:
        return self.dialer.is_revoked

    async def maintain_session(self, create_hello: Callable[[], Hello]) -> None:
        self._create_hello = create_hello
        async with asyncio.TaskGroup() as tasks:
            for address in dict.fromkeys(self._addresses):
                tasks.create_task(
                    self.dialer.maintain_connection(address, partial(self._serve_connection, address))
                )

    def receive_frame(self, connection: Connection, body: bytes) -> list[CoordinatorMessage]:
        """Handle a coordinator's notification, and return its messages if it belongs to the session."""
        if not link.is_link_message(body):
            if connection is not self.connection:
                return []
            self._received_bytes += len(body)
            return _MESSAGES_DECODER.decode(body)
        message = _LINK_DECODER.decode(body)
        if isinstance(message, link.Active) and connection in self._connected_addresses:
            self._active_epochs[connection] = message.epoch
            self._choose_session()
        elif isinstance(message, link.Credit) and connection is self.connection:
            for waiting in self._limit.add_credit(message.byte_count):
                self.send_message(waiting, 0.0)
            self._request_credit()
        elif isinstance(message, link.Settlement) and connection is self.connection:
            self.dialer.debt.apply_settlement(message)
            if message.is_settled:
                self._charged_bytes = None
            self.changed.notify_waiters()
        return []

    def handle_welcome(self, welcome: Welcome) -> None:
        assert self.connection
        self.joined_sequence, self.is_welcomed = welcome.joined_sequence, True
        self.dialer.probe_interval_s = welcome.probe_interval_s
        self.changed.notify_waiters()
        unmetered_bytes = max(self.dialer.debt.count_debt_bytes() - HANDSHAKE_BYTES, 0)
        self.connection.send_notification(link.RequestSettlement(unmetered_bytes))
        self._charge_session()
        # The first drop turns keepalives on. Each connection that was open by then may add another.
        if self.dialer.idle_drop_count > 2 * len(self._addresses):
            message = "a NAT, firewall or proxy drops idle connections despite keepalives; raise its timeout"
            self.report_problem("idle_connection_dropped", message)
        self._request_credit()
        self._flush_messages()

    def describe_wait(self) -> str:
        if self._connected_addresses:
            return "connected; the coordinator waits for its witnesses"
        return self.dialer.last_error

    def check_allowance(self) -> None:
        if self._limit.is_exhausted:
            raise RefusalError(
                "coordinator_unreachable", "the coordinator's byte allowance is used up until the next round"
            )

    def send_message(self, message: ClinicMessage, delay_s: float = _BATCH_DELAY_S) -> None:
        """Send within `delay_s`, if the request limit admits it. Senders repeat their messages on Welcome."""
        if self.connection is None:
            return
        if self._limit.admit_message(message):
            self._queue.append(message)
            if self._loop.time() + delay_s < self._flush_due_at:
                self._flush_due_at = self._loop.time() + delay_s
                self._loop.call_later(delay_s, self._flush_messages)
        self._request_credit()

    async def call_coordinator(self, request: msgspec.Struct, response_type: type[T], byte_count: int) -> T:
        """`byte_count` estimates the call's cost. Raises OSError or RefusalError."""
        self.check_allowance()
        if self.connection is None:
            raise ConnectionError(self.describe_wait())
        self._limit.spend_bytes(byte_count)
        self._request_credit()
        return await self.connection.call_peer(request, response_type, is_watched=False)

    def report_problem(self, code: str, message: str) -> None:
        logger.warning("%s: %s", code, message)
        self.send_message(Problem(code, message[:500]))

    def reach_point_after_send(self, point: CrashPoint) -> None:
        if point in armed_points:
            self._loop.call_later(4 * _BATCH_DELAY_S, reach_crash_point, point)

    async def _serve_connection(self, address: str, connection: Connection) -> None:
        self._connected_addresses[connection] = address
        connection.send_notification(link.Connected())
        await self.dialer.wait_for_disconnect(connection, SILENCE_TIMEOUT_S)
        self._active_epochs.pop(connection, None)
        if connection is self.connection:
            self.dialer.start_outage()
            self._choose_session()
        del self._connected_addresses[connection]

    def _choose_session(self) -> None:
        chosen = max(self._active_epochs, key=self._active_epochs.__getitem__, default=None)
        if chosen is self.connection:
            return
        if previous := self.connection:
            self._charge_session()
            self._active_epochs.pop(previous, None)
            previous.abort()
        self.connection, self.is_welcomed, self._queue = chosen, False, []
        self._limit.start_session()
        self.changed.notify_waiters()
        if chosen:
            self._charged_bytes, self._received_bytes = chosen.sent_bytes, 0
            # Most of a Hello is hexadecimal digests.
            frame = zstandard.compress(msgspec.msgpack.encode([self._create_hello()]), 1)
            chosen.send_notification(link.Compressed(frame))

    def _charge_session(self) -> None:
        if self.connection and self._charged_bytes is not None:
            byte_count = self.connection.sent_bytes - self._charged_bytes + self._received_bytes
            self.dialer.debt.add_debt(self._connected_addresses[self.connection], byte_count)
            self._charged_bytes, self._received_bytes = self.connection.sent_bytes, 0

    def _request_credit(self) -> None:
        if self.connection and self.is_welcomed and self._limit.should_request_credit():
            self.connection.send_notification(link.RequestCredit())

    def _flush_messages(self) -> None:
        self._flush_due_at = math.inf
        if self.connection and self.is_welcomed and self._queue:
            messages, self._queue = self._queue, []
            self.connection.send_notification(messages)
