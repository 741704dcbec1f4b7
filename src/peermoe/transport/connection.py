"""One authenticated connection: frames that carry calls and flows of bulk data in both directions."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Final, Protocol, TypeVar

import msgspec

from peermoe.errors import RefusalError
from peermoe.transport.frames import CONTROL_PRIORITY, HEADER, PUSH_BIT, Greeting, Kind
from peermoe.transport.frames import PROTOCOL_VERSION as PROTOCOL_VERSION
from peermoe.transport.inflows import Downlink, Inflow, Inflows
from peermoe.transport.limiter import Account, ByteLimiter
from peermoe.transport.liveness import TICK_S, FailureDetector
from peermoe.transport.meter import TcpStatistics
from peermoe.transport.outflows import BulkData as BulkData
from peermoe.transport.outflows import Outflows
from peermoe.transport.pacer import Pacer
from peermoe.transport.stream import READ_BUFFER_BYTES, TlsStream
from peermoe.transport.tls import COORDINATOR_ROLE, Identity
from peermoe.transport.uplink import Uplink

logger = logging.getLogger(__name__)

_MAX_CONCURRENT_REQUESTS: Final = 1024
_DECODE_ERRORS: Final = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)
# Reading an enumeration's member costs as much as parsing a header.
_REJECTION, _PING, _PONG, _FRAGMENT, _NOTIFICATION, _DATA = map(
    int, (Kind.REJECTION, Kind.PING, Kind.PONG, Kind.FRAGMENT, Kind.NOTIFICATION, Kind.DATA)
)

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
    # The bandwidth cap of the uplink.
    pacer: Pacer | None
    # Returns the handler for an authenticated identity, or raises RefusalError.
    authorise: Callable[["Connection"], Handler]
    limiter: ByteLimiter | None = None
    read_buffer: memoryview = field(default_factory=lambda: memoryview(bytearray(READ_BUFFER_BYTES)))


class Connection:
    close_reason: Exception

    def __init__(self, link: Link, stream: TlsStream, identity: Identity) -> None:
        self.identity = identity
        self._link = link
        self._loop = asyncio.get_running_loop()
        self._stream = stream
        self.lease = link.detector.create_lease(self)
        self._outflows = Outflows(stream, self.lease, link.uplink, link.pacer)
        self._account = self._outflows.account = self._create_account()
        self._fragments = bytearray()
        self._inflows = Inflows(link.downlink, self._outflows)
        self._handler: Handler | None = None
        self._max_frame_bytes = 0
        # The start of an incomplete frame. Bulk data is passed on as it arrives, and never collected here.
        self._buffer = bytearray()
        # The bytes that remain of the data frame being received, its kind, priority and flow id.
        self._data_frame = (0, 0, 0, 0)
        self._next_id = 0
        self._calls: dict[int, asyncio.Future[bytes]] = {}
        self._watched_ids: set[int] = set()
        self._replaceable_ids: set[int] = set()
        self.lease.on_suspicion = self._fail_replaceable_calls
        self._request_tasks: set[asyncio.Task[None]] = set()
        # Resolves to None once both sides have accepted each other, or to the reason why they have not.
        self.greeted: asyncio.Future[Exception | None] = self._loop.create_future()
        self.closed: asyncio.Future[None] = self._loop.create_future()
        self.is_partitioned = False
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
            self._watched_ids.add(call_id)
            self._replaceable_ids.update([call_id] if is_replaceable else ())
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
        self._stream.start_reading(self._link.read_buffer, self._receive_data, self._handle_loss)
        self._outflows.add_frame(Kind.GREETING, msgspec.msgpack.encode(self._link.greeting))

    # The failure detector's target

    def count_awaited(self) -> int:
        return len(self._watched_ids) + len(self._inflows.flows)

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
        for call_id in sorted(self._watched_ids):
            self._resolve_call(call_id, PeerStalledError(message))
        for flow_id in list(self._inflows.flows):
            self._inflows.end_flow(flow_id, PeerStalledError(message))
            self._outflows.add_frame(Kind.CANCEL, b"", flow_id)
        for flow in list(self._outflows.flows.values()):
            flow.abort(RefusalError("no_progress", message))

    def _fail_replaceable_calls(self) -> None:
        for call_id in sorted(self._replaceable_ids):
            self._resolve_call(call_id, PeerStalledError(f"{self.identity.name} answers late"))

    def _create_account(self) -> Account | None:
        if (limiter := self._link.limiter) is None:
            return None
        coordinator_count = (not limiter.is_clinic) + (self.identity.role == COORDINATOR_ROLE)
        if not coordinator_count:
            return None
        statistics = self._stream.read_statistics()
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
        if self.is_partitioned or self.closed.done():
            return
        self.lease.renew()
        if self._buffer:
            self._buffer += data
            if len(self._buffer) < HEADER.size:
                return
            length, kind, _, _ = HEADER.unpack_from(self._buffer)
            if kind < _DATA and len(self._buffer) - HEADER.size < length <= self._max_frame_bytes:
                return
            data, self._buffer = memoryview(self._buffer), bytearray()
        if (offset := self._split_frames(data)) < len(data):
            self._buffer += data[offset:]
        self._stream.expects_bulk_data = bool(self._inflows.flows)

    def _split_frames(self, data: memoryview) -> int:
        """Dispatch the complete frames and all bulk data in `data`, and return their total length."""
        offset = self._receive_chunk(data, 0) if self._data_frame[0] else 0
        while len(data) - offset >= HEADER.size:
            length, kind, priority, frame_id = header = HEADER.unpack_from(data, offset)
            if kind >= _DATA:
                self._data_frame = header
                offset = self._receive_chunk(data, offset + HEADER.size)
                continue
            if length > self._max_frame_bytes:
                self.reject_peer("message_too_large", f"{length} bytes exceed {self._max_frame_bytes}")
                return len(data)
            stop = offset + HEADER.size + length
            if stop > len(data):
                break
            body, offset = bytes(data[offset + HEADER.size : stop]), stop
            if (pacer := self._link.downlink.pacer) and kind > _REJECTION:
                dispatch = partial(self._dispatch_frame, kind, priority, frame_id, body)
                pacer.submit_frame(HEADER.size + length, CONTROL_PRIORITY, dispatch)
            else:
                self._dispatch_frame(kind, priority, frame_id, body)
        return offset

    def _receive_chunk(self, data: memoryview, offset: int) -> int:
        remaining_bytes, kind, priority, flow_id = self._data_frame
        chunk = data[offset : offset + remaining_bytes]
        self._data_frame = (remaining_bytes - len(chunk), kind, priority, flow_id)
        self.lease.record_activity()
        if flow_id in self._calls:
            self._collect_response(flow_id, priority)
        is_last = kind != _DATA and len(chunk) == remaining_bytes
        if self.lease.record_chunk(is_last):
            self._outflows.add_frame(Kind.PONG)
        if chunk or is_last:
            self._inflows.receive_chunk(flow_id, max(priority, 1), chunk, is_last)
        return offset + len(chunk)

    def _collect_response(self, call_id: int, priority: int) -> None:
        """Resolve a plain call with the whole of a `BulkData` response."""
        if call_id in self._inflows.flows:
            return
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
        if self._handler is None or self.closed.done():
            return
        try:
            if kind == _REJECTION:
                refusal = _decode_refusal(body)
                logger.warning("%s closed the connection: %s", self.identity.name, refusal)
                self._finish_connection(refusal)
            elif not self.greeted.done():
                self._check_greeting(msgspec.msgpack.decode(body, type=Greeting))
            elif kind >= _NOTIFICATION:
                if self._fragments:
                    body, self._fragments = bytes(self._fragments) + body, bytearray()
                if kind == _NOTIFICATION:
                    self._handler.handle_notification(self, body)
                else:
                    self.lease.record_activity()
                    self._dispatch_call_frame(self._handler, kind, priority, frame_id, body)
            elif kind == _PING:
                self._outflows.add_frame(Kind.PONG)
                if self._account:
                    self._account.refund_answer()
            elif kind == _FRAGMENT:
                self._fragments += body
                if len(self._fragments) > self._max_frame_bytes:
                    raise RefusalError("message_too_large", f"fragments exceed {self._max_frame_bytes} bytes")
            elif kind > _PONG and self._account:
                self._account.handle_frame(kind, priority, frame_id)
        except _DECODE_ERRORS as error:
            logger.warning("malformed message from %s: %s", self.identity.name, error)
            self.reject_peer("malformed_message", str(error))
        except RefusalError as error:
            self.reject_peer(error.code, str(error))
        except Exception:
            # An escaping error would repeat or lose frames, under a bandwidth cap those of other peers too.
            logger.exception("a message from %s failed", self.identity.name)
            self.abort()

    def _dispatch_call_frame(
        self, handler: Handler, kind: int, priority: int, frame_id: int, body: bytes
    ) -> None:
        if kind == Kind.REQUEST:
            self._answer_request(handler, frame_id, body)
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
        self._watched_ids.discard(call_id)
        self._replaceable_ids.discard(call_id)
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
        self._outflows.set_peer_cap(greeting.downlink_bytes_per_s)
        self.greeted.set_result(None)
        if self._account:
            self._account.open()

    def _answer_request(self, handler: Handler, call_id: int, body: bytes) -> None:
        try:
            if len(self._request_tasks) + len(self._outflows.flows) >= _MAX_CONCURRENT_REQUESTS:
                raise RefusalError("busy", f"more than {_MAX_CONCURRENT_REQUESTS} concurrent requests")
            response = handler.handle_request(self, body)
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
        self.close_reason = reason
        self.closed.set_result(None)
        self._outflows.close()
        self._stream.close()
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
