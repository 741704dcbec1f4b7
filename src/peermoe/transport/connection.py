"""One authenticated connection: length-prefixed frames that carry calls in both directions."""

import asyncio
import enum
import logging
import struct
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from typing import Annotated, Any, Final, Protocol, TypeVar

import msgspec

from peermoe.errors import RefusalError
from peermoe.transport.liveness import Lease, RoundTripEstimator
from peermoe.transport.pacer import CONTROL_PRIORITY, Pacer
from peermoe.transport.stream import READ_BUFFER_BYTES, TlsStream
from peermoe.transport.tls import Identity

logger = logging.getLogger(__name__)

PROTOCOL_VERSION: Final = 1

_HEADER: Final = struct.Struct("<IBBI")  # body length, kind, priority, call id
_MAX_CONCURRENT_REQUESTS: Final = 1024
_MAX_WRITE_BUFFER_BYTES: Final = 128 << 20

Response = msgspec.Struct | None
T = TypeVar("T")


class PeerStalledError(ConnectionError):
    """The peer has not answered a probe in time. It may be paused or cut off."""


class _Kind(enum.IntEnum):
    GREETING = 0
    REJECTION = 1
    PING = 2
    PONG = 3
    NOTIFICATION = 4
    REQUEST = 5
    RESPONSE = 6
    REFUSAL = 7


class Greeting(msgspec.Struct, frozen=True, array_like=True):
    protocol_version: int
    network: str
    uplink_bytes_per_s: Annotated[float, msgspec.Meta(gt=0)] | None


class BulkData(msgspec.Struct, frozen=True, gc=False):
    """A response that is sent as raw bytes, behind every frame of a lower priority."""

    data: memoryview
    priority: int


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
    uplink: Pacer | None
    downlink: Pacer | None
    latency_s: float
    estimator: RoundTripEstimator
    # Returns the handler for an authenticated identity, or raises RefusalError.
    authorise: Callable[["Connection"], Handler]
    watch: Callable[["Connection"], None]
    download_count: int = 0
    read_buffer: memoryview = field(default_factory=lambda: memoryview(bytearray(READ_BUFFER_BYTES)))


class Connection:
    peer_greeting: Greeting
    close_reason: Exception

    def __init__(self, link: Link, stream: TlsStream, identity: Identity) -> None:
        self.identity = identity
        self._link = link
        self._loop = asyncio.get_running_loop()
        self._stream = stream
        self._handler: Handler | None = None
        self._max_frame_bytes = 0
        self._buffer = bytearray()
        self._next_call_id = 0
        self._calls: dict[int, asyncio.Future[bytes]] = {}
        self._request_tasks: set[asyncio.Task[None]] = set()
        self.lease = Lease(link.estimator, self._loop.time())
        # Resolves to None once both sides have accepted each other, or to the reason why they have not.
        self.greeted: asyncio.Future[Exception | None] = self._loop.create_future()
        self.closed: asyncio.Future[None] = self._loop.create_future()
        self.is_stalled = False
        # Set by fault injection: every frame is dropped, as by a firewall.
        self.is_cut = False
        self.sent_bytes = 0

    @property
    def call_count(self) -> int:
        return len(self._calls)

    def start_call(self, request: msgspec.Struct, *, is_watched: bool = True) -> asyncio.Future[bytes]:
        """A watched call has no timeout while the peer answers probes, and fails once it does not."""
        if self.closed.done():
            raise ConnectionResetError(f"the connection to {self.identity.name} is closed")
        if is_watched:
            if self.is_stalled:
                raise PeerStalledError(f"{self.identity.name} does not answer")
            self._link.watch(self)
        call_id = self._next_call_id = (self._next_call_id + 1) & 0xFFFFFFFF
        future = self._calls[call_id] = self._loop.create_future()
        self._send_frame(_Kind.REQUEST, msgspec.msgpack.encode(request), call_id=call_id)
        return future

    async def call_peer(
        self, request: msgspec.Struct, response_type: type[T], *, is_watched: bool = True
    ) -> T:
        body = await self.start_call(request, is_watched=is_watched)
        try:
            return msgspec.msgpack.decode(body, type=response_type)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise ConnectionAbortedError(f"malformed response from {self.identity.name}: {error}") from error

    def send_notification(self, content: object) -> None:
        self._send_frame(_Kind.NOTIFICATION, msgspec.msgpack.encode(content))

    def redeliver_notification(self, body: bytes) -> None:
        """Pass a notification that the handler had set aside to it again."""
        self._dispatch_frame(_Kind.NOTIFICATION, 0, body)

    def probe_if_silent(self, now: float, probe_after_s: float) -> None:
        """Call once per `liveness.TICK_S`."""
        if self.lease.advance_tick(now, probe_after_s):
            self._send_frame(_Kind.PING, b"")

    def mark_stalled(self) -> None:
        self.is_stalled = True
        self._fail_calls(PeerStalledError, "does not answer")

    def reject_peer(self, code: str, message: str) -> None:
        """Tell the peer why, and close."""
        body = msgspec.msgpack.encode((code, message))
        self._write_frame(_HEADER.pack(len(body), _Kind.REJECTION, CONTROL_PRIORITY, 0), body)
        self._finish(RefusalError(code, message))

    def abort(self) -> None:
        self._finish(ConnectionResetError("the connection was closed"))

    def send_greeting(self) -> None:
        """Authorise the peer, and start to exchange frames."""
        try:
            self._handler = self._link.authorise(self)
        except RefusalError as error:
            self.reject_peer(error.code, str(error))
            return
        self._max_frame_bytes = self._handler.max_frame_bytes
        self._stream.start_reading(self._link.read_buffer, self._receive_data, self._handle_loss)
        self._send_frame(_Kind.GREETING, msgspec.msgpack.encode(self._link.greeting))

    def _handle_loss(self, reason: str) -> None:
        self._finish(ConnectionResetError(f"the connection was lost: {reason}"))

    def _receive_data(self, data: memoryview) -> None:
        if self.is_cut or self.closed.done():
            return
        self.lease.renew(self._loop.time())
        self.is_stalled = False
        if self._buffer:
            self._buffer += data
            del self._buffer[: self._split_frames(self._buffer)]
        else:
            self._buffer += data[self._split_frames(data) :]

    def _split_frames(self, data: memoryview | bytearray) -> int:
        """Dispatch the complete frames in `data`, and return their total length."""
        offset = 0
        while len(data) - offset >= _HEADER.size:
            length, kind, priority, call_id = _HEADER.unpack_from(data, offset)
            if length > self._max_frame_bytes:
                self.reject_peer("message_too_large", f"{length} bytes exceed {self._max_frame_bytes}")
                return len(data)
            stop = offset + _HEADER.size + length
            if stop > len(data):
                break
            body = bytes(memoryview(data)[offset + _HEADER.size : stop])
            offset = stop
            if self._link.downlink and kind > _Kind.REJECTION:
                dispatch = partial(self._dispatch_frame, kind, call_id, body)
                self._link.downlink.submit_frame(_HEADER.size + length, priority, dispatch)
            else:
                self._dispatch_frame(kind, call_id, body)
        return offset

    def _dispatch_frame(self, kind: int, call_id: int, body: bytes) -> None:
        if self._handler is None or self.closed.done():
            return
        try:
            if kind == _Kind.REJECTION:
                refusal = _decode_refusal(body)
                logger.warning("%s closed the connection: %s", self.identity.name, refusal)
                self._finish(refusal)
            elif not self.greeted.done():
                self._check_greeting(msgspec.msgpack.decode(body, type=Greeting))
            elif kind == _Kind.NOTIFICATION:
                self._handler.handle_notification(self, body)
            elif kind == _Kind.REQUEST:
                self._answer_request(self._handler, call_id, body)
            elif kind == _Kind.PING:
                self._send_frame(_Kind.PONG, b"")
            elif kind in (_Kind.RESPONSE, _Kind.REFUSAL):
                self._resolve_call(call_id, _decode_refusal(body) if kind == _Kind.REFUSAL else body)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            logger.warning("malformed message from %s: %s", self.identity.name, error)
            self.reject_peer("malformed_message", str(error))
        except RefusalError as error:
            self.reject_peer(error.code, str(error))
        except Exception:
            # An escaping error would repeat or lose frames, under a bandwidth cap those of other peers too.
            logger.exception("a message from %s failed", self.identity.name)
            self.abort()

    def _resolve_call(self, call_id: int, result: bytes | RefusalError) -> None:
        future = self._calls.pop(call_id, None)
        if future is None or future.done():
            return
        if isinstance(result, RefusalError):
            future.set_exception(result)
        else:
            future.set_result(result)

    def _check_greeting(self, greeting: Greeting) -> None:
        for name in ("protocol_version", "network"):
            ours, theirs = getattr(self._link.greeting, name), getattr(greeting, name)
            if ours != theirs:
                raise RefusalError(f"{name}_mismatch", f"{name} differs: {theirs!r} against {ours!r}")
        self.peer_greeting = greeting
        self.greeted.set_result(None)

    def _answer_request(self, handler: Handler, call_id: int, body: bytes) -> None:
        try:
            if len(self._request_tasks) >= _MAX_CONCURRENT_REQUESTS:
                raise RefusalError("busy", f"more than {_MAX_CONCURRENT_REQUESTS} concurrent requests")
            response = handler.handle_request(self, body)
        except RefusalError as error:
            self._send_refusal(call_id, error)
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
            self._send_refusal(call_id, error)
        except Exception as error:
            logger.exception("a request from %s failed", self.identity.name)
            self._send_refusal(call_id, RefusalError("internal_error", type(error).__name__))

    def _send_response(self, response: Response, call_id: int) -> None:
        if isinstance(response, BulkData):
            self._send_frame(_Kind.RESPONSE, response.data, response.priority, call_id)
        else:
            self._send_frame(_Kind.RESPONSE, msgspec.msgpack.encode(response), call_id=call_id)

    def _send_refusal(self, call_id: int, error: RefusalError) -> None:
        self._send_frame(_Kind.REFUSAL, msgspec.msgpack.encode((error.code, str(error))), call_id=call_id)

    def _send_frame(
        self, kind: _Kind, body: bytes | memoryview, priority: int = CONTROL_PRIORITY, call_id: int = 0
    ) -> None:
        write = partial(self._write_frame, _HEADER.pack(len(body), kind, priority, call_id), body)
        if self._link.latency_s:
            write = partial(self._write_later, write)
        if self._link.uplink:
            self._link.uplink.submit_frame(_HEADER.size + len(body), priority, write)
        else:
            write()

    def _write_later(self, write: Callable[[], None]) -> None:
        self._loop.call_later(self._link.latency_s, write)

    def _write_frame(self, header: bytes, body: bytes | memoryview) -> None:
        if self.is_cut or self.closed.done():
            return
        self.sent_bytes += len(header) + len(body)
        self._stream.write_data(header + body)
        if self._stream.unsent_bytes > _MAX_WRITE_BUFFER_BYTES:
            self.abort()

    def _fail_calls(self, error_type: type[ConnectionError], reason: str) -> None:
        calls, self._calls = self._calls, {}
        for future in calls.values():
            if not future.done():
                future.set_exception(error_type(f"{self.identity.name} {reason}"))

    def _finish(self, reason: Exception) -> None:
        if self.closed.done():
            return
        self._stream.close()
        self.close_reason = reason
        self.closed.set_result(None)
        if not self.greeted.done():
            self.greeted.set_result(reason)
        self._fail_calls(ConnectionResetError, f"is disconnected ({reason})")
        for task in self._request_tasks:
            task.cancel()


def _decode_refusal(body: bytes) -> RefusalError:
    return RefusalError(*msgspec.msgpack.decode(body, type=tuple[str, str]))
