"""The clinic's session with the active coordinator."""

import asyncio
import logging
import math
from collections.abc import Callable, Hashable, Sequence
from typing import TypeVar

import msgspec

from peermoe.clinic.coordinator_dialer import CoordinatorDialer
from peermoe.clinic.report_delay import GroupReports, ReportDelay
from peermoe.durations import STALL_S
from peermoe.errors import RefusalError
from peermoe.http_api.tokens import TokenSet
from peermoe.ledger.losses import Evidence
from peermoe.protocol import link
from peermoe.protocol.control import (
    AdoptModel,
    ApprovedServed,
    ClinicMessage,
    CollectReports,
    CoordinatorMessage,
    Declaration,
    Declare,
    Held,
    Hello,
    Problem,
    RequestHeads,
    RoundOpen,
    Welcome,
)
from peermoe.protocol.held_groups import pack_reports
from peermoe.protocol.short_hello import abbreviate_hello, split_hello
from peermoe.protocol.withholding import MessageFilter, withhold_fields
from peermoe.runtime.crash_points import CrashPoint, armed_points, reach_crash_point
from peermoe.transport.allowance import HANDSHAKE_BYTES
from peermoe.transport.connection import Connection
from peermoe.transport.limiter import Priority
from peermoe.transport.liveness import TICK_S

logger = logging.getLogger(__name__)

T = TypeVar("T")

_MESSAGES_DECODER = msgspec.msgpack.Decoder(list[CoordinatorMessage])
_MAX_FRAME_BYTES = 128 << 20
_LINK_DECODER = msgspec.msgpack.Decoder(link.CoordinatorLinkMessage)
# Reports that arise within this time share one frame.
_BATCH_DELAY_S = TICK_S / 10
# Of `Welcome.max_answer_delay_s`. It bounds the delay of a receipt while many authors of a group are slow.
_MAX_COLLECTION_SHARE = 0.25
# What the coordinator sends for an API delta, for a head, and at least for a message.
_DECLARATION_BYTES, _HEAD_BYTES, _ANSWER_BYTES = 2500, 300, 150
_MAX_DECLARED_COUNT = 4096


class CoordinatorLink:
    def __init__(self, dialer: CoordinatorDialer, addresses: Sequence[str], is_private: bool = False) -> None:
        self._filter = MessageFilter() if is_private else None
        self.dialer = dialer
        self.connection: Connection | None = None
        self.joined_sequence: int | None = None
        self.is_welcomed = False
        # Why this clinic cannot have a session, if it knows.
        self.session_refusal = ""
        # The ledger's record of this clinic's API tokens. Other threads read it, so it is only replaced.
        self.api_tokens: TokenSet | None = None
        self.on_api_tokens: Callable[[], None] = lambda: None
        self._report_delay = ReportDelay(_BATCH_DELAY_S)
        self._group_reports = GroupReports()
        self.changed = dialer.changed
        self._addresses = addresses
        self._loop = asyncio.get_running_loop()
        self._create_hello: Callable[[], Hello]
        self._hello_digests: list[str] = []
        # Whether the coordinator has answered the Hello with its model, and so awaits another.
        self._is_hello_declined = False
        # Messages that no round awaits, until the limiter has spare tokens. A newer one replaces its key's.
        self._optional_messages: dict[Hashable, ClinicMessage] = {}
        # Those sent since their client's last request. Their repeats leave the bucket's reserve to new ones.
        self._declared: set[Hashable] = set()
        # The next `Declare` of it needs no spare tokens.
        self._forced_declaration: Declaration | None = None
        self._queue: list[ClinicMessage] = []
        self._flush_due_at, self._flushed_at = math.inf, -math.inf
        self._flush_timer: asyncio.TimerHandle | None = None
        self._started_at = self._loop.time()

    @property
    def is_revoked(self) -> bool:
        return self.dialer.is_revoked

    @property
    def report_delay_s(self) -> float:
        return self._report_delay.get_delay_s(self._loop.time() - self._flushed_at)

    async def maintain_session(
        self, create_hello: Callable[[], Hello], create_evidence: Callable[[], Evidence] = Evidence
    ) -> None:
        self._create_hello = create_hello
        self.dialer.follow_active(self._addresses, create_evidence, self._start_session)
        while await self.changed.wait_until(lambda: self.connection and self._optional_messages):
            # A backlog's declarations share a frame and a commit.
            await asyncio.sleep(STALL_S / 2 if len(self._optional_messages) > 1 else 2 * TICK_S)
            self._send_optional_messages()

    def end_session(self) -> None:
        """Leave the connections to the next link, which has the network's new model."""
        self.dialer.on_active_change = lambda _: None
        if self.connection and not self._is_hello_declined:
            self.connection.abort()
        self._start_session(None)

    def receive_frame(self, connection: Connection, body: bytes) -> list[CoordinatorMessage]:
        """Handle a coordinator's notification, and return its messages if it belongs to the session."""
        match message := _LINK_DECODER.decode(body) if link.is_link_message(body) else None:
            case link.Active() | link.Standby():
                self.dialer.handle_role(connection, message)
            case _ if connection is not self.connection:
                pass
            case link.RequestDigests(indices):
                digests = [self._hello_digests[index] for index in indices]
                connection.send_notification(link.Digests(link.compress_frame(digests)))
            case link.ApiTokens(token_set):
                self.add_api_tokens(token_set)
            case link.CompressedFrame(frame):
                return self._decode_messages(link.decompress_frame(frame, _MAX_FRAME_BYTES))
            case None:
                return self._decode_messages(body)
        return []

    def _decode_messages(self, frame: bytes) -> list[CoordinatorMessage]:
        for message in (messages := _MESSAGES_DECODER.decode(frame)):
            self._is_hello_declined = type(message) is AdoptModel
            if type(message) is CollectReports and self._group_reports.set_counts(message):
                self._flush_messages()
            elif type(message) is RoundOpen:
                if message.deadline_s > self.dialer.limiter.period_s:
                    self.dialer.limiter.set_period(message.deadline_s)
                # The last round's grant has refilled the bucket, and this round's uploads will empty it.
                self._send_optional_messages()
        return messages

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
        self._group_reports = GroupReports()
        self.dialer.limiter.set_period(welcome.period_s)
        self.dialer.min_timeout_s, self.dialer.clinic_count = welcome.max_answer_delay_s, welcome.clinic_count
        self.changed.notify_waiters()
        # The first drop turns keepalives on. Each connection that was open by then may add another.
        if self.dialer.idle_drop_count > 2 * len(self._addresses):
            message = "a NAT, firewall or proxy drops idle connections despite keepalives; raise its timeout"
            self.report_problem("idle_connection_dropped", message)
        self._flush_messages()

    def estimate_redial_s(self) -> int:
        """Return the longest time between two attempts, after an outage as long as the last one."""
        if self.joined_sequence is None and self.dialer.disconnected_at == math.inf:
            # Clinics that have started with this one may need the tokens of two more handshakes.
            wait_s = 2 * HANDSHAKE_BYTES / self.dialer.limiter.refill_rate
            return int(min(wait_s, self._loop.time() - self._started_at))
        outage_s = max(self._loop.time() - self.dialer.disconnected_at, 0)
        return int(self.dialer.compute_max_redial_s(outage_s))

    def describe_wait(self) -> str:
        if self.dialer.clinic_addresses:
            return self.session_refusal or "connected; the coordinator waits for its witnesses"
        return self.dialer.last_error

    def check_allowance(self, declaration: Declaration) -> None:
        """Call for each request of an API delta. Raises RefusalError if it would wait long for tokens."""
        self._declared.discard(declaration)
        limiter = self.dialer.limiter
        waiting_count = len(self._optional_messages.keys() - self._declared - {declaration})
        missing_bytes = waiting_count * _DECLARATION_BYTES - limiter.count_spare_tokens()
        if missing_bytes <= STALL_S * limiter.refill_rate:
            limiter.lowest_level = math.inf
        else:
            if self._take_delta_turn():
                self._forced_declaration = declaration
                return
            wait_s = missing_bytes / limiter.refill_rate
            message = f"the coordinator's byte allowance is used up; retry in {wait_s:.0f} s"
            raise RefusalError("coordinator_unreachable", message)

    def send_message(self, message: ClinicMessage, delay_s: float = _BATCH_DELAY_S) -> None:
        """Send within `delay_s`, unless the limiter delays it. Senders repeat their messages on Welcome,
        except for a `Problem`, which waits for the next session."""
        if self.connection is None and not isinstance(message, Problem):
            return
        if self._filter:
            if (filtered := self._filter.filter_message(message)) is None:
                return
            message = filtered
        if isinstance(message, ApprovedServed) and "approval_lost" in self._optional_messages:
            # The coordinator would show that problem again if it arrived after its resolution.
            self._queue_message(self._optional_messages.pop("approval_lost"), delay_s)
        if (key := _get_optional_key(message)) is None or (
            self.connection
            and key not in self._optional_messages
            and self._pay_for_message(self.connection, message)
        ):
            self._queue_message(message, delay_s)
        else:
            self._defer_message(key, message)

    def _defer_message(self, key: Hashable, message: ClinicMessage) -> None:
        if isinstance(message, Problem) and isinstance(earlier := self._optional_messages.get(key), Problem):
            message = msgspec.structs.replace(message, count=earlier.count + message.count)
        self._optional_messages[key] = message
        self.changed.notify_waiters()

    def discard_declaration(self, declaration: Declaration) -> None:
        """Its submission has ended, so a `Declare` that still waits for tokens is not sent."""
        self._optional_messages.pop(declaration, None)
        self._declared.discard(declaration)

    def _take_delta_turn(self) -> bool:
        """A low bucket admits a delta once it has regained the cost of two, so it still recovers."""
        limiter = self.dialer.limiter
        level = limiter.count_tokens(Priority.CONTROL)
        if is_due := level >= limiter.lowest_level + 2 * _DECLARATION_BYTES:
            limiter.lowest_level = level
        return is_due

    def _pay_for_message(self, connection: Connection, message: ClinicMessage) -> bool:
        if isinstance(message, Declare):
            if not message.needs_holders:
                return True
            if message.declaration == self._forced_declaration:
                self._forced_declaration = None
                return True
            is_repeat = message.declaration in self._declared and not message.needs_record
            if is_repeat and self.dialer.limiter.count_tokens(Priority.REFILL) <= 0:
                return False
            # A backlog shares its commits, and a repeat has paid for its commit already.
            is_cheap = is_repeat or len(self._optional_messages) > 1
            if not connection.pay_peer(_DECLARATION_BYTES // (3 if is_cheap else 1)):
                return False
            if len(self._declared) == _MAX_DECLARED_COUNT:
                self._declared.clear()
            self._declared.add(message.declaration)
            return True
        head_count = len(message.experts) if isinstance(message, RequestHeads) else 0
        byte_count = _ANSWER_BYTES + _HEAD_BYTES * head_count
        # A clinic that lacks a head's sources is not ready.
        return connection.pay_peer(byte_count) or (
            head_count > 0 and self.dialer.limiter.take_turn("heads", byte_count)
        )

    def _send_optional_messages(self) -> None:
        # A repeated declaration goes last, because no client may be waiting for it any more.
        for key, message in sorted(
            self._optional_messages.items(), key=lambda item: item[0] in self._declared
        ):
            if self.connection and self._pay_for_message(self.connection, message):
                self._queue_message(self._optional_messages.pop(key), 0.0)

    def _queue_message(self, message: ClinicMessage, delay_s: float) -> None:
        self._report_delay.count_message(message)
        if type(message) is Held and self._group_reports.add_report(message):
            delay_s = max(delay_s, _MAX_COLLECTION_SHARE * self.dialer.min_timeout_s)
        self._queue.append(message)
        if self._loop.time() + delay_s < self._flush_due_at:
            self._flush_due_at = self._loop.time() + delay_s
            if self._flush_timer:
                self._flush_timer.cancel()
            self._flush_timer = self._loop.call_later(delay_s, self._flush_messages)

    async def call_coordinator(self, request: msgspec.Struct, response_type: type[T]) -> T:
        """Raises OSError or RefusalError."""
        if self.connection and self.connection.has_waiting_frames:
            # Otherwise each caller that times out would leave its request in the queue.
            await self.dialer.limiter.wait_for_tokens(HANDSHAKE_BYTES)
        if self.connection is None:
            raise ConnectionError(self.describe_wait())
        return await self.connection.call_peer(request, response_type, is_watched=False)

    def report_problem(self, code: str, message: str) -> None:
        logger.warning("%s: %s", code, message)
        # A clinic without a session is expected to be catching up.
        if self.connection or code != "catching_up":
            self.send_message(Problem(code, message[:500]))

    def reach_point_after_send(self, point: CrashPoint) -> None:
        if point in armed_points:
            self._loop.call_later(4 * _BATCH_DELAY_S, reach_crash_point, point)

    def _start_session(self, connection: Connection | None) -> None:
        self.connection, self.is_welcomed, self._is_hello_declined = connection, False, False
        unsent = [*self._queue, *self._optional_messages.values()]
        self._queue, self._optional_messages, self._declared = [], {}, set()
        for message in unsent:
            if isinstance(message, Problem):
                self._defer_message(message.code, message)
        self.changed.notify_waiters()
        if connection:
            self._filter, hello = self._filter and MessageFilter(), self._create_hello()
            short, self._hello_digests = abbreviate_hello(withhold_fields(hello) if self._filter else hello)
            short, pages = split_hello(short)
            for page in pages:
                connection.send_notification(link.HeldPage(link.compress_frame(page)))
            connection.send_notification(link.OpenSession(link.compress_frame(short)))

    def _flush_messages(self) -> None:
        self._flush_due_at = math.inf
        if self.connection and self.is_welcomed and self._queue:
            messages, self._queue, self._flushed_at = pack_reports(self._queue), [], self._loop.time()
            is_backlog = sum(isinstance(item, Declare) and item.needs_holders for item in messages) > 1
            self.connection.send_notification(
                link.CompressedFrame(link.compress_frame(messages)) if is_backlog else messages
            )


def _get_optional_key(message: ClinicMessage) -> Hashable | None:
    """Return None for a message that must not wait for spare tokens."""
    match message:
        case Declare(round=None):
            return message.declaration
        case Problem():
            return message.code
        case RequestHeads():
            return RequestHeads
    return None
