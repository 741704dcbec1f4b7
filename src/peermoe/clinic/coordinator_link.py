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

from peermoe.clinic.coordinator_dialer import SILENCE_TIMEOUT_S, CoordinatorDialer
from peermoe.clinic.report_delay import ReportDelay
from peermoe.clinic.request_limit import RequestLimit
from peermoe.errors import RefusalError
from peermoe.http_api.tokens import TokenSet
from peermoe.protocol import link
from peermoe.protocol.control import (
    ClinicMessage,
    CoordinatorMessage,
    Declare,
    Hello,
    Problem,
    Refusal,
    Welcome,
    Withdraw,
)
from peermoe.runtime.crash_points import CrashPoint, armed_points, reach_crash_point
from peermoe.transport.connection import Connection
from peermoe.transport.liveness import TICK_S

logger = logging.getLogger(__name__)

T = TypeVar("T")

_MESSAGES_DECODER = msgspec.msgpack.Decoder(list[CoordinatorMessage])
_MAX_FRAME_BYTES = 128 << 20
_LINK_DECODER = msgspec.msgpack.Decoder(link.CoordinatorLinkMessage)
# Reports that arise within this time share one frame.
_BATCH_DELAY_S = TICK_S / 10


class CoordinatorLink:
    def __init__(
        self, dialer: CoordinatorDialer, addresses: Sequence[str], witness_name: str | None = None
    ) -> None:
        self.dialer = dialer
        self.connection: Connection | None = None
        self.joined_sequence: int | None = None
        self.is_welcomed = False
        # The ledger's record of this clinic's API tokens. Other threads read it, so it is only replaced.
        self.api_tokens: TokenSet | None = None
        self.on_api_tokens: Callable[[], None] = lambda: None
        self._report_delay = ReportDelay(_BATCH_DELAY_S)
        self.changed = dialer.changed
        self._addresses = addresses
        self._witness_names = [witness_name] if witness_name else []
        self._loop = asyncio.get_running_loop()
        self._create_hello: Callable[[], Hello]
        self._connected_addresses: dict[Connection, str] = {}
        self._active_epochs: dict[Connection, int] = {}
        self._limit = RequestLimit()
        # The active coordinator's connection while the Hello waits for its token bucket.
        self._waiting_connection: Connection | None = None
        self._queue: list[ClinicMessage] = []
        self._flush_due_at = math.inf
        self._disconnected_at = math.inf

    @property
    def is_revoked(self) -> bool:
        return self.dialer.is_revoked

    @property
    def allows_requests(self) -> bool:
        return not self._limit.is_exhausted

    @property
    def report_delay_s(self) -> float:
        return self._report_delay.get_delay_s()

    async def maintain_session(self, create_hello: Callable[[], Hello]) -> None:
        self._create_hello = create_hello
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._charge_keepalives())
            tasks.create_task(self.dialer.report_reconnections(lambda: self.connection))
            tasks.create_task(self.dialer.search_active_coordinator(list(dict.fromkeys(self._addresses))))
            for address in dict.fromkeys(self._addresses):
                tasks.create_task(
                    self.dialer.maintain_connection(address, partial(self._serve_connection, address))
                )

    def receive_frame(self, connection: Connection, body: bytes) -> list[CoordinatorMessage]:
        """Handle a coordinator's notification, and return its messages if it belongs to the session."""
        message = _LINK_DECODER.decode(body) if link.is_link_message(body) else None
        if message is None or isinstance(message, link.CompressedFrame):
            if connection is not self.connection:
                return []
            self._charge_frame(connection, body)
            frame = link.decompress_frame(message.frame, _MAX_FRAME_BYTES) if message else body
            messages = _MESSAGES_DECODER.decode(frame)
            for item in messages:
                if isinstance(item, Refusal):
                    self._limit.record_refusal(item)
            return messages
        if isinstance(message, link.Active) and connection in self._connected_addresses:
            self._active_epochs[connection] = message.epoch
            self._choose_session()
        elif isinstance(message, link.Tokens) and connection is self.connection:
            for waiting in self._limit.add_tokens(message.byte_count):
                self._queue_message(waiting, 0.0)
            self._request_tokens()
        elif isinstance(message, link.ApiTokens) and connection is self.connection:
            self._charge_frame(connection, body)
            self.add_api_tokens(message.token_set)
        elif isinstance(message, link.LedgerOutage):
            self.dialer.record_outage(connection, message.duration_s)
        elif isinstance(message, link.ResetReconnectLimit) and (
            connection in (self.connection, self._waiting_connection) or self.is_revoked
        ):
            self.dialer.reset_limits(message.period_s, message.scale, message.clinic_count)
            if connection is self.connection:
                self.dialer.set_active_address(self._connected_addresses[connection])
            forwarded = msgspec.structs.replace(message, names=message.names + self._witness_names)
            self.dialer.forward_reset(connection, forwarded)
            self._choose_session()
            self.changed.notify_waiters()
        return []

    def add_api_tokens(self, token_set: TokenSet) -> None:
        known = self.api_tokens or TokenSet()
        self.api_tokens = known.merge_set(token_set)
        if self.api_tokens != known:
            self.on_api_tokens()

    def handle_welcome(self, welcome: Welcome) -> None:
        assert self.connection
        self.add_api_tokens(TokenSet())  # Any `ApiTokens` precedes the Welcome.
        self.joined_sequence, self.is_welcomed = welcome.joined_sequence, True
        self._report_delay = ReportDelay(max(welcome.report_delay_s, _BATCH_DELAY_S))
        self.dialer.probe_interval_s = self.dialer.idle_probe_s = welcome.probe_interval_s
        self.dialer.min_timeout_s = welcome.max_answer_delay_s
        self.changed.notify_waiters()
        # The first drop turns keepalives on. Each connection that was open by then may add another.
        if self.dialer.idle_drop_count > 2 * len(self._addresses):
            message = "a NAT, firewall or proxy drops idle connections despite keepalives; raise its timeout"
            self.report_problem("idle_connection_dropped", message)
        self._request_tokens()
        self._flush_messages()

    def estimate_redial_s(self) -> int:
        """Return the longest time between two attempts, after an outage as long as the last one."""
        outage_s = max(self._loop.time() - self._disconnected_at, 0)
        return int(self.dialer.compute_max_redial_s(outage_s))

    def describe_wait(self) -> str:
        if self._waiting_connection:
            return "connected; the session waits until the byte allowance has covered earlier reconnections"
        if self._connected_addresses:
            return "connected; the coordinator waits for its witnesses"
        return self.dialer.last_error

    def check_allowance(self) -> None:
        if not self.allows_requests:
            raise RefusalError(
                "coordinator_unreachable", "the coordinator's byte allowance is used up until the next round"
            )

    def send_message(self, message: ClinicMessage, delay_s: float = _BATCH_DELAY_S) -> None:
        """Send within `delay_s`, if the request limit admits it. Senders repeat their messages on Welcome."""
        if self.connection:
            for part in self._limit.split_message(message):
                self._queue_message(part, delay_s)
            self._request_tokens()

    def _queue_message(self, message: ClinicMessage, delay_s: float) -> None:
        if self._limit.admit_message(message):
            self._report_delay.count_message(message)
            self._queue.append(message)
            if self._loop.time() + delay_s < self._flush_due_at:
                self._flush_due_at = self._loop.time() + delay_s
                self._loop.call_later(delay_s, self._flush_messages)
        elif isinstance(message, Declare) and message.round is not None and self._limit.is_exhausted:
            # The round must not wait for a declaration that waits for the round's close.
            self._queue_message(Withdraw(message.round, message.declaration.expert), 0.0)

    async def call_coordinator(self, request: msgspec.Struct, response_type: type[T], byte_count: int) -> T:
        """`byte_count` estimates the call's cost in tokens. Raises OSError or RefusalError."""
        if byte_count:
            self.check_allowance()
        if self.connection is None:
            raise ConnectionError(self.describe_wait())
        self._limit.spend_bytes(byte_count)
        self._request_tokens()
        return await self.connection.call_peer(request, response_type, is_watched=False)

    def report_problem(self, code: str, message: str, *, is_at_limit: bool = False) -> None:
        logger.warning("%s: %s", code, message)
        self.send_message(Problem(code, message[:500], is_at_limit))

    def reach_point_after_send(self, point: CrashPoint) -> None:
        if point in armed_points:
            self._loop.call_later(4 * _BATCH_DELAY_S, reach_crash_point, point)

    async def _serve_connection(self, address: str, connection: Connection) -> None:
        self._connected_addresses[connection] = address
        connection.send_notification(link.Connected())
        await self.dialer.wait_for_disconnect(
            connection,
            SILENCE_TIMEOUT_S,
            is_active=lambda: connection in (self.connection, self._waiting_connection),
        )
        self._active_epochs.pop(connection, None)
        if connection in (self.connection, self._waiting_connection):
            self._disconnected_at = self._loop.time()
            self.dialer.start_outage()
            self._choose_session()
        del self._connected_addresses[connection]

    def _choose_session(self) -> None:
        chosen = max(self._active_epochs, key=self._active_epochs.__getitem__, default=None)
        if self._postpone_hello(chosen):
            chosen = None
        if chosen is self.connection:
            return
        if previous := self.connection:
            self._active_epochs.pop(previous, None)
            previous.abort()
        self.connection, self.is_welcomed, self._queue = chosen, False, []
        self._limit.start_session()
        self.dialer.session = chosen
        self.changed.notify_waiters()
        if chosen:
            frame = link.compress_frame([self._create_hello()])
            chosen.send_notification(link.OpenSession(frame, self._take_unmetered_bytes(chosen)))
            self._charge_frame(chosen, frame)

    def _postpone_hello(self, connection: Connection | None) -> bool:
        """Return whether the Hello must wait. The coordinator is then asked to cover the earlier ones."""
        delay_s = self.dialer.compute_hello_delay(self._connected_addresses[connection]) if connection else 0
        if connection and delay_s and connection is not self._waiting_connection:
            connection.send_notification(link.ReportReconnects(self._take_unmetered_bytes(connection)))
            self._loop.call_later(delay_s + TICK_S, self._choose_session)
            self.changed.notify_waiters()
        self._waiting_connection = connection if delay_s else None
        return delay_s > 0

    def _take_unmetered_bytes(self, connection: Connection) -> int:
        address, epoch = self._connected_addresses[connection], self._active_epochs[connection]
        return self.dialer.take_unmetered_bytes(address, epoch)

    async def _charge_keepalives(self) -> None:
        dialer = self.dialer
        await self.changed.wait_until(lambda: dialer.idle_drop_count)
        while True:
            dialer.allows_keepalives = self._limit.has_tokens
            self._limit.spend_bytes(dialer.allows_keepalives * dialer.count_keepalive_bytes())
            self._request_tokens()
            await asyncio.sleep(dialer.probe_interval_s)

    def _charge_frame(self, connection: Connection, frame: bytes) -> None:
        """Only the Hello and the Welcome are costs of a reconnection. Later frames have other reserves."""
        if not self.is_welcomed:
            address, epoch = self._connected_addresses[connection], self._active_epochs[connection]
            self.dialer.add_session_bytes(address, epoch, len(frame))
            self.changed.notify_waiters()

    def _request_tokens(self) -> None:
        if self.connection and self.is_welcomed and self._limit.should_request_tokens():
            self.connection.send_notification(link.RequestTokens(self._limit.count_waiting_bytes()))

    def _flush_messages(self) -> None:
        self._flush_due_at = math.inf
        if self.connection and self.is_welcomed and self._queue:
            messages, self._queue = self._queue, []
            is_backlog = sum(isinstance(item, Declare) and item.needs_holders for item in messages) > 1
            self.connection.send_notification(
                link.CompressedFrame(link.compress_frame(messages)) if is_backlog else messages
            )
