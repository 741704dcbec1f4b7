"""One authenticated connection: frames that carry calls and flows of bulk data in both directions."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, Final, Protocol, TypeVar

import msgspec

from peermoe.errors import RefusalError
from peermoe.transport.frames import HEADER, PUSH_BIT, Greeting, Kind
from peermoe.transport.frames import PROTOCOL_VERSION as PROTOCOL_VERSION
from peermoe.transport.inflows import Downlink, Inflow, Inflows
from peermoe.transport.limiter import Account, ByteLimiter
from peermoe.transport.liveness import TICK_S, FailureDetector, Target
from peermoe.transport.meter import TcpStatistics
from peermoe.transport.outflows import BulkData as BulkData
from peermoe.transport.outflows import Outflows
from peermoe.transport.stream import Stream
from peermoe.transport.tls import COORDINATOR_ROLE, Identity
from peermoe.transport.uplink import Uplink

logger = logging.getLogger(__name__)

_MAX_CONCURRENT_REQUESTS: Final = 1024
_DECODE_ERRORS: Final = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)

Response = msgspec.Struct | BulkData | None
T = TypeVar("T")


class PeerStalledError(ConnectionError):
    """The peer has not answered a probe in time. It may be paused or cut off."""


class Handler(Protocol):
    """A `msgspec.DecodeError` raised here closes the connection; a `RefusalError` reaches the caller."""

    max_frame_bytes: int

    def handle_request(
        self, connection: "Connection", body: bytes
    ) -> Response | Coroutine[Any, Any, Response]: ...

    def handle_notification(self, connection: "Connection", body: bytes) -> None: ...


@dataclass
class Link:
    """What all connections of one node share."""

    greeting: Greeting
    uplink: Uplink
    downlink: Downlink
    detector: FailureDetector
    # Returns the handler for an authenticated identity, or raises RefusalError.
    authorise: Callable[["Connection"], Handler]
    limiter: ByteLimiter | None = None


class Connection(Target):
    close_reason: Exception

    def __init__(self, link: Link, stream: Stream, identity: Identity) -> None:
        self.identity = identity
        self._link = link
        self._loop = asyncio.get_running_loop()
        self.lease = link.detector.create_lease(self)
        self._outflows = Outflows(stream, self.lease, link.uplink)
        self._account = self._outflows.account = self._create_account(stream)
        self._is_capped = link.downlink.cap_bytes_per_s is not None
        self._fragments: bytearray | None = None
        self._inflows = Inflows(link.downlink, self._outflows)
        self._handler: Handler
        self._max_frame_bytes = 0
        # From the peer's greeting until the close.
        self._is_open = False
        # The start of an incomplete frame, and its size. Bulk data is passed on as it arrives instead.
        self._buffer: bytearray | None = None
        self._incomplete_bytes = 0
        # The bytes that remain of the data frame being received, its kind and its flow id.
        self._data_frame: tuple[int, int, int] | None = None
        self._next_id = 0
        self._calls: dict[int, asyncio.Future[bytes]] = {}
        # The id of each watched call -> whether it is replaceable
        self._watched: dict[int, bool] = {}
        self._request_tasks: set[asyncio.Task[None]] = set()
        # Resolves to None once both sides have accepted each other, or to the reason why they have not.
        self.greeted: asyncio.Future[Exception | None] = self._loop.create_future()
        self.closed: asyncio.Future[None] = self._loop.create_future()
        self.peer_protocol_version: int | None = None

    @property
    def is_stalled(self) -> bool:
        return self.lease.is_stalled

    @property
    def sent_bytes(self) -> int:
        return self._outflows.sent_bytes

    @property
    def is_throttled(self) -> bool:
        """Whether either end waits for the limiter."""
        return self._account is not None and self._account.is_throttled

    @property
    def has_waiting_frames(self) -> bool:
        return self._account is not None and self._account.has_frames

    def pay_peer(self, byte_count: int) -> bool:
        """See `Account.pay_peer`."""
        return self._account is None or self._account.pay_peer(byte_count)

    def send_advance(self, byte_count: int) -> None:
        if self._account:
            self._account.send_advance(byte_count)

    def start_call(
        self, request: msgspec.Struct, *, is_watched: bool = True, is_replaceable: bool = False
    ) -> asyncio.Future[bytes]:
        """A watched call has no timeout while the peer answers probes, and fails once it does not.

        One that another peer can cheaply replace probes at once, and fails as soon as the peer is suspect.
        """
        if is_replaceable and self.lease.is_suspect:
            raise PeerStalledError(f"{self.identity.name} answers late")
        if is_replaceable and self._loop.time() - self.lease.last_received_at > 2 * TICK_S:
            self.probe_peer()
        call_id = self._send_request(request, is_watched)
        future = self._calls[call_id] = self._loop.create_future()
        if is_watched:
            self._watched[call_id] = is_replaceable
            self.lease.expect_answer()
        return future

    async def call_peer(
        self, request: msgspec.Struct, response_type: type[T], *, is_watched: bool = True
    ) -> T:
        return self.decode_response(await self.start_call(request, is_watched=is_watched), response_type)

    async def call_within(self, request: msgspec.Struct, timeout_s: float) -> bytes:
        """Make an unwatched call. The timeout starts again while a live peer waits for the limiter."""
        call = self.start_call(request, is_watched=False)
        try:
            was_throttled = True
            while was_throttled or (self.is_throttled and not self.is_stalled):
                was_throttled = self.is_throttled and not self.is_stalled
                if (await asyncio.wait([call], timeout=timeout_s))[0]:
                    return call.result()
            raise TimeoutError(f"{self.identity.name} has not answered within {timeout_s:g} s")
        finally:
            call.cancel()

    def decode_response(self, body: bytes, response_type: type[T]) -> T:
        try:
            return msgspec.msgpack.decode(body, type=response_type)
        except _DECODE_ERRORS as error:
            raise ConnectionAbortedError(f"malformed response from {self.identity.name}: {error}") from error

    def start_download(self, request: msgspec.Struct, flow: Inflow) -> None:
        """Make a watched call whose response is `BulkData`, and pass its bytes to `flow` as they arrive."""
        self._inflows.add_flow(self._send_request(request, True), flow)
        self.lease.expect_answer()

    def allocate_push_id(self) -> int:
        return self._allocate_id() | PUSH_BIT

    def push_data(self, push_id: int, data: BulkData) -> None:
        """Send `data` unasked. The handler of an earlier frame that names `push_id` calls `accept_push`."""
        self._outflows.add_flow(push_id, data)

    def accept_push(self, push_id: int, flow: Inflow) -> None:
        self._inflows.add_flow(push_id | PUSH_BIT, flow)
        self.lease.expect_answer()

    def decline_push(self, push_id: int) -> None:
        self._outflows.add_frame(Kind.CANCEL, b"", push_id | PUSH_BIT)

    def send_notification(self, content: object) -> None:
        self._outflows.add_frame(Kind.NOTIFICATION, msgspec.msgpack.encode(content))

    def watch_liveness(
        self,
        probe_after_s: float,
        close_after_s: float | None = None,
        on_change: Callable[[bool], None] | None = None,
    ) -> None:
        """Probe the peer whenever it has been silent for `probe_after_s`, whether or not a call is open.

        `on_change` receives False when the peer stalls and True when it answers again. The connection closes
        after `close_after_s` without an answer; by default, only if the peer's machine is unreachable.
        """
        self.lease.close_after_s, self.lease.on_change = close_after_s, on_change
        self.set_probe_interval(probe_after_s)

    def set_probe_interval(self, probe_after_s: float) -> None:
        if probe_after_s != self.lease.probe_after_s:
            self.lease.probe_after_s = probe_after_s
            self._link.detector.schedule_lease(self.lease)

    def probe_peer(self) -> None:
        self._link.detector.probe_lease(self.lease)

    def send_heartbeat(self) -> None:
        """Renew the peer's lease now, rather than after this iteration of the event loop."""
        self._outflows.add_frame(Kind.PONG)
        self._outflows.write_frames(0)

    def drop_frames(self) -> None:
        """For fault injection: lose every frame from now on, as a firewall would."""
        self.is_partitioned = self._outflows.is_discarding = True

    def reject_peer(self, code: str, message: str) -> None:
        """Tell the peer why, and close."""
        self._outflows.add_frame(Kind.REJECTION, msgspec.msgpack.encode((code, message)))
        self._finish_connection(RefusalError(code, message))

    def abort(self) -> None:
        self._finish_connection(ConnectionResetError("the connection was closed"))

    def send_greeting(self) -> None:
        """Authorise the peer, and start to exchange frames."""
        try:
            self._handler = self._link.authorise(self)
        except RefusalError as error:
            self.reject_peer(error.code, str(error))
            return
        self._max_frame_bytes = self._handler.max_frame_bytes
        self._outflows.stream.start_reading(self._receive_data, self._handle_loss)
        self._outflows.add_prepaid_frame(Kind.GREETING, msgspec.msgpack.encode(self._link.greeting))

    # The failure detector's target

    def count_awaited(self) -> int:
        return len(self._watched) + len(self._inflows.flows)

    def count_uploads(self) -> int:
        return len(self._outflows.flows)

    def compute_probe_delay(self) -> float:
        return self._account.compute_probe_delay() if self._account else 0.0

    def send_probe(self) -> None:
        self._outflows.add_frame(Kind.PING)
        if self._account:
            self._account.charge_probe()

    def read_statistics(self) -> TcpStatistics | None:
        return self._outflows.read_statistics()

    def handle_stall(self) -> None:
        message = f"{self.identity.name} does not answer"
        for call_id in list(self._watched):
            self._resolve_call(call_id, PeerStalledError(message))
        for inflow in list(self._inflows.flows.values()):
            inflow.cancel(PeerStalledError(message))
        for flow in list(self._outflows.flows.values()):
            flow.abort(RefusalError("no_progress", message))

    def handle_suspicion(self) -> None:
        for call_id in [call_id for call_id, is_replaceable in self._watched.items() if is_replaceable]:
            self._resolve_call(call_id, PeerStalledError(f"{self.identity.name} answers late"))

    def _create_account(self, stream: Stream) -> Account | None:
        if (limiter := self._link.limiter) is None:
            return None
        coordinator_count = (not limiter.is_clinic) + (self.identity.role == COORDINATOR_ROLE)
        if not coordinator_count:
            return None
        statistics = stream.read_statistics()
        return Account(
            limiter, self._outflows, statistics.segment_bytes if statistics else 0, coordinator_count
        )

    def _allocate_id(self) -> int:
        self._next_id = self._next_id % (PUSH_BIT - 1) + 1
        return self._next_id

    def _send_request(self, request: msgspec.Struct, is_watched: bool) -> int:
        if self.closed.done():
            raise ConnectionResetError(f"the connection to {self.identity.name} is closed")
        if is_watched and self.lease.is_stalled:
            raise PeerStalledError(f"{self.identity.name} does not answer")
        self._outflows.add_frame(
            Kind.REQUEST, msgspec.msgpack.encode(request), call_id := self._allocate_id()
        )
        return call_id

    def _handle_loss(self, reason: str) -> None:
        self._finish_connection(ConnectionResetError(f"the connection was lost: {reason}"))

    def _receive_data(self, data: memoryview) -> None:
        if self.is_partitioned:
            return
        self.lease.renew()
        if self._is_capped:
            self._link.downlink.charge_cap(self._inflows, len(data))
        if self._buffer is not None:
            self._buffer += data
            if len(self._buffer) < self._incomplete_bytes:
                return
            data, self._buffer = memoryview(self._buffer), None
        offset = self._receive_chunk(data, 0, *self._data_frame) if self._data_frame else 0
        while offset < len(data):
            stop = start = offset + HEADER.size
            if start <= len(data):
                length, kind, priority, frame_id = HEADER.unpack_from(data, offset)
                if kind >= Kind.DATA:
                    offset = self._receive_chunk(data, start, length, kind, frame_id, priority)
                    continue
                if length > self._max_frame_bytes:
                    self.reject_peer("message_too_large", f"{length} bytes exceed {self._max_frame_bytes}")
                    return
                stop += length
            if stop > len(data):
                self._buffer, self._incomplete_bytes = bytearray(data[offset:]), stop - offset
                return
            self._dispatch_frame(kind, priority, frame_id, data[start:stop].tobytes())
            offset = stop

    def _receive_chunk(
        self, data: memoryview, offset: int, remaining_bytes: int, kind: int, flow_id: int, priority: int = 0
    ) -> int:
        """Pass on the part of a data frame that `data` has at `offset`, and return its end."""
        chunk = data[offset : offset + remaining_bytes]
        remaining_bytes -= len(chunk)
        self._data_frame = (remaining_bytes, kind, flow_id) if remaining_bytes else None
        if flow_id in self._calls and flow_id not in self._inflows.flows:
            self._collect_response(flow_id, priority)
        is_last = kind != Kind.DATA and not remaining_bytes
        if self.lease.record_chunk(is_last):
            self._outflows.add_frame(Kind.PONG)
        if chunk or is_last:
            self._inflows.receive_chunk(flow_id, chunk, is_last)
        return offset + len(chunk)

    def _collect_response(self, call_id: int, priority: int) -> None:
        """Resolve a plain call with the whole of a `BulkData` response."""
        content = bytearray()

        def append_chunk(chunk: memoryview) -> None:
            content.extend(chunk)
            if len(content) > self._max_frame_bytes:
                self.reject_peer("message_too_large", f"{len(content)} bytes exceed {self._max_frame_bytes}")

        self._inflows.add_flow(call_id, flow := Inflow(append_chunk, priority))
        flow.ended.add_done_callback(
            lambda ended: self._resolve_call(call_id, ended.result() or bytes(content))
        )

    def _dispatch_frame(self, kind: int, priority: int, frame_id: int, body: bytes) -> None:
        try:
            if self._fragments is not None and kind > Kind.FRAGMENT:
                body, self._fragments = bytes(self._fragments) + body, None
            if kind == Kind.NOTIFICATION and self._is_open:
                self._handler.handle_notification(self, body)
            elif self.closed.done():
                return
            elif kind == Kind.REJECTION:
                refusal = _decode_refusal(body)
                logger.warning("%s closed the connection: %s", self.identity.name, refusal)
                self._finish_connection(refusal)
            elif not self._is_open:
                self._check_greeting(msgspec.msgpack.decode(body, type=Greeting))
            elif kind > Kind.NOTIFICATION:
                self.lease.record_activity()
                self._dispatch_call_frame(kind, priority, frame_id, body)
            elif kind == Kind.PING:
                self._outflows.add_prepaid_frame(Kind.PONG)
            elif kind == Kind.FRAGMENT:
                self._fragments = self._fragments or bytearray()
                self._fragments += body
                if len(self._fragments) > self._max_frame_bytes:
                    raise RefusalError("message_too_large", f"fragments exceed {self._max_frame_bytes} bytes")
            elif kind > Kind.PONG and self._account:
                self._account.handle_frame(kind, priority, frame_id)
        except _DECODE_ERRORS as error:
            logger.warning("malformed message from %s: %s", self.identity.name, error)
            self.reject_peer("malformed_message", str(error))
        except RefusalError as error:
            self.reject_peer(error.code, str(error))
        except Exception:
            # An escaping error would repeat or lose frames.
            logger.exception("a message from %s failed", self.identity.name)
            self.abort()

    def _dispatch_call_frame(self, kind: int, priority: int, frame_id: int, body: bytes) -> None:
        if kind == Kind.REQUEST:
            self._answer_request(frame_id, body)
        elif kind == Kind.RESPONSE:
            self._resolve_call(frame_id, body)
            self._inflows.end_flow(
                frame_id, ConnectionAbortedError(f"{self.identity.name} sent no bulk data")
            )
        elif kind == Kind.REFUSAL:
            self._resolve_call(frame_id, refusal := _decode_refusal(body))
            self._inflows.end_flow(frame_id, refusal)
        elif kind == Kind.CANCEL:
            self._outflows.remove_flow(frame_id)
        elif kind == Kind.LIMIT:
            self._outflows.set_priority_limit(priority)
        elif kind == Kind.PRIORITY and (flow := self._outflows.flows.get(frame_id)):
            flow.handle_priority_request(max(priority, 1))

    def _resolve_call(self, call_id: int, result: bytes | Exception) -> None:
        self._watched.pop(call_id, None)
        future = self._calls.pop(call_id, None)
        if future is None or future.done():
            return
        if isinstance(result, Exception):
            future.set_exception(result)
        else:
            future.set_result(result)

    def _check_greeting(self, greeting: Greeting) -> None:
        self.peer_protocol_version = greeting.protocol_version
        for name in ("protocol_version", "network"):
            local, remote = getattr(self._link.greeting, name), getattr(greeting, name)
            if local != remote:
                message = f"{name} mismatch: {self.identity.name} has {remote!r} instead of {local!r}"
                raise RefusalError(f"{name}_mismatch", message)
        self._outflows.set_peer_rates(greeting)
        self.greeted.set_result(None)
        self._is_open = True
        if self._account:
            self._account.open()

    def _answer_request(self, call_id: int, body: bytes) -> None:
        try:
            if len(self._request_tasks) + len(self._outflows.flows) >= _MAX_CONCURRENT_REQUESTS:
                raise RefusalError("busy", f"more than {_MAX_CONCURRENT_REQUESTS} concurrent requests")
            response = self._handler.handle_request(self, body)
        except RefusalError as error:
            self._outflows.add_refusal(call_id, error)
            return
        if isinstance(response, Coroutine):
            task = self._loop.create_task(self._await_response(response, call_id))
            self._request_tasks.add(task)
            task.add_done_callback(self._request_tasks.discard)
            # A task cancelled before its first step never starts the coroutine.
            task.add_done_callback(lambda _: response.close())
        else:
            self._send_response(response, call_id)

    async def _await_response(self, response: Coroutine[Any, Any, Response], call_id: int) -> None:
        try:
            self._send_response(await response, call_id)
        except RefusalError as error:
            self._outflows.add_refusal(call_id, error)
        except Exception as error:
            logger.exception("a request from %s failed", self.identity.name)
            self._outflows.add_refusal(call_id, RefusalError("internal_error", type(error).__name__))

    def _send_response(self, response: Response, call_id: int) -> None:
        if isinstance(response, BulkData):
            self._outflows.add_flow(call_id, response)
        else:
            self._outflows.add_frame(Kind.RESPONSE, msgspec.msgpack.encode(response), call_id)

    def _finish_connection(self, reason: Exception) -> None:
        if self.closed.done():
            return
        self.close_reason, self._is_open = reason, False
        self.closed.set_result(None)
        self._outflows.close()
        self._outflows.stream.close()
        self._link.detector.remove_lease(self.lease)
        if not self.greeted.done():
            self.greeted.set_result(reason)
        message = f"{self.identity.name} is disconnected ({reason})"
        for call_id in list(self._calls):
            self._resolve_call(call_id, ConnectionResetError(message))
        for flow_id in list(self._inflows.flows):
            self._inflows.end_flow(flow_id, ConnectionResetError(message))
        for task in self._request_tasks:
            task.cancel()


def _decode_refusal(body: bytes) -> RefusalError:
    return RefusalError(*msgspec.msgpack.decode(body, type=tuple[str, str]))
